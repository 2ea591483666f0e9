"""CPU, memory, descriptors and disk of the product's processes."""

from collections import defaultdict

from spotmesh.sim.check.report import ReportFields, ResourceTrend
from spotmesh.sim.check.run import Run
from spotmesh.sim.records import ProcessSample

FIRST_SAMPLE_DEADLINE_S = 2.0
"""A process that was sampled by this time ran before time 0, and its earlier CPU time does not count."""
_MEASURES = ("memory_bytes", "descriptor_count", "disk_bytes")


def score_resources(run: Run) -> ReportFields:
    by_role: defaultdict[str, list[ProcessSample]] = defaultdict(list)
    for sample in run.process_samples:
        by_role[sample.role].append(sample)
    return {
        "router_cpu_s": round(_sum_cpu_time(by_role.get("router", [])), 3),
        "resources": {
            role: {measure: _compute_trend(samples, measure, run.end_s) for measure in _MEASURES}
            for role, samples in sorted(by_role.items())
        },
    }


def _sum_cpu_time(samples: list[ProcessSample]) -> float:
    first_cpu_s: dict[tuple[str, int], float] = {}
    last_cpu_s: dict[tuple[str, int], float] = {}
    for sample in samples:
        process = (sample.name, sample.pid)
        if sample.time <= 0 or (sample.time <= FIRST_SAMPLE_DEADLINE_S and process not in first_cpu_s):
            first_cpu_s[process] = sample.cpu_s
        last_cpu_s[process] = sample.cpu_s
    return sum(last_cpu_s.values()) - sum(first_cpu_s.values())


def _compute_trend(samples: list[ProcessSample], measure: str, end_s: float) -> ResourceTrend:
    def find_peak(start_s: float, stop_s: float) -> int:
        return max((getattr(item, measure) for item in samples if start_s <= item.time <= stop_s), default=0)

    peak = max(getattr(sample, measure) for sample in samples)
    return ResourceTrend(find_peak(end_s / 4, end_s / 2), find_peak(end_s * 3 / 4, end_s), peak)
