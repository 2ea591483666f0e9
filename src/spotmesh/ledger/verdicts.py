"""Judges attempts by a log's applied batches.

A UUIDv7 is too old only by both this server's clock and the routers' (clocks.py), and both must agree to trim
it. It is never accepted ahead of this server's clock, because its time ends up in the watermark.
"""

from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from spotmesh.ledger.admitted_ids import MIN_AGE_SHARE
from spotmesh.ledger.confirmations import Tokens
from spotmesh.ledger.format import (
    TIME_MS,
    TOKEN,
    Records,
    build_records,
    list_digests,
    list_revocations,
)
from spotmesh.ledger.layout import find_owned_rows
from spotmesh.ledger.log_view import LogView
from spotmesh.protocol.ledger import (
    MAX_ID_LEAD_MS,
    REVOCATION_BIT,
    Verdict,
    derive_successor_token,
)

CONFIRMATION_TIMEOUT_MS = 2000
"""For this long after a commit, a duplicate's verdict waits for the confirmation."""
_UNRELATED_TOKEN = REVOCATION_BIT - 1

PendingCommits = Sequence[dict[int, bytes]]
"""Each worker's unanswered commits, from token to encoded key."""
PendingConfirmations = Sequence[list[int]]
"""Each worker's confirmations that the log may lack."""


def judge_records(
    log: LogView,
    records: Records,
    pending_commits: PendingCommits = (),
    confirmations: PendingConfirmations = (),
    *,
    are_claims: bool = False,
) -> NDArray[np.uint8]:
    """Judge by the batches applied so far. UNAVAILABLE means that the ID may be appended.

    confirmations and the revocations in pending_commits count too, even before their append.
    Unless are_claims, an ID may have become too old since its claim; see admitted_ids.py.
    """
    tokens, times_ms = log.index.find_tokens(records), records[:, TIME_MS]
    verdicts = np.full(len(records), Verdict.UNAVAILABLE, np.uint8)
    wall_times_ms, watermark_ms = log.wall_clocks.get_times_ms(), log.get_watermark_ms()
    is_current = np.zeros(len(records), np.bool_)
    for now_ms in {*wall_times_ms, *log.wall_clocks.get_readings_ms()}:
        is_current |= (times_ms >= max(1, now_ms - log.retention_ms)) & (times_ms <= now_ms + MAX_ID_LEAD_MS)
    verdicts[(times_ms > 0) & (~is_current | (times_ms < watermark_ms))] = Verdict.EXPIRED
    if not are_claims and len(rows := np.flatnonzero(verdicts == Verdict.EXPIRED)):
        verdicts[rows[log.admitted_ids.contains(records[rows], log.batches.first_position)]] = (
            Verdict.UNAVAILABLE
        )
    is_disputed = is_current & (times_ms > wall_times_ms[0] + MAX_ID_LEAD_MS)
    log.has_seen_disputed_id |= bool(is_disputed.any())
    if log.is_watermark_ahead():
        is_disputed |= is_current & (times_ms < watermark_ms)
    verdicts[is_disputed] = Verdict.DISPUTED
    if len(rows := np.flatnonzero(tokens)):
        is_revoked = _find_revocations(log, records[rows], tokens[rows], pending_commits)
        digests = list_digests(records[rows])
        successors = np.array(list(map(derive_successor_token, digests, tokens[rows].tolist())), np.uint64)
        rows = rows[~is_revoked & (successors != records[rows, TOKEN])]
        verdicts[rows] = _judge_duplicates(log, tokens[rows], confirmations)
    verdicts[tokens == records[:, TOKEN]] = Verdict.GRANTED
    if log.head.shard_count != 1:
        is_owned = find_owned_rows(records, log.head.shard_index, log.head.shard_count)
        verdicts[~is_owned & (records[:, TOKEN] < REVOCATION_BIT)] = Verdict.MOVED
    return verdicts


def record_admitted_ids(log: LogView, claimed_records: Records, are_new: bool) -> None:
    """Add to log.admitted_ids the older UUIDv7s that any attempt could complete now."""
    if log.is_prefix_missing:  # Neither the index nor the watermark covers those batches.
        return
    times_ms = claimed_records[:, TIME_MS]
    max_time_ms = max(0, log.wall_clocks.get_latest_ms() - int(MIN_AGE_SHARE * log.retention_ms))
    if len(records := claimed_records[(times_ms > 0) & (times_ms < max_time_ms)]):
        # A claim's own token may be one that replaces the committed token.
        records[:, TOKEN] = _UNRELATED_TOKEN
        is_free = judge_records(log, records, are_claims=are_new) == Verdict.UNAVAILABLE
        log.admitted_ids.add(records[is_free], log.head.position)


def _judge_duplicates(log: LogView, tokens: Tokens, confirmations: PendingConfirmations) -> NDArray[np.uint8]:
    """Return the verdict for a duplicate of each committed attempt in tokens."""
    verdicts = np.full(len(tokens), Verdict.COMPLETED, np.uint8)
    if len(rows := np.flatnonzero(log.unconfirmed.contains(tokens))):
        open_tokens = set(tokens[rows].tolist()).difference(*confirmations)
        rows = rows[[token in open_tokens for token in tokens[rows].tolist()]]
        position = log.batches.find_position_after(log.get_log_time_ms() - CONFIRMATION_TIMEOUT_MS)
        is_recent = log.unconfirmed.contains(tokens[rows], position)
        verdicts[rows] = np.where(is_recent, Verdict.PENDING, Verdict.UNCONFIRMED)
    return verdicts


def _find_revocations(
    log: LogView, records: Records, tokens: Records, pending_commits: PendingCommits
) -> NDArray[np.bool_]:
    """Return for each record whether the attempt at its ID with the token in that row is revoked."""
    revocations = list_revocations(records, tokens)
    keys, revocation_tokens = zip(*revocations, strict=True)
    stored = build_records(keys, revocation_tokens)
    token_set = set(revocation_tokens)
    pending = {(commits[token], token) for commits in pending_commits for token in commits.keys() & token_set}
    is_revoked = np.array([revocation in pending for revocation in revocations])
    is_revoked[log.index.find_tokens(stored) == stored[:, TOKEN]] = True
    return is_revoked
