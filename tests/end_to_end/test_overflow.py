"""A router whose fleet is full, an overflow agent, and an endpoint behind it."""

import asyncio
import contextlib
import os
import signal

import openai
import pytest

from spotmesh.agent.overflow.service import serve_overflow_agent
from spotmesh.protocol.control import NO_REPLICA_REASON
from spotmesh.router.directory import DirectoryUpdate
from spotmesh.router.telemetry.counters import Counters
from spotmesh.router.telemetry.summary import RouterSummary
from tests.support.cluster import start_cluster
from tests.support.data_plane import MODEL, get_expected_text, read_text, start_data_plane, wait_until
from tests.support.etcd import reserve_address
from tests.support.model_server import ANSWER, ModelServer

ENDLESS = 30_000


@contextlib.asynccontextmanager
async def start_full_fleet(directory, url, **settings):
    """Yield the data plane, the stream that fills its only replica, and the overflow agent's task."""
    agents = {"one": {"region": "r", "address": reserve_address(), "admin_address": reserve_address()}}
    overflow = {"url": url, "max_streams": 3, "price_ratio": 2, "agents": agents} | settings
    async with start_data_plane(directory, replica={"rated_streams": 1}, overflow=overflow) as plane:
        agent = plane._start_task(serve_overflow_agent(plane.config, "one"))
        await wait_for_limit(plane, overflow["max_streams"])
        async with await plane.open_stream(max_tokens=ENDLESS) as blocker:
            await read_text(blocker, 2)
            yield plane, blocker, agent


async def wait_for_limit(plane, count):
    await wait_until(lambda: plane.supervisor.report.overflow_stream_limit == count, 90)


async def expect_refusal(plane, **options):
    with pytest.raises(openai.RateLimitError) as refusal:
        await plane.open_stream(**options)
    assert "retry-after" in refusal.value.response.headers


async def expect_refusal_or_fleet_answer(plane):
    """An endpoint's error that comes too late for a refusal sends the request to the fleet's slack."""
    with contextlib.suppress(openai.RateLimitError):
        assert await read_text(await plane.open_stream()) == get_expected_text("hello", 20)


@pytest.fixture
async def server():
    server = ModelServer()
    await server.start()
    yield server
    server.server.close()


async def test_excess_request_is_served_once_under_the_services_model_name(tmp_path, server):
    async with start_full_fleet(tmp_path, server.url, model="hosted/name") as (plane, _, _):
        events = [event async for event in await plane.open_stream(max_tokens=200, request_id="id")]
        assert "".join(choice.delta.content or "" for event in events for choice in event.choices) == ANSWER
        assert {event.model for event in events} == {MODEL}
        assert {request["model"] for request in server.requests} == {"hosted/name"}
        with pytest.raises(openai.ConflictError):
            await read_text(await plane.open_stream(max_tokens=200, request_id="id"))
        assert plane.supervisor.report.ready_link_count == 1


async def test_endpoint_gets_no_prompt_while_the_fleet_has_room_and_no_flex_request(tmp_path, server):
    async with start_full_fleet(tmp_path, server.url) as (plane, blocker, _):
        await expect_refusal(plane, prompt="private", service_tier="flex")
        await blocker.close()
        await wait_until(lambda: not any(link.load.stream_count for link in plane.worker.dispatcher.links))
        assert await read_text(await plane.open_stream("private")) == get_expected_text("private", 20)
        assert "private" not in str(server.requests)


async def test_requests_beyond_max_streams_are_refused(tmp_path, server):
    server.answer, server.token_interval_s = "word " * 5000, 0.02
    async with start_full_fleet(tmp_path, server.url) as (plane, _, _):
        streams = [await plane.open_stream(max_tokens=ENDLESS) for _ in range(3)]
        await wait_until(lambda: plane.supervisor.report.overflow_stream_count == 3)
        await expect_refusal(plane)
        await asyncio.gather(*(stream.close() for stream in streams))
        await wait_until(lambda: not server.open_request_count)


async def test_requests_beyond_the_affordable_share_are_refused(tmp_path, server):
    server.answer, server.token_interval_s = "word " * 5000, 0.02
    async with start_full_fleet(tmp_path, server.url, max_streams=4) as (plane, _, _):
        plane.supervisor.send(DirectoryUpdate([], [], overflow_share=0.5))
        await wait_until(lambda: plane.worker.dispatcher.overflow.affordable_share == 0.5)
        streams = [await plane.open_stream(max_tokens=ENDLESS) for _ in range(2)]
        await wait_until(lambda: plane.supervisor.report.overflow_stream_count == 2)
        await expect_refusal(plane)
        await asyncio.gather(*(stream.close() for stream in streams))
        await wait_until(lambda: not server.open_request_count)


