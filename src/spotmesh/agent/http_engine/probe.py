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
from collections.abc import Iterator
from dataclasses import dataclass, field, replace

import msgspec

from spotmesh.agent.answer.continuation import CONTINUATION_FIELDS
from spotmesh.agent.answer.deltas import CONTENT, REASONING_LABELS, JsonObject, merge_delta
from spotmesh.agent.answer.errors import EngineError, EngineUnavailableError, RequestRejectedError
from spotmesh.agent.answer.traits import EngineTraits
from spotmesh.agent.http_engine.client import CHAT_PATH, COMPLETIONS_PATH, ServerClient
from spotmesh.agent.http_engine.penalty_probe import (
    probe_default_output_penalty,
    probe_default_repetition_penalty,
)
from spotmesh.agent.http_engine.relay import COUNTING_OPTIONS
from spotmesh.agent.http_engine.replies import Choice, parse_reply
from spotmesh.agent.http_engine.tokenizer import fetch_token_ids
from spotmesh.protocol.openai import BYTES_PER_TOKEN

COMMON_FIELDS = {"max_tokens": 1, "temperature": 0, "stream": True, "stream_options": {"include_usage": True}}
SHORT_ANSWER_FIELDS = {"max_tokens": 3, "ignore_eos": True}
QUESTION = {"role": "user", "content": "Count."}
PREFIX = "one two three"
PREFIX_TOKEN_COUNTS = range(1, 5)
"""What PREFIX adds to the prompt when it is continued. It may replace an opening of a reasoning block.
Closing the message and opening another adds at least five tokens."""
NO_THINKING = {"chat_template_kwargs": {"enable_thinking": False}}
"""Qwen3's template puts an empty reasoning block before a continued message. With this, it always does."""
CUT_ANSWER_TOKEN_COUNT = 12
COLD_PROMPT_WORDS = ("the", "and", "for", "one", "two", "not", "new", "get", "set", "map")
COLD_PROMPT_WORD_COUNTS = (1, 32, 128, 512)
TIMING_COUNT = 2
SUFFICIENT_PREFILL_S = 0.25
"""A longer prompt would only delay a slow server's readiness."""
RANDOM_SEED = 2**32 - 1
"""llama.cpp's seed, unless its --seed option sets one."""
SCHEMA = {
    "type": "object",
    "properties": {"a": {"const": PREFIX + " four"}},
    "required": ["a"],
    "additionalProperties": False,
}


@dataclass
class ProbeResult:
    message: JsonObject = field(default_factory=dict)
    prompt_token_count: int = 0
    """0 if the server rejected the request or reported no usage."""
    choices: list[Choice] = field(default_factory=list)
    has_timings: bool = False
    has_early_output: bool = False
    """Output preceded the event with the finish_reason."""
    has_uncounted_output: bool = False

    @property
    def content(self) -> str:
        return str(self.message.get(CONTENT, ""))

    def add_payload(self, payload: bytes) -> None:
        reply = parse_reply(payload)[1]
        self.has_timings |= reply.timings is not None
        if reply.usage:
            self.prompt_token_count = reply.usage.prompt_tokens
        for choice in reply.choices or ():
            self.choices.append(choice)
            self.has_early_output |= bool(choice.get_output()) and not choice.finish_reason
            self.has_uncounted_output |= bool(choice.get_output()) and not reply.usage
            merge_delta(self.message, choice.get_output())


class _ModelMeta(msgspec.Struct):
    n_ctx: int | None = None


class _Model(msgspec.Struct):
    id: str = ""
    owned_by: object = None
    max_model_len: int | None = None
    meta: _ModelMeta | None = None


class _ModelList(msgspec.Struct):
    data: list[_Model]


@contextlib.contextmanager
def _ignore_refusal() -> Iterator[None]:
    """Servers refuse a feature with 400 or with 500. One that is down must be probed again."""
    try:
        yield
    except EngineUnavailableError:
        raise
    except (EngineError, RequestRejectedError):
        pass


async def _generate(client: ServerClient, fields: JsonObject) -> ProbeResult:
    result = ProbeResult()
    path = CHAT_PATH if "messages" in fields else COMPLETIONS_PATH
    await client.read_payloads(path, {"model": client.model, **COMMON_FIELDS, **fields}, result.add_payload)
    return result


