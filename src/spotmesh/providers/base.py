"""What spotmesh needs from a cloud. Errors are named for the caller's next move."""

from importlib import metadata
from typing import Protocol, cast, runtime_checkable

import msgspec

from spotmesh.config.base import ConfigError
from spotmesh.config.service import ServiceConfig
from spotmesh.protocol.control import MachineIdentity
from spotmesh.protocol.slots import Offering

ENTRY_POINT_GROUP = "spotmesh.providers"


class ProviderError(Exception):
    pass


class LaunchRefusedError(ProviderError):
    """This call created no machine, and no earlier call with the same token did."""


class InsufficientCapacityError(LaunchRefusedError):
    """Try another offering."""


class QuotaExceededError(LaunchRefusedError):
    """Try another region or capacity type."""


class RequestDeniedError(ProviderError):
    """This call had no effect, and says nothing about earlier calls. An operator must remove the cause."""


class ThrottledError(ProviderError):
    """This call had no effect, and says nothing about earlier calls. Repeat it later."""


class UnknownOutcomeError(ProviderError):
    """The call may have taken effect. Repeat it unchanged."""


class Machine(msgspec.Struct, frozen=True):
    identity: MachineIdentity
    launched_at: float
    is_terminated: bool = False
    """The machine can never serve again, and its billing has ended."""
    failure: str | None = None
    """The cloud's reason, if it ended the machine because of an error and not to reclaim it."""


class IncompleteListingError(ProviderError):
    """Some zones or pages could not be listed. `machines` are those of the others."""

    def __init__(self, message: str, machines: list[Machine]) -> None:
        super().__init__(message)
        self.machines = machines


class CloudProvider(Protocol):
    """One region's API, for one service. Only a listing's pages are retried. Each call has a timeout."""

    async def launch_machine(self, slot_id: str, offering: Offering, revision: str) -> Machine:
        """Launch one machine. slot_id is its idempotency token and, with service and revision, a tag."""

    async def list_machines(self) -> list[Machine]:
        """Return all pages of this service's machines, recently terminated ones included. May be stale."""

    async def terminate_machine(self, machine_id: str) -> bool:
        """Request termination, and return True if the cloud confirms that the machine is gone."""

    async def close(self) -> None: ...


class LocalMachine(Protocol):
    """The machine on which an agent runs."""

    @property
    def identity(self) -> MachineIdentity: ...

    @property
    def address(self) -> str:
        """HOST:PORT on which the agent listens. Port 0 selects a free port."""

    async def wait_for_notice(self) -> float:
        """Return the seconds left once a preemption notice arrives. Outlasts any failure of the cloud."""

    async def terminate(self) -> None:
        """End this machine and its billing, also when the cloud's API is unreachable."""


@runtime_checkable
class ReclaimForecast(Protocol):
    """What a LocalMachine also offers if its cloud warns of a likely reclaim before the notice."""

    @property
    def is_reclaim_likely(self) -> bool:
        """Updated while wait_for_notice() runs."""


class ProviderModule(Protocol):
    """The module that an entry point in ENTRY_POINT_GROUP names."""

    def create_cloud_provider(self, config: ServiceConfig, region: str) -> CloudProvider:
        """Raise ConfigError if the region's provider_options are invalid. Makes no network call."""

    async def discover_local_machine(self, config: ServiceConfig, region: str) -> LocalMachine: ...


def load_provider_module(name: str) -> ProviderModule:
    entry_points = metadata.entry_points(group=ENTRY_POINT_GROUP)
    if name not in entry_points.names:
        raise ConfigError(f"provider {name!r} is not installed; choose from {sorted(entry_points.names)}")
    return cast(ProviderModule, entry_points[name].load())
