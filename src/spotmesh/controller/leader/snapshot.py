"""What the policy sees in one pass: the replicas that count, and the offerings that it may use. No I/O."""

import math
from dataclasses import dataclass

from spotmesh.controller.actuation.launcher import Launcher
from spotmesh.controller.health.boot_failures import BootFailures, Restrictions, has_never_loaded
from spotmesh.controller.health.model import Assessment
from spotmesh.controller.leader.floor_counts import count_durable_replicas, get_floor_deficit
from spotmesh.controller.leader.slot_limit import SlotLimit, count_free_reserved_slots
from spotmesh.controller.leader.suspect_domains import (
    close_probed_regions,
    list_suspect_offerings,
    restrict_suspect_offerings,
)
from spotmesh.controller.observation.observer import Observer
from spotmesh.controller.state.lifecycle import ACTIVE_STATES
from spotmesh.controller.state.table import SlotTable
from spotmesh.policy.base import MarketEvent, Plan, Replica, Snapshot
from spotmesh.policy.topology import list_offerings
from spotmesh.protocol.slots import Offering, SlotRecord

ROLLOUT_SURGE_SHARE = 0.25
"""The share of the fleet that a rollout replaces at a time, which bounds its cost and a bad revision's."""


@dataclass(frozen=True, slots=True)
class PassInputs:
    now: float
    assessment: Assessment
    reachable_regions: set[str]
    stable_slot_ids: set[str]
    slow_slot_ids: set[str]
    launch_revision: str
    previous_plan: Plan | None
    unplanned_revisions: set[str]
    """The policy does not see their replicas. See canary.py."""


