"""One ledger server: answers its workers from the log, and decides when to be the writer.

The *active* server is the one that wrote the last batch. A standby takes over, by appending, once most of
its responsive workers have selected it. If fewer have, or another writer proves to be alive, it forwards
their commits instead (forwarding.py), and takes over only if no writer appends those. A writer that is short
of CPU time asks a standby to take over (handover.py).
"""

import asyncio
import contextlib
import itertools
import math
import time

import numpy as np

from spotmesh.ledger.attempts import OpenAttempts
from spotmesh.ledger.cloud_clock import CloudClock
from spotmesh.ledger.cold_start import ColdStartCheck
from spotmesh.ledger.format import MAX_BATCH_RECORDS
from spotmesh.ledger.forwarding import ForwardedCommits, Forwarder
from spotmesh.ledger.handover import Handover
from spotmesh.ledger.importer import Importer
from spotmesh.ledger.layout import IMPORTING
from spotmesh.ledger.log import RequestLog
from spotmesh.ledger.ownership_check import OwnershipCheck, OwnershipState
from spotmesh.ledger.session import Session
from spotmesh.ledger.status import StatusReporter, find_append_obstacle
from spotmesh.ledger.store_health import StoreHealth
from spotmesh.ledger.timing import (
    APPEND_INTERVAL_S,
    CLAIM_REPLY_SHARE,
    IDLE_APPEND_INTERVAL_S,
    TICK_S,
    Throttle,
)
from spotmesh.ledger.witness import Witness
from spotmesh.protocol.ledger import (
    ClockState,
    ServerState,
)
from spotmesh.runtime.tasks import run_essential_tasks
from spotmesh.store.base import Store, StoreUnavailableError

POLL_INTERVAL_S = 0.15
FULL_STORE_RETRY_INTERVAL_S = 0.5
CHECKPOINT_TIMEOUT_S = 2.0
"""A new server waits this long for the checkpoints of the workers and the witness."""
RECOVERY_DELAY_S = 8.0
"""And this much longer after a recovery, because only one worker may have a correct clock."""
YIELD_CONFLICT_COUNT = 2
"""The first conflict of a takeover may be with the last batch of a writer that has died."""
SEAL_REQUEST_TTL_S = 5.0
"""The command repeats its request. A kept one would seal a restored log whose children lack its IDs."""
ANNOUNCEMENT_TICKS = round(1 / TICK_S)


