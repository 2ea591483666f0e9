"""The client's answer equals the engine's own, however tokens are grouped and wherever it is cut."""

import json
import random
from dataclasses import replace

import pytest
from aiohttp import web

from spotmesh.agent.answer.transcript import Entry, encode_entry
from spotmesh.agent.http_engine.responses import exchange
from tests.agent.http_engine.fidelity import (
    MESSAGES,
    PATHS,
    assemble_answer,
    build_body,
    check_answer,
    check_every_cut,
    decode_answer,
    get_early_bytes,
    open_server,
    run_attempts,
)
from tests.support.parsing_server import QUESTION

WORDS = (" a", " cout", " the", " end", " <<", " é世", ".", ":\n", "\n", "<", "[", "}", ";", "#", "%")
CALL = '<call>run {"cmd": "ls now"}</call>'
TOOLS = [{"type": "function"}]
SERVERS = {
    "llama.cpp": {"is_vllm": False},
    "vllm": {"is_vllm": True},
    "vllm without token IDs": {"is_vllm": True, "accepts_token_ids": False},
    "no running counts": {"is_vllm": False, "has_running_counts": False},
    "text with the finish_reason": {"is_vllm": False, "ends_with_text": True},
    "text with the finish_reason, no running counts": {
        "is_vllm": False,
        "ends_with_text": True,
        "has_running_counts": False,
    },
}
CASE_COUNT = 300


def create_text(rng):
    return "So" + "".join(rng.choices(WORDS, k=rng.randrange(14))) + "!"


def create_case(rng, server, endpoint):
    """Set the server's script, grouping and cuts, and return a request."""
    has_markup, text = endpoint != "completions", create_text(rng)
    reasoning = f"<think>{create_text(rng)}\n</think>" if has_markup and rng.random() < 0.5 else ""
    calls = CALL * rng.choice([0, 0, 1, 2]) if has_markup else ""
    server.script = reasoning + text + calls
    server.group_sizes = rng.choice([[1], rng.choices([1, 2, 3, 5, 10], k=5)])
    server.cut_counts = [rng.randrange(12) for _ in range(rng.randrange(4))]
    offsets = [rng.randrange(len(text)) for _ in range(rng.choice([0, 0, 1, 2]))]
    stops = [text[offset : offset + rng.randint(3, 8)] + rng.choice(["", "?"]) for offset in offsets]
    fields = {"tools": TOOLS} if calls or (has_markup and rng.random() < 0.3) else {}
    if server.is_vllm and rng.random() < 0.3:
        fields["include_stop_str_in_output"] = True
    limit = rng.choice([None, rng.randint(2, 40)])
    return build_body(endpoint, limit=limit, stop=stops, stream=rng.random() < 0.7, **fields)


@pytest.mark.parametrize("endpoint", PATHS)
@pytest.mark.parametrize("name", SERVERS)
async def test_random_answers_equal_the_engines_own_after_up_to_three_cuts(name, endpoint):
    async with open_server(**SERVERS[name]) as (server, engine):
        for seed in range(CASE_COUNT):
            body = create_case(random.Random(seed), server, endpoint)
            description = f"{seed=} {server.script=} {server.group_sizes=} {server.cut_counts=} {body=}"
            generation = await run_attempts(engine, endpoint, body)
            try:
                assert b'"run"' not in get_early_bytes(generation)
                if generation.is_sealed:
                    lacks_token_ids = "<think>" in server.script and not server.accepts_token_ids
                    assert server.is_vllm and (endpoint == "responses" or lacks_token_ids)
                if not generation.is_sealed or generation.outcome.result() != "engine_failure":
                    check_answer(server, endpoint, body, generation)
            except AssertionError as error:
                error.add_note(description)
                raise