async def _try_generating(client: ServerClient, fields: JsonObject) -> ProbeResult:
    with _ignore_refusal():
        return await _generate(client, fields)
    return ProbeResult()


def _build_continuation(content: str, reasoning: str = "") -> JsonObject:
    message = {"role": "assistant", CONTENT: content}
    if reasoning:
        message |= dict.fromkeys(REASONING_LABELS, reasoning)
    return {"messages": [QUESTION, message], **CONTINUATION_FIELDS}


async def generate_plain_answer(client: ServerClient) -> tuple[JsonObject, ProbeResult]:
    """Also return the prompt's fields. Raise EngineError or RequestRejectedError if there is no token."""
    prompt_fields: JsonObject = {"messages": [QUESTION]}
    with contextlib.suppress(RequestRejectedError):
        return prompt_fields, await _generate(client, prompt_fields)
    # A base model has no chat template.
    prompt_fields = {"prompt": PREFIX}
    return prompt_fields, await _generate(client, prompt_fields)


async def probe_server(client: ServerClient) -> EngineTraits:
    """Raise EngineError or RequestRejectedError if neither endpoint generates a token."""
    prompt_fields, plain = await generate_plain_answer(client)
    traits = EngineTraits()
    if "messages" in prompt_fields:
        traits = await _probe_messages(client, plain)
        traits = replace(traits, continues_token_ids=await _probe_token_ids(client))
    counted = await _try_generating(
        client, prompt_fields | SHORT_ANSWER_FIELDS | {"stream_options": COUNTING_OPTIONS}
    )
    default_seed = await _fetch_default_seed(client)
    traits = replace(
        await _probe_stop_strings(client, traits),
        has_timings=plain.has_timings,
        lacks_running_counts=counted.has_uncounted_output and not plain.has_timings,
        has_tokenizer=await _probe_tokenizer(client),
        has_random_seed=default_seed == RANDOM_SEED,
        has_fixed_seed=default_seed not in (None, RANDOM_SEED),
        reasons_by_default=not counted.message.keys().isdisjoint(REASONING_LABELS),
        penalizes_only_output=(await _fetch_model(client)).owned_by == "sglang",
    )
    with _ignore_refusal():
        if traits.penalizes_only_output:
            return replace(traits, has_repetition_penalty=await probe_default_output_penalty(client))
        if traits.has_tokenizer and not traits.has_timings:
            return replace(traits, has_repetition_penalty=await probe_default_repetition_penalty(client))
    return traits


async def _fetch_default_seed(client: ServerClient) -> int | None:
    with _ignore_refusal(), contextlib.suppress(msgspec.DecodeError, UnicodeDecodeError):
        match msgspec.json.decode(await client.fetch_body("/props")):
            case {"default_generation_settings": {"params": {"seed": int(seed)}}}:
                return seed
    return None


async def _probe_stop_strings(client: ServerClient, traits: EngineTraits) -> EngineTraits:
    for prompt_fields in ({"prompt": PREFIX}, _build_continuation(PREFIX), {"messages": [QUESTION]}):
        fields = {**prompt_fields, **SHORT_ANSWER_FIELDS, "stop": "\x01" * 200}
        if (stopped := await _try_generating(client, fields)).prompt_token_count:
            break
    if stopped.has_early_output:
        # Any text ends in the start of one of these.
        stop_strings = [character + "\x01" for character in string.printable + stopped.content]
        held = await _try_generating(client, fields | {"stop": stop_strings})
        return replace(traits, drops_text_at_limit=bool(held.prompt_token_count) and not held.message)
    includes_stop_text = False
    with _ignore_refusal():
        included = await _generate(
            client, fields | {"include_stop_str_in_output": True, "return_token_ids": True}
        )
        if included.has_early_output and (token_ids := included.choices[-1].token_ids):
            await client.fetch_token_text(token_ids)
            includes_stop_text = True
    return replace(traits, delays_text_for_stop=True, includes_stop_text=includes_stop_text)


async def _probe_tokenizer(client: ServerClient) -> bool:
    with _ignore_refusal():
        return PREFIX in await client.fetch_token_text(await fetch_token_ids(client, PREFIX))
    return False


