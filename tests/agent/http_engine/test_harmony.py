"""On vLLM, the parser of a Harmony (gpt-oss) answer starts in a header, whatever the prompt ends in."""

import pytest

from tests.agent.http_engine.fidelity import build_body, check_answer, run_attempts
from tests.agent.http_engine.harness import attach_engine
from tests.support.parsing_server import ParsingServer


class HarmonyServer(ParsingServer):
    """It ignores continue_final_message. An answer that never leaves its header ends as raw content."""

    def _create_events(self, fields):
        events = super()._create_events(fields | {"continue_final_message": False})
        if "kv_transfer_params" in fields:
            choices = [choice for event in events for choice in event["choices"]]
            for choice in choices:
                choice["delta"] = {}
            choices[-1]["delta"] = {"content": self._last_text}
        return events


@pytest.mark.parametrize("header", ["<think>", "<think></think>"], ids=["analysis", "final"])
async def test_answer_is_never_continued_from_its_token_ids(header):
    server = HarmonyServer(is_vllm=True, filler=header + " and so on" * 10, script="<think>a b\n</think>So")
    body = build_body("chat")
    async with server.serve() as url, attach_engine(url) as engine:
        check_answer(server, "chat", body, await run_attempts(engine, "chat", body))
        server.cut_counts = [3]
        generation = await run_attempts(engine, "chat", body)
    assert (generation.is_sealed, generation.outcome.result()) == (True, "engine_failure")


async def test_other_answer_that_begins_with_hidden_tokens_is_continued_from_its_token_ids():
    server = ParsingServer(is_vllm=True, filler="<think></think>" + " and so on" * 10)
    async with server.serve() as url, attach_engine(url) as engine:
        assert engine.traits.continues_token_ids
