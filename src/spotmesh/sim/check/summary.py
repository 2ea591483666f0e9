"""The report for a terminal."""

from collections import Counter
from collections.abc import Mapping
from itertools import groupby

import msgspec
from rich import box
from rich.console import Console
from rich.table import Table
from rich.text import Text

from spotmesh.sim.check.report import Distribution, Report

MAX_EPISODES = 12
MAX_HOSTS = 3
"""Those with the most steal time."""


def print_report(report: Report, console: Console | None = None) -> None:
    console = console or Console()
    title = (
        f"{report.scenario}: {report.duration_s:g} s, seed {report.seed}, "
        f"fleet scale {report.fleet_scale:g}, stream scale {report.stream_scale:g}"
    )
    if report.score_from_s:
        title += f", scored from {report.score_from_s:g} s"
    console.print(Text(title, style="bold"))
    table = Table.grid(padding=(0, 2))
    for name, value in _list_figures(report):
        table.add_row(Text(name, style="dim"), Text(value))
    table.add_row()
    for promise, is_held in report.promises.items():
        table.add_row(promise, Text("held", style="green") if is_held else Text("VIOLATED", style="bold red"))
    console.print(table)
    if not report.is_settling_observed:
        console.print(Text("no_untracked: the run ended too early to show that records settle within 60 s."))
    for name, count in report.excused_attempts.items():
        console.print(Text(f"excused {name} ({count:,})", style="dim"))
    for violation in report.violations:
        console.print(Text(f"\n{violation.promise}: {violation.clause} ({violation.count:,})", style="red"))
        for example in violation.examples:
            console.print(Text(f"  {example}"))
    for reason in report.invalid_reasons:
        console.print(Text(f"invalid: {reason}", style="yellow"))
    if report.passed:
        console.print(Text("\nThe run is valid and every promise held.", style="bold green"))
    else:
        verdict = "A promise was violated." if report.violations else "No promise was violated."
        validity = "The run is valid." if report.valid else "The run is not valid."
        console.print(Text(f"\n{validity} {verdict}", style="bold red"))


def print_time_tables(report: Report, console: Console | None = None) -> None:
    """Print where the time went, as Markdown tables."""
    console = console or Console(width=200)
    tables: dict[str, Mapping[str, msgspec.Struct]] = {
        "phase": report.phases,
        "seconds": _list_distributions(report),
        "role": report.roles,
        "host": report.hosts,
    }
    for title, rows in tables.items():
        if not rows:
            continue
        table = Table(title, *next(iter(rows.values())).__struct_fields__, box=box.MARKDOWN)
        for name, figures in rows.items():
            values = msgspec.structs.astuple(figures)
            cells = (
                _format_counts(item) if isinstance(item, dict) else _format(item, ".4g") for item in values
            )
            table.add_row(Text(name), *map(Text, cells))
        console.print(table)


