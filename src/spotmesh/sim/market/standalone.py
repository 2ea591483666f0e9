"""Markets for a service whose controllers, routers and ledgers an operator starts by hand."""

import asyncio
import logging
import os
import sys
import time
from pathlib import Path

import msgspec

from spotmesh.config.base import ConfigError
from spotmesh.config.loader import write_config
from spotmesh.config.service import RegionConfig, ServiceConfig
from spotmesh.protocol.control import MachineIdentity
from spotmesh.protocol.slot_credentials import SLOT_CREDENTIAL_VARIABLE
from spotmesh.providers.market import MACHINE_ID_VARIABLE, read_options
from spotmesh.sim.cluster.processes import ProcessTable
from spotmesh.sim.market.service import serve_market
from spotmesh.sim.scenario.schema import (
    MachineTypeSpec,
    PoolSpec,
    PriceSpec,
    RegionSpec,
    ReplicaSpec,
    Scenario,
    ServiceSpec,
    TrafficSpec,
    ZoneSpec,
)

logger = logging.getLogger(__name__)


def _create_zone(region: RegionConfig, capacity: int) -> ZoneSpec:
    pools = dict.fromkeys(region.machine_types, PoolSpec(spot_capacity=capacity))
    return ZoneSpec(spot_capacity=capacity, machine_types=pools)


def create_default_scenario(config: ServiceConfig) -> Scenario:
    """Return markets with the configuration's prices and notices, in which any one zone fits the fleet."""
    regions = {
        name: RegionSpec(
            cloud=region.cloud,
            geography=region.geography,
            zones=dict.fromkeys(region.zones, _create_zone(region, config.max_replicas)),
            notice_s=region.notice_s,
            reclaim_spread_s=0,
            # A region that does not sell the default type is never asked for it.
            spot_price=region.spot_price or 1.0,
            on_demand_price=region.on_demand_price or 1.0,
            machine_types={
                name: PriceSpec(spot_price=item.spot_price, on_demand_price=item.on_demand_price)
                for name, item in region.machine_types.items()
            },
            on_demand_capacity=config.max_replicas,
            api_calls_per_s=5,
            api_burst=20,
            list_delay_s=2,
        )
        for name, region in config.regions.items()
    }
    return Scenario(
        name=config.name,
        duration_s=1,
        service=ServiceSpec(
            ttft_target_s=config.ttft_target_s,
            min_ready_replicas=config.min_ready_replicas,
            min_regions=config.min_regions,
            max_replicas=config.max_replicas,
        ),
        machine_types={
            name: MachineTypeSpec(capacity=config.get_capacity_units(name)) for name in config.machine_types
        },
        replica=ReplicaSpec(**msgspec.structs.asdict(config.replica)),
        clouds={},
        regions=regions,
        traffic=TrafficSpec(
            requests_per_s=[(0, 0)], origins={item.geography: 1 for item in regions.values()}
        ),
    )


class MachineProcesses:
    def __init__(self, config: ServiceConfig, run_directory: Path, *, is_sleeping: bool) -> None:
        self._run_directory = run_directory
        self._is_sleeping = is_sleeping
        self._table = ProcessTable(run_directory / "logs", os.environ)
        # All machines share one host, so they cannot each listen on agent_admin_port.
        self._config_file = str(run_directory / "agent.json")
        write_config(msgspec.structs.replace(config, agent_admin_port=None), self._config_file)

    def start_machine(self, identity: MachineIdentity, load_time_s: float, slot_credential: str = "") -> int:
        machine_id, region, config_file = identity.machine_id, identity.offering.region, self._config_file
        if self._is_sleeping:
            module = "spotmesh.sim.market.sleeping_replica"
            arguments = [module, config_file, region, str(self._run_directory), str(load_time_s)]
        else:
            arguments = ["spotmesh", "agent", "--config", config_file, "--region", region]
        variables = [f"{MACHINE_ID_VARIABLE}={machine_id}", f"{SLOT_CREDENTIAL_VARIABLE}={slot_credential}"]
        command = ["env", *variables, sys.executable, "-m", *arguments]
        self._table.start_process(machine_id, command)
        logger.info("launched machine %s", machine_id, extra={"slot_id": identity.slot_id})
        return self._table.get_pids()[machine_id]

    def stop_machine(self, machine_id: str) -> None:
        self._table.kill_process(machine_id)
        logger.info("terminated machine %s", machine_id)

    def has_machine_exited(self, machine_id: str) -> bool:
        for name, exit_code in self._table.collect_exits().items():
            logger.warning("%s", self._table.describe_exit(name, exit_code))
        return machine_id not in self._table.get_pids()

    def close(self) -> None:
        self._table.close()


def _read_market_addresses(config: ServiceConfig, scenario: Scenario) -> dict[str, str]:
    addresses = {}
    for name, region in config.regions.items():
        if region.provider != "market":
            continue
        if name not in scenario.regions or not set(region.zones) <= set(scenario.regions[name].zones):
            raise ConfigError(f"scenario {scenario.name!r} lacks region {name} with the zones {region.zones}")
        addresses[name] = read_options(config, name).address
    if not addresses:
        raise ConfigError("no region of the configuration has `provider: market`")
    return addresses


async def serve_standalone_markets(
    config: ServiceConfig, scenario: Scenario, run_directory: Path, *, is_sleeping: bool
) -> None:
    """Serve until cancelled, then kill every machine. Time 0 of the scenario is now."""
    addresses = _read_market_addresses(config, scenario)
    try:
        run_directory.mkdir(parents=True, exist_ok=True)
        processes = MachineProcesses(config, run_directory, is_sleeping=is_sleeping)
    except OSError as error:
        raise ConfigError(f"cannot create {error.filename}: {error.strerror}") from None

    async def serve_region(region: str) -> None:
        async def announce_start() -> float:
            logger.info("the market of %s listens on %s", region, addresses[region])
            return time.time()

        await serve_market(
            scenario,
            region,
            addresses[region],
            run_directory,
            config.security,
            wait_for_time_zero=announce_start,
            start_machine=processes.start_machine,
            stop_machine=processes.stop_machine,
            has_machine_exited=processes.has_machine_exited,
        )

    try:
        async with asyncio.TaskGroup() as tasks:
            for region in addresses:
                tasks.create_task(serve_region(region))
    finally:
        processes.close()
