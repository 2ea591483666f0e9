"""How each role's processes and each host spent their time."""

from collections import Counter, defaultdict
from collections.abc import Mapping

import numpy as np

from spotmesh.sim.check.fleet import Machine, count_by_second
from spotmesh.sim.check.report import HostFigures, ReportFields, RoleFigures, compute_ratio
from spotmesh.sim.check.run import Run
from spotmesh.sim.check.stalls import StallIndex
from spotmesh.sim.records import HostSample, ProcessSample


def score_time_use(
    run: Run, machines: list[Machine], stalls: StallIndex, delay_counts: Mapping[str, Counter[str]]
) -> ReportFields:
    """delay_counts has the causes of delays by host."""
    by_role: defaultdict[str, defaultdict[tuple[str, int], list[ProcessSample]]] = defaultdict(
        lambda: defaultdict(list)
    )
    for sample in run.process_samples:
        if sample.time <= run.end_s and not sample.is_helper:
            by_role[sample.role][sample.name, sample.pid].append(sample)
    by_host: defaultdict[str, list[HostSample]] = defaultdict(list)
    for host_sample in run.host_samples:
        if host_sample.time <= run.end_s:
            by_host[host_sample.host].append(host_sample)
    lifetimes = [(machine.launch_s, machine.end_s) for machine in machines]
    replica_count = float(count_by_second(lifetimes, run.end_s).mean())
    roles = {
        role: _summarize_role(processes, stalls, replica_count if role == "replica" else None)
        for role, processes in sorted(by_role.items())
    }
    return {
        "roles": {role: figures for role, figures in roles.items() if figures},
        "hosts": {
            host: _summarize_host(samples, delay_counts.get(host, Counter()))
            for host, samples in sorted(by_host.items())
            if len(samples) > 1
        },
    }


def _summarize_role(
    processes: Mapping[tuple[str, int], list[ProcessSample]], stalls: StallIndex, process_count: float | None
) -> RoleFigures | None:
    """process_count is given for a role of which only some processes are sampled."""
    spans = [(samples[0], samples[-1]) for samples in processes.values() if len(samples) > 1]
    if not spans:
        return None
    elapsed_s, cpu_s, kernel_s, run_queue_s = (
        np.array([getattr(last, name) - getattr(first, name) for first, last in spans])
        for name in ("time", "cpu_s", "kernel_s", "run_queue_s")
    )
    total_s = elapsed_s.sum()
    if process_count is None:
        process_count = total_s / (
            max(last.time for _, last in spans) - min(first.time for first, _ in spans)
        )
    stalled_s, stalled_cpu_s = sum(
        (stalls.totals_s[name] for name in {name for name, _ in processes}), np.zeros(2)
    )
    return RoleFigures(
        process_count=round(float(process_count), 1),
        cores=round(float(process_count * cpu_s.sum() / total_s), 3),
        computing_share=round(float((cpu_s - kernel_s).sum() / total_s), 4),
        kernel_share=round(float(kernel_s.sum() / total_s), 4),
        run_queue_share=round(float(run_queue_s.sum() / total_s), 4),
        idle_share=round(max(0.0, float(1 - (cpu_s + run_queue_s).sum() / total_s)), 4),
        busiest_cpu_share=round(float((cpu_s / elapsed_s).max()), 4),
        stalled_s=round(float(stalled_s), 2),
        stalled_cpu_share=compute_ratio(stalled_cpu_s, stalled_s),
    )


def _summarize_host(samples: list[HostSample], delay_counts: Counter[str]) -> HostFigures:
    elapsed_s, total_s, busy_s, disk_wait_s, steal_s, packet_counts = (
        np.diff([getattr(sample, name) for sample in samples])
        for name in ("time", "total_s", "busy_s", "disk_wait_s", "steal_s", "packet_count")
    )
    total_s = np.maximum(total_s, 1e-9)
    return HostFigures(
        busy_share=round(float(busy_s.sum() / total_s.sum()), 4),
        disk_wait_share=round(float(disk_wait_s.sum() / total_s.sum()), 4),
        steal_s=round(float(steal_s.sum()), 1),
        steal_share=round(float(steal_s.sum() / total_s.sum()), 4),
        peak_steal_share=round(float((steal_s / total_s).max()), 4),
        peak_packets_per_s=round((packet_counts / np.maximum(elapsed_s, 1e-9)).max()),
        delays=dict(delay_counts.most_common()),
    )
