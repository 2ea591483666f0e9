"""A static host as its agent sees it."""

import asyncio
import os

import msgspec

from spotmesh.config.base import ConfigError
from spotmesh.config.service import ServiceConfig
from spotmesh.protocol.control import MachineIdentity

MACHINE_VARIABLE = "SPOTMESH_HOST_MACHINE"
"""A HostMachine as JSON."""


class HostMachine(msgspec.Struct, frozen=True):
    identity: MachineIdentity
    address: str

    async def wait_for_notice(self) -> float:
        """Nobody reclaims the host."""
        return await asyncio.Future[float]()

    async def terminate(self) -> None:
        """Exit, which frees the host for another slot."""
        os._exit(0)


async def discover_local_machine(config: ServiceConfig, region: str) -> HostMachine:
    if MACHINE_VARIABLE not in os.environ:
        raise ConfigError(f"{MACHINE_VARIABLE} is not set; in region {region}, run `spotmesh host` instead")
    return msgspec.json.decode(os.environ[MACHINE_VARIABLE], type=HostMachine)
