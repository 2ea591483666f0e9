"""Kills every machine in one simulated region of docs/tutorial.md, as a reclaim without notice would.

Usage: python reclaim.py REGION
"""

import asyncio
import sys
from pathlib import Path

from spotmesh.config.loader import load_config
from spotmesh.providers.market import create_cloud_provider


async def terminate_machines(region):
    provider = create_cloud_provider(load_config(Path("spotmesh.yaml")), region)
    try:
        for machine in await provider.list_machines():
            await provider.terminate_machine(machine.identity.machine_id)
    finally:
        await provider.close()


asyncio.run(terminate_machines(sys.argv[1]))
