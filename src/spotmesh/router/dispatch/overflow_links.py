"""Keeps a worker linked to every overflow agent."""

import asyncio
from functools import partial

from spotmesh.config.service import ServiceConfig
from spotmesh.protocol.replicas import OVERFLOW_SLOT_PREFIX, ReplicaEntry
from spotmesh.router.dispatch.dispatcher import Dispatcher
from spotmesh.router.replicas.link import ReplicaLink
from spotmesh.runtime.credentials import Credentials
from spotmesh.runtime.link import maintain_link


async def maintain_overflow_links(
    config: ServiceConfig, router_name: str, credentials: Credentials, dispatcher: Dispatcher
) -> None:
    """Run until cancelled."""
    geography = config.regions[config.routers[router_name].region].geography
    async with asyncio.TaskGroup() as tasks:
        for name, agent in config.overflow.agents.items() if config.overflow else ():
            entry = ReplicaEntry(OVERFLOW_SLOT_PREFIX + name, agent.region, agent.address)
            round_trip_s = config.get_round_trip_s(geography, config.regions[agent.region].geography)
            create_link = partial(ReplicaLink, dispatcher, entry, round_trip_s)
            tasks.create_task(maintain_link(agent.address, credentials, create_link))
        await asyncio.Future()
