"""Measures one traffic generator: CPU and schedule lag at a given number of open streams.

    python -m benchmarks.simulation.generator --streams 2500 --tokens-per-read 1

The peer is a minimal server in several processes, so that only the generator is near its limit.
"""

import argparse
import asyncio
import json
import multiprocessing
import os
import socket
import subprocess
import sys
import tempfile
import time
from collections import deque
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import httptools
import numpy as np
import psutil
import uvloop

from benchmarks.router.measure import REPOSITORY_ROOT
from spotmesh.protocol.envelope import (
    BLOCK_END,
    CHECKPOINT_PREFIX,
    CURSOR_PREFIX,
    END_COMMENT,
    HEARTBEAT_INTERVAL_S,
    RESUME_HEADER,
)
from spotmesh.sim.records import RouterEndpoint, RunDirectory, RunMetadata, write_json
from spotmesh.sim.records.history import RECORD_FIELDS, WRONG_FLAGS
from spotmesh.sim.scenario import write_scenario
from spotmesh.sim.traffic import read_progress
from tests.support.recorded_run import create_scenario
from tests.support.scripted_router import (
    FINAL_CHUNK,
    STREAM_HEAD,
    create_events,
    encode_http_chunk,
    get_kind,
    get_prompt,
)

TOKENS_PER_S = 30
OUTPUT_TOKENS = 234
PHASE_COUNT = 8
"""Streams are served in this many groups per interval, as if from replicas that are out of step."""
WARM_UP_S = 20
CALL_KEY = b'"tool_calls":'
RESUMABLE_HEAD = STREAM_HEAD[:-2] + RESUME_HEADER.encode() + b": 1\r\n\r\n"
EVENT_FIELDS = b'"id":"chatcmpl-0123456789abcdef01234567","object":"chat.completion.chunk",'
EVENT_FIELDS += b'"created":1800000000,"model":"model"'


