"""Shutdown of a role's process. Each case runs in a child process, which receives real signals."""

import asyncio
import contextlib
import multiprocessing
import signal
import sys

import pytest

from spotmesh.runtime.process import run_process

NOT_STOPPED_EXIT_CODE = 3


async def serve_with_signal_at_timeout(signal_number, iteration_count):
    """Raise the signal iteration_count loop iterations before or after the expiry of a timeout."""
    loop = asyncio.get_running_loop()

    def call_after_iterations(count, callback, *arguments):
        if count > 0:
            loop.call_soon(call_after_iterations, count - 1, callback, *arguments)
        else:
            callback(*arguments)

    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(None) as timeout:
            call_after_iterations(iteration_count, signal.raise_signal, signal_number)
            call_after_iterations(-iteration_count, timeout.reschedule, 0)
            await asyncio.Event().wait()
    await asyncio.sleep(5)
    sys.exit(NOT_STOPPED_EXIT_CODE)


async def serve_with_signal_during_shutdown(marker_file):
    try:
        signal.raise_signal(signal.SIGTERM)
        await asyncio.Event().wait()
    finally:
        signal.raise_signal(signal.SIGTERM)
        await asyncio.sleep(0.1)
        marker_file.touch()


def run_role(serve, *arguments):
    run_process(lambda: serve(*arguments))


def get_exit_code(serve, *arguments):
    process = multiprocessing.get_context("spawn").Process(target=run_role, args=(serve, *arguments))
    process.start()
    process.join()
    return process.exitcode


@pytest.mark.parametrize("iteration_count", range(-2, 3))
@pytest.mark.parametrize("signal_number", [signal.SIGTERM, signal.SIGINT])
def test_signal_that_coincides_with_a_timeout_stops_the_process(signal_number, iteration_count):
    assert get_exit_code(serve_with_signal_at_timeout, signal_number, iteration_count) == 0


def test_second_signal_does_not_interrupt_the_shutdown(tmp_path):
    assert get_exit_code(serve_with_signal_during_shutdown, tmp_path / "marker") == 0
    assert (tmp_path / "marker").exists()
