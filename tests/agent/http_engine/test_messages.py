"""/v1/messages reaches every server as a chat, and its reply has Anthropic's form."""

import itertools
import json

import pytest
from aiohttp import web

from spotmesh.agent.answer.errors import RequestRejectedError
from spotmesh.agent.answer.traits import EngineTraits
from spotmesh.agent.http_engine.messages.request import translate_request
from tests.agent.http_engine.fidelity import (
    PATHS,
    assemble_answer,
    build_body,
    check_answer,
    decode_answer,
    open_server,
    run_attempts,
)
from tests.agent.http_engine.harness import attach_engine, open_engine
from tests.support.model_server import ANSWER, build_event, format_events
from tests.support.parsing_server import ParsingServer
from tests.support.recorded_generation import RecordedGeneration

QUESTION = {"role": "user", "content": "Hi"}
TOOLS = [{"name": name, "input_schema": {"type": "object"}} for name in ("read", "write")]
IMAGE = {"type": "image", "source": {"type": "base64", "media_type": "image/png", "data": "AA=="}}
DOCUMENT = {"type": "document", "source": {"type": "text", "media_type": "text/plain", "data": "42"}}
HEADER = "x-anthropic-billing-header: cc_version=2.1.361.422; cc_entrypoint=cli;"
LLAMA_CPP = EngineTraits(has_timings=True)


def build_text(text):
    return {"type": "text", "text": text, "cache_control": {"type": "ephemeral"}}


def build_call(call_id):
    return {"type": "tool_use", "id": call_id, "name": "read", "input": {"path": call_id}}


def build_result(call_id, **fields):
    return {"type": "tool_result", "tool_use_id": call_id, "content": f"of {call_id}"} | fields


def build_tool_turn(call_ids, results):
    calls = list(map(build_call, call_ids))
    return [QUESTION, {"role": "assistant", "content": calls}, {"role": "user", "content": results}]


def translate_fields(traits=None, **fields):
    body = {"model": "coder", "messages": [QUESTION]} | fields
    return translate_request(json.dumps(body).encode(), traits or EngineTraits())


def test_conversation_of_a_coding_agent_becomes_alternating_turns():
    call = {"type": "tool_use", "id": "call-1", "name": "read", "input": {"path": "é.py"}}
    result = {"type": "tool_result", "tool_use_id": "call-1", "content": [build_text("a = 1"), IMAGE]}
    thinking = [
        {"type": "thinking", "thinking": "Hm", "signature": ""},
        {"type": "redacted_thinking", "data": ""},
    ]
    fields = translate_fields(
        system=[build_text("x-anthropic-billing-header: 1"), build_text("Be brief.")],
        messages=[
            {"role": "system", "content": "Be right."},
            QUESTION,
            {"role": "user", "content": [build_text("Read it.")]},
            {"role": "assistant", "content": [*thinking, build_text("Yes."), call]},
            {"role": "user", "content": [result]},
            {"role": "system", "content": "Reminder."},
        ],
    )
    function = {"name": "read", "arguments": '{"path": "é.py"}'}
    assert fields["messages"] == [
        {"role": "system", "content": "Be brief.\nBe right."},
        {"role": "user", "content": "Hi\nRead it."},
        {
            "role": "assistant",
            "content": "Yes.",
            "reasoning": "Hm",
            "reasoning_content": "Hm",
            "tool_calls": [{"id": "call-1", "type": "function", "function": function}],
        },
        {"role": "tool", "tool_call_id": "call-1", "content": "a = 1"},
        {
            "role": "user",
            "content": [
                {"type": "text", "text": "Images in the result of tool call 1:"},
                {"type": "image_url", "image_url": {"url": "data:image/png;base64,AA=="}},
                {"type": "text", "text": "Reminder."},
            ],
        },
    ]


def test_fields_that_the_api_does_not_have_cannot_change_the_chat():
    fields = translate_fields(max_tokens=5, top_k=3, stop_sequences=["a"], n=2, n_predict=999, logprobs=True)
    assert fields == {"model": "coder", "messages": [QUESTION], "max_tokens": 5, "top_k": 3, "stop": ["a"]}


@pytest.mark.parametrize(("text", "is_continued"), [("So", True), ("", False)])
def test_trailing_assistant_message_is_a_prefill(text, is_continued):
    fields = translate_fields(messages=[QUESTION, {"role": "assistant", "content": text}])
    assert (fields.get("continue_final_message", False), len(fields["messages"])) == (
        is_continued,
        1 + is_continued,
    )


