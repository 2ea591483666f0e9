"""What a run shows while it lasts: log lines, or a live view for a terminal."""

import asyncio
import logging
import time

from rich.console import Console, Group, RenderableType
from rich.live import Live
from rich.table import Table
from rich.text import Text

from spotmesh.protocol.status import RegionStatus, ServiceStatus
from spotmesh.sim.cluster.run import RunningCluster
from spotmesh.sim.traffic import read_progress

LOG_INTERVAL_S = 30.0
LIVE_INTERVAL_S = 0.5
PLAIN_INTERVAL_S = 5.0
DECISION_COUNT = 4
READY_SYMBOL, NOTICE_SYMBOL, LOADING_SYMBOL = "#", "!", "."

logger = logging.getLogger(__name__)


async def log_progress(cluster: RunningCluster) -> None:
    logger.info("time 0: routers and the API key are in %s", cluster.plan.directory.path / "cluster.json")
    logger.info("%s", describe_dashboard(cluster))
    while True:
        await asyncio.sleep(LOG_INTERVAL_S)
        logger.info("%s", summarize_progress(cluster).plain)


async def show_progress(cluster: RunningCluster, console: Console) -> None:
    """Redraw the fleet in place on a terminal. Elsewhere, print it every PLAIN_INTERVAL_S."""
    console.print(Text(describe_dashboard(cluster)), soft_wrap=True)
    if not console.is_interactive:
        while True:
            console.print(summarize_progress(cluster), soft_wrap=True)
            regions = cluster.recorder.status.regions if cluster.recorder.status else {}
            bars = (
                Text.assemble(f"{name} [", _draw_replicas(region), "]") for name, region in regions.items()
            )
            console.print(Text("  ") + Text("  ").join(bars), soft_wrap=True)
            await asyncio.sleep(PLAIN_INTERVAL_S)
    with Live(console=console, auto_refresh=False) as live:
        while True:
            live.update(_draw_fleet(cluster), refresh=True)
            await asyncio.sleep(LIVE_INTERVAL_S)


def describe_dashboard(cluster: RunningCluster) -> str:
    manifest = cluster.manifest
    return (
        f"Dashboard: {manifest.dashboard_url} (any user name; the password is in {manifest.admin_token_file})"
    )


def summarize_progress(cluster: RunningCluster) -> Text:
    plan, status = cluster.plan, cluster.recorder.status
    elapsed_s, duration_s = time.time() - cluster.manifest.start_time, plan.scenario.duration_s
    parts = [Text(f"{elapsed_s:.0f} s")]
    if plan.options.has_traffic:
        parts[0].append(f" of {duration_s:g}" if elapsed_s <= duration_s else " (last requests)")
    if status:
        parts.append(Text(status.health, "green" if status.health == "healthy" else "red"))
        parts.append(Text(f"{status.ready_replicas} replicas ready"))
        if status.cost.savings is not None:
            parts.append(
                Text(f"${status.cost.hourly_cost:,.0f}/h ({1 - status.cost.savings:.0%} of on-demand)")
            )
    if plan.host_name in plan.generator_hosts:
        traffic = read_progress(plan.directory)
        parts.append(Text(f"{traffic.good_count:,} good", "green"))
        parts.append(Text(f"{traffic.bad_count:,} bad", "red" if traffic.bad_count else ""))
        parts.append(Text(f"{traffic.open_stream_count:,} streaming"))
    return Text(", ").join(parts)


def _draw_fleet(cluster: RunningCluster) -> RenderableType:
    status = cluster.recorder.status
    if status is None:
        return summarize_progress(cluster)
    table = Table("Region", "Replicas", "Spot", "On-demand", "Streams", "$/h")
    table.columns[1].min_width = 14
    for name, region in status.regions.items():
        counts = (
            region.spot_replicas,
            region.on_demand_replicas,
            region.stream_count,
            round(region.hourly_cost),
        )
        table.add_row(Text(name), _draw_replicas(region), *map(str, counts))
    legend = Text.assemble(
        (READY_SYMBOL, "green"),
        " ready  ",
        (NOTICE_SYMBOL, "red"),
        " under notice  ",
        (LOADING_SYMBOL, "yellow"),
        " loading",
    )
    return Group(
        summarize_progress(cluster), table, legend, *_describe_decisions(status, cluster.manifest.start_time)
    )


def _draw_replicas(region: RegionStatus) -> Text:
    loading_count = region.replicas.get("launching", 0) + region.replicas.get("loading", 0)
    return Text.assemble(
        (READY_SYMBOL * (region.ready_replicas - region.replicas_under_notice), "green"),
        (NOTICE_SYMBOL * region.replicas_under_notice, "red"),
        (LOADING_SYMBOL * loading_count, "yellow"),
    )


def _describe_decisions(status: ServiceStatus, time_zero: float) -> list[Text]:
    return [
        Text(
            f"{decision.time - time_zero:3.0f} s  {decision.action} "
            f"{decision.offering.region if decision.offering else ''}: {decision.reason}",
            "dim",
            no_wrap=True,
            overflow="ellipsis",
        )
        for decision in status.decisions[-DECISION_COUNT:]
        if decision.time >= time_zero
    ]
