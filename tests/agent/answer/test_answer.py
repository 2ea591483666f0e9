"""The answer path without an engine."""

import asyncio
import json

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from spotmesh.agent.answer.answer import Answer, Ending, TextSegment
from spotmesh.agent.answer.errors import NotResumableError
from spotmesh.agent.answer.traits import EngineTraits
from spotmesh.agent.answer.transcript import decode_transcript
from spotmesh.agent.http_engine.relay import StreamRelay
from tests.support.model_server import build_event, format_events
from tests.support.recorded_generation import RecordedGeneration, assemble_message

BODY = {"model": "coder", "messages": [{"role": "user", "content": "Hi"}], "stream": True}
MESSAGE_TRAITS = EngineTraits(continues_messages=True, continues_reasoning=True, keeps_reasoning=True)
ID_TRAITS = EngineTraits(
    continues_messages=True, continues_token_ids=True, delays_text_for_stop=True, includes_stop_text=True
)
TOKENS = st.lists(st.text('ab \n"\\\0é', min_size=1, max_size=3), max_size=8)


class BatchedGeneration(RecordedGeneration):
    """Takes output only at flush(), as an outbox does."""

    source = None

    def record_tokens(self, token_count, source):
        self.source = source or self.source

    def flush(self):
        if self.source:
            self.outputs.append(self.source.take_output())
        self.source = None


@pytest.fixture(scope="module")
def loop():
    loop = asyncio.new_event_loop()
    yield loop
    loop.close()


@settings(derandomize=True, deadline=None, max_examples=300)
@given(reasoning=TOKENS, content=TOKENS, arguments=TOKENS, stop=st.text("ab\n", max_size=3), data=st.data())
def test_transcript_describes_what_the_client_has_and_ends_where_an_engine_can_continue(
    loop, reasoning, content, arguments, stop, data
):
    generation = BatchedGeneration(BODY | {"stop": stop}, loop=loop)
    answer = Answer(generation, MESSAGE_TRAITS)
    tokens = [("reasoning", text) for text in reasoning] + [("content", text) for text in content]
    for label, text in tokens:
        answer.add_text(label, text, 1)
        if data.draw(st.booleans()):
            generation.flush()
            prefix = decode_transcript(b"".join(entries for _, entries in generation.outputs))
            message = assemble_message(generation.events)
            assert message == ({"role": "assistant", **prefix.texts} if prefix.has_output else {})
            delivered = "".join(prefix.texts.values())
            assert delivered == "".join(text for _, text in tokens[: prefix.token_count]).rstrip()
            assert not delivered.endswith(tuple(stop[: length + 1] for length in range(len(stop))))
    expected = {"role": "assistant", "reasoning": "".join(reasoning), "content": "".join(content)}
    if arguments:
        answer.add_piece(TextSegment({"tool_calls": [{"index": 0, "function": {"name": "f"}}]}, 1))
        expected["tool_calls"] = [{"name": "f", "arguments": "".join(arguments)}]
    for text in arguments:
        answer.add_arguments(0, text, 1)
    answer.finish(Ending("stop", len(tokens)))
    generation.flush()
    assert generation.message == {name: value for name, value in expected.items() if value}


ANY_TEXT = st.text(st.characters(codec="utf-8") | st.sampled_from("%b\0"), min_size=1)


@settings(derandomize=True, deadline=None)
@given(texts=st.lists(ANY_TEXT), model=ANY_TEXT, is_chat=st.booleans(), is_streaming=st.booleans())
def test_any_text_and_model_name_survive_events_the_transcript_and_the_body(
    loop, texts, model, is_chat, is_streaming
):
    body = (BODY if is_chat else {"prompt": "a"}) | {"model": model, "stream": is_streaming}
    generation = RecordedGeneration(body, endpoint="chat" if is_chat else "completions", loop=loop)
    answer = Answer(generation, MESSAGE_TRAITS)
    for text in texts:
        answer.add_text("content", text, 1)
    prefix = decode_transcript(b"".join(entries for _, entries in generation.outputs))
    assert "".join(texts).startswith(prefix.content)
    answer.finish(Ending("stop", len(texts)))
    if is_streaming:
        assert prefix.content == assemble_message(generation.events).get("content", "")
        replies, text = generation.events + generation.marker, generation.text
    else:
        replies = [json.loads(generation.end)]
        choice = replies[0]["choices"][0]
        text = choice["message"]["content"] if is_chat else choice["text"]
    assert (text, {reply["model"] for reply in replies}) == ("".join(texts), {model})


