"""Promise 1 for resuming clients, whose response is a chain of exchanges.

An attempt's record describes its whole chain, with the flag MARKED_COMPLETE for any byte of a marker. So
StreamPromises already tests that only one chain has marker bytes, that its events are one whole answer, and
that no chain ends cleanly without a marker. This module tests the rules that need the single exchanges.
"""

from collections import Counter

import numpy as np

from spotmesh.sim.check.exposure import Exposure, Mask, list_faulted_routers
from spotmesh.sim.check.fleet import cuts_off_role
from spotmesh.sim.check.histories import History, describe_attempts
from spotmesh.sim.check.report import ReportFields, Violations, summarize_values
from spotmesh.sim.check.run import Run
from spotmesh.sim.records import FaultRecord
from spotmesh.sim.records.history import Flag, Outcome

RETENTION_S = 10.0
"""An agent keeps an answer for at least this long after it has lost its router."""
RECOVERY_S = 10.0
"""For this long after a fault of the ledger or a router's partition, a commit or a link may still fail."""
LEDGER_ROLES = ("ledger", "ledger_store")


class ChainPromises:
    """Add each history, then call finish()."""

    def __init__(self, run: Run, violations: Violations) -> None:
        self._run = run
        self._violations = violations
        self._gaps_s = [np.zeros(0, np.float32)]
        self._counts: Counter[str] = Counter(reconnected_attempts=0, reconnected_without_fault=0)

    def add_history(self, history: History, exposure: Exposure) -> None:
        is_chain = history.has_exchange(np.ones(len(history.exchanges), bool))
        backend_faults = self._find_backend_faults(history, exposure)
        faults = {"a fault of its router": exposure.is_router_affected} | backend_faults
        has_fault = np.any([*faults.values()], axis=0)
        self._counts.update(
            reconnected_attempts=int(np.count_nonzero(is_chain)),
            reconnected_without_fault=int(np.count_nonzero(is_chain & ~has_fault)),
        )
        is_measured = is_chain & history.has_outcome(Outcome.COMPLETE) & ~history.has_flag(Flag.SLOW_READER)
        self._gaps_s.append(history.attempts.max_gap_s[is_measured])
        is_cut_again = (
            _is_last_exchange(history) & exposure.is_exchange_affected & (history.exchanges.status == 200)
        )
        reconnect_exemptions = backend_faults | {
            "a fault of its last router": history.has_exchange(is_cut_again),
            "it was flex": history.has_flag(Flag.FLEX),
            "another attempt may have committed its ID": self._find_lost_commits(history),
        }
        apply_exemptions = self._violations.apply_exemptions
        for promise, clause, mask in (
            ("one_completion", "the marker of one chain came under two cursors", _has_two_cursors(history)),
            (
                "one_completion",
                "a chain reconnected in time to a running replica and ledger, but did not complete",
                apply_exemptions(
                    "failed reconnect", _find_failed_reconnects(history, exposure), reconnect_exemptions
                ),
            ),
            (
                "explicit_error",
                "a transport gave up on a stream, though no fault affected it",
                apply_exemptions(
                    "abandoned stream",
                    history.has_outcome(Outcome.RECONNECT_FAILED),
                    faults | {"another attempt completed its ID": _has_lost_id(history)},
                ),
            ),
        ):
            examples = describe_attempts(self._run, history, mask)
            self._violations.add(promise, clause, examples, int(np.count_nonzero(mask)))

    def finish(self) -> ReportFields:
        return {**self._counts, "reconnect_gap_s": summarize_values(np.concatenate(self._gaps_s))}

    def _find_backend_faults(self, history: History, exposure: Exposure) -> dict[str, Mask]:
        """Return which attempts met a fault of their replica, of the ledger, or of their routers' links."""
        attempts, exchanges = history.attempts, history.exchanges
        has_ledger_fault, has_partition = np.zeros((2, len(attempts)), bool)
        start_s, end_s = attempts.due_s + attempts.send_s, attempts.due_s + attempts.end_s
        for fault in self._run.faults:
            overlaps = (fault.time <= end_s) & (start_s <= fault.end_time + RECOVERY_S)
            has_ledger_fault |= overlaps & _affects_ledger(self._run, fault)
            if fault.type == "partition":
                router_indexes = list_faulted_routers(self._run, fault)
                has_partition |= overlaps & history.has_exchange(
                    np.isin(exchanges.router_index, router_indexes)
                )
        return {
            "a fault or handover of its replica": np.isfinite(exposure.replica_onset_s),
            "a fault of the ledger": has_ledger_fault,
            "a partition of one of its routers": has_partition,
        }

    def _find_lost_commits(self, history: History) -> Mask:
        """Return whether another attempt has each chain's marker, or may have caused its conflict."""
        attempts, scenario = history.attempts, self._run.scenario
        speeds = [item.tokens_per_s or 0 for item in scenario.machine_types.values()]
        # A commit follows the whole answer. The first two tokens can fall into one step of the engine.
        may_commit = attempts.end_s - attempts.send_s >= (attempts.output_tokens - 2.0) / max(
            [scenario.replica.tokens_per_s, *speeds]
        )
        may_commit &= (attempts.status == 200) & ~history.has_outcome(Outcome.ERROR_EVENT)
        has_conflict = history.has_exchange(history.exchanges.status == 409)
        has_conflict |= history.has_outcome(Outcome.ERROR_EVENT)
        has_marked_rival = _has_rival(history, history.has_flag(Flag.MARKED_COMPLETE))
        return has_marked_rival | (has_conflict & _has_rival(history, may_commit))


