"""Every server, router and agent stops at once."""

import pytest

from spotmesh.ledger.format import get_batch_key
from tests.ledger.operator_model import BrokenPromiseError, simulate_operator

RETENTION_S = 100


def test_restart_on_a_full_store_does_not_delay_expiry():
    with simulate_operator(retention_s=RETENTION_S) as operator:
        store = operator.service.stores[0]
        operator.run_step("wait 70")
        store.is_full = True
        operator.wait(RETENTION_S - 20)
        last_position = operator.service.get_status("0-0")["position"]
        operator.reboot("site_failure")
        operator.wait(40)
        assert get_batch_key(last_position - 3) not in store.values


@pytest.mark.parametrize(
    "is_uuid7",
    [
        True,
        pytest.param(
            False,
            marks=pytest.mark.xfail(
                reason="carried-12: every input equals that of a reboot",
                raises=BrokenPromiseError,
                strict=True,
            ),
        ),
    ],
)
def test_id_completes_once_after_both_stores_are_restored_from_snapshots(is_uuid7):
    with simulate_operator() as operator:
        operator.run_step("back_up")
        operator.restore_control_store()
        completions = dict(operator.client.completions)
        operator.restore(0, "site_failure")
        if not is_uuid7:
            operator.client.completions = completions
        operator.run_step("wait 1")
        assert not operator.client.send_traffic(operator.service.router)