def _list_figures(report: Report) -> list[tuple[str, str]]:
    figures = [
        ("requests", _format_group(report.requests, report.bad_by_cause)),
        (
            "bad per million",
            f"{_format(report.bad_per_million, ',.1f')} "
            f"(by tokens {_format(report.bad_tokens_per_million, ',.1f')}, "
            f"busiest tenant {_format(report.busiest_tenant_bad_per_million, ',.1f')}, "
            f"others {_format(report.other_tenants_bad_per_million, ',.1f')})",
        ),
        *_list_episodes(report),
        (
            "capacity",
            f"short by {_format(report.capacity_shortfall_per_million, ',.1f')} per million, "
            f"refused with room {_format(report.refused_with_room_per_million, ',.1f')} per million",
        ),
        (
            "relative cost",
            f"{_format(report.relative_cost)} "
            f"(served cost {_format(report.served_cost)}, "
            f"bill {report.bill:,.2f}, on-demand {report.on_demand_bill:,.2f}"
            + (f", overflow {report.overflow_bill:,.2f})" if report.overflow_bill else ")"),
        ),
        ("work amplification", _format(report.work_amplification)),
        (
            "replicas",
            f"at least {report.min_ready_replicas} ready, {report.reclaims} reclaimed, "
            f"{report.launches} launched, {report.engine_crashes} engine crashes",
        ),
        (
            "CPU",
            f"routers {report.router_cpu_s:,.1f} s, "
            f"busiest generator {report.busiest_generator_cpu_share:.0%}",
        ),
    ]
    figures += [(name, _format_distribution(value)) for name, value in _list_distributions(report).items()]
    figures.append(("gaps over 250 ms", f"{report.long_gap_share:.2%} of the streams"))
    figures += [
        (f"causes: {kind.replace('_', ' ')}", _format_counts(causes))
        for kind, causes in report.delays.items()
        if causes
    ]
    for name, host in sorted(report.hosts.items(), key=lambda item: -item[1].steal_share)[:MAX_HOSTS]:
        steal = f"steal {host.steal_share:.1%} ({host.steal_s:,.0f} s, peak {host.peak_steal_share:.0%})"
        figures.append((f"host {name}", f"busy {host.busy_share:.0%}, {steal}"))
    if report.shortage_s:
        utilization = _format(report.shortage_good_utilization, ".1%")
        figures.append(
            ("shortage", f"{report.shortage_s} s, good requests used {utilization} of rated streams")
        )
    if report.flex:
        figures.append(("flex requests", _format_group(report.flex.requests, report.flex.bad_by_cause)))
    if report.regenerated_calls:
        others = _format(report.bad_without_regenerated_calls_per_million, ",.1f")
        unavoidable_count = report.unavoidable_late_calls
        late_count = report.bad_by_cause.get("regenerated_call", 0)
        text = f"{report.regenerated_calls:,}, {late_count:,} late ({unavoidable_count:,} unavoidable)"
        figures.append(("regenerated calls", f"{text}; other bad per million {others}"))
    if report.failed_streams:
        figures.append(("failed streams", _format_counts(report.failed_streams)))
    if report.reconnected_attempts:
        text = (
            f"{report.reconnected_attempts:,} attempts, {report.reconnected_without_fault:,} without a fault"
        )
        figures.append(("reconnects", text))
    for router in report.lost_routers[:MAX_EPISODES]:
        cost = f"{router.bad_requests:,} bad, or {_format(router.arrivals_s, '.1f')} s of its arrivals"
        figures.append(("lost router", f"{router.name} at {router.at_s:g} s: {cost}"))
    if report.lost_routers:
        figures.append(("between events", f"{report.settled_bad_requests:,} bad"))
    if report.cached_token_share:
        scored_share = _format(report.reported_cached_token_share, ".1%")
        figures.append(
            ("cached tokens", f"{report.cached_token_share:.1%} of prompt tokens ({scored_share} if scored)")
        )
    if report.kv_waits:
        figures.append(("KV memory", f"{report.kv_waits:,} requests waited in an engine"))
    if report.wrong_usage_responses:
        figures.append(("wrong usage", f"{report.wrong_usage_responses:,} responses"))
    return figures


def _list_distributions(report: Report) -> dict[str, Distribution]:
    distributions = {
        "time to first token": report.ttft_s,
        "longest token gap": report.token_gap_s,
        "time to refusal": report.refusal_s,
        **{f"resume gap, {kind}": gaps for kind, gaps in report.resume_gap_s.items()},
        **{f"resume delay, {kind}": delays for kind, delays in report.resume_delay_s.items()},
        "reconnect gap": report.reconnect_gap_s,
        "notice to launch": report.replacement_launch_s,
        "launch to ready": report.launch_to_ready_s,
        "schedule lag": report.schedule_lag_s,
    }
    return {name: values for name, values in distributions.items() if values.count}


def _list_episodes(report: Report) -> list[tuple[str, str]]:
    """Describe the first runs of consecutive windows that have bad requests."""
    episodes = []
    for has_bad, group in groupby(report.windows, lambda window: window.bad_requests > 0):
        if has_bad:
            windows = list(group)
            causes = sum((Counter(window.bad_by_cause) for window in windows), Counter[str]())
            text = _format_group(sum(window.requests for window in windows), causes)
            episodes.append((f"  {windows[0].start_s:g} to {windows[-1].end_s:g} s", text))
    return episodes[:MAX_EPISODES]


def _format_group(request_count: int, bad_by_cause: dict[str, int]) -> str:
    causes = _format_counts(bad_by_cause)
    return f"{request_count:,} scored, {sum(bad_by_cause.values()):,} bad" + (causes and f" ({causes})")


def _format_counts(counts: dict[str, int]) -> str:
    return ", ".join(f"{name} {count:,}" for name, count in counts.items())


def _format(value: float | None, format_spec: str = ".3f") -> str:
    return "-" if value is None else format(value, format_spec)


def _format_distribution(values: Distribution) -> str:
    quantiles = {"p50": values.p50, "p99": values.p99, "max": values.max}
    return (
        ", ".join(f"{name} {_format(value)} s" for name, value in quantiles.items()) + f" ({values.count:,})"
    )
