"""Sends a request through spotmesh's transport, the code under test, and cuts its connections."""

import asyncio
import contextlib
import math
import re
import time
from dataclasses import dataclass
from functools import partial
from urllib.parse import urlsplit

import httpx2

from spotmesh.client.transport import AsyncResumingTransport
from tests.audit.client import ATTEMPT_TIMEOUT_S, apply_payload, format_request
from tests.audit.record import Attempt

READ_BYTES = 65536
STALL_S = 0.2
CONNECTION_ERRORS = (OSError, asyncio.IncompleteReadError)


@dataclass
class Cut:
    """Ends one exchange with the first data that the reply has after delay_s.

    The reconnect may then have missed no token. With is_before_reply, it ends delay_s after the request.
    """

    delay_s: float
    is_before_reply: bool = False
    stalls_router: bool = False
    """The router then reads the close and the answer's next token in one iteration of its event loop."""


class CuttingRelay:
    """Forwards the exchanges of one response, each on its own connection, and applies one Cut to each."""

    def __init__(self, attempt, cuts, stall_router):
        self._attempt = attempt
        self._cuts = list(cuts)
        self._stall_router = stall_router

    async def forward_exchange(self, router, client_reader, client_writer):
        url = urlsplit(router["url"])
        with contextlib.suppress(*CONNECTION_ERRORS), contextlib.closing(client_writer):
            head = await client_reader.readuntil(b"\r\n\r\n")
            body = await client_reader.readexactly(int(re.search(rb"(?i)content-length: (\d+)", head)[1]))
            reader, writer = await asyncio.open_connection(url.hostname, url.port)
            with contextlib.closing(writer):
                writer.write(head + body)
                await writer.drain()
                await self._forward_reply(router, reader, writer, client_reader, client_writer)

    async def _forward_reply(self, router, reader, writer, client_reader, client_writer):
        cut = self._cuts.pop(0) if self._cuts else None
        if cut and cut.is_before_reply:
            await asyncio.sleep(cut.delay_s)
            self._attempt.cuts.append("before_reply")
            if cut.stalls_router:
                asyncio.get_running_loop().call_later(0.9 * STALL_S, writer.close)
                await self._stall_router(router, STALL_S)
            return

        cut_at = time.monotonic() + (cut.delay_s if cut else math.inf)

        async def copy_reply():
            with contextlib.suppress(*CONNECTION_ERRORS):
                while data := await reader.read(READ_BYTES):
                    client_writer.write(data)
                    if time.monotonic() >= cut_at:
                        self._attempt.cuts.append("during_reply")
                        return

        async def wait_for_client_close():
            with contextlib.suppress(*CONNECTION_ERRORS):
                await client_reader.read()

        tasks = [asyncio.create_task(copy_reply()), asyncio.create_task(wait_for_client_close())]
        _, pending = await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
        for task in pending:
            task.cancel()


async def read_transport_response(response, attempt):
    attempt.status, attempt.headers = response.status_code, dict(response.headers)
    if "text/event-stream" not in attempt.headers.get("content-type", ""):
        apply_payload(attempt, await response.aread())
        return
    buffer = b""
    async for data in response.aiter_bytes():
        *events, buffer = (buffer + data).split(b"\n\n")
        for event in events:
            if not event.startswith(b":"):
                apply_payload(attempt, event.removeprefix(b"data: "))


async def send_through_transport(manifest, routers, request, cuts, stall_router):
    """Return the Attempt, without token times, which the cuts would distort. routers are by preference."""
    attempt = Attempt(request, routers[0]["name"], time.time(), has_transport=True)
    relay = CuttingRelay(attempt, cuts, stall_router)
    head, body = format_request(request, manifest["api_key"], manifest["model"]).split(b"\r\n\r\n", 1)
    request_line, *lines = head.decode().split("\r\n")
    headers = dict(line.split(": ", 1) for line in lines if not line.startswith(("Host", "Content-Length")))
    async with contextlib.AsyncExitStack() as stack:
        urls = []
        for router in routers:
            server = await asyncio.start_server(partial(relay.forward_exchange, router), "127.0.0.1", 0)
            stack.callback(server.close)
            urls.append(f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}")
        # The relays are plaintext, and loading the system's authorities would block the other clients.
        pool = httpx2.AsyncHTTPTransport(verify=False, limits=httpx2.Limits(max_keepalive_connections=0))
        client = httpx2.AsyncClient(transport=AsyncResumingTransport(urls, transport=pool), timeout=None)
        await stack.enter_async_context(client)
        url = urls[0] + request_line.split()[1]
        try:
            async with (
                asyncio.timeout(ATTEMPT_TIMEOUT_S),
                client.stream("POST", url, headers=headers, content=body) as response,
            ):
                await read_transport_response(response, attempt)
            attempt.ending = "clean"
        except TimeoutError:
            attempt.ending = "timeout"
        except httpx2.TransportError:
            attempt.ending = "broken"
        attempt.ended_at = time.time()
    return attempt
