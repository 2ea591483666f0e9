"""The demand of each residency limit, beside the capacity that it may use."""

from collections.abc import Mapping

from spotmesh.config.service import FleetConfig
from spotmesh.policy.base import Demand
from spotmesh.protocol.status import ResidentStatus


def build_resident_statuses(
    config: FleetConfig, demand: Demand | None, streams_by_region: Mapping[str, float]
) -> dict[str, ResidentStatus]:
    if demand is None:
        return {}
    statuses = {}
    for limit, share in sorted(demand.resident_shares.items()):
        names = [name for name, region in config.regions.items() if region.geography in limit.split(",")]
        capacity = sum(streams_by_region.get(name, 0.0) for name in names)
        statuses[limit] = ResidentStatus(share * demand.stream_count, round(capacity))
    return statuses
