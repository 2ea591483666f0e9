"""Builds the status from what this controller observes. Leaders and standbys use the same code."""

import statistics
from collections import Counter, defaultdict

import msgspec

from spotmesh.controller.agents import SLOW_SPEED
from spotmesh.controller.keys import LeaderSummary
from spotmesh.controller.observer import Observer
from spotmesh.protocol.slots import SlotRecord
from spotmesh.protocol.status import CostStatus, RegionStatus, ServiceStatus, TrafficStatus

MAX_HEALTHY_REFUSED_SHARE = 0.01


def build_status(
    observer: Observer, controller_name: str, leader_summary: LeaderSummary | None
) -> ServiceStatus:
    """leader_summary is None on a standby, which shows the summary that the leader stored last."""
    config, mirror = observer.config, observer.mirror
    summary = leader_summary or mirror.summary
    stored_leader_name = mirror.leader_name if mirror.is_current else None
    leader_name = controller_name if leader_summary else stored_leader_name
    ready_counts = observer.count_ready_replicas()
    records_by_region = defaultdict(list)
    for record in mirror.records.values():
        records_by_region[record.offering.region].append(record)
    regions = {
        name: _build_region_status(observer, name, records_by_region[name], ready_counts[name], summary)
        for name in config.regions
    }
    traffic = msgspec.structs.replace(
        observer.estimator.traffic, capacity_streams=ready_counts.total() * config.replica.rated_streams
    )
    reasons = _list_reasons(observer, ready_counts, traffic)
    return ServiceStatus(
        time=observer.get_time(),
        service=config.name,
        source="leader" if leader_summary else "standby",
        source_name=controller_name,
        health="degraded" if reasons else "healthy",
        reasons=reasons,
        warnings=_list_warnings(observer, leader_name),
        leader=leader_name,
        ready_replicas=ready_counts.total(),
        ready_regions=len(ready_counts),
        min_ready_replicas=config.min_ready_replicas,
        min_regions=config.min_regions,
        max_replicas=config.max_replicas,
        needed_replicas=summary.needed_replicas,
        target_replicas=summary.target_replicas,
        is_initial_fleet_ready=summary.is_initial_fleet_ready,
        replicas=dict(Counter(record.state for record in mirror.records.values())),
        regions=regions,
        traffic=traffic,
        cost=_build_cost_status(observer, sum(region.hourly_cost for region in regions.values()), summary),
        decisions=list(summary.decisions),
        settings=mirror.settings,
        revision=observer.revision,
        replicas_by_revision=dict(Counter(record.revision for record in mirror.records.values())),
    )


def _build_region_status(
    observer: Observer, name: str, records: list[SlotRecord], ready_count: int, summary: LeaderSummary
) -> RegionStatus:
    region, market, now = observer.config.regions[name], observer.markets[name], observer.get_time()
    billed_counts = Counter(record.offering.capacity_type for record in records if record.machine_id)
    agents = [agent for record in records if (agent := observer.registry.get_agent(record))]
    listing = market.listing
    return RegionStatus(
        cloud=region.cloud,
        geography=region.geography,
        replicas=dict(Counter(record.state for record in records)),
        ready_replicas=ready_count,
        spot_replicas=billed_counts["spot"],
        on_demand_replicas=billed_counts["on-demand"],
        replicas_under_notice=sum(record.notice_deadline is not None for record in records),
        stream_count=sum(agent.report.stream_count for agent in agents if agent.is_reporting(now)),
        hourly_cost=billed_counts["spot"] * region.spot_price
        + billed_counts["on-demand"] * region.on_demand_price,
        is_cordoned=name in observer.mirror.settings.cordoned_regions,
        is_api_reachable=market.is_reachable,
        unavailable_offerings=[
            offering for offering in summary.unavailable_offerings if offering.region == name
        ],
        listed_machines=sum(not machine.is_terminated for machine in listing.machines) if listing else None,
        listed_at=listing.requested_at if listing else None,
    )


def _build_cost_status(observer: Observer, hourly_cost: float, summary: LeaderSummary) -> CostStatus:
    config = observer.config
    needed_replicas = max(summary.needed_replicas or 0.0, config.min_ready_replicas)
    on_demand_cost = needed_replicas * statistics.fmean(
        region.on_demand_price for region in config.regions.values()
    )
    return CostStatus(
        hourly_cost=hourly_cost,
        on_demand_hourly_cost=on_demand_cost,
        savings=1 - hourly_cost / on_demand_cost if on_demand_cost and hourly_cost else None,
    )


def _list_reasons(observer: Observer, ready_counts: Counter[str], traffic: TrafficStatus) -> list[str]:
    config = observer.config
    reasons = []
    if (ready_count := ready_counts.total()) < config.min_ready_replicas:
        reasons.append(
            f"{ready_count} replicas are ready, and min_ready_replicas is {config.min_ready_replicas}"
        )
    if len(ready_counts) < min(config.min_regions, config.min_ready_replicas):
        reasons.append(
            f"{len(ready_counts)} regions have ready replicas, and min_regions is {config.min_regions}"
        )
    if traffic.refused_share > MAX_HEALTHY_REFUSED_SHARE:
        cause = "each router's /readyz names its own faults, such as an unavailable ledger"
        if (traffic.offered_streams or 0) > traffic.capacity_streams:
            cause = (
                f"demand is {traffic.offered_streams:.0f} streams, and capacity is {traffic.capacity_streams}"
            )
        reasons.append(f"routers refuse {traffic.refused_share:.0%} of attempts; {cause}")
    return reasons


def _list_warnings(observer: Observer, leader_name: str | None) -> list[str]:
    config, mirror, now = observer.config, observer.mirror, observer.get_time()
    warnings = []
    if not mirror.is_current:
        warnings.append("the control store is unreachable, so slot records may be stale")
    elif leader_name is None:
        warnings.append("no controller leads")
    if mirror.settings.mode != "running":
        warnings.append(f"no machine is launched in mode {mirror.settings.mode}; `spotmesh resume` ends it")
    if len(mirror.records) >= config.max_replicas:
        warnings.append(f"the fleet has reached max_replicas ({config.max_replicas})")
    if unreachable_regions := [name for name, market in observer.markets.items() if not market.is_reachable]:
        warnings.append(f"the API is unreachable in {', '.join(unreachable_regions)}")
    if (
        unknown_regions := {record.offering.region for record in mirror.records.values()}
        - config.regions.keys()
    ):
        warnings.append(f"machines may run in unconfigured regions: {', '.join(sorted(unknown_regions))}")
    slow_count = sum(
        agent.is_ready(now) and agent.report.speed < SLOW_SPEED for agent in observer.registry.agents.values()
    )
    if slow_count:
        warnings.append(f"{slow_count} replicas run below {SLOW_SPEED:.0%} of their rated speed")
    return warnings
