"""What routers record of requests from the official SDKs."""

import json

import openai
import pytest

from spotmesh.agent.http_engine.engine import HttpEngine
from spotmesh.config.engine import EngineConfig
from spotmesh.protocol.openai import ApiKey
from spotmesh.router.auth.api_keys import describe_key
from spotmesh.router.telemetry.messages import ApiKeys
from spotmesh.router.telemetry.usage_collector import UsageCollector
from tests.agent.http_engine.test_typed_apis import build_body
from tests.router.dispatch.test_typed_endpoints import RECORDING_FILE
from tests.support.data_plane import API_KEY, MODEL, format_request, read_text, start_data_plane, wait_until
from tests.support.recorded_server import serve_recording
from tests.support.router_pair import ManualClient, start_router_pair
from tests.support.usage import read_lines, read_totals

TRACEPARENT = "00-4bf92f3577b34da6a3ce929d0e0e4736-00f067aa0ba902b7-01"
WITH_USAGE = {"stream_options": {"include_usage": True}}


@pytest.fixture
def options(tmp_path):
    section = {"output_directory": str(tmp_path / "usage"), "buffer_directory": str(tmp_path)}
    return {"usage_records": section | {"buffer_bytes": 1 << 16}}


def collect_records(plane):
    UsageCollector(plane.config.usage_records, "router").collect_records()
    return [json.loads(line) for line in read_lines(plane.config.usage_records)]


def get_counts(fields):
    return fields["prompt_tokens"], fields["completion_tokens"]


async def test_resumed_answer_has_one_record_with_the_clients_usage(tmp_path, options):
    async with start_data_plane(tmp_path, 2, **options) as plane:
        secret = API_KEY.encode()
        named_keys = {secret: ApiKey(describe_key(secret).id, name="acme")}
        plane.worker._api.set_keys(ApiKeys(frozenset([secret]), keys_with_options=named_keys))
        client = plane.client.with_options(default_headers={"traceparent": TRACEPARENT})
        messages = [{"role": "user", "content": "confidential prompt"}]
        stream = await client.chat.completions.create(
            model=MODEL, messages=messages, max_tokens=150, stream=True, user="ada\n", **WITH_USAGE
        )
        await read_text(stream, 3)
        plane.get_busy_replica().kill()
        last_event = [event async for event in stream][-1]
        (record,) = collect_records(plane)
    headers = stream.response.headers
    assert (headers["spotmesh-region"], headers["spotmesh-revision"]) == ("r", "1")
    assert get_counts(record) == get_counts(last_event.usage.model_dump())
    expected = {"id": last_event.id, "key_name": "acme", "tenant": "ada\n", "traceparent": TRACEPARENT}
    expected |= {"outcome": "completed", "is_estimate": False, "resume_count": 1, "completion_tokens": 150}
    assert record.items() >= (expected | {"region": "r", "revision": "1"}).items()
    assert 0 < record["ttft_s"] < record["duration_s"]
    assert "confidential" not in str(record)
    assert API_KEY[-8:] not in str(record)


async def test_cancelled_and_rejected_requests_have_records_but_those_without_a_key_do_not(tmp_path, options):
    async with start_data_plane(tmp_path, **options) as plane:
        stream = await plane.open_stream(max_tokens=30_000)
        await read_text(stream, 5)
        await stream.close()
        await wait_until(lambda: not plane.worker.dispatcher.streams)
        await plane.exchange(format_request(b"{", headers="traceparent: 00-x\r\n"))
        with pytest.raises(openai.AuthenticationError):
            await plane.client.with_options(api_key="wrong").responses.create(model=MODEL, input="a")
        plane.replicas[0].kill()
        await wait_until(lambda: not plane.worker.dispatcher.links)
        with pytest.raises(openai.InternalServerError):
            await plane.open_stream()
        cancelled, invalid, refused = collect_records(plane)
    assert (cancelled["outcome"], cancelled["is_estimate"]) == ("cancelled", True)
    assert cancelled["prompt_tokens"] > 0
    assert 4 <= cancelled["completion_tokens"] < 30_000
    assert (invalid["outcome"], invalid["error_code"], invalid["traceparent"]) == (
        "invalid",
        "invalid_body",
        None,
    )
    assert (refused["outcome"], refused["error_code"], get_counts(refused)) == (
        "refused",
        "no_replicas",
        (0, 0),
    )


@pytest.mark.parametrize("loses_replica", [False, True])
async def test_reconnect_at_another_router_is_billed_once(tmp_path, options, loses_replica):
    async with start_router_pair(tmp_path, 2, **options) as pair:
        client = ManualClient({"prompt": "hello", "max_tokens": 150, "stream": True, **WITH_USAGE})
        await client.run_exchange(pair.first, lambda: client.events.count(b"data:") > 3)
        if loses_replica:
            pair.plane.get_busy_replica().kill()
        await wait_until(lambda: not pair.first.dispatcher.streams)
        await client.run_exchange(pair.second)
        outcomes = {record["outcome"] for record in collect_records(pair.plane)}
        (record,) = read_totals(pair.plane.config.usage_records).records.values()
    assert outcomes >= {"cancelled", "completed"}
    assert (record.prompt_tokens, record.completion_tokens) == get_counts(client.list_events()[-1]["usage"])


@pytest.mark.parametrize("endpoint", ["messages", "responses"])
async def test_typed_endpoints_record_usage_and_pass_the_trace_to_the_engine(tmp_path, options, endpoint):
    async with serve_recording(RECORDING_FILE) as url:
        engine, sent_headers = HttpEngine(EngineConfig(url=url), "coder", "1"), []
        client = engine.client
        send_request = client.session._request

        def record_request(method, url, **fields):
            if method == "POST":
                sent_headers.append(fields.get("headers"))
            return send_request(method, url, **fields)

        async with start_data_plane(tmp_path, engines=[engine], model="coder", **options) as plane:
            client.session._request = record_request
            body = json.dumps(build_body(endpoint, "call") | {"stream": True}).encode()
            headers = f"traceparent: {TRACEPARENT}\r\n"
            reply = await plane.exchange(format_request(body, path=f"/v1/{endpoint}", headers=headers))
            (record,) = collect_records(plane)
    last_event = json.loads([line for line in reply.splitlines() if b'"output_tokens"' in line][-1][6:])
    usage = last_event.get("response", last_event)["usage"]
    prompt_tokens = usage["input_tokens"] + (usage.get("cache_read_input_tokens") or 0)
    assert get_counts(record) == (prompt_tokens, usage["output_tokens"])
    assert not record["is_estimate"]
    assert {"traceparent": TRACEPARENT} in sent_headers


async def test_whole_reply_names_its_replica_and_no_buffer_exists_unless_configured(tmp_path):
    async with start_data_plane(tmp_path, 1) as plane:
        reply = await plane.exchange(format_request({"prompt": "a", "max_tokens": 1}))
        assert plane.worker.dispatcher.usage_recorder is None
    assert b"\r\nspotmesh-region: r\r\nspotmesh-revision: 1\r\n" in reply
