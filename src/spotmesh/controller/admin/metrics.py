"""The controller's Prometheus metrics, derived from its status at each scrape."""

import typing
from collections.abc import Iterable, Iterator, Mapping

from prometheus_client import Metric
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, SummaryMetricFamily

from spotmesh.controller.leader.term import LeaderCounters
from spotmesh.controller.observation.agents import Agent
from spotmesh.protocol.slots import SlotState
from spotmesh.protocol.status import DecisionAction, Health, ServiceStatus

PREFIX = "spotmesh_controller_"
GAUGE_NAMES_BY_GROUP = {
    "replicas": ("ready_replicas", "ready_regions", "capacity_streams"),
    "slots": ("hourly_cost",),
}
"""Omitted while the group is in ServiceStatus.unknown_figures."""


def collect_metrics(
    status: ServiceStatus, merged_health: Health | None, counters: LeaderCounters, is_store_reachable: bool
) -> Iterator[Metric]:
    """`status` is this controller's own view. merged_health is None until the views have been merged."""
    gauges: dict[str, tuple[str, float | None]] = {
        "is_leader": ("1 on the leader.", status.source == "leader"),
        "degraded": ("1 while /status says `degraded`.", (merged_health or status.health) == "degraded"),
        "store_reachable": ("1 while the watch of the control store is open.", is_store_reachable),
        "launches_paused": ("1 after `pause` or `teardown`.", status.settings.mode != "running"),
        "ready_replicas": ("Replicas that can generate.", status.ready_replicas),
        "ready_regions": ("Regions with a ready replica.", status.ready_regions),
        "min_ready_replicas": ("The configured floor.", status.min_ready_replicas),
        "max_replicas": ("The configured cap.", status.max_replicas),
        "needed_replicas": ("Forecast demand at rated load.", status.needed_replicas),
        "target_replicas": ("Needed replicas plus headroom.", status.target_replicas),
        "offered_streams": ("Demand, with refusals and without retries.", status.traffic.offered_streams),
        "capacity_streams": ("Rated streams of the ready replicas.", status.traffic.capacity_streams),
        "reporting_routers": ("Routers that report demand.", status.traffic.reporting_routers),
        "cache_hit_ratio": ("Prompt tokens found in engines' caches.", status.traffic.cache_hit_rate),
        "warnings": ("Warnings in the status.", len(status.warnings)),
        "hourly_cost": ("Price of the running machines.", status.cost.hourly_cost),
        "price_age_seconds": ("Age of the oldest price from a provider.", status.cost.price_age_s),
        "on_demand_hourly_cost": (
            "On-demand price of the needed replicas.",
            status.cost.on_demand_hourly_cost,
        ),
    }
    unknown_names = {name for group in status.unknown_figures for name in GAUGE_NAMES_BY_GROUP.get(group, ())}
    for name, (documentation, value) in gauges.items():
        if value is not None and name not in unknown_names:
            yield GaugeMetricFamily(PREFIX + name, documentation, value=float(value))

    supplies = {(item.source, item.machine_type): item for item in status.cost.supplies}
    for name, documentation in (
        ("ready_capacity", "In replicas of the default type."),
        ("hourly_cost", "Price of the machines or reservations."),
    ):
        values: dict[tuple[str, ...], float] = {key: getattr(item, name) for key, item in supplies.items()}
        yield _create_gauge_family(f"supply_{name}", documentation, ("source", "machine_type"), values)

    canary = status.settings.canary
    yield _create_gauge_family(
        "canary_traffic_ratio",
        "The share of conversations that the operator has assigned to the canary.",
        ("revision",),
        {(canary.revision,): canary.traffic_share} if canary else {},
    )
    yield _create_gauge_family(
        "revision_ready_slots",
        "Slot records in the state `ready`.",
        ("revision",),
        {(name,): count for name, count in status.ready_replicas_by_revision.items()},
    )

    regions = status.regions.items()
    yield _create_gauge_family(
        "slots",
        "Open slot records.",
        ("region", "state"),
        {
            (name, state): region.replicas.get(state, 0)
            for name, region in regions
            for state in typing.get_args(SlotState)
        },
    )
    yield _create_gauge_family(
        "machines",
        "Machines that are billed.",
        ("region", "capacity_type"),
        {(name, "spot"): region.spot_replicas for name, region in regions}
        | {
            (name, "on-demand"): region.on_demand_replicas - region.reserved_replicas
            for name, region in regions
        }
        | {(name, "reserved"): region.reserved_replicas for name, region in regions},
    )
    yield _create_gauge_family(
        "impaired_replicas",
        "Loaded replicas that serve less than their rated load, or nothing.",
        ("region", "condition"),
        {(name, "hung"): region.hung_replicas for name, region in regions}
        | {(name, "silent"): region.silent_replicas for name, region in regions}
        | {(name, "slow"): region.slow_replicas for name, region in regions},
    )
    yield _create_gauge_family(
        "api_reachable",
        "1 while the region's API answers.",
        ("region",),
        {(name,): region.is_api_reachable for name, region in regions},
    )
    yield _create_gauge_family(
        "offerings_in_backoff",
        "Offerings that recently refused a launch or failed a boot.",
        ("region",),
        {(name,): len(region.unavailable_offerings) for name, region in regions},
    )

    decisions = CounterMetricFamily(PREFIX + "decisions", "Decisions made as leader.", labels=["action"])
    for action in typing.get_args(DecisionAction):
        decisions.add_metric([action], counters.decisions[action])
    yield decisions
    yield CounterMetricFamily(PREFIX + "terms", "Terms of leadership started.", value=counters.term_count)
    yield SummaryMetricFamily(
        PREFIX + "pass_duration_seconds",
        "Duration of reconciliation passes.",
        count_value=counters.pass_count,
        sum_value=counters.pass_duration_s,
    )


def build_replica_expiry_metric(agents: Iterable[Agent], now: float) -> Metric:
    """Prometheus scrapes no replica by default, so their reports carry the time."""
    expiry_times: dict[tuple[str, ...], float] = {}
    for agent in agents:
        if (expiry_time := agent.report.certificate_expires_at) and agent.is_reporting(now):
            key = (agent.report.identity.offering.region,)
            expiry_times[key] = min(expiry_time, expiry_times.get(key, expiry_time))
    return _create_gauge_family(
        "replica_certificate_expiry_timestamp_seconds",
        "When the first certificate that a replica has loaded expires.",
        ("region",),
        expiry_times,
    )


def _create_gauge_family(
    name: str, documentation: str, labels: tuple[str, ...], values: Mapping[tuple[str, ...], float]
) -> Metric:
    family = GaugeMetricFamily(PREFIX + name, documentation, labels=labels)
    for label_values, value in values.items():
        family.add_metric(label_values, float(value))
    return family
