"""The measured process of agent_links: an agent with the sleeping engine. Its argument is the address."""

import asyncio
import os
import sys
from dataclasses import dataclass
from pathlib import Path

from spotmesh.agent.service import serve_agent
from spotmesh.config.loader import load_config
from spotmesh.protocol.control import MachineIdentity
from spotmesh.protocol.slots import Offering
from spotmesh.runtime.process import run_process
from spotmesh.sim.engine import SleepingEngine

CACHE_TOKENS = 4_000_000


@dataclass
class Machine:
    identity: MachineIdentity
    address: str

    async def wait_for_notice(self):
        await asyncio.Future()

    async def terminate(self):
        """No controller confirms the slot, and the agent must keep serving."""


async def serve_replica():
    config = load_config("service.json")
    identity = MachineIdentity("slot", "machine", Offering("region-0", "a", "spot"), "1")
    cache_tokens = CACHE_TOKENS if sys.argv[2] == "agents" else 0
    engine = SleepingEngine(config.replica, Path(f"engine-{os.getpid()}"), 0.0, cache_tokens)
    await serve_agent(config, Machine(identity, sys.argv[1]), engine)


if __name__ == "__main__":
    run_process(serve_replica)