def _affects_ledger(run: Run, fault: FaultRecord) -> bool:
    """A partition counts if it cuts off a ledger server or a member of its store."""
    if fault.type == "partition" and not any(
        cuts_off_role(fault, role) for role in (*LEDGER_ROLES, "router")
    ):
        return False
    regions = {
        region for role in LEDGER_ROLES for region in run.metadata.control_regions.get(role, {}).values()
    }
    return fault.role in LEDGER_ROLES or not regions.isdisjoint(fault.targets)


def _find_failed_reconnects(history: History, exposure: Exposure) -> Mask:
    """Return the chains that reached a healthy router in time, and failed."""
    exchanges = history.exchanges
    is_first = np.diff(exchanges.attempt_index.astype(np.int64), prepend=-1) != 0
    cut_times_s = exchanges.end_s[is_first][np.cumsum(is_first) - 1]
    is_timely = ~is_first & (exchanges.status != 0) & (exchanges.send_s - cut_times_s < RETENTION_S)
    has_failed = ~history.has_outcome(Outcome.COMPLETE, Outcome.HANG_UP)
    return history.has_exchange(is_timely & ~exposure.is_exchange_affected) & has_failed


def _has_two_cursors(history: History) -> Mask:
    marked = history.exchanges[history.exchanges.has_marker_bytes]
    differs = (marked.attempt_index[1:] == marked.attempt_index[:-1]) & (
        marked.cursor_key[1:] != marked.cursor_key[:-1]
    )
    return np.bincount(marked.attempt_index[1:][differs], minlength=len(history.attempts)) > 0


def _is_last_exchange(history: History) -> Mask:
    return np.asarray(np.diff(history.exchanges.attempt_index.astype(np.int64), append=-1) != 0)


def _has_lost_id(history: History) -> Mask:
    """Return whether each chain ended with 409, while another attempt had the marker of its ID."""
    has_conflict = history.has_exchange(_is_last_exchange(history) & (history.exchanges.status == 409))
    return has_conflict & _has_rival(history, history.has_flag(Flag.MARKED_COMPLETE))


def _has_rival(history: History, is_candidate: Mask) -> Mask:
    """Return whether another candidate with the ID was sent before each failed chain ended."""
    attempts = history.attempts
    has_rival = np.zeros(len(attempts), bool)
    chains = np.unique(history.exchanges.attempt_index)
    for index in chains[~history.has_outcome(Outcome.COMPLETE)[chains]]:
        others = np.flatnonzero(is_candidate & (history.request_indexes == history.request_indexes[index]))
        has_rival[index] = np.any((others != index) & (attempts.send_s[others] < attempts.end_s[index]))
    return has_rival