@pytest.mark.parametrize(
    ("traits", "choice", "expected_choice", "expected_names"),
    [
        (None, None, "auto", ["read", "write"]),
        (None, {"type": "any"}, "required", ["read", "write"]),
        (None, {"type": "none"}, "none", ["read", "write"]),
        (
            None,
            {"type": "tool", "name": "write"},
            {"type": "function", "function": {"name": "write"}},
            ["read", "write"],
        ),
        (LLAMA_CPP, {"type": "tool", "name": "write"}, "required", ["write"]),
    ],
)
def test_tool_choice_has_the_form_that_the_engine_obeys(traits, choice, expected_choice, expected_names):
    fields = translate_fields(traits, tools=TOOLS, tool_choice=choice)
    assert fields["tool_choice"] == expected_choice
    assert [tool["function"]["name"] for tool in fields["tools"]] == expected_names


def test_tools_are_those_in_effect_at_the_end_of_the_conversation():
    changes = [
        {"type": "tool_removal", "tool": {"type": "tool_reference", "name": "read"}},
        {"type": "tool_addition", "tool": {"type": "tool_definition", "definition": TOOLS[1]}},
    ]
    fields = translate_fields(tools=TOOLS[:1], messages=[QUESTION, {"role": "system", "content": changes}])
    assert [tool["function"]["name"] for tool in fields["tools"]] == ["write"]


def test_thinking_and_output_format_reach_the_engine():
    config = {"effort": "low", "format": {"type": "json_schema", "schema": {"type": "object"}}}
    fields = translate_fields(thinking={"type": "enabled", "budget_tokens": 2000}, output_config=config)
    assert (fields["thinking_token_budget"], fields["reasoning_effort"]) == (2000, "low")
    assert fields["response_format"]["json_schema"]["schema"] == {"type": "object"}
    disabled = translate_fields(EngineTraits(reasons_by_default=True), thinking={"type": "disabled"})
    assert disabled["chat_template_kwargs"]["enable_thinking"] is False


@pytest.mark.parametrize(
    ("fields", "expected_text"),
    [
        ({"tools": [{"type": "web_search_20250305", "name": "web_search"}]}, "web_search"),
        ({"tools": TOOLS, "tool_choice": {"type": "tool", "name": "run"}}, "'run'"),
        ({"tool_choice": {"type": "any"}}, "requires tools"),
        ({"messages": [{"role": "user", "content": [{"type": "video"}]}]}, "messages[0].content[0].type"),
        ({"messages": [{"role": "user", "content": [IMAGE | {"type": "document"}]}]}, "document"),
        ({"stop_sequences": "a"}, "stop_sequences"),
        ({"messages": [{"role": "user", "content": [build_call("a")]}]}, "messages[0].content[0].type"),
        ({"messages": build_tool_turn("ab", [build_result("b")])}, "'a'"),
        ({"messages": build_tool_turn("a", [build_result("a"), build_result("b")])}, "'b'"),
        ({"messages": build_tool_turn("a", [build_result("a", status="running")])}, "status"),
        (
            {"messages": [{"role": "user", "content": [DOCUMENT | {"citations": {"enabled": True}}]}]},
            "citations",
        ),
        ({"tools": [TOOLS[0] | {"allowed_callers": ["code_execution_20250825"]}]}, "allowed_callers"),
        ({"mcp_servers": [{"type": "url"}]}, "mcp_servers"),
        ({"container": "container_1"}, "container"),
        ({"compaction": {"type": "summarize"}}, "compaction"),
        ({"thread": {"type": "continue", "previous_message_id": "msg_1"}}, "thread"),
        ({"resumption": {"type": "enabled"}}, "resumption"),
        ({"inference_geo": "us"}, "inference_geo"),
        ({"output_config": {"task_budget": {"type": "tokens", "total": 9}}}, "task_budget"),
        ({"context_management": {"edits": [{"type": "clear_tool_uses_20250919"}]}}, "clear_tool_uses"),
    ],
)
def test_part_without_an_equivalent_is_refused_by_name(fields, expected_text):
    with pytest.raises(RequestRejectedError) as error:
        translate_fields(**fields)
    assert error.value.status == 400 and expected_text in error.value.engine_message


@pytest.mark.parametrize("stream", [False, True])
async def test_server_with_only_chats_serves_messages(stream):
    body = build_body("messages", stream=stream, tools=TOOLS)
    script = '<think>Hm\n</think>So<call>run {"a": 1}</call><call>run {}</call>'
    async with open_server(is_vllm=True, script=script, paths=[PATHS["chat"]]) as (server, engine):
        check_answer(server, "messages", body, await run_attempts(engine, "messages", body))


