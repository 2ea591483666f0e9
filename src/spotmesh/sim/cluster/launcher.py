"""A market's process, and the replica processes of its machines.

Replicas fork from a server that has already imported their modules, so they start in milliseconds and share
those pages.
"""

import asyncio
import contextlib
import itertools
import logging
import math
import multiprocessing
import multiprocessing.forkserver
import os
import signal
import time
from dataclasses import dataclass
from functools import partial
from multiprocessing.process import BaseProcess

from msgspec.structs import asdict, replace

from spotmesh.protocol.control import MachineIdentity
from spotmesh.runtime.credentials import load_credentials
from spotmesh.runtime.link import accept_links
from spotmesh.sim.cluster.processes import ClusterError
from spotmesh.sim.cluster.replica import ReplicaProcessSpec
from spotmesh.sim.cluster.replica_hosts import HostPool, follow_market
from spotmesh.sim.cluster.spec import MarketArguments, ProcessSpec, run_role
from spotmesh.sim.cluster.state import HostState, subscribe_to_state, wait_for_time_zero
from spotmesh.sim.market.service import serve_market
from spotmesh.sim.network.topology import Endpoint
from spotmesh.sim.records import JsonLinesWriter, ReplicaAddress
from spotmesh.sim.scenario import Scenario, read_scenario
from spotmesh.sim.scenario.events import RegionOutageEvent
from spotmesh.sim.scenario.machine_types import get_replica_spec
from spotmesh.sim.scenario.targets import resolve_whole_regions

OUTAGE_LEAD_S = 0.1
"""The market's clock decides when an outage ends its machines, and may be slightly ahead of time.time()."""

logger = logging.getLogger(__name__)


@dataclass
class _Machine:
    spec: ReplicaProcessSpec
    process: BaseProcess | None = None
    """None while a `kill` event is in force."""
    is_paused: bool = False


class ReplicaLauncher:
    def __init__(self, spec: ProcessSpec, arguments: MarketArguments, scenario: Scenario) -> None:
        self._spec = replace(spec, config=replace(spec.config, security=arguments.replica_security))
        self._scenario = scenario
        self._time_zero = math.inf
        self._outages = [
            event
            for event in scenario.events
            if isinstance(event, RegionOutageEvent)
            and spec.endpoint.region in resolve_whole_regions(scenario, event.targets)
        ]
        self._machines: dict[str, _Machine] = {}
        listener = arguments.replica_listener
        ports = range(listener.first_port, listener.first_port + listener.port_count)
        self._addresses = [f"{listener.host}:{port}" for port in ports]
        self._address_log = JsonLinesWriter(spec.run_directory.addresses_file)
        # Round robin, so that a router rarely finds a new replica at the address of a dead one.
        self._address_cycle = itertools.cycle(self._addresses)
        self.failure: asyncio.Future[None] = asyncio.Future()
        self._context = multiprocessing.get_context("forkserver")
        entry_module = spec.entry_points["replica"].partition(":")[0]
        self._context.set_forkserver_preload([ReplicaProcessSpec.__module__, entry_module])
        multiprocessing.forkserver.ensure_running()

    def start_machine(self, identity: MachineIdentity, load_time_s: float, slot_credential: str) -> int:
        endpoint = Endpoint("replica", self._select_address(), self._spec.endpoint.region)
        self._address_log.write(ReplicaAddress(time.time(), endpoint.name, identity.machine_id))
        machine_type = identity.offering.machine_type
        config = self._spec.config.select_machine_type(machine_type)
        fields = asdict(replace(self._spec, endpoint=endpoint, config=config))
        replica = get_replica_spec(self._scenario, machine_type)
        machine = _Machine(
            ReplicaProcessSpec(
                **fields,
                identity=identity,
                replica=replica,
                load_time_s=load_time_s,
                slot_credential=slot_credential,
            )
        )
        self._machines[identity.machine_id] = machine
        return self._start_process(machine)

    def stop_machine(self, machine_id: str) -> None:
        """During a region_outage the process only stops, because its exit would close its connections."""
        if (machine := self._machines.pop(machine_id, None)) is None:
            return
        now_s = time.time() - self._time_zero
        outages = [event for event in self._outages if event.at_s - OUTAGE_LEAD_S <= now_s < event.end_s]
        if outages:
            _send_signal(machine, signal.SIGSTOP)
            delay_s = max(event.end_s for event in outages) - now_s - OUTAGE_LEAD_S
            asyncio.get_running_loop().call_later(max(0.0, delay_s), _kill_process, machine)
        else:
            _kill_process(machine)

    def has_machine_exited(self, machine_id: str) -> bool:
        process = self._machines[machine_id].process
        if process is None or process.exitcode is None:
            return False
        if process.exitcode != 0:
            message = f"the replica of {machine_id} exited unexpectedly with code {process.exitcode}"
            logger.error(message)
            if self._spec.is_strict and not self.failure.done():
                self.failure.set_exception(ClusterError(message))
        return True

    def apply_faults(self, state: HostState) -> None:
        self._time_zero = state.time_zero or math.inf
        for machine_id, machine in self._machines.items():
            if machine_id in state.killed_machines:
                _kill_process(machine)
                continue
            if machine.process is None:
                machine.spec = replace(machine.spec, load_time_s=machine.spec.replica.load_time_s)
                self._start_process(machine)
            if machine.is_paused != (machine_id in state.paused_machines):
                machine.is_paused = not machine.is_paused
                _send_signal(machine, signal.SIGSTOP if machine.is_paused else signal.SIGCONT)

    def _select_address(self) -> str:
        used_addresses = {machine.spec.endpoint.name for machine in self._machines.values()}
        for address in itertools.islice(self._address_cycle, len(self._addresses)):
            if address not in used_addresses:
                return address
        raise ClusterError(f"all {len(self._addresses)} replica ports of the region are in use")

    def _start_process(self, machine: _Machine) -> int:
        machine.is_paused = False
        machine.process = self._context.Process(target=run_role, args=(machine.spec,), daemon=True)
        machine.process.start()
        assert machine.process.pid is not None
        return machine.process.pid


