"""Decides whether a starting server may trust the log that it has read.

A restored store looks like one that was stopped earlier. So the log is trusted only if a *witness* vouches
for it: a router worker or an agent that stayed up, and that holds a checkpoint of the log's last commits. The
control store cannot vouch, because it may have been restored too. Without a witness:

- If the store's files are copies, the shard halts, as after any rollback.
- Otherwise the server appends a *fence*, after which every earlier UUIDv7 outside the log is refused.

An empty log needs no witness, because a new service has none.
"""

import logging
from collections.abc import Collection

from spotmesh.ledger.disks import DiskRecord
from spotmesh.ledger.log import RequestLog
from spotmesh.ledger.session import Session
from spotmesh.protocol.ledger import MAX_ID_LEAD_MS, Checkpoint

MAX_WITNESS_LAG_MS = 3000
"""Workers learn of a commit within a second, and tell all their agents within another. A checkpoint that is
further behind shows a witness that had lost contact, and so could have missed later commits too."""

logger = logging.getLogger(__name__)


class ColdStartCheck:
    def __init__(self, log: RequestLog, disks: DiskRecord) -> None:
        self.is_trusted = False
        """A witness has vouched for the log, or it is empty, fenced or recovered."""
        self.has_witness = False
        self._log = log
        self._disks = disks

    def update(self, sessions: Collection[Session]) -> None:
        log = self._log
        if not self.has_witness and log.is_loaded and not log.halt_reason:
            self.has_witness = any(
                self._is_recent(session.witnessed_checkpoint) and not session.is_awaiting_agents
                for session in sessions
            )
            self.is_trusted |= self.has_witness or log.is_watermark_provisional or not log.head.position

    def is_awaiting_agents(self, sessions: Collection[Session]) -> bool:
        return not self.is_trusted and any(session.is_awaiting_agents for session in sessions)

    async def protect_log(self) -> None:
        """Call instead of an append, until is_trusted."""
        if await self._disks.has_only_copies():
            await self._log.halt(
                "the store's files are copies, and no running router or agent shows that they are current"
            )
        elif await self._log.append_fence():
            self.is_trusted = True
            logger.warning(
                "no running router or agent shows that the store is current, so UUIDv7 IDs dated up to "
                "%d s from now are refused",
                MAX_ID_LEAD_MS // 1000,
            )

    def _is_recent(self, checkpoint: Checkpoint) -> bool:
        log = self._log
        if not checkpoint.position or checkpoint.epoch != log.head.epoch or not log.contains(checkpoint):
            return False
        if log.last_commit is None or checkpoint >= log.last_commit:
            return True
        commit_time_ms = log.batches.get_log_time_ms(log.last_commit.position)
        return checkpoint.position + 1 >= log.batches.find_position_after(commit_time_ms - MAX_WITNESS_LAG_MS)
