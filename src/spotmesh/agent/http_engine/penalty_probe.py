"""Detects a default repetition_penalty, which vLLM and SGLang take from the model's files and never report.

vLLM adds logit_bias first, and then divides the logit of each token of the prompt by the penalty. Two tokens
get large biases at which they tie without a penalty. Only one is in the prompt, so a default breaks the tie.

SGLang penalizes only generated tokens, and its log probabilities include the penalty. A large bias makes it
repeat one token, whose margin over the next best is then smaller than without a penalty.
"""

import statistics

from spotmesh.agent.http_engine.client import CHAT_PATH, ServerClient
from spotmesh.agent.http_engine.probe_requests import MAX_BIAS, try_fetch_json
from spotmesh.agent.http_engine.replies import parse_reply
from spotmesh.agent.http_engine.tokenizer import fetch_token_ids

OTHER_TEXT = " four"
PROMPT = "one two three"
"""Shorter than a block of the prefix cache, so that every request computes the same logits."""
MAX_LOGIT_DIFFERENCE = 32.0
LOGIT_TOLERANCE = 0.25
"""With these biases, a penalty of 1.01 moves a logit by more than twice as much."""
REPEATED_TOKEN_COUNT = 8
MARGIN_TOLERANCE = 0.125
"""One step of bfloat16 at a logit of 16. A penalty of 1.01 moves such a logit by more."""


async def probe_default_repetition_penalty(client: ServerClient) -> bool:
    """Return True also if the server ignores logit_bias. Raise EngineError or RequestRejectedError."""
    prompt_ids = await fetch_token_ids(client, PROMPT)
    new_ids = set(await fetch_token_ids(client, OTHER_TEXT)).difference(prompt_ids)
    if not (prompt_ids and new_ids):
        return True
    repeated_id, new_id = prompt_ids[-1], min(new_ids)

    async def generate_token(offset: float, **options: object) -> list[int]:
        """offset is the bias of repeated_id minus that of new_id."""
        biases = {str(repeated_id): MAX_BIAS + min(0.0, offset), str(new_id): MAX_BIAS - max(0.0, offset)}
        fields = {"model": client.model, "prompt": PROMPT, "temperature": 0, "logit_bias": biases}
        return await client.fetch_first_token_ids(fields | options)

    low, high = -MAX_LOGIT_DIFFERENCE, MAX_LOGIT_DIFFERENCE
    while high - low > LOGIT_TOLERANCE:
        middle = (low + high) / 2
        token_ids = await generate_token(middle, repetition_penalty=1)
        if token_ids not in ([repeated_id], [new_id]):
            return True
        low, high = (low, middle) if token_ids == [repeated_id] else (middle, high)
    return max(-low, high) >= MAX_LOGIT_DIFFERENCE or (
        await generate_token(high + LOGIT_TOLERANCE) == [new_id]
        or await generate_token(low - LOGIT_TOLERANCE) == [repeated_id]
    )


async def probe_default_output_penalty(client: ServerClient) -> bool:
    """Return True also without log probabilities. Raise EngineError or RequestRejectedError."""
    match await try_fetch_json(client, "/server_info"):
        case {"sampling_defaults": "openai", "preferred_sampling_params": None}:
            return False
    fields = {
        "model": client.model,
        "messages": [{"role": "user", "content": PROMPT}],
        "temperature": 0,
        "max_tokens": REPEATED_TOKEN_COUNT,
        "logit_bias": {str(token_id): MAX_BIAS for token_id in (await fetch_token_ids(client, PROMPT))[-1:]},
        "logprobs": True,
        "top_logprobs": 2,
    }

    async def measure_margin(**options: object) -> float:
        reply, _ = parse_reply(await client.fetch_body(CHAT_PATH, fields | options))
        ranks = [token["top_logprobs"] for token in reply["choices"][0]["logprobs"]["content"]]
        return statistics.fmean(best["logprob"] - second["logprob"] for best, second in ranks)

    try:
        # The first request fills the prefix cache, which changes the arithmetic of the others.
        baselines = [await measure_margin(repetition_penalty=1) for _ in range(2)]
        margin = await measure_margin()
    except (LookupError, TypeError, ValueError):
        return True
    return not min(baselines) - MARGIN_TOLERANCE <= margin <= max(baselines) + MARGIN_TOLERANCE
