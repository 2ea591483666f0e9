"""The HTTP engine's adapter, for an endpoint that bills every request and that others operate."""

import asyncio
import contextlib
import logging
from collections.abc import AsyncIterator, Callable
from dataclasses import replace

import aiohttp

from spotmesh.agent.answer.deltas import JsonObject
from spotmesh.agent.answer.errors import (
    EngineDeniedError,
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
from spotmesh.agent.http_engine.messages.probe import probe_translation
from spotmesh.agent.http_engine.probe import SHORT_ANSWER_FIELDS
from spotmesh.agent.http_engine.probe_requests import generate_plain_answer, try_probe
from spotmesh.agent.http_engine.relay import COUNTING_OPTIONS
from spotmesh.agent.http_engine.responses.probe import probe_response_traits
from spotmesh.agent.http_engine.responses.relay import Shape
from spotmesh.agent.overflow.cache_probe import detect_shared_cache
from spotmesh.agent.streams.generation import ForwardedGeneration
from spotmesh.config.engine import EngineConfig
from spotmesh.config.overflow import OverflowConfig
from spotmesh.config.service import ServiceConfig

PROBE_TIMEOUT_S = 30.0
CACHE_PROBE_TIMEOUT_S = 300.0
PROBE_INTERVAL_S = 2.0
SHARED_CACHE_INTERVAL_S = 600.0
"""The probe of the cache costs thousands of prompt tokens."""
SHARED_CACHE_ADVICE = (
    "so one API key could test another's prompts. "
    "If all keys trust each other, set overflow.allow_shared_cache"
)
TRAITS = EngineTraits(
    is_hosted=True,
    continues_messages=True,
    keeps_trailing_whitespace=True,
    continues_reasoning=True,
    keeps_reasoning=True,
)
"""The endpoint is never asked to continue an answer. These only leave its answers unsealed for the fleet,
whose agents decide by their own traits."""
RESPONSE_SHAPES = frozenset[Shape]({("text",), ("reasoning",), ("reasoning", "text")})
"""The same, for /v1/responses."""

logger = logging.getLogger(__name__)


class _HostedClient(ServerClient):
    accepts_salt = accepts_running_counts = True
    """Whether the endpoint takes these fields, which agents add for vLLM."""

    @contextlib.asynccontextmanager
    async def _open_reply(
        self, path: str, fields: JsonObject | None, on_head: ReplyHook | None
    ) -> AsyncIterator[aiohttp.ClientResponse]:
        if fields and not self.accepts_salt:
            fields = {name: value for name, value in fields.items() if name != "cache_salt"}
        if fields and "stream_options" in fields and not self.accepts_running_counts:
            fields = fields | {"stream_options": {"include_usage": True}}
        async with super()._open_reply(path, fields, on_head) as reply:
            yield reply


class _IgnoredSaltError(EngineError):
    """The endpoint accepts cache_salt, and shares its cache anyway."""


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
        self._allows_shared_cache = overflow.allow_shared_cache
        self._permitted_endpoints: tuple[str, ...] = ()
        """Those that the probes have used. The key may lack the others."""
        self.response_shapes = RESPONSE_SHAPES
        # A prompt may take as long as on a replica.
        self.prefill_tokens_per_s = config.replica.prefill_tokens_per_s

    async def wait_until_ready(self) -> None:
        while True:
            try:
                async with asyncio.timeout(PROBE_TIMEOUT_S):
                    self.traits = await self._probe_endpoint()
                async with asyncio.timeout(CACHE_PROBE_TIMEOUT_S):
                    is_chat = "chat" in self._permitted_endpoints
                    if not self._allows_shared_cache and await detect_shared_cache(
                        self._client, is_chat=is_chat
                    ):
                        raise _IgnoredSaltError(f"it ignores cache_salt, {SHARED_CACHE_ADVICE}")
            except (EngineError, RequestRejectedError, TimeoutError) as error:
                if (cause := str(error) or type(error).__name__) != self.last_error:
                    logger.warning("the overflow endpoint is not usable: %s", cause)
                self.last_error = cause
                is_lasting = isinstance(error, _IgnoredSaltError)
                await asyncio.sleep(SHARED_CACHE_INTERVAL_S if is_lasting else PROBE_INTERVAL_S)
            else:
                self.last_error = None
                return

    async def _probe_endpoint(self) -> EngineTraits:
        """These replace the probes of an engine of the fleet, which would cost more."""
        client = self._client
        assert isinstance(client, _HostedClient)
        client.accepts_salt = client.accepts_running_counts = True
        fields, plain = await generate_plain_answer(client)
        is_chat = "messages" in fields
        self._permitted_endpoints = ("chat", "messages") if is_chat else ("completions",)
        client.accepts_salt = bool((await try_probe(client, fields | {"cache_salt": "probe"})).choices)
        if not (client.accepts_salt or self._allows_shared_cache):
            raise EngineError(f"it rejects cache_salt, {SHARED_CACHE_ADVICE}")
        options = {"max_tokens": SHORT_ANSWER_FIELDS["max_tokens"], "stream_options": COUNTING_OPTIONS}
        counted = await try_probe(client, fields | options)
        client.accepts_running_counts = bool(counted.choices)
        traits = replace(TRAITS, has_timings=plain.has_timings)
        traits = await probe_translation(client, await probe_ending_evidence(client, traits))
        traits = await self._probe_responses(traits)
        lacks_counts = counted.has_uncounted_output or not client.accepts_running_counts
        return replace(traits, lacks_running_counts=lacks_counts, allowed_fields=self._allowed_fields)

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
        is_other_path = generation.request.endpoint not in self._permitted_endpoints
        if isinstance(error, EngineUnavailableError) and not (
            is_other_path and isinstance(error, EngineDeniedError)
        ):
            self._on_refusal(len(self._tasks))
        is_unstarted = isinstance(generation, ForwardedGeneration) and not generation.has_token
        if not isinstance(error, EngineError | RequestRejectedError):
            super()._end_with_error(generation, error)
        elif is_unstarted:
            generation.cut("rejected")
        else:
            generation.cut("unavailable" if isinstance(error, EngineUnavailableError) else "engine_failure")
