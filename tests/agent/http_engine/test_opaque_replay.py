"""A stream that passes through is replayed, by an engine that groups its tokens into other events."""

import collections
import itertools
import random

import pytest

from tests.agent.http_engine.fidelity import (
    build_body,
    decode_answer,
    get_early_bytes,
    open_server,
    run_attempts,
)
from tests.agent.http_engine.harness import attach_engine
from tests.support.parsing_server import QUESTION, ParsingServer

SCRIPT = "<think>So a<b</think>it is, and was"


class ChoiceServer(ParsingServer):
    """It honours n and logprobs. Each reply has its own grouping, order of choices and log probabilities."""

    def _create_events(self, fields):
        if QUESTION not in str(fields):
            return super()._create_events(fields)
        queues = []
        for index in range(fields.get("n", 1)):
            self.group_sizes = self.random.choices([1, 1, 2, 3], k=5)
            *events, usage = super()._create_events(fields | {"return_token_ids": True})
            for event in events:
                (choice,) = event["choices"]
                tokens = [self.decode_ids([each]) for each in choice["token_ids"]]
                values = [-self.random.random() for _ in tokens]
                choice["index"] = index
                if fields.get("logprobs") and "delta" in choice:
                    pairs = zip(tokens, values, strict=True)
                    choice["logprobs"] = {
                        "content": [{"token": each, "logprob": value} for each, value in pairs]
                    }
                elif fields.get("logprobs"):
                    choice["logprobs"] = {"tokens": tokens, "token_logprobs": values}
                if not fields.get("return_token_ids"):
                    choice["token_ids"] = event["prompt_token_ids"] = None
            if "delta" in choice:
                events.insert(
                    0, {"choices": [{"index": index, "delta": {"role": "assistant", "content": ""}}]}
                )
            queues += [iter(events)] * len(events)
        self.random.shuffle(queues)
        return [*map(next, queues), usage]


def assemble_choices(events):
    """Return all that a client accumulates, except the values of the log probabilities."""
    parts = collections.defaultdict(list)
    for event in events:
        parts["prompt_token_ids"] += event.get("prompt_token_ids") or ()
        for choice in event["choices"]:
            index, logprobs = choice["index"], choice.get("logprobs") or {}
            for name, text in (choice.get("delta") or {"text": choice.get("text", "")}).items():
                parts[index, name] += text or ""
            parts[index, "tokens"] += [each["token"] for each in logprobs.get("content", ())]
            parts[index, "tokens"] += logprobs.get("tokens", ())
            parts[index, "values"] += [None for _ in logprobs.get("token_logprobs", ())]
            parts[index, "token_ids"] += choice.get("token_ids") or ()
            parts[index, "finish_reason"] += choice.get("finish_reason") or ""
    return {key: items for key, items in parts.items() if items}, events[-1]["usage"]["completion_tokens"]


@pytest.mark.parametrize("endpoint", ["chat", "completions"])
@pytest.mark.parametrize(
    "fields",
    [{"n": 3}, {"logprobs": True}, {"return_token_ids": True}, {"n": 2, "logprobs": True, "limit": 6}],
)
async def test_replay_gives_the_uncut_text_tokens_and_usage(endpoint, fields):
    server, body = ChoiceServer(is_vllm=True, script=SCRIPT), build_body(endpoint, seed=1, **fields)
    server.random = random.Random(0)
    async with server.serve() as url, attach_engine(url) as engine:
        expected = assemble_choices(decode_answer(await run_attempts(engine, endpoint, body)))
        for server.cut_counts in map(list, itertools.product(range(16), (1, 5, 99))):
            assert assemble_choices(decode_answer(await run_attempts(engine, endpoint, body))) == expected


@pytest.mark.parametrize("other_script", ["So it was and is", "So", "So it<b is", "<think>So it is and was"])
async def test_replay_that_differs_is_an_error_and_adds_no_output(other_script):
    body = build_body("chat", temperature=0, logprobs=True)
    async with open_server(is_vllm=True, script="So it is and was") as (server, engine):
        server.cut_counts = [3]
        cut = await run_attempts(engine, "chat", body, 1)
        server.script = other_script
        resumed = await run_attempts(engine, "chat", body, after=cut)
    assert cut.is_pinned and not cut.is_sealed
    assert (resumed.outcome.result(), get_early_bytes(resumed)) == ("not_resumable", get_early_bytes(cut))


@pytest.mark.parametrize("fields", [{}, {"seed": 1, "tools": [{"type": "function"}]}])
async def test_sampled_stream_and_one_with_a_delivered_call_are_not_replayed(fields):
    body = build_body("chat", logprobs=True, **fields)
    options = {"script": 'So<call>run {"a": 1}</call>', "engine_options": {"withhold": ()}}
    async with open_server(is_vllm=True, **options) as (server, engine):
        server.cut_counts = [7]
        cut = await run_attempts(engine, "chat", body, 1)
        resumed = await run_attempts(engine, "chat", body, 1, after=cut)
    assert (resumed.outcome.result(), len(server.requests)) == ("not_resumable", 1)
