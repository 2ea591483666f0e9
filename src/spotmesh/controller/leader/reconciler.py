"""One pass of the leader: observe, call the policy, record. The launcher and the terminator then act."""

import math
from collections import Counter
from collections.abc import Sequence

from spotmesh.controller.actuation.launcher import Launcher
from spotmesh.controller.actuation.sweep import Sweeper
from spotmesh.controller.actuation.terminator import Terminator
from spotmesh.controller.health.boot_failures import BootFailures, Restrictions, has_never_loaded
from spotmesh.controller.health.monitor import FULL_FLEET_SILENCE_TIMEOUT_S, Assessment, HealthMonitor
from spotmesh.controller.health.retirement_gate import RetirementGate
from spotmesh.controller.health.verification import list_working_slots
from spotmesh.controller.observation.markets import LISTING_INTERVAL_S, MAX_LISTING_DELAY_S
from spotmesh.controller.observation.observer import Observer
from spotmesh.controller.observation.outages import OutageHistory
from spotmesh.controller.observation.unreachable_zones import LINK_TIMEOUT_S, format_zone
from spotmesh.controller.state.table import SlotTable
from spotmesh.policy.base import Launch, MarketEvent, Plan, Policy, Replica, Retire, Snapshot
from spotmesh.policy.planner import get_rollout_size
from spotmesh.policy.topology import list_offerings
from spotmesh.protocol.slots import Offering, SlotRecord

ROLLOUT_SURGE_SHARE = 0.25
"""The share of the fleet that a rollout replaces at a time, which bounds its cost and a bad revision's."""


