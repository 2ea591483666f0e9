"""Good and bad requests."""

import math
from collections import Counter

import numpy as np
from numpy.typing import NDArray

from spotmesh.sim.check.exposure import Mask
from spotmesh.sim.check.histories import REFUSAL_STATUSES, History
from spotmesh.sim.check.report import ReportFields, Window, compute_ratio, summarize_values
from spotmesh.sim.check.run import RecordArray, Run
from spotmesh.sim.records.history import WRONG_FLAGS, Flag, Outcome
from spotmesh.sim.traffic.deadlines import check_deadlines

MAX_SCHEDULE_LAG_S = 0.02
MIN_WINDOW_S = 10
MAX_WINDOW_COUNT = 500
MILLION = 1e6

CAUSES = (
    "wrong",
    "unreachable",
    "interrupted",
    "refused",
    "timeout",
    "other_error",
    "late_first_token",
    "late_end",
)
"""A bad request has the first of these that applies. All but `wrong` describe its first attempt."""

_SCORE_FIELDS = [("due_s", "f4"), ("ttft_s", "f4"), ("tenant", "u4"), ("tokens", "u4"), ("is_bad", "?")]


class RequestScores:
    """Add each history, then call finish()."""

    def __init__(self, run: Run) -> None:
        self._run = run
        self._scores = [np.zeros(0, _SCORE_FIELDS)]
        self._lags_s = [np.zeros(0, np.float32)]
        self._causes: Counter[str] = Counter()
        self._outcomes: Counter[str] = Counter()
        self._totals = Counter(unscored_requests=0, wrong_usage_responses=0, received_tokens=0)
        self._cpu_times_s = [0.0]
        self.good_streams = np.zeros(math.floor(run.end_s) + 1)
        """The mean number of engine streams that good requests held, in each second."""
        self.hang_up_streams = np.zeros_like(self.good_streams)

    def add_history(self, history: History) -> None:
        attempts, scenario = history.attempts, self._run.scenario
        is_own = ~history.has_flag(Flag.DUPLICATE)
        is_complete = history.has_outcome(Outcome.COMPLETE)
        is_marked = history.has_flag(Flag.MARKED_COMPLETE)
        # The response that the client ends up with: the complete one, or else its last retry.
        last_indexes = history.choose_attempts(2 * is_complete.astype(np.int64) + is_own)
        last = attempts.take(last_indexes)
        is_prompt, ends_on_time = check_deadlines(
            last, scenario, is_streaming=self._run.metadata.is_streaming
        )
        is_wrong = history.count_by_request(is_marked) > 1
        is_wrong |= history.has_flag(WRONG_FLAGS)[last_indexes]
        is_good = is_complete[last_indexes] & ~is_wrong & is_prompt & ends_on_time
        is_scored = last.hang_up_tokens == 0

        scores = np.zeros(len(last), _SCORE_FIELDS)
        scores["due_s"], scores["ttft_s"], scores["tenant"] = last.due_s, last.first_content_s, last.tenant
        scores["tokens"], scores["is_bad"] = last.output_tokens, ~is_good
        self._scores.append(scores.compress(is_scored))
        self._count_causes(history, is_scored & ~is_good, is_wrong, is_prompt)
        self._lags_s.append(attempts.send_s[history.choose_first_attempts(is_own)])
        for outcome, count in enumerate(np.bincount(attempts.outcome)):
            if count:
                self._outcomes[Outcome(outcome).name.lower()] += int(count)
        self._totals.update(
            unscored_requests=int(np.count_nonzero(~is_scored)),
            wrong_usage_responses=int(np.count_nonzero(history.has_flag(Flag.WRONG_USAGE))),
            received_tokens=int(last.received_tokens.sum(dtype=np.int64)),
        )
        self._cpu_times_s.append(history.cpu_s)
        self.good_streams += self._compute_occupancy(last.compress(is_scored & is_good))
        self.hang_up_streams += self._compute_occupancy(last[~is_scored & (last.received_tokens > 0)])

    def finish(self) -> ReportFields:
        lag_s = summarize_values(np.concatenate(self._lags_s))
        if lag_s.p99 is not None and lag_s.p99 >= MAX_SCHEDULE_LAG_S:
            self._run.problems.append(
                f"the generators' p99 lag is {lag_s.p99 * 1000:.1f} ms; the limit is 20 ms"
            )
        scores = np.concatenate(self._scores)
        is_bad = scores["is_bad"]
        is_busiest = scores["tenant"] == np.argmax(np.bincount(scores["tenant"], minlength=1))
        ttft_s = summarize_values(_drop_nan(scores["ttft_s"]))
        return {
            **self._totals,
            "requests": len(scores),
            "bad_requests": int(np.count_nonzero(is_bad)),
            "bad_per_million": _compute_per_million(is_bad),
            "bad_by_cause": dict(self._causes.most_common()),
            "bad_tokens_per_million": compute_ratio(
                scores["tokens"][is_bad].sum(dtype=np.int64), scores["tokens"].sum(dtype=np.int64), MILLION
            ),
            "busiest_tenant_bad_per_million": _compute_per_million(is_bad[is_busiest]),
            "other_tenants_bad_per_million": _compute_per_million(is_bad[~is_busiest]),
            "attempts_by_outcome": dict(self._outcomes.most_common()),
            "ttft_s": ttft_s,
            "ttft_p99_s": ttft_s.p99,
            "schedule_lag_s": lag_s,
            "generator_cpu_s": round(sum(self._cpu_times_s), 3),
            "busiest_generator_cpu_share": max(self._cpu_times_s) / self._run.scenario.duration_s,
            "windows": self._build_windows(scores),
        }

    def _count_causes(self, history: History, is_bad: Mask, is_wrong: Mask, is_prompt: Mask) -> None:
        is_sent = ~history.has_flag(Flag.DUPLICATE) & ~history.has_outcome(Outcome.CONNECT_FAILED)
        first_indexes = history.choose_first_attempts(is_sent)
        first = history.attempts.take(first_indexes)
        is_cut = np.isin(first.outcome, [Outcome.ERROR_EVENT, Outcome.BROKEN, Outcome.CLEAN_END])
        conditions = [
            is_wrong,
            ~is_sent[first_indexes],
            is_cut,
            np.isin(first.status, REFUSAL_STATUSES),
            first.outcome == Outcome.TIMEOUT,
            first.outcome != Outcome.COMPLETE,
            ~is_prompt,
        ]
        cause_indexes = np.select(conditions, list(range(len(conditions))), default=len(conditions))
        for index, cause_count in enumerate(np.bincount(cause_indexes[is_bad])):
            if cause_count:
                self._causes[CAUSES[index]] += int(cause_count)

    def _compute_occupancy(self, attempts: RecordArray) -> NDArray[np.float64]:
        """Count each stream for its rated duration: network delays and slow engines earn nothing."""
        replica = self._run.scenario.replica
        first_token_s = attempts.due_s + attempts.first_content_s
        starts_s = np.sort(first_token_s - replica.first_token_s)
        ends_s = np.sort(first_token_s + attempts.received_tokens / replica.tokens_per_s)
        boundaries_s = np.arange(len(self.good_streams) + 1.0)
        return np.diff(_sum_elapsed(starts_s, boundaries_s) - _sum_elapsed(ends_s, boundaries_s))

    def _build_windows(self, scores: NDArray[np.void]) -> list[Window]:
        duration_s = self._run.scenario.duration_s
        window_s = MIN_WINDOW_S * math.ceil(duration_s / MIN_WINDOW_S / MAX_WINDOW_COUNT)
        window_count = math.ceil(duration_s / window_s)
        indexes = np.minimum(scores["due_s"] // window_s, window_count - 1).astype(np.uint16)
        order = np.argsort(indexes, kind="stable")
        bounds = np.cumsum(np.bincount(indexes, minlength=window_count))[:-1]
        return [
            Window(
                start_s=index * window_s,
                end_s=min((index + 1) * window_s, duration_s),
                requests=len(rows),
                bad_requests=int(np.count_nonzero(scores["is_bad"][rows])),
                ttft_p99_s=summarize_values(_drop_nan(scores["ttft_s"][rows])).p99,
            )
            for index, rows in enumerate(np.split(order, bounds))
        ]


def _sum_elapsed(
    sorted_times_s: NDArray[np.float64], boundaries_s: NDArray[np.float64]
) -> NDArray[np.float64]:
    """Return, for each boundary, the total time since each of the earlier sorted_times_s."""
    counts = np.searchsorted(sorted_times_s, boundaries_s)
    return np.asarray(counts * boundaries_s - np.concatenate(([0.0], np.cumsum(sorted_times_s)))[counts])


def _drop_nan(values: NDArray[np.float32]) -> NDArray[np.float32]:
    return values[~np.isnan(values)]


def _compute_per_million(is_bad: Mask) -> float | None:
    return compute_ratio(int(np.count_nonzero(is_bad)), len(is_bad), MILLION)
