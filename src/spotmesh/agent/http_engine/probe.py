"""Measures what a server can continue, which depends on its version and chat template.

The requests are streams, as resumes are, because llama.cpp repeats the message in a non-streaming reply but
not in a stream. What the model writes can make a result false, and never true by mistake.
"""

import contextlib
import itertools
import math
import random
import string
import time
from dataclasses import replace

import msgspec

from spotmesh.agent.answer.deltas import CONTENT, REASONING_LABELS, JsonObject
from spotmesh.agent.answer.errors import RequestRejectedError
from spotmesh.agent.answer.reviewed_fields import REVIEWED_SERVERS
from spotmesh.agent.answer.traits import EngineTraits
from spotmesh.agent.http_engine.client import ServerClient
from spotmesh.agent.http_engine.parser_probe import probe_parsers
from spotmesh.agent.http_engine.penalty_probe import (
    probe_default_output_penalty,
    probe_default_repetition_penalty,
)
from spotmesh.agent.http_engine.probe_requests import (
    PREFIX,
    QUESTION,
    REJECTION_COUNT,
    build_continued_chat,
    generate_plain_answer,
    run_probe,
    try_fetch_json,
    try_probe,
    try_request,
)
from spotmesh.agent.http_engine.relay import COUNTING_OPTIONS
from spotmesh.agent.http_engine.template_probe import probe_messages
from spotmesh.agent.http_engine.tokenizer import fetch_token_ids
from spotmesh.protocol.openai import BYTES_PER_TOKEN

SHORT_ANSWER_FIELDS = {"max_tokens": 3, "ignore_eos": True}
CUT_ANSWER_TOKEN_COUNT = 12
COLD_PROMPT_WORDS = ("the", "and", "for", "one", "two", "not", "new", "get", "set", "map")
COLD_PROMPT_WORD_COUNTS = (1, 32, 128, 512)
TIMING_COUNT = 2
SUFFICIENT_PREFILL_S = 0.25
"""A longer prompt would only delay a slow server's readiness."""
RANDOM_SEED = 2**32 - 1
"""llama.cpp's seed, unless its --seed option sets one."""


class _ModelMeta(msgspec.Struct):
    n_ctx: int | None = None


class _Model(msgspec.Struct):
    id: str = ""
    owned_by: object = None
    max_model_len: int | None = None
    meta: _ModelMeta | None = None


class _ModelList(msgspec.Struct):
    data: list[_Model]


async def probe_server(client: ServerClient) -> EngineTraits:
    """Raise EngineError or RequestRejectedError if neither endpoint generates a token."""
    prompt_fields, plain = await generate_plain_answer(client)
    traits = EngineTraits(serves_chats=False)
    if "messages" in prompt_fields:
        traits = await probe_messages(client, plain)
        continues_token_ids = await try_request(client, lambda: _probe_token_ids(client))
        traits = replace(traits, continues_token_ids=bool(continues_token_ids))
    counted = await try_probe(
        client, prompt_fields | SHORT_ANSWER_FIELDS | {"stream_options": COUNTING_OPTIONS}
    )
    default_seed = await _fetch_default_seed(client)
    server_name = str((await _fetch_model(client)).owned_by)
    traits = replace(
        await _probe_stop_strings(client, traits),
        has_timings=plain.has_timings,
        lacks_running_counts=counted.has_uncounted_output and not plain.has_timings,
        has_tokenizer=bool(await try_request(client, lambda: _probe_tokenizer(client))),
        has_random_seed=default_seed == RANDOM_SEED,
        reasons_by_default=not counted.message.keys().isdisjoint(REASONING_LABELS),
        server_name=server_name if server_name in REVIEWED_SERVERS else "",
        penalizes_only_output=server_name == "sglang",
    )
    if traits.has_timings:
        # llama.cpp has one parser, which reads the continued message. Its penalties count the prompt.
        return traits
    traits = replace(traits, has_repetition_penalty=await _probe_repetition_penalty(client, traits))
    return await probe_parsers(client, traits)


async def _probe_repetition_penalty(client: ServerClient, traits: EngineTraits) -> bool:
    """Return False only if the server has shown that it has no default."""
    probe = probe_default_output_penalty if traits.penalizes_only_output else probe_default_repetition_penalty
    return await try_request(client, lambda: probe(client)) is not False


async def _fetch_default_seed(client: ServerClient) -> int | None:
    match await try_fetch_json(client, "/props"):
        case {"default_generation_settings": {"params": {"seed": int(seed)}}}:
            return seed
    return None


