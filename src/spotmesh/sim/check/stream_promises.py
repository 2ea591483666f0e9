"""The promises that clients can see: one_completion, explicit_error, fast_refusal and smooth_streams."""

from collections import defaultdict

import numpy as np
from numpy.typing import ArrayLike, NDArray

from spotmesh.sim.check.exposure import CLOCK_TOLERANCE_S, FAULT_KINDS, Exposure, Mask
from spotmesh.sim.check.histories import History, describe_attempts
from spotmesh.sim.check.report import (
    ReportFields,
    RouterFigures,
    Violations,
    compute_ratio,
    summarize_values,
)
from spotmesh.sim.check.run import Run
from spotmesh.sim.records.history import Flag, Outcome

MAX_REFUSAL_S = 0.2
MAX_TOKEN_GAP_S = 0.25
MAX_LONG_GAP_SHARE = 0.01


def _build_fault_exemptions(exposure: Exposure, until_s: ArrayLike = np.inf) -> dict[str, Mask]:
    """Only a fault that began before until_s counts."""
    return {
        "a fault of its router": np.less(exposure.router_onset_s, until_s),
        "a fault or handover of its replica": np.less(exposure.replica_onset_s, until_s),
    }


class StreamPromises:
    """Add each history, then call finish()."""

    def __init__(self, run: Run, violations: Violations) -> None:
        self._run = run
        self._violations = violations
        self._samples: defaultdict[str, list[NDArray[np.float32]]] = defaultdict(
            lambda: [np.zeros(0, np.float32)]
        )
        self._long_gap_examples: list[str] = []
        self._affected_count = 0
        self._router_counts: defaultdict[str, NDArray[np.intp]] = defaultdict(
            lambda: np.zeros(len(run.metadata.routers), np.intp)
        )

    def add_history(self, history: History, exposure: Exposure) -> None:
        self._count_by_router("attempts", history, np.ones(len(history.attempts), bool))
        self._affected_count += int(np.count_nonzero(exposure.is_fault_affected))
        self._check_one_completion(history)
        self._check_explicit_error(history, exposure)
        self._check_fast_refusal(history, exposure)
        self._add_token_gaps(history, exposure)

    def finish(self) -> ReportFields:
        gaps_s = np.concatenate(self._samples["gap"])
        long_gap_count = int(np.count_nonzero(gaps_s > MAX_TOKEN_GAP_S))
        if long_gap_count > MAX_LONG_GAP_SHARE * len(gaps_s):
            clause = f"{long_gap_count / len(gaps_s):.2%} of the streams had a token gap over 250 ms"
            self._violations.add("smooth_streams", clause, self._long_gap_examples, long_gap_count)
        return {
            "refusal_s": summarize_values(np.concatenate(self._samples["refusal"])),
            "token_gap_s": summarize_values(gaps_s),
            "long_gap_share": long_gap_count / max(1, len(gaps_s)),
            "resume_gap_s": {
                kind: summarize_values(np.concatenate(self._samples[kind])) for kind in FAULT_KINDS
            },
            "resume_delay_s": {
                kind: summarize_values(np.concatenate(self._samples[f"{kind} delay"])) for kind in FAULT_KINDS
            },
            "fault_affected_attempts": self._affected_count,
            "routers": self._summarize_routers(),
        }

    def _count_by_router(self, name: str, history: History, mask: Mask) -> None:
        counts = self._router_counts[name]
        counts += np.bincount(history.attempts.router_index[mask], minlength=len(counts))

    def _summarize_routers(self) -> dict[str, RouterFigures]:
        counts = self._router_counts
        return {
            router.name: RouterFigures(
                attempts=int(counts["attempts"][index]),
                refusals=int(counts["refusals"][index]),
                long_gap_share=compute_ratio(counts["long_gaps"][index], counts["gaps"][index]),
            )
            for index, router in enumerate(self._run.metadata.routers)
        }

    def _check_one_completion(self, history: History) -> None:
        is_marked = history.has_flag(Flag.MARKED_COMPLETE)
        is_repeated = (history.count_by_request(is_marked) > 1)[history.request_indexes]
        self._add(history, is_marked & is_repeated, "one_completion", "an ID had two complete responses")
        is_wrong = is_marked & history.has_flag(Flag.WRONG_TEXT)
        self._add(history, is_wrong, "one_completion", "a complete response had wrong text")
        for flag, subject in (Flag.WRONG_LABELS, "labels"), (Flag.WRONG_USAGE, "usage"):
            self._add(
                history, history.has_flag(flag), "one_completion", f"a complete response had wrong {subject}"
            )
        # Malformed bytes are reported under explicit_error.
        is_corrupt = ~is_marked & history.has_flag(Flag.WRONG_TEXT) & ~history.has_outcome(Outcome.MALFORMED)
        self._add(
            history, is_corrupt, "one_completion", "an interrupted response was no prefix of the answer"
        )

    def _check_explicit_error(self, history: History, exposure: Exposure) -> None:
        is_started = history.attempts.status == 200
        # A transport leaves a silent router so soon that a throttle or a partition can cause it.
        has_left = history.has_flag(Flag.RESUMING) & history.has_outcome(Outcome.TIMEOUT)
        router_down = {"its router was down": exposure.is_router_down}
        apply_exemptions = self._violations.apply_exemptions
        self._add(
            history,
            is_started & history.has_outcome(Outcome.CLEAN_END, Outcome.MALFORMED),
            "explicit_error",
            "a stream ended cleanly, or in malformed bytes, without its marker or an error event",
        )
        self._add(
            history,
            apply_exemptions(
                "cut stream",
                is_started & history.has_outcome(Outcome.BROKEN, Outcome.TIMEOUT),
                router_down | {"a transport left a faulted router": has_left & exposure.is_router_affected},
            ),
            "explicit_error",
            "a stream broke or timed out without an error event, though its router was running",
        )
        self._add(
            history,
            apply_exemptions(
                "no response",
                (history.attempts.status == 0) & history.has_outcome(Outcome.BROKEN),
                router_down,
            ),
            "explicit_error",
            "a connection closed without a response, though its router was running",
        )

    def _check_fast_refusal(self, history: History, exposure: Exposure) -> None:
        attempts, replica = history.attempts, self._run.scenario.replica
        has_content = ~np.isnan(attempts.first_content_s)
        # An error event cannot carry Retry-After. Before any content, only a fault explains it.
        apply_exemptions = self._violations.apply_exemptions
        is_error_event = history.is_refusal & history.has_outcome(Outcome.ERROR_EVENT)
        is_refusal = (history.is_refusal & ~is_error_event) | apply_exemptions(
            "refusal as an error event", is_error_event, _build_fault_exemptions(exposure)
        )
        self._count_by_router("refusals", history, is_refusal)
        lacks_header = is_refusal & ~history.has_flag(Flag.HAS_RETRY_AFTER)
        self._add(history, lacks_header, "fast_refusal", "a refusal had no Retry-After")

        reply_s = np.where(has_content, attempts.first_content_s, attempts.end_s)
        earlier_faults = _build_fault_exemptions(exposure, attempts.due_s + reply_s + CLOCK_TOLERANCE_S)
        reply_s -= attempts.send_s + attempts.round_trip_s
        self._samples["refusal"].append(reply_s[is_refusal & ~exposure.is_fault_affected])
        is_late = apply_exemptions("late refusal", is_refusal & (reply_s > MAX_REFUSAL_S), earlier_faults)
        self._add(history, is_late, "fast_refusal", "a refusal took over 200 ms")

        # Whatever the engine's own work on this request does not explain was spent waiting.
        # The usage's cached_tokens can only lengthen that wait.
        prefill_tokens = attempts.prompt_tokens - attempts.cached_tokens
        wait_s = reply_s - replica.first_token_s - prefill_tokens / replica.prefill_tokens_per_s
        if not self._run.metadata.is_streaming:
            wait_s -= attempts.output_tokens / self._run.scenario.min_tokens_per_s
        is_admitted = ~is_refusal & (attempts.status != 409) & ~history.has_outcome(Outcome.CONNECT_FAILED)
        self._add(
            history,
            apply_exemptions(
                "long wait", is_admitted & (wait_s > self._run.scenario.service.ttft_target_s), earlier_faults
            ),
            "fast_refusal",
            "an admitted request waited past ttft_target_s",
        )

    def _add_token_gaps(self, history: History, exposure: Exposure) -> None:
        gaps_s = history.attempts.max_gap_s
        is_measured = (history.attempts.received_tokens > 0) & ~history.has_flag(Flag.SLOW_READER)
        is_unaffected = is_measured & ~exposure.is_fault_affected
        self._samples["gap"].append(gaps_s[is_unaffected])
        has_long_gap = self._violations.apply_exemptions(
            "long gap", is_measured & (gaps_s > MAX_TOKEN_GAP_S), _build_fault_exemptions(exposure)
        )
        self._count_by_router("gaps", history, is_unaffected)
        self._count_by_router("long_gaps", history, has_long_gap)
        self._long_gap_examples += describe_attempts(self._run, history, has_long_gap)
        for kind, has_fault in exposure.by_replica_fault.items():
            is_resumed = has_fault & np.isfinite(exposure.resume_delay_s)
            self._samples[f"{kind} delay"].append(exposure.resume_delay_s[is_resumed].astype(np.float32))
            # A pause inside a tool call is no token gap.
            self._samples[kind].append(gaps_s[is_measured & is_resumed & ~exposure.is_call_regenerated])

    def _add(self, history: History, mask: Mask, promise: str, clause: str) -> None:
        examples = describe_attempts(self._run, history, mask)
        self._violations.add(promise, clause, examples, int(np.count_nonzero(mask)))
