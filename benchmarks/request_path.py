"""Times a worker's work from a request's bytes to its Start message, with cold CPU caches as under load.

Run it as a file from the root of a checkout, which may be another one:

    PYTHONPATH=. python PATH/request_path.py [BATCH_SIZE]

The caches are evicted once per batch of requests that arrive together.
"""

import asyncio
import contextlib
import json
import os
import statistics
import sys
import tempfile
import time
from collections import defaultdict
from pathlib import Path
from unittest.mock import patch

import numpy
import uvloop

from spotmesh.router.dispatch import api, completion_api, dispatcher
from spotmesh.router.http import connection
from tests.support.data_plane import API_KEY, MODEL, start_data_plane

REQUEST_COUNT = 600
REPLICA_COUNT = 12
CACHE_FILLER = numpy.zeros(4 << 20, dtype=numpy.uint8)
SDK_HEADERS = (
    "Host: router\r\nAccept-Encoding: gzip, deflate\r\nConnection: keep-alive\r\nAccept: application/json\r\n"
    "Content-Type: application/json\r\nUser-Agent: OpenAI/Python\r\nX-Stainless-Lang: python\r\n"
    "X-Stainless-Package-Version: 3.79.0\r\nX-Stainless-OS: Linux\r\nX-Stainless-Arch: x64\r\n"
    "X-Stainless-Runtime: CPython\r\nX-Stainless-Runtime-Version: 3.11.7\r\nX-Stainless-Async: false\r\n"
    "x-stainless-retry-count: 0\r\nx-stainless-read-timeout: 600\r\n"
)


def format_request():
    digits = f"{int(time.time() * 1000):012x}{os.urandom(9).hex()}"
    request_id = f"{digits[:8]}-{digits[8:12]}-7{digits[12:15]}-8{digits[15:18]}-{digits[18:]}"
    roles = ("system", "user", "assistant", "user", "assistant", "user")
    messages = [{"role": role, "content": os.urandom(400).hex()} for role in roles]
    fields = {"model": MODEL, "messages": messages, "max_tokens": 1, "stream": True, "user": digits[-2:]}
    body = json.dumps(fields | {"stream_options": {"include_usage": True}, "parallel_tool_calls": True})
    return (
        f"POST /v1/chat/completions HTTP/1.1\r\n{SDK_HEADERS}Authorization: Bearer {API_KEY}\r\n"
        f"Idempotency-Key: {request_id}\r\nContent-Length: {len(body)}\r\n\r\n{body}"
    ).encode()


def time_calls(owner, name, durations_us):
    function = getattr(owner, name)

    def call_function(*arguments):
        started_ns = time.perf_counter_ns()
        result = function(*arguments)
        durations_us[name].append((time.perf_counter_ns() - started_ns) / 1000)
        return result

    setattr(owner, name, call_function)


def compute_mean(durations_us):
    """Omit the slowest 5%, which include preemptions."""
    return statistics.mean(sorted(durations_us)[: len(durations_us) * 19 // 20])


async def measure_requests(directory, batch_size):
    durations_us = defaultdict(list)
    time_calls(connection.HttpConnection, "handle_data", durations_us)
    time_calls(api.Api, "handle_request", durations_us)
    time_calls(completion_api, "parse_request", durations_us)
    time_calls(dispatcher.Dispatcher, "add_stream", durations_us)
    replica = {"first_token_s": 0.001, "rated_streams": 400}
    async with start_data_plane(directory, REPLICA_COUNT, replica=replica) as plane:
        chooser = getattr(plane.worker.dispatcher, "admission", plane.worker.dispatcher)
        time_calls(chooser, "choose_link", durations_us)
        clients = [await plane.connect() for _ in range(batch_size)]
        for _ in range(REQUEST_COUNT // batch_size):
            for _, writer in clients:
                writer.write(format_request())
            numpy.add(CACHE_FILLER, 1, out=CACHE_FILLER)
            for reader, _ in clients:
                is_served = b" 200 " in await reader.readline()
                await reader.readuntil(b"\r\n0\r\n\r\n" if is_served else b"}}")
        for _, writer in clients:
            writer.close()
    print(", ".join(f"{name} {compute_mean(values):.0f} µs" for name, values in durations_us.items()))


if __name__ == "__main__":
    with (
        # That clock requires asyncio's own event loop.
        patch("tests.support.data_plane.use_stall_free_clock", contextlib.nullcontext),
        tempfile.TemporaryDirectory() as directory,
        asyncio.Runner(loop_factory=uvloop.new_event_loop) as runner,
    ):
        runner.run(measure_requests(Path(directory), int(sys.argv[1]) if sys.argv[1:] else 1))
