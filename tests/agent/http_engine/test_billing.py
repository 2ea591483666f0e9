"""A resume reports the cached tokens of the first attempt, and never fewer."""

import asyncio
import contextlib
import json
from dataclasses import dataclass, field

import pytest
from aiohttp import web

from tests.agent.http_engine.fidelity import PATHS, build_body, decode_answer, open_server, run_attempts
from tests.agent.http_engine.harness import attach_engine
from tests.support.parsing_server import QUESTION, ParsingServer
from tests.support.recorded_generation import RecordedGeneration

SCRIPT = "So it is and was at all times"


def get_prompt_counts(generation):
    """Return the prompt's tokens, and the cached ones among them."""
    answer, endpoint = decode_answer(generation), generation.request.endpoint
    last = answer if isinstance(answer, dict) else answer[-2 if endpoint == "messages" else -1]
    usage = last.get("response", last)["usage"]
    if endpoint == "messages":
        return usage["input_tokens"] + usage["cache_read_input_tokens"], usage["cache_read_input_tokens"]
    name = "input_tokens" if endpoint == "responses" else "prompt_tokens"
    return usage[name], usage[f"{name}_details"]["cached_tokens"]


@pytest.mark.parametrize("endpoint", ["chat", "completions", "messages"])
@pytest.mark.parametrize("stream", [False, True])
@pytest.mark.parametrize(("first_count", "later_count"), [(1, 0), (0, 1)])
async def test_cached_tokens_stay_those_of_the_first_engine(endpoint, stream, first_count, later_count):
    body = build_body(endpoint, stream=stream)
    async with open_server(is_vllm=False, script=SCRIPT, cached_count=first_count) as (server, engine):
        uncut = await run_attempts(engine, endpoint, body)
        server.cut_counts = [3, 2]
        cut = await run_attempts(engine, endpoint, body, 1)
        server.cached_count = later_count
        resumed = await run_attempts(engine, endpoint, body, after=cut)
    assert get_prompt_counts(resumed) == get_prompt_counts(uncut)


async def test_cached_tokens_outlast_a_restart_of_the_answer():
    body = build_body("chat", stream=False, mirostat=2)
    async with open_server(is_vllm=False, sampled_scripts=[SCRIPT, "A b c d"], cached_count=7) as (
        server,
        engine,
    ):
        server.cut_counts = [3, 2, 2]
        cut = await run_attempts(engine, "chat", body, 1)
        server.cached_count, server.sampled_scripts = 0, ["Another one of many"]
        resumed = await run_attempts(engine, "chat", body, after=cut)
    assert b"restart" in resumed.request.transcript and get_prompt_counts(resumed) == (10, 7)


@pytest.mark.parametrize("endpoint", PATHS)
async def test_count_that_was_lost_with_its_engine_is_replaced_by_its_maximum(endpoint):
    async with open_server(is_vllm=True, script=SCRIPT, cached_count=0) as (server, engine):
        prompt_count, cached_count = get_prompt_counts(
            await run_attempts(engine, endpoint, build_body(endpoint))
        )
        server.cut_counts = [4]
        resumed = await run_attempts(engine, endpoint, build_body(endpoint))
    assert cached_count == 0 and get_prompt_counts(resumed) == (prompt_count, prompt_count - 1)


@pytest.mark.parametrize("stream", [False, True])
@pytest.mark.parametrize(
    ("endpoint", "fields"), [("chat", {}), ("chat", {"logprobs": True}), ("responses", {})]
)
async def test_answer_that_starts_again_without_a_transcript_is_not_billed_more(endpoint, fields, stream):
    body = build_body(endpoint, stream=stream, **fields)
    async with open_server(is_vllm=False, script=SCRIPT, cached_count=0) as (_, engine):
        engine.start(
            generation := RecordedGeneration(body, endpoint=endpoint, is_streaming=stream, is_resume=True)
        )
        await generation.outcome
    assert get_prompt_counts(generation) == (10, 9)


@dataclass
class CachingServer(ParsingServer):
    """A request reuses its longest common prefix with any earlier prompt, but for its last token."""

    prompts: list = field(default_factory=list)
    metrics: str = ""
    scripted_count: int = 0

    async def _handle_request(self, request):
        if request.path == "/metrics":
            return web.Response(text=self.metrics)
        return await super()._handle_request(request)

    def _create_events(self, fields):
        self.scripted_count += QUESTION in str(fields)
        prompt_ids = self._encode_prompt(fields)
        counts = range(len(prompt_ids) if "False" not in self.metrics else 0)
        self.cached_count = max(
            (count for each in self.prompts for count in counts if each[:count] == prompt_ids[:count]),
            default=0,
        )
        self.prompts.append(prompt_ids)
        return super()._create_events(fields)


