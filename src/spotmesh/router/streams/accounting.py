"""The part of a stream that counters, the request log and usage records see."""

import math
import time
from collections.abc import Callable

from spotmesh.protocol.control import RevisionCounts
from spotmesh.protocol.frames import Attached, Finish
from spotmesh.protocol.openai import ApiError, CompletionRequest
from spotmesh.protocol.usage import UsageOutcome, count_transcript_usage
from spotmesh.router import errors
from spotmesh.router.auth.rate_limiter import RATE_LIMIT_CODE
from spotmesh.router.streams.assignment import Assignment
from spotmesh.router.streams.usage_recorder import UsageRecorder
from spotmesh.router.telemetry.counters import Counters
from spotmesh.router.telemetry.request_log import Outcome

_REFUSALS = (errors.OVER_CAPACITY, errors.CURRENT_ID_REFUSED, errors.LEDGER_UNAVAILABLE)
_USAGE_OUTCOMES: dict[str, UsageOutcome] = {
    "completed": "completed",
    "cancelled": "cancelled",
    "failed": "failed",
}
_USAGE_OUTCOMES_BY_ERROR_CODE: dict[str, UsageOutcome] = {
    RATE_LIMIT_CODE: "limited",
    errors.create_superseded_error().code: "cancelled",
}


class AccountedStream(Assignment):
    __slots__ = (
        "_counters",
        "_error",
        "_ttft_s",
        "_usage_recorder",
        "admitted_at",
        "apply_key_limits",
        "charged_token_count",
        "continuation_id",
        "demand_token_count",
        "finish",
        "on_end",
        "reconnect_count",
        "request",
        "request_id",
        "resume_count",
    )
    completion_id: str

    def __init__(self, counters: Counters, request: CompletionRequest, request_id: bytes) -> None:
        super().__init__()
        self.request = request
        self.request_id = request_id
        self.admitted_at = self.attached_at
        self.demand_token_count = 0
        """Counted as demand at the first token or the end, unless the engine rejects the prompt."""
        self._counters = counters
        self._ttft_s: float | None = None
        self.finish: Finish | None = None
        self.resume_count = self.reconnect_count = 0
        self.on_end: Callable[[AccountedStream], None] | None = None
        self.apply_key_limits: Callable[[AccountedStream], ApiError | None] | None = None
        """For a continuation with needs_admission."""
        self.charged_token_count = 0.0
        """What the key's limit has been charged for this response, by this exchange or by earlier ones."""
        self.continuation_id = ""
        """As in UsageRecord."""
        self._error: ApiError | None = None
        self._usage_recorder: UsageRecorder | None = None

    @property
    def ttft_s(self) -> float | None:
        return self._ttft_s

    @property
    def has_first_token(self) -> bool:
        return self._ttft_s is not None

    @property
    def is_refused(self) -> bool:
        """Valid in on_end."""
        return self._error in _REFUSALS

    @property
    def is_rejected(self) -> bool:
        """The engine found the request invalid. Valid in on_end."""
        return self._error is not None and self._error.code == errors.ENGINE_REJECTION_CODE

    def start_usage_record(self, recorder: UsageRecorder) -> None:
        self._usage_recorder = recorder
        recorder.count_start()

    def inherit_charge(self, cursor_count: float, attached: Attached) -> None:
        """Take what earlier exchanges have charged. The transcript must be that of attached."""
        transcript = self.transcript[: len(self.transcript) - attached.unsettled_size]
        usage, _ = count_transcript_usage(self.request.endpoint, transcript, self.client_transcript_size or 0)
        settled_count = (usage.prompt_tokens or self.request.prompt_token_count) + usage.completion_tokens
        self.charged_token_count = math.inf if attached.is_settled else max(cursor_count, settled_count)

    def count_event(self, name: str) -> None:
        self._counters.totals["flex_" + name if self.request.is_flex else name] += 1

    def log_event(self, outcome: Outcome, cause: str) -> None:
        self.resume_count += outcome == "resumed"
        if counts := self._get_revision_counts():
            counts.failure_count += outcome == "failed"
            counts.resume_count += outcome == "resumed" and cause != "handover"
        self._counters.log_request(
            outcome,
            cause,
            self.request_id,
            self.request,
            replica=self.slot_id,
            region=self.region,
            elapsed_s=time.monotonic() - self.admitted_at,
            ttft_s=self._ttft_s,
        )

    def _get_revision_counts(self) -> RevisionCounts | None:
        is_compared = self.request.revision_group and self.revision and not self.request.is_flex
        return self._counters.by_revision[self.revision] if is_compared else None

    def _count_first_token(self) -> None:
        self._ttft_s = time.monotonic() - self.admitted_at
        self._count_demand()
        if not self.request.is_flex:
            self._counters.record_ttft(
                self._ttft_s, self.request.revision_group and self._get_revision_counts()
            )

    def _count_tokens(self, finish: Finish) -> None:
        self.finish, totals = finish, self._counters.totals
        totals["tokens"] += finish.completion_tokens
        if self.request.revision_group and (counts := self._get_revision_counts()):
            counts.answer_count += 1
        if not self.request.is_flex:
            # Controllers apply this hit rate to the demand, which excludes flex.
            totals["engine_prompt_tokens"] += finish.prompt_tokens
            totals["cached_prompt_tokens"] += finish.cached_tokens or 0

    def _count_error(self, error: ApiError) -> None:
        self._error = error
        outcome: Outcome = "limited" if error.code == RATE_LIMIT_CODE else "failed"
        self.log_event("refused" if error in _REFUSALS else outcome, error.code)
        self._counters.errors[error.code] += 1

    def _count_end(self, outcome: str) -> None:
        self._counters.totals[outcome] += 1
        self._count_demand()
        if self._usage_recorder is not None:
            error = self._error
            usage_outcome = "refused" if error in _REFUSALS else _USAGE_OUTCOMES.get(outcome, "moved")
            if error is not None:
                usage_outcome = _USAGE_OUTCOMES_BY_ERROR_CODE.get(error.code, usage_outcome)
            self._usage_recorder.record_stream(self, usage_outcome, error.code if error else None)
        if self.on_end is not None:
            self.on_end(self)
        # A raised error's traceback would keep this stream in a reference cycle.
        self._error = None

    def _count_demand(self) -> None:
        self._counters.totals["prompt_tokens"] += self.demand_token_count
        self.demand_token_count = 0
