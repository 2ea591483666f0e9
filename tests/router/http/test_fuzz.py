"""Seeded property tests of the HTTP and JSON handling."""

import asyncio
import json
import socket
from typing import get_args

from hypothesis import given, settings
from hypothesis import strategies as st

from spotmesh.config.router import LimitsConfig
from spotmesh.protocol.frames import Endpoint
from spotmesh.protocol.openai import MAX_CHOICES, ApiError, parse_request, parse_segments
from spotmesh.router.http.connection import HttpConnection
from spotmesh.router.http.memory_budget import WorkerMemory
from spotmesh.router.scheduling.client_poller import ClientPoller

seeded = settings(max_examples=300)
json_values = st.recursive(
    st.none() | st.booleans() | st.integers() | st.text(),
    lambda values: (
        st.lists(values) | st.dictionaries(st.sampled_from(["role", "content", "text", "output"]), values)
    ),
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
    "input",
    "system",
    "x",
]


class EchoApplication:
    limits = LimitsConfig(max_body_bytes=200, max_header_bytes=200)
    is_draining = False

    def __init__(self):
        self.connections, self.bodies, self.errors = set(), [], []
        self.memory = WorkerMemory(self.limits)

    def add_connection(self, connection):
        self.connections.add(connection)

    def remove_connection(self, connection):
        self.connections.remove(connection)

    def check_head(self, connection, request):
        pass

    def handle_request(self, connection, request):
        if request.error:
            connection.respond_error(request.error)
            return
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
            connection.start_reading(ClientPoller(), lambda: None)
            for offset in range(0, len(data), read_size):
                connection.handle_data(data[offset : offset + read_size])
                for _ in range(8):
                    await asyncio.sleep(0)
            connection.close()

    asyncio.run(feed())
    assert not application.connections
    assert application.memory.uploads.used_bytes == application.memory.open_requests.used_bytes == 0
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
@given(st.sampled_from(get_args(Endpoint)), st.dictionaries(st.sampled_from(FIELD_NAMES), json_values))
def test_any_json_is_a_bounded_request_or_a_client_error(endpoint, fields):
    try:
        request = parse_request(endpoint, json.dumps({"model": "m", **fields}).encode(), "m", 100)
    except ApiError as error:
        assert json.loads(error.encode(endpoint))["error"]["type"] == "invalid_request_error"
    else:
        assert request.max_tokens is None or 1 <= request.max_tokens <= 100
        assert 1 <= request.choice_count <= MAX_CHOICES
        assert parse_segments(endpoint, request.body) == request.segments


@seeded
@given(st.text(alphabet="\\ud8c0a\ud83d\ude00"))
def test_only_lone_surrogates_are_replaced(prompt):
    request = parse_request("completions", json.dumps({"model": "m", "prompt": prompt}).encode(), "m", 100)
    expected = prompt.encode("utf-16", "surrogatepass").decode("utf-16", "replace")
    assert request.segments == [expected.encode()]
