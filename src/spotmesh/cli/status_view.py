"""The text form of `spotmesh status`."""

import time
import typing

from rich.console import Console
from rich.table import Table

from spotmesh.cli.revision_table import build_revision_table, describe_revisions
from spotmesh.cli.supply_table import build_supply_table
from spotmesh.protocol.slots import SlotState, describe_pool, get_capacity_source
from spotmesh.protocol.status import Decision, FigureGroup, RegionStatus, ServiceStatus, TrafficStatus
from spotmesh.protocol.traffic import describe_causes

MAX_SHOWN_DECISIONS = 15
UNBOUNDED_WIDTH = 200


def print_status(status: ServiceStatus) -> None:
    # Reasons quote clouds' error messages, which must not be read as markup.
    console = Console(markup=False, highlight=False, emoji=False)
    if not console.is_terminal:
        console.width = UNBOUNDED_WIDTH
    console.print(
        f"{status.service}: {status.health}", style="green" if status.health == "healthy" else "red"
    )
    for reason in status.reasons:
        console.print(f"  reason: {reason}", style="red")
    for warning in status.warnings:
        console.print(f"  warning: {warning}", style="yellow")
    if status.silent_controllers:
        console.print(f"  warning: no answer from {', '.join(status.silent_controllers)}", style="yellow")
    if status.source != "none":
        console.print(_build_overview(status))
    if status.settings.canary:
        console.print("", build_revision_table(status))
    if status.cost.supplies:
        console.print("", build_supply_table(status.cost.supplies))
    if status.regions:
        console.print("", _build_region_table(status))
    if status.routers:
        console.print("", _build_router_table(status))
    if status.decisions:
        console.print("", _build_decision_table(status.decisions[-MAX_SHOWN_DECISIONS:]))


def _qualify_figure(status: ServiceStatus, group: FigureGroup, text: str) -> str:
    return f"unknown; those that report show {text}" if group in status.unknown_figures else text


def _build_overview(status: ServiceStatus) -> Table:
    table = Table.grid(padding=(0, 2))
    source = "router" if status.source == "routers" else status.source
    table.add_row("Leader", f"{status.leader or 'none'} (answered by {source} {status.source_name})")
    ready = f"{status.ready_replicas} replicas in {status.ready_regions} regions"
    table.add_row(
        "Ready",
        _qualify_figure(status, "replicas", ready)
        + f" (floor {status.min_ready_replicas} in {status.min_regions}, cap {status.max_replicas})",
    )
    if status.source == "routers":
        return table
    traffic, cost = status.traffic, status.cost
    if status.needed_replicas is not None:
        scheduled = f" ({status.scheduled_replicas:g} scheduled)" if status.scheduled_replicas else ""
        table.add_row(
            "Plan", f"{status.needed_replicas:g} needed{scheduled}, {status.target_replicas} with headroom"
        )
    offered = (
        "not yet measured" if traffic.offered_streams is None else f"{traffic.offered_streams:,.0f} streams"
    )
    capacity = "unknown" if "replicas" in status.unknown_figures else f"{traffic.capacity_streams:,}"
    demand = f"{offered} (capacity {capacity}, open {traffic.open_streams:,})"
    table.add_row("Demand", _qualify_figure(status, "traffic", demand))
    for limit, resident in status.residency.items():
        table.add_row(
            "Residency",
            f"{resident.offered_streams:,.0f} streams must stay in {limit} "
            f"(capacity {resident.capacity_streams:,})",
        )
    requests = (
        f"{traffic.requests_per_s:,.1f}/s; with retries {traffic.attempts_per_s:,.1f} attempts/s, "
        f"{traffic.refused_share:.1%} refused"
    )
    table.add_row("Requests", _qualify_figure(status, "traffic", requests))
    for label, rates in (("Refusals", traffic.refusals_by_cause), ("Failures", traffic.failures_by_cause)):
        if rates:
            table.add_row(label, describe_causes(rates))
    if ttft := _describe_ttft(traffic, status.ttft_target_s):
        table.add_row("TTFT", f"p99 {ttft} (target {status.ttft_target_s} s), p50 {traffic.ttft_p50_s:.2f} s")
    if traffic.cache_hit_rate is not None:
        table.add_row("Cache", f"{traffic.cache_hit_rate:.0%} of prompt tokens hit")
    if traffic.flex_attempts_per_s or traffic.flex_open_streams:
        table.add_row(
            "Flex",
            f"{traffic.flex_open_streams:,} streams, {traffic.flex_attempts_per_s:,.1f} attempts/s, "
            f"{traffic.flex_refusals_per_s:,.1f} refusals/s",
        )
    ratio = "" if cost.savings is None else f" ({1 - cost.savings:.0%} of on-demand without spares)"
    limit = "" if cost.max_hourly_cost is None else f", limit {cost.max_hourly_cost:,.2f}"
    bill = "unknown" if "slots" in status.unknown_figures else f"{cost.hourly_cost:,.2f} per hour{ratio}"
    table.add_row("Cost", bill + limit)
    age_s = cost.price_age_s
    table.add_row("Prices", "as configured" if age_s is None else f"from providers, up to {age_s:,.0f} s old")
    table.add_row("Revision", describe_revisions(status))
    return table