async def _probe_stop_strings(client: ServerClient, traits: EngineTraits) -> EngineTraits:
    for prompt_fields in ({"prompt": PREFIX}, build_continued_chat(PREFIX), {"messages": [QUESTION]}):
        fields = {**prompt_fields, **SHORT_ANSWER_FIELDS, "stop": "\x01" * 200}
        if (stopped := await try_probe(client, fields)).prompt_token_count:
            break
    if stopped.has_early_output:
        # Any text ends in the start of one of these.
        stop_strings = [character + "\x01" for character in string.printable + stopped.content]
        held = await try_probe(client, fields | {"stop": stop_strings})
        return replace(traits, drops_text_at_limit=bool(held.prompt_token_count) and not held.message)
    included = await try_probe(
        client, fields | {"include_stop_str_in_output": True, "return_token_ids": True}
    )
    includes_stop_text = False
    if included.has_early_output and (token_ids := included.choices[-1].token_ids):
        includes_stop_text = await try_request(client, lambda: client.fetch_token_text(token_ids)) is not None
    return replace(traits, delays_text_for_stop=True, includes_stop_text=includes_stop_text)


async def _probe_tokenizer(client: ServerClient) -> bool:
    return PREFIX in await client.fetch_token_text(await fetch_token_ids(client, PREFIX))


async def _probe_token_ids(client: ServerClient) -> bool:
    """Cut a greedy answer inside its text. A parser that cannot start there drops or mislabels the rest."""
    fields = {"model": client.model, "messages": [QUESTION], "ignore_eos": True}
    if not (prompt_ids := await client.fetch_prompt_ids(fields)):
        return False
    uncut = await run_probe(client, fields | {"max_tokens": CUT_ANSWER_TOKEN_COUNT, "return_token_ids": True})
    token_ids = list(prompt_ids)
    for choice, following in itertools.pairwise(uncut.choices):
        token_ids += choice.token_ids or ()
        output = choice.get_output()
        if "".join(map(str, output.values())).strip() and output.keys() == following.get_output().keys():
            continued_fields = fields | {"kv_transfer_params": {"prompt_token_ids": token_ids}}
            rest = await run_probe(client, continued_fields)
            has_header = len(token_ids) > len(prompt_ids) + len(choice.token_ids or ())
            if has_header and CONTENT in output and await _probe_held_output(client, continued_fields):
                return False
            is_continued = rest.prompt_token_count == len(token_ids) and rest.message.keys() == output.keys()
            return is_continued and QUESTION[CONTENT] in await client.fetch_token_text(prompt_ids)
    return False


async def _probe_held_output(client: ServerClient, fields: JsonObject) -> bool:
    """vLLM's Harmony parser takes a continuation for a header, and sends it as raw content at its end."""
    result = await try_probe(client, fields | SHORT_ANSWER_FIELDS | {"return_token_ids": True})
    has_early_token = any(choice.token_ids and not choice.finish_reason for choice in result.choices)
    return has_early_token and not result.has_early_output


async def _fetch_model(client: ServerClient) -> _Model:
    """Its `owned_by` decides which fields clients may set, so no 5xx counts as an answer."""
    for _ in range(REJECTION_COUNT):
        with contextlib.suppress(RequestRejectedError, msgspec.DecodeError, UnicodeDecodeError):
            models = msgspec.json.decode(await client.fetch_body("/v1/models"), type=_ModelList).data
            # llama.cpp lists its one model under the file's name.
            return min(models, key=lambda model: model.id != client.model, default=_Model())
        await generate_plain_answer(client)
    return _Model()


async def fetch_max_model_len(client: ServerClient) -> int | None:
    """Return the most tokens that a prompt and its answer may have, if the server lists that."""
    model = await _fetch_model(client)
    return model.max_model_len or (model.meta.n_ctx if model.meta else None)


async def measure_prefill_rate(client: ServerClient) -> float:
    """Return prompt tokens, as routers estimate them, per second. Random prompts are never cached.

    A delay only ever adds time. So each length counts with its fastest attempt, and the longest prompt is
    compared with the shorter one that gives the lowest rate.
    """
    durations_s: dict[int, float] = {}
    for word_count in COLD_PROMPT_WORD_COUNTS:
        texts = [" ".join(random.choices(COLD_PROMPT_WORDS, k=word_count)) for _ in range(TIMING_COUNT)]
        size, duration_s = len(texts[0]), min([await _time_prompt(client, text) for text in texts])
        durations_s[size] = duration_s
        if duration_s - min(durations_s.values()) >= SUFFICIENT_PREFILL_S:
            break
    del durations_s[size]
    byte_s = max((duration_s - other_s) / (size - other_size) for other_size, other_s in durations_s.items())
    return 1 / (byte_s * BYTES_PER_TOKEN) if byte_s > 0 else math.inf


async def _time_prompt(client: ServerClient, text: str) -> float:
    started_at = time.monotonic()
    if not (await try_probe(client, {"prompt": text})).prompt_token_count:
        await try_probe(client, {"messages": [{"role": "user", CONTENT: text}]})
    return time.monotonic() - started_at
