"""Messages on the links that agents and routers keep to every controller."""

from typing import Literal

import msgspec

from spotmesh.protocol.slots import Offering

AgentState = Literal["loading", "ready", "draining"]

TTFT_BUCKETS_S = (0.05, 0.1, 0.2, 0.3, 0.4, 0.5, 0.6, 0.8, 1.0, 1.5, 2.5, 5.0)
ID_SAMPLE_PERIOD = 16


class MachineIdentity(msgspec.Struct, frozen=True):
    slot_id: str
    machine_id: str
    offering: Offering
    revision: str


class AgentReport(msgspec.Struct, frozen=True, tag=True):
    """Sent when the link opens, every second, and at once when state changes or a notice arrives."""

    identity: MachineIdentity
    address: str
    state: AgentState
    """`draining` follows a SlotDirective or SIGTERM. A replica under notice stays `ready`."""
    stream_count: int
    speed: float
    """Token progress over the rated figure: about 1 when healthy, whatever the load, and 0 when hung."""
    notice_remaining_s: float | None


class DemandReport(msgspec.Struct, frozen=True, tag=True):
    """What one router was offered in the last interval_s, about a second."""

    router_name: str
    region: str
    interval_s: float
    open_stream_count: int
    attempt_count: int
    """Valid requests, admitted or refused, less those that a header marks as a retry without an ID."""
    admitted_count: int
    """Admitted requests, less those that the ledger then rejected as duplicates."""
    refused_count: int
    prompt_token_count: int
    """Summed over the attempts in attempt_count."""
    sampled_ids: list[int]
    """A 64-bit ID hash per attempt, for 1 in ID_SAMPLE_PERIOD IDs. All routers sample the same IDs."""
    ttft_counts: list[int]
    """First tokens per bucket of TTFT_BUCKETS_S (not cumulative), and a last bucket for slower ones."""


class SlotDirective(msgspec.Struct, frozen=True, tag=True):
    """Confirms that the agent's slot has an open record. Sent again whenever is_draining changes."""

    is_draining: bool


ControllerInput = AgentReport | DemandReport
