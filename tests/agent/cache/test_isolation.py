"""One API key learns nothing of another's prompts, and no client sets the engine's own controls."""

import json

import pytest
from aiohttp import web

from spotmesh.agent.answer.client_fields import decode_client_fields
from spotmesh.agent.answer.traits import EngineTraits
from spotmesh.protocol.load import Workload
from spotmesh.protocol.openai import ApiKey, parse_request
from spotmesh.router.auth.api_keys import describe_key
from spotmesh.router.balancing.affinity import ConversationKeys
from spotmesh.router.telemetry.messages import ApiKeys
from spotmesh.sim.engine import SleepingEngine
from tests.agent.http_engine.fidelity import build_body, open_server
from tests.agent.http_engine.harness import attach_engine
from tests.support.data_plane import API_KEY, MODEL, OTHER_API_KEY, create_config, start_data_plane
from tests.support.parsing_server import QUESTION, ParsingServer
from tests.support.recorded_generation import RecordedGeneration

PROMPT = "A secret prompt. " * 120
ENDPOINTS = ["chat", "completions", "messages", "responses"]


class SlotServer(ParsingServer):
    """Has llama.cpp's timings and /slots."""

    task_id = -1

    def _create_events(self, fields):
        return [event | {"timings": {}} for event in super()._create_events(fields)]

    async def _handle_request(self, request):
        if request.path == "/slots":
            return web.json_response([{"is_processing": False, "id_task": self.task_id}])
        self.task_id += request.method == "POST"
        return await super()._handle_request(request)


def create_generation(endpoint, workload, **fields):
    generation = RecordedGeneration(build_body(endpoint, **fields), endpoint=endpoint)
    generation.request.workload = workload
    return generation


async def send_request(server, engine, endpoint, workload, **fields):
    """Return the fields that reached the server."""
    engine.start(generation := create_generation(endpoint, workload, **fields))
    assert await generation.outcome == "finished"
    return [fields for fields in server.requests if QUESTION in str(fields)][-1]


async def test_keys_share_cached_prompts_only_while_they_are_in_one_group(tmp_path):
    engine = SleepingEngine(create_config(tmp_path).replica, tmp_path / "engine", 0, cache_tokens=100_000)
    async with start_data_plane(tmp_path, engines=[engine]) as plane:
        index, matches = plane.replicas[0].replica.capacity.index, []
        add_prompt = index.add_prompt
        index.add_prompt = lambda match: (matches.append(match), add_prompt(match))

        async def detect_hit(api_key, prompt):
            """Return whether the engine and the agent's prefix index have found the prompt."""
            reply = await plane.client.with_options(api_key=api_key).chat.completions.create(
                model=MODEL, messages=[{"role": "user", "content": prompt}], max_tokens=1
            )
            return reply.usage.prompt_tokens_details.cached_tokens > 0, matches[-1].matched_share > 0

        secrets = frozenset([API_KEY.encode(), OTHER_API_KEY.encode()])
        for step, is_grouped in enumerate([False, True, False]):
            grouped_keys = {secret: ApiKey(describe_key(secret).id, group_id=1) for secret in secrets}
            plane.worker._api.set_keys(ApiKeys(secrets, keys_with_options=grouped_keys if is_grouped else {}))
            assert await detect_hit(API_KEY, f"{step} {PROMPT}") == (False, False)
            assert await detect_hit(API_KEY, f"{step} {PROMPT}") == (True, True)
            assert await detect_hit(OTHER_API_KEY, f"{step} {PROMPT}") == (is_grouped, is_grouped)


def test_conversation_key_follows_the_cache_group():
    body = json.dumps({"model": MODEL, "messages": [{"role": "user", "content": PROMPT}]}).encode()
    api_keys = [ApiKey(1), ApiKey(2), ApiKey(1, group_id=7), ApiKey(2, group_id=7)]
    keys = [ConversationKeys(32).choose_key(parse_request("chat", body, MODEL, 9, each)) for each in api_keys]
    assert len(set(keys)) == 3 and keys[2] == keys[3]


@pytest.mark.parametrize("endpoint", ENDPOINTS)
async def test_client_cannot_choose_the_salt_of_another_key(endpoint):
    async with open_server(is_vllm=True, script="So it is") as (server, engine):

        async def fetch_salt(workload, **fields):
            return (await send_request(server, engine, endpoint, workload, **fields))["cache_salt"]

        salt = await fetch_salt(Workload(9, api_key_id=1))
        assert await fetch_salt(Workload(9, "warm", cache_group_id=1)) == salt
        other_salts = [
            await fetch_salt(Workload(9, api_key_id=2)),
            await fetch_salt(Workload(9, api_key_id=2), cache_salt=salt),
            await fetch_salt(Workload(9, api_key_id=1), cache_salt="user"),
            await fetch_salt(Workload(9, "warm")),
        ]
    assert len({salt, *other_salts}) == 5


@pytest.mark.parametrize("endpoint", ENDPOINTS)
async def test_server_that_ignores_the_salt_reuses_no_prompt_after_a_second_group(endpoint):
    server = SlotServer(is_vllm=False, script="So it is")
    async with server.serve() as url:
        async with attach_engine(url) as engine:
            requests = [
                await send_request(
                    server, engine, endpoint, Workload(9, api_key_id=key_id), cache_prompt=True
                )
                for key_id in (1, 1, 2, 1)
            ]
        async with attach_engine(url) as restarted_engine:
            requests.append(await send_request(server, restarted_engine, endpoint, Workload(9, api_key_id=2)))
    assert [request.get("cache_prompt") for request in requests] == [None, None, False, False, False]


async def test_media_uuid_is_scoped_to_the_key():
    messages = [{"role": "user", "content": [{"type": "image_url", "image_url": None, "uuid": "a"}]}]
    starts = [
        create_generation("chat", Workload(9, api_key_id=each), messages=messages) for each in (1, 1, 2)
    ]
    first, second, other = (decode_client_fields(each.request, EngineTraits())["messages"] for each in starts)
    assert first == second != other


@pytest.mark.parametrize("endpoint", ENDPOINTS)
async def test_scheduling_controls_do_not_reach_the_engine(endpoint):
    controls = {
        "priority": -9,
        "id_slot": 0,
        "rid": "a",
        "request_id": "a",
        "speculative.n_max": 9,
        "lora": [],
    }
    async with open_server(is_vllm=True, script="So it is") as (server, engine):
        fields = await send_request(server, engine, endpoint, Workload(9), top_k=3, **controls)
    assert fields["top_k"] == 3 and fields.keys().isdisjoint(controls)


@pytest.mark.parametrize("endpoint", ENDPOINTS)
@pytest.mark.parametrize("name", ["kv_transfer_params", "input_ids", "lora", "custom_logit_processor"])
async def test_control_that_changes_the_answer_is_refused(endpoint, name):
    async with open_server(is_vllm=True) as (server, engine):
        engine.start(generation := create_generation(endpoint, Workload(9), **{name: {"a": 1}}))
        status, body = await generation.outcome
    assert status == 400 and body["error"]["message"].startswith(f"{name} is not supported")
    assert server.requests == []
