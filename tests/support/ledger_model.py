"""A fake store and clock for the ledger's log, which run without an event loop."""

import itertools
import random
import uuid

from spotmesh.ledger.clocks import Clock
from spotmesh.ledger.format import build_records
from spotmesh.ledger.log import RequestLog
from spotmesh.protocol.ledger import Verdict, make_request_key
from spotmesh.store.base import Entry, Put, RangeResult, StoreFullError, get_delete_end, validate_transaction

START_WALL_S = 1_800_000_000


class MemoryStore:
    """The part of the store interface that the log uses."""

    generation = None

    def __init__(self):
        self.values = {}
        self.is_full = False

    async def read_range(self, start_key, end_key, limit=0):
        keys = sorted(key for key in self.values if start_key <= key < end_key)
        return RangeResult([Entry(key, self.values[key], 0) for key in keys[: limit or None]], 0)

    async def commit(self, compares, writes):
        validate_transaction(compares, writes)
        if self.is_full and any(isinstance(write, Put) for write in writes):
            raise StoreFullError("database space exceeded")
        if any(self.values.get(compare.key) != compare.value for compare in compares):
            return None
        for write in writes:
            if isinstance(write, Put):
                self.values[write.key] = write.value
            else:
                for key in [key for key in self.values if write.key <= key < get_delete_end(write)]:
                    del self.values[key]
        return 1

    async def close(self):
        pass


class FakeTime:
    def __init__(self):
        self.elapsed_s = 0.0

    def get_wall_s(self):
        return START_WALL_S + self.elapsed_s


class ProcessClock:
    """Has its own monotonic origin, and a wall clock that is wrong by skew_s."""

    def __init__(self, time, origin_s):
        self.skew_s = 0.0
        self.clock = Clock(lambda: time.get_wall_s() + self.skew_s, lambda: origin_s + time.elapsed_s)


def run_now(coroutine):
    """Return the result of a coroutine that never suspends."""
    try:
        coroutine.send(None)
    except StopIteration as result:
        return result.value
    raise AssertionError("the coroutine suspended")


def format_uuid7(time_s, number=0):
    return str(uuid.UUID(int=int(time_s * 1000) << 80 | 7 << 76 | 2 << 62 | number)).encode()


def make_key(request_id):
    return make_request_key(b"api-key", request_id)


def format_uuid7_for_shard(time_s, shard_index, shard_count):
    request_ids = (format_uuid7(time_s, number) for number in itertools.count())
    return next(item for item in request_ids if make_key(item).get_shard_index(shard_count) == shard_index)


def make_records(attempts):
    """attempts is a list of (request ID, token)."""
    keys = [make_key(request_id).encoded for request_id, _ in attempts]
    return build_records(keys, [token for _, token in attempts])


class LogFixture:
    """Servers of one shard that run one at a time."""

    def __init__(self, retention_s=100):
        self.store, self.time, self.retention_s = MemoryStore(), FakeTime(), retention_s
        self.clocks = {}
        self._rng = random.Random(0)

    def start_log(self, shard_index=0, shard_count=1):
        clock = ProcessClock(self.time, self._rng.randrange(10**6))
        log = RequestLog(self.store, shard_index, shard_count, self.retention_s, clock.clock, self._rng)
        self.clocks[log] = clock
        return log

    def commit(self, log, request_id, token):
        """Return the verdict, after the retries that a conflict needs."""
        for _ in range(3):
            verdict = Verdict(run_now(log.commit_records(make_records([(request_id, token)])))[0])
            if verdict is not Verdict.UNAVAILABLE:
                break
        return verdict

    def advance(self, log, duration_s, interval_s=2):
        """Let time pass while log appends empty batches, as an idle writer does."""
        for _ in range(round(duration_s / interval_s)):
            self.time.elapsed_s += interval_s
            run_now(log.commit_records(make_records([])))
