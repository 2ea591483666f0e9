"""Competing ledgers on one fake store, under a seeded scheduler.

Every store call suspends before and after its effect. At either point the scheduler may resume the caller,
leave it paused, fail the call or crash the process. The write of a failed or crashed call may land later.
Replay one seed with LEDGER_SEED=N.
"""

import collections
import contextlib
import os
import random
import types

import pytest

from experiments.ledger_without_compare import UnconditionalStore
from spotmesh.ledger import log_reader as log_reader_module
from spotmesh.ledger.format import TOKEN, TRIMS_RECORDED_KEY, decode_batch
from spotmesh.ledger.log import RequestLog
from spotmesh.protocol.ledger import Checkpoint, Verdict
from spotmesh.protocol.ledger_checksum import BATCH_KEY_PREFIX
from spotmesh.store.base import Put, StoreFullError, StoreUnavailableError
from tests.support.ledger_model import (
    FakeTime,
    MemoryStore,
    ProcessClock,
    format_uuid7,
    make_records,
    run_now,
)

RETENTION_S = 20
STEP_COUNT = 160
SEEDS_PER_BLOCK = 500


@types.coroutine
def suspend(delayed_write=None):
    yield delayed_write


class AuditedStore(MemoryStore):
    """Records when each token was committed, and checks every deletion against the real time."""

    def __init__(self, time):
        super().__init__()
        self._time = time
        self._batch_times_s = {}
        self.commit_times_s = {}
        self.trimmed_count = 0
        self.early_trims = []

    async def commit(self, compares, writes):
        previous_keys = set(self.values) - {TRIMS_RECORDED_KEY}
        if (revision := await super().commit(compares, writes)) is None:
            return None
        for write in writes:
            if isinstance(write, Put) and write.key.startswith(BATCH_KEY_PREFIX):
                self._batch_times_s[write.key] = self._time.elapsed_s
                for token in decode_batch(write.value)[1][:, TOKEN].tolist():
                    self.commit_times_s.setdefault(token, self._time.elapsed_s)
        for key in previous_keys - set(self.values):
            self.trimmed_count += 1
            if self._time.elapsed_s - self._batch_times_s[key] < RETENTION_S:
                self.early_trims.append(key)
        return revision


class SuspendingStore:
    def __init__(self, store):
        self._store = store

    async def read_range(self, *arguments):
        await suspend()
        result = await self._store.read_range(*arguments)
        await suspend()
        return result

    async def commit(self, compares, writes):
        await suspend(lambda: run_now(self._store.commit(compares, writes)))
        result = await self._store.commit(compares, writes)
        await suspend()
        return result


class Server:
    def __init__(self, simulation):
        rng = simulation.rng
        self.clock = ProcessClock(simulation.time, rng.randrange(10**6))
        self.log = RequestLog(simulation.server_store, 0, 1, RETENTION_S, self.clock.clock, rng)
        self.coroutine = self.delayed_write = None
        self.paused_until_step = 0


