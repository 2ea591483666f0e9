"""The open attempts of a server's workers, and the verdicts that the log gives on them."""

import collections
import itertools
import math
import time
from collections.abc import Callable, Iterator

import numpy as np
from numpy.typing import NDArray

from spotmesh.ledger.admitted_ids import RENEWAL_INTERVAL_SHARE
from spotmesh.ledger.claims import ClaimTable
from spotmesh.ledger.format import NEEDS_CONFIRMATION, TOKEN, Records, build_records
from spotmesh.ledger.log import RequestLog, join_tokens
from spotmesh.ledger.session import Session
from spotmesh.ledger.timing import SUSPICION_TICKS
from spotmesh.ledger.verdicts import PendingCommits, PendingConfirmations, judge_records, record_admitted_ids
from spotmesh.protocol.ledger import REVOCATION_BIT, Checkpoint, Verdict

_GRANTED, _IN_PROGRESS, _UNAVAILABLE, _PENDING = map(
    int, (Verdict.GRANTED, Verdict.IN_PROGRESS, Verdict.UNAVAILABLE, Verdict.PENDING)
)

GetVerdict = Callable[[int, bytes], Verdict]


class AttemptBatch:
    """Attempts of several workers, each a dictionary from token to encoded key, and their records."""

    def __init__(self, attempts: list[tuple[Session, dict[int, bytes]]]) -> None:
        self._attempts = attempts
        self.records: Records = build_records(
            itertools.chain.from_iterable(keys.values() for _, keys in attempts),
            list(itertools.chain.from_iterable(keys for _, keys in attempts)),
        )
        self.records[:, NEEDS_CONFIRMATION] = np.repeat(
            [session.sends_confirmations for session, _ in attempts], [len(keys) for _, keys in attempts]
        )

    def split_verdicts(
        self, verdicts: NDArray[np.uint8]
    ) -> Iterator[tuple[Session, dict[int, bytes], bytes]]:
        codes, offset = verdicts.tobytes(), 0
        for session, keys in self._attempts:
            yield session, keys, codes[offset : offset + len(keys)]
            offset += len(keys)


def _omit_verdict(tokens: list[int], codes: bytes, omitted_code: int) -> tuple[list[int], bytes]:
    if omitted_code not in codes:
        return tokens, codes
    tokens = [token for token, code in zip(tokens, codes, strict=True) if code != omitted_code]
    return tokens, codes.replace(bytes([omitted_code]), b"")


def _acquire_claims(session: Session, keys: dict[int, bytes], codes: bytes) -> bytes:
    """Return codes, with each UNAVAILABLE replaced by the outcome of its soft claim."""
    acquire_claim = session.holder.acquire_claim
    return bytes(
        [
            code if code != _UNAVAILABLE else _GRANTED if acquire_claim(*attempt) else _IN_PROGRESS
            for attempt, code in zip(keys.items(), codes, strict=True)
        ]
    )


def _apply_writer_verdicts(
    session: Session, keys: dict[int, bytes], codes: bytes, get_verdict: GetVerdict
) -> bytes:
    """Return codes, with each claim that this standby has granted replaced by the writer's verdict."""
    verdicts = {
        token: get_verdict(token, key) if code == _GRANTED else code
        for (token, key), code in zip(keys.items(), codes, strict=True)
    }
    session.holder.release_claims(token for token, code in verdicts.items() if code == _IN_PROGRESS)
    return bytes(verdicts.values())


def _count_verdicts(counts: collections.Counter[int], verdicts: bytes) -> None:
    counts.update(dict(enumerate(np.bincount(np.frombuffer(verdicts, np.uint8)).tolist())))


