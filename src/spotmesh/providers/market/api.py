"""The JSON bodies of a simulated market's HTTP API. sim/market/handlers.py has the routes."""

from typing import Annotated

import msgspec

from spotmesh.protocol.slots import Offering
from spotmesh.providers.base import InsufficientCapacityError, Machine
from spotmesh.providers.tags import create_identity

MACHINES_PATH = "/v1/machines"
PRICES_PATH = "/v1/prices"
METADATA_PATH = "/v1/metadata"
NOTICE_POLL_S = 20.0
"""A notice request without a notice is answered with status 204 after this time."""


class LaunchRequest(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    token: Annotated[str, msgspec.Meta(min_length=1, max_length=64)]
    offering: Offering
    tags: dict[str, str]
    slot_credential: Annotated[str, msgspec.Meta(pattern="^[0-9a-f]*$")] = ""
    """Like user data, it reaches the machine and no listing."""


class MachineDescription(msgspec.Struct, frozen=True, omit_defaults=True):
    machine_id: str
    offering: Offering
    tags: dict[str, str]
    launched_at: float
    is_terminated: bool
    is_provisioning: bool = False
    is_stopped: bool = False
    is_refused: bool = False

    def to_machine(self) -> Machine:
        identity = create_identity(self.machine_id, self.offering, self.tags)
        return Machine(
            identity,
            self.launched_at,
            self.is_terminated,
            is_provisioning=self.is_provisioning,
            is_stopped=self.is_stopped,
            refusal=InsufficientCapacityError("stockout: no capacity") if self.is_refused else None,
        )


class MachinePage(msgspec.Struct, frozen=True):
    machines: list[MachineDescription]
    next_page_token: str | None


class Notice(msgspec.Struct, frozen=True):
    remaining_s: float


class ErrorReply(msgspec.Struct, frozen=True):
    code: str
    message: str
