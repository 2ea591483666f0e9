"""The text form of `spotmesh status`."""

import time
import typing

from rich.console import Console
from rich.table import Table

from spotmesh.protocol.slots import SlotState
from spotmesh.protocol.status import Decision, RegionStatus, ServiceStatus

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
    if status.source != "none":
        console.print(_build_overview(status))
    if status.regions:
        console.print("", _build_region_table(status))
    if status.decisions:
        console.print("", _build_decision_table(status.decisions[-MAX_SHOWN_DECISIONS:]))


def _build_overview(status: ServiceStatus) -> Table:
    table = Table.grid(padding=(0, 2))
    source = "router" if status.source == "routers" else status.source
    table.add_row("Leader", f"{status.leader or 'none'} (answered by {source} {status.source_name})")
    table.add_row(
        "Ready",
        f"{status.ready_replicas} replicas in {status.ready_regions} regions "
        f"(floor {status.min_ready_replicas} in {status.min_regions}, cap {status.max_replicas})",
    )
    if status.source == "routers":
        return table
    traffic, cost = status.traffic, status.cost
    if status.needed_replicas is not None:
        table.add_row("Plan", f"{status.needed_replicas:g} needed, {status.target_replicas} with headroom")
    offered = (
        "not yet measured" if traffic.offered_streams is None else f"{traffic.offered_streams:,.0f} streams"
    )
    table.add_row(
        "Demand", f"{offered} (capacity {traffic.capacity_streams:,}, open {traffic.open_streams:,})"
    )
    ttft = "" if traffic.ttft_p99_s is None else f", p99 TTFT {traffic.ttft_p99_s:.2f} s"
    table.add_row(
        "Requests", f"{traffic.requests_per_s:,.1f}/s, {traffic.refusals_per_s:,.1f} refusals/s{ttft}"
    )
    ratio = "" if cost.savings is None else f" ({1 - cost.savings:.0%} of on-demand without spares)"
    table.add_row("Cost", f"{cost.hourly_cost:,.2f} per hour{ratio}")
    others = [
        f"{count} on {name}" for name, count in status.replicas_by_revision.items() if name != status.revision
    ]
    table.add_row("Revision", f"{status.revision}" + (f" (still {', '.join(others)})" if others else ""))
    return table


def _build_region_table(status: ServiceStatus) -> Table:
    states = typing.get_args(SlotState)
    table = Table("region", box=None, pad_edge=False)
    for heading in (*states, "spot", "on-demand", "cost/h"):
        table.add_column(heading, justify="right")
    table.add_column("notes")
    for name, region in status.regions.items():
        counts = [
            *(region.replicas.get(state, 0) for state in states),
            region.spot_replicas,
            region.on_demand_replicas,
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
    if region.unavailable_offerings:
        notes.append(f"{len(region.unavailable_offerings)} offerings in backoff")
    return ", ".join(notes)


def _build_decision_table(decisions: list[Decision]) -> Table:
    table = Table("time (UTC)", "decision", "offering", "reason", box=None, pad_edge=False)
    for decision in decisions:
        offering = decision.offering
        table.add_row(
            time.strftime("%H:%M:%S", time.gmtime(decision.time)),
            f"{decision.action} {decision.count}" if offering else decision.action,
            f"{offering.region}/{offering.zone} {offering.capacity_type}" if offering else "",
            decision.reason,
        )
    return table
