"""A server compares its log with those of the other shards before it appends. See ownership.py.

It does so at its start, after a recovery or an import, and after a restart or an outage of its store. At
those times its log can come to own IDs that another shard has too. A shard other than the first also does so
when the control store shows a parent's recovery, which may have taken those IDs back.
"""

import asyncio
import contextlib
import enum
import time
from collections.abc import Awaitable, Callable, Collection, Mapping, Sequence
from typing import NamedTuple

from spotmesh.ledger.layout import IMPORTING
from spotmesh.ledger.log import RequestLog
from spotmesh.ledger.ownership import Layout, Ownership, find_owner, list_overlaps, read_layout
from spotmesh.ledger.recovery import halt_log
from spotmesh.ledger.session import Session
from spotmesh.ledger.store_health import MAX_REPLY_AGE_S
from spotmesh.ledger.witness import WitnessRecord
from spotmesh.protocol.ledger import MAX_ID_LEAD_MS, RECOVERY_COMMAND, RESHARD_COMMAND
from spotmesh.store.base import Store, StoreUnavailableError
from spotmesh.store.reopening import ReopeningStore

POLL_INTERVAL_S = 0.2
ERROR_RETRY_INTERVAL_S = 2.0
PARENT_POLL_INTERVAL_S = 2.0
"""A parent may be recovered without this shard's store. Its recovery refuses UUIDv7 IDs for much longer."""
IDLE_TIMEOUT_S = MAX_ID_LEAD_MS / 1000
"""After this long without a worker of its layout, the shard may have been removed, and another may have
completed its UUIDv7 IDs. Until then, the recovery that removed it refuses them."""


class OwnershipState(enum.Enum):
    PENDING = enum.auto()
    VERIFIED = enum.auto()
    """No other shard owns an ID of this log, or the log is empty and belongs to a new service."""
    VERIFIED_BY_RECORDS = enum.auto()
    """Like VERIFIED, but the control store may have been restored, so the check is repeated."""
    PARENT_UNKNOWN = enum.auto()
    """The log may append, but a worker must first hear the other shards' counts."""
    CHILD_UNREACHABLE = enum.auto()
    """The log may append only if it has lost no commit, since a lost one could be the seal."""
    STORE_UNREACHABLE = enum.auto()
    """The log is empty, and another store may show that the service is not new."""
    AWAITING_PARENT = enum.auto()
    """The log is empty, and so is one that may own its IDs. Shard 0 decides whether a service is new."""
    STAGED = enum.auto()
    """The log is empty, and another shard owns its IDs."""
    INVALID = enum.auto()
    """The log must halt."""


_VERIFIED_STATES = (OwnershipState.VERIFIED, OwnershipState.VERIFIED_BY_RECORDS)


class _LogState(NamedTuple):
    """A result holds while these do not change. A seal only takes IDs away, so it needs no new check."""

    epoch: int
    generation: int | None
    is_empty: bool
    is_importing: bool


class OwnershipResult(NamedTuple):
    state: OwnershipState
    reason: str = ""


def judge_empty_log(layout: Layout, shard_index: int) -> OwnershipResult:
    owner_index = layout.find_final_import(shard_index) or find_owner(layout.owners, shard_index)
    if owner_index not in (None, shard_index):
        reason = f"shard {owner_index} has this shard's IDs; run `{RESHARD_COMMAND}` to add this one"
        return OwnershipResult(OwnershipState.STAGED, reason)
    if layout.errors:
        reason = f"this shard's store is empty, and {layout.describe_error(min(layout.errors))}"
        return OwnershipResult(OwnershipState.STORE_UNREACHABLE, reason)
    count = layout.shard_count
    is_new_service = all(
        shard.head is None
        or (shard.is_unused and shard.head.shard_count == count and not shard.head.is_halted)
        for index, shard in layout.shards.items()
        if index != shard_index
    )
    if is_new_service:
        can_start = shard_index == 0 or 0 in layout.owners
        return OwnershipResult(OwnershipState.VERIFIED if can_start else OwnershipState.AWAITING_PARENT)
    for index in range(shard_index):
        if layout.shards[index].log_head is None and Ownership(shard_index, count).can_overlap(index, count):
            reason = (
                f"the stores of this shard and of shard {index} are empty; "
                f"run `{RECOVERY_COMMAND} --shard {index}` first"
            )
            return OwnershipResult(OwnershipState.AWAITING_PARENT, reason)
    return OwnershipResult(
        OwnershipState.INVALID, "its store is empty, although other shards have been in use"
    )


