"""Shards are added twice while every process fails, stalls and restarts at any store call.

Workers send each attempt to any shard, as a stale router would. Servers may start with an old configuration.
"""

import collections
import contextlib
import itertools
import random
import types

import numpy as np
import pytest

from spotmesh.config.base import ConfigError
from spotmesh.ledger import importer as importer_module
from spotmesh.ledger import log_reader, ownership, verdicts
from spotmesh.ledger.format import NEEDS_CONFIRMATION, build_records
from spotmesh.ledger.importer import Importer
from spotmesh.ledger.log import RequestLog
from spotmesh.ledger.recovery import recover_log
from spotmesh.ledger.resharding import ReshardError, list_children, list_sealable_parents, start_import
from spotmesh.protocol.ledger import Verdict, make_revocation
from spotmesh.store.base import StoreUnavailableError
from tests.support.ledger_model import (
    FakeTime,
    LogFixture,
    MemoryStore,
    ProcessClock,
    format_uuid7,
    format_uuid7_for_shard,
    make_key,
    run_now,
)

RETENTION_S = 40
SEEDS = range(20)
STEP_COUNT = 900


@types.coroutine
def suspend(*_):
    yield


class InterleavedStore:
    """Other processes run, and this one may fail, before and after each call takes effect."""

    generation = None

    def __init__(self, store):
        self._store = store

    async def read_range(self, *arguments):
        return await self._call(self._store.read_range, arguments)

    async def commit(self, *arguments):
        return await self._call(self._store.commit, arguments)

    async def _call(self, method, arguments):
        await suspend()
        result = await method(*arguments)
        await suspend()
        return result


class Simulation:
    def __init__(self, seed):
        self.rng, self.time = random.Random(seed), FakeTime()
        self.counts = self.rng.choice([(1, 2, 4), (1, 3, 6), (2, 4, 8), (1, 4, 4)])
        self.stores = [MemoryStore() for _ in range(self.counts[-1])]
        self.shard_count, self.has_faults = self.counts[0], False
        self.processes, self.seal_requests = {}, set()
        self.ids, self.attempts, self.grant_times_s = [], {}, {}
        """attempts maps a token to its ID, and grant_times_s to a time before its first append."""
        self.start_times_s, self.revoked_tokens, self.confirmed_tokens = {}, set(), set()
        self.finished_count = 0

    def run(self):
        for index in range(self.shard_count):
            run_now(
                self.start_log(self.stores, index, self.shard_count).commit_records(build_records([], []))
            )
        for shard_count in self.counts[1:]:
            self.shard_count, self.has_faults = shard_count, True
            self.advance(STEP_COUNT)
            self.has_faults, self.processes = False, {}
            for _ in range(100):
                self.advance(100)
                if self.finished_count == self.shard_count:
                    break
            assert self.finished_count == self.shard_count
        return self

    def advance(self, step_count):
        rng, names = self.rng, [(index, rank) for index in range(self.shard_count) for rank in range(2)]
        names += ["command", "second command"]
        weights = [rng.choice([0.1, 1, 3]) if self.has_faults else 1 for _ in names]
        for name in rng.choices(names, weights, k=step_count):
            self.time.elapsed_s += rng.choice([0.01] * 98 + [1, 8]) if self.has_faults else 0.001
            fault = rng.choices([None, "error", "kill"], [96, 3, 1])[0] if self.has_faults else None
            if fault == "kill" or name not in self.processes:
                self.processes[name] = self.run_command() if isinstance(name, str) else self.serve(*name)
                fault = None
            process = self.processes[name]
            try:
                process.throw(StoreUnavailableError()) if fault else process.send(None)
            except (StopIteration, StoreUnavailableError, ConfigError, ReshardError):
                del self.processes[name]

    def start_log(self, stores, index, count):
        clock = ProcessClock(self.time, self.rng.randrange(10**6))
        clock.skew_s = self.rng.choice([0, 0, -2 * RETENTION_S])
        return RequestLog(stores[index], index, count, RETENTION_S, clock.clock, self.rng)

    async def run_command(self):
        stores = list(map(InterleavedStore, self.stores[: self.shard_count]))
        if not (children := await list_children(stores)):
            self.finished_count = len(stores)
        for child in children:
            await start_import(stores, child, int(self.time.get_wall_s() * 1000))
        self.seal_requests |= {(index, len(stores)) for index in list_sealable_parents(children, len(stores))}

    async def serve(self, index, rank):
        counts = [count for count in self.counts if index < count <= self.shard_count]
        count = self.rng.choice([*counts, counts[-1]]) if self.has_faults else counts[-1]
        stores = list(map(InterleavedStore, self.stores[:count]))
        log = self.start_log(stores, index, count)
        importer = Importer(stores, log, rank, lambda *_: None, log._clock, self.rng, suspend)
        is_serving = index == 0
        while True:
            try:
                await suspend()
                if not is_serving:
                    is_serving = await importer.run_step()
                elif (index, count) in self.seal_requests and log.is_current and log.head.shard_count < count:
                    await log.append_seal()
                else:
                    await self.commit_attempts(log)
            except StoreUnavailableError:
                pass

    def create_attempt(self):
        rng, token = self.rng, len(self.attempts) + 1
        if not self.ids or rng.random() < 0.3:
            self.ids.append(
                rng.choice([b"%d" % token, format_uuid7(self.time.get_wall_s() + rng.uniform(-5, 5), token)])
            )
        self.attempts[token], self.start_times_s[token] = rng.choice(self.ids), self.time.elapsed_s
        return token

    async def commit_attempts(self, log):
        rng = self.rng
        tokens = [self.create_attempt() for _ in range(3)]
        tokens += [
            token for token in rng.choices(list(self.attempts), k=2) if token not in self.revoked_tokens
        ]
        messages = [(make_key(self.attempts[token]).encoded, token) for token in tokens]
        open_tokens = self.grant_times_s.keys() - self.confirmed_tokens - self.revoked_tokens
        settled = sorted(open_tokens)[: rng.randrange(3)]
        revocations = [token for token in settled if rng.random() < 0.4]
        confirmations = [token for token in settled if token not in revocations]
        self.revoked_tokens.update(revocations)
        self.confirmed_tokens.update(confirmations)
        messages += [make_revocation(make_key(self.attempts[token]).digest, token) for token in revocations]
        records = build_records(*zip(*messages, strict=True))
        records[:, NEEDS_CONFIRMATION] = 1
        for token, verdict in zip(
            tokens, await log.commit_records(records, (), [confirmations]), strict=False
        ):
            if verdict == Verdict.GRANTED:
                self.grant_times_s[token] = self.time.elapsed_s

    def list_double_completions(self):
        """Only a UUIDv7 is protected beyond the retention."""
        tokens_by_id = collections.defaultdict(list)
        for token in sorted(self.grant_times_s.keys() - self.revoked_tokens):
            tokens_by_id[self.attempts[token]].append(token)
        return [
            request_id
            for request_id, tokens in tokens_by_id.items()
            for first, second in itertools.combinations(tokens, 2)
            if make_key(request_id).time_ms
            or max(self.grant_times_s[first], self.grant_times_s[second]) - self.start_times_s[first]
            < RETENTION_S
        ]


