"""Decides which replicas no longer count, and which must be terminated. No I/O.

A replica counts only while it can generate, and its successor is bought within seconds: a needless successor
costs a few minutes of one machine. A needless termination spreads an outage, so it waits for stronger
evidence and is rate-limited. Load is never evidence: a busy replica reports a speed near 1.
"""

import math
from collections import Counter, defaultdict
from collections.abc import Mapping, Set
from dataclasses import dataclass, field

from spotmesh.controller.health.boot_failures import has_never_loaded
from spotmesh.controller.health.verification import PROVING_DURATION_S
from spotmesh.controller.observation.agents import (
    HUNG_SHARE_SMOOTHING_S,
    REPORT_TIMEOUT_S,
    STABLE_UPTIME_S,
    Agent,
)
from spotmesh.controller.observation.markets import MAX_LISTING_DELAY_S, Listing
from spotmesh.controller.observation.observer import Observer
from spotmesh.controller.observation.outages import OutageHistory
from spotmesh.protocol.slots import Offering, SlotRecord

REDIAL_TIMEOUT_S = 1.75
"""A live agent whose link closed dials again within 1.5 s."""
LOSS_TIMEOUT_S = 5.0
"""A replica that has been silent, hung or restarting its engine for this long gets a successor."""
RECONNECT_GRACE_S = 20.0
"""The same, while the silence may be this controller's own fault."""
UNSTABLE_LINK_TIMEOUT_S = 40.0
"""The same, within UNSTABLE_LINK_RETENTION_S of a loss, while routers may still reach the replica."""
UNSTABLE_LINK_RETENTION_S = 30.0
HANG_RECOVERY_S = 15.0
"""A replica that got a successor after a hang counts again once it has generated for this long."""
LONG_HANG_RECOVERY_S = HANG_RECOVERY_S + LOSS_TIMEOUT_S
"""In a full fleet, it also counts again after this long without a hang that lasts LOSS_TIMEOUT_S."""
MIN_REPORTING_SHARE = 0.25
"""With fewer agents reporting, silence more likely shows a fault of this controller."""
ISOLATED_SILENCE_TIMEOUT_S = 3600.0
"""Applies when no agent of the region reports, so that this controller may be the one that is cut off."""
SILENT_REGION_RETENTION_S = 300.0
"""A region stays silent for this long after its last silent replica ended, unless an agent reports."""
MIN_UNLISTED_AGE_S = 300.0
"""A listing that omits an older machine is not merely lagging."""
MIN_RECOVERY_TIMEOUT_S = 90.0
FULL_FLEET_RECOVERY_TIMEOUT_S = 15.0
"""Applies at max_replicas, where a hung replica occupies its successor's slot."""
FULL_FLEET_SILENCE_TIMEOUT_S = 45.0
"""The same for a silent replica that no router reaches. The floor must return in a load time plus 60 s."""
MAX_ENGINE_FAILURES = 3
SLOW_SPEED_SHARE = 0.75
"""Of the upper quartile of its machine type, so that a rated speed that no replica reaches replaces none."""
TERMINATION_SHARE = 0.1
TERMINATION_PERIOD_S = 60.0
MIN_TERMINATION_BURST = 2


