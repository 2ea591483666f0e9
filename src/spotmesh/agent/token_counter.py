"""Answers /v1/messages/count_tokens, outside the admission of streams: a count uses only the tokenizer."""

import asyncio
from collections.abc import Callable

from spotmesh.agent.answer.errors import EngineError, ReplyTooLargeError, RequestRejectedError
from spotmesh.agent.engine import CountingEngine
from spotmesh.protocol.frames import COUNT_TIMEOUT_S, CountTokens, Cut, Response
from spotmesh.runtime.tasks import start_logged_task

MAX_RUNNING_COUNT = 2
MAX_QUEUED_COUNT = 128
MAX_QUEUED_BYTES = 32 << 20
"""A tokenizer shares the server's CPU with the streams, so a flood of counts must stay in this queue."""
MAX_MESSAGE_LENGTH = 1000
"""An engine's error may quote the whole prompt, and a worker takes this reply only in one frame."""

Reply = Response | Cut


class TokenCounter:
    def __init__(self, engine: CountingEngine) -> None:
        self._engine = engine
        self._running = asyncio.Semaphore(MAX_RUNNING_COUNT)
        self._body_sizes: dict[asyncio.Task[None], int] = {}

    def start_count(self, request: CountTokens, send_reply: Callable[[Reply], None]) -> None:
        sizes = self._body_sizes
        if len(sizes) >= MAX_QUEUED_COUNT or sum(sizes.values()) + len(request.body) > MAX_QUEUED_BYTES:
            send_reply(Cut(request.stream_id, "rejected"))
            return
        task = start_logged_task(self._run_count(request, send_reply))
        sizes[task] = len(request.body)
        task.add_done_callback(sizes.pop)

    async def _run_count(self, request: CountTokens, send_reply: Callable[[Reply], None]) -> None:
        try:
            async with asyncio.timeout(COUNT_TIMEOUT_S), self._running:
                token_count = await self._engine.count_tokens(request.body)
        except RequestRejectedError as error:
            body = RequestRejectedError(error.status, error.engine_message[:MAX_MESSAGE_LENGTH]).body
            send_reply(Response(request.stream_id, error.status, body))
        except (EngineError, ReplyTooLargeError, TimeoutError):
            send_reply(Cut(request.stream_id, "unavailable"))
        else:
            send_reply(Response(request.stream_id, 200, b'{"input_tokens":%d}' % token_count))