async def test_output_that_is_taken_only_after_the_end_still_comes_first():
    class DeferringGeneration(RecordedGeneration):
        def record_tokens(self, token_count, source):
            self.source = source or getattr(self, "source", None)

    body = build_body("messages")
    async with open_server(is_vllm=False, script="<think>a b\n</think>So it is\n") as (server, engine):
        engine.start(generation := DeferringGeneration(body, endpoint="messages"))
        await generation.outcome
        generation.outputs.append(generation.source.take_output())
        check_answer(server, "messages", body, generation)


async def test_whole_reply_never_has_a_complete_call_with_other_arguments_than_the_models():
    body = build_body("messages", stream=False, tools=TOOLS)
    async with open_server(is_vllm=False, script='So<call>run {"a": 1}}</call>') as (_, engine):
        status, reply = (await run_attempts(engine, "messages", body)).outcome.result()
        truncated = await run_attempts(engine, "messages", body | {"max_tokens": 6})
    assert status == 502 and "not a JSON object" in reply["error"]["message"]
    assert assemble_answer("messages", decode_answer(truncated))[1] == "max_tokens"


async def test_transcript_of_the_earlier_release_is_an_explicit_cut():
    async with open_server(is_vllm=False, script="So it is") as (_, engine):
        cut = RecordedGeneration(body := build_body("messages"), endpoint="messages")
        cut.outputs = [(b"", b'["So",3,0,["text",""],1]\n')]
        assert (await run_attempts(engine, "messages", body, after=cut)).outcome.result() == "not_resumable"


@pytest.mark.parametrize("result_ids", list(itertools.permutations("bca")))
def test_results_and_their_images_have_the_order_of_the_calls(result_ids):
    def build_content(call_id):
        return [build_text(f"of {call_id}"), {"type": "image", "source": {"type": "url", "url": call_id}}]

    results = [build_result(call_id, content=build_content(call_id)) for call_id in result_ids]
    *tool_messages, images = translate_fields(messages=build_tool_turn("bca", results))["messages"][2:]
    assert [message["content"] for message in tool_messages] == ["of b", "of c", "of a"]
    assert [part.get("text", "")[-2:] or part["image_url"]["url"] for part in images["content"]] == [
        *("1:", "b", "2:", "c", "3:", "a")
    ]


def test_results_of_calls_that_share_an_id_keep_their_order():
    results = [build_result(call_id, content=str(index)) for index, call_id in enumerate("aba")]
    messages = translate_fields(messages=build_tool_turn("aba", results))["messages"]
    assert [message["content"] for message in messages[2:]] == ["0", "1", "2"]


@pytest.mark.parametrize("separator", ["\n", "\r\n", ""])
def test_only_the_billing_header_of_the_system_prompt_is_removed(separator):
    text = f"{HEADER}{separator}Be brief.\nBe right."
    messages = build_tool_turn("a", [build_result("a", content=text), build_text(text)])
    for system in (text, [build_text(text)]):
        fields = translate_fields(system=system, messages=messages)
        contents = [message["content"] for message in fields["messages"]]
        assert contents == ["Be brief.\nBe right.", "Hi", "", text, text]


@pytest.mark.parametrize("fields", [{"is_error": True}, {"status": "failed"}])
def test_model_learns_that_a_call_failed(fields):
    messages = translate_fields(messages=build_tool_turn("a", [build_result("a", **fields)]))["messages"]
    assert messages[-1]["content"] == "The tool call failed.\nof a"


@pytest.mark.parametrize("source", [DOCUMENT["source"], {"type": "content", "content": [build_text("42")]}])
def test_document_has_its_title_and_context(source):
    document = {"type": "document", "source": source, "title": "a.py", "context": "Approved."}
    messages = translate_fields(messages=[{"role": "user", "content": [document]}])["messages"]
    assert messages == [{"role": "user", "content": "a.py\nApproved.\n42"}]


def test_input_examples_follow_the_description_of_their_tool():
    (tool,) = translate_fields(tools=[TOOLS[0] | {"description": "Read.", "input_examples": [{"a": 1}]}])[
        "tools"
    ]
    assert tool["function"]["description"] == 'Read.\nExample input: {"a": 1}'


def test_system_message_can_expire_and_set_the_effort():
    reminder = {"role": "system", "content": "Hurry.", "clear_at": "next_user_message"}
    answer = {"role": "assistant", "content": "Yes."}
    effort = {"role": "system", "output_config": {"effort": "low"}}
    fields = translate_fields(
        messages=[QUESTION, reminder, answer, effort, QUESTION, reminder], output_config={"effort": "high"}
    )
    assert [message["content"] for message in fields["messages"]] == ["Hi", "Yes.", "Hi\nHurry."]
    assert fields["reasoning_effort"] == "low"