class OpenAttempts:
    """A worker is served only if the log contains its checkpoints: the log may lag, or be rolled back."""

    def __init__(self, log: RequestLog) -> None:
        self.sessions: set[Session] = set()
        self.claims = ClaimTable()
        self.claim_counts: collections.Counter[int] = collections.Counter()
        self.commit_counts: collections.Counter[int] = collections.Counter()
        self._log = log
        self._renewal_time = -math.inf

    def list_votes(self) -> list[bool]:
        """Return for each responsive worker whether it has selected this server."""
        return [item.is_selected for item in self.sessions if item.silent_interval_count < SUSPICION_TICKS]

    def update_router_clocks(self) -> None:
        offsets_s: dict[str, float] = {}
        for session in self.sessions:
            if session.clock_offset_s is not None:
                router = session.router_name
                offsets_s[router] = max(session.clock_offset_s, offsets_s.get(router, -math.inf))
        self._log.wall_clocks.set_router_offsets(list(offsets_s.values()))

    def has_writes(self) -> bool:
        """A needless append would make a standby that is taking over give way to this server."""
        return any(
            item.confirmations or item.unanswered_commits.keys() - item.withheld_tokens
            for item in self.sessions
        )

    def list_pending_commits(self) -> PendingCommits:
        return [session.unanswered_commits for session in self.sessions]

    def list_confirmations(self) -> PendingConfirmations:
        return [session.confirmations for session in self.sessions]

    def select_commits(self, max_count: int) -> AttemptBatch:
        sessions = [item for item in self.sessions if item.unanswered_commits and self._is_verified(item)]
        attempts: list[tuple[Session, dict[int, bytes]]] = []
        # Short queues go first, and leave their unused share of the batch to the long ones.
        for session in sorted(sessions, key=lambda session: len(session.unanswered_commits)):
            share = max_count // (len(sessions) - len(attempts))
            keys = session.unanswered_commits
            keys = keys.copy() if len(keys) <= share else dict(itertools.islice(keys.items(), share))
            attempts.append((session, keys))
            max_count -= len(keys)
        return AttemptBatch(attempts)

    def select_claims(self) -> AttemptBatch:
        sessions = [item for item in self.sessions if item.unanswered_claims and self._is_verified(item)]
        return AttemptBatch([(session, session.unanswered_claims) for session in sessions])

    def judge_batch(self, batch: AttemptBatch, are_claims: bool = False) -> NDArray[np.uint8]:
        pending = self.list_pending_commits(), self.list_confirmations()
        return judge_records(self._log, batch.records, *pending, are_claims=are_claims)

    def renew_admitted_ids(self) -> None:
        """Call regularly. It acts once per RENEWAL_INTERVAL_SHARE of the retention."""
        log, now = self._log, time.monotonic()
        if now >= self._renewal_time:
            self._renewal_time = now + RENEWAL_INTERVAL_SHARE * log.retention_ms / 1000
            log.admitted_ids.drop_before(log.batches.first_position - 1)
            tokens = self.claims.tokens
            record_admitted_ids(log, build_records(tokens, list(tokens.values())), are_new=False)

    def answer_commits(self, batch: AttemptBatch, verdicts: NDArray[np.uint8]) -> None:
        """A commit whose verdict is UNAVAILABLE or PENDING stays open."""
        for session, keys, all_codes in batch.split_verdicts(verdicts):
            judged_tokens, codes = _omit_verdict(list(keys), all_codes, _UNAVAILABLE)
            tokens, codes = _omit_verdict(judged_tokens, codes, _PENDING)
            session.withheld_tokens = frozenset(
                () if tokens is judged_tokens else set(judged_tokens) - set(tokens)
            )
            if tokens:
                session.end_attempts(tokens)
                session.queue_verdicts(True, tokens, codes)
        _count_verdicts(self.commit_counts, verdicts[batch.records[:, TOKEN] < REVOCATION_BIT].tobytes())

    def answer_claims(
        self, batch: AttemptBatch, log_verdicts: NDArray[np.uint8], get_writer_verdict: GetVerdict | None
    ) -> None:
        record_admitted_ids(self._log, batch.records, are_new=True)
        replies = []
        for session, keys, codes in batch.split_verdicts(log_verdicts):
            claim_codes = _acquire_claims(session, keys, codes)
            if get_writer_verdict:
                claim_codes = _apply_writer_verdicts(session, keys, claim_codes, get_writer_verdict)
            tokens, verdicts = _omit_verdict(list(keys), claim_codes, _PENDING)
            pending_tokens = keys.keys() - tokens if len(tokens) < len(keys) else ()
            session.unanswered_claims = {token: keys[token] for token in pending_tokens}
            if tokens:
                session.queue_verdicts(False, tokens, verdicts)
            replies.append(verdicts)
        _count_verdicts(self.claim_counts, b"".join(replies))

    def drop_stored_confirmations(self) -> None:
        # A worker's checkpoint is at or after the commits that it confirms.
        sessions = [item for item in self.sessions if item.confirmations and self._is_verified(item)]
        tokens = join_tokens(session.confirmations for session in sessions)
        is_unconfirmed, start = self._log.unconfirmed.contains(tokens).tobytes(), 0
        for session in sessions:
            end = start + len(session.confirmations)
            first_unconfirmed = is_unconfirmed.find(1, start, end)
            del session.confirmations[: (end if first_unconfirmed < 0 else first_unconfirmed) - start]
            start = end

    def send_verdicts(self) -> None:
        """Call before the next await after answer_commits() or answer_claims()."""
        checkpoint = self._log.head.get_checkpoint()
        for session in self.sessions:
            session.send_verdicts(checkpoint)

    def list_unverified_checkpoints(self) -> list[Checkpoint]:
        sessions = itertools.filterfalse(self._is_verified, self.sessions)
        return [item for session in sessions for item in session.list_checkpoints()]

    def _is_verified(self, session: Session) -> bool:
        if not session.is_verified:
            session.is_verified = all(map(self._log.contains, session.list_checkpoints()))
        return session.is_verified
