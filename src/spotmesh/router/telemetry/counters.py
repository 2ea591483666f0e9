"""What a worker counts between two reports to its supervisor."""

import time
import zlib
from bisect import bisect_left
from collections import defaultdict

import msgspec

from spotmesh.protocol.control import TTFT_BUCKETS_S, RevisionCounts
from spotmesh.protocol.openai import CompletionRequest
from spotmesh.router.telemetry.request_log import BURST_LINES, Outcome, RequestEvent


class Counters(msgspec.Struct):
    totals: dict[str, int] = msgspec.field(default_factory=lambda: defaultdict(int))
    errors: dict[str, int] = msgspec.field(default_factory=lambda: defaultdict(int))
    """By error code."""
    refusals: dict[str, int] = msgspec.field(default_factory=lambda: defaultdict(int))
    failures: dict[str, int] = msgspec.field(default_factory=lambda: defaultdict(int))
    """Both by cause, without flex requests. log_request() counts them."""
    ttft_counts: list[int] = msgspec.field(default_factory=lambda: [0] * (len(TTFT_BUCKETS_S) + 1))
    ttft_sum_s: float = 0.0
    sampled_ids: list[int] = []
    body_events: list[int] = []
    """As in DemandReport, but not yet sampled."""
    events: dict[Outcome, list[RequestEvent]] = msgspec.field(default_factory=lambda: defaultdict(list))
    """For the supervisor to log: a write to a full pipe would block all of the worker's streams."""
    dropped_event_count: int = 0
    resident_refusals: dict[str, int] = msgspec.field(default_factory=lambda: defaultdict(int))
    resident_prompt_tokens: dict[str, int] = msgspec.field(default_factory=lambda: defaultdict(int))
    """Both as in DemandReport."""
    by_revision: dict[str, RevisionCounts] = msgspec.field(
        default_factory=lambda: defaultdict(RevisionCounts)
    )

    def add_resident_attempt(self, geographies: tuple[str, ...], token_count: int, is_refused: bool) -> None:
        name = ",".join(geographies)
        self.resident_refusals[name] += is_refused
        self.resident_prompt_tokens[name] += token_count

    def log_request(
        self,
        outcome: Outcome,
        cause: str,
        request_id: bytes,
        request: CompletionRequest | None = None,
        *,
        replica: str = "",
        region: str = "",
        elapsed_s: float | None = None,
        ttft_s: float | None = None,
        trace_id: bytes = b"",
        api_key_id: int = 0,
        is_flex: bool = False,
    ) -> None:
        """cause is an error code or a Cut's cause, never text from a client or an engine.

        trace_id, api_key_id and is_flex are for a request whose body was not parsed.
        """
        if not (request.is_flex if request else is_flex):
            if outcome == "refused":
                self.refusals[cause] += 1
                self.record_anonymous_refusal(request.body_hash if request else None)
            elif outcome == "failed":
                self.failures[cause] += 1
        events = self.events[outcome]
        if len(events) >= BURST_LINES:
            self.dropped_event_count += 1
            return
        event = RequestEvent(time.time(), cause, request_id, replica, elapsed_s, ttft_s, trace_id, api_key_id)
        event.region = region
        if request is not None:
            event.trace_id, event.api_key_id = request.trace_id, request.api_key_id
            event.prompt_token_count = request.prompt_token_count
        events.append(event)

    def record_anonymous_attempt(self, api_key_id: int, body: bytes) -> int:
        """Return the hash by which controllers recognize a retry of a request without an ID."""
        body_hash = zlib.crc32(body, api_key_id)
        self.body_events.append(body_hash)
        return body_hash

    def record_anonymous_refusal(self, body_hash: int | None) -> None:
        if body_hash is not None:
            self.body_events.append(~body_hash)

    def record_ttft(self, ttft_s: float, revision_counts: RevisionCounts | None = None) -> None:
        index = bisect_left(TTFT_BUCKETS_S, ttft_s)
        self.ttft_counts[index] += 1
        self.ttft_sum_s += ttft_s
        if revision_counts is not None:
            revision_counts.ttft_counts[index] += 1
            revision_counts.ttft_sum_s += ttft_s

    def add(self, other: "Counters") -> None:
        """Add the counts, without sampled_ids, body_events and events."""
        for own_counts, other_counts in zip(self._get_tables(), other._get_tables(), strict=True):
            for name, count in other_counts.items():
                own_counts[name] += count
        self.ttft_counts = [sum(pair) for pair in zip(self.ttft_counts, other.ttft_counts, strict=True)]
        self.ttft_sum_s += other.ttft_sum_s
        for revision, counts in other.by_revision.items():
            self.by_revision[revision].add(counts)

    def clear(self) -> None:
        for counts in self._get_tables():
            counts.clear()
        self.sampled_ids.clear()
        self.body_events.clear()
        self.events.clear()
        self.by_revision.clear()
        self.dropped_event_count = 0
        self.ttft_counts = [0] * len(self.ttft_counts)
        self.ttft_sum_s = 0.0

    def _get_tables(self) -> tuple[dict[str, int], ...]:
        resident_tables = self.resident_refusals, self.resident_prompt_tokens
        return self.totals, self.errors, self.refusals, self.failures, *resident_tables