async def _probe_messages(client: ServerClient, plain: ProbeResult) -> EngineTraits:
    continued = await _try_generating(client, _build_continuation(PREFIX))
    added_count = continued.prompt_token_count - plain.prompt_token_count
    if added_count not in PREFIX_TOKEN_COUNTS:
        opened = await _try_generating(client, {"messages": [QUESTION], **NO_THINKING})
        filled = await _try_generating(client, _build_continuation(PREFIX) | NO_THINKING)
        added_count = filled.prompt_token_count - opened.prompt_token_count
    if added_count not in PREFIX_TOKEN_COUNTS or not continued.prompt_token_count:
        return EngineTraits()
    unflagged = await _try_generating(client, {"messages": _build_continuation(PREFIX)["messages"]})
    padded = await _try_generating(client, _build_continuation(PREFIX + "\n"))
    inside = await _try_generating(client, _build_continuation("", PREFIX))
    longer = await _try_generating(client, _build_continuation("", f"{PREFIX} {PREFIX}"))
    after = await _try_generating(client, _build_continuation(PREFIX, PREFIX))
    schema_format = {"type": "json_schema", "json_schema": {"name": "probe", "schema": SCHEMA}}
    partial_json = '{"a": "' + PREFIX
    constrained = await _try_generating(
        client, _build_continuation(partial_json) | {"response_format": schema_format, "max_tokens": 2}
    )
    reasoning = "".join(str(inside.message.get(label, "")) for label in REASONING_LABELS)
    return EngineTraits(
        continues_messages=True,
        continues_by_default=unflagged.prompt_token_count == continued.prompt_token_count,
        echoes_prefix=continued.content.startswith(PREFIX),
        keeps_trailing_whitespace=padded.prompt_token_count > continued.prompt_token_count,
        continues_reasoning=(
            bool(reasoning)
            and PREFIX not in reasoning
            and longer.prompt_token_count > inside.prompt_token_count
        ),
        has_raw_reasoning=(
            plain.has_timings
            and inside.message.keys() == {CONTENT}
            and longer.prompt_token_count > inside.prompt_token_count
        ),
        keeps_reasoning=(
            after.prompt_token_count > continued.prompt_token_count and after.message.keys() <= {CONTENT}
        ),
        continues_schemas=constrained.content.removeprefix(partial_json).startswith(" f"),
    )


async def _probe_token_ids(client: ServerClient) -> bool:
    """Cut a greedy answer inside its text. A parser that cannot start there drops or mislabels the rest."""
    with _ignore_refusal():
        fields = {"model": client.model, "messages": [QUESTION], "ignore_eos": True}
        if not (prompt_ids := await client.fetch_prompt_ids(fields)):
            return False
        uncut = await _generate(
            client, fields | {"max_tokens": CUT_ANSWER_TOKEN_COUNT, "return_token_ids": True}
        )
        token_ids = list(prompt_ids)
        for choice, following in itertools.pairwise(uncut.choices):
            token_ids += choice.token_ids or ()
            output = choice.get_output()
            if "".join(map(str, output.values())).strip() and output.keys() == following.get_output().keys():
                continued_fields = fields | {"kv_transfer_params": {"prompt_token_ids": token_ids}}
                rest = await _generate(client, continued_fields)
                has_header = len(token_ids) > len(prompt_ids) + len(choice.token_ids or ())
                if has_header and CONTENT in output and await _probe_held_output(client, continued_fields):
                    return False
                is_continued = (
                    rest.prompt_token_count == len(token_ids) and rest.message.keys() == output.keys()
                )
                return is_continued and QUESTION[CONTENT] in await client.fetch_token_text(prompt_ids)
    return False


async def _probe_held_output(client: ServerClient, fields: JsonObject) -> bool:
    """vLLM's Harmony parser takes a continuation for a header, and sends it as raw content at its end."""
    result = await _try_generating(client, fields | SHORT_ANSWER_FIELDS | {"return_token_ids": True})
    has_early_token = any(choice.token_ids and not choice.finish_reason for choice in result.choices)
    return has_early_token and not result.has_early_output


async def _fetch_model(client: ServerClient) -> _Model:
    with _ignore_refusal(), contextlib.suppress(msgspec.DecodeError, UnicodeDecodeError):
        models = msgspec.json.decode(await client.fetch_body("/v1/models"), type=_ModelList).data
        # llama.cpp lists its one model under the file's name.
        return min(models, key=lambda model: model.id != client.model, default=_Model())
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
    if not (await _try_generating(client, {"prompt": text})).prompt_token_count:
        await _try_generating(client, {"messages": [{"role": "user", CONTENT: text}]})
    return time.monotonic() - started_at
