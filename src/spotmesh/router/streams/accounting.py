"""The part of a stream that counters and the request log see."""

import time

from spotmesh.protocol.frames import Finish
from spotmesh.protocol.openai import ApiError, CompletionRequest
from spotmesh.router import errors
from spotmesh.router.streams.assignment import Assignment
from spotmesh.router.telemetry.counters import Counters
from spotmesh.router.telemetry.request_log import Outcome


class AccountedStream(Assignment):
    __slots__ = ("_counters", "_ttft_s", "admitted_at", "demand_token_count", "request", "request_id")

    def __init__(self, counters: Counters, request: CompletionRequest, request_id: bytes) -> None:
        super().__init__()
        self.request = request
        self.request_id = request_id
        self.admitted_at = self.attached_at
        self.demand_token_count = 0
        """Counted as demand at the first token or the end, unless the engine rejects the prompt."""
        self._counters = counters
        self._ttft_s: float | None = None

    @property
    def has_first_token(self) -> bool:
        return self._ttft_s is not None

    def count_event(self, name: str) -> None:
        self._counters.totals["flex_" + name if self.request.is_flex else name] += 1

    def log_event(self, outcome: Outcome, cause: str) -> None:
        self._counters.log_request(
            outcome,
            cause,
            self.request_id,
            self.request,
            replica=self.slot_id,
            elapsed_s=time.monotonic() - self.admitted_at,
            ttft_s=self._ttft_s,
        )

    def _count_first_token(self) -> None:
        self._ttft_s = time.monotonic() - self.admitted_at
        self._count_demand()
        if not self.request.is_flex:
            self._counters.record_ttft(self._ttft_s)

    def _count_tokens(self, finish: Finish) -> None:
        totals = self._counters.totals
        totals["tokens"] += finish.completion_tokens
        if not self.request.is_flex:
            # Controllers apply this hit rate to the demand, which excludes flex.
            totals["engine_prompt_tokens"] += finish.prompt_tokens
            totals["cached_prompt_tokens"] += finish.cached_tokens or 0

    def _count_error(self, error: ApiError) -> None:
        is_refusal = error in (errors.OVER_CAPACITY, errors.CURRENT_ID_REFUSED, errors.LEDGER_UNAVAILABLE)
        self.log_event("refused" if is_refusal else "failed", error.code)
        self._counters.errors[error.code] += 1

    def _count_end(self, outcome: str) -> None:
        self._counters.totals[outcome] += 1
        self._count_demand()

    def _count_demand(self) -> None:
        self._counters.totals["prompt_tokens"] += self.demand_token_count
        self.demand_token_count = 0
