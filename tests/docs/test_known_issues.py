"""docs/known-issues.md and the expected-failure tests name the same bugs."""

import re
from pathlib import Path

ROOT = Path(__file__).parents[2]
BUG_ID = r"[a-z]+-(?:\d+|lead-[a-z]+)"


def list_expected_failure_ids():
    """A test's reason starts with its bugs' IDs. It is a `reason` argument or variable."""
    reasons = []
    for path in (ROOT / "tests").rglob("test_*.py"):
        if path != Path(__file__) and "xfail" in (source := path.read_text()):
            reasons += re.findall(r'reason ?= ?"([^":]*)', source)
    return {bug_id for reason in reasons if re.match(BUG_ID, reason) for bug_id in reason.split(", ")}


def test_each_expected_failure_has_an_entry_and_each_entry_has_a_test():
    lines = re.findall(r"^ID: .*$", (ROOT / "docs/known-issues.md").read_text(), re.MULTILINE)
    assert set(re.findall(rf"`({BUG_ID})`", "\n".join(lines))) == list_expected_failure_ids()