@pytest.mark.parametrize(
    ("keep", "expected_count"),
    [("all", 6), ({"type": "all"}, 6), ({"type": "thinking_turns", "value": 2}, 4), (None, 2)],
)
def test_thinking_of_older_turns_is_cleared_on_request(keep, expected_count):
    thinking = {"type": "thinking", "thinking": "Hm", "signature": ""}
    turn = [
        {"role": "assistant", "content": [thinking, build_call("a")]},
        {"role": "user", "content": [build_result("a")]},
        {"role": "assistant", "content": [thinking, build_text("Done.")]},
        QUESTION,
    ]
    edits = [{"type": "clear_thinking_20251015", "keep": keep}]
    messages = translate_fields(messages=[QUESTION, *turn * 3], context_management={"edits": edits})[
        "messages"
    ]
    has_reasoning = ["reasoning" in message for message in messages if message["role"] == "assistant"]
    assert has_reasoning == [False] * (6 - expected_count) + [True] * expected_count


@pytest.mark.parametrize("continuation", ["exact", "echo"])
@pytest.mark.parametrize("stop", [None, ["x" * 2000]])
@pytest.mark.parametrize("stream", [False, True])
async def test_answer_never_repeats_the_prefill(continuation, stop, stream):
    prefill = "def greet(name):"
    body = build_body("messages", stream=stream, stop=stop)
    body["messages"] = [QUESTION, {"role": "assistant", "content": prefill}]
    async with open_engine(continuation=continuation, has_timings=True) as (_, engine):
        uncut = await run_attempts(engine, "messages", body)
        generations = [uncut]
        for output_count in range(len(uncut.outputs) if stream and not stop else 0):
            engine.start(resumed := RecordedGeneration(body, uncut, output_count, endpoint="messages"))
            await resumed.outcome
            generations.append(resumed)
    for generation in generations:
        ((_, _, text),) = assemble_answer("messages", decode_answer(generation))[0]
        assert prefill + text == ANSWER


class ThinkingServer(ParsingServer):
    """Like vLLM, it takes a reasoning_effort for enable_thinking."""

    has_parser = accepts_options = True

    def create_answer(self, path, fields):
        options = fields.get("chat_template_kwargs")
        if (options and not self.accepts_options) or (
            "thinking_token_budget" in fields and not self.has_parser
        ):
            raise web.HTTPBadRequest
        is_thinking = (options or {}).get("enable_thinking", "reasoning_effort" in fields)
        reasoning = ("<think>Hm</think>" if self.has_parser else "Hm. ") * is_thinking
        self.script, self.filler = reasoning + "So", reasoning + " and so on" * 10
        return super().create_answer(path, fields)


@pytest.mark.parametrize(
    ("options", "thinking_type", "expected_texts"),
    [
        ({}, "enabled", ["Hm", "So"]),
        ({}, "adaptive", ["Hm", "So"]),
        ({}, "disabled", ["So"]),
        ({"has_parser": False}, "enabled", ["So"]),
        ({"accepts_options": False}, "enabled", ["So"]),
        ({"accepts_options": False}, "disabled", ["So"]),
    ],
)
async def test_thinking_decides_whether_the_model_reasons(options, thinking_type, expected_texts):
    server = ThinkingServer(is_vllm=True)
    vars(server).update(options)
    fields = {"output_config": {"effort": "high"}} if thinking_type == "disabled" else {}
    thinking = {"type": thinking_type} | ({"budget_tokens": 1024} if thinking_type == "enabled" else {})
    async with server.serve() as url, attach_engine(url) as engine:
        generation = await run_attempts(
            engine, "messages", build_body("messages", thinking=thinking, **fields)
        )
    assert [
        text for _, _, text in assemble_answer("messages", decode_answer(generation))[0]
    ] == expected_texts


async def test_image_for_a_text_model_is_the_requests_fault():
    error = {"code": 500, "message": "image input is not supported - hint: provide the mmproj"}
    body = build_body("messages") | {"messages": [{"role": "user", "content": [IMAGE]}]}
    async with open_engine() as (server, engine):
        server.scripted_reply = 500, json.dumps({"error": error}).encode()
        status, reply = (await run_attempts(engine, "messages", body, 1)).outcome.result()
    assert (status, reply["error"]["message"]) == (400, "image input is not supported")


@pytest.mark.parametrize("stream", [False, True])
async def test_refusal_is_text_with_its_own_stop_reason(stream):
    events = [
        build_event({"refusal": "I "}),
        build_event({"refusal": "cannot."}),
        build_event({}, "stop"),
        "[DONE]",
    ]
    async with open_engine() as (server, engine):
        server.scripted_reply = 200, format_events(events)
        generation = await run_attempts(engine, "messages", build_body("messages", stream=stream), 1)
    ((_, _, text),), reason, _ = assemble_answer("messages", decode_answer(generation))
    assert (text, reason) == ("I cannot.", "refusal")
