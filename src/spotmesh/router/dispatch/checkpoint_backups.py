"""Keeps the ledger's checkpoints on the agents, which outlive a restore of every store and router.

A backup is signed with the admin token, which replicas lack, so a replica cannot halt the ledger.
"""

import hmac
import itertools
import time
from collections.abc import Callable, Collection, Sequence

import msgspec

from spotmesh.ledger.client import LedgerClient
from spotmesh.protocol.ledger import Checkpoint, CheckpointBackup
from spotmesh.router.replicas.link import ReplicaLink

IMMEDIATE_LINK_COUNT = 3
"""These many agents get a commit's checkpoint before its marker is sent."""
BROADCAST_INTERVAL_S = 1.0
"""A broadcast waits this long for a link's next Start, because a packet of its own costs far more."""
SETTLING_TIME_S = 1.0
"""After the first agent has answered, the others have this long. One of them may know a later commit."""
AGENT_TIMEOUT_S = 10.0
"""A new worker that has heard from no agent for this long lets the ledger start without them."""


def _compute_signature(key: bytes, fields: tuple[int, int, Checkpoint]) -> bytes:
    return hmac.digest(key, msgspec.msgpack.encode(fields), "sha256")


class CheckpointBackups:
    def __init__(
        self,
        ledger: LedgerClient,
        links: Collection[ReplicaLink],
        service_name: str,
        admin_tokens: Sequence[str],
        get_time: Callable[[], float] = time.monotonic,
    ) -> None:
        self._ledger = ledger
        self._links = links
        label = f"checkpoints of {service_name}".encode()
        self._keys = [hmac.digest(token.encode(), label, "sha256") for token in admin_tokens]
        """The first signs, and all verify."""
        self._get_time = get_time
        self._agents_deadline = get_time() + AGENT_TIMEOUT_S
        self._next_broadcast_time = 0.0
        self._sent_checkpoints: dict[ReplicaLink, list[Checkpoint]] = {}
        ledger.on_commit = self._send_to_few_agents
        ledger.set_awaiting_agents(True)

    def handle_link_ready(self, link: ReplicaLink) -> None:
        """Call before the link's first request, so that the ledger checks its backups before any commit."""
        self._agents_deadline = min(self._agents_deadline, self._get_time() + SETTLING_TIME_S)
        for backup in link.checkpoint_backups or ():
            # A shard keeps its log when ledger.shards grows, so a backup of any shard_count applies.
            fields = (backup.shard_index, backup.shard_count, backup.checkpoint)
            if backup.shard_index < self._ledger.shard_count and any(
                hmac.compare_digest(backup.signature, _compute_signature(key, fields)) for key in self._keys
            ):
                self._ledger.add_witnessed_checkpoint(backup.shard_index, backup.checkpoint)

    def run_tick(self) -> None:
        now = self._get_time()
        self._ledger.set_awaiting_agents(now < self._agents_deadline)
        if now < self._next_broadcast_time:
            return
        self._next_broadcast_time = now + BROADCAST_INTERVAL_S
        checkpoints = self._ledger.list_witnessed_checkpoints()
        backups = [self._sign(index, item) for index, item in enumerate(checkpoints) if item.position]
        links = [link for link in self._links if link.checkpoint_backups is not None]
        for link in links:
            if link.deferred_messages:
                link.deferred_messages = ()
                link.send_together(backups)
            elif self._sent_checkpoints.get(link) != checkpoints:
                link.deferred_messages = backups
        self._sent_checkpoints = dict.fromkeys(links, checkpoints)

    def _send_to_few_agents(self, shard_index: int, checkpoint: Checkpoint) -> None:
        backup = self._sign(shard_index, checkpoint)
        links = (link for link in self._links if link.checkpoint_backups is not None)
        for link in itertools.islice(links, IMMEDIATE_LINK_COUNT):
            link.send(backup)

    def _sign(self, shard_index: int, checkpoint: Checkpoint) -> CheckpointBackup:
        fields = (shard_index, self._ledger.shard_count, checkpoint)
        return CheckpointBackup(*fields, _compute_signature(self._keys[0], fields))