def _send_signal(machine: _Machine, signal_number: int) -> None:
    if machine.process and machine.process.pid and machine.process.is_alive():
        os.kill(machine.process.pid, signal_number)


def _kill_process(machine: _Machine) -> None:
    if machine.process is not None:
        machine.process.kill()
        machine.process = None


async def serve_market_role(spec: ProcessSpec) -> None:
    assert spec.market is not None
    scenario = read_scenario(spec.run_directory.scenario_file)
    launcher = ReplicaLauncher(spec, spec.market, scenario)
    subscribe_to_state(spec.state_directory, launcher.apply_faults)
    serve = _serve_further_host if spec.market.is_further_host else _serve_market
    await asyncio.gather(launcher.failure, serve(spec, spec.market, scenario, launcher))


async def _serve_further_host(
    spec: ProcessSpec, arguments: MarketArguments, _: Scenario, launcher: ReplicaLauncher
) -> None:
    await follow_market(arguments.hosts_address, load_credentials(spec.config.security), launcher)
    # The market's host may end the run slightly before this one.
    await asyncio.Future()


async def _serve_market(
    spec: ProcessSpec, arguments: MarketArguments, scenario: Scenario, launcher: ReplicaLauncher
) -> None:
    pool = HostPool(launcher)
    with contextlib.ExitStack() as stack:
        if arguments.further_host_count:
            credentials = load_credentials(spec.config.security)
            stack.callback((await accept_links(arguments.hosts_address, credentials, pool.create_link)).close)
            # Otherwise the first fleet would crowd onto the hosts that happened to start first.
            await pool.wait_for_hosts(arguments.further_host_count)
        await serve_market(
            scenario,
            spec.endpoint.region,
            spec.config.regions[spec.endpoint.region].provider_options["address"],
            spec.run_directory.path,
            spec.config.security,
            wait_for_time_zero=partial(wait_for_time_zero, spec.state_directory),
            start_machine=pool.start_machine,
            stop_machine=pool.stop_machine,
            has_machine_exited=pool.has_machine_exited,
        )
