"""A stream ends as the whole reply to the same request does, and neither reports a cut call as a call."""

import contextlib
import json
import random

import pytest

from tests.agent.http_engine.fidelity import assemble_answer, build_body, decode_answer, run_attempts
from tests.agent.http_engine.harness import attach_engine
from tests.support.parsing_server import ParsingServer, parse_output

TOOLS = [{"type": "function", "function": {"name": "run"}}]
ARGUMENTS = [{"cmd": "ls now"}, {"glob": "a b", "keep": "c END d"}, {}]
REQUEST_KINDS = {
    "chat": ("chat", {}),
    "relayed chat": ("chat", {"logprobs": True}),
    "completions": ("completions", {}),
    "messages": ("messages", {}),
    "responses": ("responses", {}),
}
CASE_COUNT = 120


class CallReportingServer(ParsingServer):
    """It reports `tool_calls` for any answer with the start of a call.

    With is_vllm it does so at the token limit too, and closes the arguments in a whole reply.
    """

    def create_answer(self, path, fields):
        answer = super().create_answer(path, fields)
        _, content, calls = parse_output(self._last_text)
        if not (self.is_vllm and "<call>" in self._last_text and path == "/v1/chat/completions"):
            return answer
        choice = (answer[-3] if fields.get("stream") else answer)["choices"][0]
        choice["finish_reason"] = "tool_calls" if calls else choice["finish_reason"]
        if not fields.get("stream"):
            functions = [{"name": name, "arguments": close_arguments(text)} for name, text in calls]
            choice["message"] |= {
                "content": content,
                "tool_calls": [{"function": each} for each in functions],
            }
        return answer


def close_arguments(text):
    with contextlib.suppress(ValueError):
        return json.dumps(json.loads(text))
    return "{}"


@contextlib.asynccontextmanager
async def open_reporting_server(**options):
    server = CallReportingServer(**options)
    async with server.serve() as url, attach_engine(url) as engine:
        yield server, engine


async def fetch_ending(engine, endpoint, body):
    """Return the text, the arguments of each call, and the reason."""
    answer = decode_answer(await run_attempts(engine, endpoint, body))
    output, reason, _ = assemble_answer(endpoint, answer)
    if isinstance(output, dict):
        calls = output.pop("tool_calls", ())
        return output.get("content", ""), [call["arguments"] for call in calls], reason
    text = "".join(value for kind, _, value in output if kind in ("text", "message"))
    arguments = [value if isinstance(value, str) else json.dumps(value) for _, name, value in output if name]
    return text, arguments, reason


def create_case(rng, server):
    """Set the server's script. Return its arguments, and the request's limit and stop strings."""
    arguments = list(map(json.dumps, rng.choices(ARGUMENTS, k=rng.randrange(3))))
    server.script = rng.choice(["", "<think>Hm so\n</think>"]) + "So it is!"
    server.script += "".join(f"<call>run {text}</call>" for text in arguments)
    server.group_sizes = rng.choice([[1], [3, 1, 5]])
    if rng.random() < 0.5:
        return arguments, rng.randint(2, len(server.encode_text(server.script)) + 2), None
    stops = rng.sample(["END", "keep", "cmd", '{"', "now", "}", " is", "absent"], rng.randint(1, 2))
    return arguments, None, stops


@pytest.mark.parametrize("kind", REQUEST_KINDS)
@pytest.mark.parametrize("is_vllm", [True, False])
async def test_stream_ends_as_the_whole_reply_and_only_whole_calls_are_reported(is_vllm, kind):
    endpoint, fields = REQUEST_KINDS[kind]
    async with open_reporting_server(is_vllm=is_vllm) as (server, engine):
        for seed in range(CASE_COUNT):
            expected_arguments, limit, stops = create_case(random.Random(seed), server)
            body = build_body(endpoint, limit=limit, stop=stops, tools=TOOLS, **fields)
            body |= {"stop": stops} if endpoint == "responses" else {}
            streamed, whole = [
                await fetch_ending(engine, endpoint, body | {"stream": each}) for each in (True, False)
            ]
            description = f"{seed=} {server.script=} {limit=} {stops=}"
            is_whole = limit is None and not any(stop in server.script for stop in stops or ())
            for _, arguments, reason in (streamed, whole):
                if reason in ("tool_calls", "tool_use", "completed"):
                    assert arguments == expected_arguments[: len(arguments)], description
                if is_whole and expected_arguments and endpoint != "completions":
                    assert reason in ("tool_calls", "tool_use", "completed"), description
                    assert arguments == expected_arguments, description
            assert (streamed[0], streamed[2]) == (whole[0], whole[2]), description


@pytest.mark.parametrize("stream", [True, False])
@pytest.mark.parametrize(("extra_count", "expected_reason"), [(0, "length"), (1, "tool_calls")])
async def test_call_is_whole_if_the_last_permitted_token_ends_the_turn(stream, extra_count, expected_reason):
    async with open_reporting_server(is_vllm=True, script="So<call>run {}</call>") as (server, engine):
        limit = len(server.encode_text(server.script)) + extra_count
        body = build_body("chat", limit=limit, stream=stream, tools=TOOLS)
        assert (await fetch_ending(engine, "chat", body))[2] == expected_reason


@pytest.mark.parametrize("stream", [True, False])
async def test_call_that_fills_the_context_is_truncated(stream):
    options = {"script": '<call>run {"a": "' + "b " * 300 + '"}</call>', "max_model_len": 200}
    async with open_reporting_server(is_vllm=True, **options) as (_, engine):
        body = build_body("messages", stream=stream, tools=TOOLS)
        assert (await fetch_ending(engine, "messages", body))[2] == "max_tokens"


async def test_call_that_a_stop_string_cuts_after_a_resume_ends_with_that_string():
    script = 'So it is<call>run {"keep": "c END d"}</call>'
    async with open_reporting_server(is_vllm=False, script=script) as (server, engine):
        server.cut_counts = [4]
        generation = await run_attempts(engine, "messages", build_body("messages", stop=["END"], tools=TOOLS))
    assert decode_answer(generation)[-2]["delta"] == {"stop_reason": "stop_sequence", "stop_sequence": "END"}


@pytest.mark.parametrize("stream", [True, False])
@pytest.mark.parametrize("arguments", ['{"a": 1}}', "[1]"])
async def test_message_with_arguments_that_are_not_an_object_is_an_error(stream, arguments):
    async with open_reporting_server(is_vllm=False, script=f"So<call>run {arguments}</call>") as (_, engine):
        generation = await run_attempts(
            engine, "messages", build_body("messages", stream=stream, tools=TOOLS)
        )
    status, reply = generation.outcome.result()
    assert status == 502 and "not a JSON object" in reply["error"]["message"]


async def test_message_with_invalid_arguments_is_not_generated_again_without_the_default_limit():
    server = CallReportingServer(is_vllm=False, script="So it is<call>run [1]</call>")
    async with server.serve() as url, attach_engine(url, max_tokens=50) as engine:
        server.requests.clear()
        generation = await run_attempts(engine, "messages", build_body("messages", tools=TOOLS))
    assert (generation.outcome.result()[0], len(server.requests)) == (502, 1)
