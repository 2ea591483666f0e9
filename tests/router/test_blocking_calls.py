"""The request path never blocks the event loop.

The data plane's test clock counts only CPU time and requested waits, so a blocking call causes no timeout.
The kernel still counts it as a voluntary context switch, which a stall of the machine is not.
"""

import asyncio
import resource
import select

from spotmesh.router.streams.stream import Stream
from tests.support.data_plane import format_request, read_text, start_data_plane, wait_until

REQUEST_COUNT = TICK_COUNT = 10


def get_voluntary_switch_count():
    return resource.getrusage(resource.RUSAGE_THREAD).ru_nvcsw


async def count_blocking_calls(plane):
    """Return the fewest switches outside the selector during one request.

    A page fault or another thread can add a switch to some requests. A blocking call adds one to all.
    """
    selector = asyncio.get_running_loop()._selector
    wait_for_events, selector_switch_count = selector.select, 0

    def wait_and_count(timeout_s):
        nonlocal selector_switch_count
        initial_count = get_voluntary_switch_count()
        events = wait_for_events(timeout_s)
        selector_switch_count += get_voluntary_switch_count() - initial_count
        return events

    counts = []
    selector.select = wait_and_count
    try:
        for _ in range(REQUEST_COUNT):
            initial_count = get_voluntary_switch_count() - selector_switch_count
            response = await plane.exchange(format_request({"prompt": "p", "max_tokens": 5, "stream": True}))
            counts.append(get_voluntary_switch_count() - selector_switch_count - initial_count)
            assert b"data: [DONE]" in response
    finally:
        selector.select = wait_for_events
    return min(counts)


async def test_streamed_request_makes_no_blocking_call(tmp_path):
    async with start_data_plane(tmp_path) as plane:
        assert await count_blocking_calls(plane) == 0


async def test_blocking_call_in_the_request_path_is_counted(tmp_path, monkeypatch):
    initialize_stream = Stream.__init__

    def block_and_initialize(*arguments, **options):
        select.select([], [], [], 0.05)
        initialize_stream(*arguments, **options)

    monkeypatch.setattr(Stream, "__init__", block_and_initialize)
    async with start_data_plane(tmp_path) as plane:
        assert await count_blocking_calls(plane) >= 1


async def test_tick_with_an_open_stream_makes_no_blocking_call(tmp_path):
    """A request may fall between two ticks, so count_blocking_calls() does not cover them."""
    async with start_data_plane(tmp_path) as plane, await plane.open_stream(max_tokens=30_000) as stream:
        await read_text(stream, 3)
        run_tick, counts = plane.worker.dispatcher.run_tick, []

        def run_and_count(*arguments, **options):
            initial_count = get_voluntary_switch_count()
            run_tick(*arguments, **options)
            counts.append(get_voluntary_switch_count() - initial_count)

        plane.worker.dispatcher.run_tick = run_and_count
        await wait_until(lambda: len(counts) >= TICK_COUNT)
    assert min(counts) == 0
