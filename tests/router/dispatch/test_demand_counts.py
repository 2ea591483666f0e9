"""Which prompts a worker reports as demand."""

from unittest.mock import patch

import pytest

from spotmesh.protocol.openai import ApiError
from spotmesh.router.telemetry.counters import Counters
from tests.support.data_plane import format_request, start_data_plane, wait_until
from tests.support.scripted_engine import ScriptedEngine

PROMPT_TOKEN_COUNT = 10_000
BODY = {"prompt": "word" * PROMPT_TOKEN_COUNT, "stream": True}
ENGINE_ERROR = ApiError(400, "context_length_exceeded", "The prompt is too long.").encode()


def write_answer(generation):
    generation.answer.record_prompt(PROMPT_TOKEN_COUNT, 0)
    generation.add_text("a")
    generation.finish()


@pytest.fixture(autouse=True)
def keep_counters():
    with patch.object(Counters, "clear"):
        yield


@pytest.mark.parametrize(
    ("script", "fields", "expected_status", "is_counted"),
    [
        (write_answer, {}, b"200", True),
        (write_answer, {"service_tier": "flex"}, b"200", False),
        (lambda generation: generation.cut("rejected"), {}, b"429", True),
        (lambda generation: generation.respond(400, ENGINE_ERROR), {}, b"400", False),
    ],
)
async def test_prompt_counts_once_unless_the_engine_rejects_it(
    tmp_path, script, fields, expected_status, is_counted
):
    async with start_data_plane(tmp_path, engines=[ScriptedEngine(script)]) as plane:
        assert (await plane.exchange(format_request(BODY | fields))).split()[1] == expected_status
        totals = plane.worker.dispatcher.counters.totals
        assert round(totals["prompt_tokens"] / PROMPT_TOKEN_COUNT) == is_counted
        assert bool(totals["engine_prompt_tokens"]) == (is_counted and expected_status == b"200")


async def test_prompt_counts_before_its_answer_ends_and_when_it_is_refused(tmp_path):
    engine = ScriptedEngine(lambda generation: generation.add_text("a"))
    async with start_data_plane(tmp_path, engines=[engine]) as plane:
        dispatcher = plane.worker.dispatcher
        stream = await plane.open_stream(BODY["prompt"])
        await anext(stream)
        assert round(dispatcher.counters.totals["prompt_tokens"] / PROMPT_TOKEN_COUNT) == 1
        await stream.close()
        plane.replicas[0].kill()
        await wait_until(lambda: not dispatcher.balancer.links)
        assert b"no_replicas" in await plane.exchange(format_request(BODY))
        assert round(dispatcher.counters.totals["prompt_tokens"] / PROMPT_TOKEN_COUNT) == 2


@pytest.mark.parametrize("headers", ["", "Idempotency-Key: a\r\n"])
async def test_refusal_names_the_body_of_a_request_without_an_id(tmp_path, headers):
    async with start_data_plane(
        tmp_path, engines=[ScriptedEngine(lambda item: item.cut("rejected"))]
    ) as plane:
        assert (await plane.exchange(format_request(BODY, headers=headers))).split()[1] == b"429"
        events = plane.worker.dispatcher.counters.body_events
        assert events == ([] if headers else [events[0], ~events[0]])