class Reconciler:
    def __init__(
        self,
        observer: Observer,
        table: SlotTable,
        policy: Policy,
        events: list[MarketEvent],
        boot_failures: BootFailures,
        outages: OutageHistory,
        launcher: Launcher,
        terminator: Terminator,
        sweeper: Sweeper,
    ) -> None:
        self.plan: Plan | None = None
        self.is_store_unverified = False
        """The store was found empty, and no listing can have shown its last launches yet."""
        self.offerings_in_backoff: set[Offering] = set()
        self._observer = observer
        self._config = observer.config
        self._table = table
        self._policy = policy
        self._events = events
        self._boot_failures = boot_failures
        self._launch_revision = observer.revision
        self._launcher = launcher
        self._terminator = terminator
        self._sweeper = sweeper
        self._health = HealthMonitor(observer, outages)
        self._gate = RetirementGate(observer)
        table.records = {
            slot_id: observer.record_times.convert_times(record) for slot_id, record in table.records.items()
        }
        self._lost_slot_ids = observer.record_times.observations.keys() - table.records.keys()
        """Slots that the store had, and lost before this term."""
        self._offerings = set(list_offerings(self._config))

    def list_warnings(self) -> list[str]:
        return [
            *self._boot_failures.list_warnings(self._observer.revision, self._launch_revision),
            *self._launcher.list_warnings(self._observer.get_time()),
            *self._gate.warnings,
            *self._list_budget_warnings(),
            *list(self._terminator.errors.values())[:1],
        ]

    def _list_budget_warnings(self) -> list[str]:
        if self.plan is None or not self.plan.unaffordable_replicas:
            return []
        return [
            f"max_hourly_cost ({self._config.max_hourly_cost:g}) withholds "
            f"{self.plan.unaffordable_replicas:g} replicas of the target"
        ]

    def run_pass(self) -> None:
        now = self._observer.get_time()
        self._sweeper.apply_observations(now)
        self._close_unconfigured_slots(now)
        reachable_regions = {name for name, market in self._observer.markets.items() if market.is_reachable}
        assessment = self._health.assess_replicas(self._get_configured_records(), reachable_regions, now)
        for record in assessment.lost:
            self._sweeper.record_loss(record)
        for record, cause in assessment.failed_boots:
            self._boot_failures.record_failure(record, cause)
        for record in self._get_configured_records().values():
            if (
                record.state == "ready"
                and record.created_at >= self._observer.started_at
                and now - record.state_changed_at >= LINK_TIMEOUT_S
                and self._observer.may_block_routers(record)
                and self._observer.is_unreachable(record)
            ):
                self._boot_failures.record_failure(record, "no router can connect to it")
        for record, reason in dict(assessment.expired).items():
            self._terminator.terminate_slot(record, reason)
        for region in assessment.regions_to_list:
            self._observer.markets[region].request_listing()
        stable_slot_ids, verified_slot_ids = list_working_slots(
            self._observer, self._table.records, assessment.missing, now
        )
        self._boot_failures.record_successes(self._table.records, stable_slot_ids)
        is_teardown = self._observer.mirror.settings.mode == "teardown"
        for record in self._get_configured_records().values():
            if record.state == "draining":
                self._terminator.advance_drain(record, now)
            elif is_teardown and record.state in ("loading", "ready"):
                self._tear_down_slot(record, record.slot_id in assessment.missing, now)
        if is_teardown:
            self._events.clear()
            self._boot_failures.fallback_revision = None
            self.plan = Plan([], [], 0.0, 0)
        elif self._observer.has_inventory():
            self._launch_revision = self._boot_failures.choose_revision(
                self._observer.revision, self._table.records, stable_slot_ids, self._has_shortage(assessment)
            )
            snapshot, restrictions = self._build_snapshot(assessment, stable_slot_ids, reachable_regions, now)
            self._gate.track_demand(snapshot, self._table.records)
            self.plan = self._policy.plan(snapshot)
            self._launch_fallback_revision(snapshot, reachable_regions - assessment.silent_regions)
            self._apply_launches(self.plan.launches, snapshot, restrictions)
            failures = [Retire(slot_id, reason) for slot_id, reason in assessment.failing.items()]
            failures += self._list_unreachable_retirements(snapshot, self.plan)
            for retirement in self._gate.select_retirements(
                [*failures, *self.plan.retirements],
                self.plan,
                snapshot,
                self._table.records,
                verified_slot_ids,
            ):
                self._terminator.retire_slot(self._table.records[retirement.slot_id], retirement.reason)
            self._probe_failing_revision(snapshot)
            self._free_silent_slots(snapshot, self.plan, reachable_regions)
            self._free_slot_for_untried_region(snapshot, self.plan, reachable_regions)

    def _close_unconfigured_slots(self, now: float) -> None:
        """No market can confirm that such a machine is gone, so the operator does, with a cordon."""
        observer = self._observer
        regions = set(observer.mirror.settings.cordoned_regions) - self._config.regions.keys()
        for record in [item for item in self._table.records.values() if item.offering.region in regions]:
            agent = observer.registry.get_agent(record)
            reported_at = max(agent.reported_at if agent else 0.0, observer.get_observation_start())
            if now - reported_at >= FULL_FLEET_SILENCE_TIMEOUT_S:
                self._terminator.abandon_slot(
                    record, "its agent is silent, and its region is cordoned and unconfigured"
                )

    def _get_configured_records(self) -> dict[str, SlotRecord]:
        records, regions = self._table.records, self._config.regions
        return {slot_id: record for slot_id, record in records.items() if record.offering.region in regions}

    def _count_free_slots(self, now: float) -> int:
        """A silent machine in an unconfigured region takes no slot, because nothing could free that slot."""
        used_count = 0
        for record in self._table.records.values():
            if record.offering.region in self._config.regions:
                used_count += 1
            elif agent := self._observer.registry.get_agent(record):
                used_count += agent.is_reporting(now)
        return max(self._config.max_replicas - used_count, 0)

    def _tear_down_slot(self, record: SlotRecord, is_missing: bool, now: float) -> None:
        """Skip the drain only if the replica has no answer to finish. Wait while that is unknown."""
        agent = self._observer.registry.get_agent(record)
        has_answers = agent is not None and agent.report.stream_count > 0 and not agent.is_hung
        if record.state == "loading" or has_answers or (agent is not None and agent.is_ready(now)):
            self._terminator.retire_slot(record, "teardown")
        elif is_missing:
            self._terminator.terminate_slot(record, "teardown")

    def _build_snapshot(
        self, assessment: Assessment, stable_slot_ids: set[str], reachable_regions: set[str], now: float
    ) -> tuple[Snapshot, Restrictions]:
        settings, records = self._observer.mirror.settings, self._table.records
        usable_regions = reachable_regions.difference(settings.cordoned_regions)
        usable_offerings = {offering for offering in self._offerings if offering.region in usable_regions}
        usable_offerings -= self._launcher.get_unresolved_offerings(now).keys()
        # An offering that the policy never tries never refuses, and is no alternative to a failing one.
        available_offerings = {
            offering
            for offering in usable_offerings - self._launcher.refusals.times.keys()
            if self._policy.uses_spot or offering.capacity_type != "spot"
        }
        restrictions = self._boot_failures.get_restrictions(
            self._launch_revision, available_offerings, records
        )
        self._launcher.add_restrictions(restrictions)
        other_offerings = available_offerings - restrictions.closed_offerings - restrictions.probed_offerings
        self._restrict_disconnected_offerings(assessment, other_offerings, restrictions)
        other_offerings -= restrictions.closed_offerings
        replicas = self._list_replicas(
            assessment, stable_slot_ids, restrictions, reachable_regions, available_offerings
        )
        is_below_floor = not self._holds_floor(_count_durable_replicas(replicas))
        self.offerings_in_backoff = (
            self._launcher.refusals.backoff.get_unavailable(now, is_below_floor)
            | restrictions.closed_offerings
        )
        if not is_below_floor or other_offerings - assessment.offerings_at_risk:
            self.offerings_in_backoff |= assessment.offerings_at_risk
            # Such a load is not cancelled, because that would reopen its offering for the next successor.
            replicas = [item for item in replicas if item.state == "ready" or not item.is_reclaim_likely]
        events = [event for event in self._events if event.offering in self._offerings]
        self._events.clear()
        lost_launches = self._list_lost_launches()
        replicas += lost_launches
        launch_limit = min(
            max(self._count_free_slots(now) - len(lost_launches), 0), restrictions.launch_limit
        )
        if self._has_unknown_launches_near_limit(now):
            launch_limit = 0
        snapshot = Snapshot(
            now=now,
            replicas=replicas,
            demand=self._observer.estimator.demand,
            early_stream_count=self._observer.estimator.early_stream_count,
            events=events,
            unavailable_offerings=self.offerings_in_backoff | (self._offerings - usable_offerings),
            launch_limit=launch_limit if settings.mode == "running" else 0,
            is_paused=settings.mode != "running",
            cordoned_regions=settings.cordoned_regions,
            overflow=self._observer.overflow.get_overflow(),
            prices={
                key: price
                for feed in self._observer.price_feeds.values()
                for key, price in feed.prices.items()
            },
        )
        return snapshot, restrictions

    def _restrict_disconnected_offerings(
        self, assessment: Assessment, available_offerings: set[Offering], restrictions: Restrictions
    ) -> None:
        """Avoid those that were lately cut off while others sell. Probe a region that the floor needs."""
        zones, probed_regions = self._observer.unreachable_zones, set(assessment.silent_regions)
        suspects = self._list_suspect_offerings()
        suspects.update(item for item in self._offerings if item.region in assessment.flapping_regions)
        restrictions.closed_offerings.update(filter(zones.is_unreachable, suspects))
        other_counts = Counter(offering.region for offering in available_offerings - suspects)
        restrictions.has_stable_offering = bool(other_counts)
        # The policy does not count a flapping zone's replicas, so it would keep launching in their region.
        flapping_regions = {
            record.offering.region
            for record in self._table.records.values()
            if record.state == "ready"
            and record.notice_deadline is None
            and record.slot_id not in assessment.missing
            and zones.is_unusable(record.offering)
            and not self._observer.is_unreachable(record)
        }
        for offering in suspects if other_counts else ():
            if (
                offering.region in other_counts
                or offering.region in flapping_regions
                or not self._get_region_deficit(other_counts)
            ):
                restrictions.closed_offerings.add(offering)
            else:
                probed_regions.add(offering.region)
        if other_counts.keys() - probed_regions:
            self._restrict_silent_regions(probed_regions, restrictions)

    def _list_suspect_offerings(self) -> set[Offering]:
        """Omit the zones in which routers have dialed only other revisions, which they reach nowhere."""
        revisions = self._observer.unreachable_replicas.unlinked_revisions - {self._launch_revision}
        records = [record for record in self._table.records.values() if record.state == "ready"]
        untried_zones = {format_zone(item.offering) for item in records if item.revision in revisions}
        untried_zones -= {format_zone(item.offering) for item in records if item.revision not in revisions}
        suspects = filter(self._observer.unreachable_zones.is_suspect, self._offerings)
        return {offering for offering in suspects if format_zone(offering) not in untried_zones}

    def _restrict_silent_regions(self, regions: set[str], restrictions: Restrictions) -> None:
        """Allow each region one uncounted launch, until an agent's report shows that it is not cut off."""
        for region in regions:
            offerings = {offering for offering in self._offerings if offering.region == region}
            restrictions.probed_regions.add(region)
            for record in self._table.records.values():
                if record.offering.region == region and has_never_loaded(record):
                    restrictions.probe_slot_ids.add(record.slot_id)
                    restrictions.closed_offerings |= offerings

    def _has_unknown_launches_near_limit(self, now: float) -> bool:
        """Whether the store may have lost launches from before this process that max_replicas cannot absorb.

        They are at most what the fleet lacks of its target, and a listing soon shows them. A new service's
        store cannot be told from one that has lost every record, so a new service waits too.
        """
        visible_at = self._observer.started_at + MAX_LISTING_DELAY_S
        if now >= visible_at + LISTING_INTERVAL_S or all(
            market.has_complete_listing and market.listing and market.listing.requested_at >= visible_at
            for market in self._observer.markets.values()
        ):
            self.is_store_unverified = False
            return False
        if not (self.is_store_unverified or self._sweeper.has_found_lost_record):
            return False
        if self.plan is None:
            return True
        return 2 * (self.plan.target_replicas - len(self._table.records)) > self._count_free_slots(now)

    def _list_lost_launches(self) -> list[Replica]:
        """Return the launches that the store lost, and that no listing can have shown yet."""
        observations = self._observer.record_times.observations
        self._lost_slot_ids = {
            key for key in self._lost_slot_ids if key in observations and key not in self._table.records
        }
        replicas = []
        for slot_id in sorted(self._lost_slot_ids):
            record, observed_at, _ = observations[slot_id]
            if record.offering in self._offerings and has_never_loaded(record):
                listing = self._observer.markets[record.offering.region].listing
                if listing is None or listing.requested_at <= observed_at + MAX_LISTING_DELAY_S:
                    replicas.append(Replica(slot_id, record.offering, "launching", observed_at))
        return replicas

    def _list_replicas(
        self,
        assessment: Assessment,
        stable_slot_ids: set[str],
        restrictions: Restrictions,
        reachable_regions: set[str],
        available_offerings: set[Offering],
    ) -> list[Replica]:
        cordoned_regions, revision = self._observer.mirror.settings.cordoned_regions, self._observer.revision
        is_rollout_suspended = revision != self._launch_revision
        uncounted_ids = assessment.missing | restrictions.probe_slot_ids
        if restrictions.fails_everywhere:
            uncounted_ids -= assessment.restarting
        is_excluded = (
            self._observer.is_unusable if restrictions.has_stable_offering else self._observer.is_unreachable
        )
        replicas, outdated_replicas = [], []
        for record in self._table.records.values():
            offering, state = record.offering, record.state
            if state == "draining" or state == "terminating" or record.slot_id in uncounted_ids:
                continue
            if state == "ready" and is_excluded(record) and not self._is_awaiting_link(record):
                continue
            if is_rollout_suspended and record.revision == revision and record.slot_id not in stable_slot_ids:
                continue
            if state == "ready" and record.address is None:
                # Adopted from a listing. It prevents a second launch, but must not justify a retirement.
                state = "loading"
            if state == "launching" and offering.region not in reachable_regions:
                continue
            needs_replacement = offering.region in cordoned_regions or record.slot_id in assessment.replaced
            if offering not in self._offerings:
                if offering.region not in self._config.regions:
                    continue
                offering, needs_replacement = self._find_similar_offering(offering), True
            replica = Replica(record.slot_id, offering, state, record.created_at, record.notice_deadline)
            replica.needs_replacement = needs_replacement
            replica.is_reclaim_likely = record.slot_id in assessment.at_risk
            replica.capacity = assessment.capacities.get(record.slot_id, 1.0)
            replicas.append(replica)
            if record.revision != revision and not is_rollout_suspended:
                outdated_replicas.append(replica)
                # A revision that has never served may not boot, so its successors do not wait for their turn.
                if state != "ready" and record.revision != self._boot_failures.fallback_revision:
                    replica.needs_replacement |= has_never_loaded(record)
        ranks = self._rank_regions_for_replacement(available_offerings)
        # The order is stable, so the same replicas stay selected until they are retired.
        outdated_replicas.sort(
            key=lambda item: (item.state == "ready", ranks[item.offering.region], item.slot_id)
        )
        fleet_size = self.plan.target_replicas if self.plan else len(replicas)
        for replica in outdated_replicas[: max(1, math.ceil(ROLLOUT_SURGE_SHARE * fleet_size))]:
            replica.needs_replacement = True
        # The policy buys successors in this order.
        return sorted(replicas, key=lambda item: ranks[item.offering.region] if item.needs_replacement else 0)

    def _find_similar_offering(self, offering: Offering) -> Offering:
        """Return one that the policy knows, for a zone, type or reservation that is no longer configured."""
        return min(
            (item for item in self._offerings if item.region == offering.region),
            key=lambda item: (
                bool(item.reservation_id),
                item.capacity_type != offering.capacity_type,
                item.machine_type != offering.machine_type,
                self._config.get_capacity_units(item.machine_type),
                item,
            ),
        )

    def _is_awaiting_link(self, record: SlotRecord) -> bool:
        """Whether a replica is newly ready, and another revision may be why its zone is unreachable."""
        is_new = self._observer.get_time() - record.state_changed_at < LINK_TIMEOUT_S
        return is_new and bool(self._observer.unreachable_replicas.unlinked_revisions - {record.revision})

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

    def _apply_launches(self, launches: list[Launch], snapshot: Snapshot, restrictions: Restrictions) -> None:
        remaining_count = min(snapshot.launch_limit, self._count_free_slots(snapshot.now))
        closed_offerings = set(snapshot.unavailable_offerings)
        for launch in launches:
            offering, count = launch.offering, min(launch.count, remaining_count)
            if count <= 0 or offering in closed_offerings:
                continue
            if offering.region in restrictions.probed_regions:
                closed_offerings.update(item for item in self._offerings if item.region == offering.region)
                count = 1
            elif offering in restrictions.probed_offerings:
                closed_offerings.add(offering)
                count = 1
            remaining_count -= count
            self._launcher.launch_replicas(Launch(offering, count, launch.reason), self._launch_revision)

    def _launch_fallback_revision(self, snapshot: Snapshot, reachable_regions: set[str]) -> None:
        """Restore a region that the floor lacks, and in which the rollout's revision does not boot."""
        revision, counts = self._boot_failures.fallback_revision, _count_held_replicas(snapshot)
        if revision is None or not snapshot.launch_limit or not self._get_region_deficit(counts):
            return
        regions = reachable_regions.difference(counts, self._observer.mirror.settings.cordoned_regions)
        # The snapshot omits probes and failed slots, so it may not show this method's own launches.
        regions -= {
            record.offering.region
            for record in self._table.records.values()
            if record.revision == revision and has_never_loaded(record)
        }
        closed_offerings = self._launcher.refusals.backoff.get_unavailable(snapshot.now, is_below_floor=True)
        for offering in self._boot_failures.list_fallback_offerings(self._launch_revision):
            if offering.region in regions and offering in self._offerings - closed_offerings:
                reason = f"floor: revision {self._launch_revision} does not boot in {offering.region}"
                self._launcher.launch_replicas(Launch(offering, 1, reason), revision)
                return

    def _free_silent_slots(self, snapshot: Snapshot, plan: Plan, reachable_regions: set[str]) -> None:
        closing_count = sum(
            record.state == "terminating" and record.offering.region in reachable_regions
            for record in self._table.records.values()
        )
        floor_deficit, target_deficit = self._count_missing_slots(snapshot, plan)
        for record in self._health.select_silent_slots(
            floor_deficit - closing_count, target_deficit - closing_count, snapshot.now
        ):
            self._terminator.terminate_slot(record, "its agent is silent, and its successor needs the slot")

    def _list_unreachable_retirements(self, snapshot: Snapshot, plan: Plan) -> list[Retire]:
        """Replicas that no router reaches wait for the partition to end, unless they block a change."""
        records, zones = self._get_configured_records().values(), self._observer.unreachable_zones
        slot_count = max(self._count_missing_slots(snapshot, plan))
        slot_count -= sum(record.state in ("draining", "terminating") for record in records)
        # Nothing suggests that the fault of a single replica will end, so it waits only for its successor.
        replica_timeout_s = self._config.silent_replica_timeout_s + self._config.max_load_time_s
        needed_count = min(math.ceil(plan.needed_machines), get_rollout_size(self._config))
        counts = _count_durable_replicas(snapshot.replicas)
        has_successors = counts.total() >= max(needed_count, self._config.min_ready_replicas)
        retirements = []
        for record in records:
            offering = record.offering
            if record.state != "ready" or not self._observer.is_unusable(record):
                continue
            is_outdated = (
                offering.region in snapshot.cordoned_regions or record.revision != self._launch_revision
            )
            duration_s = self._observer.unreachable_replicas.durations_s.get(record.slot_id, 0.0)
            if max(duration_s, zones.get_outage_duration(offering)) >= FULL_FLEET_SILENCE_TIMEOUT_S:
                if slot_count > 0 or (is_outdated and has_successors) or duration_s >= replica_timeout_s:
                    reason = "no router reaches it" if duration_s else "no router reaches its zone"
                    retirements.append(Retire(record.slot_id, reason))
                    slot_count -= 1
            elif is_outdated and zones.is_unusable(offering) and not zones.is_unreachable(offering):
                retirements.append(Retire(record.slot_id, "needs replacement, and its zone's network flaps"))
        return retirements

    def _free_slot_for_untried_region(
        self, snapshot: Snapshot, plan: Plan, reachable_regions: set[str]
    ) -> None:
        """Move one replica of a full fleet that no router reaches. It serves nobody, so it needs no drain.

        The routers themselves may be at fault, so this waits as long as for a silent replica.
        """
        records, zones = self._get_configured_records().values(), self._observer.unreachable_zones
        if not all(item.state == "ready" and zones.is_unreachable(item.offering) for item in records):
            return
        counts = Counter(record.offering.region for record in records)
        candidates = [
            record
            for record in records
            if record.offering.region in reachable_regions
            and zones.get_unreachable_duration(record.offering) >= self._config.silent_replica_timeout_s
        ]
        untried_offerings = self._offerings - snapshot.unavailable_offerings - self._list_suspect_offerings()
        if candidates and untried_offerings and max(self._count_missing_slots(snapshot, plan)) > 0:
            record = max(candidates, key=lambda item: counts[item.offering.region])
            self._terminator.terminate_slot(
                record, "no router reaches any replica, and another zone or revision is untried"
            )

    def _count_missing_slots(self, snapshot: Snapshot, plan: Plan) -> tuple[int, int]:
        """Return how many slots max_replicas withholds from the floor, and from the target."""
        if snapshot.is_paused or snapshot.launch_limit or self._count_free_slots(snapshot.now):
            return 0, 0
        counts = _count_held_replicas(snapshot)
        floor_deficit = max(
            self._config.min_ready_replicas - counts.total(), self._get_region_deficit(counts)
        )
        outdated_count = sum(
            replica.needs_replacement and replica.notice_deadline is None for replica in snapshot.replicas
        )
        return floor_deficit, plan.target_replicas - counts.total() + outdated_count

    def _probe_failing_revision(self, snapshot: Snapshot) -> None:
        """Keep trying a suspended rollout's revision, one machine at a time."""
        revision, records = self._observer.revision, self._table.records
        if (
            revision != self._launch_revision
            and snapshot.launch_limit
            and self._count_free_slots(snapshot.now)
        ):
            offerings = self._offerings - snapshot.unavailable_offerings
            if offering := self._boot_failures.choose_probe_offering(revision, offerings, records):
                reason = f"tests whether revision {revision} becomes ready"
                self._launcher.launch_replicas(Launch(offering, 1, reason), revision)

    def _has_shortage(self, assessment: Assessment) -> bool:
        """Whether the floor, its reserve or the demand lacks more replicas than a rollout itself gives up."""
        config, max_count = self._config, get_rollout_size(self._config)
        counts = Counter(
            config.regions[record.offering.region].cloud
            for slot_id, record in self._get_configured_records().items()
            if record.state == "ready"
            and record.notice_deadline is None
            and slot_id not in assessment.missing
            and not self._observer.is_unusable(record)
        )
        needed_count = self.plan.needed_machines if self.plan else 0
        cordoned_regions = self._observer.mirror.settings.cordoned_regions
        clouds = {name: item.cloud for name, item in config.regions.items() if name not in cordoned_regions}
        offerings = self._boot_failures.list_fallback_offerings(self._observer.revision)
        failing_clouds = {clouds[item.region] for item in offerings if item.region in clouds}
        # The fallback can add to the reserve for a cloud's loss only in another cloud.
        for cloud in set(clouds.values()):
            if failing_clouds - {cloud}:
                needed_count = max(needed_count, config.min_ready_replicas + counts[cloud])
        return counts.total() < max(min(needed_count, max_count), config.min_ready_replicas)

    def _holds_floor(self, ready_counts: Counter[str]) -> bool:
        return ready_counts.total() >= self._config.min_ready_replicas and not self._get_region_deficit(
            ready_counts
        )

    def _get_region_deficit(self, counts: Counter[str]) -> int:
        return max(min(self._config.min_regions, self._config.min_ready_replicas) - len(counts), 0)


def _count_held_replicas(snapshot: Snapshot) -> Counter[str]:
    """Count, by region, the replicas in any state that are not under notice."""
    return Counter(
        replica.offering.region for replica in snapshot.replicas if replica.notice_deadline is None
    )


def _count_durable_replicas(replicas: Sequence[Replica]) -> Counter[str]:
    """Count, by region, the replicas that are ready and not under notice."""
    return Counter(
        replica.offering.region
        for replica in replicas
        if replica.state == "ready" and replica.notice_deadline is None
    )
