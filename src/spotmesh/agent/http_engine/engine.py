"""Runs each generation as one HTTP request, and watches the server's health."""

import asyncio
import functools
import logging
import socket

import aiohttp
import msgspec

from spotmesh.agent.engine import Generation
from spotmesh.agent.http_engine.errors import NotResumableError, RequestRejectedError, UpstreamError
from spotmesh.agent.http_engine.probe import probe_server
from spotmesh.agent.http_engine.relay import StreamRelay, encode_reply
from spotmesh.agent.http_engine.replies import JsonObject, create_status_error, parse_reply
from spotmesh.agent.http_engine.request import (
    ENDPOINT_PATHS,
    ServerTraits,
    UpstreamRequest,
    build_request,
)
from spotmesh.agent.http_engine.server_process import ServerProcess
from spotmesh.agent.http_engine.sse import EventParser
from spotmesh.config.engine import PORT_PLACEHOLDER, EngineConfig
from spotmesh.protocol.frames import Endpoint
from spotmesh.runtime.credentials import read_secrets

POLL_INTERVAL_S = 0.5
MAX_RESTART_DELAY_S = 30.0
HEALTH_TIMEOUT_S = 2.0
PROBE_TIMEOUT_S = 120.0
MAX_CONSECUTIVE_HEALTH_ERRORS = 3
MAX_REPLY_BYTES = 32 << 20

logger = logging.getLogger(__name__)


def _find_free_port() -> int:
    with socket.create_server(("127.0.0.1", 0)) as listener:
        return int(listener.getsockname()[1])


async def _read_body(response: aiohttp.ClientResponse) -> bytes:
    body = bytearray()
    async for data in response.content.iter_any():
        body += data
        if len(body) > MAX_REPLY_BYTES:
            raise UpstreamError(f"a reply exceeds {MAX_REPLY_BYTES} bytes")
    return bytes(body)


def _describe_error(error: Exception) -> str:
    """aiohttp's messages may quote the bytes of a reply, so they are left out."""
    if isinstance(error, UpstreamError | RequestRejectedError | NotResumableError):
        return str(error)
    return type(error).__name__


