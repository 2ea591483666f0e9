"""The controller's client for one region's hosts. They have no idempotency token, so replays only look."""

import asyncio
import contextlib
from collections.abc import Iterable, Mapping, Sequence

import msgspec

from spotmesh.protocol.control import MachineIdentity
from spotmesh.protocol.slots import Offering
from spotmesh.providers.base import (
    IncompleteListingError,
    InsufficientCapacityError,
    LaunchNotFoundError,
    LaunchRequest,
    Machine,
    UnknownOutcomeError,
)
from spotmesh.providers.checks import CheckResult
from spotmesh.providers.static.messages import GetState, HostRequest, HostState, StartAgent, StopAgent
from spotmesh.providers.static.options import HostConfig
from spotmesh.runtime.credentials import Credentials
from spotmesh.runtime.link import Link, open_link


class _HostLink(Link[HostState]):
    """Carries one request. The link's own timeout of silence bounds the wait."""

    decoder = msgspec.msgpack.Decoder(HostState)
    accepts_replicas = True
    state: HostState | None = None

    def handle_message(self, message: HostState) -> None:
        self.state = message
        self.close()


class StaticProvider:
    def __init__(self, hosts: Mapping[str, HostConfig], credentials: Credentials) -> None:
        self._hosts = hosts
        self._credentials = credentials

    async def launch_machine(self, request: LaunchRequest) -> Machine:
        slot_id, reservation_id = request.slot_id, request.offering.reservation_id
        states, errors = await self._fetch_states(
            [
                name
                for name, host in self._hosts.items()
                if request.is_replay or host.reservation_id == reservation_id
            ]
        )
        if request.is_replay:
            if machine := _find_machine(states.values(), slot_id):
                return machine
            raise LaunchNotFoundError(f"no host has slot {slot_id}")
        # A host whose last agent failed goes last, so that it cannot keep a working host idle.
        for name in sorted(
            states, key=lambda name: (states[name].failure is not None, states[name].started_at)
        ):
            if not states[name].is_running:
                state = await self._call_host(name, StartAgent(request, f"{name}.{slot_id}"))
                if machine := _find_machine([state], slot_id):
                    return machine
                if state.start_error:
                    errors[name] = f"host {name} {state.start_error}"
        raise InsufficientCapacityError(
            "; ".join([f"no host of {reservation_id!r} in {request.offering.zone} is free", *errors.values()])
        )

    async def list_machines(self) -> list[Machine]:
        states, errors = await self._fetch_states(list(self._hosts))
        machines = list(filter(None, (state.to_machine() for state in states.values())))
        if not errors:
            return machines
        message = "; ".join(errors.values())
        raise IncompleteListingError(message, machines) if states else UnknownOutcomeError(message)

    async def get_machine(self, identity: MachineIdentity) -> Machine:
        machine = await self._send_to_machine(identity.machine_id, GetState())
        return machine or Machine(identity, 0.0, is_terminated=True)

    async def terminate_machine(self, machine_id: str) -> bool:
        machine = await self._send_to_machine(machine_id, StopAgent(machine_id))
        return machine is None or machine.is_terminated

    async def check_cloud(self, offerings: Sequence[Offering]) -> list[CheckResult]:
        states, errors = await self._fetch_states(list(self._hosts))
        errors |= {name: state.start_error for name, state in states.items() if state.start_error}
        remedy = (
            "Start or restart `spotmesh host` there, with this cluster token and a replica's certificate."
        )
        return [
            CheckResult("failed", f"host {name}", errors[name], remedy)
            if name in errors
            else CheckResult("ok", f"host {name}")
            for name in self._hosts
        ]

    async def close(self) -> None:
        """No link outlives its call."""

    async def _send_to_machine(self, machine_id: str, request: HostRequest) -> Machine | None:
        """Return None if its host has moved on, or if the operator has removed that host."""
        name = machine_id.rpartition(".")[0]
        machine = (await self._call_host(name, request)).to_machine() if name in self._hosts else None
        return machine if machine and machine.identity.machine_id == machine_id else None

    async def _fetch_states(self, names: Sequence[str]) -> tuple[dict[str, HostState], dict[str, str]]:
        """Return, by host, the states of those that answer and the errors of the others."""
        states, errors = {}, {}

        async def fetch_state(name: str) -> None:
            try:
                states[name] = await self._call_host(name, GetState())
            except UnknownOutcomeError as error:
                errors[name] = str(error)

        await asyncio.gather(*map(fetch_state, names))
        return states, dict(sorted(errors.items()))

    async def _call_host(self, name: str, request: HostRequest) -> HostState:
        address, link = self._hosts[name].address, _HostLink()
        try:
            await open_link(address, self._credentials, link)
        except OSError as error:
            raise UnknownOutcomeError(f"host {name} at {address}: {str(error) or 'timeout'}") from None
        with contextlib.closing(link):
            link.send(request)
            await link.closed.wait()
        if link.state is None:
            raise UnknownOutcomeError(f"host {name} at {address} sent no reply")
        return link.state


def _find_machine(states: Iterable[HostState], slot_id: str) -> Machine | None:
    return next(
        (item.to_machine() for item in states if item.identity and item.identity.slot_id == slot_id), None
    )
