import asyncio
import socket

import openai
import pytest

from spotmesh.config.base import split_address
from tests.support.data_plane import (
    format_request,
    get_expected_text,
    read_text,
    start_data_plane,
    wait_until,
)
from tests.support.scripted_engine import ScriptedEngine


async def test_burst_fills_the_rated_streams_and_the_excess_is_refused_with_a_jittered_hint(tmp_path):
    async with start_data_plane(tmp_path, 2) as plane:
        calls = [plane.open_stream(max_tokens=3000, user=f"user-{index}") for index in range(80)]
        results = await asyncio.gather(*calls, return_exceptions=True)
        refusals = [result for result in results if isinstance(result, openai.RateLimitError)]
        streams = [result for result in results if isinstance(result, openai.AsyncStream)]
        assert 40 <= len(streams) <= 50 and len(streams) + len(refusals) == 80
        assert all(int(refusal.response.headers["retry-after"]) >= 1 for refusal in refusals)
        assert len({refusal.response.headers["retry-after-ms"] for refusal in refusals}) > 10
        assert not any(handle.replica.start_counts["rejected"] for handle in plane.replicas)


async def test_resumes_go_before_new_requests_and_within_the_survivor_bound(tmp_path):
    async with start_data_plane(tmp_path, 2, replica={"rated_streams": 4}) as plane:
        streams = [await plane.open_stream(max_tokens=200, user=f"{index}") for index in range(8)]
        plane.replicas[0].kill()
        survivor = plane.replicas[1].replica
        await wait_until(lambda: survivor.stream_count == 6)
        (refusal,) = await asyncio.gather(plane.open_stream(), return_exceptions=True)
        assert isinstance(refusal, openai.RateLimitError)
        assert survivor.stream_count <= 6
        assert set(await asyncio.gather(*map(read_text, streams))) == {get_expected_text("hello", 200)}


async def test_full_prefill_queue_refuses_although_streams_are_free(tmp_path):
    async with start_data_plane(tmp_path, replica={"prefill_tokens_per_s": 1000}) as plane:
        large = asyncio.create_task(plane.open_stream("x" * 12_000, 1))
        await wait_until(lambda: plane.replicas[0].replica.stream_count)
        (refusal,) = await asyncio.gather(plane.open_stream(), return_exceptions=True)
        assert isinstance(refusal, openai.RateLimitError)
        assert await read_text(await large) == get_expected_text("x" * 12_000, 1)


async def test_client_that_never_reads_gets_an_error_and_frees_its_replica(tmp_path):
    engine = ScriptedEngine()
    async with start_data_plane(tmp_path, engines=[engine], limits={"send_timeout_s": 0.5}) as plane:
        with socket.create_connection(split_address(plane.address)) as client:
            client.sendall(format_request({"prompt": "p", "stream": True}))
            (generation,) = await wait_until(lambda: engine.generations)
            for _ in range(2000):
                generation.add_text("x" * 10_000, 100)
                await asyncio.sleep(0.01)
                if generation not in engine.generations:
                    break
            assert generation not in engine.generations
            reader, writer = await asyncio.open_connection(sock=client)
            reply = await reader.read()
            writer.close()
    assert b'"client_too_slow"' in reply[-400:]


async def test_worker_without_replicas_asks_its_siblings_to_take_its_requests(tmp_path):
    async with start_data_plane(tmp_path, router={"worker_count": 2}) as plane:
        group, listener = plane.worker._group, plane.worker._listener
        plane.replicas[0].kill()

        def is_handing_off():
            group.publish_state(1, 2.0, 1.0)
            return listener.handoff_target is group.siblings[1]

        await wait_until(is_handing_off)


async def test_router_without_replicas_asks_for_a_retry_on_a_new_connection(tmp_path):
    """A TCP proxy can then give the retry to another router."""
    async with start_data_plane(tmp_path) as plane:
        plane.replicas[0].kill()
        await wait_until(lambda: not plane.worker.dispatcher.links)
        with pytest.raises(openai.InternalServerError) as raised:
            await plane.open_stream()
    assert (raised.value.code, raised.value.response.headers.get("Connection")) == ("no_replicas", "close")


@pytest.mark.parametrize(("wait_s", "expected_advice"), [(1.0, "true"), (5.0, "false")])
async def test_worker_that_cannot_keep_up_with_its_refusals_stops_inviting_retries(
    tmp_path, wait_s, expected_advice
):
    async with start_data_plane(tmp_path) as plane:
        plane.worker.dispatcher.admission.poller.get_wait_s = lambda _: wait_s
        with pytest.raises(openai.InternalServerError) as raised:
            await plane.open_stream()
    headers = raised.value.response.headers
    assert raised.value.code == "router_overloaded" and int(headers["retry-after"]) >= 1
    assert headers["x-should-retry"] == expected_advice


async def test_busy_tls_worker_announces_a_close_and_leaves_it_to_the_client(tmp_path):
    async with start_data_plane(tmp_path) as plane:
        plane.worker._adapt_to_load = lambda: None
        plane.worker.dispatcher.admission.prefers_sibling = True
        reader, writer = await plane.connect()
        for _ in range(2):
            writer.write(format_request({"prompt": "p", "stream": True, "max_tokens": 2}, closes=False))
            response = await asyncio.wait_for(reader.readuntil(b"\r\n0\r\n\r\n"), 30)
            assert b"Connection: close" in response and b"[DONE]" in response
        writer.close()


@pytest.mark.parametrize(
    ("resume_header", "has_peer_room", "expected_status", "expected_advice"),
    [
        ("new.failover", True, 503, "true"),
        ("new.failover", False, 429, "false"),
        ("new", True, 503, "false"),
    ],
)
async def test_worker_with_late_refusals_lets_a_transport_fail_over_to_a_router_with_room(
    tmp_path, resume_header, has_peer_room, expected_status, expected_advice
):
    async with start_data_plane(tmp_path) as plane:
        plane.worker.dispatcher.admission.poller.get_wait_s = lambda _: 5.0
        plane.worker._api.completions.has_peer_room = has_peer_room
        request = format_request({"prompt": "p"}, headers=f"Spotmesh-Resume: {resume_header}\r\n")
        reply = await plane.exchange(request)
    assert int(reply.split()[1]) == expected_status and b'"router_overloaded"' in reply
    assert f"x-should-retry: {expected_advice}\r\n".encode() in reply
