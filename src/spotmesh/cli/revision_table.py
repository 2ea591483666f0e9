"""The table in `spotmesh status` that compares a canary with the stable revision."""

from rich.table import Table

from spotmesh.protocol.status import RevisionTraffic, ServiceStatus


def describe_revisions(status: ServiceStatus) -> str:
    canary, notes = status.settings.canary, []
    if canary:
        notes.append(f"canary {canary.revision} gets {100 * canary.traffic_share:g}% of the conversations")
    current = (status.revision, canary and canary.revision)
    if others := [
        f"{count} on {name}" for name, count in status.replicas_by_revision.items() if name not in current
    ]:
        notes.append(f"still {', '.join(others)}")
    return f"{status.revision}" + (f" ({'; '.join(notes)})" if notes else "")


def build_revision_table(status: ServiceStatus) -> Table:
    table = Table("revision", box=None, pad_edge=False)
    for heading in ("ready", "share", "answers/s", "failures/s", "resumes/s", "p50 TTFT", "p99 TTFT"):
        table.add_column(heading, justify="right")
    by_revision = status.traffic.by_revision
    total_rate = sum(item.answers_per_s + item.failures_per_s for item in by_revision.values())
    for name in sorted(by_revision.keys() | status.replicas_by_revision.keys()):
        traffic = by_revision.get(name, RevisionTraffic())
        table.add_row(
            name,
            str(status.ready_replicas_by_revision.get(name, 0)),
            f"{(traffic.answers_per_s + traffic.failures_per_s) / total_rate:.1%}" if total_rate else "",
            *(
                f"{rate:,.1f}"
                for rate in (traffic.answers_per_s, traffic.failures_per_s, traffic.resumes_per_s)
            ),
            *(
                "" if value is None else f"{value:.2f} s"
                for value in (traffic.ttft_p50_s, traffic.ttft_p99_s)
            ),
        )
    return table
