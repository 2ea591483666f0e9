"""Real sockets on an EmulatedLoop. Only lower bounds on time are asserted."""

import asyncio
import contextlib
import functools
import gc
import os
import random
import time
import weakref

import aiohttp
import pytest
from aiohttp import web

from spotmesh.runtime.certificates import create_authority
from spotmesh.runtime.credentials import INTERNAL_SERVER_NAME, Credentials, create_tls_context
from spotmesh.runtime.link import Link, accept_links, open_link
from spotmesh.sim.cluster.ports import PortReservation
from spotmesh.sim.network.loop import EmulatedLoop
from spotmesh.sim.network.proxy import serve_proxies
from spotmesh.sim.network.socket_owner import find_socket_inode, has_socket
from spotmesh.sim.network.topology import Endpoint, Listener, Partition, Route, Topology
from tests.support.data_plane import wait_until

HOST = "127.0.0.1"
ROUND_TRIP_S = 0.1
MIN_ROUND_TRIP_S = ROUND_TRIP_S - 0.002
SILENCE_S = 3 * ROUND_TRIP_S
CLIENT = Endpoint("router", "client", "us")
SERVER = Endpoint("ledger", "server", "eu")
CLIENT_PARTITION = Partition(names=frozenset({"client"}))


@pytest.fixture
def port():
    with contextlib.closing(PortReservation()) as reservation:
        yield reservation.allocate_ports(2)


def run_on_emulated_loop(test):
    @functools.wraps(test)
    def run_test(port, **fixtures):
        topology = Topology(
            listeners=[Listener(SERVER, HOST, port, 1)],
            geographies={"us": "america", "eu": "europe"},
            round_trips_s={"america": {"europe": ROUND_TRIP_S}},
            has_partitions=True,
        )
        with asyncio.Runner(loop_factory=lambda: EmulatedLoop(topology, CLIENT)) as runner:
            runner.run(asyncio.wait_for(test(port, **fixtures), 60))

    return run_test


def set_partitions(*partitions):
    asyncio.get_running_loop().set_partitions(partitions)


@contextlib.asynccontextmanager
async def connect_streams(port, dialed_port=None, server_ssl=None, **options):
    """Yield the client's reader and writer, then the server's."""
    accepted = asyncio.Future()
    server = await asyncio.start_server(
        lambda *streams: accepted.set_result(streams), HOST, port, ssl=server_ssl
    )
    streams = (*await asyncio.open_connection(HOST, dialed_port or port, **options), *await accepted)
    yield streams
    streams[1].close()
    streams[3].close()
    server.close()


async def assert_pending(task):
    await asyncio.sleep(SILENCE_S)
    assert not task.done()


@pytest.mark.parametrize("has_tls", [False, True])
@run_on_emulated_loop
async def test_handshake_and_each_exchange_take_a_round_trip(port, has_tls, tmp_path):
    options = {}
    if has_tls:
        tls = create_authority(tmp_path).issue_node_certificate("node", [])
        options = {
            "server_ssl": create_tls_context(tls, is_server=True),
            "ssl": create_tls_context(tls, is_server=False),
            "server_hostname": INTERNAL_SERVER_NAME,
        }
    start_time = time.monotonic()
    async with connect_streams(port, **options) as (reader, writer, server_reader, server_writer):
        assert time.monotonic() - start_time >= MIN_ROUND_TRIP_S * (2 if has_tls else 1)
        start_time = time.monotonic()
        writer.write(b"ping")
        server_writer.write(await server_reader.readexactly(4))
        assert await reader.readexactly(4) == b"ping"
        assert time.monotonic() - start_time >= MIN_ROUND_TRIP_S


@pytest.mark.parametrize("is_client_closing", [False, True])
@run_on_emulated_loop
async def test_partition_is_silent_and_then_delivers_bytes_before_the_close(port, is_client_closing):
    async with connect_streams(port) as (reader, writer, server_reader, server_writer):
        sender, receiver = (writer, server_reader) if is_client_closing else (server_writer, reader)
        set_partitions(CLIENT_PARTITION)
        sender.write(b"last words")
        sender.close()
        first_read = asyncio.create_task(receiver.read(1))
        await assert_pending(first_read)
        set_partitions()
        assert await first_read + await receiver.read() == b"last words"


