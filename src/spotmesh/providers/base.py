"""What spotmesh needs from a cloud. Errors are named for the caller's next move."""

from importlib import metadata
from typing import Protocol, cast, runtime_checkable

import msgspec

from spotmesh.config.base import ConfigError
from spotmesh.config.service import ServiceConfig
from spotmesh.protocol.control import MachineIdentity
from spotmesh.protocol.slot_credentials import SLOT_CREDENTIAL_VARIABLE as SLOT_CREDENTIAL_VARIABLE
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


class LaunchNotFoundError(UnknownOutcomeError):
    """A replay only looked for the slot's machine, and found none. An earlier call may yet create it."""


class LaunchRequest(msgspec.Struct, frozen=True):
    slot_id: str
    offering: Offering
    revision: str
    created_at: float = 0.0
    """When the slot was created, in Unix time. It may differ between replays by the controllers' skew."""
    is_replay: bool = False
    """An earlier call for this slot, by any controller, may have created a machine or may still create one.

    Of all calls for a slot without this flag, only the last can have an effect. So a provider that only looks
    the machine up on a replay never launches a slot twice, even if its cloud has no idempotency token.
    """
    slot_credential: str = ""
    """Unless it is empty, the agent needs it in SLOT_CREDENTIAL_VARIABLE. No other machine may read it."""


class Machine(msgspec.Struct, frozen=True):
    identity: MachineIdentity
    """machine_id is never reused, so it must include more than a name."""
    launched_at: float
    is_terminated: bool = False
    """The machine can never serve again, and its billing has ended."""
    failure: str | None = None
    """The cloud's reason, if it ended the machine because of an error and not to reclaim it."""
    is_provisioning: bool = False
    """The cloud has accepted the launch and may still refuse it."""
    is_stopped: bool = False
    """The machine will not serve, but exists and may be billed. The leader terminates it."""
    refusal: LaunchRefusedError | RequestDeniedError | None = None
    """With is_stopped or is_terminated: why the cloud refused a launch that it had accepted."""
    may_be_stopped: bool = False
    """The listing has no power states. The leader looks the machine up while its agent is silent."""


class IncompleteListingError(ProviderError):
    """Some zones or pages could not be listed. `machines` are those of the others."""

    def __init__(self, message: str, machines: list[Machine]) -> None:
        super().__init__(message)
        self.machines = machines


class CloudProvider(Protocol):
    """One region's API, for one service. Only a listing's pages are retried. Each call has a timeout."""

    async def launch_machine(self, request: LaunchRequest) -> Machine:
        """Launch the slot's only machine, tagged with service, slot and revision. Does not await its boot."""

    async def list_machines(self) -> list[Machine]:
        """Return all pages of this service's machines. May be stale, and may omit terminated ones."""

    async def get_machine(self, identity: MachineIdentity) -> Machine:
        """Look up a launched machine that a listing omits. is_terminated needs the cloud's confirmation."""

    async def terminate_machine(self, machine_id: str) -> bool:
        """Request termination. Return True if the cloud confirms that the machine and its disks are gone."""

    async def close(self) -> None: ...


@runtime_checkable
class DelayedListing(Protocol):
    """What a CloudProvider also offers if its listings may omit a new machine for over 20 s."""

    @property
    def max_listing_delay_s(self) -> float: ...


@runtime_checkable
class ApiClock(Protocol):
    """What a CloudProvider also offers if its API has a clock. A ledger dates a recovery by it."""

    async def read_api_time(self) -> float:
        """Return the Unix time in a new reply, even one that refuses the call, or raise ProviderError."""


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
