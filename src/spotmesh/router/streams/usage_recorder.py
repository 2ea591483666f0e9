"""Builds the usage record of each request, and appends it to the worker's buffer."""

import contextlib
import itertools
import time
from collections.abc import Callable
from typing import TYPE_CHECKING

import msgspec

from spotmesh.protocol.frames import Abandoned
from spotmesh.protocol.openai import ApiError, CompletionRequest
from spotmesh.protocol.usage import (
    DroppedTotals,
    TokenUsage,
    UsageOutcome,
    UsageRecord,
    count_transcript_usage,
)
from spotmesh.router.http import routes
from spotmesh.router.http.request_reader import HttpRequest
from spotmesh.router.streams.cursor import Cursor
from spotmesh.router.telemetry import usage_buffer as ring
from spotmesh.router.telemetry.request_log import format_key_id

if TYPE_CHECKING:
    from spotmesh.router.streams.accounting import AccountedStream

MAX_TENANT_LENGTH = 256

_encode_json = msgspec.json.Encoder().encode


def count_stream_usage(stream: "AccountedStream") -> tuple[TokenUsage, int, bool]:
    """Return the counts from the response's start, for the usage record and the key's limit alike.

    Also return the completion_tokens that the client supplied, and whether prompt_tokens is an estimate.
    """
    request, finish, client_size = stream.request, stream.finish, stream.client_transcript_size or 0
    usage, client_count = TokenUsage(), 0
    if client_size or not finish:
        if stream.link is not None:
            stream.link.update_transcripts()
        if not (finish or stream.is_served or len(stream.transcript) > client_size):
            return usage, 0, True
        usage, client_count = count_transcript_usage(request.endpoint, stream.transcript, client_size)
    if finish:
        # Agents of 0.3.0 send only the counts of their own engine.
        usage = finish.usage or TokenUsage(
            finish.prompt_tokens, finish.completion_tokens, finish.cached_tokens or 0
        )
    if usage.prompt_tokens:
        return usage, client_count, False
    return usage._replace(prompt_tokens=request.prompt_token_count), client_count, True


class UsageRecorder:
    def __init__(self, buffer: ring.UsageBuffer) -> None:
        self._buffer = buffer
        self._counters = buffer.counters
        # An earlier writer of the buffer has used the numbers below its offset.
        self._request_numbers = itertools.count(self._counters[ring.WRITE_OFFSET])

    def restore_buffer(self) -> None:
        """Give a removed buffer a file again, so that it still outlasts this router. Call periodically."""
        if self._buffer.is_removed():
            with contextlib.suppress(OSError):
                removed_buffer, self._buffer = self._buffer, self._buffer.restore_file()
                self._counters = self._buffer.counters
                removed_buffer.close()

    def count_start(self) -> None:
        self._counters[ring.STARTED_COUNT] += 1

    def record_stream(self, stream: "AccountedStream", outcome: UsageOutcome, error_code: str | None) -> None:
        """Call before the completion marker is written, so that no client has an answer without a record."""
        request, reported_usage = stream.request, stream.finish and stream.finish.usage
        usage, client_count, is_prompt_estimate = count_stream_usage(stream)
        prompt_tokens, completion_tokens, cached_tokens = usage
        # A receipt repeats the counts of the exchange that issued it.
        is_sent = request.choice_count and (request.is_streaming or outcome == "completed")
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
            "failed" if outcome == "refused" and prompt_tokens else outcome,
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
            is_prompt_estimate,
            stream.continuation_id,
            max(0, completion_tokens - client_count) if is_sent else 0,
        )
        is_last = outcome == "completed" or not stream.handle
        may_repeat = bool(stream.reconnect_count) or not (is_last and request.choice_count)
        self._append_record(record, self._buffer.capacity, may_repeat=may_repeat)
        self._counters[ring.ENDED_COUNT] += 1

    def prepare_cancellation(
        self, request: HttpRequest, completion: CompletionRequest, cursor: Cursor
    ) -> Callable[[Abandoned], None]:
        """Return a function that records the output which a replica had sent to a worker that is lost."""
        record = self._create_record(cursor.completion_id, request, "cancelled", None)
        record.is_estimate, record.continuation_id = True, cursor.continuation_id
        record.region, record.revision = cursor.replica.region, cursor.revision
        record.tenant, record.is_flex = completion.user[:MAX_TENANT_LENGTH], completion.is_flex
        estimated_count = completion.prompt_token_count

        def record_output(reply: Abandoned) -> None:
            if reply.usage is not None:
                prompt_tokens, record.completion_tokens, record.cached_tokens = reply.usage
                record.prompt_tokens = prompt_tokens or estimated_count
                record.is_prompt_estimate, record.sent_tokens = not prompt_tokens, reply.sent_token_count
                self._append_record(record, self._buffer.capacity, may_repeat=True)

        return record_output

    def record_request(
        self,
        request: HttpRequest,
        outcome: UsageOutcome,
        error: ApiError | None,
        completion: CompletionRequest | None,
        is_flex: bool,
    ) -> None:
        """For one without a stream. These may fill only half of the buffer, so they displace no tokens."""
        record_id = f"{self._buffer.worker_id}.{next(self._request_numbers)}"
        record = self._create_record(record_id, request, outcome, error)
        record.tenant, record.is_flex = completion.user[:MAX_TENANT_LENGTH] if completion else "", is_flex
        self._append_record(record, self._buffer.capacity // 2)

    def _create_record(
        self, record_id: str, request: HttpRequest, outcome: UsageOutcome, error: ApiError | None
    ) -> UsageRecord:
        return UsageRecord(
            record_id,
            int(time.time() * 1000) / 1000,
            self._buffer.worker_id,
            request.request_id.decode(),
            format_key_id(request.api_key.id),
            request.api_key.name,
            "count_tokens" if request.path == routes.COUNT_PATH else request.endpoint,
            outcome,
            error.code if error else None,
            routes.get_traceparent(request.headers) or None,
        )

    def _append_record(self, record: UsageRecord, max_size: int, *, may_repeat: bool = False) -> None:
        if not self._buffer.append_line(_encode_json(record) + b"\n", max_size):
            counters = self._counters
            if record.prompt_tokens or record.completion_tokens:
                hour = int(record.time) // 3600 * 3600
                labels = record.key_id, record.key_name, record.endpoint, record.outcome, record.is_flex
                usage = TokenUsage(record.prompt_tokens, record.completion_tokens, record.cached_tokens)
                self._buffer.add_to_totals(DroppedTotals(hour, *labels, may_repeat), usage)
            counters[ring.DROPPED_PROMPT_TOKENS] += record.prompt_tokens
            counters[ring.DROPPED_COMPLETION_TOKENS] += record.completion_tokens
            counters[ring.DROPPED_COUNT] += 1
