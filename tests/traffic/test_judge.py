import json
from unittest.mock import patch

import pytest
from hypothesis import given
from hypothesis import strategies as st

from spotmesh.client.response import ResumableResponse
from spotmesh.sim.records.history import WRONG_FLAGS, Flag, Kind, Outcome
from spotmesh.sim.tokens import is_answer_prefix
from spotmesh.sim.traffic import judge
from spotmesh.sim.traffic.judge import ExpectedAnswer, judge_response
from spotmesh.sim.traffic.record_merging import merge_records
from spotmesh.sim.traffic.retries import compute_retry_delay
from spotmesh.sim.traffic.sse import split_events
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
    assert judgement == (Outcome.COMPLETE, Flag.MARKED_COMPLETE, 4, 0)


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
    assert judge_stream(tokens + MARKER).flags & WRONG_COMPLETION == WRONG_COMPLETION


@pytest.mark.parametrize("event", MARKER)
def test_any_part_of_the_marker_after_a_partial_answer_is_a_wrong_completion(event):
    assert judge_stream([*TOKENS[:2], event]) == (Outcome.CLEAN_END, WRONG_COMPLETION, 2, 0)


def test_engine_abort_that_looks_like_success_is_a_wrong_completion():
    events = [*TOKENS[:2], MARKER[0].replace(b"length", b"abort"), *MARKER[1:]]
    assert judge_stream(events).flags & WRONG_COMPLETION == WRONG_COMPLETION


def judge_kind(kind, old=b"", new=b"", tokens_per_event=1):
    """Judge a whole answer of 7 tokens, in which the last occurrence of old is replaced."""
    tokens, marker = create_events("hello", 7, kind != "stop", kind, tokens_per_event)
    body = b"".join(tokens + marker)
    assert old in body
    body = new.join(body.rsplit(old, 1)) if old else body
    expected = ExpectedAnswer(b"hello", 7, kind != "stop", True, Kind[kind.upper()])
    return judge_response(200, body, Outcome.CLEAN_END, expected)


@pytest.mark.parametrize("tokens_per_event", [1, 2, 7])
@pytest.mark.parametrize("kind", ["text", "stop", "tools", "reasoning"])
def test_each_kind_is_complete_however_its_tokens_are_merged(kind, tokens_per_event):
    judgement = judge_kind(kind, tokens_per_event=tokens_per_event)
    assert judgement == (Outcome.COMPLETE, Flag.MARKED_COMPLETE, 7, 0)


@pytest.mark.parametrize(
    ("kind", "old", "new", "flag"),
    [
        ("reasoning", b'"reasoning_content"', b'"content"', Flag.WRONG_TEXT),
        ("reasoning", b'{"content"', b'{"role":"assistant","content"', Flag.WRONG_LABELS),
        ("text", b'"role":"assistant",', b"", Flag.WRONG_LABELS),
        ("text", b'"length"', b'"stop"', Flag.WRONG_LABELS),
        ("text", b'"delta":{}', b'"delta":{"tool_calls":[{"index":0}]}', Flag.WRONG_LABELS),
        ("text", b'"index":0,"delta":{"c', b'"index":1,"delta":{"c', Flag.WRONG_TEXT),
        ("tools", b'\\"}"', b'"', Flag.WRONG_TEXT),
        ("tools", b'[{"index":0,"function"', b'[{"index":1,"function"', Flag.WRONG_LABELS),
        ("tools", b'"function":{', b'"id":"call-2","function":{', Flag.WRONG_LABELS),
        ("tools", b'"function":{', b'"function":{"name":"write_file",', Flag.WRONG_LABELS),
        ("tools", b'"id":"call-1",', b"", Flag.WRONG_LABELS),
        ("tools", b':"tool_calls"', b':"length"', Flag.WRONG_LABELS),
        ("text", b'"prompt_tokens":2', b'"prompt_tokens":9', Flag.WRONG_USAGE),
        ("tools", b'"completion_tokens":7', b'"completion_tokens":9', Flag.WRONG_USAGE),
        ("text", b'"total_tokens":9', b'"total_tokens":7', Flag.WRONG_USAGE),
        ("text", b'"usage":{', b'"usage":{"prompt_tokens_details":{"cached_tokens":3},', Flag.WRONG_USAGE),
        ("text", b'"usage"', b'"other"', Flag.WRONG_USAGE),
    ],
)
def test_wrong_text_labels_and_usage_are_told_apart(kind, old, new, flag):
    assert judge_kind(kind, old, new).flags & WRONG_FLAGS == flag


def test_cached_tokens_are_read_from_the_usage():
    details = b'"usage":{"prompt_tokens_details":{"cached_tokens":2},'
    assert judge_kind("text", b'"usage":{', details).cached_tokens == 2


def test_content_after_incomplete_reasoning_is_not_a_prefix():
    tokens = create_events("hello", 4, kind="reasoning")[0]
    expected = EXPECTED._replace(kind=Kind.REASONING)
    flags = [
        judge_response(200, b"".join(events), Outcome.BROKEN, expected).flags
        for events in (tokens[:3], [tokens[0], tokens[2]])
    ]
    assert flags == [0, Flag.WRONG_TEXT]


