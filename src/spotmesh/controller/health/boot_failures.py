"""Backs off from the offerings and revisions whose machines do not become ready. No I/O.

While launches can go elsewhere, a failing offering is closed for a delay, and then gets one probe at a time
that the policy does not count. A failing revision gives way to the last one that served. With nowhere
else to go, the policy launches all that it needs once per delay, and after three such rounds a probe first.
"""

import sys
from collections import Counter
from collections.abc import Callable, Iterable, Mapping, Set
from dataclasses import dataclass, field

from msgspec.structs import replace

from spotmesh.config.service import FleetConfig
from spotmesh.controller.health.verification import PROVING_DURATION_S
from spotmesh.controller.state.decisions import DecisionLog
from spotmesh.controller.state.keys import FailureStreak
from spotmesh.protocol.slots import CAPACITY_TYPES, Offering, SlotRecord, describe_pool

MIN_DELAY_S = 30.0
MAX_DELAY_S = 300.0
MIN_REPEATED_FAILURES = 2
SUSPENSION_WARNING = "the rollout is suspended"
MAX_FULL_ROUNDS = 3
BATCH_DURATION_S = 10.0
"""A success ends a streak unless its machine was launched more than this before the one that failed."""
RETENTION_S = 1800.0


def has_never_loaded(record: SlotRecord) -> bool:
    return record.state in ("launching", "loading") and record.address is None


@dataclass(slots=True)
class Restrictions:
    closed_offerings: set[Offering] = field(default_factory=set)
    probed_offerings: set[Offering] = field(default_factory=set)
    """These take one launch."""
    probed_regions: set[str] = field(default_factory=set)
    """These take one launch in all their offerings together."""
    probe_slot_ids: set[str] = field(default_factory=set)
    """The policy must not count these."""
    launch_limit: int = sys.maxsize
    fails_everywhere: bool = False
    """A new machine would then do no better than one that restarts its engine."""