@contextlib.asynccontextmanager
async def open_caching_server(server_type=CachingServer, **options):
    server = server_type(**{"is_vllm": True, "script": SCRIPT} | options)
    async with server.serve() as url, attach_engine(url) as engine:
        server.prompts, server.scripted_count = [], 0
        yield server, engine


@pytest.mark.parametrize("endpoint", PATHS)
@pytest.mark.parametrize("stream", [False, True])
@pytest.mark.parametrize("cut_count", [0, 5])
async def test_count_that_the_engine_reports_only_at_the_end_survives_a_cut(endpoint, stream, cut_count):
    body = build_body(endpoint, stream=stream)
    async with open_caching_server() as (server, engine):
        await run_attempts(engine, endpoint, body)
        prompt_ids = server.prompts[0]
        for first_count, later_count in [(0, 99), (1, 0)]:
            server.prompts = [prompt_ids[:first_count]]
            uncut = await run_attempts(engine, endpoint, body)
            assert get_prompt_counts(uncut) == (len(prompt_ids), first_count)
            assert uncut.counts.cached_tokens == first_count
            server.prompts, server.cut_counts = [prompt_ids[:first_count]], [cut_count]
            first = await run_attempts(engine, endpoint, body, 1)
            server.prompts, server.cut_counts = [prompt_ids[:later_count]], []
            resumed = await resume_answer(engine, body, first)
            assert get_prompt_counts(resumed) == get_prompt_counts(uncut)


async def resume_answer(engine, body, first):
    options = {"endpoint": first.request.endpoint, "is_streaming": body["stream"], "is_resume": True}
    engine.start(generation := RecordedGeneration(body, first, **options))
    await generation.outcome
    return generation


@pytest.mark.parametrize("stream", [False, True])
async def test_count_survives_a_cut_inside_an_answers_leading_call(stream):
    body = build_body("chat", stream=stream)
    async with open_server(is_vllm=False, script='<call>run {"a": 1}</call>', cached_count=3) as (
        server,
        engine,
    ):
        server.cut_counts = [5]
        first = await run_attempts(engine, "chat", body, 1)
        server.cached_count = 0
        assert not first.outputs and get_prompt_counts(await resume_answer(engine, body, first)) == (10, 3)


async def test_count_survives_a_cut_inside_a_prefill_that_reports_its_progress():
    body = build_body("chat")
    async with open_server(is_vllm=False, script=SCRIPT, cached_count=0) as (server, engine):
        create_answer = server.create_answer
        server.create_answer = lambda *_: [{"prompt_progress": {"cache": 4, "processed": 4}}]
        first = await run_attempts(engine, "chat", body, 1)
        server.create_answer = create_answer
        assert get_prompt_counts(await resume_answer(engine, body, first)) == (10, 4)


@pytest.mark.parametrize(
    ("options", "fields", "expected_count"),
    [
        ({}, {}, 2),
        ({}, {"stream_options": {}}, 1),
        ({"is_sglang": True}, {}, 1),
        ({"metrics": 'vllm:cache_config_info{enable_prefix_caching="False"} 1'}, {}, 1),
    ],
)
async def test_counting_request_is_sent_only_if_the_count_needs_it(options, fields, expected_count):
    body = build_body("chat") | fields
    async with open_caching_server(**options) as (server, engine):
        server.cut_counts = [4]
        first = await run_attempts(engine, "chat", body, 1)
        assert server.scripted_count == expected_count
        if not fields:
            assert get_prompt_counts(await resume_answer(engine, body, first)) == (10, 0)


async def test_answer_is_queued_while_its_counting_request_is_in_prefill():
    class QueueingServer(CachingServer):
        """It ends a scripted request for one token only once the next has arrived."""

        has_answer = asyncio.Event()

        async def _handle_request(self, request):
            reply = await super()._handle_request(request)
            if QUESTION not in (text := await request.text()):
                return reply
            if json.loads(text)["max_tokens"] != 1:
                self.has_answer.set()
                return reply
            await (stream := web.StreamResponse()).prepare(request)
            await self.has_answer.wait()
            await stream.write(reply.body)
            return stream

    async with open_caching_server(QueueingServer) as (_, engine), asyncio.timeout(30):
        assert get_prompt_counts(await run_attempts(engine, "chat", build_body("chat"))) == (10, 0)


async def test_failed_counting_request_does_not_fail_the_answer():
    async with open_caching_server() as (server, engine):
        create_answer = server.create_answer
        server.create_answer = lambda path, fields: (
            [] if fields["max_tokens"] == 1 else create_answer(path, fields)
        )
        assert get_prompt_counts(await run_attempts(engine, "chat", build_body("chat"))) == (10, 0)
