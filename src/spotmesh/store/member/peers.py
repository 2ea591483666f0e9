"""HTTP calls between supervisors, authenticated by the cluster token and mutual TLS."""

import asyncio
import contextlib
import hmac
import logging
from collections.abc import AsyncIterator, Awaitable, Callable, Iterable, Mapping
from http import HTTPStatus
from typing import Any, TypeVar

import aiohttp
import msgspec
from aiohttp import web

from spotmesh.config.base import split_address
from spotmesh.config.store import EtcdConfig
from spotmesh.runtime.certificates import STORE_ACCESS_NAME
from spotmesh.runtime.credentials import Credentials
from spotmesh.runtime.resolver import HostResolver
from spotmesh.runtime.sockets import explain_listen_error, list_listen_hosts
from spotmesh.store.member.messages import LogEntry, LogPosition, Proposal, Report

logger = logging.getLogger(__name__)

T = TypeVar("T")
Handlers = Mapping[str, Callable[[Any], Awaitable[object]]]
"""By call name. A handler receives the call's body, of the type in _BODY_TYPES, or None."""

CALL_TIMEOUT_S = 1.5
"""Covers the TCP and TLS handshakes and one call at a round trip of 230 ms."""
ENTRIES_TIMEOUT_S = 30.0

_BODY_TYPES: dict[str, Any] = {"promise": Proposal, "seed": Proposal, "entries": LogPosition}


def _get_authorization(credentials: Credentials) -> str:
    return f"Bearer {credentials.cluster_token.decode()}"


class Peers:
    def __init__(self, config: EtcdConfig, credentials: Credentials) -> None:
        self._addresses = {name: member.supervisor_address for name, member in config.members.items()}
        self._context = credentials.client_context
        self.names_with_other_token: set[str] = set()
        """The supervisors that have rejected the cluster token in their last call."""
        self._session = aiohttp.ClientSession(
            headers={"Authorization": _get_authorization(credentials)},
            raise_for_status=True,
            connector=aiohttp.TCPConnector(resolver=HostResolver(), use_dns_cache=False),
        )

    async def aclose(self) -> None:
        await self._session.close()

    async def collect_reports(self, names: Iterable[str]) -> dict[str, Report]:
        """Return the reports of the reachable supervisors, in the order of their replies."""
        reports = {}

        async def fetch_report(name: str) -> None:
            if report := await self._call(name, "report", None, Report):
                reports[name] = report

        await asyncio.gather(*map(fetch_report, names))
        return reports

    async def request_promise(self, name: str, proposal: Proposal) -> bool:
        return bool(await self._call(name, "promise", proposal, bool))

    async def request_seed(self, name: str, proposal: Proposal) -> bool:
        return bool(await self._call(name, "seed", proposal, bool))

    async def request_stop(self, name: str) -> bool:
        """Return whether the supervisor received the request."""
        return await self._call(name, "stop", None, bool) is not None

    async def request_entries(self, name: str, position: LogPosition) -> list[LogEntry]:
        """Return some of the entries that follow position in a stopped member's log."""
        return await self._call(name, "entries", position, list[LogEntry], ENTRIES_TIMEOUT_S) or []

    async def _call(
        self, name: str, call_name: str, body: object, reply_type: type[T], timeout_s: float = CALL_TIMEOUT_S
    ) -> T | None:
        # The path names the receiver, so a wrong address cannot make one member report for two.
        url = f"https://{self._addresses[name]}/{name}/{call_name}"
        self.names_with_other_token.discard(name)
        try:
            async with self._session.post(
                url,
                data=msgspec.json.encode(body),
                timeout=aiohttp.ClientTimeout(total=timeout_s),
                ssl=self._context or True,
                server_hostname=STORE_ACCESS_NAME,
            ) as response:
                return msgspec.json.decode(await response.read(), type=reply_type)
        except (aiohttp.ClientResponseError, aiohttp.ClientSSLError, msgspec.DecodeError) as error:
            if isinstance(error, aiohttp.ClientResponseError) and error.status == HTTPStatus.UNAUTHORIZED:
                self.names_with_other_token.add(name)
            logger.warning("call %r to the supervisor of %s failed: %s", call_name, name, error)
        except (aiohttp.ClientError, OSError) as error:
            logger.debug("the supervisor of %s is unreachable: %r", name, error)
        return None


@contextlib.asynccontextmanager
async def serve_peers(
    name: str, address: str, credentials: Credentials, handlers: Handlers
) -> AsyncIterator[list[str]]:
    """Yield the IP addresses on which the server listens."""
    authorization = _get_authorization(credentials).encode()

    async def handle_call(request: web.Request) -> web.Response:
        if not hmac.compare_digest(
            request.headers.get("Authorization", "").encode(errors="replace"), authorization
        ):
            raise web.HTTPUnauthorized(reason="Wrong cluster token")
        # Replicas hold the cluster token too, but their certificates lack this name.
        certificate = request.get_extra_info("peercert") or {}
        if ("DNS", STORE_ACCESS_NAME) not in certificate.get("subjectAltName", ()):
            raise web.HTTPForbidden(reason=f"The client certificate lacks the name {STORE_ACCESS_NAME}")
        call_name = request.match_info["call_name"]
        if call_name not in handlers:
            raise web.HTTPNotFound
        try:
            body_type: Any = _BODY_TYPES.get(call_name)
            body = msgspec.json.decode(await request.read(), type=body_type)
        except msgspec.DecodeError as error:
            raise web.HTTPBadRequest(text=str(error)) from None
        return web.Response(body=msgspec.json.encode(await handlers[call_name](body)))

    application = web.Application()
    application.add_routes([web.post(f"/{name}/{{call_name}}", handle_call)])
    runner = web.AppRunner(application, access_log=None, shutdown_timeout=0.1)
    await runner.setup()
    try:
        with explain_listen_error(address):
            for host in list_listen_hosts(address):
                await web.TCPSite(
                    runner, host, split_address(address)[1], ssl_context=credentials.server_context
                ).start()
        yield [socket_address[0] for socket_address in runner.addresses]
    finally:
        await runner.cleanup()
