"""Decides which replicas no longer count, and which must be terminated. No I/O.

Starting a successor is cheap to get wrong and terminating is not, so the first takes weaker evidence.
Load is never evidence: a busy replica reports a speed near 1.
"""

from collections import Counter
from collections.abc import Mapping, Set
from dataclasses import dataclass, field

from spotmesh.config.service import FleetConfig
from spotmesh.controller.agents import Agent, AgentRegistry
from spotmesh.protocol.slots import SlotRecord

RECONNECT_TIMEOUT_S = 3.0
"""A live agent whose link closed dials again within this time."""
MIN_REPORTING_SHARE = 0.25
"""With fewer agents reporting, closed links more likely show a fault of this controller."""
UNHEALTHY_DURATION_S = 90.0
"""Silence or slowness that ends sooner is over long before a successor could load."""
SILENCE_TIMEOUT_S = 300.0
ISOLATED_SILENCE_TIMEOUT_S = 3600.0
"""Applies when no agent of the region reports, so that this controller may be the one that is cut off."""
REPLACEMENT_SHARE = 0.05
REPLACEMENT_PERIOD_S = 120.0
MIN_REPLACEMENT_BURST = 2


@dataclass(slots=True)
class Assessment:
    missing: set[str] = field(default_factory=set)
    """Slots that the policy must not count, although their machines may still run."""
    slow: set[str] = field(default_factory=set)
    """Slots that serve until a successor is ready."""
    expired: list[tuple[SlotRecord, str]] = field(default_factory=list)
    """Slots to terminate, each with the reason."""
    regions_to_list: dict[str, None] = field(default_factory=dict)
    """Where a listing may confirm that a machine is gone."""


class HealthMonitor:
    def __init__(self, config: FleetConfig, registry: AgentRegistry, observed_since: float) -> None:
        self.overdue_after_s = 1.15 * config.replica.load_time_s + 20
        self.load_timeout_s = 1.5 * config.replica.load_time_s + 60
        self._registry = registry
        self._observed_since = observed_since
        self._reporting_since: dict[str, float] = {}
        """Per region, since when at least one of its agents has been reporting."""
        self._reachable_since: dict[str, float] = {}
        """Per region, since when its API has been reachable."""
        self._replaced: set[str] = set()
        self._replacement_tokens = 0.0
        self._refilled_at = observed_since - REPLACEMENT_PERIOD_S

    def assess_replicas(
        self, records: Mapping[str, SlotRecord], reachable_regions: Set[str], now: float
    ) -> Assessment:
        replica_count, reporting_counts, suspects = 0, Counter[str](), []
        for record in records.values():
            if record.state == "launching" or record.state == "terminating":
                continue
            replica_count += 1
            agent = self._registry.get_agent(record)
            is_reporting = agent is not None and agent.is_reporting(now)
            if is_reporting:
                reporting_counts[record.offering.region] += 1
            if not is_reporting or record.state != "ready" or (agent is not None and agent.slow_duration_s):
                suspects.append((record, agent, is_reporting))
        self._reporting_since = {
            region: self._reporting_since.get(region, now) for region in reporting_counts
        }
        self._reachable_since = {
            region: self._reachable_since.get(region, now) for region in reachable_regions
        }
        is_connected = reporting_counts.total() >= int(MIN_REPORTING_SHARE * replica_count)
        # After a stall of this controller, every agent closes its link, and they return over several seconds.
        trusts_closed_links = is_connected and now - self._registry.reconnected_at >= RECONNECT_TIMEOUT_S
        self._refill_tokens(replica_count, now)
        previously_replaced, self._replaced = self._replaced, set()
        assessment = Assessment()
        for record, agent, is_reporting in suspects:
            region = record.offering.region
            silence_s = 0.0 if is_reporting else now - self._get_silence_start(record, agent)
            if region in reachable_regions:
                is_silence_expired = self._is_silence_expired(region, silence_s, now)
                reason = self._get_expiry_reason(record, is_reporting, is_silence_expired, now)
                if reason is not None:
                    assessment.expired.append((record, reason))
                    continue
            if agent is not None and 0 < silence_s < UNHEALTHY_DURATION_S:
                assessment.regions_to_list[region] = None
            if record.state == "draining":
                continue
            closed_at = agent.closed_by_peer_at if agent else None
            was_replaced = record.slot_id in previously_replaced
            if closed_at is not None and now - closed_at >= RECONNECT_TIMEOUT_S and trusts_closed_links:
                assessment.missing.add(record.slot_id)
            elif self._is_unhealthy(record, agent, silence_s, now) and (was_replaced or self._take_token()):
                self._replaced.add(record.slot_id)
                is_serving = is_reporting and record.state == "ready"
                (assessment.slow if is_serving else assessment.missing).add(record.slot_id)
        return assessment

    def _get_silence_start(self, record: SlotRecord, agent: Agent | None) -> float:
        return max(self._observed_since, agent.reported_at if agent else record.state_changed_at)

    def _is_silence_expired(self, region: str, silence_s: float, now: float) -> bool:
        # When a partition ends, one agent reconnects first. That is no evidence against the others.
        if region in self._reporting_since:
            return min(silence_s, now - self._reporting_since[region]) > SILENCE_TIMEOUT_S
        return min(silence_s, now - self._reachable_since[region]) > ISOLATED_SILENCE_TIMEOUT_S

    def _get_expiry_reason(
        self, record: SlotRecord, is_reporting: bool, is_silence_expired: bool, now: float
    ) -> str | None:
        if record.notice_deadline is not None and now >= record.notice_deadline and not is_reporting:
            return "its preemption notice expired"
        if record.state == "loading" and now - record.state_changed_at > self.load_timeout_s:
            return f"not ready after {self.load_timeout_s:.0f} s"
        if record.state == "ready" and is_silence_expired:
            return "its agent stopped reporting"
        return None

    def _is_unhealthy(self, record: SlotRecord, agent: Agent | None, silence_s: float, now: float) -> bool:
        if record.state == "loading":
            return now - record.state_changed_at > self.overdue_after_s
        return max(silence_s, agent.slow_duration_s if agent else 0.0) >= UNHEALTHY_DURATION_S

    def _refill_tokens(self, replica_count: int, now: float) -> None:
        burst = max(MIN_REPLACEMENT_BURST, REPLACEMENT_SHARE * replica_count)
        refill = burst * (now - self._refilled_at) / REPLACEMENT_PERIOD_S
        self._replacement_tokens, self._refilled_at = min(self._replacement_tokens + refill, burst), now

    def _take_token(self) -> bool:
        if self._replacement_tokens < 1:
            return False
        self._replacement_tokens -= 1
        return True
