"""A worker's open attempts at one shard. They survive a change of the selected server."""

import functools
import itertools
import math
from collections.abc import Callable, Collection

from spotmesh.config.ledger import LedgerConfig
from spotmesh.ledger.delivery import VerdictCallback, VerdictQueue
from spotmesh.ledger.selection import ServerLink, ServerSelection
from spotmesh.ledger.timing import MIN_REQUEST_INTERVAL_MS, TICK_S, Throttle
from spotmesh.protocol.ledger import (
    DIGEST_BYTES,
    Checkpoint,
    Request,
    Verdict,
    Verdicts,
    make_revocation,
)

COMMIT_TIMEOUT_TICKS = round(8 / TICK_S)

_VERDICTS = tuple(Verdict)
_CONCLUSIVE_REFUSALS = (Verdict.COMPLETED, Verdict.EXPIRED)


class ShardClient(ServerSelection):
    def __init__(
        self,
        config: LedgerConfig,
        shard_index: int,
        router_name: str = "",
        on_outage: Callable[[], None] = lambda: None,
    ) -> None:
        super().__init__(config, shard_index, router_name, on_outage)
        self.on_commit: Callable[[Checkpoint], None] = lambda _: None
        self._claims: dict[int, bytes] = {}
        self._claim_callbacks: dict[int, VerdictCallback] = {}
        self._commits: dict[int, tuple[bytes, VerdictCallback, int]] = {}
        """The key, the callback and the tick of the call, oldest first."""
        self._commit_verdicts = VerdictQueue()
        self.revocations: dict[int, bytes] = {}
        """Commits without a callback or a deadline. They are sent to each selected server until answered."""
        self._final_tokens: set[int] = set()
        """Of the open commits that another worker may deliver, which are never revoked."""
        self.confirmations: list[int] = []
        """Oldest first. They are sent to each selected server until one has stored them."""
        self._confirmation_count = 0
        self._delivering_token = 0
        """The attempt whose grant is confirmed when its callback returns."""
        self._unsent = Request(self.checkpoint, is_selected=True)
        self._flush_throttle = Throttle(self._flush, MIN_REQUEST_INTERVAL_MS / 1000)

    def claim(self, key: bytes, token: int, on_verdict: VerdictCallback) -> None:
        self._claims[token] = self._unsent.claims[token] = key
        self._claim_callbacks[token] = on_verdict
        self._flush_throttle.schedule()

    def commit(self, key: bytes, token: int, on_verdict: VerdictCallback, is_final: bool = False) -> None:
        self._claim_callbacks.pop(token, None)
        if is_final:
            self._final_tokens.add(token)
        self._commits[token] = (key, on_verdict, self._tick_count)
        self._unsent.commits[token] = key
        self._flush_throttle.schedule()

    def release(self, key: bytes, token: int) -> None:
        self._claim_callbacks.pop(token, None)
        is_granted = self._commit_verdicts.discard_verdict(token) is Verdict.GRANTED
        claim, commit = self._claims.pop(token, None), self._commits.pop(token, None)
        if is_granted or (commit and token not in self._unsent.commits):
            self._abandon_commit(key, token)
        self._final_tokens.discard(token)
        if claim or commit:
            self._withdraw_attempt(token)

    def confirm(self, token: int) -> None:
        self._confirmation_count += 1
        self.confirmations.append(token)
        self._unsent.confirmations.append(token)
        self._flush_throttle.schedule()

    def defer_confirmation(self, token: int) -> None:
        if token == self._delivering_token:
            self._delivering_token = 0

    def revoke(self, key: bytes, token: int) -> None:
        self.defer_confirmation(token)
        revocation_key, revocation_token = make_revocation(key[:DIGEST_BYTES], token)
        self.revocations[revocation_token] = self._unsent.commits[revocation_token] = revocation_key
        self._flush_throttle.schedule()

    def handle_verdicts(self, link: ServerLink, message: Verdicts) -> None:
        self._record_checkpoint(link, message.checkpoint)
        if message.is_commit and message.tokens:
            self.witnessed_checkpoint = max(self.witnessed_checkpoint, message.checkpoint)
            self.on_commit(self.witnessed_checkpoint)
        unstored_count = self._confirmation_count - message.stored_confirmation_count
        del self.confirmations[: max(0, len(self.confirmations) - unstored_count)]
        for token, code in zip(message.tokens, message.verdicts, strict=True):
            if code == Verdict.UNAVAILABLE and link is not self._selected:
                continue
            # A claim's verdict needs no append, so it refuses a short answer before its output is sent.
            if token in self._commits and (message.is_commit or code in _CONCLUSIVE_REFUSALS):
                self._end_commit(token, _VERDICTS[code], is_pending=not message.is_commit)
            elif message.is_commit:
                self.revocations.pop(token, None)
            elif callback := self._claim_callbacks.pop(token, None):
                if code != Verdict.GRANTED:
                    del self._claims[token]
                callback(_VERDICTS[code])
        self._commit_verdicts.deliver_verdicts()
        is_busy = self._commits or (self._claims and link.request_interval_ms > MIN_REQUEST_INTERVAL_MS)
        if self._unsent.confirmations and not is_busy:
            # A confirmation is lost with its worker, so only a busy one waits to fill the frame.
            self._flush()

    def advance_tick(self) -> None:
        super().advance_tick()
        # In an outage, all commits share the timeout of its start.
        expired_tick: float = self._tick_count - COMMIT_TIMEOUT_TICKS
        if self._outage_tick is not None and self._outage_tick <= expired_tick:
            expired_tick = math.inf
        expired = itertools.takewhile(lambda item: item[1][2] <= expired_tick, self._commits.items())
        for token, (key, callback, _) in list(expired):
            if token in self._commits:  # An earlier callback may have released it.
                self.release(key, token)
                callback(Verdict.UNAVAILABLE)

    def deliver_queued_verdicts(self) -> None:
        self._commit_verdicts.deliver_all_verdicts()

    def hand_over(
        self, successors: Collection["ShardClient"], get_owner: Callable[[bytes], "ShardClient"]
    ) -> None:
        """Move the open attempts whose IDs now belong to one of successors. No verdict may be queued.

        A commit keeps its timeout, and its token, so its new shard grants it if this one had appended it.
        """
        for token, key in [item for item in self._claims.items() if get_owner(item[1]) is not self]:
            del self._claims[token]
            get_owner(key).claim(key, token, self._claim_callbacks.pop(token, lambda _: None))
            self._withdraw_attempt(token)
        for token, (key, callback, start_tick) in list(self._commits.items()):
            if (owner := get_owner(key)) is not self:
                del self._commits[token]
                owner.commit(key, token, callback, token in self._final_tokens)
                owner._commits[token] = (key, callback, start_tick + owner._tick_count - self._tick_count)
                self._final_tokens.discard(token)
                self._withdraw_attempt(token)
        for successor in successors:
            successor._commits = dict(sorted(successor._commits.items(), key=lambda item: item[1][2]))
            # Neither kind shows its ID, and a shard ignores those of other shards' IDs.
            successor.revocations |= self.revocations
            successor._unsent.commits |= self.revocations
            for token in self.confirmations:
                successor.confirm(token)
            # This also makes a release revoke the moved commits, which this shard may have appended.
            successor._flush()

    def _withdraw_attempt(self, token: int) -> None:
        self._unsent.claims.pop(token, None)
        self._unsent.commits.pop(token, None)
        self._unsent.releases.append(token)
        self._flush_throttle.schedule()

    def _deliver_grant(self, token: int, on_verdict: VerdictCallback, verdict: Verdict) -> None:
        self._final_tokens.discard(token)
        self._delivering_token = token
        on_verdict(verdict)
        if self._delivering_token == token:
            self.confirm(token)

    def _abandon_commit(self, key: bytes, token: int) -> None:
        if token in self._final_tokens:
            self._final_tokens.remove(token)
        else:
            self.revoke(key, token)

    def _end_commit(self, token: int, verdict: Verdict, is_pending: bool) -> None:
        """is_pending: the selected server has not answered the commit, and must forget it."""
        key, callback, _ = self._commits[token]
        if is_pending:
            self.release(key, token)
        else:
            del self._commits[token]
            self._claims.pop(token, None)
            if verdict is Verdict.GRANTED:
                callback = functools.partial(self._deliver_grant, token, callback)
            else:
                # A copy that was sent before a change of server may still be appended.
                self._abandon_commit(key, token)
        self._commit_verdicts.add_verdict(token, callback, verdict)

    def _send_open_attempts(self) -> None:
        commits = self.revocations | {token: commit[0] for token, commit in self._commits.items()}
        self._unsent = Request(
            self.checkpoint, True, claims=self._claims, commits=commits, confirmations=self.confirmations
        )
        self._flush()

    def _flush(self) -> None:
        # Without a link the message is dropped: the next selection sends every open attempt.
        message, self._unsent = self._unsent, Request(self.checkpoint, is_selected=True)
        if self._selected:
            message.checkpoint, message.confirmation_count = self.checkpoint, self._confirmation_count
            self._selected.send_request(message)
            self._flush_throttle.interval_s = self._selected.request_interval_ms / 1000
            if not self._selected.stores_confirmations:
                self.confirmations.clear()
