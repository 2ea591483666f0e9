"""Accepts several links in each iteration of the event loop.

libuv accepts one. A leader's iterations are long during a wave, so the dials of new agents would time out
in its accept queue (journal/bugs/controller/scale-leader-steps-down-in-wave.md).
"""

import asyncio
import contextlib
import os
import socket
from collections.abc import Callable, Iterator
from typing import Any

from spotmesh.runtime.credentials import Credentials
from spotmesh.runtime.link import Link, prepare_link
from spotmesh.runtime.tasks import start_logged_task

MAX_ACCEPTS_PER_ITERATION = 4
"""With 16, the TLS handshakes delayed the wave's remaining launches by 3 s."""


@contextlib.contextmanager
def accept_in_batches(
    server: asyncio.Server, credentials: Credentials, create_link: Callable[[], Link[Any]]
) -> Iterator[None]:
    """Take further connections from the queues of server, which accept_links() has returned."""
    loop, handshakes = asyncio.get_running_loop(), set[asyncio.Task[None]]()

    async def open_accepted_link(connected: socket.socket) -> None:
        with contextlib.suppress(OSError):
            await loop.connect_accepted_socket(
                lambda: prepare_link(create_link(), credentials, is_dialer=False),
                connected,
                ssl=credentials.server_context,
            )

    def accept_batch(listener: socket.socket) -> None:
        # An empty queue ends the batch. The server itself handles any other error.
        with contextlib.suppress(OSError):
            for _ in range(MAX_ACCEPTS_PER_ITERATION):
                handshakes.add(task := start_logged_task(open_accepted_link(listener.accept()[0])))
                task.add_done_callback(handshakes.discard)

    with contextlib.ExitStack() as stack:
        for server_socket in server.sockets:
            listener = stack.enter_context(socket.socket(fileno=os.dup(server_socket.fileno())))
            listener.setblocking(False)
            loop.add_reader(listener, accept_batch, listener)
            stack.callback(loop.remove_reader, listener)
        try:
            yield
        finally:
            for task in handshakes:
                task.cancel()