def _build_region_table(status: ServiceStatus) -> Table:
    states = typing.get_args(SlotState)
    table = Table("region", box=None, pad_edge=False)
    for heading in (*states, "spot", "on-demand", "reserved", "cost/h"):
        table.add_column(heading, justify="right")
    table.add_column("notes")
    for name, region in status.regions.items():
        counts = [
            *(region.replicas.get(state, 0) for state in states),
            region.spot_replicas,
            region.on_demand_replicas - region.reserved_replicas,
            region.reserved_replicas,
        ]
        table.add_row(name, *map(str, counts), f"{region.hourly_cost:,.2f}", _describe_region(region))
    return table


def _describe_region(region: RegionStatus) -> str:
    notes = []
    if region.is_cordoned:
        notes.append("cordoned")
    if not region.is_api_reachable:
        notes.append("API unreachable")
    if region.replicas_under_notice:
        notes.append(f"{region.replicas_under_notice} under notice")
    for condition, count in (
        ("hung", region.hung_replicas),
        ("silent", region.silent_replicas),
        ("slow", region.slow_replicas),
    ):
        if count:
            notes.append(f"{count} {condition}")
    if region.unavailable_offerings:
        notes.append(f"{len(region.unavailable_offerings)} offerings in backoff")
    return ", ".join(notes)


def _build_router_table(status: ServiceStatus) -> Table:
    table = Table("router", "region", "state", box=None, pad_edge=False)
    for heading in ("streams", "attempts/s", "refused", "p99 TTFT", "cache hits"):
        table.add_column(heading, justify="right")
    table.add_column("causes")
    for name, router in status.routers.items():
        if router.state == "silent":
            table.add_row(name, router.region, "stopped" if router.is_stopped else router.state)
            continue
        traffic = router.traffic
        causes = [
            router.unready_reason,
            router.ledger_error,
            describe_causes(traffic.refusals_by_cause),
            describe_causes(traffic.failures_by_cause),
        ]
        table.add_row(
            name,
            router.region,
            router.state,
            f"{traffic.open_streams:,}",
            f"{traffic.attempts_per_s:,.1f}",
            f"{traffic.refused_share:.1%}",
            _describe_ttft(traffic, status.ttft_target_s),
            "" if traffic.cache_hit_rate is None else f"{traffic.cache_hit_rate:.0%}",
            "; ".join(filter(None, causes)),
        )
    return table


def _describe_ttft(traffic: TrafficStatus, target_s: float | None) -> str:
    if traffic.ttft_p99_s is None:
        return ""
    is_missed = target_s is not None and traffic.ttft_p99_s > target_s
    return f"{traffic.ttft_p99_s:.2f} s{' MISSED' if is_missed else ''}"


def _build_decision_table(decisions: list[Decision]) -> Table:
    table = Table("time (UTC)", "decision", "offering", "reason", box=None, pad_edge=False)
    for decision in decisions:
        offering = decision.offering
        times = (decision.time, decision.repeated_at or decision.time)
        table.add_row(
            "-".join(dict.fromkeys(time.strftime("%H:%M:%S", time.gmtime(item)) for item in times)),
            f"{decision.action} {decision.count}" if offering else decision.action,
            f"{describe_pool(offering)} {get_capacity_source(offering)}" if offering else "",
            decision.reason,
        )
    return table