@pytest.mark.parametrize(
    ("options", "script", "fields"),
    [
        pytest.param(
            {"is_vllm": True, "group_sizes": [10]},
            CALL,
            {"stream": False},
            id="name and arguments in one event",
        ),
        pytest.param(
            {"is_vllm": False},
            "So the fifth one",
            {"stream": False, "stop": ["human:"], "limit": 3},
            id="start of a stop string at the limit",
        ),
        pytest.param(
            {"is_vllm": True, "group_sizes": [10]},
            "<think>Hm\n</think>ls\nResult: a",
            {"stop": ["\nResult"]},
            id="reasoning and a stop string in one event",
        ),
        pytest.param(
            {"is_vllm": False, "group_sizes": [10]},
            "So it is:\nand more",
            {"limit": 4, "tools": TOOLS},
            id="held end of the event that reaches the limit",
        ),
        pytest.param({"is_vllm": False}, "cout << a << b;", {"tools": TOOLS}, id="start of markup"),
        pytest.param(
            {"is_vllm": True},
            f"So it is\n{CALL}",
            {"stop": ["is\n<call>"]},
            id="stop string that ends in markup",
        ),
        pytest.param(
            {"is_vllm": True},
            "(run)ls(/run) and more",
            {"stop": ["(/run)"], "include_stop_str_in_output": True},
            id="stop string that the client keeps",
        ),
        pytest.param(
            {"is_vllm": True, "accepts_token_ids": False},
            "a b c\ndef d",
            {"stop": ["\ndef"]},
            id="stop string without token IDs",
        ),
        pytest.param(
            {"is_vllm": True, "group_sizes": [3]},
            "<think>a\n</think>c d e f",
            {},
            id="closing tag in a reasoning event",
        ),
        pytest.param({"is_vllm": False}, "pad = (<|endoftext|>) and more", {}, id="special token"),
        pytest.param(
            {"is_vllm": True, "accepts_token_ids": False},
            "pad = (<|endoftext|>) and more",
            {},
            id="special token on vllm",
        ),
        pytest.param(
            {"is_vllm": True, "accepts_token_ids": False},
            "pad = [(<|endoftext|>)] and more",
            {},
            id="special token in brackets",
        ),
        pytest.param(
            {"is_vllm": True, "group_sizes": [1, 2]},
            "a b c d e f",
            {"presence_penalty": 1, "temperature": 0},
            id="penalty",
        ),
    ],
)
async def test_chat_equals_the_engines_own_after_any_cut(options, script, fields):
    async with open_server(script=script, **options) as (server, engine):
        await check_every_cut(server, engine, "chat", build_body("chat", **fields))


@pytest.mark.parametrize("endpoint", ["chat", "completions", "messages"])
async def test_answer_that_a_stop_string_has_ended_inside_a_token_is_not_continued_from_there(endpoint):
    async with open_server(is_vllm=False, script="a b October c") as (server, engine):
        await check_every_cut(server, engine, endpoint, build_body(endpoint, stop=["ober"]))


@pytest.mark.parametrize("is_vllm", [False, True])
async def test_single_prompt_of_a_base_model_resumes_in_every_form(is_vllm):
    async with open_server(is_vllm=is_vllm, script=" a b c\ndef d", paths=["/v1/completions"]) as (
        server,
        engine,
    ):
        token_ids = server.encode_text(QUESTION)
        for prompt in (QUESTION, [QUESTION], token_ids, [token_ids]):
            await check_every_cut(
                server, engine, "completions", build_body("completions", prompt=prompt, stop=["\ndef"])
            )


@pytest.mark.parametrize("endpoint", ["chat", "messages", "responses"])
@pytest.mark.parametrize("limit", [None, 7, 9])
async def test_usage_and_limit_count_tokens_where_events_have_no_counts(endpoint, limit):
    options = {"script": "<think>a b\n</think>c d e f g h i", "group_sizes": [3], "has_running_counts": False}
    async with open_server(is_vllm=False, **options) as (server, engine):
        await check_every_cut(server, engine, endpoint, build_body(endpoint, limit=limit))


@pytest.mark.parametrize(
    "options", [{}, {"group_sizes": [3]}, {"group_sizes": [20]}, {"accepts_token_ids": False}]
)
@pytest.mark.parametrize("script", ["The <call> tag wraps it.", "So it ends in <call>", "<call>"])
async def test_whole_reply_keeps_text_that_the_streams_parser_takes_for_a_call(options, script):
    async with open_server(is_vllm=True, script=script, **options) as (server, engine):
        await check_every_cut(server, engine, "chat", build_body("chat", stream=False, tools=TOOLS))