async def test_tokens_of_one_flush_share_one_event():
    generation = BatchedGeneration(BODY)
    answer = Answer(generation, MESSAGE_TRAITS)
    for texts in (["a"], ["b", "c\n", "d"], ["e", "f"]):
        for text in texts:
            answer.add_text("content", text, 1)
        generation.flush()
    assert [event["choices"][0]["delta"]["content"] for event in generation.events] == ["a", "bc\nd", "ef"]


async def test_reasoning_seals_the_stream_if_the_engine_cannot_continue_it():
    generation = RecordedGeneration(BODY)
    Answer(generation, EngineTraits(continues_messages=True)).add_text("reasoning", "Hm", 1)
    assert generation.is_sealed and generation.message["reasoning"] == "Hm"


def resume_with_token_ids(label):
    """Return an answer that continues `a`, which was delivered with the token IDs 7 and 8."""
    generation = RecordedGeneration(BODY)
    answer = Answer(generation, ID_TRAITS)
    for piece in (TextSegment({}, 1, [7]), TextSegment({label: "a"}, 1, [8]), TextSegment({}, 1, [9])):
        answer.add_piece(piece)
    return Answer(RecordedGeneration(BODY, generation), ID_TRAITS)


async def test_token_ids_without_text_are_not_part_of_the_prefix():
    """They may end inside a character, after which vLLM streams the prompt as content."""
    fields = resume_with_token_ids("reasoning").plan_from_token_ids([1, 2], "<think>a")
    assert fields == BODY | {"kv_transfer_params": {"prompt_token_ids": [1, 2, 7, 8]}}


async def test_token_ids_ahead_of_the_text_are_not_used():
    """vLLM's tool parser withholds a `<` whose ID it has sent."""
    content, reasoning = resume_with_token_ids("content"), resume_with_token_ids("reasoning")
    assert [answer.plan_from_token_ids([1], "a<") for answer in (content, reasoning)] == [None, None]
    assert content.plan_from_text()["messages"][-1]["content"] == "a"
    with pytest.raises(NotResumableError):
        reasoning.plan_from_text()


async def test_engine_that_ignores_the_token_ids_is_detected_before_any_output():
    answer = resume_with_token_ids("content")
    answer.plan_from_token_ids([1, 2], "a")
    with pytest.raises(NotResumableError, match="did not confirm"):
        answer.add_text("content", "a", 1)
    with pytest.raises(NotResumableError, match="ignored"):
        answer.record_prompt(2, None)


async def test_reasoning_that_continues_as_content_without_a_closing_token_is_detected():
    mislabelled, closed = resume_with_token_ids("reasoning"), resume_with_token_ids("reasoning")
    for answer in (mislabelled, closed):
        answer.plan_from_token_ids([1, 2], "a")
        answer.record_prompt(4, None)
    closed.add_piece(TextSegment({}, 1, [3]))
    closed.add_text("content", "b", 1)
    with pytest.raises(NotResumableError, match="as content"):
        mislabelled.add_text("content", "b", 1)


