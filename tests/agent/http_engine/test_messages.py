"""/v1/messages reaches every server as a chat, and its reply has Anthropic's form."""

import json

import pytest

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
from tests.support.recorded_generation import RecordedGeneration

QUESTION = {"role": "user", "content": "Hi"}
TOOLS = [{"name": name, "input_schema": {"type": "object"}} for name in ("read", "write")]
IMAGE = {"type": "image", "source": {"type": "base64", "media_type": "image/png", "data": "AA=="}}
LLAMA_CPP = EngineTraits(has_timings=True)


def build_text(text):
    return {"type": "text", "text": text, "cache_control": {"type": "ephemeral"}}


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