@pytest.mark.parametrize("group_size", [1, 2, 20])
@pytest.mark.parametrize("script", ["So it is.\n", f"So{CALL}", ""])
async def test_whole_reply_without_dropped_text_is_generated_once(group_size, script):
    body = build_body("chat", stream=False, tools=TOOLS)
    async with open_server(is_vllm=True, script=script, group_sizes=[group_size]) as (server, engine):
        check_answer(server, "chat", body, await run_attempts(engine, "chat", body))
    assert [request["messages"] for request in server.requests].count(MESSAGES) == 1


async def test_whole_reply_whose_streamed_call_has_no_arguments_passes_through():
    body = build_body("chat", stream=False, tools=TOOLS)
    async with open_server(is_vllm=True, script="So<call>run ") as (server, engine):
        generation = await run_attempts(engine, "chat", body)
    assert decode_answer(generation)["choices"][0]["message"]["content"] == server.script


@pytest.mark.parametrize(
    ("is_default", "fields", "is_raw"),
    [
        (False, {"reasoning_format": "none"}, True),
        (True, {}, True),
        (True, {"reasoning_format": "deepseek"}, False),
        (False, {}, False),
    ],
)
async def test_content_that_may_be_reasoning_is_never_continued(is_default, fields, is_raw):
    body = build_body("chat", temperature=0, **fields)
    async with open_server(is_vllm=False, script="So it is and was") as (server, engine):
        engine.traits = replace(engine.traits, has_timings=True, has_raw_reasoning=is_default)
        server.cut_counts = [3]
        check_answer(server, "chat", body, await run_attempts(engine, "chat", body))
        assert (server.requests[-1]["messages"] == MESSAGES) == is_raw
        assert (
            await run_attempts(engine, "responses", build_body("responses", **fields))
        ).is_sealed == is_raw


@pytest.mark.parametrize(("endpoint", "can_reason"), [("messages", True), ("responses", False)])
async def test_reasoning_format_without_an_effect_does_not_prevent_a_resume(endpoint, can_reason):
    async with open_server(is_vllm=False, script="So it is") as (server, engine):
        engine.traits = replace(engine.traits, has_timings=True, continues_reasoning=can_reason)
        await check_every_cut(server, engine, endpoint, build_body(endpoint, reasoning_format="none"))


@pytest.mark.xfail(reason="parsers-3", raises=AssertionError, strict=True)
async def test_reasoning_format_does_not_seal_a_response_whose_thinking_is_disabled():
    body = build_body("responses", reasoning_format="none", chat_template_kwargs={"enable_thinking": False})
    async with open_server(is_vllm=False, script="So it is") as (_, engine):
        engine.traits = replace(engine.traits, has_timings=True)
        assert not (await run_attempts(engine, "responses", body)).is_sealed


@pytest.mark.parametrize("endpoint", PATHS)
async def test_text_that_spells_a_special_token_never_returns_in_a_prompt(endpoint):
    async with open_server(is_vllm=False, script="pad = (<|endoftext|>) and so much more") as (
        server,
        engine,
    ):
        server.cut_counts, body = [15 if endpoint in ("messages", "responses") else 12], build_body(endpoint)
        cut = await run_attempts(engine, endpoint, body, 1)
        server.script = "Another sample"
        resumed = await run_attempts(engine, endpoint, body, after=cut)
    assert b"endoftext" in get_early_bytes(cut) and "endoftext" not in str(server.requests)
    assert (resumed.outcome.result(), get_early_bytes(resumed)) == ("not_resumable", get_early_bytes(cut))


async def test_replay_that_diverges_is_discarded_for_a_continuation():
    body = build_body("chat", response_format={"type": "json_object"}, seed=1)
    async with open_server(is_vllm=False, script="a b c d e") as (server, engine):
        engine.traits, create_answer = replace(engine.traits, continues_schemas=True), server.create_answer

        def diverge_once(path, fields):
            server.script = "a b x y z" if len(server.requests) == 1 else "a b c d e"
            return create_answer(path, fields)

        server.cut_counts, server.create_answer = [3], diverge_once
        check_answer(server, "chat", body, await run_attempts(engine, "chat", body))
    assert len(server.requests) == 3


