"""Finds the engines that fail to load, keep exiting, hang or are slow. Each is compared with its peers."""

import math
from collections import defaultdict
from collections.abc import Sequence

from spotmesh.controller.health.boot_failures import has_never_loaded
from spotmesh.controller.health.model import MAX_DOWNTIME_S, SHARED_FAULT_TIMEOUT_S, Health, Removal
from spotmesh.controller.health.silence import get_silence_s
from spotmesh.controller.health.verification import PROVING_DURATION_S
from spotmesh.controller.observation.agents import HUNG_SHARE_SMOOTHING_S, LOSS_TIMEOUT_S, Agent
from spotmesh.controller.observation.observer import Observer
from spotmesh.controller.observation.outages import RETENTION_S, OutageHistory

HANG_RECOVERY_S = 15.0
"""Hangs that are closer together are one outage. After an outage of this length, its slot may be taken."""
MIN_RECOVERY_TIMEOUT_S = 90.0
MAX_ENGINE_FAILURES = 3
MIN_PEER_RATIO = 0.75
"""Of the peers' upper quartile of speed or working time, so that a fault which all share replaces none."""
SHARED_HANG_SHARE = 2 / 3


def _get_upper_quartile(values: list[float]) -> float:
    return sorted(values)[len(values) * 3 // 4] if values else 0.0


class EngineMonitor:
    def __init__(self, observer: Observer) -> None:
        self._observer = observer
        self._recovery_timeout_s = max(MIN_RECOVERY_TIMEOUT_S, observer.config.max_load_time_s)
        """A hung or slow replica is kept while it may still recover before its successor is ready."""
        self._hangs = OutageHistory()
        self._hangs_shared_at = -math.inf
        """When most engines had last recovered from a recent long hang."""
        self._slow_since: dict[str, float] = {}

    def assess_slots(self, slots: Sequence[Health], hang_timeout_s: float, now: float) -> None:
        for health in slots:
            if health.record.state == "loading":
                self._assess_load(health, now)
            if health.is_reporting and health.agent and health.agent.failure_count:
                self._assess_exits(health, health.agent, now)
        ready = [(item, item.agent) for item in slots if item.agent and item.record.state == "ready"]
        ready = [(item, agent) for item, agent in ready if item.is_reporting]
        self._assess_hangs(ready, hang_timeout_s, now)
        self._assess_speeds([(item, agent) for item, agent in ready if agent.is_ready(now)], now)

    def _assess_load(self, health: Health, now: float) -> None:
        record, agent, observer = health.record, health.agent if health.is_reporting else None, self._observer
        observed_since = observer.get_observation_start()
        # It may have finished loading while this process could not hear its agent.
        if agent is None and get_silence_s(health, observed_since, now) < SHARED_FAULT_TIMEOUT_S:
            return
        load_time_s = observer.config.get_replica_config(record.offering.machine_type).load_time_s
        overdue_s, is_first_load = 1.15 * load_time_s + 20, has_never_loaded(record)
        # state_changed_at may be from the clock of a leader that ended before this process started.
        duration_s = min(
            now - record.state_changed_at,
            max(now - observer.started_at, agent.report.uptime_s if agent else 0),
        )
        if agent and agent.report.engine_error and (is_first_load or agent.has_failed_start):
            cause = (
                f"the engine failed at its {'' if is_first_load else 're'}start: {agent.report.engine_error}"
            )
            health.may_finish_boot = is_first_load and duration_s <= overdue_s
        elif duration_s > overdue_s:
            cause = f"not ready after {overdue_s:.0f} s"
        else:
            # Whether a restart succeeds is known only a load time later, which is too late for the floor.
            if not is_first_load and duration_s >= LOSS_TIMEOUT_S:
                health.mark_unavailable()
            return
        health.mark_unavailable(
            cause, Removal.GONE if duration_s > 1.5 * load_time_s + 60 else Removal.FOR_SLOT
        )
        if is_first_load and (agent or record.created_at >= observed_since):
            health.boot_failure = cause

    def _assess_exits(self, health: Health, agent: Agent, now: float) -> None:
        has_served, is_last_failure = (
            agent.failed_uptime_s >= PROVING_DURATION_S,
            agent.failure_count >= MAX_ENGINE_FAILURES,
        )
        cause = f"the engine failed {agent.failed_uptime_s:.0f} s after it was ready"
        cause += f": {agent.report.engine_error}" if agent.report.engine_error else ""
        if agent.is_crash_looping or not has_served:
            health.boot_failure = cause
        if agent.is_crash_looping:
            health.mark_unavailable("its engine keeps failing", Removal.ONCE_REPLACED)
            if health.record.state == "loading" and (is_last_failure or not has_served):
                is_useless = is_last_failure and not has_served
                health.mark_unavailable(cause, Removal.EXPIRED if is_useless else Removal.FOR_SLOT)
        elif not health.was_available and now - agent.state_since < PROVING_DURATION_S:
            health.mark_unavailable()

    def _assess_hangs(self, ready: list[tuple[Health, Agent]], timeout_s: float, now: float) -> None:
        self._hangs.remove_expired(now)
        suspects = [(item, agent) for item, agent in ready if now - agent.hung_at < RETENTION_S]
        if not suspects:
            return
        # A new replica has had no time to hang.
        peers = [
            (item, agent) for item, agent in ready if now - agent.state_since >= 2 * HUNG_SHARE_SMOOTHING_S
        ]
        recovered_count = sum(now - RETENTION_S < agent.long_hang_at < agent.working_at for _, agent in peers)
        if recovered_count > SHARED_HANG_SHARE * len(peers):
            self._hangs_shared_at = now
        is_shared = now - self._hangs_shared_at < RETENTION_S
        timeout_s = SHARED_FAULT_TIMEOUT_S if is_shared else timeout_s
        min_working_share = MIN_PEER_RATIO * _get_upper_quartile([1 - agent.hung_share for _, agent in peers])
        newest = max(
            peers, key=lambda item: (item[0].record.created_at, item[0].record.slot_id), default=None
        )
        do_successors_hang = is_shared and (newest is None or now - newest[1].long_hang_at < RETENTION_S)
        for health, agent in suspects:
            is_below_peers = timeout_s == LOSS_TIMEOUT_S and 1 - agent.hung_share < min_working_share
            started_at = self._track_outage(health, agent, 0 if is_below_peers else timeout_s, now)
            if health.record.slot_id in self._hangs.flapping_times and not is_shared:
                self._assess_flapping(health)
            if started_at is not None:
                is_probed = max(item.record.created_at for item, _ in ready) > started_at
                self._assess_outage(health, agent, started_at, do_successors_hang, is_probed, now)

    def _track_outage(self, health: Health, agent: Agent, timeout_s: float, now: float) -> float | None:
        """Return the start of the engine's current outage, if it has one."""
        started_at, failed_at = self._hangs.get_last_outage(health.record.slot_id)
        recovered_s = (agent.working_at if agent.is_hung else now) - failed_at
        is_continuing = not health.was_available and recovered_s < HANG_RECOVERY_S
        if is_continuing:
            timeout_s = min(timeout_s, LOSS_TIMEOUT_S)
        if agent.is_hung and now - agent.working_at >= timeout_s:
            started_at = started_at if is_continuing else agent.working_at
            self._hangs.record_outage(health.record.slot_id, started_at, now - started_at, now)
            return started_at
        return started_at if is_continuing else None

    def _assess_flapping(self, health: Health) -> None:
        removal, downtime_s = Removal.ONCE_REPLACED, self._hangs.get_total_duration(health.record.slot_id)
        if downtime_s >= MAX_DOWNTIME_S or self._observer.is_outdated(health.record):
            removal |= Removal.FOR_SLOT
        health.mark_unavailable("its engine keeps hanging", removal)

    def _assess_outage(
        self, health: Health, agent: Agent, started_at: float, is_shared: bool, is_probed: bool, now: float
    ) -> None:
        record, removal = health.record, Removal.NEVER
        hang_s, outage_s = now - agent.working_at, self._hangs.get_last_outage(record.slot_id)[1] - started_at
        if started_at - record.state_changed_at < PROVING_DURATION_S:
            health.boot_failure = "the engine hung as soon as it was ready"
        is_own_fault = not is_shared or hang_s >= HANG_RECOVERY_S or self._observer.is_outdated(record)
        if is_own_fault and outage_s >= HANG_RECOVERY_S:
            removal = Removal.FOR_SLOT
        if outage_s >= self._recovery_timeout_s:
            if is_own_fault:
                removal |= Removal.EXPIRED if hang_s >= LOSS_TIMEOUT_S else Removal.ONCE_REPLACED
            elif not is_probed:
                removal = Removal.AS_PROBE
        health.mark_unavailable(f"its engine has been hanging for {outage_s:.0f} s", removal)

    def _assess_speeds(self, serving: list[tuple[Health, Agent]], now: float) -> None:
        slow_since, self._slow_since = self._slow_since, {}
        speeds: defaultdict[str, list[float]] = defaultdict(list)
        for health, agent in serving:
            speeds[health.record.offering.machine_type].append(agent.capacity)
        min_speeds = {name: MIN_PEER_RATIO * _get_upper_quartile(items) for name, items in speeds.items()}
        for health, agent in serving:
            slot_id = health.record.slot_id
            if agent.capacity < min_speeds[health.record.offering.machine_type]:
                self._slow_since[slot_id] = slow_since.get(slot_id, now)
                health.is_slow = now - self._slow_since[slot_id] >= self._recovery_timeout_s
