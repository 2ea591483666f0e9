"""Runs a case, saves its record and summarizes the verdicts."""

import dataclasses
import json
from collections import Counter

from tests.audit.cases import CASES
from tests.audit.checker import LOGIC_CHECKS, TIMING_CHECKS, find_violations
from tests.audit.run import run_case

EXAMPLE_COUNT = 4


def audit_case(name, directory, seed):
    """Return whether the case passed, and its summary.

    If the load average exceeds the core count, timing violations are listed but do not fail the case.
    """
    record = run_case(CASES[name], directory, seed)
    (directory / "record.json").write_text(json.dumps(dataclasses.asdict(record)))
    logic_violations = find_violations(record, LOGIC_CHECKS)
    timing_violations = find_violations(record, TIMING_CHECKS)
    if logic_violations or (timing_violations and record.peak_load_per_core <= 1):
        verdict = "FAILED"
    else:
        verdict = "passed, timing inconclusive" if timing_violations else "passed"
    outcomes = Counter(
        "complete" if attempt.is_marked_complete else attempt.error_code or attempt.ending
        for attempt in record.attempts
    )
    lines = [
        f"{name}: {verdict} (peak load per core {record.peak_load_per_core:.1f})",
        f"  {len(record.attempts)} attempts: {dict(outcomes.most_common())}",
        f"  {sum(attempt.comment_count > 0 for attempt in record.attempts)} streams had comments",
    ]
    for kind, violations in (("logic", logic_violations), ("timing", timing_violations)):
        for check_name, messages in violations.items():
            lines.append(f"  {kind} violations of {check_name}: {len(messages)}")
            lines += [f"    {message}" for message in messages[:EXAMPLE_COUNT]]
    return verdict != "FAILED", "\n".join(lines)