class BootFailures:
    def __init__(
        self,
        config: FleetConfig,
        get_time: Callable[[], float],
        decisions: DecisionLog,
        streaks: Iterable[FailureStreak],
        fallback_revision: str | None,
    ) -> None:
        self.fallback_revision = fallback_revision
        self._config = config
        self._get_time = get_time
        self._decisions = decisions
        self._streaks: dict[tuple[str, Offering | None], FailureStreak] = {}
        for streak in streaks:
            # The former leader's clock may have been ahead.
            offset_s = min(get_time() - streak.failed_at, 0.0)
            self._streaks[streak.revision, streak.offering] = replace(
                streak, launched_at=streak.launched_at + offset_s, failed_at=streak.failed_at + offset_s
            )
        self._failed_slot_ids: set[str] = set()

    def export_streaks(self) -> tuple[FailureStreak, ...]:
        return tuple(self._streaks.values())

    def record_failure(self, record: SlotRecord, cause: str) -> None:
        """Count a slot once, against its zone and its revision."""
        if record.slot_id not in self._failed_slot_ids:
            self._failed_slot_ids.add(record.slot_id)
            self._decisions.record("failed", cause, record.offering, slot_id=record.slot_id)
            if not self._may_have_broken_host(record):
                self._extend_streak(record, None, cause)
            for offering in self._list_zone_offerings(record.offering):
                self._extend_streak(record, offering, cause)

    def _may_have_broken_host(self, record: SlotRecord) -> bool:
        """Whether a reservation's only failing machine may be one on which fallback_revision fails too."""
        return (
            bool(record.offering.reservation_id)
            and record.revision != self.fallback_revision
            and (self.fallback_revision, record.offering) in self._streaks
            and len(self._failed_slot_ids) == 1
        )

    def record_end(self, record: SlotRecord, failure: str | None) -> None:
        """Record that the market reports a machine gone, with the market's reason if it gave one."""
        if not has_never_loaded(record) or record.notice_deadline is not None:
            return
        cause = "the machine ended before it was ready"
        if failure or record.offering.capacity_type == "on-demand" or self.is_failing(record.revision):
            self.record_failure(record, f"{cause}: {failure}" if failure else cause)
        elif record.slot_id not in self._failed_slot_ids:
            # It may have been reclaimed, so a batch counts once, and only against its offering.
            streak = self._streaks.get((record.revision, record.offering))
            if streak is None or record.created_at > streak.failed_at:
                self._extend_streak(record, record.offering, cause)

    def record_successes(self, records: Mapping[str, SlotRecord], stable_slot_ids: Set[str]) -> None:
        self._failed_slot_ids = {slot_id for slot_id in self._failed_slot_ids if slot_id in records}
        now = self._get_time()
        self._streaks = {
            key: item for key, item in self._streaks.items() if now - item.failed_at < RETENTION_S
        }
        if not self._streaks:
            return
        oldest_time = min(streak.launched_at for streak in self._streaks.values()) - BATCH_DURATION_S
        for record in records.values():
            if record.slot_id not in stable_slot_ids or record.created_at < oldest_time:
                continue
            for offering in (None, *self._list_zone_offerings(record.offering)):
                streak = self._streaks.get((record.revision, offering))
                if streak is not None and record.created_at >= streak.launched_at - BATCH_DURATION_S:
                    del self._streaks[record.revision, offering]

    def choose_revision(
        self, revision: str, records: Mapping[str, SlotRecord], stable_slot_ids: Set[str], has_shortage: bool
    ) -> str:
        """Return the revision of new machines: `revision`, unless its rollout is incomplete and failing.

        A revision that serves somewhere and fails elsewhere gives way only while `has_shortage`.
        """
        proven = [record for record in records.values() if record.slot_id in stable_slot_ids]
        counts = Counter(record.revision for record in proven)
        min_regions = min(self._config.min_regions, self._config.min_ready_replicas)
        is_serving = counts.pop(revision, 0) > 0
        if counts:
            self.fallback_revision = counts.most_common(1)[0][0]
        elif is_serving and len({record.offering.region for record in proven}) >= min_regions:
            self.fallback_revision = revision
        if is_serving:
            streaks = self.get_offering_streaks(revision)
            failure_counts = {
                describe_pool(item): streaks[item].machine_count
                for item in self.list_fallback_offerings(revision)
            }
            is_failing = has_shortage and sum(failure_counts.values()) >= MIN_REPEATED_FAILURES
        else:
            is_failing = self.is_failing(revision)
        if is_failing and self.fallback_revision is None:
            # In a fleet that has only just loaded, no revision is proven yet.
            ready_revisions = (item.revision for item in records.values() if item.state == "ready")
            self.fallback_revision = next((item for item in ready_revisions if item != revision), None)
        return (self.fallback_revision or revision) if is_failing else revision

    def choose_probe_offering(
        self, revision: str, offerings: Set[Offering], records: Mapping[str, SlotRecord]
    ) -> Offering | None:
        """Return where to try a failing revision now: in the zone where it has failed least, on spot."""
        revision_streak = self._streaks.get((revision, None))
        if (revision_streak and self._is_delayed(revision_streak)) or self._list_booting_slots(
            revision, records
        ):
            return None
        if revision_streak is None:
            # The revision has booted elsewhere, so only a success where it failed ends the suspension.
            offerings = {
                offering
                for offering in offerings
                if (streak := self._streaks.get((revision, offering))) and not self._is_delayed(streak)
            }

        def get_rank(offering: Offering) -> tuple[int, bool, Offering]:
            streak = self._streaks.get((revision, offering))
            return streak.round_count if streak else 0, offering.capacity_type != "spot", offering

        return min(offerings, key=get_rank, default=None)

    def list_fallback_offerings(self, revision: str) -> list[Offering]:
        """Return the offerings in which `revision` fails to boot, and fallback_revision does not."""
        streaks = self.get_offering_streaks(revision)
        return sorted(streaks.keys() - self.get_offering_streaks(self.fallback_revision or revision).keys())

    def get_restrictions(
        self, revision: str, available_offerings: Set[Offering], records: Mapping[str, SlotRecord]
    ) -> Restrictions:
        """`available_offerings` are those that are usable and did not refuse their last launch."""
        restrictions, streaks = Restrictions(), self.get_offering_streaks(revision)
        if revision == self.fallback_revision:
            streaks = {key: item for key, item in streaks.items() if not self._has_untried_host(key, records)}
        if not streaks:
            return restrictions
        if available_offerings <= streaks.keys():
            restrictions.fails_everywhere = self.is_failing(revision)
            if restrictions.fails_everywhere:
                restrictions.launch_limit = self._get_launch_limit(self._streaks[revision, None], records)
            restrictions.closed_offerings.update(
                offering
                for offering, item in streaks.items()
                if item.round_count >= MIN_REPEATED_FAILURES and self._is_delayed(item)
            )
            return restrictions
        for offering, streak in streaks.items():
            if self._is_delayed(streak):
                restrictions.closed_offerings.add(offering)
            if streak.machine_count >= MIN_REPEATED_FAILURES:
                restrictions.probed_offerings.add(offering)
        for record in self._list_booting_slots(revision, records):
            offering = record.offering
            if offering in restrictions.probed_offerings and record.created_at > streaks[offering].failed_at:
                restrictions.probe_slot_ids.add(record.slot_id)
                restrictions.closed_offerings.update(streaks.keys() & self._list_zone_offerings(offering))
        return restrictions

    def _has_untried_host(self, offering: Offering, records: Mapping[str, SlotRecord]) -> bool:
        """Whether another revision has failed in a reservation, and left a second machine without a replica.

        That machine may work, so the backoff that a broken one causes must not keep it idle.
        """
        if not offering.reservation_id or offering.region not in self._config.regions:
            return False
        if not any(key == offering and name != self.fallback_revision for name, key in self._streaks):
            return False
        reservations = self._config.regions[offering.region].reservations
        count = sum(
            item.replica_count for item in reservations if item.reservation_id == offering.reservation_id
        )
        used_count = sum(
            item.offering == offering and key not in self._failed_slot_ids for key, item in records.items()
        )
        return count - used_count > 1

    def list_warnings(self, revision: str, launch_revision: str) -> list[str]:
        causes = {
            describe_pool(offering): streak.cause
            for (streak_revision, offering), streak in self._streaks.items()
            if offering is not None and streak_revision == launch_revision
        }
        zones_by_cause: dict[str, list[str]] = {}
        for pool, cause in sorted(causes.items()):
            zones_by_cause.setdefault(cause, []).append(pool)
        warnings = [
            f"machines of revision {launch_revision} fail to become ready in {', '.join(zones)}: {cause}"
            for cause, zones in zones_by_cause.items()
        ]
        streaks = [item for item in self._streaks.values() if item.revision == revision]
        if revision != launch_revision and streaks:
            streak = self._streaks.get((revision, None)) or max(streaks, key=lambda item: item.failed_at)
            warnings.append(
                f"{SUSPENSION_WARNING} and revision {launch_revision} is launched instead, because "
                f"{streak.machine_count} machines of revision {revision} failed: {streak.cause}"
            )
        return warnings

    def _get_launch_limit(self, streak: FailureStreak, records: Mapping[str, SlotRecord]) -> int:
        """A probe releases the other launches once it has run twice as long as the last failed machine."""
        if self._is_delayed(streak):
            return 0
        if streak.round_count < MAX_FULL_ROUNDS:
            return sys.maxsize
        ages_s = [
            self._get_time() - item.created_at for item in self._list_booting_slots(streak.revision, records)
        ]
        if not ages_s:
            return 1
        return sys.maxsize if max(ages_s) > 2 * (streak.failed_at - streak.launched_at) else 0

    def get_offering_streaks(self, revision: str) -> dict[Offering, FailureStreak]:
        """Failures in two zones also apply to the region's other zones, which share its image and network."""
        streaks = {
            offering: streak
            for (streak_revision, offering), streak in self._streaks.items()
            if offering is not None and streak_revision == revision
        }
        zone_counts = Counter(replace(offering, zone="") for offering in streaks)
        for offering, streak in list(streaks.items()):
            region = self._config.regions.get(offering.region)
            if region is not None and zone_counts[replace(offering, zone="")] > 1:
                for zone in region.zones:
                    streaks.setdefault(replace(offering, zone=zone), streak)
        return streaks

    def _list_booting_slots(self, revision: str, records: Mapping[str, SlotRecord]) -> list[SlotRecord]:
        """Return the slots that have neither failed nor been ready for PROVING_DURATION_S."""
        ready_before = self._get_time() - 2 * PROVING_DURATION_S
        return [
            record
            for record in records.values()
            if record.revision == revision
            and record.slot_id not in self._failed_slot_ids
            and (
                has_never_loaded(record)
                or (record.state == "ready" and record.state_changed_at > ready_before)
            )
        ]

    def _extend_streak(self, record: SlotRecord, offering: Offering | None, cause: str) -> None:
        now, launched_at = self._get_time(), record.created_at
        machine_count = round_count = 1
        if previous := self._streaks.get((record.revision, offering)):
            machine_count += previous.machine_count
            round_count = previous.round_count + (launched_at > previous.failed_at)
            launched_at = max(launched_at, previous.launched_at)
        self._streaks[record.revision, offering] = FailureStreak(
            record.revision, offering, cause, launched_at, now, machine_count, round_count
        )

    def is_failing(self, revision: str) -> bool:
        streak = self._streaks.get((revision, None))
        return streak is not None and streak.machine_count >= MIN_REPEATED_FAILURES

    def _is_delayed(self, streak: FailureStreak) -> bool:
        delay_s = min(MIN_DELAY_S * 2.0 ** min(streak.round_count - 1, 16), MAX_DELAY_S)
        return self._get_time() - streak.failed_at < delay_s

    def _list_zone_offerings(self, offering: Offering) -> list[Offering]:
        """Return the offerings that boot alike: its machine type in its zone, however it is paid for."""
        region, zone, machine_type = offering.region, offering.zone, offering.machine_type
        reservations = self._config.regions[region].reservations if region in self._config.regions else []
        return [Offering(region, zone, capacity_type, machine_type) for capacity_type in CAPACITY_TYPES] + [
            Offering(region, zone, "on-demand", machine_type, item.reservation_id)
            for item in reservations
            if (item.zone, item.machine_type) == (zone, machine_type)
        ]
