"""A chat template may put markup before a continued message, which it does not put before a new one."""

from dataclasses import dataclass

import pytest
from aiohttp import web

from tests.agent.http_engine.fidelity import (
    build_body,
    check_answer,
    check_every_cut,
    get_early_bytes,
    run_attempts,
)
from tests.agent.http_engine.harness import attach_engine
from tests.support.parsing_server import HEADER, QUESTION, ParsingServer

EMPTY_BLOCK = "[THINK][/THINK]"
HARMONY_MARKUP = "[analysis]<|end|>\n<|start|>assistant[final]"


@dataclass
class TemplateServer(ParsingServer):
    """It has no parser for [THINK]. The model writes CORRUPT if the markup has closed its reasoning."""

    new_markup: str = ""
    continued_markup: str = ""

    def _encode_prompt(self, fields):
        token_ids = super()._encode_prompt(fields)
        if "messages" not in fields:
            return token_ids
        head, _, content = self.decode_ids(token_ids).rpartition(HEADER)
        markup = self.continued_markup if fields.get("continue_final_message") else self.new_markup
        return [token_id for text in (head + HEADER, markup, content) for token_id in self.encode_text(text)]

    def _generate_ids(self, prompt_ids, fields):
        if "messages" in fields:
            prompt_ids = super()._encode_prompt(fields)
        given_ids, new_ids = super()._generate_ids(prompt_ids, fields)
        is_in_reasoning = "[/THINK]" in self.script and "[/THINK]" not in self.decode_ids(given_ids)
        is_scripted = QUESTION in self.decode_ids(prompt_ids)
        if is_scripted and given_ids and is_in_reasoning and self.continued_markup != self.new_markup:
            return given_ids, self.encode_text("CORRUPT<|end|>")
        return given_ids, new_ids

    def _create_events(self, fields):
        events = super()._create_events(fields)
        return events if self.is_vllm else [*events[:-1], events[-1] | {"timings": {}}]

    async def _handle_request(self, request):
        if request.path == "/apply-template" and not self.is_vllm:
            return web.json_response({"prompt": self.decode_ids(self._encode_prompt(await request.json()))})
        return await super()._handle_request(request)


def count_replays(server):
    return sum(QUESTION in str(fields) and "So" not in str(fields) for fields in server.requests) - 1


@pytest.mark.parametrize("endpoint", ["chat", "messages", "responses"])
@pytest.mark.parametrize("is_vllm", [False, True])
async def test_answer_continues_however_many_tokens_the_template_adds(is_vllm, endpoint):
    server = TemplateServer(
        is_vllm, "So it is and was", accepts_token_ids=False, continued_markup=EMPTY_BLOCK
    )
    async with server.serve() as url, attach_engine(url) as engine:
        assert engine.resumable_typed_endpoints == ["messages", "responses"]
        assert not engine.list_unresumable_endpoints()
        server.requests.clear()
        server.cut_counts = [6 if endpoint == "responses" else 3]
        generation = await run_attempts(engine, endpoint, build_body(endpoint))
    assert generation.outcome.result() == "finished" and generation.request.transcript
    assert count_replays(server) == 0
    if endpoint != "responses":
        check_answer(server, endpoint, build_body(endpoint), generation)


@pytest.mark.parametrize("endpoint", ["chat", "messages"])
@pytest.mark.parametrize(("fields", "default_seed"), [({"temperature": 0}, None), ({}, 2**32 - 1)])
async def test_answer_that_no_template_continues_is_replayed(endpoint, fields, default_seed):
    server = TemplateServer(
        False, "So it is and was", continued_markup=HARMONY_MARKUP, default_seed=default_seed
    )
    async with server.serve() as url, attach_engine(url) as engine:
        assert not engine.can_resume
        assert engine.list_unresumable_endpoints() == ["chat", "messages"] * (not default_seed) + [
            "responses"
        ]
        await check_every_cut(server, engine, endpoint, build_body(endpoint, **fields))
        server.cut_counts = [3]
        cut = await run_attempts(engine, endpoint, build_body(endpoint, **fields), 1)
        server.script = "So it was"
        resumed = await run_attempts(engine, endpoint, build_body(endpoint, **fields), after=cut)
    assert cut.is_pinned and resumed.is_pinned
    assert (resumed.outcome.result(), get_early_bytes(resumed)) == ("not_resumable", get_early_bytes(cut))


async def test_sampled_answer_that_no_template_continues_is_sealed():
    server = TemplateServer(False, "So it is and was", continued_markup=HARMONY_MARKUP)
    async with server.serve() as url, attach_engine(url) as engine:
        server.cut_counts = [3]
        assert (await run_attempts(engine, "chat", build_body("chat"))).is_sealed


@pytest.mark.parametrize("endpoint", ["chat", "messages", "responses"])
@pytest.mark.parametrize(
    ("new_markup", "continued_markup", "script"),
    [
        ("[THINK]", "", "So it is[/THINK] and was"),
        ("[THINK]", "[/THINK]", "So it is[/THINK] and was"),
        ("", EMPTY_BLOCK, "[THINK] So it is[/THINK] and was"),
    ],
)
async def test_reasoning_that_no_parser_separates_is_not_continued_as_content(
    endpoint, new_markup, continued_markup, script
):
    server = TemplateServer(
        True, script, accepts_token_ids=False, new_markup=new_markup, continued_markup=continued_markup
    )
    body = build_body(endpoint, temperature=0)
    async with server.serve() as url, attach_engine(url) as engine:
        for cut_count in range(20):
            server.cut_counts = [cut_count]
            generation = await run_attempts(engine, endpoint, body)
            assert b"CORRUPT" not in get_early_bytes(generation)
            assert endpoint == "responses" or generation.outcome.result() == "finished"


async def test_unparsed_reasoning_continues_if_the_template_only_appends_it():
    options = {"accepts_token_ids": False, "new_markup": "[THINK]", "continued_markup": "[THINK]"}
    server = TemplateServer(True, "So it is[/THINK] and was", **options)
    async with server.serve() as url, attach_engine(url) as engine:
        await check_every_cut(server, engine, "chat", build_body("chat"))
