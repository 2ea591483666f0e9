"""The overflow agent: to routers a replica that no controller launches, counts or retires."""

import asyncio
import time

from msgspec.structs import replace

from spotmesh.agent.engine import Engine
from spotmesh.agent.overflow.parallel_prefill import PREFILL_TOKENS_PER_S, ParallelPrefill
from spotmesh.agent.overflow.stream_limit import StreamLimit
from spotmesh.agent.replica import Replica
from spotmesh.agent.service import Agent
from spotmesh.config.overflow import OverflowConfig
from spotmesh.config.service import ServiceConfig
from spotmesh.protocol.control import MachineIdentity
from spotmesh.protocol.replicas import OVERFLOW_REVISION, OVERFLOW_SLOT_PREFIX
from spotmesh.protocol.slots import Offering

LIMIT_INTERVAL_S = 0.25


class _Host:
    """Implements LocalMachine for a host that is never reclaimed."""

    def __init__(self, name: str, overflow: OverflowConfig) -> None:
        self.address = overflow.agents[name].address
        offering = Offering(overflow.agents[name].region, "", "on-demand")
        self.identity = MachineIdentity(OVERFLOW_SLOT_PREFIX + name, name, offering, OVERFLOW_REVISION)

    async def wait_for_notice(self) -> float:
        return await asyncio.Future[float]()

    async def terminate(self) -> None:
        raise NotImplementedError("an overflow agent does not own its host")


class OverflowAgent(Agent):
    def __init__(self, config: ServiceConfig, name: str, engine: Engine) -> None:
        assert config.overflow is not None
        host, max_count = _Host(name, config.overflow), config.overflow.get_agent_streams(name)
        rated = replace(
            config.replica,
            rated_streams=max_count,
            prefill_tokens_per_s=PREFILL_TOKENS_PER_S,
            # A first token counts as overdue after twice this.
            first_token_s=config.ttft_target_s / 2,
        )
        self._admin_address = config.overflow.agents[name].admin_address
        self._limit = StreamLimit(max_count)
        config = replace(config, replica=rated, controllers={}, agent_admin_port=None)
        super().__init__(config, host, Replica(config, host.identity, engine, prefill=ParallelPrefill(rated)))
        self._apply_limit()

    def record_refusal(self, open_count: int) -> None:
        self._limit.record_refusal(open_count, time.monotonic())
        self._apply_limit()

    async def _serve(self) -> None:
        async with self._serve_admin(self._admin_address), asyncio.TaskGroup() as tasks:
            tasks.create_task(super()._serve())
            while True:
                await asyncio.sleep(LIMIT_INTERVAL_S)
                self._apply_limit()

    async def _await_confirmation(self) -> None:
        """It has no slot."""

    def _apply_limit(self) -> None:
        """Routers read the limit as the rated streams."""
        replica, count = self._replica, self._limit.get_count(time.monotonic())
        bounds = replace(
            replica.bounds,
            rated_streams=count,
            burst_streams=count,
            max_streams=count,
        )
        if bounds != replica.bounds:
            replica.bounds = replica.capacity.bounds = bounds
            replica.schedule_statuses()


async def serve_overflow_agent(config: ServiceConfig, name: str) -> None:
    from spotmesh.agent.overflow.engine import HostedEngine  # A simulated endpoint needs no aiohttp client.

    assert config.overflow is not None
    engine = HostedEngine(config, config.overflow, lambda open_count: agent.record_refusal(open_count))
    agent = OverflowAgent(config, name, engine)
    await agent.run()
