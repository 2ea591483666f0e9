"""Spreads one market's machines over several hosts.

Each further host dials the market, and runs the machines that the market assigns to it. It applies faults to
them by itself, since every host computes the same targets.
"""

import asyncio
import contextlib
from collections.abc import Callable
from typing import Protocol

import msgspec

from spotmesh.protocol.control import MachineIdentity
from spotmesh.runtime.credentials import Credentials
from spotmesh.runtime.link import Link, open_link

POLL_INTERVAL_S = 0.2
MAX_SILENT_INTERVALS = 60
"""A closed link ends the host's machines, so a busy host must not close it."""


class MachineHost(Protocol):
    def start_machine(
        self, identity: MachineIdentity, load_time_s: float, slot_credential: str
    ) -> int | None:
        """Return the pid, if the process is on this host."""

    def stop_machine(self, machine_id: str) -> None: ...

    def has_machine_exited(self, machine_id: str) -> bool: ...


class _StartMachine(msgspec.Struct, tag=True):
    identity: MachineIdentity
    load_time_s: float
    slot_credential: str


class _StopMachine(msgspec.Struct, tag=True):
    machine_id: str


class RemoteHost(Link[str]):
    """The market's end. It receives the ID of each machine that has exited."""

    decoder = msgspec.msgpack.Decoder(str)
    max_silent_intervals = MAX_SILENT_INTERVALS

    def __init__(self, on_open: Callable[["RemoteHost"], None]) -> None:
        super().__init__()
        self._on_open = on_open
        self._running_ids: set[str] = set()

    def handle_open(self) -> None:
        self._on_open(self)

    def handle_message(self, message: str) -> None:
        self._running_ids.discard(message)

    def start_machine(self, identity: MachineIdentity, load_time_s: float, slot_credential: str) -> None:
        self._running_ids.add(identity.machine_id)
        self.send(_StartMachine(identity, load_time_s, slot_credential))

    def stop_machine(self, machine_id: str) -> None:
        self._running_ids.discard(machine_id)
        self.send(_StopMachine(machine_id))

    def has_machine_exited(self, machine_id: str) -> bool:
        return not self.is_open or machine_id not in self._running_ids


class HostPool:
    """Starts each machine on the host that has the fewest."""

    def __init__(self, local_host: MachineHost) -> None:
        self._machine_ids: dict[MachineHost, set[str]] = {local_host: set()}
        self._hosts: dict[str, MachineHost] = {}
        """By machine ID."""

    def create_link(self) -> RemoteHost:
        return RemoteHost(lambda host: self._machine_ids.update({host: set()}))

    async def wait_for_hosts(self, remote_count: int) -> None:
        while len(self._machine_ids) <= remote_count:
            await asyncio.sleep(POLL_INTERVAL_S)

    def start_machine(
        self, identity: MachineIdentity, load_time_s: float, slot_credential: str
    ) -> int | None:
        hosts = [host for host in self._machine_ids if not isinstance(host, RemoteHost) or host.is_open]
        host = self._hosts[identity.machine_id] = min(hosts, key=lambda item: len(self._machine_ids[item]))
        self._machine_ids[host].add(identity.machine_id)
        return host.start_machine(identity, load_time_s, slot_credential)

    def stop_machine(self, machine_id: str) -> None:
        if host := self._hosts.pop(machine_id, None):
            self._machine_ids[host].remove(machine_id)
            host.stop_machine(machine_id)

    def has_machine_exited(self, machine_id: str) -> bool:
        return self._hosts[machine_id].has_machine_exited(machine_id)


class _MarketLink(Link[_StartMachine | _StopMachine]):
    decoder = msgspec.msgpack.Decoder(_StartMachine | _StopMachine)
    max_silent_intervals = MAX_SILENT_INTERVALS

    def __init__(self, host: MachineHost) -> None:
        super().__init__()
        self.machine_ids: set[str] = set()
        self._host = host

    def handle_message(self, message: _StartMachine | _StopMachine) -> None:
        if isinstance(message, _StartMachine):
            self._host.start_machine(message.identity, message.load_time_s, message.slot_credential)
            self.machine_ids.add(message.identity.machine_id)
        else:
            self.machine_ids.discard(message.machine_id)
            self._host.stop_machine(message.machine_id)


async def follow_market(address: str, credentials: Credentials, host: MachineHost) -> None:
    """Run the market's machines on host. Return, with all of them stopped, once the market has gone."""
    while True:
        link = _MarketLink(host)
        with contextlib.suppress(OSError):
            await open_link(address, credentials, link)
            break
        await asyncio.sleep(POLL_INTERVAL_S)
    try:
        while not link.closed.is_set():
            for machine_id in filter(host.has_machine_exited, link.machine_ids):
                link.send(machine_id)
            await asyncio.sleep(POLL_INTERVAL_S)
    finally:
        link.close()
        for machine_id in link.machine_ids:
            host.stop_machine(machine_id)
