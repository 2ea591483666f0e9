"""The HTTP API of one market."""

import asyncio
import hmac
from collections.abc import Callable

import msgspec
from aiohttp import web
from aiohttp.typedefs import Handler

from spotmesh.protocol.slots import Offering
from spotmesh.providers.market.api import (
    MACHINES_PATH,
    METADATA_PATH,
    NOTICE_POLL_S,
    PRICES_PATH,
    ErrorReply,
    LaunchRequest,
    MachineDescription,
    MachinePage,
    Notice,
)
from spotmesh.providers.tags import create_tags
from spotmesh.sim.market.inventory import Inventory
from spotmesh.sim.market.live import LiveMarket
from spotmesh.sim.market.types import InvalidParameterError, MarketError, MarketMachine, StockoutError

PAGE_SIZE = 50
OTHER_TENANT_MACHINE_COUNT = 60
LOST_REPLY_TIMEOUT_S = 60.0
"""A call whose reply is lost gets no byte until the caller disconnects or this time has passed."""
MAX_BODY_BYTES = 1 << 16


def _create_response(body: object, status: int = 200) -> web.Response:
    return web.Response(status=status, body=msgspec.json.encode(body), content_type="application/json")


def _create_error_response(error: MarketError) -> web.Response:
    return _create_response(ErrorReply(error.code, str(error)), error.http_status)


