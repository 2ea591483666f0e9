"""Requests that arrive while a worker is paused."""

import asyncio
import contextlib
import socket
import time
from unittest.mock import Mock, patch

import pytest

from spotmesh.config.base import split_address
from tests.support.data_plane import format_request, start_data_plane, wait_until


async def test_request_after_a_short_pause_goes_before_those_that_waited(tmp_path):
    def send_probe(name):
        client = stack.enter_context(socket.create_connection(split_address(plane.address)))
        client.sendall(b"GET /healthz?%b HTTP/1.1\r\n\r\n" % name)

    async with start_data_plane(tmp_path) as plane:
        plane.worker._api.check_head = check_head = Mock(wraps=plane.worker._api.check_head)
        with contextlib.ExitStack() as stack:
            for _ in range(300):
                send_probe(b"old")
            time.sleep(1.2)
            send_probe(b"new")
            plane.worker.dispatcher.check_pause()
            await wait_until(lambda: check_head.call_count == 301)
    assert [call.args[1].target for call in check_head.call_args_list].index(b"/healthz?new") < 100


@pytest.mark.parametrize(
    "pause_s",
    [
        0,
        pytest.param(
            20,
            marks=pytest.mark.xfail(
                reason="replays-1: it is read before the links reopen", raises=AssertionError, strict=False
            ),
        ),
    ],
)
async def test_request_that_waited_through_a_pause_is_served_by_an_idle_fleet(tmp_path, pause_s):
    async with start_data_plane(tmp_path, 3) as plane:
        reader, writer = await asyncio.open_connection(*split_address(plane.address))
        with contextlib.closing(writer):
            writer.write(format_request({"prompt": "a", "max_tokens": 1}))
            with patch("time.monotonic", return_value=time.monotonic() + pause_s):
                plane.worker.dispatcher.check_pause()
            assert (await reader.readline()).split()[1] == b"200"
