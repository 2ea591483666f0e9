"""One case of the audit. `python -m tests.audit` runs them all."""

import pytest

from tests.audit.report import audit_case


@pytest.mark.scenario
@pytest.mark.timeout(600)
def test_promises_hold_while_every_role_is_killed_and_paused(tmp_path):
    verdict, summary = audit_case("signals-etcd", tmp_path, seed=1)
    if verdict == "INVALID":
        pytest.skip(summary)
    assert verdict == "passed", summary