class MarketApi:
    def __init__(self, market: LiveMarket, cluster_token: bytes) -> None:
        self._market = market
        self._model = model = market.model
        self._inventory = Inventory(model)
        self._authorization = b"Bearer " + cluster_token
        offering = Offering(model.region, next(iter(model.spec.zones)), "spot")
        self._other_tenant_machines = [
            MachineDescription(
                f"{model.region}-other-{index}",
                offering,
                create_tags("another tenant", f"other-{index}", "1"),
                market.get_time(),
                False,
            )
            for index in range(OTHER_TENANT_MACHINE_COUNT)
        ]

    def create_application(self) -> web.Application:
        application = web.Application(middlewares=[self._authenticate], client_max_size=MAX_BODY_BYTES)
        application.add_routes(
            [
                web.post(MACHINES_PATH, self._launch_machine),
                web.get(PRICES_PATH, self._list_prices),
                web.get(MACHINES_PATH, self._list_machines),
                web.get(MACHINES_PATH + "/{machine_id}", self._get_machine),
                web.post(MACHINES_PATH + "/{machine_id}/terminate", self._terminate_machine),
                web.get(METADATA_PATH + "/{machine_id}", self._get_identity),
                web.get(METADATA_PATH + "/{machine_id}/notice", self._get_notice),
                web.post(METADATA_PATH + "/{machine_id}/shutdown", self._shut_down_machine),
            ]
        )
        return application

    @web.middleware
    async def _authenticate(self, request: web.Request, handler: Handler) -> web.StreamResponse:
        authorization = request.headers.get("Authorization", "").encode(errors="replace")
        if not hmac.compare_digest(authorization, self._authorization):
            return _create_response(ErrorReply("unauthorized", "the cluster token is missing or wrong"), 401)
        return await handler(request)

    async def _launch_machine(self, request: web.Request) -> web.Response:
        try:
            launch = msgspec.json.decode(await request.read(), type=LaunchRequest)
        except (msgspec.DecodeError, UnicodeDecodeError) as error:
            self._market.write_audit_event("call", operation="launch", result=InvalidParameterError.code)
            return _create_error_response(InvalidParameterError(str(error)))
        offering = launch.offering

        def apply_launch(now: float) -> MachineDescription:
            return self._inventory.launch_machine(
                now, launch.token, offering, launch.tags, launch.slot_credential
            )

        fields = {
            "slot_id": launch.token,
            "capacity_type": offering.capacity_type,
            "machine_type": offering.machine_type,
            "reservation_id": offering.reservation_id,
        }
        return await self._serve_call(request, "launch", apply_launch, offering.zone, fields)

    async def _list_machines(self, request: web.Request) -> web.Response:
        required_tags = [text.partition("=")[::2] for text in request.query.getall("tag", [])]
        page_token = request.query.get("page_token", "")

        def list_page(now: float) -> MachinePage:
            descriptions = self._inventory.list_machines(now)
            # The token is the last ID of the previous page, so concurrent changes skip no machine.
            matches = sorted(
                (
                    description
                    for description in descriptions + self._other_tenant_machines
                    if description.machine_id > page_token
                    and all(description.tags.get(name) == value for name, value in required_tags)
                ),
                key=lambda description: description.machine_id,
            )
            page = matches[:PAGE_SIZE]
            return MachinePage(page, page[-1].machine_id if len(matches) > PAGE_SIZE else None)

        return await self._serve_call(request, "list", list_page, None, {})

    async def _list_prices(self, request: web.Request) -> web.Response:
        """Reply with [offering, price] pairs."""
        return await self._serve_call(
            request, "prices", lambda now: list(self._model.fetch_prices(now).items()), None, {}
        )

    async def _get_machine(self, request: web.Request) -> web.Response:
        """Reply with a page that has the machine, or is empty for an ID that never existed."""
        machine_id = request.match_info["machine_id"]

        def describe_machine(now: float) -> MachinePage:
            return MachinePage(self._inventory.get_machine(now, machine_id), None)

        return await self._serve_call(request, "get", describe_machine, None, {"machine_id": machine_id})

    async def _terminate_machine(self, request: web.Request) -> web.Response:
        """Reply with whether the machine is gone, which also holds for an ID that never existed."""
        machine_id = request.match_info["machine_id"]

        def apply_termination(now: float) -> bool:
            self._inventory.terminate_machine(now, machine_id)
            if any(machine_id == description.machine_id for description in self._other_tenant_machines):
                raise InvalidParameterError(f"machine {machine_id} belongs to another tenant")
            return True

        machine = self._model.machines.get(machine_id)
        zone = machine.offering.zone if machine else None
        return await self._serve_call(
            request, "terminate", apply_termination, zone, {"machine_id": machine_id}
        )

    async def _serve_call(
        self,
        request: web.Request,
        operation: str,
        apply_call: Callable[[float], object],
        zone: str | None,
        audit_fields: dict[str, str],
    ) -> web.Response:
        now = self._market.get_time()
        is_reply_lost = self._model.get_outage_mode(now, zone) == "lost_reply"
        try:
            reply = apply_call(now)
            is_refused = isinstance(reply, MachineDescription) and self._inventory.is_refused(
                reply.machine_id
            )
            response, result = _create_response(reply), StockoutError.code if is_refused else "ok"
            is_reply_lost |= operation == "launch" and self._model.draw_lost_reply()
        except MarketError as error:
            response, result = _create_error_response(error), error.code
        self._market.write_audit_event(
            "call", operation=operation, zone=zone, **audit_fields, result=result, is_reply_lost=is_reply_lost
        )
        self._market.apply_transitions()
        if is_reply_lost:
            await asyncio.sleep(LOST_REPLY_TIMEOUT_S)
            if request.transport is not None:
                request.transport.abort()
        return response

    def _find_machine(self, request: web.Request) -> MarketMachine:
        machine = self._model.machines.get(request.match_info["machine_id"])
        if machine is None:
            raise web.HTTPNotFound
        return machine

    async def _get_identity(self, request: web.Request) -> web.Response:
        machine = self._find_machine(request)
        return _create_response(self._inventory.describe_machine(machine, self._market.get_time()))

    async def _get_notice(self, request: web.Request) -> web.Response:
        try:
            async with asyncio.timeout(NOTICE_POLL_S):
                return _create_response(
                    Notice(await self._market.wait_for_notice(self._find_machine(request)))
                )
        except TimeoutError:
            return web.Response(status=204)

    async def _shut_down_machine(self, request: web.Request) -> web.Response:
        self._model.end_machine(self._market.get_time(), self._find_machine(request).machine_id, "shutdown")
        self._market.apply_transitions()
        return web.Response(status=204)