@pytest.mark.parametrize("status", [400, 401, 402, 429, 500, 503])
async def test_failing_endpoint_is_withdrawn_and_its_errors_never_reach_a_client(tmp_path, server, status):
    async with start_full_fleet(tmp_path, server.url, max_streams=100) as (plane, _, _):
        server.scripted_reply = status, b'{"error": {"message": "account 1234"}}'
        await expect_refusal_or_fleet_answer(plane)
        await wait_for_limit(plane, 0)
        await wait_until(lambda: not plane.worker.dispatcher.overflow.links)
        await expect_refusal(plane)
        server.scripted_reply = None
        await wait_until(lambda: plane.supervisor.report.overflow_stream_limit > 0)


async def test_endpoint_that_rejects_unknown_fields_gets_only_standard_ones(tmp_path, server):
    generate_reply = server._generate_reply

    def reject_extensions(request):
        is_extended = "cache_salt" in request or request["stream_options"] != {"include_usage": True}
        return (400, [b'{"error": {"message": "unknown field"}}']) if is_extended else generate_reply(request)

    server._generate_reply = reject_extensions
    async with start_full_fleet(tmp_path, server.url, allow_shared_cache=True) as (plane, _, _):
        assert await read_text(await plane.open_stream(max_tokens=200)) == ANSWER


async def test_second_service_is_the_endpoint_and_the_fleet_finishes_its_answer_when_it_is_killed(tmp_path):
    (tmp_path / "front").mkdir()
    with start_cluster(tmp_path) as cluster:
        (tmp_path / "key").write_text(cluster.api_key)
        settings = {"model": cluster.model, "api_key_file": str(tmp_path / "key")}
        url = cluster.router_urls[0].removesuffix("/v1")
        async with start_full_fleet(tmp_path / "front", url, **settings) as (plane, _, _):
            assert await read_text(await plane.open_stream()) == get_expected_text("hello", 20)
            stream = await plane.open_stream(max_tokens=600, request_id="id")
            text = await read_text(stream, 5)
            assert plane.replicas[0].replica.stream_count == 1
            for process in cluster.list_processes("router"):
                os.killpg(process["pid"], signal.SIGKILL)
            assert text + await read_text(stream) == get_expected_text("hello", 600)
            await wait_for_limit(plane, 0)
            await expect_refusal_or_fleet_answer(plane)


async def test_second_service_that_refuses_lowers_the_limit_to_what_it_accepts(tmp_path):
    for name in ("front", "back"):
        (tmp_path / name).mkdir()
    async with start_data_plane(tmp_path / "back", replica={"rated_streams": 2}) as back:
        settings = {"api_key_file": str(tmp_path / "back/keys"), "max_streams": 10}
        async with start_full_fleet(tmp_path / "front", f"http://{back.address}", **settings) as (
            plane,
            _,
            _,
        ):
            streams = []
            while len(streams) < 2:
                # The agent's own probe may hold one of the second service's two streams.
                with contextlib.suppress(openai.RateLimitError):
                    streams.append(await plane.open_stream(max_tokens=ENDLESS))
            await expect_refusal_or_fleet_answer(plane)
            await wait_until(lambda: plane.supervisor.report.overflow_stream_limit < 10)
            for stream in streams:
                assert get_expected_text("hello", 100).startswith(await read_text(stream, 20))
                await stream.close()


async def test_router_without_replicas_is_ready_only_if_the_whole_fleet_has_none(tmp_path, server):
    async def check_readiness(is_ready):
        await wait_until(
            lambda: plane.supervisor.report.unready_reason == plane.worker._api.get_unready_reason()
        )
        summary = RouterSummary(plane.config, "router", [plane.supervisor.report])
        assert (summary.get_unready_reason() is None, summary.get_outage_reason() is None) == (is_ready,) * 2
        reply = await plane.exchange(b"GET /readyz HTTP/1.1\r\nHost: a\r\nConnection: close\r\n\r\n")
        assert reply.startswith(b"HTTP/1.1 200") == is_ready
        assert summary.build_demand_report(Counters(), 1, "id", True).unready_reason == NO_REPLICA_REASON

    async with start_full_fleet(tmp_path, server.url) as (plane, _, _):
        plane.replicas[0].kill()
        await wait_until(lambda: not plane.worker.dispatcher.balancer.links)
        await check_readiness(False)
        plane.supervisor.send(DirectoryUpdate([], ["slot-0"]))
        await wait_until(lambda: plane.worker._api.get_unready_reason() != NO_REPLICA_REASON)
        await check_readiness(True)
        assert await read_text(await plane.open_stream(max_tokens=200)) == ANSWER