@dataclass(slots=True)
class Assessment:
    missing: set[str] = field(default_factory=set)
    """Slots that the policy must not count, although their machines may still run."""
    restarting: set[str] = field(default_factory=set)
    """Missing slots whose engines failed at their start, and may yet be ready in time."""
    replaced: set[str] = field(default_factory=set)
    """Slots that serve until a successor is ready."""
    at_risk: set[str] = field(default_factory=set)
    """Loading or replaced slots that their cloud expects to reclaim."""
    failing: dict[str, str] = field(default_factory=dict)
    """Missing slots that keep failing, with the reason. They are retired once the fleet can spare them."""
    capacities: dict[str, float] = field(default_factory=dict)
    """By slot, the share of its rated load that it can serve. The default is 1."""
    lost: list[SlotRecord] = field(default_factory=list)
    """Missing slots whose agents' processes have ended."""
    silence_timed_out: list[SlotRecord] = field(default_factory=list)
    """Missing slots that have been silent for FULL_FLEET_SILENCE_TIMEOUT_S, in one outage or several."""
    failed_boots: list[tuple[SlotRecord, str]] = field(default_factory=list)
    """Missing slots that never served, each with the cause."""
    expired: list[tuple[SlotRecord, str]] = field(default_factory=list)
    """Slots to terminate, each with the reason."""
    offerings_at_risk: set[Offering] = field(default_factory=set)
    """Where a replica is being replaced because its cloud expects to reclaim it."""
    silent_regions: set[str] = field(default_factory=set)
    """Where replicas fell silent without a known cause, and no agent reports. They may be cut off."""
    flapping_regions: set[str] = field(default_factory=set)
    """Where all replicas recently fell silent for a second time. Reports do not end this."""
    regions_to_list: dict[str, None] = field(default_factory=dict)
    """Where a listing may confirm that a machine is gone."""