@pytest.mark.parametrize(("reasoning", "fields"), [("", {"logprobs": True}), ("<think>Hm\n</think>", {})])
async def test_call_waits_for_the_marker_in_an_answer_that_cannot_resume(reasoning, fields):
    body = build_body("chat", tools=TOOLS, **fields)
    async with open_server(is_vllm=True, accepts_token_ids=False, script=f"{reasoning}So{CALL}") as (
        server,
        engine,
    ):
        generation = await run_attempts(engine, "chat", body)
    check_answer(server, "chat", body, generation)
    assert generation.is_sealed and b"tool_calls" not in get_early_bytes(generation)


async def test_hidden_reasoning_counts_as_progress_and_resumes():
    body = build_body("chat", include_reasoning=False)
    async with open_server(is_vllm=True, script="<think>a b c d e\n</think>So it is") as (server, engine):
        server.cut_counts = [4]
        cut = await run_attempts(engine, "chat", body, 1)
        assert (len(cut.token_times), get_early_bytes(cut)) == (4, b"")
        await check_every_cut(server, engine, "chat", body)


@pytest.mark.parametrize("stream", [False, True])
@pytest.mark.parametrize(
    ("endpoint", "fields"), [("chat", {}), ("chat", {"logprobs": True}), ("messages", {}), ("responses", {})]
)
async def test_answer_that_a_shutdown_aborts_is_never_complete(endpoint, fields, stream):
    async with open_server(is_vllm=True, script=f"So it is{CALL}{CALL}") as (server, engine):
        for server.abort_count in range(20):
            generation = await run_attempts(
                engine, endpoint, build_body(endpoint, stream=stream, **fields), 1
            )
            assert generation.outcome.result() == "engine_failure"


@pytest.mark.parametrize("stream", [False, True])
@pytest.mark.parametrize(("limit", "max_model_len"), [(46, 4096), (None, 56)])
async def test_call_that_the_limit_or_the_context_truncates_is_incomplete(limit, max_model_len, stream):
    async with open_server(is_vllm=False, script=" a" * 40 + CALL, max_model_len=max_model_len) as (
        _,
        engine,
    ):
        answer = decode_answer(
            await run_attempts(engine, "responses", build_body("responses", limit=limit, stream=stream))
        )
    response = answer[-1]["response"] if stream else answer
    assert (response["status"], response["incomplete_details"]) == (
        "incomplete",
        {"reason": "max_output_tokens"},
    )
    assert [item["status"] for item in response["output"]] == ["completed", "incomplete"]
    if stream:
        assert (answer[-2]["item"]["status"], answer[-1]["type"]) == ("incomplete", "response.incomplete")


@pytest.mark.parametrize("endpoint", ["chat", "messages", "responses"])
async def test_arguments_that_are_not_json_pass_only_in_the_engines_uncut_answer(endpoint):
    body = build_body(endpoint, tools=TOOLS)
    async with open_server(is_vllm=False, script='So it is<call>run {"a": 1}}</call>') as (server, engine):
        if endpoint != "messages":  # Its uncut answer is an error too: see test_finish_reason.py.
            check_answer(server, endpoint, body, await run_attempts(engine, endpoint, body))
        server.cut_counts = [4]
        assert (await run_attempts(engine, endpoint, body)).outcome.result() == "not_resumable"


@pytest.mark.parametrize("stream", [False, True])
@pytest.mark.parametrize(
    ("endpoint", "fields"), [("chat", {}), ("chat", {"logprobs": True}), ("messages", {}), ("responses", {})]
)
@pytest.mark.parametrize(("max_model_len", "expected_count"), [(4096, 50), (55, 45)])
async def test_configured_limit_bounds_a_request_without_one(
    endpoint, fields, stream, max_model_len, expected_count
):
    options = {"script": " a" * 100, "max_model_len": max_model_len, "engine_options": {"max_tokens": 50}}
    async with open_server(is_vllm=True, **options) as (server, engine):
        server.cut_counts = [] if fields else [9]
        generation = await run_attempts(engine, endpoint, build_body(endpoint, stream=stream, **fields))
    assert assemble_answer(endpoint, decode_answer(generation))[2] == (10, expected_count)


