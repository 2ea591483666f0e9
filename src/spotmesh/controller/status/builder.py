"""Builds the status from what this controller observes. Leaders and standbys use the same code."""

from collections import Counter, defaultdict

import msgspec

from spotmesh.controller.observation.markets import Market
from spotmesh.controller.observation.observer import Observer
from spotmesh.controller.state.keys import LeaderSummary
from spotmesh.controller.status.cost import (
    build_cost_status,
    get_price_age_s,
    list_overflow_warnings,
    list_price_warnings,
    list_supplies,
)
from spotmesh.controller.status.diagnosis import list_reasons, list_traffic_warnings
from spotmesh.controller.status.rated_figures import list_figure_warnings
from spotmesh.controller.status.residency import build_resident_statuses
from spotmesh.controller.status.resumability import list_resume_warnings
from spotmesh.protocol.slots import SlotRecord
from spotmesh.protocol.status import FigureGroup, Health, RegionStatus, ServiceStatus
from spotmesh.providers.base import Machine
from spotmesh.runtime.admin import get_admin_url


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
    now, demand = observer.get_time(), observer.estimator.demand
    capacities: defaultdict[str, float] = defaultdict(float)
    for agent in observer.registry.agents.values():
        if agent.is_ready(now) and observer.is_usable(identity := agent.report.identity):
            units = agent.capacity * observer.get_capacity_units(agent.report)
            capacities[identity.offering.region] += units * config.replica.rated_streams
    traffic = msgspec.structs.replace(
        observer.routers.build_service_traffic(now),
        offered_streams=demand.stream_count if demand else None,
        requests_per_s=observer.estimator.requests_per_s,
        capacity_streams=round(sum(capacities.values())),
    )
    status = ServiceStatus(
        time=now,
        service=config.name,
        source="leader" if leader_summary else "standby",
        source_name=controller_name,
        health="healthy",
        leader=leader_name,
        ready_replicas=ready_counts.total(),
        ready_regions=len(ready_counts),
        reporting_agents=observer.count_reporting_agents(),
        established_agents=observer.count_established_agents(),
        min_ready_replicas=config.min_ready_replicas,
        min_regions=config.min_regions,
        max_replicas=config.max_replicas,
        needed_replicas=summary.needed_replicas,
        scheduled_replicas=summary.scheduled_replicas or 0.0,
        target_replicas=summary.target_replicas,
        is_initial_fleet_ready=summary.is_initial_fleet_ready,
        replicas=dict(Counter(record.state for record in mirror.records.values())),
        regions=regions,
        routers=observer.routers.build_router_statuses(now),
        traffic=traffic,
        residency=build_resident_statuses(config, demand, capacities),
        ttft_target_s=config.ttft_target_s,
        cost=build_cost_status(observer, summary.needed_replicas or 0.0),
        decisions=list(summary.decisions),
        settings=mirror.settings,
        revision=observer.revision,
        replicas_by_revision=dict(Counter(record.revision for record in mirror.records.values())),
        ready_replicas_by_revision=dict(
            Counter(record.revision for record in mirror.records.values() if record.state == "ready")
        ),
        replicas_by_region={name: len(records) for name, records in records_by_region.items()},
        overdue_terminations_by_revision=dict(
            Counter(
                item.revision for item in mirror.records.values() if observer.is_termination_overdue(item)
            )
        ),
        unconfigured_agents=dict(observer.count_unconfigured_agents()),
        controller_urls={
            name: get_admin_url(item.admin_address, config.security)
            for name, item in config.controllers.items()
        },
        has_unreported_requests=observer.estimator.has_unreported_requests
        and observer.estimator.is_comparison_complete,
        unknown_figures=_list_unknown_figures(observer, regions, ready_counts.total()),
    )
    reasons = list_reasons(status)
    warnings = [
        *list_traffic_warnings(status),
        *_list_warnings(observer, status),
        *list_price_warnings(observer),
        *list_figure_warnings(observer),
        *list_resume_warnings(observer),
        *list_overflow_warnings(observer),
        *summary.warnings,
    ]
    if summary.is_store_unverified and not mirror.records and mirror.settings.mode == "running":
        warnings.append(
            "the control store was empty, so launches may wait for the clouds to list earlier machines"
        )
    health: Health = "degraded" if reasons else "healthy"
    return msgspec.structs.replace(status, health=health, reasons=reasons, warnings=warnings)


def _list_unknown_figures(
    observer: Observer, regions: dict[str, RegionStatus], ready_count: int
) -> list[FigureGroup]:
    """If most agents are silent, only the routers can tell a lost fleet from a controller that is cut off."""
    mirror, now, agent_count = observer.mirror, observer.get_time(), observer.count_reporting_agents()
    groups: list[FigureGroup] = [] if mirror.is_current or mirror.records else ["slots"]
    silent_count = sum(region.silent_replicas for region in regions.values())
    if silent_count > agent_count or (groups and not agent_count):
        has_router = bool(observer.routers.list_latest_reports(now))
        if not has_router or observer.routers.count_reached_replicas(now) > ready_count:
            groups.append("replicas")
    return groups


