"""Promise 1 for resuming clients, whose response is a chain of exchanges.

An attempt's record describes its whole chain, with the flag MARKED_COMPLETE for any byte of a marker. So
StreamPromises already tests that only one chain has marker bytes, that its events are one whole answer, and
that no chain ends cleanly without a marker. This module tests the rules that need the single exchanges.
"""

from collections import Counter

import numpy as np

from spotmesh.sim.check.exposure import Exposure, Mask
from spotmesh.sim.check.histories import History, describe_attempts
from spotmesh.sim.check.report import ReportFields, Violations, summarize_values
from spotmesh.sim.check.run import Run
from spotmesh.sim.records.history import Flag, Outcome

RETENTION_S = 10.0
"""An agent keeps an answer for at least this long after it has lost its router."""
LEDGER_RECOVERY_S = 10.0
"""For this long after a fault of the ledger, a commit may still fail."""


class ChainPromises:
    """Add each history, then call finish()."""

    def __init__(self, run: Run, violations: Violations) -> None:
        self._run = run
        self._violations = violations
        self._gaps_s = [np.zeros(0, np.float32)]
        self._counts: Counter[str] = Counter(reconnected_attempts=0, reconnected_without_fault=0)

    def add_history(self, history: History, exposure: Exposure) -> None:
        is_chain = history.has_exchange(np.ones(len(history.exchanges), bool))
        has_backend_fault = self._find_backend_faults(history, exposure)
        has_fault = exposure.is_router_affected | has_backend_fault
        self._counts.update(
            reconnected_attempts=int(np.count_nonzero(is_chain)),
            reconnected_without_fault=int(np.count_nonzero(is_chain & ~has_fault)),
        )
        is_measured = is_chain & history.has_outcome(Outcome.COMPLETE) & ~history.has_flag(Flag.SLOW_READER)
        self._gaps_s.append(history.attempts.max_gap_s[is_measured])
        for promise, clause, mask in (
            ("one_completion", "the marker of one chain came under two cursors", _has_two_cursors(history)),
            (
                "one_completion",
                "a chain reconnected in time to a running replica and ledger, but did not complete",
                _find_failed_reconnects(history, exposure) & ~has_backend_fault,
            ),
            (
                "explicit_error",
                "a transport gave up on a stream, though no fault affected it",
                history.has_outcome(Outcome.RECONNECT_FAILED) & ~has_fault & ~_has_lost_id(history),
            ),
        ):
            examples = describe_attempts(self._run, history, mask)
            self._violations.add(promise, clause, examples, int(np.count_nonzero(mask)))

    def finish(self) -> ReportFields:
        return {**self._counts, "reconnect_gap_s": summarize_values(np.concatenate(self._gaps_s))}

    def _find_backend_faults(self, history: History, exposure: Exposure) -> Mask:
        """Return whether each attempt overlapped a fault of its replica, the ledger or the network."""
        attempts = history.attempts
        has_fault: Mask = np.any([*exposure.by_replica_fault.values()], axis=0)
        start_s, end_s = attempts.due_s + attempts.send_s, attempts.due_s + attempts.end_s
        for fault in self._run.faults:
            if fault.role in ("ledger", "ledger_store") or fault.type in ("partition", "region_outage"):
                has_fault |= (fault.time <= end_s) & (start_s <= fault.end_time + LEDGER_RECOVERY_S)
        return has_fault


def _find_failed_reconnects(history: History, exposure: Exposure) -> Mask:
    """Return the chains that reached a healthy router in time, and failed although no other had the ID."""
    exchanges = history.exchanges
    is_first = np.diff(exchanges.attempt_index.astype(np.int64), prepend=-1) != 0
    cut_times_s = exchanges.end_s[is_first][np.cumsum(is_first) - 1]
    is_timely = ~is_first & (exchanges.status != 0) & (exchanges.send_s - cut_times_s < RETENTION_S)
    is_last = np.roll(is_first, -1)
    is_excused = history.has_exchange(is_last & exposure.is_exchange_affected & (exchanges.status == 200))
    is_excused |= history.has_outcome(Outcome.COMPLETE, Outcome.HANG_UP) | history.has_flag(Flag.FLEX)
    is_excused |= _may_have_lost_commit(history)
    return history.has_exchange(is_timely & ~exposure.is_exchange_affected) & ~is_excused


def _has_two_cursors(history: History) -> Mask:
    marked = history.exchanges[history.exchanges.has_marker_bytes]
    differs = (marked.attempt_index[1:] == marked.attempt_index[:-1]) & (
        marked.cursor_key[1:] != marked.cursor_key[:-1]
    )
    return np.bincount(marked.attempt_index[1:][differs], minlength=len(history.attempts)) > 0


def _has_lost_id(history: History) -> Mask:
    """Return whether each chain ended with 409, while another attempt had the marker of its ID."""
    exchanges = history.exchanges
    is_last = np.diff(exchanges.attempt_index.astype(np.int64), append=-1) != 0
    has_conflict = history.has_exchange(is_last & (exchanges.status == 409))
    return has_conflict & _has_rival(history, history.has_flag(Flag.MARKED_COMPLETE))


def _may_have_lost_commit(history: History) -> Mask:
    may_commit = (history.attempts.status == 200) & ~history.has_outcome(Outcome.ERROR_EVENT)
    return _has_rival(history, may_commit | history.has_flag(Flag.MARKED_COMPLETE))


def _has_rival(history: History, is_candidate: Mask) -> Mask:
    """Return whether another candidate with the ID was sent before each failed chain ended."""
    attempts = history.attempts
    has_rival = np.zeros(len(attempts), bool)
    chains = np.unique(history.exchanges.attempt_index)
    for index in chains[~history.has_outcome(Outcome.COMPLETE)[chains]]:
        others = np.flatnonzero(is_candidate & (history.request_indexes == history.request_indexes[index]))
        has_rival[index] = np.any((others != index) & (attempts.send_s[others] < attempts.end_s[index]))
    return has_rival
