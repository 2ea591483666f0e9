import asyncio
import contextlib
import socket
from functools import partial

from spotmesh.router.scheduling.client_poller import ClientPoller
from tests.support.data_plane import wait_until


async def test_links_are_read_before_the_requests_that_arrived_in_the_same_stall():
    poller, loop, log = ClientPoller(), asyncio.get_running_loop(), []
    with contextlib.ExitStack() as stack:
        for name, source in ("request", poller), ("request", poller), ("link", loop):
            reader, writer = map(stack.enter_context, socket.socketpair())
            source.add_reader(reader.fileno(), partial(lambda each: log.append(each.recv(16)), reader))
            stack.callback(source.remove_reader, reader.fileno())
            writer.send(name.encode())
        await wait_until(lambda: len(log) == 3)
    assert log == [b"link", b"request", b"request"]