@run_on_emulated_loop
async def test_one_way_partition_still_delivers_to_its_target(port):
    async with connect_streams(port) as (reader, writer, server_reader, server_writer):
        set_partitions(Partition(names=frozenset({"client"}), is_one_way=True))
        writer.write(b"a")
        server_writer.write(b"b")
        assert await reader.read(1) == b"b"
        read = asyncio.create_task(server_reader.read(1))
        await assert_pending(read)
        set_partitions()
        assert await read == b"a"


@run_on_emulated_loop
async def test_connection_attempt_hangs_during_a_partition_even_if_the_port_is_closed(port):
    set_partitions(CLIENT_PARTITION)
    attempt = asyncio.create_task(asyncio.open_connection(HOST, port))
    await assert_pending(attempt)
    set_partitions()
    with pytest.raises(ConnectionRefusedError):
        await attempt


@run_on_emulated_loop
async def test_partition_blocks_a_writer_that_respects_backpressure(port):
    async with connect_streams(port) as (_, writer, server_reader, _):
        set_partitions(CLIENT_PARTITION)

        async def write_megabyte():
            for _ in range(16):
                writer.write(bytes(1 << 16))
                await writer.drain()
                await asyncio.sleep(ROUND_TRIP_S / 10)

        writing = asyncio.create_task(write_megabyte())
        await assert_pending(writing)
        set_partitions()
        await server_reader.readexactly(1 << 20)
        await writing


@pytest.mark.parametrize("is_proxied", [False, True])
@run_on_emulated_loop
async def test_bytes_stay_in_order_through_random_partitions(port, is_proxied):
    rng = random.Random(1)
    route = Route(
        listen_address=f"{HOST}:{port + 1}", target_address=f"{HOST}:{port}", destination=SERVER, source=None
    )

    def find_source(_, peer_address):
        inode = find_socket_inode(peer_address, (HOST, port + 1))
        assert has_socket(os.getpid(), inode)
        assert not has_socket(os.getppid(), inode)
        assert find_socket_inode(peer_address, (HOST, port)) is None
        return CLIENT

    proxy = asyncio.create_task(serve_proxies([route], find_source))
    await asyncio.sleep(0.1)
    async with connect_streams(port, port + is_proxied) as (reader, writer, server_reader, server_writer):
        chunks = [rng.randbytes(rng.randrange(1, 100_000)) for _ in range(60)]
        expected = b"".join(chunks)
        reads = asyncio.gather(reader.readexactly(len(expected)), server_reader.readexactly(len(expected)))
        for chunk in chunks:
            writer.write(chunk)
            server_writer.write(chunk)
            set_partitions(*rng.choice([(), (CLIENT_PARTITION,)]))
            await asyncio.sleep(0.005)
        set_partitions(CLIENT_PARTITION)
        await assert_pending(reads)
        set_partitions()
        assert await reads == [expected, expected]
    proxy.cancel()


@run_on_emulated_loop
async def test_aiohttp_requests_cross_the_emulated_network(port):
    async def respond(_):
        return web.Response(text="reply")

    runner = web.ServerRunner(web.Server(respond))
    await runner.setup()
    await web.TCPSite(runner, HOST, port).start()
    async with aiohttp.ClientSession(f"http://{HOST}:{port}") as session:
        start_time = time.monotonic()
        async with session.get("/") as response:
            assert await response.text() == "reply"
        assert time.monotonic() - start_time >= 2 * MIN_ROUND_TRIP_S
        set_partitions(CLIENT_PARTITION)
        with pytest.raises(TimeoutError):
            await session.get("/", timeout=aiohttp.ClientTimeout(total=SILENCE_S))
    set_partitions()
    await runner.cleanup()


@run_on_emulated_loop
async def test_closed_tls_links_are_freed_without_a_garbage_collection(port, tmp_path):
    tls = create_authority(tmp_path).issue_node_certificate("node", [])
    credentials = Credentials(
        b"token",
        server_context=create_tls_context(tls, is_server=True),
        client_context=create_tls_context(tls, is_server=False),
    )
    links = weakref.WeakSet()

    def create_link():
        link = Link()
        links.add(link)
        return link

    gc.disable()
    try:
        async with await accept_links(f"{HOST}:{port}", credentials, create_link):
            await open_link(f"{HOST}:{port}", credentials, create_link())
            await wait_until(lambda: sum(link.is_open for link in links) == 2)
            references = [weakref.ref(link._transport.get_extra_info("ssl_object")) for link in links]
            next(iter(links)).close()
            await wait_until(lambda: not links and not any(reference() for reference in references))
    finally:
        gc.enable()
