"""An exchange whose arrivals are timed without reads, over a loopback connection and on a manual clock."""

import asyncio
import math
import select
import socket
from types import SimpleNamespace

import pytest
from hypothesis import given
from hypothesis import strategies as st

from spotmesh.sim.records.history import Outcome
from spotmesh.sim.traffic import arrival_watcher, exchange
from spotmesh.sim.traffic.arrival_watcher import MAX_UNREAD_ARRIVALS, ArrivalWatcher
from spotmesh.sim.traffic.exchange import Exchange
from tests.support.data_plane import wait_until
from tests.support.scripted_router import FINAL_CHUNK, STREAM_HEAD, encode_http_chunk

TOKEN, COMMENT = b'data: {"content":" abcd"}\n\n', b": keep-alive\n\n"
PACER = SimpleNamespace(due_time=math.inf)


class Connection:
    def __init__(self):
        self.now = 100.0
        self.watcher = ArrivalWatcher()
        self.exchange = Exchange(b"", lambda _: None, PACER, self.watcher, unread_duration_s=10.0)

    async def send(self, delay_s, data):
        """Return once the exchange or the watcher has seen the arrival."""
        self.now += delay_s
        self.server.sendall(data)
        select.select([self.client], [], [], 10)
        for _ in range(3):
            await asyncio.sleep(0)

    async def send_tokens(self, delays_s):
        for delay_s in delays_s:
            await self.send(delay_s, encode_http_chunk(TOKEN))


@pytest.fixture
async def connection(monkeypatch):
    connection = Connection()
    for module in exchange, arrival_watcher:
        monkeypatch.setattr(module, "monotonic", lambda: connection.now)
    with socket.create_server(("127.0.0.1", 0)) as listener:
        connection.client = socket.create_connection(listener.getsockname())
        connection.server = listener.accept()[0]
    connection.server.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, True)
    await asyncio.get_running_loop().create_connection(lambda: connection.exchange, sock=connection.client)
    await connection.send(0, STREAM_HEAD + encode_http_chunk(TOKEN))
    yield connection
    connection.exchange.end(Outcome.HANG_UP)
    connection.watcher.close()
    connection.server.close()


async def test_gaps_are_exact_although_the_socket_is_read_rarely(connection):
    await connection.send_tokens([0.1] * 5 + [0.3] + [0.1] * (MAX_UNREAD_ARRIVALS - 7))
    assert connection.exchange.body == TOKEN
    await connection.send_tokens([0.1])
    assert connection.exchange.body == TOKEN * (MAX_UNREAD_ARRIVALS + 1)
    times = connection.exchange.max_gap_s, connection.exchange.max_gap_end_time
    assert times == pytest.approx((0.3, 100.8))


async def test_each_arrival_is_read_once_the_end_is_near(connection):
    await connection.send_tokens([9.9, 0.2, 0.1])
    assert connection.exchange.body == TOKEN * 4


async def test_early_end_is_noticed_after_a_silence_and_has_its_own_time(connection):
    await connection.send(0.1, encode_http_chunk(b'data: {"error":{}}\n\n') + FINAL_CHUNK)
    connection.now += 0.21
    connection.watcher.read_silent_sockets()
    assert (connection.exchange.ending, connection.exchange.end_time) == (Outcome.CLEAN_END, 100.1)


async def test_wait_for_an_unread_marker_is_no_gap(connection):
    await connection.send_tokens([0.05, 0.06])
    await connection.send(0.19, encode_http_chunk(b"data: [DONE]\n\n") + FINAL_CHUNK)
    connection.now += 0.21
    connection.watcher.read_silent_sockets()
    assert connection.exchange.max_gap_s == pytest.approx(0.06)


async def test_silence_counts_toward_the_timeout_from_the_last_arrival(connection):
    connection.now += 0.21
    connection.watcher.read_silent_sockets()
    assert connection.exchange.last_read_time == 100.0


async def test_closed_connection_ends_the_exchange_at_once_with_all_its_bytes(connection):
    await connection.send_tokens([0.1])
    connection.server.close()
    await wait_until(lambda: connection.exchange.ending)
    assert (connection.exchange.ending, connection.exchange.body) == (Outcome.BROKEN, TOKEN * 2)


ARRIVALS = st.lists(st.tuples(st.integers(1, 9), st.lists(st.booleans(), min_size=1, max_size=3)), min_size=1)


@given(st.lists(ARRIVALS, min_size=1, max_size=4))
def test_comments_never_hide_a_gap(reads):
    """Each read has arrivals, and each arrival a delay and chunks, which are tokens or comments."""
    client = Exchange(b"", lambda _: None, PACER, None)
    client.handle_data(STREAM_HEAD + encode_http_chunk(TOKEN), [0.0])
    now, token_times = 0.0, [0.0]
    for arrivals in reads:
        data, times = b"", []
        for delay_s, chunks in arrivals:
            now += delay_s
            times.append(now)
            token_times += [now] * any(chunks)
            data += b"".join(encode_http_chunk(TOKEN if is_token else COMMENT) for is_token in chunks)
        client.handle_data(data, times)
    gap_s = max(map(float.__sub__, token_times[1:], token_times), default=0.0)
    has_comment = not all(all(chunks) for arrivals in reads for _, chunks in arrivals)
    assert client.max_gap_s >= gap_s if has_comment else client.max_gap_s == gap_s