@pytest.mark.parametrize("keeps_whitespace", [True, False])
@pytest.mark.parametrize(("text", "max_lag"), [("word ", 0), ("a line\n", 0), ("}\n", 1)])
async def test_visible_text_waits_for_at_most_one_event(text, max_lag, keeps_whitespace):
    """Some servers end every event with a space or a newline."""
    generation = RecordedGeneration(BODY | {"stop": ["##!"] if max_lag else ["\n\n###", "##!"]})
    answer = Answer(
        generation, EngineTraits(continues_messages=True, keeps_trailing_whitespace=keeps_whitespace)
    )
    for count in range(1, 6):
        answer.add_text("content", text, 1)
        assert generation.text.count(text.strip()) >= count - max_lag
        assert keeps_whitespace or generation.text == generation.text.rstrip()
    answer.finish(Ending("stop", 5))
    assert generation.text == text * 5


@pytest.mark.parametrize("token", ["#", "}\n"])
async def test_token_that_may_begin_a_stop_string_waits_exactly_until_that_is_ruled_out(token):
    generation = RecordedGeneration(BODY | {"stop": ["\n\n###", "##!"]})
    answer = Answer(generation, EngineTraits(continues_messages=True, keeps_trailing_whitespace=True))
    for text, expected_text in [("a", "a"), *[(token, "a")] * 3, ("b", f"a{token * 3}b")]:
        answer.add_text("content", text, 1)
        assert generation.text == expected_text


@pytest.mark.parametrize(
    ("texts", "stop_reason", "stop_token_id", "expected_text"),
    [(["a", "bE", "N", "D"], "END", None, "ab"), (["a", "EN", "x<eos>"], None, 2, "aENx")],
)
async def test_stop_text_that_only_the_agent_asked_for_is_removed(
    texts, stop_reason, stop_token_id, expected_text
):
    generation = RecordedGeneration(BODY | {"stop": "END"})
    relay = StreamRelay(Answer(generation, ID_TRAITS), ID_TRAITS, generation.record_activity)
    events = [build_event({"content": text}) for text in texts]
    for index, event in enumerate(events):
        event["choices"][0]["token_ids"] = [index]
    events[-1]["choices"][0].update(finish_reason="stop", stop_reason=stop_reason)
    for event in events:
        relay.handle_payload(format_events([event]).removeprefix(b"data: "))
    assert relay.options["include_stop_str_in_output"] and relay.get_stop_token_id() == stop_token_id
    relay.finish_answer("<eos>")
    assert generation.text == expected_text


@pytest.mark.parametrize(
    ("text", "token_text", "expected_text"), [("a<|im_end", "<|im_end|>", "a"), ("a<end", "end", "a<")]
)
async def test_stop_string_inside_the_end_of_turn_token_leaves_none_of_that_token(
    text, token_text, expected_text
):
    generation = RecordedGeneration(BODY | {"stop": "end"})
    relay = StreamRelay(Answer(generation, ID_TRAITS), ID_TRAITS, generation.record_activity)
    event = build_event({"content": text}, "stop")
    event["choices"][0].update(token_ids=[2], stop_reason="end")
    relay.handle_payload(json.dumps(event).encode())
    relay.finish_answer(token_text if relay.get_stop_token_id() == 2 else "")
    assert generation.text == expected_text


@pytest.mark.parametrize(
    ("delta", "stop", "token_text"),
    [
        ({"tool_calls": [{"index": 0, "function": {"name": "f", "arguments": "{}"}}]}, "}\n", "\n"),
        ({"content": "a."}, ".<", "<|im_end|>"),
    ],
)
async def test_stop_string_that_matched_in_markup_removes_no_output(delta, stop, token_text):
    generation = RecordedGeneration(BODY | {"stop": stop})
    relay = StreamRelay(Answer(generation, ID_TRAITS), ID_TRAITS, generation.record_activity)
    events = [build_event(delta), build_event({}, "stop")]
    events[1]["choices"][0].update(token_ids=[2], stop_reason=stop)
    for event in events:
        relay.handle_payload(json.dumps(event).encode())
    relay.finish_answer(token_text if relay.get_stop_token_id() == 2 else "")
    assert generation.message == {"role": "assistant", **assemble_message(events)}