@pytest.fixture(autouse=True)
def read_stores_in_turn(monkeypatch):
    """The model has no event loop."""

    async def gather(*coroutines):
        with contextlib.ExitStack() as stack:
            for coroutine in coroutines:
                stack.callback(coroutine.close)
            return [await coroutine for coroutine in coroutines]

    monkeypatch.setattr(ownership, "asyncio", types.SimpleNamespace(gather=gather))


@pytest.fixture(autouse=True)
def use_small_pages(monkeypatch):
    monkeypatch.setattr(log_reader, "TAIL_BATCH_COUNT", 3)
    monkeypatch.setattr(importer_module, "MAX_BATCH_RECORDS", 12)
    monkeypatch.setattr(importer_module, "MAX_PENDING_RECORDS", 6)


def test_no_interleaving_completes_an_id_twice_and_the_change_always_finishes():
    for seed in SEEDS:
        simulation = Simulation(seed).run()
        assert len(simulation.grant_times_s) > 5, seed
        assert not simulation.list_double_completions(), seed


@pytest.mark.parametrize("fault", ["parent keeps granting", "child skips the seal"])
def test_model_finds_a_missing_step(monkeypatch, fault):
    if fault == "parent keeps granting":
        monkeypatch.setattr(verdicts, "find_owned_rows", lambda records, *_: np.ones(len(records), np.bool_))
    else:
        monkeypatch.setattr(importer_module, "_is_sealed", lambda parent: parent.is_current)

    def has_double_completion(seed):
        simulation = Simulation(seed)
        with contextlib.suppress(AssertionError):
            simulation.run()
        return simulation.list_double_completions()

    assert any(map(has_double_completion, SEEDS))


def test_child_with_a_slow_clock_refuses_a_uuid7_that_its_parent_had_trimmed():
    shard = LogFixture(retention_s=100)
    stores, parent = [shard.store, MemoryStore()], shard.start_log()
    request_id = format_uuid7_for_shard(shard.time.get_wall_s(), 1, 2)
    assert shard.commit(parent, request_id, 1) is Verdict.GRANTED
    shard.advance(parent, 110)
    run_now(start_import(stores, *run_now(list_children(stores)), 1))
    run_now((parent := shard.start_log(shard_count=2)).catch_up())
    assert run_now(parent.append_seal())
    shard.store = stores[1]
    child = shard.start_log(1, 2)
    shard.clocks[child].skew_s = -100
    assert run_now(Importer(stores, child, 0, lambda *_: None, child._clock).run_step())
    assert shard.commit(child, request_id, 2) is Verdict.EXPIRED


def test_importer_with_a_fast_clock_stores_no_future_watermark():
    shard = LogFixture(retention_s=3600)
    stores, parent = [shard.store, MemoryStore()], shard.start_log(shard_count=2)
    run_now(recover_log(shard.store, 0, 1, int(shard.time.get_wall_s() * 1000)))
    shard.advance(parent, 100)
    run_now(start_import(stores, *run_now(list_children(stores)), 1))
    assert run_now(parent.append_seal())
    shard.store = stores[1]
    child = shard.start_log(1, 2)
    clock = shard.clocks[child]
    clock.skew_s = 8 * 3600
    child.wall_clocks.set_router_offsets([shard.time.get_wall_s() - clock.clock.get_monotonic_s()])
    assert run_now(Importer(stores, child, 0, lambda *_: None, clock.clock).run_step())
    assert child.head.watermark_ms < shard.time.get_wall_s() * 1000