def _compute_typical_working_share(agents: list[Agent]) -> float:
    """Return the upper quartile, so that brief hangs which all engines share replace none."""
    shares = sorted(1 - item.hung_share for item in agents)
    return shares[len(shares) * 3 // 4] if shares else 0.0


class HealthMonitor:
    def __init__(self, observer: Observer, outages: OutageHistory) -> None:
        self._recovery_timeout_s = max(MIN_RECOVERY_TIMEOUT_S, observer.config.max_load_time_s)
        """A hung or slow replica is kept while it may still recover before its successor is ready."""
        self._observer = observer
        self._previous = Assessment()
        self._reporting_since: dict[str, float] = {}
        """Per region, since when at least one of its agents has been reporting."""
        self._reachable_since: dict[str, float] = {}
        """Per region, since when its API has been reachable."""
        self._region_silent_at: dict[str, float] = {}
        self._slow_since: dict[str, float] = {}
        self._hung_since: dict[str, float] = {}
        """For the slots that have a successor because of a hang."""
        self._long_hang_at: dict[str, float] = {}
        """When each slot had last been hung for LOSS_TIMEOUT_S without a break, within STABLE_UPTIME_S."""
        self._repeated_hang_ids: set[str] = set()
        """Those of these slots that had two such hangs while most peers had none. They are replaced."""
        self._lost_at: dict[str, float] = {}
        """For the slots that were missing because of silence, when each was last silent."""
        self._outages = outages
        self._unlisted_since: dict[str, float] = {}
        self._listed_ids: dict[str, tuple[Listing, set[str | None]]] = {}
        self._token_count = 0.0
        self._refilled_at = observer.get_time() - TERMINATION_PERIOD_S

    def assess_replicas(
        self, records: Mapping[str, SlotRecord], reachable_regions: Set[str], now: float
    ) -> Assessment:
        """`records` are those of the configured regions."""
        assessment, reporting_counts = Assessment(), Counter[str]()
        self._outages.remove_expired(now)
        silent: list[tuple[SlotRecord, Agent | None]] = []
        suspects: list[tuple[SlotRecord, Agent]] = []
        for record in records.values():
            if record.state != "loading" and record.state != "ready":
                continue
            agent = self._observer.registry.get_agent(record)
            if agent is None or not agent.is_reporting(now):
                silent.append((record, agent))
                continue
            reporting_counts[record.offering.region] += 1
            flapped_at = self._outages.flapping_regions.get(record.offering.region, -math.inf)
            if self._outages.is_flapping(record.slot_id) or record.created_at <= flapped_at:
                assessment.missing.add(record.slot_id)
                if self._should_retire_flapping_replica(record):
                    assessment.failing[record.slot_id] = "its network keeps failing"
            if (
                record.state != "ready"
                or agent.is_hung
                or agent.failure_count
                or record.slot_id in self._hung_since
                or record.slot_id in self._repeated_hang_ids
                or agent.capacity < 1
                or agent.report.is_reclaim_likely
            ):
                suspects.append((record, agent))
        self._reporting_since = {name: self._reporting_since.get(name, now) for name in reporting_counts}
        self._reachable_since = {name: self._reachable_since.get(name, now) for name in reachable_regions}
        self._refill_tokens(reporting_counts.total() + len(silent), now)
        is_fleet_full = len(records) >= self._observer.config.max_replicas
        self._assess_silent_replicas(silent, reporting_counts.total(), is_fleet_full, assessment, now)
        self._region_silent_at = {
            name: time
            for name, time in self._region_silent_at.items()
            if name not in reporting_counts and now - time < SILENT_REGION_RETENTION_S
        }
        assessment.silent_regions.update(self._region_silent_at)
        assessment.flapping_regions.update(self._outages.flapping_regions)
        hung_since, self._hung_since = self._hung_since, {}
        self._long_hang_at = {key: at for key, at in self._long_hang_at.items() if now - at < STABLE_UPTIME_S}
        self._repeated_hang_ids &= self._long_hang_at.keys()
        peers = self._list_established_agents(now) if suspects else []
        min_working_share = SLOW_SPEED_SHARE * _compute_typical_working_share(peers)
        # Long hangs at different times make hung_share too noisy to compare.
        are_long_hangs_shared = (
            self._count_long_hangs(peers, now - LONG_HANG_RECOVERY_S) > len(peers) * 3 // 4
        )
        are_long_hangs_rare = 0 < 2 * self._count_long_hangs(peers, now - STABLE_UPTIME_S) <= len(peers)
        do_new_engines_work = self._is_newest_peer_free_of_hangs(peers, records)
        serving = []
        for record, agent in suspects:
            is_recovering = record.slot_id in hung_since and now - agent.hung_at < HANG_RECOVERY_S
            is_below_peers = 1 - agent.hung_share < min_working_share
            is_failing = now - agent.working_at >= LOSS_TIMEOUT_S or is_below_peers
            if agent.failure_count:
                self._assess_engine_failures(record, agent, is_fleet_full, assessment, now)
            if record.state == "loading":
                self._assess_load(record, agent, is_fleet_full, assessment, now)
                if agent.report.is_reclaim_likely:
                    assessment.at_risk.add(record.slot_id)
                    assessment.offerings_at_risk.add(record.offering)
            elif is_recovering or (agent.is_hung and is_failing):
                self._hung_since[record.slot_id] = hung_since.get(record.slot_id, agent.working_at)
                if now - agent.working_at >= LOSS_TIMEOUT_S:
                    # A full fleet would drain it before its successor starts, which costs more than a hang.
                    self._record_long_hang(
                        record.slot_id, agent, are_long_hangs_rare and not is_fleet_full, now
                    )
                is_typical = are_long_hangs_shared or not is_below_peers
                if do_new_engines_work and self._has_recurring_long_hangs(record.slot_id):
                    is_typical = False
                self._assess_hang(record, agent, is_fleet_full, is_typical, assessment, now)
            elif agent.is_ready(now) and record.slot_id not in assessment.missing:
                serving.append((record, agent))
        self._assess_serving_replicas(serving, assessment, now)
        self._previous = assessment
        return assessment

    def _list_established_agents(self, now: float) -> list[Agent]:
        """Omit a new replica, which has had no time to hang."""
        return [
            item
            for item in self._observer.registry.agents.values()
            if item.report.state == "ready"
            and item.is_reporting(now)
            and now - item.state_since >= 2 * HUNG_SHARE_SMOOTHING_S
        ]

    def _is_newest_peer_free_of_hangs(self, peers: list[Agent], records: Mapping[str, SlotRecord]) -> bool:
        """That shows that successors do better, however many older engines hang."""
        slot_ids = records.keys() & {item.report.identity.slot_id for item in peers}
        newest_id = max(slot_ids, key=lambda key: (records[key].created_at, key), default=None)
        return newest_id is not None and newest_id not in self._long_hang_at

    def _has_recurring_long_hangs(self, slot_id: str) -> bool:
        """Whether they have continued for so long that a peer with the same fault would have had one."""
        duration_s = self._long_hang_at.get(slot_id, -math.inf) - self._hung_since[slot_id]
        return duration_s >= 2 * LONG_HANG_RECOVERY_S

    def _count_long_hangs(self, agents: list[Agent], start_time: float) -> int:
        """Return how many of `agents` have had a long hang since `start_time`."""
        return sum(
            self._long_hang_at.get(item.report.identity.slot_id, -math.inf) > start_time for item in agents
        )

    def _record_long_hang(self, slot_id: str, agent: Agent, is_replaceable: bool, now: float) -> None:
        is_repeated = self._long_hang_at.get(slot_id, math.inf) < agent.working_at
        if is_repeated and is_replaceable and slot_id not in self._repeated_hang_ids and self._take_token():
            self._repeated_hang_ids.add(slot_id)
        self._long_hang_at[slot_id] = now

    def select_silent_slots(self, floor_deficit: int, target_deficit: int, now: float) -> list[SlotRecord]:
        """Return the silent slots that a fleet at max_replicas needs. The floor's are not rate-limited."""
        if not self._previous.silence_timed_out or self._can_silent_replicas_serve(now):
            return []
        return [
            record
            for index, record in enumerate(self._previous.silence_timed_out)
            if index < floor_deficit or (index < target_deficit and self._take_token())
        ]

    def _do_routers_confirm_silence(self, now: float) -> bool:
        """Whether routers report, and reach no more replicas than this controller hears."""
        routers, agents = self._observer.routers, self._observer.registry.agents.values()
        heard_count = sum(agent.is_ready(now) for agent in agents)
        return bool(routers.list_latest_reports(now)) and routers.count_reached_replicas(now) <= heard_count

    def _can_silent_replicas_serve(self, now: float) -> bool:
        """A machine that this controller cannot hear may serve a router, or one that is cut off with it."""
        names = {report.router_name for report in self._observer.routers.list_latest_reports(now)}
        return not self._do_routers_confirm_silence(now) or any(
            name not in names and router.region not in self._reporting_since
            for name, router in self._observer.config.routers.items()
        )

    def _is_outdated(self, record: SlotRecord) -> bool:
        cordoned_regions = self._observer.mirror.settings.cordoned_regions
        return record.revision != self._observer.revision or record.offering.region in cordoned_regions

    def _should_retire_flapping_replica(self, record: SlotRecord) -> bool:
        """One that shares its region with a router may be all that serves its clients during an outage."""
        observer, region = self._observer, record.offering.region
        if self._is_outdated(record):
            return True
        return self._outages.get_total_duration(record.slot_id) >= FULL_FLEET_SILENCE_TIMEOUT_S and all(
            router.region != region for router in observer.config.routers.values()
        )

    def _assess_silent_replicas(
        self,
        silent: list[tuple[SlotRecord, Agent | None]],
        reporting_count: int,
        is_fleet_full: bool,
        assessment: Assessment,
        now: float,
    ) -> None:
        observer, observed_since = self._observer, self._observer.get_observation_start()
        expected_count = reporting_count + sum(
            (agent is not None or record.state == "ready") and record.slot_id not in self._previous.missing
            for record, agent in silent
        )
        min_count = MIN_REPORTING_SHARE * expected_count
        is_minority = reporting_count < int(min_count)
        is_cut_off = is_minority and observer.routers.count_reached_replicas(now) >= min_count
        # After a start or a stall of this controller, agents open their links over several seconds.
        is_settled = now - max(observer.registry.reconnected_at, observed_since) >= REPORT_TIMEOUT_S
        # Unless other agents report meanwhile, the fault may be at the site of the controllers and routers.
        has_other_reports = any(now - time >= LOSS_TIMEOUT_S for time in self._reporting_since.values())
        is_outage = bool(silent) and has_other_reports and self._do_routers_confirm_silence(now)
        unlisted_since, self._unlisted_since = self._unlisted_since, {}
        self._lost_at = {
            slot_id: time for slot_id, time in self._lost_at.items() if now - time < UNSTABLE_LINK_RETENTION_S
        }
        for record, agent in silent:
            reported_at = agent.reported_at if agent else record.state_changed_at
            silence_s = now - max(observed_since, reported_at)
            is_unlisted = self._track_absence(record, unlisted_since, now)
            if record.offering.region in self._reachable_since and (
                reason := self._get_silence_expiry_reason(record, silence_s, is_unlisted, now)
            ):
                assessment.expired.append((record, reason))
                continue
            if record.state == "loading":
                # It may have finished loading while this process could not hear its agent.
                if silence_s >= RECONNECT_GRACE_S:
                    self._assess_load(record, None, is_fleet_full, assessment, now)
                is_expired = bool(assessment.expired) and assessment.expired[-1][0] is record
                if is_expired or (agent is None and has_never_loaded(record)):
                    continue
            if agent is not None and silence_s < MIN_RECOVERY_TIMEOUT_S:
                assessment.regions_to_list[record.offering.region] = None
            assessment.capacities[record.slot_id] = agent.capacity if agent else 1.0
            closed_at = agent.closed_by_peer_at if agent else None
            has_exited = closed_at is not None and now - max(closed_at, observed_since) >= REDIAL_TIMEOUT_S
            is_confirmed = has_exited or record.offering.region in observer.region_losses.regions
            is_lost = silence_s >= RECONNECT_GRACE_S or (
                is_settled and not is_minority and (is_confirmed or silence_s >= LOSS_TIMEOUT_S)
            )
            if is_lost and is_outage and agent is not None and not is_cut_off:
                self._outages.record_outage(record.slot_id, reported_at, silence_s, now)
                region = record.offering.region
                if self._outages.is_flapping(record.slot_id) and region not in self._reporting_since:
                    self._outages.flapping_regions[region] = now
            elif record.slot_id in self._lost_at:
                is_lost, self._lost_at[record.slot_id] = silence_s >= UNSTABLE_LINK_TIMEOUT_S, now
            if (is_lost and not is_cut_off) or record.slot_id in self._previous.missing:
                self._lost_at[record.slot_id] = now
                assessment.missing.add(record.slot_id)
                if has_exited:
                    assessment.lost.append(record)
                elif agent is not None and record.notice_deadline is None:
                    self._region_silent_at[record.offering.region] = now
                reachable_s = now - self._reachable_since.get(record.offering.region, now)
                outage_s = max(silence_s, self._outages.get_total_duration(record.slot_id))
                if min(outage_s, reachable_s) >= FULL_FLEET_SILENCE_TIMEOUT_S:
                    assessment.silence_timed_out.append(record)

    def _track_absence(self, record: SlotRecord, unlisted_since: Mapping[str, float], now: float) -> bool:
        """Return whether every complete listing of the last MAX_LISTING_DELAY_S has omitted the machine."""
        region = record.offering.region
        listing = self._observer.markets[region].listing if region in self._reachable_since else None
        if listing is None or not listing.is_complete or now - record.created_at < MIN_UNLISTED_AGE_S:
            return False
        if region not in self._listed_ids or self._listed_ids[region][0] is not listing:
            self._listed_ids[region] = (
                listing,
                {machine.identity.machine_id for machine in listing.machines},
            )
        if record.machine_id in self._listed_ids[region][1]:
            return False
        first_time = unlisted_since.get(record.slot_id, listing.requested_at)
        self._unlisted_since[record.slot_id] = first_time
        return listing.requested_at - first_time >= MAX_LISTING_DELAY_S

    def _get_silence_expiry_reason(
        self, record: SlotRecord, silence_s: float, is_unlisted: bool, now: float
    ) -> str | None:
        deadline = record.notice_deadline
        if deadline is not None and now >= deadline and self._observer.has_agent_reports():
            return "its preemption notice expired"
        if is_unlisted and silence_s >= MAX_LISTING_DELAY_S:
            return "its agent is silent, and the market no longer lists it"
        region, timeout_s = record.offering.region, self._observer.config.silent_replica_timeout_s
        # When a partition ends, one agent reconnects first. That is no evidence against the others.
        if region in self._reporting_since:
            is_expired = min(silence_s, now - self._reporting_since[region]) > timeout_s
        else:
            timeout_s = max(timeout_s, ISOLATED_SILENCE_TIMEOUT_S)
            is_expired = min(silence_s, now - self._reachable_since[region]) > timeout_s
        if record.state == "ready" and is_expired and self._take_token():
            return "its agent stopped reporting"
        return None

    def _assess_load(
        self, record: SlotRecord, agent: Agent | None, is_fleet_full: bool, assessment: Assessment, now: float
    ) -> None:
        load_time_s = self._observer.config.get_replica_config(record.offering.machine_type).load_time_s
        overdue_after_s, load_timeout_s = 1.15 * load_time_s + 20, 1.5 * load_time_s + 60
        duration_s, is_first_load = now - record.state_changed_at, has_never_loaded(record)
        # state_changed_at may be from the clock of a leader that ended before this process started.
        duration_s = min(
            duration_s, max(now - self._observer.started_at, agent.report.uptime_s if agent else 0)
        )
        if agent is not None and agent.report.engine_error and is_first_load:
            cause = f"the engine failed at its start: {agent.report.engine_error}"
            if duration_s <= overdue_after_s:
                assessment.restarting.add(record.slot_id)
        elif agent is not None and agent.has_failed_start:
            cause = f"the engine failed at its restart: {agent.report.engine_error}"
        elif duration_s > overdue_after_s:
            cause = f"not ready after {overdue_after_s:.0f} s"
        else:
            # Whether a restart succeeds is known only a load time later, which is too late for the floor.
            if not is_first_load and duration_s >= LOSS_TIMEOUT_S:
                assessment.missing.add(record.slot_id)
            return
        assessment.missing.add(record.slot_id)
        if is_first_load and (agent or record.created_at >= self._observer.get_observation_start()):
            assessment.failed_boots.append((record, cause))
        if duration_s > load_timeout_s:
            is_expired = self._can_replace(record) or (
                agent is None and record.offering.region in self._reachable_since
            )
        else:
            is_expired = is_fleet_full and self._can_replace(record) and self._take_token()
        if is_expired:
            assessment.expired.append((record, cause))

    def _can_replace(self, record: SlotRecord) -> bool:
        """During a pause no successor starts, so a failed engine's recovery is the only way back."""
        is_paused = self._observer.mirror.settings.mode == "paused"
        return not is_paused and record.offering.region in self._reachable_since

    def _assess_engine_failures(
        self, record: SlotRecord, agent: Agent, is_fleet_full: bool, assessment: Assessment, now: float
    ) -> None:
        slot_id, has_served = record.slot_id, agent.failed_uptime_s >= PROVING_DURATION_S
        cause = f"the engine failed {agent.failed_uptime_s:.0f} s after it was ready"
        if agent.report.engine_error:
            cause += f": {agent.report.engine_error}"
        if agent.is_crash_looping or not has_served:
            assessment.failed_boots.append((record, cause))
        if not agent.is_crash_looping:
            if slot_id in self._previous.missing and now - agent.state_since < PROVING_DURATION_S:
                assessment.missing.add(slot_id)
            return
        assessment.missing.add(slot_id)
        assessment.failing[slot_id] = "its engine keeps failing"
        # It is terminated before its successor serves only if it serves nothing, or holds the needed slot.
        if agent.failure_count >= MAX_ENGINE_FAILURES:
            is_expired = is_fleet_full or not has_served
        else:
            is_expired = is_fleet_full and not has_served
        if is_expired and record.state == "loading" and self._can_replace(record) and self._take_token():
            assessment.expired.append((record, cause))

    def _assess_hang(
        self,
        record: SlotRecord,
        agent: Agent,
        is_fleet_full: bool,
        is_typical: bool,
        assessment: Assessment,
        now: float,
    ) -> None:
        hung_since, hang_duration_s = self._hung_since[record.slot_id], now - agent.working_at
        assessment.missing.add(record.slot_id)
        if hung_since - record.state_changed_at < PROVING_DURATION_S:
            assessment.failed_boots.append((record, "the engine hung as soon as it was ready"))
        timeout_s = FULL_FLEET_RECOVERY_TIMEOUT_S if is_fleet_full else self._recovery_timeout_s
        if now - hung_since < timeout_s:
            return
        if is_fleet_full and is_typical:
            # It is no worse than its peers, and no successor can start beside it. While long hangs recur it
            # stays missing, or its successor would be retired as surplus and bought again after each.
            if now - self._long_hang_at.get(record.slot_id, -math.inf) >= LONG_HANG_RECOVERY_S:
                del self._hung_since[record.slot_id]
            # A rollout or a cordon cannot retire a missing replica, so a long hang ends an outdated one.
            if hang_duration_s < (LOSS_TIMEOUT_S if self._is_outdated(record) else timeout_s):
                return
        elif hang_duration_s < LOSS_TIMEOUT_S:
            # It serves between its hangs, so it waits for its successor unless that needs the slot.
            assessment.failing[record.slot_id] = "its engine keeps hanging"
            if not is_fleet_full:
                return
        if self._can_replace(record) and self._take_token():
            assessment.expired.append((record, f"its engine has been hanging for {timeout_s:.0f} s"))

    def _assess_serving_replicas(
        self, suspects: list[tuple[SlotRecord, Agent]], assessment: Assessment, now: float
    ) -> None:
        slow_since, self._slow_since = self._slow_since, {}
        if not suspects:
            return
        speeds: defaultdict[str, list[float]] = defaultdict(list)
        for agent in self._observer.registry.agents.values():
            if agent.is_ready(now):
                speeds[agent.report.identity.offering.machine_type].append(agent.capacity)
        typical_speeds = {name: sorted(items)[len(items) * 3 // 4] for name, items in speeds.items()}
        for record, agent in suspects:
            slot_id, is_at_risk = record.slot_id, agent.report.is_reclaim_likely
            assessment.capacities[slot_id] = agent.capacity
            if (
                agent.capacity
                < SLOW_SPEED_SHARE * typical_speeds[agent.report.identity.offering.machine_type]
            ):
                self._slow_since[slot_id] = slow_since.get(slot_id, now)
            is_persistently_slow = now - self._slow_since.get(slot_id, now) >= self._recovery_timeout_s
            if is_at_risk:
                assessment.replaced.add(slot_id)
                assessment.at_risk.add(slot_id)
                assessment.offerings_at_risk.add(record.offering)
            elif slot_id in self._repeated_hang_ids or (
                is_persistently_slow and (slot_id in self._previous.replaced or self._take_token())
            ):
                assessment.replaced.add(slot_id)

    def _refill_tokens(self, replica_count: int, now: float) -> None:
        burst = max(MIN_TERMINATION_BURST, TERMINATION_SHARE * replica_count)
        refill = burst * (now - self._refilled_at) / TERMINATION_PERIOD_S
        self._token_count, self._refilled_at = min(self._token_count + refill, burst), now

    def _take_token(self) -> bool:
        if self._token_count < 1:
            return False
        self._token_count -= 1
        return True
