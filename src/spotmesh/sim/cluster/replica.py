"""A simulated replica: the product's agent in front of a sleeping engine. Keep its imports light."""

import os

from spotmesh.agent.service import serve_agent
from spotmesh.protocol.control import MachineIdentity
from spotmesh.protocol.slot_credentials import SLOT_CREDENTIAL_VARIABLE
from spotmesh.providers.market import MarketMachine
from spotmesh.runtime.credentials import load_credentials
from spotmesh.sim.cluster.spec import ProcessSpec
from spotmesh.sim.cluster.state import subscribe_to_state
from spotmesh.sim.engine import SleepingEngine
from spotmesh.sim.scenario.schema import ReplicaSpec


class ReplicaProcessSpec(ProcessSpec, frozen=True, kw_only=True):
    identity: MachineIdentity
    replica: ReplicaSpec
    load_time_s: float
    slot_credential: str = ""


def create_machine(spec: ReplicaProcessSpec) -> MarketMachine:
    """Make this process the machine of `spec`, including the environment that a cloud would give it."""
    os.environ[SLOT_CREDENTIAL_VARIABLE] = spec.slot_credential
    market_address = spec.config.regions[spec.endpoint.region].provider_options["address"]
    return MarketMachine(
        market_address, spec.identity, spec.endpoint.name, load_credentials(spec.config.security)
    )


def create_engine(spec: ReplicaProcessSpec) -> SleepingEngine:
    """Return an engine that follows `slow_replicas` events."""
    machine_id = spec.identity.machine_id
    log_file = spec.run_directory.get_engine_file(machine_id, os.getpid())
    engine = SleepingEngine(
        spec.replica,
        log_file,
        spec.load_time_s,
        spec.replica.cache_tokens,
        spec.config.engine.withhold,
        spec.replica.kv_tokens,
    )
    subscribe_to_state(
        spec.state_directory, lambda state: engine.set_speed(state.machine_speeds.get(machine_id, 1.0))
    )
    return engine


async def serve_replica_role(spec: ReplicaProcessSpec) -> None:
    await serve_agent(spec.config, create_machine(spec), create_engine(spec))
