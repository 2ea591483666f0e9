"""One ledger server: answers its workers from the log, and decides when to be the writer.

The *active* server is the one that wrote the last batch. A standby takes over, by appending, once most of
its responsive workers have selected it. If fewer have, or another writer proves to be alive, it forwards
their commits instead (forwarding.py), and takes over only if no writer appends those.
"""

import asyncio
import contextlib
import itertools
import logging
import math
import time
from collections.abc import Iterable

import numpy as np

from spotmesh.ledger.attempts import OpenAttempts
from spotmesh.ledger.cloud_clock import CloudClock
from spotmesh.ledger.cold_start import ColdStartCheck
from spotmesh.ledger.format import MAX_BATCH_RECORDS
from spotmesh.ledger.forwarding import ForwardedCommits, Forwarder
from spotmesh.ledger.log import RequestLog
from spotmesh.ledger.recovery import can_reset_watermark
from spotmesh.ledger.session import Session
from spotmesh.ledger.timing import (
    APPEND_INTERVAL_S,
    CLAIM_REPLY_INTERVAL_S,
    TICK_S,
    Throttle,
)
from spotmesh.ledger.witness import Witness
from spotmesh.protocol.ledger import (
    MAX_ID_LEAD_MS,
    RECOVERY_COMMAND,
    Checkpoint,
    ClockState,
    ServerState,
    Status,
)
from spotmesh.store.base import Store, StoreFullError, StoreUnavailableError

POLL_INTERVAL_S = 0.15
FULL_STORE_RETRY_INTERVAL_S = 0.5
IDLE_APPEND_INTERVAL_S = 2.0
"""An idle writer appends empty batches, to trim and to notice a store that refuses writes."""
STALL_MARGIN_S = 0.2
"""A server is stalled once the store is silent for this long, plus 1.5 times its usual latency."""
BURST_STALL_MARGIN_S = 1.5
"""The margin for a batch far above the previous one, which waits for the connection's window to grow."""
BURST_RECORD_COUNT = 2048
MAX_LATENCY_SAMPLE_S = 1.0
CHECKPOINT_TIMEOUT_S = 2.0
"""A new server waits this long for the checkpoints of the workers and the witness."""
RECOVERY_DELAY_S = 8.0
"""And this much longer after a recovery, because only one worker may have a correct clock."""
YIELD_CONFLICT_COUNT = 2
"""The first conflict of a takeover may be with the last batch of a writer that has died."""
ANNOUNCEMENT_TICKS = round(1 / TICK_S)
IN_USE_TIMEOUT_S = MAX_ID_LEAD_MS / 1000
"""After this long without a worker of its layout, another layout may have completed the shard's UUIDv7 IDs.
Until then, the recovery that starts that layout refuses them."""

logger = logging.getLogger(__name__)


