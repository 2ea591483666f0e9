"""A Pod as its own agent sees it. The agent needs no access to the Kubernetes API."""

import asyncio
import math
import os
import signal
from collections.abc import Callable

import msgspec

from spotmesh.config.base import ConfigError
from spotmesh.config.service import ServiceConfig
from spotmesh.protocol.control import MachineIdentity
from spotmesh.providers.kubernetes.options import read_type_options

IDENTITY_VARIABLE = "SPOTMESH_POD_IDENTITY"
"""A MachineIdentity as JSON, whose machine_id is the Pod's name."""
UID_VARIABLE = "SPOTMESH_POD_UID"
IP_VARIABLE = "SPOTMESH_POD_IP"


def format_machine_id(pod_name: str, uid: str) -> str:
    return f"{pod_name}.{uid}"


def split_machine_id(machine_id: str) -> tuple[str, str]:
    pod_name, _, uid = machine_id.rpartition(".")
    return pod_name, uid


def get_grace_period_s(config: ServiceConfig, region: str) -> int:
    """A grace period of 0 would remove the Pod's object while its process may still run."""
    return max(math.ceil(config.regions[region].notice_s), 1)


class PodMachine:
    def __init__(
        self,
        identity: MachineIdentity,
        address: str,
        notice_s: float,
        exit_process: Callable[[int], object] = os._exit,
    ) -> None:
        self.identity = identity
        self.address = address
        self._notice_s = notice_s
        self._exit_process = exit_process

    async def wait_for_notice(self) -> float:
        """An eviction, a preemption and a node's shutdown all send SIGTERM, and SIGKILL after the grace.

        This replaces the process's handler, so the agent serves through the notice instead of shutting down.
        """
        is_signaled = asyncio.Event()
        asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, is_signaled.set)
        await is_signaled.wait()
        return self._notice_s

    async def terminate(self) -> None:
        """Exit, which ends the Pod and frees its GPUs. A controller deletes the object later."""
        self._exit_process(0)


async def discover_local_machine(config: ServiceConfig, region: str) -> PodMachine:
    options = next(iter(read_type_options(config, region).values()))
    try:
        text, uid, ip_address = (os.environ[name] for name in (IDENTITY_VARIABLE, UID_VARIABLE, IP_VARIABLE))
    except KeyError as error:
        raise ConfigError(
            f"{error.args[0]} is not set; in region {region} controllers create the Pods"
        ) from None
    identity = msgspec.json.decode(text, type=MachineIdentity)
    if identity.offering.region != region:
        raise ConfigError(
            f"--region is {region}, but this Pod is in {identity.offering.region}; use {{region}}"
        )
    identity = msgspec.structs.replace(identity, machine_id=format_machine_id(identity.machine_id, uid))
    host = f"[{ip_address}]" if ":" in ip_address else ip_address
    return PodMachine(identity, f"{host}:{options.agent_port}", config.regions[region].notice_s)
