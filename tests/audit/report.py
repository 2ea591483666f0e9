"""Runs a case, saves its record and summarizes the verdicts."""

import dataclasses
import json
from collections import Counter

from tests.audit.cases import CASES
from tests.audit.checker import TIMING_CHECKS, find_violations
from tests.audit.feature_checker import ALL_LOGIC_CHECKS
from tests.audit.run import run_case

EXAMPLE_COUNT = 4


def judge_record(record):
    """Timing violations make a case invalid instead of failed if the load average exceeded the core count."""
    if find_violations(record, ALL_LOGIC_CHECKS):
        return "FAILED"
    if find_violations(record, TIMING_CHECKS):
        return "FAILED" if record.peak_load_per_core <= 1 else "INVALID"
    return "passed"


def audit_case(name, directory, seed):
    """Return the case's verdict and its summary."""
    record = run_case(CASES[name], directory, seed)
    (directory / "record.json").write_text(json.dumps(dataclasses.asdict(record)))
    logic_violations = find_violations(record, ALL_LOGIC_CHECKS)
    timing_violations = find_violations(record, TIMING_CHECKS)
    verdict = judge_record(record)
    outcomes = Counter(
        "complete" if attempt.is_marked_complete else attempt.error_code or attempt.ending
        for attempt in record.attempts
    )
    lines = [
        f"{name}: {verdict} (peak load per core {record.peak_load_per_core:.1f})",
        f"  {len(record.attempts)} attempts: {dict(outcomes.most_common())}",
        f"  {sum(attempt.comment_count > 0 for attempt in record.attempts)} streams had comments",
        *(f"  {count} {feature}" for feature, count in record.feature_counts.items()),
    ]
    for kind, violations in (("logic", logic_violations), ("timing", timing_violations)):
        for check_name, messages in violations.items():
            lines.append(f"  {kind} violations of {check_name}: {len(messages)}")
            lines += [f"    {message}" for message in messages[:EXAMPLE_COUNT]]
    return verdict, "\n".join(lines)