def judge_log(layout: Layout, ownership: Ownership) -> OwnershipResult:
    shard_index = ownership.shard_index
    if shard_index in layout.obsolete_logs or any(
        layout.has_later_record(index, ownership) for index in range(shard_index)
    ):
        return OwnershipResult(OwnershipState.INVALID, "a later recovery has given its IDs to another shard")
    if conflicts := layout.list_conflicts(shard_index):
        return OwnershipResult(
            OwnershipState.INVALID, f"shard {conflicts[0]} owns IDs that this log owns too"
        )
    for index in filter(ownership.includes, layout.list_unverified(ownership, layout.errors)):
        reason = (
            f"shard {index} may have taken over IDs of this one, and {layout.describe_error(index)}. "
            f"Start that store, or remove shard {index} from ledger.shards if it was never added"
        )
        return OwnershipResult(OwnershipState.CHILD_UNREACHABLE, reason)
    lost_indexes = [
        index
        for index, shard in layout.shards.items()
        if index < shard_index and (shard.head is None or shard.head.is_halted)
    ]
    if unverified := layout.list_unverified(ownership, [*layout.errors, *lost_indexes]):
        return OwnershipResult(OwnershipState.PARENT_UNKNOWN, f"shard {unverified[0]} may own the same IDs")
    if layout.errors:
        return OwnershipResult(OwnershipState.VERIFIED_BY_RECORDS, layout.describe_error(min(layout.errors)))
    return OwnershipResult(OwnershipState.VERIFIED)


