"""Starts, watches and stops this host's share of a run's processes."""

import asyncio
import logging
import os
import sys
from typing import Any

from msgspec.structs import replace

from spotmesh.sim.cluster.plan import RunPlan
from spotmesh.sim.cluster.processes import ClusterError, ProcessTable
from spotmesh.sim.cluster.service_config import route_through_proxies
from spotmesh.sim.cluster.spec import ENTRY_POINTS, MarketArguments, ProcessSpec
from spotmesh.sim.cluster.state import STATE_SIGNAL, HostState
from spotmesh.sim.network.topology import Endpoint, Role, Route
from spotmesh.sim.records import write_json

EXIT_POLL_INTERVAL_S = 0.2
STOP_ORDER: tuple[tuple[Role, ...], ...] = (
    ("generator",),
    ("router", "controller", "ledger"),
    ("market", "overflow", "store", "ledger_store", "proxy"),
)

logger = logging.getLogger(__name__)


class HostProcesses:
    def __init__(self, plan: RunPlan) -> None:
        self.plan = plan
        self.roles: dict[str, Role] = {}
        """By instance name."""
        self.faulted_worker_pids: set[int] = set()
        """Router workers that an event paused or throttled. Their router may replace them."""
        # Without this limit, each process that imports numpy starts one idle thread per core.
        environment = {**os.environ, "OPENBLAS_NUM_THREADS": "1"}
        if plan.options.entry_points:
            environment["PYTHONPATH"] = os.pathsep.join(map(os.path.abspath, sys.path))
        self.table = ProcessTable(plan.directory.logs_directory, environment)
        self._state = HostState()

    def start_processes(self) -> None:
        """Start every process but the controllers."""
        plan = self.plan
        self.update_state(time_zero=plan.options.hosts.start_time if plan.options.hosts else None)
        for (host_name, store_role), routes in plan.layout.routes.items():
            if host_name == plan.host_name:
                name = f"{store_role.replace('_', '-')}-proxy-{host_name}"
                self._start_role(Endpoint("proxy", name, routes[0].destination.region), tuple(routes))
        for instance in plan.local_instances:
            if instance.endpoint.role != "controller":
                self._start_role(instance.endpoint)
        for region in plan.layout.hosts[plan.host_name].replicas:
            # With the market's own endpoint, no partition separates the two processes.
            self._start_role(plan.layout.get_market(region).endpoint)
        indexes = [index for index, name in enumerate(plan.generator_hosts) if name == plan.host_name]
        for index in indexes:
            self.roles[f"generator-{index}"] = "generator"
            command = [sys.executable, "-m", "spotmesh.sim.traffic", str(plan.directory.path), str(index)]
            cpus = plan.cpus.shared_cpus if plan.cpus else ()
            self.table.start_process(f"generator-{index}", command, cpus)

    def start_controllers(self) -> None:
        for instance in self.plan.local_instances:
            if instance.endpoint.role == "controller":
                self._start_role(instance.endpoint)

    def restart_instance(self, name: str) -> None:
        self.table.restart_process(name)
        self.update_state()

    def update_state(self, **changes: Any) -> None:
        """Publish new values of HostState's fields, and the current pids."""
        self._state = replace(self._state, pids=self.table.get_pids(), **changes)
        write_json(self.plan.state_directory.state_file, self._state)
        if changes:
            for name in self._state.pids:
                self.table.send_signal(name, STATE_SIGNAL)

    def has_running_generators(self) -> bool:
        return any(self.roles[name] == "generator" for name in self.table.get_pids())

    def report_failure(self, message: str) -> None:
        """Fail the run, except after time 0 of one without traffic, whose user may kill processes."""
        if self.plan.options.has_traffic or self._state.time_zero is None:
            raise ClusterError(message)
        logger.error("%s", message)

    async def watch_exits(self) -> None:
        while True:
            for name, exit_code in self.table.collect_exits().items():
                if self.roles[name] != "generator" or exit_code != 0:
                    self.report_failure(self.table.describe_exit(name, exit_code))
            await asyncio.sleep(EXIT_POLL_INTERVAL_S)

    async def stop_processes(self) -> None:
        try:
            for roles in STOP_ORDER:
                await self.table.stop_processes(name for name, role in self.roles.items() if role in roles)
        finally:
            self.table.close()

    def _start_role(self, endpoint: Endpoint, routes: tuple[Route, ...] = ()) -> None:
        plan = self.plan
        cpus = plan.cpus.shared_cpus if plan.cpus else ()
        market = None
        if endpoint.role == "market":
            instance = plan.layout.get_market(endpoint.region)
            market = MarketArguments(
                replica_listener=plan.layout.replica_listeners[plan.host_name, endpoint.region],
                replica_security=plan.secrets.replica_security,
                hosts_address=instance.get_address("peer"),
                further_host_count=sum(
                    endpoint.region in host.replicas for host in plan.layout.hosts.values()
                ),
                is_further_host=instance.host_name != plan.host_name,
            )
        spec = ProcessSpec(
            endpoint=endpoint,
            config=route_through_proxies(plan.config, plan.layout, endpoint),
            run_path=str(plan.directory.path),
            entry_points={**ENTRY_POINTS, **plan.options.entry_points},
            is_strict=plan.options.has_traffic,
            market=market,
            routes=routes,
        )
        spec_file = plan.state_directory.path / "specs" / f"{endpoint.name}.json"
        write_json(spec_file, spec)
        self.roles[endpoint.name] = endpoint.role
        command = [sys.executable, "-m", "spotmesh.sim.cluster", str(spec_file)]
        niceness = plan.settings.router_niceness if endpoint.role == "router" else 0
        self.table.start_process(endpoint.name, command, cpus, niceness)
        self.update_state()
