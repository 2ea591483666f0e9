"""Decides whether an agent's silence is a fault of its machine, of its region or of this controller."""

from collections.abc import Sequence, Set

from spotmesh.controller.health.boot_failures import has_never_loaded
from spotmesh.controller.health.model import MAX_DOWNTIME_S, SHARED_FAULT_TIMEOUT_S, Health, Removal
from spotmesh.controller.observation.agents import LOSS_TIMEOUT_S, REPORT_TIMEOUT_S
from spotmesh.controller.observation.observer import Observer
from spotmesh.controller.observation.outages import RETENTION_S, OutageHistory

REDIAL_TIMEOUT_S = 1.75
"""A live agent whose link closed dials again within 1.5 s."""
UNSTABLE_LINK_TIMEOUT_S = 40.0
"""Applies within UNSTABLE_LINK_RETENTION_S of an earlier silence, while routers may reach the replica."""
UNSTABLE_LINK_RETENTION_S = 30.0
MIN_REPORTING_SHARE = 0.25
"""With fewer agents reporting, silence more likely shows a fault of this controller."""
ISOLATED_SILENCE_TIMEOUT_S = 3600.0
"""Applies when no agent of the region reports, so that this controller may be the one that is cut off."""
LISTING_REQUEST_DURATION_S = 90.0


