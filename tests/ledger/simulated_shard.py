"""Real ledger servers and clients in virtual time, with delayed links, a delayed store and CPU shortages."""

import asyncio
import collections
import contextlib
import itertools
import random
from types import SimpleNamespace
from unittest.mock import patch

from spotmesh.ledger.clocks import Clock
from spotmesh.ledger.cold_start import ColdStartCheck
from spotmesh.ledger.format import HEAD_KEY, decode_header
from spotmesh.ledger.log import RequestLog
from spotmesh.ledger.ownership_check import OwnershipCheck
from spotmesh.ledger.selection import ServerLink
from spotmesh.ledger.service import LedgerService
from spotmesh.ledger.shard_client import ShardClient
from spotmesh.ledger.timing import TICK_S
from spotmesh.ledger.witness import Witness
from spotmesh.runtime.link import prepare_link
from spotmesh.store.base import Put, StoreUnavailableError
from tests.ledger.simulated_links import CREDENTIALS, DelayedTransport
from tests.support.control_plane.loop import Process, SimulatedLoop
from tests.support.ledger_model import START_WALL_S, MemoryStore, make_key, run_now

NAMES = ("a", "b", "c")
MIN_RUN_S = 1e-4
ID_INTERVAL_S = 0.1


class DelayedStore:
    """One server's client. The write of a failed call may still be applied, up to 5 s later."""

    generation = None

    def __init__(self, shard, name):
        self._shard, self._name = shard, name
        self.round_trip_s = 0.02
        self.failure_probability = 0.0
        self.refuses_appends = False

    async def read_range(self, *arguments):
        await asyncio.sleep(self.round_trip_s / 2)
        result = await self._shard.store.read_range(*arguments)
        await asyncio.sleep(self.round_trip_s / 2)
        return result

    async def commit(self, compares, writes):
        rng = self._shard.rng
        await asyncio.sleep(self.round_trip_s / 2)
        if rng.random() < self.failure_probability:
            self._shard.loop.call_later(rng.uniform(0, 5), self._apply_writes, compares, writes)
            raise StoreUnavailableError("timeout")
        if self.refuses_appends and compares:
            return None
        revision = self._apply_writes(compares, writes)
        await asyncio.sleep(self.round_trip_s / 2)
        return revision

    async def watch_range(self, *_):
        await asyncio.sleep(self.round_trip_s)
        raise StoreUnavailableError("no watches")
        yield

    def _apply_writes(self, compares, writes):
        shard = self._shard
        revision = run_now(shard.store.commit(compares, writes))
        heads = [item.value for item in writes if isinstance(item, Put) and item.key == HEAD_KEY]
        is_append = revision is not None and heads and decode_header(heads[0]).writer_id
        if is_append and shard.writers[-1:] != [self._name]:
            shard.writers.append(self._name)
        return revision


class Server:
    def __init__(self, shard, name):
        self.process, self.store = Process(), DelayedStore(shard, name)
        self.writer_pause_s = self.standby_pause_s = 0.0
        """The mean time between two runs of the process, in each role."""
        self._shard = shard
        clock = Clock(shard.loop.time, shard.loop.time)
        log = RequestLog(shard.wrap_store(self.store), 0, 1, 3600, clock, random.Random(shard.rng.random()))
        host = SimpleNamespace(
            read_checkpoints=list,
            read_if_complete=list,
            write_checkpoint=lambda _: None,
            clear_slots=lambda: None,
        )
        cold_start = ColdStartCheck(self.store, log, name, NAMES, {}, host, lambda: asyncio.sleep(0))
        witness = Witness(MemoryStore(), log, is_required=False)
        cloud_clock = SimpleNamespace(is_pending=False, has_failed=False)
        ownership = OwnershipCheck([self.store], log, witness.read_latest_records)
        self.service = LedgerService(self.store, name, log, witness, cold_start, ownership, cloud_clock, 0)
        for coroutine in (witness.run(), self.service.run(None)):
            shard.start_task(coroutine, self.process.context)
        shard.start_task(self._throttle_process())

    def set_pauses(self, writer_pause_s, standby_pause_s):
        self.writer_pause_s, self.standby_pause_s = writer_pause_s, standby_pause_s

    def pause_process(self, duration_s):
        self.process.paused_until = self._shard.loop.time() + duration_s

    async def _throttle_process(self):
        while True:
            pause_s = self.writer_pause_s if self.service.log.is_writer else self.standby_pause_s
            if pause_s and self.process.paused_until <= self._shard.loop.time():
                self.pause_process(pause_s * self._shard.rng.uniform(0.5, 1.5))
            remaining_s = self.process.paused_until - self._shard.loop.time()
            await asyncio.sleep(remaining_s + MIN_RUN_S if remaining_s > 0 else TICK_S)


