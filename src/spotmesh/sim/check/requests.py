"""Good and bad requests."""

import math
from collections import Counter

import numpy as np
from numpy.typing import NDArray

from spotmesh.sim.check.capacity import CapacityScores, compute_occupancy
from spotmesh.sim.check.exposure import Exposure, Mask
from spotmesh.sim.check.histories import REFUSAL_STATUSES, History
from spotmesh.sim.check.report import (
    MILLION,
    GroupFigures,
    ReportFields,
    Window,
    compute_ratio,
    summarize_values,
)
from spotmesh.sim.check.run import RecordArray, Run
from spotmesh.sim.records.history import WRONG_FLAGS, Flag, Kind, Outcome
from spotmesh.sim.traffic.deadlines import check_deadlines

MAX_SCHEDULE_LAG_S = 0.02
MIN_WINDOW_S = 10
MAX_WINDOW_COUNT = 500

CAUSES = (
    "wrong",
    "unreachable",
    "interrupted",
    "refused",
    "timeout",
    "other_error",
    "late_first_token",
    "regenerated_call",
    "late_end",
)
"""A bad request has the first of these that applies. All but `wrong` describe its first attempt."""
_GOOD = len(CAUSES)

_SCORE_FIELDS = [
    *[("due_s", "f4"), ("ttft_s", "f4"), ("tenant", "u4"), ("tokens", "u4")],
    *[("cause", "u1"), ("kind", "u1"), ("is_complete", "?")],
]
_Scores = NDArray[np.void]


