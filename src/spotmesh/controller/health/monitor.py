"""Gives each slot its health, from its agent's reports, its engine and the routers' links. No I/O."""

import math
from collections.abc import Iterable, Set

from spotmesh.controller.health.engines import EngineMonitor
from spotmesh.controller.health.model import (
    MAX_DOWNTIME_S,
    SHARED_FAULT_TIMEOUT_S,
    Assessment,
    Health,
    Removal,
    get_disruption_limit,
)
from spotmesh.controller.health.silence import SilenceDetector
from spotmesh.controller.observation.agents import LOSS_TIMEOUT_S
from spotmesh.controller.observation.observer import Observer
from spotmesh.controller.observation.outages import OutageHistory
from spotmesh.controller.observation.reachability import LINK_TIMEOUT_S, format_zone
from spotmesh.protocol.slots import SlotRecord


class HealthMonitor:
    def __init__(self, observer: Observer, outages: OutageHistory) -> None:
        self._observer = observer
        self._outages = outages
        self._silence = SilenceDetector(observer, outages)
        self._engines = EngineMonitor(observer)
        self._unavailable_ids: set[str] = set()
        self._scattered_at = -math.inf
        """Such replicas recover over several seconds, and the last ones have no fault of their own."""

    def assess_replicas(
        self, records: Iterable[SlotRecord], reachable_regions: Set[str], has_stable_zone: bool, now: float
    ) -> Assessment:
        """`has_stable_zone` is whether a zone sells that has had no recent network outage."""
        slots = []
        for record in records:
            if record.state == "loading" or record.state == "ready":
                agent = self._observer.registry.get_agent(record)
                is_reporting = agent is not None and agent.is_reporting(now)
                was_available = record.slot_id not in self._unavailable_ids
                slots.append(
                    Health(record, agent, is_reporting, was_available, agent.capacity if agent else 1.0)
                )
        if _has_scattered_faults(slots):
            self._scattered_at = now
        timeout_s = SHARED_FAULT_TIMEOUT_S if now - self._scattered_at < LOSS_TIMEOUT_S else LOSS_TIMEOUT_S
        self._silence.assess_slots(slots, reachable_regions, timeout_s, now)
        self._engines.assess_slots(slots, timeout_s, now)
        for health in slots:
            if health.record.state == "ready":
                self._assess_links(health, has_stable_zone, now)
        self._unavailable_ids = {item.record.slot_id for item in slots if not item.availability}
        return Assessment(
            {item.record.slot_id: item for item in slots},
            self._unavailable_ids,
            set(self._silence.silent_regions),
            self._outages.flapping_times.keys() & self._observer.config.regions,
        )

    def _assess_links(self, health: Health, has_stable_zone: bool, now: float) -> None:
        record, observer, reachability = health.record, self._observer, self._observer.reachability
        is_new = now - record.state_changed_at < LINK_TIMEOUT_S
        if is_new and reachability.unlinked_revisions - {record.revision}:
            return  # Another revision may be why its zone is unreachable.
        if not reachability.is_unreachable(record):
            if has_stable_zone and reachability.is_zone_flapping(record.offering):
                health.mark_unavailable()
            return
        if not is_new and record.created_at >= observer.started_at and observer.may_block_routers(record):
            health.boot_failure = "no router can connect to it"
        config, own_downtime_s = observer.config, reachability.get_downtime_s(record.slot_id)
        removal, health.is_disconnected = Removal.NEVER, True
        if max(own_downtime_s, reachability.get_downtime_s(format_zone(record.offering))) >= MAX_DOWNTIME_S:
            # A zone's partition will end. Nothing suggests that the fault of a single replica will.
            is_expired = own_downtime_s >= config.silent_replica_timeout_s + config.max_load_time_s
            removal = Removal.EXPIRED if is_expired else Removal.FOR_SLOT
        elif reachability.get_zone_failure_s(record.offering, now) >= self._get_probe_timeout_s():
            removal = Removal.AS_PROBE
        health.mark_unavailable(f"no router reaches {'it' if own_downtime_s else 'its zone'}", removal)

    def _get_probe_timeout_s(self) -> float:
        """The routers may be at fault and recover, so a probe that the floor would then lack waits."""
        config = self._observer.config
        has_spare_replica = len(self._observer.mirror.records) > config.min_ready_replicas
        return MAX_DOWNTIME_S if has_spare_replica else config.silent_replica_timeout_s


def _has_scattered_faults(slots: list[Health]) -> bool:
    """Whether many replicas have just fallen silent or hung, beside working ones in several regions.

    No failure domain explains that. The cause is one that successors would share, such as a surge in load.
    """
    working_regions, failing_regions = set(), []
    for health in slots:
        if (
            health.agent is None
            or health.record.state != "ready"
            or health.record.notice_deadline is not None
        ):
            continue
        if health.is_reporting and not health.agent.is_hung:
            working_regions.add(health.record.offering.region)
        elif health.was_available and health.agent.closed_by_peer_at is None:
            failing_regions.append(health.record.offering.region)
    is_widespread = len(failing_regions) > get_disruption_limit(len(slots))
    return is_widespread and len(working_regions.intersection(failing_regions)) > 1