def _build_region_status(
    observer: Observer, name: str, records: list[SlotRecord], ready_count: int, summary: LeaderSummary
) -> RegionStatus:
    region, market, now = observer.config.regions[name], observer.markets[name], observer.get_time()
    billed_counts = Counter(record.offering.capacity_type for record in records if record.machine_id)
    agents = [(record.state, observer.registry.get_agent(record)) for record in records]
    reporting = [(state, agent) for state, agent in agents if agent and agent.is_reporting(now)]
    loaded_agents = [agent for state, agent in reporting if state == "ready"]
    listing = market.listing if market.listing and market.listing.is_complete else None
    running_machines = _list_running_machines(market)
    return RegionStatus(
        cloud=region.cloud,
        geography=region.geography,
        replicas=dict(Counter(record.state for record in records)),
        ready_replicas=ready_count,
        hung_replicas=sum(agent.is_hung for agent in loaded_agents),
        slow_replicas=sum(agent.is_ready(now) and agent.capacity < 1 for agent in loaded_agents),
        silent_replicas=sum(record.state == "ready" for record in records) - len(loaded_agents),
        spot_replicas=billed_counts["spot"],
        on_demand_replicas=billed_counts["on-demand"],
        reserved_replicas=sum(
            bool(record.machine_id and record.offering.reservation_id) for record in records
        ),
        replicas_under_notice=sum(record.notice_deadline is not None for record in records),
        ready_replicas_under_notice=sum(
            agent.is_ready(now) and agent.report.notice_remaining_s is not None for agent in loaded_agents
        ),
        stream_count=sum(agent.report.stream_count for _, agent in reporting),
        hourly_cost=sum(supply.hourly_cost for supply in list_supplies(observer, [name], records)),
        price_age_s=get_price_age_s(observer, [name]),
        is_cordoned=name in observer.mirror.settings.cordoned_regions,
        is_api_reachable=market.is_reachable,
        unavailable_offerings=[
            offering for offering in summary.unavailable_offerings if offering.region == name
        ],
        listed_machines=sum(not observer.is_foreign_machine(item) for item in running_machines)
        if listing
        else None,
        listed_at=listing.requested_at if listing else None,
    )


def _list_running_machines(market: Market) -> list[Machine]:
    return [item for item in market.listing.machines if not item.is_terminated] if market.listing else []


def _list_warnings(observer: Observer, status: ServiceStatus) -> list[str]:
    config, mirror = observer.config, observer.mirror
    warnings = observer.authenticator.list_warnings()
    if not mirror.is_current:
        warnings.append("the control store is unreachable, so slot records may be stale")
    elif status.leader is None:
        warnings.append("no controller leads")
    if mirror.settings.mode != "running":
        warnings.append(f"no machine is launched in mode {mirror.settings.mode}; `spotmesh resume` ends it")
    if (canary := mirror.settings.canary) and canary.revision not in status.ready_replicas_by_revision:
        warnings.append(f"the canary {canary.revision} has no ready replica, so it gets no traffic")
    if len(mirror.records) >= config.max_replicas:
        warnings.append(f"the fleet has reached max_replicas ({config.max_replicas})")
    if unreachable_regions := [name for name, market in observer.markets.items() if not market.is_reachable]:
        error = observer.markets[unreachable_regions[0]].listing_error
        warnings.append(f"the API is unreachable in {', '.join(unreachable_regions)}: {error}")
    for name, market in observer.markets.items():
        if market.is_reachable and market.is_listing_overdue:
            warnings.append(f"the listing of {name} is overdue: {market.listing_error}")
        elif market.is_reachable and market.listing and not market.listing.is_complete:
            warnings.append(f"the listing of {name} is incomplete: {market.listing_error}")
        foreign_count = sum(map(observer.is_foreign_machine, _list_running_machines(market)))
        if foreign_count and mirror.is_current:
            warnings.append(
                f"{foreign_count} machines in {name} have the name {config.name} but another cluster token; "
                "unless another service uses them, terminate them in the cloud"
            )
    if unknown_regions := status.replicas_by_region.keys() - config.regions.keys():
        warnings.append(
            f"machines may run in unconfigured regions: {', '.join(sorted(unknown_regions))}; "
            "terminate them in the cloud, then `spotmesh cordon` the region to close their records"
        )
    for name, count in status.unconfigured_agents.items():
        warnings.append(
            f"{count} machines run without records in the unconfigured region {name}; "
            "`spotmesh apply` a file that has it, or terminate them in the cloud"
        )
    if mirror.damaged_slot_ids:
        warnings.append(f"slot records cannot be decoded: {', '.join(sorted(mirror.damaged_slot_ids))}")
    for condition, counts in (
        ("hung", {name: region.hung_replicas for name, region in status.regions.items()}),
        ("silent", {name: region.silent_replicas for name, region in status.regions.items()}),
        ("slow", {name: region.slow_replicas for name, region in status.regions.items()}),
    ):
        if locations := ", ".join(f"{count} in {name}" for name, count in counts.items() if count):
            warnings.append(f"{condition} replicas: {locations}")
    return warnings