class LedgerService:
    def __init__(
        self,
        store: Store,
        name: str,
        log: RequestLog,
        witness: Witness,
        cold_start: ColdStartCheck,
        cloud_clock: CloudClock,
        worker_count: int,
    ) -> None:
        self.log = log
        self._cold_start = cold_start
        self._cloud_clock = cloud_clock
        self._witness = witness
        self._needs_witness = witness.is_required
        """Nothing has shown yet that the store was not rolled back while all processes were stopped."""
        self.state = ServerState.LOADING
        self.attempts = OpenAttempts(log)
        self.sessions = self.attempts.sessions
        self.forwarder = Forwarder(store, name, log, self.attempts)
        self._forwarded = ForwardedCommits(store, log)
        self._baseline_conflict_count = 0
        self.store_error_count = 0
        self.takeover_count = 0
        self.store_latency_s = 0.0
        self._store_wait_start_time: float | None = None
        self._stall_margin_s = STALL_MARGIN_S
        self._last_record_count = 0
        self._last_store_error = ""
        self._is_store_full = False
        self._failed_append_head: Checkpoint | None = None
        """Until an append extends this head, successful reads do not show that the store works."""
        self._worker_count = worker_count
        self._checkpoint_deadline = time.monotonic() + CHECKPOINT_TIMEOUT_S
        self._reason = "loading the log"
        self._is_blocked = self._is_in_use = self._is_forwarding = False
        self._last_use_time = -math.inf
        self._clock_state = ClockState.CURRENT
        self._has_work = asyncio.Event()
        self._claim_throttle = Throttle(self._answer_claims, CLAIM_REPLY_INTERVAL_S)

    def create_session(self) -> Session:
        return Session(self.attempts.claim_owners, self._handle_session_change)

    def get_unready_reason(self) -> str | None:
        if not self._reason and self.log.is_watermark_ahead():
            now_ms = self.log.wall_clocks.get_median_ms()
            advice = (
                f"run `{RECOVERY_COMMAND}`"
                if can_reset_watermark(self.log.head, now_ms)
                else "wait that long"
            )
            return (
                f"the watermark is {(self.log.get_watermark_ms() - now_ms) // 1000} s ahead of the clocks, "
                f"so current UUIDv7 IDs are refused; correct the clocks, or {advice} if they are right"
            )
        if not self._reason and self._clock_state is ClockState.DISPUTED:
            return (
                f"routers and a client's UUIDv7 are {self.log.wall_clocks.get_lag_ms() // 1000} s ahead "
                "of this server, which refuses such IDs; correct the server's clock or the routers'"
            )
        return self._reason or None

    def get_warning(self) -> str | None:
        clocks = self.log.wall_clocks
        lag_ms = clocks.get_times_ms()[0] - clocks.get_earliest_ms()
        if lag_ms <= MAX_ID_LEAD_MS:
            return None
        return (
            f"half or more of the routers are {lag_ms // 1000} s behind this server, so it keeps "
            "UUIDv7 IDs that much longer; correct the routers' clocks or the server's"
        )

    async def run(self) -> None:
        """Serve until cancelled."""
        tasks = [
            asyncio.create_task(self._monitor_state()),
            asyncio.create_task(self.forwarder.run(self._should_forward)),
            asyncio.create_task(self._forwarded.run(self._should_accept_forwarded, self._has_work.set)),
        ]
        try:
            while True:
                start_time = time.monotonic()
                self._has_work.clear()
                is_success = await self._run_store_step()
                self.attempts.drop_stored_confirmations()
                self._update_state()
                self._claim_throttle.schedule()
                interval_s = FULL_STORE_RETRY_INTERVAL_S if self._is_store_full else APPEND_INTERVAL_S
                await asyncio.sleep(start_time + interval_s - time.monotonic())
                if is_success and not self._has_pending_write():
                    with contextlib.suppress(TimeoutError):
                        async with asyncio.timeout(POLL_INTERVAL_S):
                            await self._has_work.wait()
        finally:
            for task in tasks:
                task.cancel()
            for session in list(self.sessions):
                session.close()

    async def _monitor_state(self) -> None:
        """Also tell idle workers of the last commit, so that they can show a rollback."""
        announced_commit = None
        for tick in itertools.count():
            await asyncio.sleep(TICK_S)
            self._update_state()
            is_due = tick % ANNOUNCEMENT_TICKS == 0 and self.state is ServerState.ACTIVE
            if is_due and self.log.last_commit != announced_commit:
                announced_commit = self.log.last_commit
                self._send_status(self.sessions)

    async def _run_store_step(self) -> bool:
        start_time = time.monotonic()
        self._store_wait_start_time = self._store_wait_start_time or start_time
        self._update_router_clocks()
        log, was_writer = self.log, self.log.is_writer
        # A worker may know a head that this server lacks. Nothing is granted until a read has found it.
        unverified = [
            item
            for source in (self._witness.checkpoints, *(item.list_checkpoints() for item in self.sessions))
            for item in source
            if not log.contains(item)
        ]
        self._cold_start.update(self.sessions)
        self._needs_witness = self._needs_witness and not (
            self._witness.is_read or log.is_watermark_provisional or self._cold_start.has_witness
        )
        for session in self.sessions:
            log.add_idle_time(*session.stall)
        is_append = not unverified and log.is_current and self._has_pending_write()
        try:
            self._stall_margin_s = STALL_MARGIN_S
            if is_append and not self._cold_start.is_trusted:
                await self._cold_start.protect_log()
            elif is_append:
                await self._commit_attempts()
            else:
                self._last_record_count = 0
                await log.catch_up(unverified)
        except StoreUnavailableError as error:
            self._record_store_error(error, is_append)
            return False
        if self._failed_append_head == log.head.get_checkpoint():
            return True
        latency_s = min(time.monotonic() - start_time, MAX_LATENCY_SAMPLE_S)
        self.store_latency_s += (latency_s - self.store_latency_s) * 0.2
        self._store_wait_start_time = self._failed_append_head = None
        self._last_store_error, self._is_store_full = "", False
        self.takeover_count += log.is_writer and not was_writer
        self._update_forwarding(was_writer)
        return True

    def _update_router_clocks(self) -> None:
        offsets_s: dict[str | Session, float] = {}
        for session in self.sessions:
            if session.clock_offset_s is not None:
                router = session.router_name or session
                offsets_s[router] = max(session.clock_offset_s, offsets_s.get(router, -math.inf))
        self.log.wall_clocks.set_router_offsets(list(offsets_s.values()))

    def _record_store_error(self, error: StoreUnavailableError, is_append: bool) -> None:
        self.store_error_count += 1
        if is_append:
            self._failed_append_head = self.log.head.get_checkpoint()
        is_first = not self._last_store_error
        self._is_store_full = isinstance(error, StoreFullError)
        self._last_store_error = f"the store is {'full' if self._is_store_full else 'unavailable'}: {error}"
        if is_first:
            logger.warning("%s", self._last_store_error)

    def _find_append_obstacle(self) -> str | None:
        """Return why this server must not append, even if the store would accept it."""
        if self.log.halt_reason:
            return self.log.halt_reason
        if self.log.is_awaiting_expiry():
            return (
                f"the batches before {self.log.batches.first_position} are missing; this server resumes once "
                f"ledger.retention_s has passed for them, or after `{RECOVERY_COMMAND} --discard-log`"
            )
        if self.log.is_awaiting_clocks():
            return (
                f"the server's clock and that of the routers differ by over {MAX_ID_LEAD_MS // 1000} s; "
                "a recovered shard resumes once they agree"
            )
        if self._needs_witness and self._witness.has_failed:
            return (
                "the control store is unavailable, and no router or agent has stayed up, so a rollback would "
                f"go unnoticed; this server resumes with the control store, or after `{RECOVERY_COMMAND}`"
            )
        if self._cloud_clock.has_failed:
            return (
                "no controller reports the time by a cloud's API, which a recovered shard needs; start a "
                f"controller, or check the clocks and run `{RECOVERY_COMMAND} --trust-clocks`"
            )
        return None

    def _has_pending_write(self) -> bool:
        is_waiting = self._cloud_clock.is_pending or self._cold_start.is_awaiting_agents(self.sessions)
        if is_waiting or self._needs_witness or self._find_append_obstacle():
            return False
        if self._failed_append_head:
            return True
        if self.log.is_writer:
            is_idle_append_due = self.log.get_idle_s() > IDLE_APPEND_INTERVAL_S
            has_commits = self.attempts.has_writes() or self._forwarded.has_messages
            return has_commits or (is_idle_append_due and self._is_selected_by_majority())
        return self._should_take_over() and not self._is_awaiting_checkpoints()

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
        return self.forwarder.is_overdue or (
            self._is_selected_by_majority() and not self.forwarder.is_yielding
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
        return (self.log.is_writer or self.forwarder.is_served) and not self._find_append_obstacle()

    async def _commit_attempts(self) -> None:
        attempts, (forwarded_records, forwarded_confirmations) = (
            self.attempts,
            self._forwarded.take_messages(),
        )
        batch = attempts.select_commits(MAX_BATCH_RECORDS - len(forwarded_records))
        records = np.concatenate([batch.records, forwarded_records])
        if len(records) > 2 * self._last_record_count + BURST_RECORD_COUNT:
            self._stall_margin_s = BURST_STALL_MARGIN_S
        self._last_record_count = len(records)
        verdicts = await self.log.commit_records(
            records,
            attempts.list_pending_commits(),
            [*attempts.list_confirmations(), *forwarded_confirmations],
        )
        self._update_state()
        attempts.answer_commits(batch, verdicts[: len(batch.records)])

    def _update_forwarding(self, was_writer: bool) -> None:
        log, forwarder = self.log, self.forwarder
        if log.is_writer or not any(self.attempts.list_votes()):
            self._baseline_conflict_count = log.conflict_count
        elif was_writer or log.conflict_count - self._baseline_conflict_count >= YIELD_CONFLICT_COUNT:
            forwarder.is_yielding, self._baseline_conflict_count = True, log.conflict_count
        forwarder.update(self.store_latency_s, was_stalled=self.state is ServerState.STALLED)
        if not log.is_writer and self._can_answer():
            batch = self.attempts.select_commits(MAX_BATCH_RECORDS)
            self.attempts.answer_commits(batch, self.attempts.judge_batch(batch))

    def _answer_claims(self) -> None:
        self._update_router_clocks()
        if self._can_answer() and len((batch := self.attempts.select_claims()).records):
            verdicts = self.attempts.judge_batch(batch)
            self._update_state()
            self.attempts.answer_claims(batch, verdicts)

    def _handle_session_change(self, session: Session) -> None:
        if not session.is_open:
            self.sessions.discard(session)
        elif session not in self.sessions:
            self._update_state()
            self.sessions.add(session)
            self._send_status([session])
        if session.unanswered_claims:
            self._claim_throttle.schedule()
        if (
            session.unanswered_commits
            or session.confirmations
            or (session.is_selected and not self.log.is_writer)
        ):
            self._has_work.set()

    def _compute_state(self) -> tuple[ServerState, str, bool]:
        """Return the state, Status.reason and Status.is_blocked."""
        if self.log.halt_reason:
            return ServerState.HALTED, self.log.halt_reason, True
        if not self.log.is_loaded:
            return ServerState.LOADING, self._last_store_error or "loading the log", False
        if obstacle := self._find_append_obstacle():
            return ServerState.STALLED, obstacle, True
        if self._is_store_full:
            return ServerState.STALLED, self._last_store_error, True
        start_time = self._store_wait_start_time
        if start_time and time.monotonic() - start_time > self._stall_margin_s + 1.5 * self.store_latency_s:
            return ServerState.STALLED, self._last_store_error or "the store is not answering", False
        return ServerState.ACTIVE if self.log.is_writer else ServerState.STANDBY, "", False

    def _update_state(self) -> None:
        state, reason, is_blocked = self._compute_state()
        if is_changed := (state, reason) != (self.state, self._reason):
            message = f"the ledger is {state.value} at position {self.log.head.position}"
            logger.info("%s", f"{message}: {reason}" if reason else message)
            self.state, self._reason, self._is_blocked = state, reason, is_blocked
        flags = (self.log.get_clock_state(), self._check_use(), self.forwarder.is_served)
        if is_changed or flags != (self._clock_state, self._is_in_use, self._is_forwarding):
            self._clock_state, self._is_in_use, self._is_forwarding = flags
            self._send_status(self.sessions)

    def _check_use(self) -> bool:
        """Return Status.is_in_use. Only a worker with this server's layout sends checkpoints."""
        now = time.monotonic()
        if now - max(self._last_use_time, self.log.commit_time_s) >= IN_USE_TIMEOUT_S:
            return False
        if any(session.checkpoints for session in self.sessions):
            self._last_use_time = now
        return True

    def _send_status(self, sessions: Iterable[Session]) -> None:
        head = self.log.head
        status = Status(
            self.state,
            head.get_checkpoint(),
            head.shard_index,
            head.shard_count,
            self._reason,
            self._is_blocked,
            self._clock_state,
            self._is_in_use,
            stores_confirmations=True,
            is_forwarding=self._is_forwarding,
        )
        for session in sessions:
            session.send(status)
