"""A UUIDv7 that passes the retention and the watermark while its answer is generated."""

import pytest

from spotmesh.protocol.ledger import Verdict
from tests.ledger.operator_model import simulate_operator
from tests.support.ledger_model import format_uuid7, make_key

RETENTION_S = 10


@pytest.fixture
def operator():
    with simulate_operator(retention_s=RETENTION_S, server_count=2) as operator:
        # Its first IDs are dated ahead, and no batch is trimmed before they have expired.
        operator.service.run_for(75)
        yield operator


def create_key(operator, age_s=0):
    return make_key(format_uuid7(operator.service.loop.time() - age_s))


def claim_id(operator, key):
    verdicts = []
    token = operator.service.router.client.claim(key, verdicts.append)
    operator.service.run_for(0.2)
    return token, *verdicts


def commit_id(operator, key, token):
    verdicts = []
    operator.service.router.client.commit(key, token, verdicts.append)
    operator.service.run_for(0.5)
    return verdicts[0]


def complete_other_ids(operator, duration_s):
    """Their trim raises the watermark."""
    for _ in range(2 * duration_s):
        assert (
            commit_id(operator, create_key(operator), int(operator.service.loop.time() * 10))
            is Verdict.GRANTED
        )


@pytest.mark.parametrize(("age_s", "duration_s"), [(RETENTION_S - 1, 5), (0, 4 * RETENTION_S)])
def test_id_that_was_current_at_its_claim_completes_once(operator, age_s, duration_s):
    complete_other_ids(operator, RETENTION_S)
    key = create_key(operator, age_s + 0.1)
    token, verdict = claim_id(operator, key)
    assert verdict is Verdict.GRANTED
    complete_other_ids(operator, duration_s)
    assert operator.service.get_status("0-0")["watermark_ms"] > key.time_ms
    assert claim_id(operator, key)[1] is Verdict.EXPIRED
    assert commit_id(operator, key, token) is Verdict.GRANTED
    for other_token in range(1, 2 * RETENTION_S):
        assert commit_id(operator, key, other_token) in (Verdict.COMPLETED, Verdict.EXPIRED)
        complete_other_ids(operator, 1)


@pytest.mark.parametrize("delay_s", [0, RETENTION_S - 3, 2 * RETENTION_S])
def test_claim_does_not_complete_an_id_whose_other_completion_was_trimmed(operator, delay_s):
    key = create_key(operator, 0.1)
    token, _ = claim_id(operator, key)
    complete_other_ids(operator, delay_s)
    assert commit_id(operator, key, 1) is Verdict.GRANTED
    complete_other_ids(operator, 2 * RETENTION_S)
    assert commit_id(operator, key, token) is Verdict.EXPIRED


def test_claim_does_not_complete_an_id_whose_other_completion_was_lost(operator):
    key = create_key(operator, RETENTION_S - 2)
    token, _ = claim_id(operator, key)
    operator.back_up()
    assert commit_id(operator, key, 1) is Verdict.GRANTED
    operator.restore(0)
    operator.service.run_for(1)
    operator.recover(0)
    operator.service.run_for(2)
    assert commit_id(operator, key, token) is Verdict.EXPIRED


@pytest.mark.xfail(
    reason="geo-6: only the server that granted the claim knows it", raises=AssertionError, strict=True
)
def test_id_that_expired_during_its_answer_completes_at_another_server(operator):
    key = create_key(operator, 0.1)
    token, _ = claim_id(operator, key)
    complete_other_ids(operator, 2 * RETENTION_S)
    operator.restart_servers(0)
    operator.service.run_for(5)
    assert commit_id(operator, key, token) is Verdict.GRANTED
