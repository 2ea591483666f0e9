"""The controllers' keys in the control store, other than slot records, and their values."""

import logging
from typing import TypeVar

import msgspec

from spotmesh.protocol.settings import SETTINGS_KEY as SETTINGS_KEY
from spotmesh.protocol.slots import Offering
from spotmesh.protocol.status import Decision

WATCHED_PREFIX = "controller/"
LEADER_KEY = WATCHED_PREFIX + "leader"
SUMMARY_KEY = WATCHED_PREFIX + "summary"

SEQUENCE_KEY = "leader/sequence"
POLICY_KEY_PREFIX = "leader/policy/"
HISTORY_KEY_PREFIX = "leader/history/"

Value = TypeVar("Value")

logger = logging.getLogger(__name__)


def decode_value(value: bytes | None, default: Value) -> Value:
    """Decode JSON as the type of `default`. A damaged value counts as lost, and is rebuilt like one."""
    try:
        return default if value is None else msgspec.json.decode(value, type=type(default))
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        logger.error("ignoring the stored %s: %s", type(default).__name__, error)
        return default


class FailureStreak(msgspec.Struct, frozen=True):
    """Machines of one revision that failed to become ready, with no success since."""

    revision: str
    offering: Offering | None
    """None counts the failures in all offerings."""
    cause: str
    launched_at: float
    """Of the newest machine that failed."""
    failed_at: float
    machine_count: int
    round_count: int
    """A failure starts a new round if its machine was launched after the previous failure."""


class LeaderSummary(msgspec.Struct, frozen=True):
    """What only the leader knows. Standbys show it in their status, and the next leader continues from it."""

    needed_replicas: float | None = None
    scheduled_replicas: float | None = None
    """None before the first term, and as 0.3.0 stored it."""
    target_replicas: int | None = None
    is_store_unverified: bool = False
    is_initial_fleet_ready: bool = False
    decisions: tuple[Decision, ...] = ()
    refusal_times: tuple[tuple[Offering, float], ...] = ()
    """The offerings whose last launch was refused, and when."""
    unavailable_offerings: tuple[Offering, ...] = ()
    failure_streaks: tuple[FailureStreak, ...] = ()
    warnings: tuple[str, ...] = ()
    fallback_revision: str | None = None
    """The last revision that served. It is launched while a rollout's revision fails."""
    flapping_slot_times: dict[str, float] = {}
    """By slot ID, when a replica with repeated network outages was last seen in one."""
    flapping_region_times: dict[str, float] = {}
    uncredentialed_revisions: tuple[str, ...] = ()
    """Those that 0.3.0 launched. Their images may send no slot credential."""
    stream_duration_s: float | None = None
    """The mean, as last measured under steady traffic."""
