"""A machine of `spotmesh market`: the product's agent in front of a sleeping engine.

Arguments: CONFIG_FILE REGION RUN_DIRECTORY LOAD_TIME_S.
"""

import os
import sys
from functools import partial
from pathlib import Path

import msgspec

from spotmesh.agent.service import serve_agent
from spotmesh.config.loader import load_config
from spotmesh.providers.market import discover_local_machine
from spotmesh.runtime.process import run_process
from spotmesh.sim.engine import SleepingEngine
from spotmesh.sim.records import RunDirectory
from spotmesh.sim.scenario.schema import ReplicaSpec


async def serve_sleeping_replica(config_file: str, region: str, run_directory: str, load_time_s: str) -> None:
    config = load_config(config_file)
    machine = await discover_local_machine(config, region)
    config = config.select_machine_type(machine.identity.offering.machine_type)
    log_file = RunDirectory(Path(run_directory)).get_engine_file(machine.identity.machine_id, os.getpid())
    spec = ReplicaSpec(**msgspec.structs.asdict(config.replica))
    engine = SleepingEngine(spec, log_file, float(load_time_s), withheld=config.engine.withhold)
    await serve_agent(config, machine, engine)


if __name__ == "__main__":
    run_process(partial(serve_sleeping_replica, *sys.argv[1:]))