@pytest.mark.parametrize(("max_tokens", "expected_count"), [(None, 10), (20, 20), (8, 8)])
@pytest.mark.parametrize("cut_count", [7, 15])
async def test_completion_has_the_same_limit_after_a_cut_under_either_name(
    max_tokens, expected_count, cut_count
):
    body = build_body("completions", max_tokens=max_tokens, max_completion_tokens=10)
    async with open_server(is_vllm=True, script=" a" * 100) as (server, engine):
        server.cut_counts = [cut_count]
        generation = await run_attempts(engine, "completions", body)
    message, _, usage = assemble_answer("completions", decode_answer(generation))
    assert (message["content"], usage[1]) == (" a" * expected_count, expected_count)


@pytest.mark.parametrize("cut_count", [4, 9])
async def test_thinking_that_a_continuation_closes_has_a_signature(cut_count):
    async with open_server(is_vllm=False, script="<think>a b c d e f g h i\n</think>So") as (server, engine):
        server.cut_counts = [cut_count]
        events = decode_answer(await run_attempts(engine, "messages", build_body("messages")))
    closing_index = events.index({"type": "content_block_stop", "index": 0})
    assert events[closing_index - 1]["delta"] == {"type": "signature_delta", "signature": ""}


@pytest.mark.parametrize("stream", [False, True])
async def test_chat_keeps_the_newline_that_the_parser_strips_from_its_continuation(stream):
    body = build_body("chat", stream=stream)
    async with open_server(is_vllm=True, script="So it\n\nis and was", strips_newlines=True) as (
        server,
        engine,
    ):
        await check_every_cut(server, engine, "chat", body)


async def test_message_keeps_the_newline_that_the_parser_strips_from_its_continuation():
    async with open_server(is_vllm=True, script="So it\nis", strips_newlines=True) as (server, engine):
        await check_every_cut(server, engine, "messages", build_body("messages"))


async def test_completion_with_a_null_limit_gets_the_default():
    async with open_server(is_vllm=False, script=" a" * 100) as (_, engine):
        generation = await run_attempts(engine, "completions", build_body("completions", max_tokens=None))
    assert generation.text == " a" * 16


@pytest.mark.parametrize("endpoint", ["chat", "messages", "responses"])
async def test_held_text_before_a_call_does_not_wait_for_the_ledger(endpoint):
    async with open_server(is_vllm=False, script=f"So:\n{CALL}") as (_, engine):
        generation = await run_attempts(engine, endpoint, build_body(endpoint, tools=TOOLS))
    assert rb'":\n"' in generation.last_events and b'"run"' not in generation.last_events


@pytest.mark.parametrize("script", ["<think>a\n</think>So it is", "So it is"])
async def test_continuation_that_the_engine_would_drop_as_hidden_reasoning_is_replayed(script):
    options = {"script": script, "accepts_token_ids": False, "starts_in_reasoning": True}
    async with open_server(is_vllm=True, **options) as (server, engine):
        await check_every_cut(server, engine, "chat", build_body("chat", include_reasoning=False))


@pytest.mark.parametrize(
    ("endpoint", "fields"),
    [
        ("responses", {"include_reasoning": False}),
        ("completions", {"truncate_prompt_tokens": 2}),
        ("completions", {"n_indent": 4}),
        ("chat", {"add_generation_prompt": False}),
        ("completions", {"stop_regex": "a+"}),
        ("chat", {"messages": [*MESSAGES, {"role": "assistant", "content": "So", "prefix": True}]}),
    ],
)
async def test_answer_whose_continuation_the_engine_would_alter_is_sealed(endpoint, fields):
    async with open_server(is_vllm=True, script="So it is") as (_, engine):
        assert (await run_attempts(engine, endpoint, build_body(endpoint, **fields))).is_sealed


@pytest.mark.parametrize(("text", "group_size"), [("So", 1), ("So it is", 5)])
async def test_whole_reply_that_ends_inside_a_call_is_the_engines_own(text, group_size):
    async with open_server(is_vllm=True, script=text + CALL * 2, group_sizes=[group_size]) as (
        server,
        engine,
    ):
        for limit in range(2, 26):
            body = build_body("chat", limit=limit, stream=False, tools=TOOLS)
            check_answer(server, "chat", body, await run_attempts(engine, "chat", body))


