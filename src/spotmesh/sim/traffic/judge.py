"""Decides what a response was from its bytes alone. No I/O."""

import re
from typing import NamedTuple

import msgspec

from spotmesh.sim.records.history import Flag, Outcome
from spotmesh.sim.tokens import TOKEN_BYTES, count_prompt_tokens, generate_answer

_DONE = b"[DONE]"
_TOKEN_EVENT = re.compile(rb'(data: .*?"(?:content|text)":") [0-9a-f]{4}(".*\n\n)')


class _Content(msgspec.Struct, gc=False):
    content: str | None = None


class _Choice(msgspec.Struct, gc=False):
    delta: _Content = msgspec.field(default_factory=_Content)
    message: _Content | None = None
    text: str | None = None
    finish_reason: str | None = None


class _Usage(msgspec.Struct, gc=False):
    prompt_tokens: int
    completion_tokens: int


class _Error(msgspec.Struct, gc=False):
    code: str | int | None = None


class _Event(msgspec.Struct, gc=False):
    choices: tuple[_Choice, ...] = ()
    usage: _Usage | None = None
    error: _Error | None = None


_DECODER = msgspec.json.Decoder(_Event)


class ExpectedAnswer(NamedTuple):
    prompt: bytes
    token_count: int
    is_chat: bool
    is_streaming: bool


class Judgement(NamedTuple):
    outcome: Outcome
    flags: int = 0
    received_tokens: int = 0


def judge_response(status: int, body: bytes, ending: Outcome, expected: ExpectedAnswer) -> Judgement:
    """ending is how the HTTP message ended, CLEAN_END if it was whole."""
    if status == 0:
        return Judgement(ending)
    if status != 200:
        return Judgement(Outcome.HTTP_ERROR, _read_error_flags(body))
    if not expected.is_streaming and ending != Outcome.CLEAN_END:
        return Judgement(ending)
    try:
        if expected.is_streaming:
            events, has_done = _parse_stream(body, expected.token_count)
        else:
            events, has_done = [_DECODER.decode(body)], True
    except ValueError:
        # Text that cannot be read is wrong text, and a client that skips bad events would take the marker.
        return Judgement(Outcome.MALFORMED, Flag.WRONG_TEXT | (Flag.MARKED_COMPLETE if _DONE in body else 0))
    return _judge_events(events, has_done, ending, expected)


def _judge_events(
    events: list[_Event], has_done: bool, ending: Outcome, expected: ExpectedAnswer
) -> Judgement:
    choices = [choice for event in events for choice in event.choices]
    text = _join_text(choices, expected)
    finish_reasons = [choice.finish_reason for choice in choices if choice.finish_reason is not None]
    other_events = [event for event in events if event.usage is not None or event.error is not None]
    usages = [event.usage for event in other_events if event.usage is not None]
    errors = [event.error for event in other_events if event.error is not None]
    received_tokens = len(text) // TOKEN_BYTES
    is_marked = has_done or bool(finish_reasons) or bool(usages)

    flags = Flag.MARKED_COMPLETE if is_marked else 0
    expected_tokens = expected.token_count if is_marked else min(received_tokens, expected.token_count)
    if text != generate_answer(expected.prompt, expected_tokens):
        flags |= Flag.WRONG_TEXT
    if errors:
        return Judgement(Outcome.ERROR_EVENT, flags | _get_error_flags(errors[0]), received_tokens)
    if not (has_done and finish_reasons) or ending == Outcome.MALFORMED:
        return Judgement(ending, flags, received_tokens)
    expected_usage = _Usage(count_prompt_tokens(len(expected.prompt)), expected.token_count)
    if usages != [expected_usage] or finish_reasons != ["length"]:
        flags |= Flag.WRONG_USAGE
    return Judgement(Outcome.COMPLETE, flags, received_tokens)


def _join_text(choices: list[_Choice], expected: ExpectedAnswer) -> bytes:
    if not expected.is_chat:
        parts = [choice.text or "" for choice in choices]
    elif expected.is_streaming:
        parts = [choice.delta.content or "" for choice in choices]
    else:
        parts = [choice.message.content or "" for choice in choices if choice.message is not None]
    return "".join(parts).encode()


def _parse_stream(body: bytes, token_count: int) -> tuple[list[_Event], bool]:
    """Return the whole events, and whether [DONE] followed them. Like any SSE client, drop a partial one."""
    blocks = _merge_token_events(body, token_count - 1).split(b"\n\n")[:-1]
    has_done = bool(blocks) and blocks[-1] == b"data: " + _DONE
    if has_done:
        blocks.pop()
    payloads = [block[5:] for block in blocks if block[:5] == b"data:"]
    if len(payloads) != len(blocks) and not all(block.startswith((b"data:", b":")) for block in blocks):
        raise ValueError("an event is neither data nor a comment")
    return list(map(_DECODER.decode, payloads)), has_done


def _merge_token_events(body: bytes, event_count: int) -> bytes:
    """Join the event_count events after the first into one, if they differ only in their token.

    That is so in a whole answer, where a few strided copies then replace parsing each event.
    """
    start = body.find(b"\n\n") + 2
    match = _TOKEN_EVENT.match(body, start)
    if match is None or not event_count:
        return body
    head, tail = match.groups()
    stride = len(match[0])
    events = body[start : start + event_count * stride]
    if len(events) < event_count * stride:
        return body
    copies, text = bytearray(match[0] * event_count), bytearray(event_count * TOKEN_BYTES)
    for index in range(TOKEN_BYTES):
        copies[len(head) + index :: stride] = text[index::TOKEN_BYTES] = events[len(head) + index :: stride]
    if copies != events:
        return body
    return b"".join((body[:start], head, text, tail, body[start + len(events) :]))


def _read_error_flags(body: bytes) -> int:
    try:
        error = _DECODER.decode(body).error
    except ValueError:
        return 0
    return 0 if error is None else _get_error_flags(error)


def _get_error_flags(error: _Error) -> int:
    return Flag.REPLICA_FAILED if error.code == "replica_failed" else 0
