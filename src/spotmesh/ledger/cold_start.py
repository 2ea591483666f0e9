"""Decides whether a server may trust the log that it has read, after its own start or its store's.

A restored store looks like one that was stopped earlier. A process that holds a missing checkpoint proves a
rollback. But one that holds none proves nothing, because it may have been cut off. So the log is trusted only
if one of these excludes a lost commit:

- The store has not restarted since a server trusted it (Store.generation), or such a server is appending.
- Every server of the shard has kept its checkpoint, in its process or in host_checkpoints.py.
- Every worker of every router has kept its checkpoint.

Otherwise, if the store's files are copies, the shard halts, as after any rollback. If they are not, the
server appends a *fence*, after which every earlier UUIDv7 outside the log is refused.

An empty log needs no evidence, because a new service has none. But it may also have been erased, so it is no
evidence either: a server stores nothing about it, and still waits for the control store.
"""

import asyncio
import collections
import contextlib
import logging
import time
from collections.abc import Awaitable, Callable, Collection, Mapping

import msgspec

from spotmesh.ledger.format import GENERATION_KEY_PREFIX
from spotmesh.ledger.host_checkpoints import HostCheckpoints
from spotmesh.ledger.log import RequestLog
from spotmesh.ledger.session import Session
from spotmesh.ledger.timing import IDLE_APPEND_INTERVAL_S, SUSPICION_TICKS
from spotmesh.protocol.ledger import MAX_ID_LEAD_MS, Checkpoint
from spotmesh.store.base import Put, Store, StoreUnavailableError, get_prefix_end

SURVIVOR_TIMEOUT_S = 5.0
"""If some processes have kept their checkpoints, a fence waits this long for the others."""
WRITER_TIMEOUT_S = 2 * IDLE_APPEND_INTERVAL_S
"""If the log has not grown for this long, no other server is appending."""
RECORD_INTERVAL_S = 0.1
TRUSTED_WRITER_BATCH_COUNT = 2
"""A writer learns of the store's restart from the reply to an append, so one batch may be unchecked."""

logger = logging.getLogger(__name__)


class _GenerationRecord(msgspec.Struct, array_like=True, frozen=True):
    """A server has found its own checkpoint in this generation of the store."""

    generation: int
    is_trusted: bool


class _Evidence:
    """What a server has learned within one generation of the store."""

    def __init__(self, generation: int | None, first_position: int) -> None:
        self.generation = generation
        self.first_position = first_position
        self.survivor_deadline = time.monotonic() + SURVIVOR_TIMEOUT_S
        self.last_position, self.writer_deadline = first_position, time.monotonic() + WRITER_TIMEOUT_S
        self.records: dict[str, _GenerationRecord] | None = {} if generation is None else None
        """By server name, and of this generation only. None until they are read."""
        self.is_conclusive = self.is_trusted = False