class Simulation:
    def __init__(self, seed, has_compare=True, may_fill=False):
        self.may_fill = may_fill
        self.rng = random.Random(seed)
        self.time = FakeTime()
        self.store = AuditedStore(self.time)
        self.server_store = SuspendingStore(self.store if has_compare else UnconditionalStore(self.store))
        self.servers = [Server(self) for _ in range(3)]
        self.request_ids = []
        self.attempts = {}
        self.verdicts = collections.defaultdict(set)
        self.delayed_writes = []
        self.checkpoint = Checkpoint()
        self.counts = collections.Counter()

    def run(self):
        for step in range(STEP_COUNT):
            self._advance_world()
            index = self.rng.randrange(len(self.servers))
            if self.servers[index].paused_until_step <= step:
                self._advance_server(index, step)
        return self

    def _advance_world(self):
        rng = self.rng
        self.time.elapsed_s += rng.choice([0, 0, 0, 0, 0.125, 0.25, 1, 4])
        if rng.random() < 0.2:
            if rng.random() < 0.4 or not self.request_ids:
                number = len(self.request_ids)
                uuid7 = format_uuid7(self.time.get_wall_s() + rng.choice([0, 0, 0, -10, 15]), number)
                self.request_ids.append(rng.choice([uuid7, b"opaque-%d" % number]))
            self.attempts[len(self.attempts) + 1] = rng.choice(self.request_ids + self.request_ids[-1:] * 4)
        if self.delayed_writes and rng.random() < 0.2:
            with contextlib.suppress(StoreFullError):
                self.counts["late write"] += self.delayed_writes.pop(0)() is not None
        if self.may_fill and rng.random() < 0.025:
            self.store.is_full = not self.store.is_full
        if rng.random() < 0.02:
            rng.choice(self.servers).clock.skew_s = rng.choice([0, 0, -7200, 7200])

    def _advance_server(self, index, step):
        server, rng = self.servers[index], self.rng
        if server.coroutine is None:
            server.coroutine = self._serve(server.log)
            self._resume(server)
            return
        fault = rng.choices(["none", "pause", "error", "crash"], [88, 3, 6, 3])[0]
        self.counts[fault, "before write" if server.delayed_write else "other"] += 1
        if fault in ("error", "crash") and server.delayed_write and rng.random() < 0.6:
            self.delayed_writes.append(server.delayed_write)
        if fault == "pause":
            server.paused_until_step = step + rng.randrange(STEP_COUNT // 2)
        elif fault == "crash":
            self.servers[index] = Server(self)
        else:
            self._resume(server, StoreUnavailableError() if fault == "error" else None)

    def _resume(self, server, error=None):
        try:
            server.delayed_write = server.coroutine.throw(error) if error else server.coroutine.send(None)
        except (StopIteration, StoreUnavailableError):
            server.coroutine = server.delayed_write = None

    async def _serve(self, log):
        if self.rng.random() < 0.2:
            await log.catch_up([self.checkpoint])
        else:
            # A worker sends an attempt to several servers until one of them answers.
            await self._commit(log, [token for token in self.list_open_tokens() if self.rng.random() < 0.7])
        self.checkpoint = max(self.checkpoint, log.head.get_checkpoint())
        self.counts["missing prefix"] += log.is_prefix_missing
        self.counts["halt"] += log.halt_reason is not None

    async def _commit(self, log, tokens):
        verdicts = await log.commit_records(make_records([(self.attempts[token], token) for token in tokens]))
        for token, verdict in zip(tokens, verdicts.tolist(), strict=True):
            if verdict != Verdict.UNAVAILABLE:
                self.verdicts[token].add(Verdict(verdict))

    def list_open_tokens(self):
        return [token for token in self.attempts if not self.verdicts[token]]

    def finish_without_faults(self):
        server = self.rng.choice(self.servers)
        for _ in range(4):
            while server.coroutine:
                self._resume(server)
            server.coroutine = self._commit(server.log, self.list_open_tokens())
        server.coroutine.close()
        server.coroutine = None

    def list_double_grants(self):
        """An opaque ID may complete again once RETENTION_S has passed; a UUIDv7 never."""
        grant_times_s = collections.defaultdict(list)
        for token, request_id in self.attempts.items():
            if Verdict.GRANTED in self.verdicts[token]:
                assert token in self.store.commit_times_s, f"{token=} was granted without a commit"
                grant_times_s[request_id].append(self.store.commit_times_s[token])
        return [
            request_id
            for request_id, times_s in grant_times_s.items()
            for first_s, second_s in zip(sorted(times_s), sorted(times_s)[1:], strict=False)
            if not request_id.startswith(b"opaque") or second_s - first_s < RETENTION_S
        ]

    def list_unfounded_refusals(self):
        return [
            token
            for token, request_id in self.attempts.items()
            if (Verdict.EXPIRED in self.verdicts[token] and request_id.startswith(b"opaque"))
            or (
                Verdict.COMPLETED in self.verdicts[token]
                and not any(
                    self.attempts[other] == request_id for other in self.store.commit_times_s.keys() - {token}
                )
            )
        ]


@pytest.fixture(autouse=True)
def use_short_pages(monkeypatch):
    monkeypatch.setattr(log_reader_module, "TAIL_BATCH_COUNT", 3)


@pytest.mark.parametrize("block", range(4))
def test_no_interleaving_grants_an_id_twice_or_trims_it_early(block):
    seeds = range(block * SEEDS_PER_BLOCK, (block + 1) * SEEDS_PER_BLOCK)
    for seed in [int(os.environ["LEDGER_SEED"])] if "LEDGER_SEED" in os.environ else seeds:
        simulation = Simulation(seed).run()
        simulation.finish_without_faults()
        assert not simulation.list_double_grants(), f"LEDGER_SEED={seed}"
        assert not simulation.list_unfounded_refusals(), f"LEDGER_SEED={seed}"
        assert not simulation.store.early_trims, f"LEDGER_SEED={seed}"
        assert not simulation.list_open_tokens(), f"LEDGER_SEED={seed}"
        assert not simulation.counts["halt"], f"LEDGER_SEED={seed}"


def test_no_interleaving_with_a_full_store_grants_an_id_twice_or_stays_blocked():
    missing_prefix_count = 0
    for seed in range(2 * SEEDS_PER_BLOCK):
        simulation = Simulation(seed, may_fill=True).run()
        simulation.store.is_full = False
        simulation.servers = [Server(simulation)]
        simulation.finish_without_faults()
        simulation.time.elapsed_s += 7200 + 2 * RETENTION_S
        simulation.finish_without_faults()
        assert not simulation.list_double_grants(), seed
        assert not simulation.list_unfounded_refusals(), seed
        assert not simulation.store.early_trims, seed
        assert not simulation.list_open_tokens(), seed
        assert not simulation.counts["halt"], seed
        missing_prefix_count += simulation.counts["missing prefix"] > 0
    assert missing_prefix_count > 20


def test_interleavings_cover_every_fault_and_verdict():
    simulations = [Simulation(seed).run() for seed in range(100)]
    counts = sum((simulation.counts for simulation in simulations), collections.Counter())
    assert all(
        counts[fault, point] for fault in ("pause", "error", "crash") for point in ("before write", "other")
    )
    assert counts["late write"]
    assert any(simulation.store.trimmed_count for simulation in simulations)
    verdicts = {
        verdict for item in simulations for verdicts in item.verdicts.values() for verdict in verdicts
    }
    assert verdicts == {Verdict.GRANTED, Verdict.COMPLETED, Verdict.EXPIRED}


def test_a_seed_replays_exactly():
    assert Simulation(7).run().store.values == Simulation(7).run().store.values


def test_without_the_compare_an_id_is_granted_twice():
    assert any(Simulation(seed, has_compare=False).run().list_double_grants() for seed in range(100))
