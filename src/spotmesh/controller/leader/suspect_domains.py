"""Keeps launches out of the zones and regions that network faults have marked. No I/O."""

from collections import Counter
from collections.abc import Mapping, Set

from spotmesh.controller.health.boot_failures import Restrictions, has_never_loaded
from spotmesh.controller.health.model import Assessment
from spotmesh.controller.leader.floor_counts import get_region_deficit
from spotmesh.controller.observation.observer import Observer
from spotmesh.controller.observation.reachability import format_zone
from spotmesh.protocol.slots import Offering, SlotRecord


def list_suspect_offerings(
    observer: Observer, offerings: Set[Offering], records: Mapping[str, SlotRecord], launch_revision: str
) -> set[Offering]:
    """Omit the zones in which routers have dialed only other revisions, which they reach nowhere."""
    revisions = observer.reachability.unlinked_revisions - {launch_revision}
    ready = [record for record in records.values() if record.state == "ready"]
    untried_zones = {format_zone(item.offering) for item in ready if item.revision in revisions}
    untried_zones -= {format_zone(item.offering) for item in ready if item.revision not in revisions}
    suspects = filter(observer.reachability.is_suspect, offerings)
    return {offering for offering in suspects if format_zone(offering) not in untried_zones}


def restrict_suspect_offerings(
    observer: Observer,
    assessment: Assessment,
    suspects: Set[Offering],
    other_offerings: Set[Offering],
    restrictions: Restrictions,
) -> None:
    """Close `suspects` while `other_offerings` sell. Probe a silent region, or one that the floor needs."""
    reachability, probed_regions = observer.reachability, set(assessment.silent_regions)
    restrictions.closed_offerings.update(filter(reachability.is_zone_unreachable, suspects))
    other_counts = Counter(offering.region for offering in other_offerings)
    # The policy does not count a flapping zone's replicas, so it would keep launching in their region.
    covered_regions = other_counts.keys() | {
        health.record.offering.region
        for health in assessment.slots.values()
        if reachability.is_zone_flapping(health.record.offering)
        and health.is_reporting
        and health.record.state == "ready"
        and health.record.notice_deadline is None
        and not health.is_disconnected
    }
    for offering in suspects if other_counts else ():
        if offering.region in covered_regions or not get_region_deficit(observer.config, other_counts):
            restrictions.closed_offerings.add(offering)
        else:
            probed_regions.add(offering.region)
    if other_counts.keys() - probed_regions:
        restrictions.probed_regions |= probed_regions


def close_probed_regions(
    offerings: Set[Offering], records: Mapping[str, SlotRecord], restrictions: Restrictions
) -> None:
    """Allow each one uncounted launch, until an agent's report shows that it is not cut off."""
    for record in records.values() if restrictions.probed_regions else ():
        region = record.offering.region
        if region in restrictions.probed_regions and has_never_loaded(record):
            restrictions.probe_slot_ids.add(record.slot_id)
            restrictions.closed_offerings.update(item for item in offerings if item.region == region)
