"""Makes the writer the judge of a forwarding standby's claims (forwarding.py). Performs no I/O.

Otherwise duplicates on the two sides of a failed link would both stream, and one would end with an error.
Each of the standby's messages has all changes that the writer has not acknowledged, so any may be lost.
"""

import secrets

import msgspec

from spotmesh.ledger.claims import ClaimHolder, ClaimTable
from spotmesh.protocol.ledger import EncodedKey, Token, Verdict

MAX_CHANGES = 8192
"""Of each kind in one message, which keeps it below 400 KB."""
MAX_OPEN_CHANGES = 64
STANDBY_TIMEOUT_S = 3.0
"""After this much silence, the writer ends a standby's claims. A standby sends a probe twice a second."""

Attempt = tuple[bytes, int]
"""An item of ClaimTable.tokens."""


class ClaimChanges(msgspec.Struct, array_like=True):
    sender_id: int
    """Random per process."""
    number: int
    holder_id: int
    """From the last reply. The writer ignores the changes of a message that was meant for another holder."""
    releases: list[Token]
    claims: dict[Token, EncodedKey]


class ClaimReply(msgspec.Struct, array_like=True):
    sender_id: int
    number: int
    holder_id: int
    """It changes when the writer has lost the standby's claims."""
    refused_tokens: list[int]


class ClaimSender:
    """The standby's side."""

    def __init__(self, table: ClaimTable) -> None:
        self._table = table
        self._id = secrets.randbits(63)
        self._number = self._holder_id = 0
        self._sent: dict[Attempt, tuple[bool, int]] = {}
        """The writer may hold these. Each has whether it is claimed or released, and since which message.
        It can change back, because a worker that selects this server again repeats its tokens."""
        self._verdicts: dict[Attempt, Verdict] = {}
        self._open_changes: dict[int, tuple[list[Attempt], list[Attempt]]] = {}
        """By number: the releases and the claims."""

    @property
    def has_changes(self) -> bool:
        attempts = self._table.tokens.items()
        return not attempts == self._sent.keys() == self._verdicts.keys()

    @property
    def is_awaiting_reply(self) -> bool:
        return bool(self._open_changes)

    def get_verdict(self, token: int, key: bytes) -> Verdict:
        return self._verdicts.get((key, token), Verdict.PENDING)

    def build_changes(self) -> ClaimChanges:
        attempts = self._table.tokens.items()
        releases = [attempt for attempt in self._sent if attempt not in attempts][:MAX_CHANGES]
        # The newest have a request that waits for the verdict.
        claims = [attempt for attempt in attempts if attempt not in self._verdicts][-MAX_CHANGES:]
        self._number += 1
        for is_claim, changes in ((False, releases), (True, claims)):
            for attempt in changes:
                self._verdicts.pop(attempt, None)
                if attempt not in self._sent or self._sent[attempt][0] != is_claim:
                    self._sent[attempt] = (is_claim, self._number)
        self._open_changes.pop(self._number - MAX_OPEN_CHANGES, None)
        self._open_changes[self._number] = (releases, claims)
        return ClaimChanges(
            self._id,
            self._number,
            self._holder_id,
            [token for _, token in releases],
            {token: key for key, token in claims},
        )

    def apply_reply(self, reply: ClaimReply) -> None:
        if reply.sender_id != self._id or reply.number not in self._open_changes:
            return
        releases, claims = self._open_changes[reply.number]
        self._open_changes = {
            number: item for number, item in self._open_changes.items() if number > reply.number
        }
        if reply.holder_id != self._holder_id:
            self._holder_id = reply.holder_id
            self._verdicts.clear()
            self._open_changes.clear()
            return
        refused_tokens = set(reply.refused_tokens)
        for attempt in releases:
            if self._is_unchanged(attempt, False, reply.number):
                del self._sent[attempt]
        for attempt in claims:
            if self._is_unchanged(attempt, True, reply.number):
                self._verdicts[attempt] = (
                    Verdict.IN_PROGRESS if attempt[1] in refused_tokens else Verdict.GRANTED
                )

    def _is_unchanged(self, attempt: Attempt, is_claim: bool, number: int) -> bool:
        state = self._sent.get(attempt)
        return state is not None and state[0] == is_claim and state[1] <= number


class StandbyClaims:
    """The writer's side, for one process of a standby."""

    def __init__(self, table: ClaimTable, sender_id: int) -> None:
        self.holder = ClaimHolder(table)
        self.sender_id = sender_id
        self.deadline = 0.0
        self._holder_id = 1 + secrets.randbits(62)
        self._number = 0

    def apply_changes(self, changes: ClaimChanges, now: float) -> ClaimReply | None:
        """Return None for a message whose write was delayed past a later one."""
        if changes.number <= self._number:
            return None
        self._number, self.deadline = changes.number, now + STANDBY_TIMEOUT_S
        if changes.holder_id != self._holder_id:
            return ClaimReply(changes.sender_id, changes.number, self._holder_id, [])
        self.holder.release_claims(changes.releases)
        refused_tokens = [
            token for token, key in changes.claims.items() if not self.holder.acquire_claim(token, key)
        ]
        return ClaimReply(changes.sender_id, changes.number, self._holder_id, refused_tokens)