class RequestScores:
    """Add each history, then call finish()."""

    def __init__(self, run: Run) -> None:
        self._run = run
        self._scores = [np.zeros(0, _SCORE_FIELDS)]
        self._flex_scores = [np.zeros(0, _SCORE_FIELDS)]
        self._lags_s = [np.zeros(0, np.float32)]
        self._outcomes: Counter[str] = Counter()
        self._totals: Counter[str] = Counter(
            unscored_requests=0, wrong_usage_responses=0, received_tokens=0, regenerated_calls=0
        )
        self._cpu_times_s = [0.0]
        duration_s = run.scenario.duration_s
        self._window_s = MIN_WINDOW_S * math.ceil(duration_s / MIN_WINDOW_S / MAX_WINDOW_COUNT)
        self._window_count = math.ceil(duration_s / self._window_s)
        self._prompt_tokens, self._cached_tokens = np.zeros((2, self._window_count))
        """By window, from the usage of complete responses."""
        self._scored_prompt_tokens = self._scored_cached_tokens = 0
        self.good_streams = np.zeros(math.floor(run.end_s) + 1)
        """The mean number of engine streams that good requests held, in each second."""
        self.hang_up_streams = np.zeros_like(self.good_streams)
        self.served_stream_s = 0.0
        """The rated duration of all right, complete responses, flex included."""

    def add_history(self, history: History, exposure: Exposure) -> tuple[Mask, Mask]:
        """Return whether each request counts in bad_per_million, and whether it counts as bad."""
        attempts = history.attempts
        is_own = ~history.has_flag(Flag.DUPLICATE)
        is_complete = history.has_outcome(Outcome.COMPLETE)
        # The response that the client ends up with: the complete one, or else its last retry.
        last_indexes = history.choose_attempts(2 * is_complete.astype(np.int64) + is_own)
        last = attempts.take(last_indexes)
        causes = self._find_causes(history, exposure, last_indexes)
        is_scored, is_flex = last.hang_up_tokens == 0, history.has_flag(Flag.FLEX)[last_indexes]

        scores = np.zeros(len(last), _SCORE_FIELDS)
        scores["due_s"], scores["ttft_s"], scores["tenant"] = last.due_s, last.first_content_s, last.tenant
        scores["tokens"], scores["cause"], scores["kind"] = last.output_tokens, causes, last.kind
        scores["is_complete"] = is_complete[last_indexes]
        self._scores.append(scores.compress(is_scored & ~is_flex))
        self._flex_scores.append(scores.compress(is_scored & is_flex))
        self._lags_s.append(attempts.send_s[history.choose_first_attempts(is_own)])
        for outcome, count in enumerate(np.bincount(attempts.outcome)):
            if count:
                self._outcomes[Outcome(outcome).name.lower()] += int(count)
        self._totals.update(
            unscored_requests=int(np.count_nonzero(~is_scored)),
            wrong_usage_responses=int(np.count_nonzero(history.has_flag(Flag.WRONG_USAGE))),
            received_tokens=int(last.received_tokens.sum(dtype=np.int64)),
            regenerated_calls=int(np.count_nonzero(exposure.is_call_regenerated)),
        )
        self._cpu_times_s.append(history.progress.cpu_s)
        self.good_streams += self._compute_occupancy(last.compress(is_scored & (causes == _GOOD)))
        self.hang_up_streams += self._compute_occupancy(last[~is_scored & (last.received_tokens > 0)])
        self._add_served(last.compress(scores["is_complete"] & (causes != CAUSES.index("wrong"))))
        is_counted = is_scored & ~is_flex & (last.due_s >= self._run.scenario.score_from_s)
        return is_counted, is_counted & (causes != _GOOD)

    def finish(self, capacity: CapacityScores) -> ReportFields:
        lag_s = summarize_values(np.concatenate(self._lags_s))
        if lag_s.p99 is not None and lag_s.p99 >= MAX_SCHEDULE_LAG_S:
            self._run.problems.append(
                f"the generators' p99 lag is {lag_s.p99 * 1000:.1f} ms; the limit is 20 ms"
            )
        scores, flex_scores = np.concatenate(self._scores), np.concatenate(self._flex_scores)
        self._scores.clear()
        windows = self._build_windows(scores, capacity)
        scores, flex_scores = self._select_scored(scores), self._select_scored(flex_scores)
        is_bad = scores["cause"] != _GOOD
        is_busiest = scores["tenant"] == np.argmax(np.bincount(scores["tenant"], minlength=1))
        ttft_s = summarize_values(_drop_nan(scores["ttft_s"]))
        return {
            **self._totals,
            "requests": len(scores),
            "bad_requests": int(np.count_nonzero(is_bad)),
            "bad_per_million": _compute_per_million(is_bad),
            "bad_by_cause": _count_causes(scores),
            "bad_tokens_per_million": compute_ratio(
                scores["tokens"][is_bad].sum(dtype=np.int64), scores["tokens"].sum(dtype=np.int64), MILLION
            ),
            "busiest_tenant_bad_per_million": _compute_per_million(is_bad[is_busiest]),
            "other_tenants_bad_per_million": _compute_per_million(is_bad[~is_busiest]),
            "bad_without_regenerated_calls_per_million": _compute_per_million(
                is_bad & (scores["cause"] != CAUSES.index("regenerated_call"))
            ),
            "incomplete_requests": int(np.count_nonzero(~scores["is_complete"])),
            "kinds": {
                Kind(kind).name.lower(): _summarize_group(scores[scores["kind"] == kind])
                for kind in np.flatnonzero(np.bincount(scores["kind"])).tolist()
            },
            "flex": _summarize_group(flex_scores) if len(flex_scores) else None,
            "attempts_by_outcome": dict(self._outcomes.most_common()),
            "reported_cached_token_share": compute_ratio(
                self._scored_cached_tokens, self._scored_prompt_tokens
            ),
            "ttft_s": ttft_s,
            "ttft_p99_s": ttft_s.p99,
            "schedule_lag_s": lag_s,
            "generator_cpu_s": round(sum(self._cpu_times_s), 3),
            "busiest_generator_cpu_share": max(self._cpu_times_s) / self._run.scenario.duration_s,
            "windows": windows,
        }

    def _select_scored(self, rows: RecordArray) -> RecordArray:
        return rows.compress(rows["due_s"] >= self._run.scenario.score_from_s)

    def _find_causes(
        self, history: History, exposure: Exposure, last_indexes: NDArray[np.int64]
    ) -> NDArray[np.uint8]:
        """Return, for each request, its index in CAUSES, or _GOOD."""
        first_indexes = history.first_indexes
        first, last = history.attempts.take(first_indexes), history.attempts.take(last_indexes)
        meets_ttft, ends_on_time = check_deadlines(
            last, self._run.scenario, is_streaming=self._run.metadata.is_streaming
        )
        is_wrong = history.count_by_request(history.has_flag(Flag.MARKED_COMPLETE)) > 1
        is_wrong |= history.has_flag(WRONG_FLAGS)[last_indexes]
        is_cut = np.isin(
            first.outcome, [Outcome.ERROR_EVENT, Outcome.BROKEN, Outcome.CLEAN_END, Outcome.RECONNECT_FAILED]
        )
        is_replica_affected = np.any([*exposure.by_replica_fault.values()], axis=0)[first_indexes]
        conditions = {
            "wrong": is_wrong,
            "unreachable": ~history.is_sent[first_indexes],
            "interrupted": is_cut | (is_replica_affected & (first.status >= 500)),
            "refused": np.isin(first.status, REFUSAL_STATUSES),
            "timeout": first.outcome == Outcome.TIMEOUT,
            "other_error": first.outcome != Outcome.COMPLETE,
            "late_first_token": ~meets_ttft,
            "regenerated_call": exposure.is_call_regenerated[first_indexes],
        }
        causes = np.select([*conditions.values()], [*map(CAUSES.index, conditions)], CAUSES.index("late_end"))
        is_good = (last.outcome == Outcome.COMPLETE) & ~is_wrong & meets_ttft & ends_on_time
        return np.where(is_good, _GOOD, causes).astype(np.uint8)

    def _add_served(self, responses: RecordArray) -> None:
        replica = self._run.scenario.replica
        scored = self._select_scored(responses)
        self._scored_prompt_tokens += int(scored.prompt_tokens.sum(dtype=np.int64))
        self._scored_cached_tokens += int(scored.cached_tokens.sum(dtype=np.int64))
        token_count = scored.output_tokens.sum(dtype=np.int64)
        self.served_stream_s += len(scored) * replica.first_token_s + token_count / replica.tokens_per_s
        indexes = self._get_window_indexes(responses.due_s)
        self._prompt_tokens += np.bincount(indexes, responses.prompt_tokens, self._window_count)
        self._cached_tokens += np.bincount(indexes, responses.cached_tokens, self._window_count)

    def _compute_occupancy(self, attempts: RecordArray) -> NDArray[np.float64]:
        """Count each stream for its rated duration: network delays and slow engines earn nothing."""
        replica = self._run.scenario.replica
        first_token_s = attempts.due_s + attempts.first_content_s
        ends_s = first_token_s + attempts.received_tokens / replica.tokens_per_s
        return compute_occupancy(first_token_s - replica.first_token_s, ends_s, len(self.good_streams))

    def _get_window_indexes(self, due_s: NDArray[np.floating]) -> NDArray[np.uint16]:
        return np.asarray(np.minimum(due_s // self._window_s, self._window_count - 1), np.uint16)

    def _build_windows(self, scores: _Scores, capacity: CapacityScores) -> list[Window]:
        indexes = self._get_window_indexes(scores["due_s"])
        bounds = np.cumsum(np.bincount(indexes, minlength=self._window_count))
        offered_replicas, refusals_with_room = capacity.offered_replicas, capacity.refusals_with_room
        windows, scored_count, bad_count = [], 0, 0
        for index, rows in enumerate(np.split(np.argsort(indexes, kind="stable"), bounds[:-1])):
            window_scores = scores.take(rows)
            figures = _summarize_group(window_scores)
            scored_causes = self._select_scored(window_scores)["cause"]
            scored_count += len(scored_causes)
            bad_count += int(np.count_nonzero(scored_causes != _GOOD))
            seconds = slice(index * self._window_s, (index + 1) * self._window_s)
            windows.append(
                Window(
                    start_s=seconds.start,
                    end_s=min(seconds.stop, self._run.scenario.duration_s),
                    requests=figures.requests,
                    bad_requests=figures.bad_requests,
                    bad_by_cause=figures.bad_by_cause,
                    ttft_p99_s=figures.ttft_p99_s,
                    cumulative_bad_per_million=compute_ratio(bad_count, scored_count, MILLION),
                    refused_with_room=int(refusals_with_room[seconds].sum()),
                    offered_replicas=round(float(offered_replicas[seconds].mean()), 2),
                    usable_replicas=round(float(capacity.usable_replicas[seconds].mean()), 2),
                    reported_cached_token_share=compute_ratio(
                        self._cached_tokens[index], self._prompt_tokens[index]
                    ),
                )
            )
        return windows


def _summarize_group(scores: _Scores) -> GroupFigures:
    causes = _count_causes(scores)
    ttft_p99_s = summarize_values(_drop_nan(scores["ttft_s"])).p99
    return GroupFigures(len(scores), sum(causes.values()), causes, ttft_p99_s)


def _count_causes(scores: _Scores) -> dict[str, int]:
    counts = Counter(dict(zip(CAUSES, np.bincount(scores["cause"]).tolist(), strict=False)))
    return dict((+counts).most_common())


def _drop_nan(values: NDArray[np.float32]) -> NDArray[np.float32]:
    return values[~np.isnan(values)]


def _compute_per_million(is_bad: Mask) -> float | None:
    return compute_ratio(int(np.count_nonzero(is_bad)), len(is_bad), MILLION)