class AnswerProtocol(asyncio.Protocol):
    def __init__(self, streams, arguments):
        self._streams = streams
        self._tokens_per_read = arguments.tokens_per_read
        self._merges_tokens = not arguments.unmerged
        self._parser = httptools.HttpRequestParser(self)
        self._body = b""
        self._is_resumable = False

    def connection_made(self, transport):
        self._transport = transport

    def connection_lost(self, error):
        self._streams.discard(self)

    def data_received(self, data):
        self._parser.feed_data(data)

    def on_header(self, name, value):
        self._is_resumable |= name == RESUME_HEADER.encode()

    def on_body(self, data):
        self._body += data

    def on_message_complete(self):
        body, self._body = json.loads(self._body), b""
        tokens_per_event = self._tokens_per_read if self._merges_tokens else 1
        token_count, kind = (
            body.get("simulated_answer", {}).get("token_count", body["max_tokens"]),
            get_kind(body),
        )
        finish_reason = "stop" if token_count < body["max_tokens"] else "length"
        answer = get_prompt(body), token_count, "messages" in body, kind
        events, marker = create_events(*answer, tokens_per_event, finish_reason)
        events = [event.replace(b'"id":"c"', EVENT_FIELDS) for event in events if CALL_KEY not in event]
        step = self._tokens_per_read // tokens_per_event
        self._reads = deque(b"".join(events[index : index + step]) for index in range(0, len(events), step))
        self._marker = b"".join(marker)
        if self._is_resumable:
            checkpoint = (
                CHECKPOINT_PREFIX
                + b'[%d,"%b"]\t' % (self._tokens_per_read, b" 0000" * self._tokens_per_read)
                + BLOCK_END
            )
            self._reads = deque(read + checkpoint for read in self._reads)
            first_read = self._reads.popleft() if self._reads else b""
            self._reads.appendleft(CURSOR_PREFIX + b"c" * 120 + BLOCK_END + first_read)
            self._marker += END_COMMENT + BLOCK_END
        if kind == "tools":
            self._withhold_call(create_events(*answer, token_count, finish_reason)[0], token_count // 2)
        self._transport.write(RESUMABLE_HEAD if self._is_resumable else STREAM_HEAD)
        self._is_resumable = False
        self._streams.add(self)

    def _withhold_call(self, events, token_count):
        """Like an agent, send the call with the marker, and only heartbeats until then."""
        self._marker = b"".join(event for event in events if CALL_KEY in event) + self._marker
        period = round(HEARTBEAT_INTERVAL_S * TOKENS_PER_S / self._tokens_per_read)
        for index in range(1, token_count // self._tokens_per_read):
            self._reads.append(b"" if index % period else b":" + BLOCK_END)

    def send_tokens(self):
        if self._reads:
            if data := self._reads.popleft():
                self._transport.write(encode_http_chunk(data))
        else:
            self._transport.write(encode_http_chunk(self._marker) + FINAL_CHUNK)
            self._streams.discard(self)


async def serve_answers(port, arguments):
    phases = [set() for _ in range(PHASE_COUNT)]
    loop = asyncio.get_running_loop()
    await loop.create_server(
        lambda: AnswerProtocol(min(phases, key=len), arguments), "127.0.0.1", port, reuse_port=True
    )
    due_time = time.monotonic()
    while True:
        for streams in phases:
            due_time += arguments.tokens_per_read / TOKENS_PER_S / PHASE_COUNT
            await asyncio.sleep(max(0.0, due_time - time.monotonic()))
            for stream in list(streams):
                stream.send_tokens()


def run_server(port, arguments):
    uvloop.run(serve_answers(port, arguments))


def measure_generator(directory, port, arguments, source_tree):
    request_rate = arguments.streams * TOKENS_PER_S / OUTPUT_TOKENS
    scenario = create_scenario(
        duration_s=WARM_UP_S + arguments.duration_s,
        requests_per_s=[[0, request_rate]],
        mean_output_tokens=OUTPUT_TOKENS,
        **{"disconnect_share": 0.02} | json.loads(arguments.traffic),
    )
    router = RouterEndpoint(name="router", url=f"http://127.0.0.1:{port}", region="east")
    start_time = time.time() + 3
    write_scenario(scenario, directory.scenario_file)
    write_json(
        directory.metadata_file,
        RunMetadata(
            start_time=start_time, api_key="k", model="m", routers=[router], generator_hosts=["local"]
        ),
    )
    command = [sys.executable, "-m", "spotmesh.sim.traffic", directory.path, "0"]
    with subprocess.Popen(command, env=os.environ | {"PYTHONPATH": str(source_tree / "src")}) as generator:
        time.sleep(start_time + WARM_UP_S - time.time())
        process = psutil.Process(generator.pid)
        user_s, system_s = process.cpu_times()[:2]
        time.sleep(arguments.duration_s)
        times, progress, memory = process.cpu_times(), read_progress(directory), process.memory_info().rss
        generator.terminate()
    attempts = np.fromfile(directory.get_history_file(0), RECORD_FIELDS)
    lags_ms = np.percentile(attempts["send_s"], [50, 99, 100]) * 1000
    wrong_count = np.count_nonzero(attempts["flag_bits"] & WRONG_FLAGS)
    request_ms = 1000 * (times.user + times.system - user_s - system_s) / arguments.duration_s / request_rate
    first_token_ms = np.nanpercentile(attempts["first_content_s"], 99) * 1000
    return (
        f"{source_tree.name}: {progress.open_stream_count} open streams, "
        f"{arguments.tokens_per_read} tokens per read: "
        f"CPU {(times.user - user_s) / arguments.duration_s:.0%} user + "
        f"{(times.system - system_s) / arguments.duration_s:.0%} system, {memory >> 20} MiB, "
        f"{request_ms:.2f} ms per request, "
        f"lag p50 {lags_ms[0]:.1f} p99 {lags_ms[1]:.1f} max {lags_ms[2]:.1f} ms, "
        f"{progress.good_count} good, {progress.bad_count} bad ({wrong_count} wrong), "
        f"p99 first token {first_token_ms:.0f} ms, stalled {progress.stalled_s:.1f} s"
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--streams", type=int, default=2500)
    parser.add_argument("--tokens-per-read", type=int, default=1)
    parser.add_argument("--unmerged", action="store_true", help="one event per token, not per read")
    parser.add_argument("--traffic", default="{}", help="further keys of a scenario's traffic, as JSON")
    parser.add_argument("--servers", type=int, default=3)
    parser.add_argument("--duration-s", type=float, default=15)
    parser.add_argument("--compare", type=Path, nargs="+", default=[], help="checkouts to run side by side")
    arguments = parser.parse_args()
    with socket.socket() as reserved, tempfile.TemporaryDirectory() as path:
        reserved.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEPORT, 1)
        reserved.bind(("127.0.0.1", 0))
        port = reserved.getsockname()[1]
        for _ in range(arguments.servers):
            multiprocessing.Process(target=run_server, args=(port, arguments), daemon=True).start()
        source_trees = [*arguments.compare, REPOSITORY_ROOT]
        with ThreadPoolExecutor(len(source_trees)) as threads:
            results = [
                threads.submit(
                    measure_generator, RunDirectory(Path(tempfile.mkdtemp(dir=path))), port, arguments, tree
                )
                for tree in source_trees
            ]
        for result in results:
            print(result.result())


if __name__ == "__main__":
    main()