@pytest.mark.parametrize(
    ("endpoint", "fields"), [("chat", {"logprobs": True}), ("messages", {}), ("responses", {})]
)
async def test_speed_counts_the_tokens_of_an_event_and_a_client_cannot_enlarge_events(endpoint, fields):
    async with open_server(is_vllm=True, script=" word" * 41, group_sizes=[20]) as (server, engine):
        generation = await run_attempts(
            engine, endpoint, build_body(endpoint, stream_interval=1000, **fields)
        )
    assert len(generation.token_times) == 41 + (endpoint == "messages")
    assert "stream_interval" not in server.requests[0]


async def test_invalid_request_that_breaks_its_stream_is_not_a_failure_of_the_engine(monkeypatch):
    def reject_request(path, fields):
        if not fields["stream"]:
            raise web.HTTPBadRequest(text="invalid schema")
        return []

    monkeypatch.setattr(exchange, "REJECTION_TIMEOUT_S", 60, raising=False)
    async with open_server(is_vllm=True) as (server, engine):
        server.create_answer = reject_request
        outcome = (await run_attempts(engine, "responses", build_body("responses"))).outcome.result()
    assert outcome[0] == 400 and outcome[1]["error"]["message"] == "invalid schema"


@pytest.mark.xfail(reason="known-29", strict=True, raises=AssertionError)
@pytest.mark.parametrize("fields", [{"n": 2}, {"logprobs": True}])
async def test_stream_with_several_choices_or_log_probabilities_resumes(fields):
    async with open_server(is_vllm=True, script="So it is") as (server, engine):
        await check_every_cut(server, engine, "chat", build_body("chat", **fields))


async def test_token_ids_whose_text_the_engine_had_not_sent_are_withdrawn():
    body = build_body("chat")
    async with open_server(is_vllm=True, script="<think>a b<c<d e f\n</think>So", group_sizes=[3, 2]) as (
        server,
        engine,
    ):
        server.cut_counts = [2, 2]
        check_answer(server, "chat", body, await run_attempts(engine, "chat", body))
    assert ["kv_transfer_params" in request for request in server.requests] == [False, True, True]


@pytest.mark.parametrize(
    "reads_enable_thinking",
    [
        True,
        pytest.param(
            False, marks=pytest.mark.xfail(reason="connectors-9", strict=True, raises=AssertionError)
        ),
    ],
)
async def test_sampled_answer_resumes_although_the_engine_mislabels_its_continuation(reads_enable_thinking):
    body = build_body("chat")
    options = {"starts_in_reasoning": True, "reads_enable_thinking": reads_enable_thinking}
    async with open_server(is_vllm=True, sampled_scripts=["So it is", "A", "B", "C"], **options) as (
        server,
        engine,
    ):
        server.cut_counts = [2]
        generation = await run_attempts(engine, "chat", body)
    assert (generation.outcome.result(), generation.message) == (
        "finished",
        {"role": "assistant", "content": "So it is"},
    )


async def test_prompt_of_token_ids_keeps_a_prefix_that_tokenizes_longer_than_it_was_generated():
    async with open_server(is_vllm=False, script=" a b c d") as (server, engine):
        body = build_body("completions", prompt=server.encode_text(QUESTION))
        cut = await run_attempts(engine, "completions", body)
        cut.outputs = [(b"", encode_entry(Entry(2, " a b c", may_hide_tokens=True)))]
        assert (await run_attempts(engine, "completions", body, after=cut)).text == " d"


@pytest.mark.parametrize(
    ("endpoint", "fields"),
    [("chat", {"response_format": {"type": "json_object"}}), ("chat", {}), ("messages", {})],
)
async def test_request_that_only_counts_tokens_neither_violates_a_grammar_nor_fails_a_resume(
    endpoint, fields
):
    async with open_server(is_vllm=False, script="So it is and was", group_sizes=[2]) as (server, engine):
        engine.traits, create_answer, violations = (
            replace(engine.traits, continues_schemas=True),
            server.create_answer,
            [],
        )

        def reject_baseline(path, request):
            if "'a'" in str(request["messages"][-1]):
                violations.append("response_format" in request)
                raise web.HTTPBadRequest
            return create_answer(path, request)

        server.create_answer = reject_baseline
        await check_every_cut(server, engine, endpoint, build_body(endpoint, **fields))
    assert violations and not any(violations)


