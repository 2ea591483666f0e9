import json

import pytest
from hypothesis import given
from hypothesis import strategies as st

from spotmesh.sim.records.history import Flag, Outcome
from spotmesh.sim.traffic.judge import ExpectedAnswer, judge_response
from spotmesh.sim.traffic.retries import compute_retry_delay
from tests.support.scripted_router import create_events, create_usage, encode_event, generate_reference_tokens

EXPECTED = ExpectedAnswer(b"hello", 4, is_chat=True, is_streaming=True)
TOKENS, MARKER = create_events("hello", 4)
ERROR = encode_event({"error": {"message": "cut", "code": "replica_failed"}})
WRONG_COMPLETION = Flag.MARKED_COMPLETE | Flag.WRONG_TEXT


def judge_stream(events, ending=Outcome.CLEAN_END):
    return judge_response(200, b"".join(events), ending, EXPECTED)


@pytest.mark.parametrize("is_chat", [True, False])
def test_whole_answer_is_complete(is_chat):
    tokens, marker = create_events("hello", 4, is_chat)
    body = b"".join([b": comment\n\n", *tokens, *marker])
    judgement = judge_response(200, body, Outcome.CLEAN_END, EXPECTED._replace(is_chat=is_chat))
    assert judgement == (Outcome.COMPLETE, Flag.MARKED_COMPLETE, 4)


@pytest.mark.parametrize(
    "tokens",
    [
        TOKENS[:-1],
        TOKENS + TOKENS[-1:],
        TOKENS[::-1],
        create_events("other", 4)[0],
        [*TOKENS[:3], TOKENS[3].replace(b"content", b"comment")],
        create_events("hello", 4, is_chat=False)[0],
        [*TOKENS, b"data: {broken\n\n"],
    ],
    ids=["missing", "repeated", "reordered", "other prompt", "other field", "other endpoint", "unreadable"],
)
def test_wrong_text_under_a_marker_is_detected(tokens):
    assert judge_stream(tokens + MARKER).flags == WRONG_COMPLETION


@pytest.mark.parametrize("event", MARKER)
def test_any_part_of_the_marker_after_a_partial_answer_is_a_wrong_completion(event):
    assert judge_stream([*TOKENS[:2], event]) == (Outcome.CLEAN_END, WRONG_COMPLETION, 2)


def test_engine_abort_that_looks_like_success_is_a_wrong_completion():
    events = [*TOKENS[:2], MARKER[0].replace(b"length", b"abort"), *MARKER[1:]]
    assert judge_stream(events).flags & WRONG_COMPLETION == WRONG_COMPLETION


def test_wrong_usage_is_flagged():
    marker = create_events("a longer prompt", 4)[1]
    assert judge_stream(TOKENS + marker).flags == Flag.MARKED_COMPLETE | Flag.WRONG_USAGE


def test_error_event_is_an_explicit_error():
    assert judge_stream([*TOKENS[:2], ERROR], Outcome.BROKEN) == (Outcome.ERROR_EVENT, Flag.REPLICA_FAILED, 2)


def test_wrong_prefix_is_flagged_without_a_marker():
    assert judge_stream(TOKENS[1:], Outcome.BROKEN) == (Outcome.BROKEN, Flag.WRONG_TEXT, 3)


def test_stream_cut_at_any_byte_is_never_complete_or_wrong():
    body = b"".join(TOKENS + MARKER)
    for length in range(len(body)):
        judgement = judge_stream([body[:length]], Outcome.BROKEN)
        assert judgement.outcome == Outcome.BROKEN
        assert not judgement.flags & Flag.WRONG_TEXT


def test_non_streaming_answer_is_checked():
    text = "".join(generate_reference_tokens("hello", 4))
    for content, flags in (text, Flag.MARKED_COMPLETE), (text[:-1], WRONG_COMPLETION):
        choice = {"message": {"role": "assistant", "content": content}, "finish_reason": "length"}
        body = json.dumps({"choices": [choice], "usage": create_usage("hello", 4)}).encode()
        assert (
            judge_response(200, body, Outcome.CLEAN_END, EXPECTED._replace(is_streaming=False)).flags == flags
        )


@given(st.lists(st.sampled_from([*TOKENS, *MARKER, ERROR]) | st.binary(max_size=8), max_size=10))
def test_good_judgement_needs_exactly_the_right_tokens(events):
    judgement = judge_stream(events)
    if judgement.outcome == Outcome.COMPLETE and not judgement.flags & Flag.WRONG_TEXT:
        assert [event for event in events if event in TOKENS] == TOKENS


@pytest.mark.parametrize(
    ("status", "headers", "delay_s"),
    [
        (503, {b"retry-after": b"2", b"retry-after-ms": b"1250"}, 1.25),
        (429, {b"retry-after": b"2"}, 2.0),
        (503, {b"retry-after": b"nan"}, 1.0),
        (409, {b"x-should-retry": b"true"}, 1.0),
        (409, {b"x-should-retry": b"false"}, None),
        (400, {}, None),
        (0, {}, 1.0),
    ],
)
def test_retry_delay_follows_the_headers(status, headers, delay_s):
    assert compute_retry_delay(status, headers, retry_count=1) == delay_s
