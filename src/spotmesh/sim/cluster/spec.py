"""What the harness passes to a process that it starts."""

import pkgutil
from functools import partial
from pathlib import Path

import msgspec

from spotmesh.config.security import SecurityConfig
from spotmesh.config.service import ServiceConfig
from spotmesh.runtime.process import LoopFactory, run_process
from spotmesh.sim.cluster.state import StateDirectory, create_event_loop
from spotmesh.sim.network.topology import Endpoint, Listener, Role, Route
from spotmesh.sim.records import RunDirectory

ENTRY_POINTS: dict[Role, str] = {
    "controller": "spotmesh.sim.cluster.roles:serve_controller_role",
    "router": "spotmesh.sim.cluster.roles:serve_router_role",
    "ledger": "spotmesh.sim.cluster.roles:serve_ledger_role",
    "store": "spotmesh.sim.cluster.roles:serve_store_role",
    "ledger_store": "spotmesh.sim.cluster.roles:serve_store_role",
    "market": "spotmesh.sim.cluster.launcher:serve_market_role",
    "overflow": "spotmesh.sim.cluster.overflow:serve_overflow_role",
    "proxy": "spotmesh.sim.cluster.store_proxy:serve_proxy_role",
    "replica": "spotmesh.sim.cluster.replica:serve_replica_role",
}
"""MODULE:FUNCTION of a coroutine function that takes a ProcessSpec, or for `replica` a ReplicaProcessSpec."""


class MarketArguments(msgspec.Struct, frozen=True):
    replica_listener: Listener
    replica_security: SecurityConfig
    hosts_address: str
    """Where the market accepts the further hosts of its replicas."""
    further_host_count: int
    is_further_host: bool
    """The process runs only replicas, for the market on another host."""


class ProcessSpec(msgspec.Struct, frozen=True, kw_only=True):
    endpoint: Endpoint
    config: ServiceConfig
    run_path: str
    entry_points: dict[Role, str]
    is_strict: bool
    """Whether a process that something other than the scenario kills fails the run."""
    market: MarketArguments | None = None
    routes: tuple[Route, ...] = ()
    """For a proxy."""

    @property
    def run_directory(self) -> RunDirectory:
        return RunDirectory(Path(self.run_path))

    @property
    def state_directory(self) -> StateDirectory:
        return StateDirectory.from_run_path(Path(self.run_path))

    @property
    def loop_factory(self) -> LoopFactory:
        """Picklable, for a router's workers."""
        return partial(create_event_loop, self.state_directory, self.endpoint)


def run_role(spec: ProcessSpec) -> None:
    serve = pkgutil.resolve_name(spec.entry_points[spec.endpoint.role])
    run_process(partial(serve, spec), spec.loop_factory)
