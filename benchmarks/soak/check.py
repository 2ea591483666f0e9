"""Decides whether a finished soak shows flat resources and correct trimming."""

from collections import defaultdict
from statistics import median

from benchmarks.soak.records import (
    COMPLETED_AGAIN,
    MAX_ID_LIFETIME_S,
    RECORDS_FILE,
    RETENTION_S,
    TRIMMED_RESULTS,
    Records,
)
from spotmesh.sim.check.report import Report
from spotmesh.sim.records import RunDirectory, read_json

MIN_DURATION_S = 1800
MIN_LIFETIME_S = 600
"""A process with a shorter life is still warming up in its second quarter, and is not checked."""
MIN_CONFIRMED_IDS = 500
MAX_LOG_FILES_MB = 257
"""etcd's write-ahead log grows until it has two 64 MB segments, which takes hours at this load. A third is
preallocated, and a fourth exists until the next purge. So this measure has a maximum, not a growth limit."""

PYTHON_LIMITS = {"memory MB": 2, "descriptors": 10}
ETCD_LIMITS = {"memory MB": 10, "descriptors": 10}
STORE_LIMITS = PYTHON_LIMITS | {"database MB": 1, "log files MB": None}
GROWTH_LIMITS = {
    "router": PYTHON_LIMITS,
    "router worker": PYTHON_LIMITS | {"descriptors": 100, "non-client fds": 10},
    "replica": PYTHON_LIMITS,
    "controller": PYTHON_LIMITS,
    "ledger": PYTHON_LIMITS | {"indexed IDs": 1000},
    "store": STORE_LIMITS,
    "store etcd": ETCD_LIMITS,
    "ledger_store": STORE_LIMITS,
    "ledger_store etcd": ETCD_LIMITS,
}
"""By how much the median of the last quarter of a process's life may exceed that of its second quarter."""


def compute_quarter_medians(samples):
    count = len(samples)
    return [
        median(sample.value for sample in samples[index * count // 4 : (index + 1) * count // 4])
        for index in range(4)
    ]


def check_resources(samples):
    """Print the process that grew most for each role and measure, and yield the failures."""
    series = defaultdict(lambda: defaultdict(list))
    for sample in samples:
        series[sample.role, sample.measure][sample.instance].append(sample)
    print(f"{'role':18}{'measure':15}{'count':>6}{'life, s':>8}{'medians by quarter':>32}  growth  limit")
    for role, limits in GROWTH_LIMITS.items():
        for measure, limit in limits.items():
            rows = []
            for instance, items in series[role, measure].items():
                if (lifetime_s := items[-1].time_s - items[0].time_s) >= MIN_LIFETIME_S:
                    medians = compute_quarter_medians(items)
                    rows.append((medians[3] - medians[1], instance, lifetime_s, medians))
            if not rows:
                yield f"no {role} has samples of {measure} over {MIN_LIFETIME_S} s"
                continue
            growth, instance, lifetime_s, medians = max(rows)
            columns = "".join(f"{value:8.1f}" for value in (*medians, growth))
            print(f"{role:18}{measure:15}{len(rows):6}{lifetime_s:8.0f}{columns}{limit or '':>7}")
            if limit is not None and growth > limit:
                yield f"{measure} of {role} {instance} grew by {growth:.1f}; the limit is {limit}"
    for role in ("store", "ledger_store"):
        for instance, items in series[role, "log files MB"].items():
            if (size_mb := median(item.value for item in items[-12:])) > MAX_LOG_FILES_MB:
                yield f"{instance} has {size_mb:.0f} MB of log files; the limit is {MAX_LOG_FILES_MB}"


def check_trimming(id_histories):
    """Print the ages at which the probed IDs were trimmed, and yield the failures."""
    confirmed_count, trim_ages_s = 0, []
    for history in id_histories:
        confirmed_count += any(
            replay.result == "request_completed" and replay.send_age_s >= RETENTION_S - 2
            for replay in history.replays
        )
        if not history.replays or (last := history.replays[-1]).result not in TRIMMED_RESULTS:
            yield f"ID {history.request_id} was not trimmed within {MAX_ID_LIFETIME_S} s"
            continue
        trim_ages_s.append(last.reply_age_s)
        if last.reply_age_s < RETENTION_S:
            yield f"ID {history.request_id} was trimmed at an age of {last.reply_age_s:.1f} s or less"
        if history.is_uuid7 and last.result == COMPLETED_AGAIN:
            yield f"the UUIDv7 {history.request_id} completed twice"
    print(f"{len(id_histories)} IDs probed; {confirmed_count} got 409 at {RETENTION_S - 2} s or later")
    if trim_ages_s:
        ages = " / ".join(f"{function(trim_ages_s):.1f}" for function in (min, median, max))
        print(f"{len(trim_ages_s)} were trimmed, at ages of {ages} s (minimum / median / maximum)")
    if confirmed_count < MIN_CONFIRMED_IDS:
        yield f"only {confirmed_count} IDs were confirmed as retained; expected {MIN_CONFIRMED_IDS}"


def check_run(directory):
    """Print the figures and return the failures."""
    records = read_json(directory / RECORDS_FILE, Records)
    report = read_json(RunDirectory(directory).report_file, Report)
    failures = [*report.invalid_reasons, *check_resources(records.samples)]
    failures += check_trimming(records.id_histories)
    failures += [f"the promise {name} was broken" for name, is_kept in report.promises.items() if not is_kept]
    if report.duration_s < MIN_DURATION_S:
        failures.append(f"the run lasted {report.duration_s:.0f} s; expected at least {MIN_DURATION_S} s")
    return failures