class SnapshotBuilder:
    def __init__(
        self,
        observer: Observer,
        table: SlotTable,
        boot_failures: BootFailures,
        launcher: Launcher,
        slot_limit: SlotLimit,
        *,
        uses_spot: bool,
    ) -> None:
        self.offerings = set(list_offerings(observer.config))
        self.offerings_in_backoff: set[Offering] = set()
        self.suspect_offerings: set[Offering] = set()
        self.unplanned_replicas: list[Replica] = []
        self.has_stable_zone = True
        """Whether a zone sells that has had no recent network outage. If none does, flapping zones count."""
        self._observer = observer
        self._config = observer.config
        self._table = table
        self._boot_failures = boot_failures
        self._launcher = launcher
        self._slot_limit = slot_limit
        self._uses_spot = uses_spot
        self._units_by_offering = {
            item: observer.config.get_capacity_units(item.machine_type) for item in self.offerings
        }

    def build_snapshot(self, inputs: PassInputs, events: list[MarketEvent]) -> tuple[Snapshot, Restrictions]:
        observer, settings, now = self._observer, self._observer.mirror.settings, inputs.now
        usable_regions = inputs.reachable_regions.difference(settings.cordoned_regions)
        usable_offerings = {offering for offering in self.offerings if offering.region in usable_regions}
        usable_offerings -= self._launcher.get_unresolved_offerings(now).keys()
        # An offering that the policy never tries never refuses, and is no alternative to a failing one.
        available_offerings = {
            offering
            for offering in usable_offerings - self._launcher.refusals.times.keys()
            if self._uses_spot or offering.capacity_type != "spot"
        }
        restrictions = self._build_restrictions(inputs, available_offerings)
        replicas = self._list_replicas(inputs, restrictions, available_offerings)
        replicas = self._update_backoff(replicas, available_offerings, restrictions, now)
        lost_launches = self._slot_limit.list_lost_launches(self.offerings)
        launch_limit = max(self._slot_limit.count_free_slots(now) - len(lost_launches), 0)
        if self._slot_limit.has_unknown_launches(inputs.previous_plan, now) or settings.mode != "running":
            launch_limit = 0
        occupied, full, failing = self._classify_reservations(inputs, usable_regions)
        usable_offerings -= occupied
        snapshot = Snapshot(
            now=now,
            wall_time=observer.get_wall_time(),
            replicas=replicas + lost_launches,
            demand=observer.estimator.demand,
            early_stream_count=observer.estimator.early_stream_count,
            events=[event for event in events if event.offering in self.offerings],
            unavailable_offerings=self.offerings_in_backoff | (self.offerings - usable_offerings),
            launch_limit=min(launch_limit, restrictions.launch_limit),
            is_paused=settings.mode != "running",
            cordoned_regions=settings.cordoned_regions,
            full_reservations=full,
            failing_reservations=failing,
            overflow=observer.overflow.get_overflow(),
            prices={
                key: price for feed in observer.price_feeds.values() for key, price in feed.prices.items()
            },
        )
        return snapshot, restrictions

    def _classify_reservations(
        self, inputs: PassInputs, usable_regions: set[str]
    ) -> tuple[set[Offering], set[Offering], set[Offering]]:
        """Return those without a free machine, Snapshot.full_reservations and .failing_reservations."""
        # The policy would not count a launch in an occupied offering.
        # A canary's replica leaves a reservation once the policy launches there, so it occupies none.
        occupants = [
            record
            for record in self._table.records.values()
            if record.offering.reservation_id
            and record.offering.region in usable_regions
            and record.state != "launching"
            and (record.revision not in inputs.unplanned_revisions or record.state not in ACTIVE_STATES)
        ]
        free_counts = count_free_reserved_slots(self._config, occupants)
        occupied = {offering for offering, count in free_counts.items() if count <= 0}
        if any(
            item.state not in ACTIVE_STATES and not self._observer.is_termination_overdue(item)
            for item in occupants
        ):
            return occupied, set(), set()
        offerings = (
            self._boot_failures.get_offering_streaks(inputs.launch_revision).keys()
            | self._launcher.refusals.times
        )
        failing = {item for item in free_counts if item in offerings and item.region in usable_regions}
        return occupied, occupied - failing, failing

    def _build_restrictions(self, inputs: PassInputs, available_offerings: set[Offering]) -> Restrictions:
        observer, records, revision = self._observer, self._table.records, inputs.launch_revision
        restrictions = self._boot_failures.get_restrictions(revision, available_offerings, records)
        self._launcher.add_restrictions(restrictions)
        failing_offerings = restrictions.closed_offerings | restrictions.probed_offerings
        self.suspect_offerings = list_suspect_offerings(observer, self.offerings, records, revision) | {
            item for item in self.offerings if item.region in inputs.assessment.flapping_regions
        }
        other_offerings = available_offerings - failing_offerings - self.suspect_offerings
        self.has_stable_zone = bool(other_offerings)
        restrict_suspect_offerings(
            observer, inputs.assessment, self.suspect_offerings, other_offerings, restrictions
        )
        close_probed_regions(self.offerings, records, restrictions)
        return restrictions

    def _update_backoff(
        self,
        replicas: list[Replica],
        available_offerings: set[Offering],
        restrictions: Restrictions,
        now: float,
    ) -> list[Replica]:
        """Also close the offerings whose clouds expect reclaims, and return the replicas that then count."""
        ready_counts = count_durable_replicas(item for item in replicas if item.state == "ready")
        is_below_floor = get_floor_deficit(self._config, ready_counts) > 0
        self.offerings_in_backoff = self._launcher.refusals.backoff.get_unavailable(now, is_below_floor)
        self.offerings_in_backoff |= restrictions.closed_offerings
        at_risk = {replica.offering for replica in replicas if replica.is_reclaim_likely}
        if is_below_floor and available_offerings <= (
            at_risk | restrictions.closed_offerings | restrictions.probed_offerings
        ):
            return replicas
        self.offerings_in_backoff |= at_risk
        # A load at risk keeps running uncounted, because its end would reopen its offering.
        return [item for item in replicas if item.state == "ready" or not item.is_reclaim_likely]

    def _list_replicas(
        self, inputs: PassInputs, restrictions: Restrictions, available_offerings: set[Offering]
    ) -> list[Replica]:
        revision = self._observer.revision
        is_rollout_suspended = revision != inputs.launch_revision
        replicas, outdated_replicas, self.unplanned_replicas = [], [], []
        for record in self._table.records.values():
            if (
                is_rollout_suspended
                and record.revision == revision
                and record.slot_id not in inputs.stable_slot_ids
            ):
                continue
            if (replica := self._build_replica(record, inputs, restrictions)) is None:
                continue
            if record.revision in inputs.unplanned_revisions:
                self.unplanned_replicas.append(replica)
                continue
            replicas.append(replica)
            if record.revision != revision and not is_rollout_suspended:
                outdated_replicas.append(replica)
                # A revision that has never served may not boot, so its successors do not wait for their turn.
                if record.revision != self._boot_failures.fallback_revision:
                    replica.needs_replacement |= has_never_loaded(record)
        ranks = self._rank_regions_for_replacement(available_offerings)
        # The order is stable, so the same replicas stay selected until they are retired.
        outdated_replicas.sort(
            key=lambda item: (item.state == "ready", ranks[item.offering.region], item.slot_id)
        )
        fleet_size = inputs.previous_plan.target_replicas if inputs.previous_plan else len(replicas)
        for replica in outdated_replicas[: max(1, math.ceil(ROLLOUT_SURGE_SHARE * fleet_size))]:
            replica.needs_replacement = True
        # The policy buys successors in this order.
        return sorted(replicas, key=lambda item: ranks[item.offering.region] if item.needs_replacement else 0)

    def _build_replica(
        self, record: SlotRecord, inputs: PassInputs, restrictions: Restrictions
    ) -> Replica | None:
        """Return None if the policy must not count the slot."""
        slot_id, offering, state = record.slot_id, record.offering, record.state
        if state == "draining" or state == "terminating" or slot_id in restrictions.probe_slot_ids:
            return None
        if offering.region not in (
            inputs.reachable_regions if state == "launching" else self._config.regions
        ):
            return None
        if state == "ready" and record.address is None:
            # Adopted from a listing. It prevents a second launch, but must not justify a retirement.
            state = "loading"
        replica = Replica(slot_id, offering, state, record.created_at, record.notice_deadline)
        if health := inputs.assessment.slots.get(slot_id):
            if not health.availability and not (health.may_finish_boot and restrictions.fails_everywhere):
                return None
            replica.capacity = health.availability or 1.0
            replica.is_reclaim_likely = bool(
                health.is_reporting and health.agent and health.agent.report.is_reclaim_likely
            )
        replica.needs_replacement = (
            offering.region in self._observer.mirror.settings.cordoned_regions
            or slot_id in inputs.slow_slot_ids
            or (replica.is_reclaim_likely and state == "ready")
        )
        if offering not in self.offerings:
            replica.offering, replica.needs_replacement = self._find_similar_offering(offering), True
        if agent := self._observer.registry.get_agent(record):
            configured_units = self._units_by_offering[replica.offering]
            replica.size_share = min(self._observer.get_capacity_units(agent.report) / configured_units, 1.0)
            replica.capacity *= replica.size_share
            if replica.offering.machine_type != offering.machine_type:
                replica.price_share = replica.size_share
        return replica

    def _find_similar_offering(self, offering: Offering) -> Offering:
        """Return one that the policy knows, for a zone, type or reservation that is no longer configured."""
        return min(
            (item for item in self.offerings if item.region == offering.region),
            key=lambda item: (
                bool(item.reservation_id),
                item.capacity_type != offering.capacity_type,
                item.machine_type != offering.machine_type,
                self._config.get_capacity_units(item.machine_type),
                item,
            ),
        )

    def _rank_regions_for_replacement(self, available_offerings: set[Offering]) -> dict[str, int]:
        """The floor may need a successor in the same region or cloud, so those that sell nothing go last."""
        regions, cordoned_regions = self._config.regions, self._observer.mirror.settings.cordoned_regions
        selling_regions = {offering.region for offering in available_offerings}
        selling_clouds = {regions[name].cloud for name in selling_regions}
        return {
            name: 0
            if name in selling_regions or name in cordoned_regions
            else 1
            if region.cloud in selling_clouds
            else 2
            for name, region in regions.items()
        }
