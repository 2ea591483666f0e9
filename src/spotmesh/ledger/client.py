"""The ledger's client, which runs in every router worker."""

import asyncio
import functools
import itertools
import secrets
from collections.abc import Callable

from spotmesh.config.ledger import LedgerConfig
from spotmesh.ledger.delivery import VerdictCallback
from spotmesh.ledger.selection import ServerLink
from spotmesh.ledger.shard_client import ShardClient
from spotmesh.ledger.timing import TICK_S
from spotmesh.protocol.ledger import (
    Checkpoint,
    RequestKey,
)
from spotmesh.runtime.credentials import Credentials
from spotmesh.runtime.link import maintain_link

RECONNECT_INTERVAL_S = 0.3


class LedgerClient:
    """Every claim() must be followed by commit() or release(), unless its verdict is a refusal."""

    def __init__(self, config: LedgerConfig, credentials: Credentials, router_name: str = "") -> None:
        self._credentials = credentials
        self.on_outage: Callable[[], None] = lambda: None
        """Called when all servers of a shard are lost."""
        self._shards = [
            ShardClient(config, index, router_name, self._report_outage)
            for index in range(len(config.shards))
        ]
        self.on_commit: Callable[[int, Checkpoint], None] = lambda *_: None
        """Called with a shard's index and head, before the verdicts of the commits up to that head."""
        for index, shard in enumerate(self._shards):
            shard.on_commit = functools.partial(self._report_commit, index)
            shard.on_layout_change = self._update_owners
        self._owners = list(self._shards)
        """For each configured shard, the one that has its IDs now."""
        self.shard_count = len(self._shards)
        # Two attempts of one ID share a token with probability 2**-62.
        self._tokens = itertools.count(1 + secrets.randbits(62))

    @property
    def is_available(self) -> bool:
        """False until every shard has had an active server, and while one has had none for 5 s.

        False at once if all servers of a shard are blocked, as by a full store, or all of several are lost.
        """
        return all(shard.is_available for shard in self._owners)

    def is_available_for(self, key: RequestKey) -> bool:
        """Like is_available, for the shard of key.

        Unless the shard is in use, another one may own its IDs, or may have lost its store before this one
        started as a new service's. So each other shard must first have answered.
        """
        shard = self._get_shard(key)
        return shard.is_available and (
            shard.is_in_use or all(other is shard or other.is_layout_current for other in self._owners)
        )

    def is_responsive(self, key: RequestKey | None = None) -> bool:
        """Whether a server commits for the shard of key, or for every shard. False during a failover."""
        return all(shard.is_responsive for shard in ([self._get_shard(key)] if key else self._owners))

    def is_forwarded(self, key: RequestKey) -> bool:
        """Whether a standby serves the shard of key. Its verdict on a claim takes four store calls."""
        return self._get_shard(key).is_forwarded

    @property
    def has_pending_revocations(self) -> bool:
        """Whether an exit now could leave a commit neither revoked nor confirmed."""
        return any(shard.revocations or shard.confirmations for shard in self._owners)

    @property
    def unavailable_reason(self) -> str | None:
        """For operators: the state of each server of the unavailable shards. None if is_available."""
        return (
            "; ".join(
                shard.describe_servers() for shard in dict.fromkeys(self._owners) if not shard.is_available
            )
            or None
        )

    async def run(self) -> None:
        """Maintain the links until cancelled."""
        async with asyncio.TaskGroup() as tasks:
            for shard in self._shards:
                for name, server in shard.servers.items():
                    create_link = functools.partial(ServerLink, shard, name)
                    tasks.create_task(
                        maintain_link(server.address, self._credentials, create_link, RECONNECT_INTERVAL_S)
                    )
            while True:
                await asyncio.sleep(TICK_S)
                for shard in self._shards:
                    shard.advance_tick()

    def claim(self, key: RequestKey, on_verdict: VerdictCallback, token: int = 0) -> int:
        """Start an attempt with a soft claim, and return its token, which is a new one by default.

        on_verdict is called at most once, never synchronously, and never after commit() or release().
        """
        token = token or next(self._tokens)
        self._get_shard(key).claim(key.encoded, token, on_verdict)
        return token

    def commit(
        self, key: RequestKey, token: int, on_verdict: VerdictCallback, is_final: bool = False
    ) -> None:
        """Ask for the right to send the completion marker, which only GRANTED confers.

        on_verdict is called exactly once, unless release() comes first. It gets UNAVAILABLE after 8 s, or 8 s
        after all servers were lost.
        A grant is confirmed when on_verdict returns, unless that has called defer_confirmation() or revoke().
        is_final: other workers may commit the same token, so this client never revokes it.
        """
        self._get_shard(key).commit(key.encoded, token, on_verdict, is_final)

    def defer_confirmation(self, key: RequestKey, token: int) -> None:
        """Call from a grant's callback. Duplicates get UNCONFIRMED until confirm() or revoke()."""
        self._get_shard(key).defer_confirmation(token)

    def confirm(self, key: RequestKey, token: int) -> None:
        """Record that the completion marker of a granted attempt has left the router."""
        self._get_shard(key).confirm(token)

    def release(self, key: RequestKey, token: int) -> None:
        """End the attempt and drop its callbacks. Does nothing if the attempt has ended.

        A commit whose verdict was not yet delivered is revoked, as is one that is refused or times out.
        """
        self._get_shard(key).release(key.encoded, token)

    def revoke(self, key: RequestKey, token: int) -> None:
        """Free the ID of a granted attempt. Its completion marker must not have left, and never may."""
        self._get_shard(key).revoke(key.encoded, token)

    def list_witnessed_checkpoints(self) -> list[Checkpoint]:
        """Return each shard's Request.witnessed_checkpoint."""
        return [shard.witnessed_checkpoint for shard in self._shards]

    def add_witnessed_checkpoint(self, shard_index: int, checkpoint: Checkpoint) -> None:
        """Pass on an authentic checkpoint that an agent has kept. A server whose log lacks it halts."""
        if checkpoint > (shard := self._shards[shard_index]).witnessed_checkpoint:
            shard.witnessed_checkpoint = checkpoint
            shard.report_to_servers()

    def set_awaiting_agents(self, is_awaiting_agents: bool) -> None:
        for shard in self._shards:
            if is_awaiting_agents != shard.is_awaiting_agents:
                shard.is_awaiting_agents = is_awaiting_agents
                shard.report_to_servers()

    def _report_commit(self, shard_index: int, checkpoint: Checkpoint) -> None:
        self.on_commit(shard_index, checkpoint)

    def _report_outage(self) -> None:
        self.on_outage()

    def _update_owners(self) -> None:
        """Follow a change of a shard's count. A parent keeps its children's IDs until its count grows."""
        for shard in self._shards:
            shard.deliver_queued_verdicts()
        previous_owners, self._owners = (
            self._owners,
            [
                next(shard for shard in self._shards if index % shard.shard_count == shard.shard_index)
                for index in range(self.shard_count)
            ],
        )
        moves = [pair for pair in zip(previous_owners, self._owners, strict=True) if pair[0] is not pair[1]]
        for source in {source for source, _ in moves}:
            successors = {successor for previous, successor in moves if previous is source}
            for successor in successors if source.is_available else ():
                successor.expect_server()
            source.hand_over(successors, lambda encoded_key: self._get_shard(RequestKey(encoded_key)))

    def _get_shard(self, key: RequestKey) -> ShardClient:
        owners = self._owners
        return owners[0] if len(owners) == 1 else owners[key.get_shard_index(len(owners))]
