"""After a cut, the engine samples as it would have without one, or the stream ends with an error."""

from dataclasses import replace

import pytest

from spotmesh.agent.answer import sampling
from tests.agent.http_engine.fidelity import (
    assemble_answer,
    build_body,
    check_answer,
    check_every_cut,
    decode_answer,
    get_early_bytes,
    open_server,
    run_attempts,
)

SAMPLES = ["So it is it", "Another sample", "A third one"]
RANDOM_SEED = 2**32 - 1
OPENAI_DEFAULTS = {"sampling_defaults": "openai", "preferred_sampling_params": None}


@pytest.mark.parametrize(
    ("endpoint", "options", "fields"),
    [
        ("chat", {}, {"frequency_penalty": 0.5}),
        ("chat", {"accepts_token_ids": False}, {"frequency_penalty": 0.5}),
        ("chat", {"group_sizes": [3]}, {"frequency_penalty": -1, "stream": False}),
        ("completions", {}, {"frequency_penalty": 0.5, "logit_bias": {"9999": 5}}),
        ("chat", {"default_penalties": {"frequency_penalty": 0.5}}, {}),
        ("chat", {"default_penalties": {"presence_penalty": 1}}, {"presence_penalty": 0}),
        ("chat", {}, {"thinking_token_budget": 500, "temperature": 0}),
        ("chat", {}, {"frequency_penalty": 1, "seed": 1}),
        ("chat", {"default_repetition_penalty": 1.05}, {}),
        ("chat", {"default_repetition_penalty": 1.05}, {"frequency_penalty": 1, "repetition_penalty": 1}),
        ("chat", {"is_sglang": True}, {"repetition_penalty": 1}),
        ("chat", {"is_sglang": True}, {}),
        ("chat", {"is_sglang": True, "accepts_logit_bias": False, "server_info": OPENAI_DEFAULTS}, {}),
        ("chat", {"is_sglang": True, "default_repetition_penalty": 1.05}, {"repetition_penalty": 1}),
        ("completions", {"is_sglang": True, "default_repetition_penalty": 1.05}, {}),
    ],
)
async def test_continuation_keeps_the_samplers_state_without_a_replay(endpoint, options, fields):
    body = build_body(endpoint, **fields)
    reasoning = "<think>" + " a" * 200 + "\n</think>" if "thinking_token_budget" in fields else ""
    async with open_server(is_vllm=True, script=reasoning or " a b" * 100, **options) as (server, engine):
        server.cut_counts = [count // server.group_sizes[0] for count in (100, 90)]
        generation = await run_attempts(engine, endpoint, body)
        check_answer(server, endpoint, body, generation)
    assert len(generation.token_times) < 20


def test_frequency_penalty_adds_to_the_clients_bias():
    fields = sampling.add_frequency_bias({"logit_bias": {"1": 5, "3": -100}}, 0.5, [1, 2, 1])
    assert fields["logit_bias"] == {"1": 4, "2": -0.5, "3": -100}


LOST_STATES = [
    ({}, {"presence_penalty": 1}),
    ({"default_penalties": {"presence_penalty": 1}}, {}),
    ({}, {"frequency_penalty": 1, "repetition_penalty": 1.2}),
    ({"default_repetition_penalty": 1.01}, {"frequency_penalty": 1}),
    ({"default_repetition_penalty": 0.99}, {"frequency_penalty": 1}),
    ({"is_sglang": True}, {"repetition_penalty": 1.2}),
    ({}, {"bad_words": ["it was"]}),
]
REJECTED_BIAS = ({"accepts_logit_bias": False}, {"frequency_penalty": 1})


@pytest.mark.parametrize("endpoint", ["chat", "completions"])
@pytest.mark.parametrize(("options", "fields"), LOST_STATES)
async def test_sampled_stream_whose_state_would_be_lost_is_sealed(endpoint, options, fields):
    async with open_server(is_vllm=True, script="So it is", **options) as (server, engine):
        server.cut_counts = [2]
        generation = await run_attempts(engine, endpoint, build_body(endpoint, **fields))
    assert (generation.is_sealed, generation.outcome.result()) == (True, "engine_failure")


@pytest.mark.parametrize("name", sampling.PENALTY_FIELDS)
async def test_response_with_a_penalty_is_sealed(name):
    async with open_server(is_vllm=True, script="So it is") as (_, engine):
        assert not (await run_attempts(engine, "responses", build_body("responses"))).is_sealed
        assert (await run_attempts(engine, "responses", build_body("responses", **{name: 1}))).is_sealed


@pytest.mark.parametrize("repeatable_fields", [{"seed": 1}, {"temperature": 0}, {"stream": False}])
@pytest.mark.parametrize(("options", "fields"), [*LOST_STATES, REJECTED_BIAS])
async def test_answer_whose_state_would_be_lost_is_generated_again(options, fields, repeatable_fields):
    async with open_server(is_vllm=True, script="So it is", **options) as (server, engine):
        await check_every_cut(server, engine, "chat", build_body("chat", **fields, **repeatable_fields))


@pytest.mark.parametrize("fields", [{"presence_penalty": 1}, {"frequency_penalty": 1}])
async def test_replay_that_differs_is_an_error_if_a_continuation_would_lose_state(fields, monkeypatch):
    monkeypatch.setattr(sampling, "MAX_BIASED_TOKENS", 1)
    body = build_body("chat", temperature=0, **fields)
    async with open_server(is_vllm=True, sampled_scripts=SAMPLES) as (server, engine):
        server.cut_counts = [2]
        cut = await run_attempts(engine, "chat", body, 1)
        server.sampled_scripts = SAMPLES[1:]
        resumed = await run_attempts(engine, "chat", body, after=cut)
    assert (resumed.outcome.result(), get_early_bytes(resumed)) == ("not_resumable", get_early_bytes(cut))


@pytest.mark.xfail(reason="known-29", strict=True, raises=AssertionError)
async def test_sampled_stream_with_a_presence_penalty_resumes():
    async with open_server(is_vllm=True, script="So it is") as (server, engine):
        await check_every_cut(server, engine, "chat", build_body("chat", presence_penalty=1, temperature=1))


async def test_default_repetition_penalty_that_counts_only_output_does_not_start_again():
    options = {"is_sglang": True, "default_repetition_penalty": 1.05}
    async with open_server(is_vllm=True, script="So it is", **options) as (server, engine):
        await check_every_cut(server, engine, "chat", build_body("chat", seed=1))


@pytest.mark.parametrize("endpoint", ["chat", "messages", "responses"])
@pytest.mark.parametrize("penalty", [0.99, 1, 1.01])
async def test_sampled_stream_is_sealed_if_a_default_penalty_counts_only_output(endpoint, penalty):
    options = {"is_sglang": True, "default_repetition_penalty": penalty}
    async with open_server(is_vllm=True, script="So it is", **options) as (_, engine):
        assert (await run_attempts(engine, endpoint, build_body(endpoint))).is_sealed == (penalty != 1)


@pytest.mark.parametrize("endpoint", ["chat", "messages"])
async def test_default_penalty_is_assumed_if_the_server_refuses_the_probe(endpoint):
    options = {"is_sglang": True, "default_repetition_penalty": 1.05, "accepts_logit_bias": False}
    async with open_server(is_vllm=True, script="So it is", **options) as (server, engine):
        assert (await run_attempts(engine, endpoint, build_body(endpoint))).is_sealed
        await check_every_cut(server, engine, endpoint, build_body(endpoint, temperature=0))


@pytest.mark.xfail(reason="answers-3", strict=True, raises=AssertionError)
async def test_deterministic_stream_with_a_presence_penalty_resumes_without_a_replay():
    async with open_server(is_vllm=True, script=" a" * 200) as (server, engine):
        server.cut_counts = [190]
        generation = await run_attempts(engine, "chat", build_body("chat", presence_penalty=1, seed=1))
    assert len(generation.token_times) < 20


@pytest.mark.parametrize("endpoint", ["chat", "completions", "messages"])
async def test_sampled_answer_that_spells_a_special_token_resumes(endpoint):
    scripts = [f"{word} (<|file|>) and so much more" for word in ("One", "Two", "Three")]
    body = build_body(endpoint)
    async with open_server(is_vllm=False, sampled_scripts=scripts, default_seed=RANDOM_SEED) as (
        server,
        engine,
    ):
        server.cut_counts = [12]
        generation = await run_attempts(engine, endpoint, body)
    output = assemble_answer(endpoint, decode_answer(generation))[0]
    assert (output[0][2] if endpoint == "messages" else output["content"]) in scripts
    assert b"file" in generation.request.transcript and "file" not in str(server.requests)


@pytest.mark.xfail(reason="answers-4", raises=AssertionError, strict=True)
async def test_sampled_answer_that_spells_a_special_token_resumes_although_its_replay_differs():
    body, options = build_body("chat"), {"script": "One (<|file|>) and so much more"}
    async with open_server(is_vllm=False, default_seed=RANDOM_SEED, **options) as (server, engine):
        server.cut_counts = [12]
        cut = await run_attempts(engine, "chat", body, 1)
        server.script = "Another sample"
        resumed = await run_attempts(engine, "chat", body, after=cut)
    assert resumed.outcome.result() != "not_resumable"


@pytest.mark.parametrize(("default_seed", "fields"), [(42, {}), (RANDOM_SEED, {"seed": 7})])
async def test_seed_of_the_server_or_of_the_client_stays(default_seed, fields):
    async with open_server(is_vllm=False, script="a", default_seed=default_seed) as (server, engine):
        await run_attempts(engine, "chat", build_body("chat", **fields))
    assert server.requests[0].get("seed") == fields.get("seed")


async def test_replayed_prefix_is_progress_but_no_output():
    body = build_body("chat", presence_penalty=1, seed=1)
    async with open_server(is_vllm=True, script=" a" * 20) as (server, engine):
        server.cut_counts = [18]
        generation = await run_attempts(engine, "chat", body)
    assert (len(generation.token_times), len(generation.output_times)) == (21, 2)


@pytest.mark.parametrize(
    ("endpoint", "default_seed", "fields"),
    [
        ("chat", RANDOM_SEED, {}),
        ("chat", 42, {}),
        ("messages", RANDOM_SEED, {}),
        ("messages", 42, {}),
        ("completions", None, {"seed": 7}),
        ("responses", None, {"seed": 7}),
    ],
)
async def test_each_continuation_draws_other_random_numbers(endpoint, default_seed, fields):
    async with open_server(is_vllm=False, script=" a" * 20, default_seed=default_seed) as (server, engine):
        engine.traits, server.cut_counts = replace(engine.traits, has_timings=bool(default_seed)), [6, 6]
        body = build_body(endpoint, **fields)
        check_answer(server, endpoint, body, await run_attempts(engine, endpoint, body))
    assert len({request.get("seed", default_seed) for request in server.requests}) == 3


@pytest.mark.parametrize("fields", [{}, {"presence_penalty": 1, "seed": 1}, {"frequency_penalty": 1}])
async def test_stream_whose_resume_may_fail_is_pinned(fields):
    async with open_server(is_vllm=True, script="So it is") as (_, engine):
        generation = await run_attempts(engine, "chat", build_body("chat", **fields))
    assert (generation.is_pinned, generation.is_sealed) == (bool(fields), False)


@pytest.mark.parametrize("endpoint", ["chat", "messages", "responses"])
async def test_default_penalty_that_is_too_small_for_the_probe_changes_no_continuation(endpoint):
    options = {"is_vllm": True, "is_sglang": True, "default_repetition_penalty": 1.0001}
    async with open_server(script="So it is and was", **options) as (server, engine):
        assert not engine.traits.has_repetition_penalty
        await check_every_cut(server, engine, endpoint, build_body(endpoint, temperature=1))
