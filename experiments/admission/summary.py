"""Prints one checked run's admission figures as JSON. The arguments are the directories of all its hosts.

python -m experiments.admission.summary D [D ...]
"""

import json
import sys
from collections import Counter
from pathlib import Path

import numpy as np

from experiments.admission.roles import COUNTERS_SUFFIX
from spotmesh.sim.check.histories import REFUSAL_STATUSES, read_histories
from spotmesh.sim.check.run import load_run
from spotmesh.sim.check.stream_promises import MAX_REFUSAL_S
from spotmesh.sim.records.history import Flag
from spotmesh.sim.scenario.demand import compute_offered_load

REPORT_FIELDS = (
    "valid",
    "requests",
    "bad_per_million",
    "bad_by_cause",
    "busiest_tenant_bad_per_million",
    "other_tenants_bad_per_million",
    "ttft_p99_s",
    "max_prefill_wait_s",
    "shortage_good_utilization",
    "work_amplification",
    "engine_crashes",
    "engine_health_failures",
    "min_ready_replicas",
)


def compute_erlang_b(offered_streams, stream_limit):
    """Return the share of Poisson arrivals that one ideal pool of stream_limit streams refuses."""
    blocking = 1.0
    for count in range(1, stream_limit + 1):
        blocking = offered_streams * blocking / (count + offered_streams * blocking)
    return blocking


def count_refusals(run):
    counts = Counter()
    for history in read_histories(run):
        attempts = history.attempts
        is_refusal = np.isin(attempts.status, REFUSAL_STATUSES)
        is_late = attempts.end_s - attempts.send_s - attempts.round_trip_s > MAX_REFUSAL_S
        refusal_counts = history.count_by_request(is_refusal & ~history.has_flag(Flag.DUPLICATE))
        counts["requests"] += len(history.request_keys)
        counts["refused_requests"] += int(np.count_nonzero(refusal_counts))
        counts["late_refusals"] += int(np.count_nonzero(is_refusal & is_late))
    return counts


def summarize_run(directories):
    run = load_run(directories)
    report = json.loads((directories[0] / "report.json").read_text())
    refusals = count_refusals(run)
    totals, errors = Counter(), Counter()
    for directory in directories:
        for path in directory.glob(f"logs/*{COUNTERS_SUFFIX}"):
            counters = json.loads(path.read_text())
            totals.update(counters["totals"])
            errors.update(counters["errors"])
    offered_streams = float(compute_offered_load(run.scenario).stream_counts.mean())
    rated_streams = report["min_ready_replicas"] * run.scenario.replica.rated_streams
    return {
        **{field: report[field] for field in REPORT_FIELDS},
        "violations": {violation["clause"]: violation["count"] for violation in report["violations"]},
        "offered_over_rated": round(offered_streams / rated_streams, 4) if rated_streams else None,
        "erlang_b_per_million": round(1e6 * compute_erlang_b(offered_streams, rated_streams), 1),
        "refused_per_million": round(1e6 * refusals["refused_requests"] / refusals["requests"], 1),
        "late_refusals": refusals["late_refusals"],
        "max_refusal_s": report["refusal_s"]["max"],
        "agent_rejections": totals["rejections"],
        "refusals_after_rejection": totals["late_refusals"],
        "router_errors": errors,
        "schedule_lag_p99_s": report["schedule_lag_s"]["p99"],
    }


if __name__ == "__main__":
    if len(sys.argv) < 2:
        sys.exit(__doc__)
    print(json.dumps(summarize_run([Path(argument) for argument in sys.argv[1:]])))
