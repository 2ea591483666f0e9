"""Which replicas have shown that they work. Only those end a boot failure streak or justify a retirement."""

from collections import Counter
from collections.abc import Mapping, Set
from typing import NamedTuple

from spotmesh.controller.observation.agents import STABLE_UPTIME_S, AgentRegistry
from spotmesh.controller.observation.observer import Observer
from spotmesh.protocol.slots import SlotRecord

PROVING_DURATION_S = 10.0
"""A boot has succeeded once the replica has been able to generate for this long."""
WARM_UP_LOAD_SHARE = 0.25
"""Of the load time, which is what a premature retirement costs. It applies if below PROVING_DURATION_S."""


class WorkingSlots(NamedTuple):
    """Slots whose agents report now, and can generate."""

    stable_slot_ids: set[str]
    """Those that have been able to for their revision's proving duration."""
    verified_slot_ids: set[str]
    """Those, and the warmed-up replicas of a revision that has a proven replica and no early failures."""


def list_working_slots(
    observer: Observer, records: Mapping[str, SlotRecord], missing_ids: Set[str], now: float
) -> WorkingSlots:
    durations_s = _get_proving_durations(observer.registry)
    warm_up_s = WARM_UP_LOAD_SHARE * observer.config.max_load_time_s
    stable_slot_ids, warm_records = set(), []
    for slot_id, record in records.items():
        agent = observer.registry.get_agent(record)
        if (
            record.state == "ready"
            and slot_id not in missing_ids
            and agent is not None
            and agent.is_ready(now)
            and not observer.may_block_routers(record)
        ):
            uptime_s = agent.working_at - max(record.state_changed_at, agent.state_since, agent.hung_at)
            if uptime_s >= durations_s.get(record.revision, PROVING_DURATION_S):
                stable_slot_ids.add(slot_id)
            elif uptime_s >= warm_up_s and record.revision not in durations_s and not agent.failure_count:
                warm_records.append(record)
    revisions = {records[slot_id].revision for slot_id in stable_slot_ids}
    return WorkingSlots(
        stable_slot_ids,
        stable_slot_ids | {item.slot_id for item in warm_records if item.revision in revisions},
    )


def _get_proving_durations(registry: AgentRegistry) -> dict[str, float]:
    """A revision whose engines repeatedly failed soon after their load must serve twice as long as those."""
    durations_s: dict[str, float] = {}
    failure_counts = Counter[str]()
    for agent in registry.agents.values():
        if agent.failed_uptime_s < STABLE_UPTIME_S:
            revision = agent.report.identity.revision
            failure_counts[revision] += agent.failure_count
            duration_s = min(2 * agent.failed_uptime_s, STABLE_UPTIME_S)
            durations_s[revision] = max(duration_s, durations_s.get(revision, PROVING_DURATION_S))
    return {revision: item for revision, item in durations_s.items() if failure_counts[revision] > 1}
