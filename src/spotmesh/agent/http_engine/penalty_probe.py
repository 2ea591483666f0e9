"""Detects a default repetition_penalty, which vLLM takes from the model's files and reports nowhere.

vLLM adds logit_bias first, and then divides the logit of each token of the prompt by the penalty. Two tokens
get large biases at which they tie without a penalty. Only one is in the prompt, so a default breaks the tie.
"""

from spotmesh.agent.http_engine.client import ServerClient
from spotmesh.agent.http_engine.tokenizer import fetch_token_ids

OTHER_TEXT = " four"
PROMPT = "one two three"
"""Shorter than a block of the prefix cache, so that every request computes the same logits."""
MAX_BIAS = 100.0
MAX_LOGIT_DIFFERENCE = 32.0
LOGIT_TOLERANCE = 0.25
"""With these biases, a penalty of 1.01 moves a logit by more than twice as much."""


async def probe_default_repetition_penalty(client: ServerClient) -> bool:
    """Return False also if the server ignores logit_bias. Raise EngineError or RequestRejectedError."""
    prompt_ids = await fetch_token_ids(client, PROMPT)
    new_ids = set(await fetch_token_ids(client, OTHER_TEXT)).difference(prompt_ids)
    if not (prompt_ids and new_ids):
        return False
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
            return False
        low, high = (low, middle) if token_ids == [repeated_id] else (middle, high)
    return max(-low, high) < MAX_LOGIT_DIFFERENCE and (
        await generate_token(high + LOGIT_TOLERANCE) == [new_id]
        or await generate_token(low - LOGIT_TOLERANCE) == [repeated_id]
    )
