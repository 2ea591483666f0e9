"""Applies a key's limits per minute to a request, from its arrival to the end of its stream."""

import math
import time
from functools import partial

from spotmesh.protocol.openai import BYTES_PER_TOKEN, ApiError, ApiKey, CompletionRequest
from spotmesh.protocol.usage import count_transcript_usage
from spotmesh.router.auth.rate_limiter import RateLimiter
from spotmesh.router.http.request_reader import HttpRequest
from spotmesh.router.streams.accounting import AccountedStream
from spotmesh.router.streams.resumable import ResumableStream
from spotmesh.router.streams.usage_recorder import count_stream_usage

MAX_TRANSCRIPT_BYTES_PER_TOKEN = 96
"""An entry for each token, with its text, label and ID, stays below this on average."""


def _get_max_output_count(completion: CompletionRequest) -> float:
    return (completion.max_tokens or math.inf) * completion.choice_count


def _count_added_prompt_tokens(stream: AccountedStream, prompt_count: int | None) -> int:
    """Return the text that a client has put into its transcript without counting it as output.

    prompt_count is the engine's. The request's own prompt has at most one token per byte.
    """
    request, client_size = stream.request, stream.client_transcript_size or 0
    if prompt_count is not None:
        return max(0, min(client_size, prompt_count - BYTES_PER_TOKEN * request.prompt_token_count))
    _, client_count = count_transcript_usage(request.endpoint, stream.transcript[:client_size], client_size)
    return max(0, client_size - MAX_TRANSCRIPT_BYTES_PER_TOKEN * client_count) // BYTES_PER_TOKEN


class KeyLimits:
    """Call only for keys with has_rate_limit.

    A request that is refused for capacity keeps its charge. It counts as demand, which the limit must bound.
    """

    def __init__(self, limiter: RateLimiter) -> None:
        self._limiter = limiter

    def admit_request(self, request: HttpRequest) -> ApiError | None:
        """Call before the body is parsed, and before the request counts as demand."""
        if error := self._limiter.admit_request(request.api_key, time.monotonic()):
            request.response_headers += self._limiter.format_headers(request.api_key)
        return error

    def admit_token_count(self, request: HttpRequest) -> ApiError | None:
        error = self._limiter.admit_request(request.api_key, time.monotonic())
        request.response_headers += self._limiter.format_headers(request.api_key)
        return error

    def reserve_tokens(self, request: HttpRequest, completion: CompletionRequest | None) -> float:
        """Return the charge. Without completion, the body's size stands for the prompt."""
        key, token_count = request.api_key, 0.0
        if key.tokens_per_minute and completion:
            counts = completion.prompt_token_count, _get_max_output_count(completion)
            token_count = self._limiter.reserve_tokens(key, *counts)
        elif key.tokens_per_minute:
            token_count = self._limiter.reserve_tokens(key, len(request.body) // BYTES_PER_TOKEN, math.inf)
        request.response_headers += self._limiter.format_headers(key)
        return token_count

    def track_stream(self, stream: AccountedStream, key: ApiKey, reserved_count: float) -> None:
        if key.tokens_per_minute:
            stream.charged_token_count, stream.on_end = reserved_count, partial(self._settle_stream, key)

    def track_reconnect(self, stream: ResumableStream, key: ApiKey) -> None:
        if key.tokens_per_minute:
            stream.on_end = partial(self._settle_reconnect, key)
            if stream.reconnect and stream.reconnect.cursor.continuation_id and not stream.continuation_error:
                # Each continuation yields a new cursor, so a chain of them could generate without end.
                stream.continuation_error = self._limiter.find_debt_error(key, time.monotonic())
        if key.has_rate_limit:
            stream.apply_key_limits = partial(self._admit_continuation, key)

    def _admit_continuation(self, key: ApiKey, stream: AccountedStream) -> ApiError | None:
        """A cursor that was continued before, or is old, starts new work like any request."""
        request = stream.request
        if (error := self._limiter.admit_request(key, time.monotonic())) is None and key.tokens_per_minute:
            counts = request.prompt_token_count, _get_max_output_count(request)
            self.track_stream(stream, key, self._limiter.reserve_tokens(key, *counts))
        return error

    def _settle_stream(self, key: ApiKey, stream: AccountedStream) -> None:
        """An engine reads the prompt before its first token, so only an invalid one is free."""
        (prompt_count, output_count, _), _, _ = count_stream_usage(stream)
        if not (prompt_count or stream.is_rejected):
            prompt_count = stream.request.prompt_token_count
        difference = prompt_count + output_count - stream.charged_token_count
        if stream.finish is None and (stream.handle or stream.is_refused):
            # The cursors state the reservation as charged.
            difference = max(difference, 0.0)
        self._limiter.settle_tokens(key, difference, output_count if stream.finish else 0, time.monotonic())

    def _settle_reconnect(self, key: ApiKey, stream: AccountedStream) -> None:
        """A cursor can be presented many times, so it gives no refund."""
        (prompt_count, output_count, _), client_count, is_prompt_estimate = count_stream_usage(stream)
        difference = prompt_count + output_count - stream.charged_token_count
        if stream.client_transcript_size is not None:
            # This is a continuation. Earlier exchanges have charged the prompt and the client's output.
            difference = max(0.0, min(difference, output_count - client_count))
            if stream.resume_count:
                difference += _count_added_prompt_tokens(stream, None if is_prompt_estimate else prompt_count)
        if difference > 0:
            self._limiter.settle_tokens(key, difference, 0, time.monotonic())