class SilenceDetector:
    def __init__(self, observer: Observer, outages: OutageHistory) -> None:
        self.silent_regions: dict[str, float] = {}
        """When a replica there was last silent without a known cause. A report from the region ends this."""
        self._observer = observer
        self._outages = outages
        self._reporting_since: dict[str, float] = {}
        self._reachable_since: dict[str, float] = {}
        """Both by region: since when one of its agents has reported, and since when its API has answered."""
        self._lost_at: dict[str, float] = {}

    def assess_slots(
        self, slots: Sequence[Health], reachable_regions: Set[str], timeout_s: float, now: float
    ) -> None:
        """`timeout_s` applies to a silence that nothing confirms."""
        reporting_regions = {item.record.offering.region for item in slots if item.is_reporting}
        self._reporting_since = {name: self._reporting_since.get(name, now) for name in reporting_regions}
        self._reachable_since = {name: self._reachable_since.get(name, now) for name in reachable_regions}
        self._lost_at = {key: at for key, at in self._lost_at.items() if now - at < UNSTABLE_LINK_RETENTION_S}
        self._outages.remove_expired(now)
        silent = [item for item in slots if not item.is_reporting]
        if silent:
            self._assess_silent_slots(silent, len(slots) - len(silent), timeout_s, now)
        flapping_times = self._outages.flapping_times
        for health in slots:
            record, region = health.record, health.record.offering.region
            if record.slot_id in flapping_times or record.created_at <= flapping_times.get(region, -1.0):
                # A replica in a router's region may be all that serves its clients during an outage.
                has_router = any(item.region == region for item in self._observer.config.routers.values())
                is_kept = has_router or self._outages.get_total_duration(record.slot_id) < MAX_DOWNTIME_S
                health.mark_unavailable(
                    "its network keeps failing", Removal.NEVER if is_kept else Removal.ONCE_REPLACED
                )
        self.silent_regions = {
            name: time
            for name, time in self.silent_regions.items()
            if name not in reporting_regions and now - time < RETENTION_S
        }

    def _assess_silent_slots(
        self, silent: list[Health], reporting_count: int, timeout_s: float, now: float
    ) -> None:
        observer, observed_since = self._observer, self._observer.get_observation_start()
        silent = [item for item in silent if item.agent or not has_never_loaded(item.record)]
        min_count = MIN_REPORTING_SHARE * (reporting_count + sum(item.was_available for item in silent))
        is_minority = reporting_count < int(min_count)
        reached_count = observer.routers.count_reached_replicas(now)
        is_cut_off = is_minority and reached_count >= min_count
        # After a start or a stall of this controller, agents open their links over several seconds.
        is_settled = now - max(observer.registry.reconnected_at, observed_since) >= REPORT_TIMEOUT_S
        router_names = {report.router_name for report in observer.routers.list_latest_reports(now)}
        heard_count = sum(agent.is_ready(now) for agent in observer.registry.agents.values())
        do_routers_agree = bool(router_names) and reached_count <= heard_count
        # Unless other agents report meanwhile, the fault may be at the site of the controllers and routers.
        is_outage = (
            do_routers_agree and now - min(self._reporting_since.values(), default=now) >= LOSS_TIMEOUT_S
        )
        # A silent router in a silent region may be using the replicas that are cut off with it.
        is_disconnected = do_routers_agree and all(
            name in router_names or router.region in self._reporting_since
            for name, router in observer.config.routers.items()
        )
        for health in silent:
            record, agent, region = health.record, health.agent, health.record.offering.region
            silence_s = get_silence_s(health, observed_since, now)
            if agent is not None and silence_s < LISTING_REQUEST_DURATION_S:
                observer.markets[region].request_listing()
            closed_at = agent.closed_by_peer_at if agent else None
            has_exited = closed_at is not None and now - max(closed_at, observed_since) >= REDIAL_TIMEOUT_S
            is_lost = silence_s >= (timeout_s if is_settled and not is_minority else SHARED_FAULT_TIMEOUT_S)
            is_lost |= (
                is_settled and not is_minority and (has_exited or region in observer.region_losses.regions)
            )
            if is_lost and is_outage and agent is not None and not is_cut_off:
                self._outages.record_outage(record.slot_id, agent.reported_at, silence_s, now)
                if record.slot_id in self._outages.flapping_times and region not in self._reporting_since:
                    self._outages.flapping_times[region] = now
            elif record.slot_id in self._lost_at:
                is_lost, self._lost_at[record.slot_id] = silence_s >= UNSTABLE_LINK_TIMEOUT_S, now
            if (is_lost and not is_cut_off) or not health.was_available:
                health.has_exited, health.is_disconnected = has_exited, is_disconnected
                self._record_loss(health, silence_s, now)
            self._assess_expiry(health, silence_s, now)

    def _record_loss(self, health: Health, silence_s: float, now: float) -> None:
        record, region = health.record, health.record.offering.region
        self._lost_at[record.slot_id] = now
        if health.agent is not None and not health.has_exited and record.notice_deadline is None:
            self.silent_regions[region] = now
        downtime_s = max(silence_s, self._outages.get_total_duration(record.slot_id))
        is_overdue = min(downtime_s, now - self._reachable_since.get(region, now)) >= MAX_DOWNTIME_S
        removal = Removal.FOR_SLOT if is_overdue and health.is_disconnected else Removal.NEVER
        health.mark_unavailable("its agent is silent", removal)

    def _assess_expiry(self, health: Health, silence_s: float, now: float) -> None:
        record, region = health.record, health.record.offering.region
        timeout_s = self._observer.config.silent_replica_timeout_s
        if region not in self._reporting_since:
            timeout_s = max(timeout_s, ISOLATED_SILENCE_TIMEOUT_S)
        # When a partition ends, one agent reconnects first. That is no evidence against the others.
        observed_s = now - self._reporting_since.get(region, self._reachable_since.get(region, now))
        if record.state == "ready" and min(silence_s, observed_s) > timeout_s:
            health.mark_unavailable("its agent stopped reporting", Removal.EXPIRED)
        deadline = record.notice_deadline
        if deadline is not None and now >= deadline and self._observer.has_agent_reports():
            health.mark_unavailable("its preemption notice expired", Removal.GONE)


def get_silence_s(health: Health, observed_since: float, now: float) -> float:
    """Silence from before `observed_since` may have been this process's own stall."""
    return now - max(
        observed_since, health.agent.reported_at if health.agent else health.record.state_changed_at
    )
