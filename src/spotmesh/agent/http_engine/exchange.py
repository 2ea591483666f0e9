"""Runs one generation of a chat or a completion against the server."""

from collections.abc import Collection

import msgspec

from spotmesh.agent.answer.answer import Answer, Ending
from spotmesh.agent.answer.continuation import has_token_ids
from spotmesh.agent.answer.deltas import JsonObject
from spotmesh.agent.answer.errors import EngineError, NotResumableError, RequestRejectedError
from spotmesh.agent.answer.traits import EngineTraits
from spotmesh.agent.engine import Generation
from spotmesh.agent.http_engine.client import CHAT_PATH, COMPLETIONS_PATH, ServerClient
from spotmesh.agent.http_engine.large_json import run_step
from spotmesh.agent.http_engine.opaque_relay import OpaqueRelay
from spotmesh.agent.http_engine.relay import StreamRelay
from spotmesh.config.engine import WithheldOutput


async def run_exchange(
    client: ServerClient, generation: Generation, traits: EngineTraits, withheld: Collection[WithheldOutput]
) -> None:
    answer = Answer(generation, traits, withheld)
    request = answer.request
    path = CHAT_PATH if request.is_chat else COMPLETIONS_PATH
    if request.is_opaque:
        await _relay_opaque_answer(client, generation, path, answer)
    elif answer.is_at_limit:
        if not answer.prefix.prompt_tokens:
            answer.prefix.prompt_tokens = await client.fetch_prompt_count(path, request.fields)
        answer.finish(Ending("length", 0))
    else:
        try:
            await _relay_answer(client, generation, path, answer, traits)
        except (NotResumableError, RequestRejectedError) as error:
            if not answer.prefix.has_output:
                raise
            if request.is_streaming:
                raise NotResumableError(f"continuing failed: {error}") from None
            answer.restart()
            await _relay_answer(client, generation, path, answer, traits)


async def _relay_answer(
    client: ServerClient, generation: Generation, path: str, answer: Answer, traits: EngineTraits
) -> None:
    if has_token_ids(answer.request, answer.prefix):
        prompt_ids = await client.fetch_prompt_ids(answer.request.fields)
        generation.record_activity()
        fields = answer.plan_from_token_ids(
            prompt_ids, await client.fetch_token_text(answer.prefix.token_ids)
        )
    else:
        fields = answer.plan_from_text()
    relay = StreamRelay(answer, traits, generation.record_activity)
    await _read_stream(client, generation, path, fields, relay)
    token_id = relay.get_stop_token_id()
    relay.finish_answer("" if token_id is None else await client.fetch_token_text([token_id]))


async def _relay_opaque_answer(
    client: ServerClient, generation: Generation, path: str, answer: Answer
) -> None:
    relay = OpaqueRelay(generation, answer.request)
    fields = answer.request.fields
    if answer.request.is_streaming:
        await _read_stream(client, generation, path, fields, relay)
        relay.finish_answer()
    else:
        generation.expect_silence()
        body = await client.fetch_body(path, fields)
        reply, counts = await run_step(lambda: relay.parse_whole_reply(body))
        generation.finish(await run_step(lambda: msgspec.json.encode(reply)), counts)


async def _read_stream(
    client: ServerClient,
    generation: Generation,
    path: str,
    fields: JsonObject,
    relay: StreamRelay | OpaqueRelay,
) -> None:
    try:
        await client.read_payloads(
            path, fields | relay.options, relay.handle_payload, generation.record_activity
        )
    except RequestRejectedError as error:
        if relay.has_output:
            raise EngineError(f"{error} in mid-answer", error.engine_message) from None
        raise
