"""Logs each request that was refused, cut or moved, by its ID. No event has a field for a prompt or a key."""

import collections
import logging
from collections.abc import Mapping
from typing import Literal

import msgspec

from spotmesh.runtime.token_bucket import TokenBucket

Outcome = Literal["invalid", "limited", "refused", "failed", "resumed"]

LINES_PER_S = 50
BURST_LINES = 2000
"""Per outcome and cause. The burst holds the streams of several replicas that are reclaimed together."""
SUMMARY_INTERVAL_S = 1.0

logger = logging.getLogger("spotmesh.requests")


class RequestEvent(msgspec.Struct, array_like=True, gc=False):
    occurred_at: float
    cause: str
    request_id: bytes
    replica: str = ""
    elapsed_s: float | None = None
    ttft_s: float | None = None
    trace_id: bytes = b""
    api_key_id: int = 0
    prompt_token_count: int | None = None
    region: str = ""


def format_key_id(api_key_id: int) -> str:
    return f"{api_key_id:016x}"


class RequestLog:
    """Each outcome and cause has its own token bucket, so that a flood of refusals hides no cut stream."""

    def __init__(self, router_name: str) -> None:
        self.suppressed_count = 0
        self._router_name = router_name
        self._buckets: dict[tuple[Outcome, str], TokenBucket] = collections.defaultdict(
            lambda: TokenBucket(LINES_PER_S, BURST_LINES)
        )
        self._reported_count = 0
        self._next_summary_at = 0.0

    def write_events(
        self, events: Mapping[Outcome, list[RequestEvent]], dropped_count: int, now: float
    ) -> None:
        self.suppressed_count += dropped_count
        for outcome, outcome_events in events.items():
            for event in outcome_events:
                if self._buckets[outcome, event.cause].take_token(now):
                    self._write_event(outcome, event)
                else:
                    self.suppressed_count += 1
        if (count := self.suppressed_count - self._reported_count) and now >= self._next_summary_at:
            self._reported_count, self._next_summary_at = self.suppressed_count, now + SUMMARY_INTERVAL_S
            fields = {"router": self._router_name, "suppressed_count": count}
            logger.warning("the rate limit suppressed %d request lines", count, extra=fields)

    def _write_event(self, outcome: Outcome, event: RequestEvent) -> None:
        fields = {
            "time": round(event.occurred_at, 3),
            "request_id": event.request_id.decode("latin-1"),
            "trace_id": event.trace_id.decode("latin-1") or None,
            "outcome": outcome,
            "cause": event.cause,
            "router": self._router_name,
            "replica": event.replica or None,
            "region": event.region or None,
            "key_id": format_key_id(event.api_key_id) if event.api_key_id else None,
            "prompt_tokens": event.prompt_token_count,
            "is_estimate": None if event.prompt_token_count is None else True,
            "elapsed_s": None if event.elapsed_s is None else round(event.elapsed_s, 3),
            "ttft_s": None if event.ttft_s is None else round(event.ttft_s, 3),
        }
        logger.log(
            logging.WARNING if outcome == "failed" else logging.INFO,
            "request %s: %s",
            outcome,
            event.cause,
            extra={name: value for name, value in fields.items() if value is not None},
        )
