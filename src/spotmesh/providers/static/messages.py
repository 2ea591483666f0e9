"""What a controller asks a host. The reply to each request is the HostState after it."""

import msgspec

from spotmesh.protocol.control import MachineIdentity
from spotmesh.providers.base import LaunchRequest, Machine


class GetState(msgspec.Struct, frozen=True, tag=True):
    pass


class StartAgent(msgspec.Struct, frozen=True, tag=True):
    """Has no effect while the host runs an agent."""

    request: LaunchRequest
    machine_id: str


class StopAgent(msgspec.Struct, frozen=True, tag=True):
    """Has no effect unless the host runs this machine's agent."""

    machine_id: str


HostRequest = GetState | StartAgent | StopAgent


class HostState(msgspec.Struct, frozen=True):
    """Describes the host's latest agent. identity is None if it has started none, or failed to."""

    identity: MachineIdentity | None = None
    started_at: float = 0.0
    is_running: bool = False
    failure: str | None = None

    @property
    def start_error(self) -> str | None:
        """Why the host's latest attempt created no process."""
        return None if self.identity else self.failure

    def to_machine(self) -> Machine | None:
        if self.identity is None:
            return None
        return Machine(self.identity, self.started_at, not self.is_running, self.failure)
