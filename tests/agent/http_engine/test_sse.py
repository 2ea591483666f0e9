import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from spotmesh.agent.answer.errors import ReplyTooLargeError
from spotmesh.agent.http_engine import sse
from spotmesh.agent.http_engine.sse import EventParser


@settings(derandomize=True, deadline=None)
@given(
    payloads=st.lists(st.text(st.characters(codec="utf-8", exclude_characters="\r"))),
    line_end=st.sampled_from(["\n", "\r\n", "\r"]),
    byte_order_mark=st.sampled_from(["", "\ufeff"]),
    read_size=st.integers(1, 40),
)
def test_events_are_the_same_however_the_bytes_are_split(payloads, line_end, byte_order_mark, read_size):
    events = [
        "event: x\n: comment\nid: 1\ndata: " + text.replace("\n", "\ndata: ") + "\n\n" for text in payloads
    ]
    stream = (byte_order_mark + "".join(events) + "data: unterminated\n").replace("\n", line_end).encode()
    parser = EventParser()
    parts = [stream[offset : offset + read_size] for offset in range(0, len(stream), read_size)]
    parsed = [event for part in parts for event in parser.parse_bytes(part)]
    assert parsed == [(b"x", payload.encode()) for payload in payloads]


def test_space_and_colon_are_optional_and_a_name_lasts_for_one_event():
    assert EventParser().parse_bytes(b"event: x\n\ndata:a\ndata\ndata:  b\n\n") == [(b"", b"a\n\n b")]


def test_unterminated_event_is_bounded(monkeypatch):
    monkeypatch.setattr(sse, "MAX_REPLY_BYTES", 100)
    with pytest.raises(ReplyTooLargeError):
        EventParser().parse_bytes(b"data: " + b"x" * 100)
