"""A simulated overflow endpoint: the product's overflow agent in front of a sleeping engine."""

import os

from msgspec.structs import replace

from spotmesh.agent.overflow.parallel_prefill import PREFILL_TOKENS_PER_S
from spotmesh.agent.overflow.service import OverflowAgent
from spotmesh.sim.cluster.spec import ProcessSpec
from spotmesh.sim.engine import SleepingEngine


async def serve_overflow_role(spec: ProcessSpec) -> None:
    config, name = spec.config, spec.endpoint.name
    assert config.overflow is not None
    stream_count = config.overflow.get_agent_streams(name)
    rated = replace(config.replica, rated_streams=stream_count, prefill_tokens_per_s=PREFILL_TOKENS_PER_S)
    log_file = spec.run_directory.overflow_directory / f"{name}.{os.getpid()}.bin"
    await OverflowAgent(config, name, SleepingEngine(rated, log_file, 0, 0, config.engine.withhold)).run()
