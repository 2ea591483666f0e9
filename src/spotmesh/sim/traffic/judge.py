"""Decides what a response was from its bytes alone, assembling it as OpenAI's SDKs do. No I/O."""

import re
from bisect import bisect_left
from itertools import repeat
from operator import methodcaller
from typing import NamedTuple

import msgspec

from spotmesh.sim.records.history import Flag, Kind, Outcome
from spotmesh.sim.tokens import TOKEN_BYTES, count_prompt_tokens, generate_answer, is_answer_prefix
from spotmesh.sim.traffic.sse import split_events

TOOL_NAME = "write_file"
_ARGUMENTS_START, _ARGUMENTS_END = '{"text":"', '"}'
_DONE = b"[DONE]"


class _Function(msgspec.Struct, gc=False):
    name: str | None = None
    arguments: str | None = None


class _ToolCall(msgspec.Struct, gc=False):
    index: int | None = None
    id: str | None = None
    type: str | None = None
    function: _Function = msgspec.field(default_factory=_Function)


class _Message(msgspec.Struct, gc=False):
    role: str | None = None
    content: str | None = None
    reasoning_content: str | None = None
    tool_calls: tuple[_ToolCall, ...] | None = None


class _Choice(msgspec.Struct, gc=False):
    index: int = 0
    delta: _Message | None = None
    message: _Message | None = None
    text: str | None = None
    finish_reason: str | None = None


class _PromptDetails(msgspec.Struct, gc=False):
    cached_tokens: int | None = None


class _Usage(msgspec.Struct, gc=False):
    prompt_tokens: int
    completion_tokens: int
    total_tokens: int
    prompt_tokens_details: _PromptDetails | None = None


class _Error(msgspec.Struct, gc=False):
    pass


class _Event(msgspec.Struct, gc=False):
    choices: tuple[_Choice, ...] = ()
    usage: _Usage | None = None
    error: _Error | None = None


_DECODER = msgspec.json.Decoder(_Event)
_TOKEN_CHARACTERS = b" 0123456789abcdef"
_TEXT_START = b't":"'
_match_token_event = re.compile(rb'([^\r\n]*%b)[%b]+("[^\r\n]*)' % (_TEXT_START, _TOKEN_CHARACTERS)).fullmatch
_PROBE_TEXT = "?"
_TEXT_ONLY_EVENTS = [
    _Event((choice,))
    for choice in (
        _Choice(delta=_Message(content=_PROBE_TEXT)),
        _Choice(delta=_Message(reasoning_content=_PROBE_TEXT)),
        _Choice(text=_PROBE_TEXT),
    )
]


class ExpectedAnswer(NamedTuple):
    prompt: bytes
    token_count: int
    is_chat: bool
    is_streaming: bool
    kind: int = Kind.TEXT
    is_below_limit: bool = False
    """The engine ends the answer before max_tokens."""

    @property
    def finish_reason(self) -> str:
        return "tool_calls" if self.kind == Kind.TOOLS else "stop" if self.is_below_limit else "length"

    @property
    def visible_token_count(self) -> int:
        """The tokens that arrive as content or reasoning."""
        return self.token_count // 2 if self.kind == Kind.TOOLS else self.token_count


class Judgement(NamedTuple):
    outcome: Outcome
    flags: int = 0
    received_tokens: int = 0
    cached_tokens: int = 0


class _Texts(NamedTuple):
    """In the order of their tokens."""

    reasoning: str
    content: str
    arguments: str


def judge_response(
    status: int,
    body: bytes,
    ending: Outcome,
    expected: ExpectedAnswer,
    resume_token_counts: tuple[int, ...] = (),
) -> Judgement:
    """ending is how the HTTP message ended, CLEAN_END if it was whole.

    The usage may count as prompt the tokens that the client held at a reconnect: one of resume_token_counts.
    """
    if status == 0:
        return Judgement(ending)
    if status != 200:
        return Judgement(Outcome.HTTP_ERROR)
    if not expected.is_streaming and ending != Outcome.CLEAN_END:
        return Judgement(ending)
    payloads = merge_token_events(split_events(body)) if expected.is_streaming else [body, _DONE]
    has_done = payloads[-1:] == [_DONE]
    try:
        events = list(map(_DECODER.decode, payloads[: len(payloads) - has_done]))
    except ValueError:
        # Text that cannot be read is wrong text, and a client that skips bad events would take the marker.
        return Judgement(Outcome.MALFORMED, Flag.WRONG_TEXT | (Flag.MARKED_COMPLETE if _DONE in body else 0))
    return _judge_events(events, has_done, ending, expected, resume_token_counts)


def merge_token_events(events: list[bytes]) -> list[bytes]:
    """Return events with the same judgement, in which a run that differs only in its text is one event.

    Each event is its data, with or without the field name. Comparing bytes checks as much as decoding them.
    """
    # An answer has at most two runs, one in each half.
    for quarter_count in (3, 2):
        index = len(events) * quarter_count // 4
        if not events or (match := _match_token_event(events[index])) is None:
            continue
        head, tail = match.groups()
        has_token = methodcaller("startswith", head + b" ")
        start = bisect_left(events, True, 0, index, key=has_token)
        end = bisect_left(events, True, index, key=lambda event: not has_token(event))
        run = events[start:end]
        text = b"".join(map(bytes.removesuffix, map(bytes.removeprefix, run, repeat(head)), repeat(tail)))
        is_uniform = sum(map(len, run)) == len(text) + len(run) * (len(head) + len(tail))
        if is_uniform and not text.translate(None, _TOKEN_CHARACTERS) and _has_only_text(head, tail):
            events = [*events[:start], head + text + tail, *events[end:]]
    return events


