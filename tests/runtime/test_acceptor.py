"""Batches of accepts, counted in iterations of a real uvloop."""

import asyncio
import contextlib
import socket

import uvloop

from spotmesh.runtime.acceptor import accept_in_batches
from spotmesh.runtime.credentials import Credentials
from spotmesh.runtime.link import Link, accept_links

LINK_COUNT = 100


async def count_iterations():
    credentials, links = Credentials(b"token"), []

    def create_link():
        links.append(link := Link())
        return link

    server = await accept_links("127.0.0.1:0", credentials, create_link)
    with contextlib.ExitStack() as stack:
        stack.callback(server.close)
        stack.enter_context(accept_in_batches(server, credentials, create_link))
        for _ in range(LINK_COUNT):
            stack.enter_context(socket.create_connection(server.sockets[0].getsockname()))
        iteration_count = 0
        while len(links) < LINK_COUNT:
            iteration_count += 1
            await asyncio.sleep(0)
        await asyncio.sleep(0.05)
    for link in links:
        await link.closed.wait()
    return iteration_count


def test_queued_dials_are_accepted_in_few_iterations():
    assert uvloop.run(count_iterations()) < LINK_COUNT / 2