class OwnershipCheck:
    def __init__(
        self,
        stores: Sequence[Store],
        log: RequestLog,
        read_records: Callable[[], Awaitable[Mapping[int, WitnessRecord]]],
    ) -> None:
        """stores has every shard's. read_records returns the control store's, or none if it is down."""
        self._stores = stores
        self._log = log
        self._shard_index = log.head.shard_index
        self._read_records = read_records
        self._checked_state: _LogState | None = None
        self._last_result = OwnershipResult(OwnershipState.PENDING)
        self._parent_epochs: dict[int, int] = {}
        """In the control store's records, at the last comparison."""
        self._last_worker_time = self._last_reply_time = self._retry_time = time.monotonic()
        self._has_work = asyncio.Event()

    @property
    def state(self) -> OwnershipState:
        return self._get_result().state

    @property
    def reason(self) -> str:
        """For operators, if state prevents an append."""
        return self._get_result().reason

    @property
    def is_in_use(self) -> bool:
        """Status.is_in_use. A new service's log may follow from the loss of shard 0's, until it has an ID."""
        log = self._log
        has_history = bool(log.last_commit or log.head.max_id_time_ms or log.head.epoch)
        is_recent = time.monotonic() - self._last_worker_time < IDLE_TIMEOUT_S
        return self.state in _VERIFIED_STATES and has_history and is_recent

    def allows_append(self, is_log_complete: bool) -> bool:
        """is_log_complete: no commit can have been lost."""
        if self.state is OwnershipState.CHILD_UNREACHABLE:
            return is_log_complete
        return self.state in (*_VERIFIED_STATES, OwnershipState.PARENT_UNKNOWN)

    def update(self, sessions: Collection[Session]) -> None:
        """Call before each use of state. Only a worker with this server's layout sends checkpoints."""
        if any(session.checkpoints for session in sessions):
            now = time.monotonic()
            if now - self._last_worker_time >= IDLE_TIMEOUT_S:
                self._checked_state = None
            self._last_worker_time = now
        if time.monotonic() - self._last_reply_time > MAX_REPLY_AGE_S:
            self._checked_state = None  # A parent may have been recovered without this shard's store.
        if self._is_check_due():
            self._has_work.set()

    def record_store_reply(self) -> None:
        self._last_reply_time = time.monotonic()

    def reset(self) -> None:
        """Call after the importer has finished. run() then closes the stores that it has opened."""
        self._checked_state = None
        self._has_work.set()

    async def close_other_stores(self) -> None:
        """An open SQLite file would block a restore of its shard."""
        others = (store for store in self._stores if isinstance(store, ReopeningStore))
        await asyncio.gather(*(store.close() for store in others))

    async def run(self, on_result: Callable[[], None]) -> None:
        """Check whenever update() has found that due, until cancelled."""
        while True:
            await self._has_work.wait()
            self._has_work.clear()
            if self._is_check_due():
                log_state = self._get_log_state()
                result = await self._check_layout(log_state)
                if result:
                    self._record_result(log_state, result)
                    on_result()
                else:
                    await asyncio.sleep(POLL_INTERVAL_S)
            await self.close_other_stores()

    def _record_result(self, log_state: _LogState, result: OwnershipResult) -> None:
        """A store that stops answering does not undo a verification."""
        was_verified = self._checked_state == log_state and self.state is OwnershipState.VERIFIED
        if not was_verified or result.state is OwnershipState.INVALID:
            self._checked_state, self._last_result = log_state, result
        interval_s = ERROR_RETRY_INTERVAL_S if result.reason else POLL_INTERVAL_S
        is_verified = self._last_result.state is OwnershipState.VERIFIED
        self._retry_time = time.monotonic() + (PARENT_POLL_INTERVAL_S if is_verified else interval_s)

    def _get_log_state(self) -> _LogState:
        log, generation = self._log, self._stores[self._shard_index].generation
        return _LogState(log.epoch, generation, not log.head.position, log.head.shard_count == IMPORTING)

    def _list_other_indexes(self) -> list[int]:
        """Return the shards whose stores can affect the result."""
        head, count = self._log.head, len(self._stores)
        ownership = Ownership(self._shard_index, head.shard_count or count)
        return [
            index
            for index in range(count)
            if index != self._shard_index and (not head.position or ownership.can_overlap(index, count))
        ]

    def _get_result(self) -> OwnershipResult:
        if len(self._stores) == 1:
            return OwnershipResult(OwnershipState.VERIFIED)
        is_current = self._checked_state == self._get_log_state()
        return self._last_result if is_current else OwnershipResult(OwnershipState.PENDING)

    def _is_check_due(self) -> bool:
        log, state = self._log, self.state
        if not log.is_loaded or log.halt_reason or log.head.shard_count == IMPORTING:
            return False
        has_parent = self._shard_index > 0 and bool(log.head.position)
        is_final = state in (OwnershipState.STAGED, OwnershipState.INVALID) or (
            state is OwnershipState.VERIFIED and not has_parent
        )
        return state is OwnershipState.PENDING or (not is_final and time.monotonic() >= self._retry_time)

    async def _check_layout(self, log_state: _LogState) -> OwnershipResult | None:
        """Return None if this shard's store does not answer, or is not in log_state."""
        index = self._shard_index
        other_indexes = self._list_other_indexes()
        if not other_indexes:
            return OwnershipResult(OwnershipState.VERIFIED)
        records = {} if log_state.is_empty else await self._read_records()
        parent_epochs = {parent: record.epoch for parent, record in records.items() if parent < index}
        if self.state is OwnershipState.VERIFIED and parent_epochs.items() <= self._parent_epochs.items():
            # Opening a parent's SQLite file at each poll could disturb its restore.
            return self._last_result
        layout = await read_layout(self._stores, [index, *other_indexes], records)
        if (shard := layout.shards.get(index)) is None:
            return None
        if log_state.is_empty:
            return None if shard.head else judge_empty_log(layout, index)
        if not (shard.ownership and shard.head and shard.head.epoch == log_state.epoch):
            return None
        if await self._halt_obsolete_logs(layout, shard.ownership):
            return None
        self._parent_epochs = parent_epochs
        return judge_log(layout, shard.ownership)

    async def _halt_obsolete_logs(self, layout: Layout, ownership: Ownership) -> bool:
        """Their servers may still run. Return whether a log was halted, which may have grown until then."""
        for index in list_overlaps(layout.obsolete_logs, ownership):
            if (head := layout.shards[index].head) and not head.is_halted:
                with contextlib.suppress(StoreUnavailableError):
                    await halt_log(
                        self._stores[index],
                        index,
                        layout.shard_count,
                        self._log.wall_clocks.get_earliest_ms(),
                    )
                    return True
        return False