class HttpEngine:
    streams_every_answer = False

    def __init__(self, config: EngineConfig, model: str, revision: str) -> None:
        self._config = config
        self._model = model
        port = str(_find_free_port())
        self._url = config.url.rstrip("/").replace(PORT_PLACEHOLDER, port)
        self._process = ServerProcess(
            [word.replace("{revision}", revision).replace(PORT_PLACEHOLDER, port) for word in config.command]
        )
        self._traits = ServerTraits()
        self._tasks: dict[Generation, asyncio.Task[None]] = {}
        headers = {"Content-Type": "application/json", "Accept-Encoding": "identity"}
        if config.api_key_file:
            headers["Authorization"] = f"Bearer {read_secrets(config.api_key_file)[0]}"
        # A reused connection may be one that the server is closing, which would look like a failure.
        self._session = aiohttp.ClientSession(
            connector=aiohttp.TCPConnector(limit=0, force_close=True),
            headers=headers,
            timeout=aiohttp.ClientTimeout(),
            cookie_jar=aiohttp.DummyCookieJar(),
        )

    async def wait_until_ready(self) -> None:
        await self._process.restart()
        restart_delay_s = POLL_INTERVAL_S
        previous_cause = None
        while True:
            try:
                async with asyncio.timeout(PROBE_TIMEOUT_S):
                    self._traits = await probe_server(self._fetch_body, self._model)
            except (UpstreamError, RequestRejectedError, aiohttp.ClientError, TimeoutError) as error:
                cause = _describe_error(error)
            else:
                logger.info("the server at %s is ready: %s", self._url, self._traits)
                return
            if cause != previous_cause:
                logger.info("waiting for model %r at %s: %s", self._model, self._url, cause)
                previous_cause = cause
            if (exit_code := self._process.get_exit_code()) is not None:
                logger.error("engine.command exited with code %d before the server was ready", exit_code)
                await asyncio.sleep(restart_delay_s)
                restart_delay_s = min(2 * restart_delay_s, MAX_RESTART_DELAY_S)
                await self._process.restart()
            await asyncio.sleep(POLL_INTERVAL_S)

    async def wait_until_failed(self) -> str:
        error_count = 0
        timeout = aiohttp.ClientTimeout(total=HEALTH_TIMEOUT_S)
        while error_count < MAX_CONSECUTIVE_HEALTH_ERRORS:
            await asyncio.sleep(POLL_INTERVAL_S)
            if (exit_code := self._process.get_exit_code()) is not None:
                return f"engine.command exited with code {exit_code}"
            try:
                async with self._session.get(self._url + self._config.health_path, timeout=timeout) as reply:
                    error_count = error_count + 1 if reply.status >= 500 else 0
            except TimeoutError:
                # A busy server is slow, not dead. The agent detects a hung one by its token progress.
                continue
            except aiohttp.ClientConnectorError as error:
                return f"cannot connect to {self._url}: {error.strerror}"
            except aiohttp.ClientError:
                error_count += 1
        return f"{self._config.health_path} failed {error_count} times in a row"

    def start(self, generation: Generation) -> None:
        task = self._tasks[generation] = asyncio.create_task(self._run_generation(generation))
        task.add_done_callback(functools.partial(self._handle_task_end, generation))

    def cancel(self, generation: Generation) -> None:
        """Closing the connection is what makes a server stop generating."""
        if task := self._tasks.pop(generation, None):
            task.cancel()

    async def close(self) -> None:
        tasks = list(self._tasks.values())
        for generation in list(self._tasks):
            self.cancel(generation)
        await asyncio.gather(*tasks, return_exceptions=True)
        await self._session.close()
        await self._process.stop()

    async def _post_request(self, endpoint: Endpoint, fields: JsonObject) -> aiohttp.ClientResponse:
        url = self._url + ENDPOINT_PATHS[endpoint]
        response = await self._session.post(url, data=msgspec.json.encode(fields), allow_redirects=False)
        if response.status != 200:
            async with response:
                raise create_status_error(response.status, await _read_body(response))
        return response

    async def _fetch_body(self, endpoint: Endpoint, fields: JsonObject) -> bytes:
        async with await self._post_request(endpoint, fields) as response:
            return await _read_body(response)

    async def _run_generation(self, generation: Generation) -> None:
        start = generation.request
        request = build_request(start, self._traits)
        if request.is_streaming:
            await self._relay_stream(generation, request)
            return
        fields, reply = parse_reply(await self._fetch_body(start.endpoint, request.fields))
        if not reply.choices or not all(choice.finish_reason for choice in reply.choices):
            raise UpstreamError("the reply lacks a finish_reason")
        generation.respond(200, encode_reply(fields, start, request))

    async def _relay_stream(self, generation: Generation, request: UpstreamRequest) -> None:
        parser, relay = EventParser(), StreamRelay(generation, request)
        try:
            async with await self._post_request(generation.request.endpoint, request.fields) as response:
                async for data in response.content.iter_any():
                    for payload in parser.parse_bytes(data):
                        relay.handle_event(payload)
                        if relay.is_finished or generation not in self._tasks:
                            return
        except RequestRejectedError as error:
            if relay.has_output or generation.request.prefix:
                raise NotResumableError(f"{error} in mid-answer") from None
            raise
        raise UpstreamError("the stream ended before [DONE]")

    def _handle_task_end(self, generation: Generation, task: asyncio.Task[None]) -> None:
        error = None if task.cancelled() else task.exception()
        if self._tasks.pop(generation, None) is None or not isinstance(error, Exception):
            return
        if isinstance(error, RequestRejectedError):
            generation.respond(error.status, error.body)
            return
        is_expected = isinstance(error, UpstreamError | NotResumableError | aiohttp.ClientError)
        logger.warning(
            "cutting a stream: %s",
            _describe_error(error),
            extra={"request_id": generation.request.request_id},
            exc_info=None if is_expected else error,
        )
        generation.cut("not_resumable" if isinstance(error, NotResumableError) else "engine_failure")
