"""One stream's dealings with the ledger: its claim, its commit, and then a confirmation or a revocation."""

import asyncio
from functools import partial

from spotmesh.ledger.client import LedgerClient
from spotmesh.ledger.delivery import VerdictCallback
from spotmesh.protocol.ledger import (
    MAX_ID_LEAD_MS,
    RequestKey,
    Verdict,
    create_tentative_token,
    derive_final_token,
)
from spotmesh.router.http.connection import HttpConnection

CLAIM_RETRY_S = 0.25


class Attempt:
    __slots__ = (
        "_claim_token",
        "_commit_token",
        "_connection",
        "_is_final",
        "_is_streaming",
        "_ledger",
        "_retry_timer",
        "key",
    )

    def __init__(
        self, ledger: LedgerClient, key: RequestKey, connection: HttpConnection, is_streaming: bool
    ) -> None:
        self.key = key
        self._ledger = ledger
        self._connection = connection
        self._is_streaming = is_streaming
        self._claim_token = self._commit_token = 0
        self._is_final = False
        self._retry_timer: asyncio.TimerHandle | None = None

    @property
    def has_claim(self) -> bool:
        return self._claim_token != 0

    def has_current_id(self, wall_time: float, retention_s: float) -> bool:
        """Whether the UUIDv7 is neither older than retention_s nor too far ahead of wall_time."""
        return -MAX_ID_LEAD_MS / 1000 < wall_time - self.key.time_ms / 1000 < retention_s

    def claim_id(self, on_verdict: VerdictCallback) -> None:
        if not self._is_streaming:
            self._connection.set_probing(True)
        self._claim_token = self._ledger.claim(self.key, on_verdict)

    def take_over_claim(self, on_verdict: VerdictCallback) -> None:
        """Claim again after each IN_PROGRESS, until the worker that the client has left loses its claim."""

        def handle_verdict(verdict: Verdict) -> None:
            if verdict is Verdict.IN_PROGRESS:
                loop = asyncio.get_running_loop()
                self._retry_timer = loop.call_later(CLAIM_RETRY_S, self.take_over_claim, on_verdict)
            on_verdict(verdict)

        self.claim_id(handle_verdict)

    def set_commit_token(self, handle: bytes, *, is_final: bool) -> None:
        """Commit the token of the answer with handle instead of the claim's. A final one is never revoked.

        A verdict names only its token, and one answer may be presented under several IDs. So the token
        depends on the ID too.
        """
        get_token = derive_final_token if is_final else create_tentative_token
        self._commit_token, self._is_final = get_token(self.key.digest, handle), is_final

    def release_claim_after(self, delay_s: float) -> None:
        """The claim must have been granted. It then outlasts release_id()."""
        asyncio.get_running_loop().call_later(delay_s, self._ledger.release, self.key, self._claim_token)
        self._claim_token = 0

    def commit_id(self, on_claim_verdict: VerdictCallback, on_verdict: VerdictCallback) -> None:
        self._cancel_retry()
        if not self._connection.is_behind():
            self._send_commit(on_verdict)
            return
        # A commit uses up the ID, so it waits for the client, whose retry may meanwhile go elsewhere.
        if gives_up_claim := self.has_claim and self._connection.is_unreachable():
            self._ledger.release(self.key, self._claim_token)
            self._claim_token = 0

        def continue_commit() -> None:
            if gives_up_claim:
                self.claim_id(on_claim_verdict)
            self._send_commit(on_verdict)

        self._connection.call_when_caught_up(continue_commit)

    def release_id(self) -> None:
        self._cancel_retry()
        for token in (self._claim_token, self._commit_token):
            if token:
                self._ledger.release(self.key, token)

    def track_marker(self, marker_size: int) -> None:
        """Call from the grant's callback, after the marker was written. An unsent marker frees the ID."""
        if self._connection.unsent:
            ledger, key, token = self._ledger, self.key, self._commit_token or self._claim_token
            ledger.defer_confirmation(key, token)
            revoke = (lambda: None) if self._is_final else partial(ledger.revoke, key, token)
            self._connection.call_if_never_sent(marker_size, revoke, partial(ledger.confirm, key, token))

    def _cancel_retry(self) -> None:
        if self._retry_timer is not None:
            self._retry_timer.cancel()

    def _send_commit(self, on_verdict: VerdictCallback) -> None:
        if self._commit_token:
            self._ledger.commit(self.key, self._commit_token, on_verdict, self._is_final)
        else:
            self._ledger.commit(self.key, self._claim_token, on_verdict)