class ColdStartCheck:
    def __init__(
        self,
        store: Store,
        log: RequestLog,
        name: str,
        server_names: Collection[str],
        worker_counts: Mapping[str, int],
        host: HostCheckpoints,
        find_restore: Callable[[], Awaitable[str | None]],
    ) -> None:
        """worker_counts is by router name. find_restore returns a sign that the store was restored."""
        self._store = store
        self._log = log
        self._name = name
        self._server_names = server_names
        self._worker_counts = worker_counts
        self._host = host
        self._find_restore = find_restore
        self._last_evidence: _Evidence | None = None
        self._was_trusted = False

    @property
    def _evidence(self) -> _Evidence | None:
        """None until the log has been read in the store's current generation."""
        evidence = self._last_evidence
        return evidence if evidence and evidence.generation == self._store.generation else None

    @property
    def is_conclusive(self) -> bool:
        """No commit can have been lost."""
        return self._evidence is not None and self._evidence.is_conclusive

    @property
    def is_trusted(self) -> bool:
        """The evidence is conclusive, or the log is empty, fenced or recovered."""
        return self._evidence is not None and self._evidence.is_trusted

    @property
    def is_awaiting_writer(self) -> bool:
        """The log is not trusted, but the batches of another server may soon change that."""
        evidence = self._evidence
        return not self.is_trusted and (evidence is None or time.monotonic() < evidence.writer_deadline)

    def list_checkpoints(self) -> list[Checkpoint]:
        """Return checkpoints that the log must contain. An empty log is first taken for a new service's."""
        return self._host.read_checkpoints() if self._last_evidence else []

    def update(self, sessions: Collection[Session], generation: int | None) -> None:
        """Call after each store call of the log, before any verdict, with Store.generation from before it."""
        log = self._log
        if generation != self._store.generation or not log.is_current or log.halt_reason:
            return
        if self._last_evidence is None and not log.head.position:
            self._host.clear_slots()
        evidence = self._last_evidence = self._evidence or _Evidence(generation, log.head.position)
        if log.head.position != evidence.last_position:
            evidence.last_position = log.head.position
            evidence.writer_deadline = time.monotonic() + WRITER_TIMEOUT_S
        self.evaluate_evidence(sessions)
        if self.is_trusted and log.head.position:
            self._host.write_checkpoint(log.head.get_checkpoint())

    def update_import(self, has_never_granted: bool, generation: int | None) -> None:
        """Like update(), for an added shard. A log that has never granted an ID can have lost none."""
        self.update((), generation)
        if has_never_granted and (evidence := self._evidence) and evidence.generation == generation:
            evidence.is_conclusive = evidence.is_trusted = self._was_trusted = True
            self._host.write_checkpoint(self._log.head.get_checkpoint())

    def evaluate_evidence(self, sessions: Collection[Session]) -> None:
        log, evidence = self._log, self._evidence
        if evidence is None or not log.is_current or log.halt_reason:
            return
        if not log.head.position:
            evidence.is_trusted = True
        elif not evidence.is_conclusive:
            evidence.is_conclusive = (
                self._has_trusted_peer(evidence)
                or self._has_all_servers(evidence)
                or self._has_all_workers(sessions)
            )
            evidence.is_trusted |= evidence.is_conclusive or log.is_watermark_provisional
            self._was_trusted |= evidence.is_trusted

    def is_awaiting_evidence(self, sessions: Collection[Session]) -> bool:
        if self.is_trusted:
            return False
        if (evidence := self._evidence) is None or evidence.records is None:
            return True
        has_survivor = self._was_trusted or not all(session.is_cold for session in sessions)
        is_awaiting_survivors = has_survivor and time.monotonic() < evidence.survivor_deadline
        return is_awaiting_survivors or any(session.is_awaiting_agents for session in sessions)

    async def protect_log(self) -> None:
        """Call instead of an append, until is_trusted."""
        if sign := await self._find_restore():
            await self._log.halt(f"{sign}, and too few processes stayed up to show that the store is current")
        elif await self._log.append_fence():
            logger.warning(
                "too few processes stayed up to show that the store is current, so UUIDv7 IDs dated up to "
                "%d s from now are refused",
                MAX_ID_LEAD_MS // 1000,
            )

    async def run(self) -> None:
        """Exchange records with the other servers through the store, until cancelled."""
        while True:
            await asyncio.sleep(RECORD_INTERVAL_S)
            if (evidence := self._evidence) and evidence.generation and not self._log.halt_reason:
                with contextlib.suppress(StoreUnavailableError):
                    await self._exchange_records(evidence, evidence.generation)

    async def _exchange_records(self, evidence: _Evidence, generation: int) -> None:
        if evidence.records is None or not evidence.is_trusted:
            result = await self._store.read_range(
                GENERATION_KEY_PREFIX, get_prefix_end(GENERATION_KEY_PREFIX)
            )
            records = {
                entry.key.removeprefix(GENERATION_KEY_PREFIX): msgspec.json.decode(
                    entry.value, type=_GenerationRecord
                )
                for entry in result.entries
            }
            evidence.records = {name: item for name, item in records.items() if item.generation == generation}
        record, stored = _GenerationRecord(generation, evidence.is_trusted), evidence.records.get(self._name)
        has_log = self._was_trusted and self._log.head.position
        if has_log and (stored is None or record.is_trusted > stored.is_trusted):
            await self._store.commit(
                [], [Put(GENERATION_KEY_PREFIX + self._name, msgspec.json.encode(record))]
            )
            evidence.records[self._name] = record

    def _has_trusted_peer(self, evidence: _Evidence) -> bool:
        first_position = max(evidence.first_position, self._log.import_end_position)
        has_writer = self._log.head.position >= first_position + TRUSTED_WRITER_BATCH_COUNT
        return has_writer or any(record.is_trusted for record in (evidence.records or {}).values())

    def _has_all_servers(self, evidence: _Evidence) -> bool:
        if checkpoints := self._host.read_if_complete():
            return all(map(self._log.contains, checkpoints))
        return all(name in (evidence.records or ()) for name in self._server_names)

    def _has_all_workers(self, sessions: Collection[Session]) -> bool:
        """A worker that has seen an active server also has the checkpoints of the worker that it replaced."""
        counts = collections.Counter(
            session.router_name
            for session in sessions
            if session.checkpoints
            and not session.is_cold
            and session.silent_interval_count < SUSPICION_TICKS
            and all(map(self._log.contains, session.list_checkpoints()))
        )
        return bool(counts) and all(counts[name] >= count for name, count in self._worker_counts.items())
