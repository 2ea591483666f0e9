"""The controller's client for one simulated market."""

from collections.abc import Mapping, Sequence
from typing import TypeVar
from urllib.parse import quote

import aiohttp
import msgspec

from spotmesh.protocol.control import MachineIdentity
from spotmesh.protocol.slots import Offering
from spotmesh.providers.api_time import parse_date_header
from spotmesh.providers.base import (
    InsufficientCapacityError,
    LaunchRefusedError,
    LaunchRequest,
    Machine,
    ProviderError,
    ThrottledError,
    UnknownOutcomeError,
)
from spotmesh.providers.market.api import (
    MACHINES_PATH,
    PRICES_PATH,
    ErrorReply,
    MachineDescription,
    MachinePage,
)
from spotmesh.providers.market.api import LaunchRequest as LaunchBody
from spotmesh.providers.paging import Page, fetch_all_pages
from spotmesh.providers.tags import SERVICE_TAG, create_tags
from spotmesh.runtime.credentials import INTERNAL_SERVER_NAME, Credentials
from spotmesh.runtime.resolver import HostResolver

CALL_TIMEOUT_S = 4.0

_ERROR_TYPES: dict[str, type[ProviderError]] = {
    "stockout": InsufficientCapacityError,
    "invalid_parameter": LaunchRefusedError,
    "throttled": ThrottledError,
}
"""Any other code, such as an outage or a token mismatch, says nothing about the token's earlier calls."""

Reply = TypeVar("Reply")


class MarketProvider:
    def __init__(
        self, address: str, service_name: str, credentials: Credentials, timeout_s: float = CALL_TIMEOUT_S
    ) -> None:
        self._address = address
        self._service_name = service_name
        self._credentials = credentials
        self._timeout_s = timeout_s
        self._session: aiohttp.ClientSession | None = None

    async def launch_machine(self, request: LaunchRequest) -> Machine:
        tags = create_tags(self._service_name, request.slot_id, request.revision)
        body = msgspec.json.encode(
            LaunchBody(request.slot_id, request.offering, tags, request.slot_credential)
        )
        description = await self._call("POST", MACHINES_PATH, MachineDescription, body=body)
        return description.to_machine()

    async def list_machines(self) -> list[Machine]:
        async def fetch_page(token: str | None) -> Page:
            query = {"tag": f"{SERVICE_TAG}={self._service_name}"} | ({"page_token": token} if token else {})
            page = await self._call("GET", MACHINES_PATH, MachinePage, query=query)
            return [description.to_machine() for description in page.machines], page.next_page_token

        return await fetch_all_pages(fetch_page)

    async def get_machine(self, identity: MachineIdentity) -> Machine:
        page = await self._call("GET", f"{MACHINES_PATH}/{quote(identity.machine_id, safe='')}", MachinePage)
        return page.machines[0].to_machine() if page.machines else Machine(identity, 0.0, is_terminated=True)

    async def terminate_machine(self, machine_id: str) -> bool:
        return await self._call("POST", f"{MACHINES_PATH}/{quote(machine_id, safe='')}/terminate", bool)

    async def read_api_time(self) -> float:
        response, _ = await self._send_request("OPTIONS", MACHINES_PATH)
        return parse_date_header(response.headers.get("Date"))

    async def fetch_prices(self, offerings: Sequence[Offering]) -> dict[Offering, float]:
        prices = await self._call("GET", PRICES_PATH, list[tuple[Offering, float]])
        return {offering: price for offering, price in prices if offering in offerings}

    async def close(self) -> None:
        if self._session is not None:
            await self._session.close()

    async def _call(
        self,
        method: str,
        path: str,
        reply_type: type[Reply],
        *,
        query: Mapping[str, str] | None = None,
        body: bytes | None = None,
    ) -> Reply:
        response, content = await self._send_request(method, path, query, body)
        try:
            if response.ok:
                return msgspec.json.decode(content, type=reply_type)
            reply = msgspec.json.decode(content, type=ErrorReply)
        except msgspec.DecodeError as error:
            raise UnknownOutcomeError(f"market {self._address}: {error}") from None
        raise _ERROR_TYPES.get(reply.code, UnknownOutcomeError)(f"{reply.code}: {reply.message}")

    async def _send_request(
        self, method: str, path: str, query: Mapping[str, str] | None = None, body: bytes | None = None
    ) -> tuple[aiohttp.ClientResponse, bytes]:
        tls_context = self._credentials.client_context
        if self._session is None:
            # Calls whose replies are lost hold their connections, and must not delay other calls.
            self._session = aiohttp.ClientSession(
                f"{'https' if tls_context else 'http'}://{self._address}",
                connector=aiohttp.TCPConnector(
                    limit=0, ssl=tls_context or True, keepalive_timeout=60, resolver=HostResolver()
                ),
                headers={"Authorization": f"Bearer {self._credentials.cluster_token.decode()}"},
                timeout=aiohttp.ClientTimeout(total=self._timeout_s),
            )
        try:
            async with self._session.request(
                method,
                path,
                params=query,
                data=body,
                server_hostname=INTERNAL_SERVER_NAME if tls_context else None,
            ) as response:
                return response, await response.read()
        except (aiohttp.ClientError, OSError) as error:
            raise UnknownOutcomeError(f"market {self._address}: {str(error) or 'timeout'}") from None
