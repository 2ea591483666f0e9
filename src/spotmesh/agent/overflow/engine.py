"""The HTTP engine's adapter, for an endpoint that bills every request and that others operate."""

import asyncio
import contextlib
import logging
from collections.abc import AsyncIterator, Callable
from dataclasses import replace

import aiohttp

from spotmesh.agent.answer.deltas import JsonObject
from spotmesh.agent.answer.errors import (
    EngineError,
    EngineUnavailableError,
    NotResumableError,
    RequestRejectedError,
)
from spotmesh.agent.answer.traits import EngineTraits
from spotmesh.agent.engine import Generation
from spotmesh.agent.http_engine.client import ReplyHook, ServerClient
from spotmesh.agent.http_engine.endings import probe_ending_evidence
from spotmesh.agent.http_engine.engine import HttpEngine
from spotmesh.agent.http_engine.probe import SHORT_ANSWER_FIELDS, generate_plain_answer
from spotmesh.agent.http_engine.probe_requests import try_probe
from spotmesh.agent.http_engine.relay import COUNTING_OPTIONS
from spotmesh.agent.http_engine.responses.probe import probe_response_traits
from spotmesh.agent.http_engine.responses.relay import Shape
from spotmesh.agent.streams.generation import ForwardedGeneration
from spotmesh.config.engine import EngineConfig
from spotmesh.config.overflow import OverflowConfig
from spotmesh.config.service import ServiceConfig

PROBE_TIMEOUT_S = 30.0
PROBE_INTERVAL_S = 2.0
TRAITS = EngineTraits(
    continues_messages=True, keeps_trailing_whitespace=True, continues_reasoning=True, keeps_reasoning=True
)
"""The endpoint is never asked to continue an answer. These only leave its answers unsealed for the fleet,
whose agents decide by their own traits."""
RESPONSE_SHAPES = frozenset[Shape]({("text",), ("reasoning",), ("reasoning", "text")})
"""The same, for /v1/responses."""

logger = logging.getLogger(__name__)


class _HostedClient(ServerClient):
    accepts_extensions = True
    """Whether the endpoint takes the fields that agents add for vLLM."""

    @contextlib.asynccontextmanager
    async def _open_reply(
        self, path: str, fields: JsonObject | None, on_head: ReplyHook | None
    ) -> AsyncIterator[aiohttp.ClientResponse]:
        if fields is not None and not self.accepts_extensions:
            fields = {name: value for name, value in fields.items() if name != "cache_salt"}
            if "stream_options" in fields:
                fields["stream_options"] = {"include_usage": True}
        async with super()._open_reply(path, fields, on_head) as reply:
            yield reply


class HostedEngine(HttpEngine):
    client_type = _HostedClient

    def __init__(
        self, config: ServiceConfig, overflow: OverflowConfig, on_refusal: Callable[[int], None]
    ) -> None:
        """on_refusal gets the number of other open requests when the endpoint does not take one."""
        engine = EngineConfig(
            overflow.url, api_key_file=overflow.api_key_file, withhold=config.engine.withhold
        )
        super().__init__(engine, overflow.model or config.model, "", config.limits.max_tokens)
        self._on_refusal = on_refusal
        self._allowed_fields = frozenset(config.engine.allowed_fields)
        self.response_shapes = RESPONSE_SHAPES

    async def wait_until_ready(self) -> None:
        """Up to five requests for a few tokens each replace the probes of an engine of the fleet."""
        client = self._client
        assert isinstance(client, _HostedClient)
        while True:
            try:
                async with asyncio.timeout(PROBE_TIMEOUT_S):
                    client.accepts_extensions = True
                    fields, _ = await generate_plain_answer(client)
                    extensions = {"stream_options": COUNTING_OPTIONS, "cache_salt": "probe"}
                    limit = {"max_tokens": SHORT_ANSWER_FIELDS["max_tokens"]}
                    counted = await try_probe(client, fields | limit | extensions)
                    client.accepts_extensions = bool(counted.choices)
                    traits = await probe_ending_evidence(client, TRAITS) if counted.choices else TRAITS
                    traits = await self._probe_responses(traits)
            except (EngineError, RequestRejectedError, TimeoutError) as error:
                if (cause := str(error) or type(error).__name__) != self.last_error:
                    logger.warning("the overflow endpoint is not usable: %s", cause)
                self.last_error = cause
                await asyncio.sleep(PROBE_INTERVAL_S)
            else:
                self.last_error = None
                lacks_counts = counted.has_uncounted_output or not client.accepts_extensions
                self.traits = replace(
                    traits, lacks_running_counts=lacks_counts, allowed_fields=self._allowed_fields
                )
                return

    async def _probe_responses(self, traits: EngineTraits) -> EngineTraits:
        try:
            probed = await probe_response_traits(self._client, traits)
        except EngineUnavailableError:
            # The key may lack only /v1/responses. Counting tokens is safe with any endpoint.
            return replace(traits, hides_truncation=True)
        # The replica that continues an answer applies its own penalties.
        return replace(probed, default_penalties={})

    async def _watch_health(self) -> str:
        """Polls would use up the endpoint's rate limit, and one failed connection must not cut the others.

        Failed generations, the agent's idle probes included, show an outage instead.
        """
        return await asyncio.Future[str]()

    async def _run_generation(self, generation: Generation) -> None:
        if generation.request.transcript:
            raise NotResumableError("the overflow endpoint does not continue answers")
        await super()._run_generation(generation)

    def _end_with_error(self, generation: Generation, error: Exception) -> None:
        """Until the endpoint has generated, any error is a rejection: the fleet may serve the request.

        A later error is a failure. Its status and message concern the operator's account, not the client.
        """
        if isinstance(error, EngineUnavailableError):
            self._on_refusal(len(self._tasks))
        is_unstarted = isinstance(generation, ForwardedGeneration) and not generation.has_token
        if not isinstance(error, EngineError | RequestRejectedError):
            super()._end_with_error(generation, error)
        elif is_unstarted:
            generation.cut("rejected")
        else:
            generation.cut("unavailable" if isinstance(error, EngineUnavailableError) else "engine_failure")