class LedgerService:
    def __init__(
        self,
        store: Store,
        name: str,
        log: RequestLog,
        witness: Witness,
        cold_start: ColdStartCheck,
        ownership: OwnershipCheck,
        cloud_clock: CloudClock,
        worker_count: int,
    ) -> None:
        self.log = log
        self._store = store
        self._cold_start = cold_start
        self._ownership = ownership
        self._cloud_clock = cloud_clock
        self._witness = witness
        self._needs_witness = witness.is_required
        """Nothing has shown yet that the store was not rolled back while all processes were stopped."""
        self.attempts = OpenAttempts(log)
        self.sessions = self.attempts.sessions
        self.forwarder = Forwarder(store, name, log, self.attempts)
        self._forwarded = ForwardedCommits(store, log, self.attempts.claims)
        self._baseline_conflict_count = 0
        self.takeover_count = 0
        self._seal_deadline = -math.inf
        self.health = StoreHealth()
        self.status = StatusReporter(log, self.health, self.sessions)
        self.handover = Handover(store, name, log, self.health, self.sessions)
        self._worker_count = worker_count
        self._checkpoint_deadline = time.monotonic() + CHECKPOINT_TIMEOUT_S
        self._has_work = asyncio.Event()
        self._reply_throttle = Throttle(self._answer_workers, 0)

    def create_session(self) -> Session:
        return Session(self.attempts.claims, self._handle_session_change)

    def request_seal(self) -> None:
        self._seal_deadline = time.monotonic() + SEAL_REQUEST_TTL_S

    def get_unready_reason(self) -> str | None:
        """A standby is ready once it could replace the active server without a refusal."""
        reason = self.status.get_unready_reason()
        if reason or self.status.state is not ServerState.STANDBY:
            return reason
        if self._ownership.state is OwnershipState.PENDING:
            return "comparing the log with those of the other shards"
        if self._cold_start.is_awaiting_writer:
            return "waiting for evidence that the store is current"
        return "waiting for the routers' workers to link" if self._is_awaiting_checkpoints() else None

    async def run(self, importer: Importer | None) -> None:
        """Serve until cancelled, once importer has finished."""
        async with run_essential_tasks(
            self._monitor_state(),
            self._cold_start.run(),
            self._ownership.run(self._has_work.set),
            self.forwarder.run(self._should_forward, self._reply_throttle.schedule),
            self._forwarded.run(self._should_accept_forwarded, self._has_work.set),
            self.handover.run(self._can_take_over, self._has_work.set),
        ):
            try:
                await self._run_store_steps(importer)
            finally:
                for session in list(self.sessions):
                    session.close()

    async def _run_store_steps(self, importer: Importer | None) -> None:
        if importer:
            await self._import_log(importer)
        while True:
            if importer and self._needs_import():
                await self._import_log(importer)
            start_time = time.monotonic()
            self._has_work.clear()
            is_success = await self._run_store_step()
            self._update_state()
            self.attempts.drop_stored_confirmations()
            self.attempts.renew_admitted_ids()
            self._reply_throttle.interval_s = CLAIM_REPLY_SHARE * self.status.request_interval_ms / 1000
            self._reply_throttle.run_now()
            interval_s = FULL_STORE_RETRY_INTERVAL_S if self.health.is_full else APPEND_INTERVAL_S
            # Even a sleep of 0 s lasts a loop iteration, in which a busy server reads every link.
            if (delay_s := start_time + interval_s - time.monotonic()) > 0:
                await asyncio.sleep(delay_s)
            if is_success and not self._has_pending_write():
                with contextlib.suppress(TimeoutError):
                    async with asyncio.timeout(POLL_INTERVAL_S):
                        await self._has_work.wait()

    def _needs_import(self) -> bool:
        is_staged = self._ownership.state is OwnershipState.STAGED
        return (is_staged or self.log.head.shard_count == IMPORTING) and not self.log.halt_reason

    async def _import_log(self, importer: Importer) -> None:
        self.status.get_import_reason = lambda: importer.reason
        while True:
            self.health.start_call()
            self.attempts.update_router_clocks()
            try:
                is_finished = await importer.run_step()
            except StoreUnavailableError as error:
                self.health.record_error(error, None)
            else:
                self.health.record_success()
                if is_finished:
                    self.status.get_import_reason = None
                    self._ownership.reset()
                    return
            if not importer.is_copying:
                await self._ownership.close_other_stores()
            await asyncio.sleep(importer.get_poll_interval_s())

    async def _monitor_state(self) -> None:
        """Also tell idle workers of the last commit, so that they can show a rollback."""
        announced_commit = None
        for tick in itertools.count():
            start_time = time.monotonic()
            await asyncio.sleep(TICK_S)
            self.handover.loop_delay.record_tick(TICK_S, time.monotonic() - start_time, self.log.is_writer)
            self._update_state()
            is_due = tick % ANNOUNCEMENT_TICKS == 0 and self.status.state is ServerState.ACTIVE
            if is_due and self.log.last_commit != announced_commit:
                announced_commit = self.log.last_commit
                self.status.send_status(self.sessions)

    async def _run_store_step(self) -> bool:
        log, was_writer, generation = self.log, self.log.is_writer, self._store.generation
        self.health.start_call()
        self.attempts.update_router_clocks()
        # A worker may know a head that this server lacks. Nothing is granted until a read has found it.
        checkpoints = (
            *self._witness.checkpoints,
            *self._cold_start.list_checkpoints(),
            *self.attempts.list_unverified_checkpoints(),
        )
        unverified = [item for item in checkpoints if not log.contains(item)]
        self._cold_start.evaluate_evidence(self.sessions)
        self._ownership.update(self.sessions)
        self._needs_witness = self._needs_witness and not (
            self._witness.is_read or log.is_watermark_provisional or self._cold_start.is_conclusive
        )
        for stall in filter(None, (self._witness.stall, *(session.stall for session in self.sessions))):
            log.add_idle_time(*stall)
        if self.health.is_full:
            self._witness.record_stall()
        is_append = not unverified and log.is_current and self._has_pending_write()
        try:
            if self._ownership.state is OwnershipState.INVALID and not log.halt_reason:
                await log.halt(self._ownership.reason)
            elif is_append and not self._cold_start.is_trusted:
                await self._cold_start.protect_log()
            elif is_append and self._is_seal_due():
                await log.append_seal()
            elif is_append:
                await self._commit_attempts()
            else:
                self.health.set_record_count(0)
                await log.catch_up(unverified)
        except StoreUnavailableError as error:
            self.health.record_error(error, log.head.get_checkpoint() if is_append else None)
            return False
        self._ownership.update(self.sessions)
        self._ownership.record_store_reply()
        self._cold_start.update(self.sessions, generation)
        if self.health.failed_append_head != log.head.get_checkpoint():
            self.health.record_success()
            self.takeover_count += log.is_writer and not was_writer
            self._update_forwarding(was_writer)
            if not (is_append and log.is_writer):
                self._answer_commits_without_append()
        return True

    def _find_append_obstacle(self) -> str | None:
        lacks_witness = self._needs_witness and self._witness.has_failed
        obstacle = find_append_obstacle(self.log, lacks_witness, self._cloud_clock.has_failed)
        return obstacle or (None if self._owns_ids() else self._ownership.reason or None)

    def _owns_ids(self) -> bool:
        return self._ownership.allows_append(is_log_complete=self._cold_start.is_conclusive)

    def _has_pending_write(self) -> bool:
        is_waiting = self._cloud_clock.is_pending or self._cold_start.is_awaiting_evidence(self.sessions)
        if is_waiting or self._needs_witness or not self._owns_ids() or self._find_append_obstacle():
            return False
        if self.health.failed_append_head or (
            self._is_seal_due() and (self.log.is_writer or not self.sessions)
        ):
            return True
        if self.log.is_writer and self.handover.is_suspended:
            return False
        if self.log.is_writer and self._cold_start.is_trusted:
            is_idle_append_due = self.log.get_idle_s() > IDLE_APPEND_INTERVAL_S
            has_commits = self.attempts.has_writes() or self._forwarded.has_messages
            return has_commits or (is_idle_append_due and self._is_selected_by_majority())
        return self._should_take_over() and not self._is_awaiting_checkpoints()

    def _is_seal_due(self) -> bool:
        is_requested = time.monotonic() < self._seal_deadline
        return is_requested and self.log.head.shard_count < self.log.configured_shard_count

    def _is_awaiting_checkpoints(self) -> bool:
        # A worker's first request precedes its check of the layout, and so has no checkpoint.
        checkpoint_count = sum(session.request_count > 1 for session in self.sessions)
        is_incomplete = checkpoint_count < self._worker_count or self._witness.is_pending
        delay_s = RECOVERY_DELAY_S if self.log.is_watermark_provisional else 0
        return is_incomplete and time.monotonic() < self._checkpoint_deadline + delay_s

    def _is_selected_by_majority(self) -> bool:
        votes = self.attempts.list_votes()
        return 2 * sum(votes) > len(votes)

    def _should_take_over(self) -> bool:
        is_elected = self._is_selected_by_majority() and not self.forwarder.is_yielding
        return is_elected or self.forwarder.is_overdue or self.handover.is_successor

    def _can_take_over(self) -> bool:
        """Whether this standby could append at once, and the workers would then stay with it."""
        return (
            self.status.state is ServerState.STANDBY
            and self._cold_start.is_trusted
            and self._owns_ids()
            and self.log.get_clock_state() is ClockState.CURRENT
            and not (self._needs_witness or self._cloud_clock.is_pending or self._is_awaiting_checkpoints())
        )

    def _should_forward(self) -> bool:
        is_standby = self.log.is_loaded and not (self.log.is_writer or self.log.is_watermark_provisional)
        is_selected = any(self.attempts.list_votes())
        return is_standby and is_selected and not (self._should_take_over() or self._find_append_obstacle())

    def _should_accept_forwarded(self) -> bool:
        """A writer without workers of its own gives way to the standby that has some."""
        return self.log.is_writer and any(self.attempts.list_votes())

    def _can_answer(self) -> bool:
        """Whether the index is current enough, and its log trusted by this server or by the writer."""
        is_current = self._cold_start.is_trusted if self.log.is_writer else self.forwarder.is_served
        return is_current and not (self.status.get_import_reason or self._find_append_obstacle())

    async def _commit_attempts(self) -> None:
        attempts, (forwarded_records, forwarded_confirmations) = (
            self.attempts,
            self._forwarded.take_messages(),
        )
        batch = attempts.select_commits(MAX_BATCH_RECORDS - len(forwarded_records))
        records = np.concatenate([batch.records, forwarded_records])
        self.health.set_record_count(len(records))
        generation = self._store.generation
        verdicts = await self.log.commit_records(
            records,
            attempts.list_pending_commits(),
            [*attempts.list_confirmations(), *forwarded_confirmations],
        )
        self._cold_start.update(self.sessions, generation)
        self._update_state()
        if self._cold_start.is_trusted:
            attempts.answer_commits(batch, verdicts[: len(batch.records)])

    def _update_forwarding(self, was_writer: bool) -> None:
        log, forwarder = self.log, self.forwarder
        if log.is_writer or not any(self.attempts.list_votes()):
            self._baseline_conflict_count = log.conflict_count
        elif was_writer or log.conflict_count - self._baseline_conflict_count >= YIELD_CONFLICT_COUNT:
            forwarder.is_yielding, self._baseline_conflict_count = True, log.conflict_count
        forwarder.update(self.health.latency_s, was_stalled=self.status.state is ServerState.STALLED)

    def _answer_commits_without_append(self) -> None:
        if self._can_answer() and len((batch := self.attempts.select_commits(MAX_BATCH_RECORDS)).records):
            self.attempts.answer_commits(batch, self.attempts.judge_batch(batch))

    def _answer_workers(self) -> None:
        """Also send the verdicts on commits, so that a worker gets both kinds in one write."""
        if self._can_answer() and len((batch := self.attempts.select_claims()).records):
            self.attempts.update_router_clocks()
            verdicts = self.attempts.judge_batch(batch, are_claims=True)
            self._update_state()
            get_writer_verdict = None if self.log.is_writer else self.forwarder.claims.get_verdict
            self.attempts.answer_claims(batch, verdicts, get_writer_verdict)
        self.attempts.send_verdicts()

    def _handle_session_change(self, session: Session) -> None:
        if not session.is_open:
            self.sessions.discard(session)
        elif session not in self.sessions:
            self._update_state()
            self.sessions.add(session)
            self.status.send_status([session])
        elif session.has_unreported_checkpoint and self.log.contains(session.witnessed_checkpoint):
            self.status.send_status([session])
        if session.unanswered_claims:
            self._reply_throttle.schedule()
        if (
            session.unanswered_commits
            or session.confirmations
            or (session.is_selected and not self.log.is_writer)
        ):
            self._has_work.set()

    def _update_state(self) -> None:
        self._ownership.update(self.sessions)
        self.status.update_state(
            self._find_append_obstacle(),
            self._cold_start.is_trusted,
            self.forwarder.is_served,
            self._ownership.is_in_use,
        )
