"""How the harness tells the processes of its host about time 0 and the faults in force.

It replaces one file and sends STATE_SIGNAL, so that thousands of replicas need not poll.
"""

import asyncio
import multiprocessing
import os
import signal
from collections.abc import Callable
from pathlib import Path

import msgspec
import uvloop

from spotmesh.sim.network.loop import EmulatedLoop
from spotmesh.sim.network.topology import Endpoint, Partition, Topology
from spotmesh.sim.records import RunDirectory, read_json
from spotmesh.sim.records.stall_log import StallLog

STATE_SIGNAL = signal.SIGURG
"""Ignored by default, so it is harmless to etcd and to processes that have not installed a handler yet."""


class HostState(msgspec.Struct, frozen=True, kw_only=True):
    time_zero: float | None = None
    partitions: tuple[Partition, ...] = ()
    killed_machines: frozenset[str] = frozenset()
    paused_machines: frozenset[str] = frozenset()
    machine_speeds: dict[str, float] = {}
    pids: dict[str, int] = {}
    """By instance name."""


class StateDirectory(msgspec.Struct, frozen=True):
    path: Path

    @classmethod
    def from_run_path(cls, run_path: Path) -> "StateDirectory":
        return cls(run_path / "harness")

    @property
    def state_file(self) -> Path:
        return self.path / "state.json"

    @property
    def topology_file(self) -> Path:
        return self.path / "topology.json"

    def read_state(self) -> HostState:
        return read_json(self.state_file, HostState)

    def read_topology(self) -> Topology:
        return read_json(self.topology_file, Topology)


_subscribers: list[Callable[[HostState], None]] = []


def subscribe_to_state(directory: StateDirectory, handle_state: Callable[[HostState], None]) -> None:
    """Call handle_state now and on every change, for the life of this process."""

    def publish_state() -> None:
        state = directory.read_state()
        for subscriber in _subscribers:
            subscriber(state)

    _subscribers.append(handle_state)
    asyncio.get_running_loop().add_signal_handler(STATE_SIGNAL, publish_state)
    handle_state(directory.read_state())


async def wait_for_time_zero(directory: StateDirectory) -> float:
    """Return the Unix time of time 0 once it is known. It may be in the future."""
    while (time_zero := directory.read_state().time_zero) is None:
        await asyncio.sleep(0.1)
    return time_zero


def create_event_loop(directory: StateDirectory, endpoint: Endpoint) -> asyncio.AbstractEventLoop:
    """Return the loop of one process: a plain one, unless it needs delays or partitions, or is a worker's."""
    topology, run_directory = directory.read_topology(), RunDirectory(directory.path.parent)
    if endpoint.role == "router" and multiprocessing.parent_process():
        stall_log = StallLog(run_directory.get_stall_file(endpoint.name, os.getpid()))
        capture_file = run_directory.unanswered_file if topology.captures_requests else None
        loop = EmulatedLoop(topology, endpoint, capture_file, stall_log)
        stall_log.watch_loop(loop)
    elif topology.is_emulated:
        loop = EmulatedLoop(topology, endpoint)
    else:
        return uvloop.new_event_loop()
    if topology.has_partitions:
        loop.call_soon(subscribe_to_state, directory, lambda state: loop.set_partitions(state.partitions))
    return loop