class SimulatedShard:
    """Two workers commit each ID at the same time."""

    def __init__(self, loop, seed, wrap_store):
        self.loop, self.rng, self.store, self.wrap_store = (
            loop,
            random.Random(seed),
            MemoryStore(),
            wrap_store,
        )
        self.tasks = []
        self.writers = []
        """The name of each successive writer."""
        self.verdicts = collections.defaultdict(list)
        """By request ID."""
        self.commit_latencies_s = []
        self.servers = {name: Server(self, name) for name in NAMES}
        self.workers = []
        self._tokens = itertools.count(1)
        self.add_worker()
        self.add_worker()
        loop.run_for(3)
        self.load_task = self.start_task(self._send_commits())

    def start_task(self, coroutine, context=None):
        self.tasks.append(self.loop.create_task(coroutine, context=context))
        return self.tasks[-1]

    def add_worker(self, reachable_names=NAMES):
        shard = SimpleNamespace(servers=dict.fromkeys(NAMES))
        worker = ShardClient(SimpleNamespace(shards=[shard]), 0)
        self.workers.append(worker)
        context = Process().context
        self.start_task(self._advance_ticks(worker), context)
        for name in reachable_names:
            self.start_task(self._maintain_link(worker, name, context), context)

    def run_for(self, duration_s):
        """Return the longest latency of the commits that were answered meanwhile."""
        self.commit_latencies_s.clear()
        self.loop.run_for(duration_s)
        for task in self.tasks:
            if task.done() and not task.cancelled():
                task.result()
        return max(self.commit_latencies_s, default=None)

    async def _advance_ticks(self, worker):
        while True:
            await asyncio.sleep(TICK_S)
            worker.advance_tick()

    async def _maintain_link(self, worker, name, context):
        server = self.servers[name]
        while True:
            link = prepare_link(ServerLink(worker, name), CREDENTIALS, is_dialer=True)
            session = prepare_link(server.service.create_session(), CREDENTIALS, is_dialer=False)
            server.process.context.run(session.connection_made, DelayedTransport(self.loop, link, context))
            link.connection_made(DelayedTransport(self.loop, session, server.process.context))
            await link.closed.wait()
            await asyncio.sleep(0.3)

    async def _send_commits(self):
        for number in itertools.count():
            for worker in self.rng.sample(self.workers, 2):
                self._commit_id(worker, b"%d" % number)
            await asyncio.sleep(ID_INTERVAL_S)

    def _commit_id(self, worker, request_id):
        start_time, verdicts = self.loop.time(), self.verdicts[request_id]

        def record_verdict(verdict):
            verdicts.append(verdict)
            self.commit_latencies_s.append(self.loop.time() - start_time)

        worker.commit(make_key(request_id).encoded, next(self._tokens), record_verdict)


@contextlib.contextmanager
def simulate_shard(seed=0, wrap_store=lambda store: store):
    """Server "a" is the writer. wrap_store applies to the store of each server's log."""
    loop = SimulatedLoop(float(START_WALL_S))
    asyncio._set_running_loop(loop)
    try:
        with (
            patch("time.monotonic", loop.time),
            patch("time.time", loop.time),
            # A timer belongs to one simulated process.
            patch("spotmesh.runtime.shared_timer.MAX_ADVANCE_SHARE", -1),
            # Sets of sessions must have the same order in every run.
            patch("spotmesh.ledger.session.Session.__hash__", lambda _: 0),
        ):
            shard = SimulatedShard(loop, seed, wrap_store)
            try:
                shard.run_for(7)
                assert shard.writers == ["a"]
                yield shard
            finally:
                for task in shard.tasks:
                    task.cancel()
                loop.run_for(10)
    finally:
        asyncio._set_running_loop(None)