@pytest.mark.parametrize(
    ("old", "new"),
    [
        (b"\n", b"\r\n"),
        (b"\n", b"\r"),
        (b"data: ", b"data:"),
        (b"data: ", b": comment\nid: 1\nevent: message\ndata: "),
        (b"\n\n", b"\n\n\n"),
        (b"\n\n", b"\n\n:\n\nretry: 5\n\n"),
        (b'"choices"', b'\ndata: "choices"'),
    ],
)
def test_stream_is_read_as_the_sse_standard_defines(old, new):
    body = b"\xef\xbb\xbf" + b"".join(TOKENS + MARKER).replace(old, new)
    assert judge_stream([body]) == (Outcome.COMPLETE, Flag.MARKED_COMPLETE, 4, 0)


def test_events_without_a_blank_line_between_them_are_malformed():
    assert judge_stream([TOKENS[0][:-1], *TOKENS[1:], *MARKER]).outcome == Outcome.MALFORMED


def test_error_event_is_an_explicit_error():
    assert judge_stream([*TOKENS[:2], ERROR], Outcome.BROKEN) == (Outcome.ERROR_EVENT, 0, 2, 0)


def test_wrong_prefix_is_flagged_without_a_marker():
    assert judge_stream(TOKENS[1:], Outcome.BROKEN) == (Outcome.BROKEN, Flag.WRONG_TEXT, 3, 0)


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


@pytest.mark.parametrize(("is_chat", "kind"), [(True, "text"), (True, "reasoning"), (False, "text")])
def test_runs_of_token_events_are_merged(is_chat, kind):
    tokens, marker = create_events("hello", 200, is_chat, kind)
    assert len(judge.merge_token_events(split_events(b"".join(tokens + marker)))) <= 10


EVENT_EDITS = [
    (b'"finish_reason":null', b'"finish_reason":"length"'),
    (b'"index":0', b'"index":1'),
    (b'"delta":{', b'"delta":{"role":"assistant",'),
    (b'"delta":{', b'"delta":{"content":" 0000","commen'),
    (b'"delta":{"content', b'"delta":{"content":" 0000","comment'),
    (b'{"id"', b'{"error":{},"id"'),
    (b't":" ', b't":"\\'),
    (b't":" ', b't":" a","content":" '),
    (b't":" ', b't":" 0'),
    (b't":" ', b't":" t":" '),
    (b"\n\n", b"\n"),
    (b"\n\n", b"\r\n\r\n"),
    (b"\n\n", b"\n\n: comment\n\n"),
]


@given(
    st.sampled_from([Kind.TEXT, Kind.REASONING, Kind.TOOLS]),
    st.lists(st.tuples(st.sampled_from(EVENT_EDITS), st.slices(40)), max_size=2),
    st.integers(30, 43),
)
def test_merging_changes_no_judgement(kind, edits, event_count):
    tokens, marker = create_events("hello", 40, kind=kind.name.lower())
    for edit, indexes in edits:
        tokens[indexes] = [event.replace(*edit) for event in tokens[indexes]]
    body, expected = b"".join((tokens + marker)[:event_count]), EXPECTED._replace(token_count=40, kind=kind)
    judgement = judge_response(200, body, Outcome.CLEAN_END, expected)
    with patch.object(judge, "merge_token_events", lambda events: events):
        assert judgement == judge_response(200, body, Outcome.CLEAN_END, expected)


def create_resumable_body(tokens, marker):
    records = [token + b':+[1," abcd"]\t\n\n' for token in tokens]
    records[5] += b":\n\n"
    return b"".join([b": spotmesh-cursor c\n\n", *records, *marker, b": spotmesh-end\n\n"])


def test_records_are_merged_across_checkpoints_and_heartbeats():
    body = create_resumable_body(*create_events("hello", 200, kind="reasoning"))
    assert merge_records(body).count(b"\n\n") <= 10


@given(
    st.sampled_from([Kind.TEXT, Kind.REASONING, Kind.TOOLS]),
    st.lists(st.tuples(st.sampled_from(EVENT_EDITS), st.slices(40)), max_size=2),
)
def test_merging_records_changes_no_judgement_of_the_transports_output(kind, edits):
    tokens, marker = create_events("hello", 40, kind=kind.name.lower())
    for edit, indexes in edits:
        tokens[indexes] = [event.replace(*edit) for event in tokens[indexes]]
    body, expected = create_resumable_body(tokens, marker), EXPECTED._replace(token_count=40, kind=kind)
    outputs = [ResumableResponse(b"").feed_data(data) for data in (body, merge_records(body))]
    assert len({judge_response(200, output, Outcome.CLEAN_END, expected) for output in outputs}) == 1


@given(st.integers(1, 30), st.integers(0, 149), st.sampled_from([b"", b" ", b"\n", b"0", b"F", b" 0000"]))
def test_only_the_answers_own_tokens_are_its_prefix(token_count, offset, replacement):
    answer = "".join(generate_reference_tokens("hello", 32)).encode()
    text = answer[: 5 * token_count]
    assert is_answer_prefix(b"hello", text)
    text = text[:offset] + replacement + text[offset + 1 :]
    assert is_answer_prefix(b"hello", text) == (answer.startswith(text) and len(text) % 5 == 0)
