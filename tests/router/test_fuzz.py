"""Seeded property tests of the HTTP and JSON handling."""

import asyncio
import json
import socket

import msgspec
from hypothesis import given, settings
from hypothesis import strategies as st
from spotmesh.protocol.answers import AnswerFormat

from spotmesh.config.router import LimitsConfig
from spotmesh.protocol.frames import Finish, decode_chunks, encode_chunk
from spotmesh.protocol.openai import ApiError, parse_request
from spotmesh.router.connection import HttpConnection

seeded = settings(max_examples=300)
json_values = st.recursive(
    st.none() | st.booleans() | st.integers() | st.text(),
    lambda values: st.lists(values) | st.dictionaries(st.sampled_from(["role", "content", "text"]), values),
    max_leaves=6,
)
FIELD_NAMES = [
    "messages",
    "prompt",
    "stream",
    "max_tokens",
    "n",
    "user",
    "tools",
    "stop",
    "response_format",
    "x",
]


class EchoApplication:
    limits = LimitsConfig(max_body_bytes=200, max_header_bytes=200)
    is_draining = False

    def __init__(self):
        self.connections, self.bodies, self.errors = set(), [], []

    def add_connection(self, connection):
        self.connections.add(connection)

    def check_head(self, request):
        pass

    def handle_request(self, connection, request):
        self.bodies.append(request.body)
        connection.respond(200, b"{}")

    def count_error(self, error):
        self.errors.append(error)


def feed_connection(data, read_size):
    application = EchoApplication()

    async def feed():
        client, server = socket.socketpair()
        with client:
            connection = HttpConnection(server, None, application)
            for offset in range(0, len(data), read_size):
                connection.handle_data(data[offset : offset + read_size])
                for _ in range(8):
                    await asyncio.sleep(0)
            connection.close()

    asyncio.run(feed())
    assert not application.connections
    return application


def format_post(body, is_chunked):
    if is_chunked:
        chunks = b"".join(b"%x\r\n%b\r\n" % (len(part), part) for part in (body[:3], body[3:]) if part)
        return b"POST / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n" + chunks + b"0\r\n\r\n"
    return b"POST / HTTP/1.1\r\nContent-Length: %d\r\n\r\n%b" % (len(body), body)


@seeded
@given(st.lists(st.tuples(st.binary(max_size=200), st.booleans()), max_size=5), st.integers(1, 600))
def test_requests_survive_any_split_into_reads(requests, read_size):
    application = feed_connection(b"".join(format_post(*request) for request in requests), read_size)
    assert (application.bodies, application.errors) == ([body for body, _ in requests], [])


@seeded
@given(st.booleans(), st.integers(0, 70), st.integers(0, 5), st.binary(max_size=300), st.integers(1, 100))
def test_damaged_request_gets_at_most_one_client_error(
    is_chunked, offset, removed_count, inserted, read_size
):
    data = format_post(b"0123456789", is_chunked)
    application = feed_connection(data[:offset] + inserted + data[offset + removed_count :], read_size)
    assert len(application.errors) <= 1
    assert all(400 <= error.status < 500 for error in application.errors)
    assert all(len(body) <= 200 for body in application.bodies)


@seeded
@given(st.sampled_from(["chat", "completions"]), st.dictionaries(st.sampled_from(FIELD_NAMES), json_values))
def test_any_json_is_a_bounded_request_or_a_client_error(endpoint, fields):
    try:
        request = parse_request(endpoint, json.dumps({"model": "m", **fields}).encode(), "m", 100)
    except ApiError as error:
        assert json.loads(error.encode())["error"]["type"] == "invalid_request_error"
    else:
        assert request.max_tokens is None or 1 <= request.max_tokens <= 100
        assert not (request.is_plain_text and "x" in fields)


@seeded
@given(st.lists(st.text()), st.text())
def test_any_text_survives_chunks_events_and_bodies(texts, model):
    chunks = [encode_chunk(text) for text in texts]
    answer_format = AnswerFormat("chat", "id", 0, msgspec.json.encode(model))
    _, prefix, suffix = answer_format.get_event_affixes()
    events = [json.loads((prefix + chunk[:-1] + suffix).removeprefix(b"data: ")) for chunk in chunks]
    body = json.loads(answer_format.format_body(b"".join(chunks), Finish(0, "stop", 1, 1)))
    assert [event["choices"][0]["delta"]["content"] for event in events] == texts
    assert body["choices"][0]["message"]["content"] == decode_chunks(b"".join(chunks)) == "".join(texts)
    assert body["model"] == model