def _has_only_text(head: bytes, tail: bytes) -> bool:
    """Return whether an event of head, a text and tail adds that text to the answer, and nothing else."""
    try:
        return (
            _DECODER.decode(head.removeprefix(b"data: ") + _PROBE_TEXT.encode() + tail) in _TEXT_ONLY_EVENTS
        )
    except ValueError:
        return False


def _judge_events(
    events: list[_Event],
    has_done: bool,
    ending: Outcome,
    expected: ExpectedAnswer,
    resume_token_counts: tuple[int, ...],
) -> Judgement:
    choices = [choice for event in events for choice in event.choices]
    finish_reasons = [choice.finish_reason for choice in choices if choice.finish_reason is not None]
    other_events = [event for event in events if event.usage is not None or event.error is not None]
    usages = [event.usage for event in other_events if event.usage is not None]
    texts, role, calls = _assemble_answer([choice for choice in choices if not choice.index], expected)
    argument_bytes = max(0, len(texts.arguments) - len(_ARGUMENTS_START))
    received_tokens = (len(texts.reasoning) + len(texts.content) + argument_bytes) // TOKEN_BYTES
    is_marked = has_done or bool(finish_reasons) or bool(usages)

    flags = Flag.MARKED_COMPLETE if is_marked else 0
    expected_texts = _create_expected_texts(expected, texts)
    if texts != expected_texts and (is_marked or not _is_prefix(texts, expected_texts)):
        flags |= Flag.WRONG_TEXT
    if any(event.error is not None for event in other_events):
        return Judgement(Outcome.ERROR_EVENT, flags, received_tokens)
    if not (has_done and finish_reasons) or ending == Outcome.MALFORMED:
        return Judgement(ending, flags, received_tokens)
    is_call_expected = expected.kind == Kind.TOOLS
    if (
        role != ("assistant" if expected.is_chat else "")
        or finish_reasons != [expected.finish_reason]
        or not (_is_expected_call(calls, expected.is_streaming) if is_call_expected else not calls)
    ):
        flags |= Flag.WRONG_LABELS
    cached_tokens = _get_cached_tokens(usages, expected, resume_token_counts)
    if cached_tokens is None:
        flags |= Flag.WRONG_USAGE
    return Judgement(Outcome.COMPLETE, flags, received_tokens, cached_tokens or 0)


def _assemble_answer(choices: list[_Choice], expected: ExpectedAnswer) -> tuple[_Texts, str, list[_ToolCall]]:
    """Return the texts, the role, and the parts of tool calls."""
    if not expected.is_chat:
        return _Texts("", "".join([choice.text or "" for choice in choices]), ""), "", []
    if expected.is_streaming:
        messages = [choice.delta for choice in choices if choice.delta is not None]
    else:
        messages = [choice.message for choice in choices if choice.message is not None]
    calls = [call for message in messages if message.tool_calls for call in message.tool_calls]
    texts = _Texts(
        "".join([message.reasoning_content for message in messages if message.reasoning_content]),
        "".join([message.content for message in messages if message.content]),
        "".join([call.function.arguments or "" for call in calls]),
    )
    return texts, "".join([message.role for message in messages if message.role]), calls


def _create_expected_texts(expected: ExpectedAnswer, received: _Texts) -> _Texts:
    arguments = received.arguments[len(_ARGUMENTS_START) : -len(_ARGUMENTS_END)]
    answer = received.reasoning + received.content + arguments
    is_whole = len(answer) == expected.token_count * TOKEN_BYTES
    if not (is_whole and is_answer_prefix(expected.prompt, answer.encode())):
        answer = generate_answer(expected.prompt, expected.token_count).decode()
    middle = expected.token_count // 2 * TOKEN_BYTES
    if expected.kind == Kind.TOOLS:
        return _Texts("", answer[:middle], _ARGUMENTS_START + answer[middle:] + _ARGUMENTS_END)
    if expected.kind == Kind.REASONING:
        return _Texts(answer[:middle], answer[middle:], "")
    return _Texts("", answer, "")


def _is_prefix(texts: _Texts, expected_texts: _Texts) -> bool:
    return all(map(str.startswith, expected_texts, texts)) and "".join(expected_texts).startswith(
        "".join(texts)
    )


def _is_expected_call(parts: list[_ToolCall], is_streaming: bool) -> bool:
    """Return whether parts form one call, whose ID and name each arrive once."""
    return (
        (all(part.index == 0 for part in parts) if is_streaming else len(parts) == 1)
        and sum(bool(part.id) for part in parts) == 1
        and {part.type for part in parts} - {None} == {"function"}
        and "".join([part.function.name or "" for part in parts]) == TOOL_NAME
    )


def _get_cached_tokens(
    usages: list[_Usage], expected: ExpectedAnswer, resume_token_counts: tuple[int, ...]
) -> int | None:
    """Return None if the usage is wrong."""
    prompt_tokens = count_prompt_tokens(len(expected.prompt))
    counts = [(usage.prompt_tokens, usage.completion_tokens, usage.total_tokens) for usage in usages]
    valid_counts = [
        (
            count_prompt_tokens(len(expected.prompt) + given_count * TOKEN_BYTES),
            expected.token_count - given_count,
        )
        for given_count in (0, *resume_token_counts)
    ]
    if expected.token_count in resume_token_counts:
        # The client held the whole answer, so no engine need have read it as a prompt.
        valid_counts.append((prompt_tokens + expected.token_count, 0))
    if counts not in ([(*pair, sum(pair))] for pair in valid_counts):
        return None
    details = usages[0].prompt_tokens_details
    cached_tokens = (details.cached_tokens if details else None) or 0
    return min(cached_tokens, prompt_tokens) if 0 <= cached_tokens <= usages[0].prompt_tokens else None