@pytest.mark.parametrize(("max_model_len", "expected_outcome"), [(4096, "finished"), (30, "not_resumable")])
async def test_automatic_truncation_prevents_a_resume_only_if_it_could_apply(max_model_len, expected_outcome):
    async with open_server(is_vllm=False, script="So it is", max_model_len=max_model_len) as (server, engine):
        server.cut_counts = [4]
        generation = await run_attempts(
            engine, "responses", build_body("responses", limit=20, truncation="auto")
        )
    assert generation.outcome.result() == expected_outcome


@pytest.mark.parametrize("endpoint", PATHS)
async def test_cut_after_the_token_that_fills_the_context_ends_the_answer(endpoint):
    async with open_server(is_vllm=False, script=" a" * 50, max_model_len=30) as (_, engine):
        body = build_body(endpoint)
        uncut = await run_attempts(engine, endpoint, body)
        resumed = await run_attempts(engine, endpoint, body, after=uncut)
    assert assemble_answer(endpoint, decode_answer(resumed)) == assemble_answer(
        endpoint, decode_answer(uncut)
    )


@pytest.mark.parametrize("stream", [False, True])
@pytest.mark.parametrize("limit", [None, 11])
async def test_continuation_has_the_hidden_reasoning_in_its_prompt_and_its_counts(limit, stream):
    body = build_body("chat", include_reasoning=False, limit=limit, stream=stream)
    options = {"script": "<think>a b c\n</think>So it is and was at all", "group_sizes": [2]}
    async with open_server(is_vllm=True, accepts_token_ids=False, **options) as (server, engine):
        await check_every_cut(server, engine, "chat", body)


async def test_hidden_reasoning_is_not_in_the_texts_that_an_older_agent_would_return():
    async with open_server(is_vllm=True, script="<think>Secret\n</think>So it is") as (_, engine):
        generation = await run_attempts(
            engine, "chat", build_body("chat", include_reasoning=False, stream=False)
        )
    entries = [json.loads(line) for _, lines in generation.outputs for line in lines.splitlines()]
    assert "Secret" in str(entries) and "Secret" not in str([entry[1] for entry in entries])


@pytest.mark.parametrize("cut_counts", [[], [5]])
async def test_each_item_of_a_response_opens_one_part_before_its_text(cut_counts):
    async with open_server(is_vllm=False, script="<think>a b c d\n</think>So it is") as (server, engine):
        server.cut_counts = list(cut_counts)
        events = decode_answer(await run_attempts(engine, "responses", build_body("responses")))
    for index in range(2):
        types = [event["type"] for event in events if event.get("output_index") == index]
        assert types.count("response.content_part.added") == 1 and types[1] == "response.content_part.added"


@pytest.mark.parametrize("stream", [False, True])
async def test_default_limit_of_the_server_does_not_truncate_a_completed_response(stream):
    options = {"script": " a" * 20, "default_limit": 5, "engine_options": {"max_tokens": 32768}}
    async with open_server(is_vllm=False, **options) as (_, engine):
        generation = await run_attempts(engine, "responses", build_body("responses", stream=stream))
    assert assemble_answer("responses", decode_answer(generation))[:2] == (
        [("message", None, " a" * 20)],
        "completed",
    )


async def test_response_is_never_requested_with_several_choices():
    async with open_server(is_vllm=False, script="So it is") as (server, engine):
        await run_attempts(engine, "responses", build_body("responses", n=2, n_cmpl=2))
    assert server.requests[0].keys().isdisjoint({"n", "n_cmpl"})


async def test_limit_that_only_prevents_a_hidden_truncation_is_dropped_if_the_server_rejects_it():
    body = build_body("responses")
    async with open_server(is_vllm=True, script="So", engine_options={"max_tokens": 32768}) as (
        server,
        engine,
    ):
        engine.traits = replace(engine.traits, hides_truncation=True)
        check_answer(server, "responses", body, await run_attempts(engine, "responses", body))
