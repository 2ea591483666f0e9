"""Compares the answer that a client assembles with the one that a ParsingServer gives directly."""

import contextlib
import json

from tests.agent.http_engine.harness import attach_engine
from tests.support.parsing_server import QUESTION, ParsingServer
from tests.support.recorded_generation import RecordedGeneration, assemble_message

PATHS = {
    "chat": "/v1/chat/completions",
    "completions": "/v1/completions",
    "messages": "/v1/messages",
    "responses": "/v1/responses",
}
MESSAGES = [{"role": "user", "content": QUESTION}]


@contextlib.asynccontextmanager
async def open_server(*, engine_options=None, **options):
    server = ParsingServer(**options)
    async with server.serve() as url, attach_engine(url, **(engine_options or {})) as engine:
        server.requests.clear()
        yield server, engine


def build_body(endpoint, *, limit=None, stop=None, stream=True, **fields):
    body = {
        "chat": {"messages": MESSAGES, "max_tokens": limit, "stop": stop},
        "completions": {"prompt": QUESTION, "max_tokens": limit or 500, "stop": stop},
        "messages": {"messages": MESSAGES, "max_tokens": limit, "stop_sequences": stop},
        "responses": {"input": MESSAGES, "max_output_tokens": limit},
    }[endpoint]
    if endpoint == "messages" and "tools" in fields:
        fields["tools"] = [{"name": "run", "input_schema": {"type": "object"}}]
    return body | {"model": "coder", "stream": stream, "stream_options": {"include_usage": True}} | fields


async def run_attempts(engine, endpoint, body, max_count=4, after=None):
    """Resume after each failure of the engine, as a router does. Return the last generation."""
    generation = after
    for _ in range(max_count):
        generation = RecordedGeneration(body, generation, endpoint=endpoint, is_streaming=body["stream"])
        engine.start(generation)
        if await generation.outcome != "engine_failure" or generation.is_sealed:
            break
    return generation


def get_early_bytes(generation):
    return b"".join(events for events, _ in generation.outputs)


def decode_answer(generation):
    assert generation.outcome.result() == "finished", generation.outcome.result()
    if not generation.request.is_streaming:
        return json.loads(generation.end)
    lines = (get_early_bytes(generation) + generation.end).splitlines()
    return [json.loads(line[6:]) for line in lines if line.startswith(b"data: {")]


def assemble_answer(endpoint, answer):
    """Return the output, the reason for its end and the usage, given events or a whole reply."""
    assemble = {"messages": assemble_blocks, "responses": assemble_response}.get(endpoint, assemble_choice)
    return assemble(answer)


def assemble_choice(answer):
    events = [event for event in answer if event != "[DONE]"] if isinstance(answer, list) else [answer]
    choice = [choice for event in events for choice in event["choices"]][-1]
    if message := choice.get("message"):
        calls = [call | {"index": index} for index, call in enumerate(message.get("tool_calls", ()))]
        choice["delta"] = message | {"tool_calls": calls}
    usage = events[-1]["usage"]
    message = {name: value for name, value in assemble_message(events).items() if name != "role"}
    return message, choice["finish_reason"], (usage["prompt_tokens"], usage["completion_tokens"])


def assemble_blocks(answer):
    if isinstance(answer, dict):
        blocks = [
            (each["type"], each.get("name"), each.get(each["type"], each.get("input")))
            for each in answer["content"]
        ]
        return (
            blocks,
            answer["stop_reason"],
            (answer["usage"]["input_tokens"], answer["usage"]["output_tokens"]),
        )
    blocks = []
    for event in answer:
        if event["type"] == "content_block_start":
            assert event["index"] == len(blocks)
            blocks.append([event["content_block"]["type"], event["content_block"].get("name"), ""])
        elif event["type"] == "content_block_delta":
            blocks[event["index"]][2] += "".join(
                text for name, text in event["delta"].items() if name != "type"
            )
    usage = answer[0]["message"]["usage"] | answer[-2]["usage"]
    return blocks, answer[-2]["delta"]["stop_reason"], (usage["input_tokens"], usage["output_tokens"])


def assemble_response(answer):
    response = answer if isinstance(answer, dict) else answer[-1]["response"]
    items = [
        (
            item["type"],
            item.get("name"),
            item["arguments"] if item.get("name") else item["content"][0]["text"],
        )
        for item in response["output"]
    ]
    for index, (_, _, text) in enumerate(items) if isinstance(answer, list) else ():
        assert text == "".join(
            event.get("delta", "") for event in answer if event.get("output_index") == index
        )
    return items, response["status"], (response["usage"]["input_tokens"], response["usage"]["output_tokens"])


def check_answer(server, endpoint, body, generation):
    output, reason, usage = assemble_answer(endpoint, server.create_answer(PATHS[endpoint], body))
    if not server.is_vllm and usage[1] == body.get("max_output_tokens"):
        reason = "incomplete"
    answer = assemble_answer(endpoint, decode_answer(generation))
    assert answer == (output, reason, usage), f"{answer} is not {output, reason, usage}"


async def check_every_cut(server, engine, endpoint, body):
    for ends_with_text in [True] if server.is_vllm else [True, False]:
        server.ends_with_text = ends_with_text
        for cut_count in range(len(server.encode_text(server.script)) + 12):
            server.cut_counts = [cut_count]
            check_answer(server, endpoint, body, await run_attempts(engine, endpoint, body))
