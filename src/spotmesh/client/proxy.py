"""Serves the resuming transport on loopback, for tools that cannot be changed."""

import contextlib
import logging
import ssl
from collections.abc import AsyncIterator, Mapping, Sequence

import httpx2
from aiohttp import web

from spotmesh.client.driver import ERROR_EVENT_MESSAGE
from spotmesh.client.transport import AsyncResumingTransport
from spotmesh.config.base import split_address
from spotmesh.protocol.openai import ApiError

MAX_BODY_BYTES = 256 << 20
"""The routers enforce the service's own limit."""
CONNECT_TIMEOUT_S = 5.0
_HOP_HEADERS = frozenset(
    {"connection", "keep-alive", "transfer-encoding", "content-length", "host", "te", "upgrade", "expect"}
    | {"proxy-authorization", "proxy-connection", "http2-settings"}
    # A router takes this for a sign that its connection is that of Node's fetch.
    | {"sec-fetch-mode"}
)
_CORS_HEADERS = {
    "Access-Control-Allow-Origin": "*",
    "Access-Control-Allow-Headers": "authorization, *",
    "Access-Control-Expose-Headers": "retry-after, retry-after-ms",
}

logger = logging.getLogger(__name__)


def _remove_hop_headers(headers: Mapping[str, str]) -> dict[str, str]:
    return {name: value for name, value in headers.items() if name.lower() not in _HOP_HEADERS}


class _Relay:
    def __init__(self, transport: AsyncResumingTransport, router_url: str) -> None:
        self._transport = transport
        self._url = httpx2.URL(router_url)

    async def relay_request(self, request: web.Request) -> web.StreamResponse:
        endpoint = request.path.rstrip("/").rpartition("/")[2]
        upstream_request = httpx2.Request(
            request.method,
            self._url.copy_with(raw_path=request.rel_url.raw_path_qs.encode()),
            headers=[each for each in request.raw_headers if each[0].decode().lower() not in _HOP_HEADERS],
            content=await request.read(),
            extensions={"timeout": {"connect": CONNECT_TIMEOUT_S}},
        )
        try:
            upstream = await self._transport.handle_async_request(upstream_request)
        except httpx2.TransportError as error:
            logger.warning("no router answered (%s)", type(error).__name__)
            if request.method == "OPTIONS":
                # A page sees the 503 only after a successful preflight.
                return web.Response(status=204, headers=_CORS_HEADERS)
            failure = ApiError(503, "no_routers", f"No router answered: {error!r}.")
            headers = {"Retry-After": "1", "retry-after-ms": "1000", "Content-Type": "application/json"}
            return web.Response(
                status=failure.status, body=failure.encode(endpoint), headers=headers | _CORS_HEADERS
            )
        async with contextlib.aclosing(upstream):
            response = web.StreamResponse(
                status=upstream.status_code, headers=_remove_hop_headers(upstream.headers)
            )
            with contextlib.suppress(ConnectionError):
                await response.prepare(request)
                if not await _copy_body(upstream, response, endpoint) and request.transport:
                    # SDKs take any clean end for a complete answer.
                    request.transport.close()
            return response


async def _copy_body(upstream: httpx2.Response, response: web.StreamResponse, endpoint: str) -> bool:
    """Return whether the body is whole. A cut stream gets an error event, unless its router sent one."""
    try:
        async for data in upstream.aiter_raw():
            await response.write(data)
    except httpx2.TransportError as error:
        logger.warning("a response did not complete (%s)", type(error).__name__)
        if str(error) != ERROR_EVENT_MESSAGE and upstream.headers["content-type"].startswith(
            "text/event-stream"
        ):
            await response.write(ApiError(502, "router_failed", str(error)).format_event(endpoint))
        return False
    return True


@contextlib.asynccontextmanager
async def open_proxy(
    address: str, router_urls: Sequence[str], tls: ssl.SSLContext | None = None, hosts: Sequence[str] = ()
) -> AsyncIterator[None]:
    """The proxy holds no API key. It forwards each client's own. hosts replace the host of address."""
    limits = httpx2.Limits(max_connections=None)
    connections = httpx2.AsyncHTTPTransport(verify=tls or True, limits=limits)
    async with AsyncResumingTransport(router_urls, transport=connections) as transport:
        application = web.Application(client_max_size=MAX_BODY_BYTES)
        application.router.add_route("*", "/{path:.*}", _Relay(transport, router_urls[0]).relay_request)
        runner = web.AppRunner(application, access_log=None, handler_cancellation=True, auto_decompress=False)
        await runner.setup()
        try:
            host, port = split_address(address)
            for each in hosts or [host]:
                await web.TCPSite(runner, each, port).start()
            yield
        finally:
            await runner.cleanup()
