import asyncio
import contextlib
import re

import openai
import pytest

from spotmesh.router.reconnects import ACCEPTS_PER_UPDATE, ReconnectLimiter
from spotmesh.router.shedding import LoadShedder
from spotmesh.router.stream_limit import StreamLimit
from tests.support.data_plane import format_request, start_data_plane, wait_until


def run_updates(limiter, return_share, other_accept_count=0):
    """Refuse 1,000 requests per update, and return the closes and the accepts of the last update."""
    for _ in range(100):
        close_count = sum(limiter.acquire_close() for _ in range(1000))
        accept_count = round(return_share * close_count) + other_accept_count
        for _ in range(accept_count):
            limiter.record_accept()
        limiter.update_limit()
    return close_count, accept_count


@pytest.mark.parametrize("worker_count", [1, 3, 16])
def test_closes_rise_until_the_returning_clients_use_the_accept_budget(worker_count):
    close_count, accept_count = run_updates(ReconnectLimiter(has_tls=False), 1 / worker_count)
    assert accept_count == ACCEPTS_PER_UPDATE
    assert close_count == pytest.approx(ACCEPTS_PER_UPDATE * worker_count, rel=0.05)


def test_nothing_is_closed_during_a_burst_of_connections_and_closing_resumes_after_it():
    limiter = ReconnectLimiter(has_tls=False)
    assert run_updates(limiter, 1, other_accept_count=ACCEPTS_PER_UPDATE)[0] == 0
    assert run_updates(limiter, 1)[0] == ACCEPTS_PER_UPDATE


def test_tls_connections_are_never_closed():
    assert run_updates(ReconnectLimiter(has_tls=True), 0) == (0, 0)


@pytest.mark.parametrize(("fleet_utilization", "is_local"), [(0.8, True), (1.06, False)])
def test_pressure_is_local_only_if_the_fleet_has_more_room_than_the_worker(fleet_utilization, is_local):
    shedder = LoadShedder()
    for tenant in range(1000):
        shedder.add_stream(tenant)
    shedder.stream_limit.value = 1000
    shedder.update_pressure(fleet_utilization, 0, 0.04)
    assert shedder.pressure > 0
    assert shedder.is_pressure_local == is_local


async def request_refusal(plane, headers=""):
    """Return the refusal's error code, its retry hint in ms, and whether it closes the connection."""
    reader, writer = await plane.connect()
    with contextlib.closing(writer):
        writer.write(format_request({"prompt": "p", "stream": True}, headers=headers, closes=False))
        response = await asyncio.wait_for(reader.readuntil(b"}}"), 30)
        is_closed = b"Connection: close" in response
        if is_closed:
            assert await asyncio.wait_for(reader.read(), 30) == b""
    assert int(re.search(rb"Retry-After: (\d+)", response)[1]) >= 1
    delay_ms = int(re.search(rb"retry-after-ms: (\d+)", response)[1])
    return re.search(rb'"code":"(\w+)"', response)[1].decode(), delay_ms, is_closed


def fix_stream_limit(plane, value, usual_count=100):
    stream_limit = plane.worker.dispatcher.shedder.stream_limit
    for _ in range(1000):
        StreamLimit.update_value(stream_limit, usual_count, backlog_s=0)
    stream_limit.value, stream_limit.update_value = value, lambda *_: None


@pytest.mark.parametrize(("limit", "expected_code"), [(2, "router_overloaded"), (2.001, "over_fair_share")])
async def test_a_worker_below_its_usual_load_closes_the_connection_and_asks_for_an_early_retry(
    tmp_path, limit, expected_code
):
    async with start_data_plane(tmp_path) as plane:
        streams = [await plane.open_stream(max_tokens=4000) for _ in range(2)]
        fix_stream_limit(plane, limit)
        await wait_until(lambda: plane.worker.dispatcher.shedder.is_pressure_local)
        code, delay_ms, is_closed = await request_refusal(plane)
        assert (code, is_closed) == (expected_code, True)
        assert 100 <= delay_ms < 300
        _, delay_ms, is_closed = await request_refusal(plane, "x-stainless-retry-count: 1\r\n")
        assert delay_ms >= 1000 and is_closed
        await asyncio.gather(*(stream.close() for stream in streams))


async def test_the_sdk_reports_a_refusal_that_closes_its_connection_and_then_reconnects(tmp_path):
    async with start_data_plane(tmp_path) as plane:
        fix_stream_limit(plane, 1e-9)
        stream = await plane.open_stream(max_tokens=4000)
        with pytest.raises(openai.InternalServerError) as raised:
            await plane.open_stream()
        assert raised.value.response.headers["connection"] == "close"
        fix_stream_limit(plane, 1000)
        await wait_until(lambda: not plane.worker.dispatcher.shedder.pressure)
        assert [event async for event in await plane.open_stream(max_tokens=1)]
        await stream.close()


async def test_a_full_fleet_keeps_the_connection_and_asks_for_a_late_retry(tmp_path):
    async with start_data_plane(tmp_path, replica={"rated_streams": 1}) as plane:
        stream = await plane.open_stream(max_tokens=4000)
        code, delay_ms, is_closed = await request_refusal(plane)
        assert code in ("over_capacity", "over_fair_share")
        assert delay_ms >= 1000 and not is_closed
        await stream.close()


async def test_a_worker_that_demand_has_driven_to_its_limit_keeps_the_connection(tmp_path):
    async with start_data_plane(tmp_path) as plane:
        stream = await plane.open_stream(max_tokens=4000)
        fix_stream_limit(plane, 1, usual_count=0)
        code, delay_ms, is_closed = await request_refusal(plane)
        assert code == "router_overloaded"
        assert delay_ms >= 1000 and not is_closed
        await stream.close()
