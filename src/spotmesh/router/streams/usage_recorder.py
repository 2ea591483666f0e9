"""Builds the usage record of each request, and appends it to the worker's buffer."""

import itertools
import time
from typing import TYPE_CHECKING

import msgspec

from spotmesh.protocol.openai import ApiError, CompletionRequest
from spotmesh.protocol.usage import TokenUsage, UsageOutcome, UsageRecord, count_transcript_usage
from spotmesh.router.http import routes
from spotmesh.router.http.request_reader import HttpRequest
from spotmesh.router.telemetry import usage_buffer as ring
from spotmesh.router.telemetry.request_log import format_key_id

if TYPE_CHECKING:
    from spotmesh.router.streams.accounting import AccountedStream

MAX_TENANT_LENGTH = 256

_encode_json = msgspec.json.Encoder().encode


def _estimate_usage(stream: "AccountedStream") -> TokenUsage:
    """Count what has reached this router. Text that the client supplied may be forged, so it is left out."""
    request, client_size = stream.request, stream.client_transcript_size or 0
    if finish := stream.finish:
        # Agents of 0.3.0 send only the counts of their own engine.
        prompt_tokens = finish.prompt_tokens or request.prompt_token_count
        return TokenUsage(prompt_tokens, finish.completion_tokens, finish.cached_tokens or 0)
    if stream.link is not None:
        stream.link.update_transcripts()
    if not (stream.is_served or len(stream.transcript) > client_size):
        return TokenUsage()
    usage = count_transcript_usage(request.endpoint, stream.transcript[client_size:])
    return usage if usage.prompt_tokens else usage._replace(prompt_tokens=request.prompt_token_count)


def count_stream_usage(stream: "AccountedStream") -> TokenUsage:
    reported_usage = stream.finish and stream.finish.usage
    return TokenUsage(*reported_usage) if reported_usage else _estimate_usage(stream)


class UsageRecorder:
    def __init__(self, buffer: ring.UsageBuffer) -> None:
        self._buffer = buffer
        self._counters = buffer.counters
        self._request_numbers = itertools.count()

    def count_start(self) -> None:
        self._counters[ring.STARTED_COUNT] += 1

    def record_stream(self, stream: "AccountedStream", outcome: UsageOutcome, error_code: str | None) -> None:
        """Call before the completion marker is written, so that no client has an answer without a record."""
        request, reported_usage = stream.request, stream.finish and stream.finish.usage
        prompt_tokens, completion_tokens, cached_tokens = reported_usage or _estimate_usage(stream)
        ttft_s = None if stream.reconnect_count else stream.ttft_s
        # Positional arguments and whole milliseconds take half the time of keywords and round().
        record = UsageRecord(
            stream.completion_id,
            int(time.time() * 1000) / 1000,
            self._buffer.worker_id,
            stream.request_id.decode(),
            format_key_id(request.api_key_id),
            request.key_name,
            request.endpoint,
            outcome,
            error_code,
            request.traceparent or None,
            request.user[:MAX_TENANT_LENGTH],
            request.is_flex,
            prompt_tokens,
            completion_tokens,
            cached_tokens,
            not reported_usage and prompt_tokens > 0,
            stream.region or None,
            stream.revision or None,
            ttft_s and int(ttft_s * 1000) / 1000,
            int((time.monotonic() - stream.admitted_at) * 1000) / 1000,
            stream.resume_count,
            stream.reconnect_count,
        )
        self._append_record(record, self._buffer.capacity)
        self._counters[ring.ENDED_COUNT] += 1

    def record_request(
        self,
        request: HttpRequest,
        outcome: UsageOutcome,
        error: ApiError | None,
        completion: CompletionRequest | None,
        is_flex: bool,
    ) -> None:
        """For one without a stream. These may fill only half of the buffer, so they displace no tokens."""
        worker_id = self._buffer.worker_id
        record = UsageRecord(
            f"{worker_id}.{next(self._request_numbers)}",
            int(time.time() * 1000) / 1000,
            worker_id,
            request.request_id.decode(),
            format_key_id(request.api_key.id),
            request.api_key.name,
            "count_tokens" if request.path == routes.COUNT_PATH else request.endpoint,
            outcome,
            error.code if error else None,
            routes.get_traceparent(request.headers) or None,
            completion.user[:MAX_TENANT_LENGTH] if completion else "",
            is_flex,
        )
        self._append_record(record, self._buffer.capacity // 2)

    def _append_record(self, record: UsageRecord, max_size: int) -> None:
        if not self._buffer.append_line(_encode_json(record) + b"\n", max_size):
            counters = self._counters
            counters[ring.DROPPED_PROMPT_TOKENS] += record.prompt_tokens
            counters[ring.DROPPED_COMPLETION_TOKENS] += record.completion_tokens
            counters[ring.DROPPED_COUNT] += 1
