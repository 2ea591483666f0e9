"""The connection of an open request is never idle for long."""

import asyncio
import itertools
import socket

import pytest

from spotmesh.agent.streams.generation import ForwardedGeneration
from tests.support.data_plane import format_request, start_data_plane, wait_until
from tests.support.scripted_engine import NO_STALL_OPTIONS, ScriptedEngine
from tests.support.simulated_data_plane import simulate_data_plane


@pytest.mark.parametrize("resume_interval_s", [0.7, 1.5, 2.2])
def test_withheld_stream_gets_a_comment_every_5_s_across_resumes(tmp_path, monkeypatch, resume_interval_s):
    record_tokens = ForwardedGeneration.record_tokens
    monkeypatch.setattr(
        ForwardedGeneration, "record_tokens", lambda each, count, _: record_tokens(each, count, None)
    )
    with simulate_data_plane(tmp_path, 2) as plane:
        stream = plane.send_request(plane.add_worker(), max_tokens=1000).stream
        write_times = [plane.loop.time()]
        stream._connection.write = lambda data: data and write_times.append(plane.loop.time())
        for _ in range(12):
            plane.loop.run_for(resume_interval_s)
            next(each for each in plane.replicas if each.stream_count).cut_streams("handover")
        write_times.append(plane.loop.time())
    assert max(later - earlier for earlier, later in itertools.pairwise(write_times)) <= 5


async def test_long_reply_without_an_id_has_tcp_keep_alives_until_its_end(tmp_path):
    async with start_data_plane(tmp_path, engines=[engine := ScriptedEngine()], **NO_STALL_OPTIONS) as plane:
        reader, writer = await plane.connect()
        writer.write(format_request({"prompt": "a"}, closes=False))
        (generation,) = await wait_until(lambda: engine.generations)
        (stream,) = plane.worker.dispatcher.streams
        client_socket = stream._connection._socket
        await wait_until(lambda: client_socket.getsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE))
        generation.finish()
        assert (await asyncio.wait_for(reader.readline(), 30)).startswith(b"HTTP/1.1 200")
        assert not client_socket.getsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE)
        writer.close()
