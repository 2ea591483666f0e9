"""Revocations under the faults of test_interleavings.py, with late and repeated messages and rollbacks.

A worker abandons an attempt at any time before it has sent the marker.
"""

import collections

import pytest

from spotmesh.ledger import format as format_module
from spotmesh.ledger.format import build_records
from spotmesh.ledger.recovery import recover_log
from spotmesh.protocol.ledger import Verdict, make_revocation
from tests.ledger.test_interleavings import RETENTION_S, Simulation
from tests.support.ledger_model import LogFixture, format_uuid7, make_key, run_now

SEEDS = range(300)


class RevokingSimulation(Simulation):
    def __init__(self, seed, may_roll_back=False):
        super().__init__(seed, may_fill=seed % 4 == 0)
        self.may_roll_back, self.backup = may_roll_back, {}
        self.revocations, self.completed_tokens = {}, set()

    def _advance_world(self):
        super()._advance_world()
        rng = self.rng
        for token in sorted(self.attempts.keys() - self.revocations.keys() - self.completed_tokens):
            if rng.random() < 0.04:
                self.revocations[token] = make_revocation(make_key(self.attempts[token]).digest, token)
            elif Verdict.GRANTED in self.verdicts[token] and rng.random() < 0.1:
                self.completed_tokens.add(token)
        if rng.random() < 0.02:
            self.backup = dict(self.store.values)
        if self.may_roll_back and not self.store.is_full and rng.random() < 0.01:
            self.store.values = dict(self.backup)
            run_now(recover_log(self.store, 0, 1, int(self.time.get_wall_s() * 1000)))
            self.counts["rollback"] += 1

    def list_open_tokens(self):
        return [token for token in self.attempts if not self.verdicts[token] or self.rng.random() < 0.2]

    async def _commit(self, log, tokens):
        rng = self.rng
        messages = [(make_key(self.attempts[token]).encoded, token) for token in tokens]
        messages += [message for message in self.revocations.values() if rng.random() < 0.4]
        rng.shuffle(messages)
        pending = {token: key for key, token in self.revocations.values() if rng.random() < 0.2}
        records = build_records([key for key, _ in messages], [token for _, token in messages])
        verdicts = await log.commit_records(records, [pending])
        for (_, token), verdict in zip(messages, verdicts.tolist(), strict=True):
            if verdict != Verdict.UNAVAILABLE:
                self.verdicts[token].add(Verdict(verdict))

    def list_double_completions(self):
        """After a rollback, only UUIDv7 IDs are protected."""
        for token in self.revocations:
            self.verdicts[token].discard(Verdict.GRANTED)
        doubles = self.list_double_grants()
        return [item for item in doubles if not (self.counts["rollback"] and item.startswith(b"opaque"))]

    def count_retries_granted(self):
        """Count the completions of IDs that a revoked attempt had committed within the retention."""
        times_s = self.store.commit_times_s
        return sum(
            self.attempts[token] == self.attempts[other]
            and 0 <= times_s[token] - times_s[other] < RETENTION_S
            for token in self.completed_tokens
            for other in self.revocations.keys() & times_s.keys()
        )


@pytest.mark.parametrize("may_roll_back", [False, True])
def test_no_interleaving_completes_a_revoked_id_twice(may_roll_back):
    counts = collections.Counter()
    for seed in SEEDS:
        simulation = RevokingSimulation(seed, may_roll_back).run()
        assert not simulation.list_double_completions(), seed
        counts += simulation.counts + collections.Counter(retry=simulation.count_retries_granted())
    assert counts["retry"] > 50
    assert bool(counts["rollback"]) == may_roll_back


def test_revocation_that_does_not_name_its_attempt_completes_an_id_twice(monkeypatch):
    def revoke_every_attempt(digest, _, make_revocation=make_revocation):
        return make_revocation(digest, 0)

    monkeypatch.setattr(format_module, "make_revocation", revoke_every_attempt)
    monkeypatch.setitem(globals(), "make_revocation", revoke_every_attempt)
    assert any(RevokingSimulation(seed).run().list_double_completions() for seed in SEEDS)


@pytest.mark.parametrize("is_revocation_first", [False, True])
def test_retry_is_protected_after_the_revoked_record_is_trimmed(is_revocation_first):
    shard = LogFixture(retention_s=100)
    log, request_id = shard.start_log(), format_uuid7(shard.time.get_wall_s() + 50)
    messages = [(make_key(request_id).encoded, 1), make_revocation(make_key(request_id).digest, 1)]
    for key, token in reversed(messages) if is_revocation_first else messages:
        run_now(log.commit_records(build_records([key], [token])))
    shard.advance(log, 90)
    assert shard.commit(shard.start_log(), request_id, 2) is Verdict.GRANTED
    verdicts = []
    for _ in range(20):
        shard.advance(log, 10)
        verdicts.append(shard.commit(shard.start_log(), request_id, 3))
    assert set(verdicts[:10]) == {Verdict.COMPLETED}
    assert set(verdicts[10:]) <= {Verdict.COMPLETED, Verdict.EXPIRED}
    assert verdicts[-1] is Verdict.EXPIRED
