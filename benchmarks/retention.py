"""Compares an agent's CPU time per token with and without retained answers.

python -m benchmarks.retention [PAIR_COUNT]

Each run sends 100 Starts through WorkerLink, which writes its frames to sockets. `http` reads the tokens from
a model server in another process, as a production agent does. `sleeping` makes them in process at almost no
cost, which is the worst case for the ratio.
"""

import asyncio
import json
import os
import socket
import statistics
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import msgspec
import uvloop

from spotmesh.agent.http_engine.engine import HttpEngine
from spotmesh.agent.links import WorkerLink
from spotmesh.agent.replica import Replica
from spotmesh.config.engine import EngineConfig
from spotmesh.protocol.control import MachineIdentity
from spotmesh.protocol.frames import SetFlushInterval, Start
from spotmesh.protocol.load import Workload
from spotmesh.protocol.slots import Offering
from spotmesh.runtime.credentials import Credentials
from spotmesh.runtime.link import attach_link, format_greeting
from spotmesh.sim.engine import SleepingEngine
from tests.support.data_plane import create_config, wait_until
from tests.support.model_server import ModelServer

STREAM_COUNT = 100
WORKER_COUNT = 4
TOKEN_COUNT = 200
TOKENS_PER_S = 50
CREDENTIALS = Credentials(b"token")


async def serve_model(port):
    server = ModelServer(answer=" word" * TOKEN_COUNT, token_interval_s=1 / TOKENS_PER_S)
    await server.start(port)
    await server.server.serve_forever()


async def connect_worker(replica, flush_interval_s):
    """Return the agent's end of a link whose frames another process discards."""
    own_socket, peer_socket = socket.socketpair()
    greeting = format_greeting(WorkerLink.protocol_version, CREDENTIALS.cluster_token)
    peer_socket.sendall(len(greeting).to_bytes(4, "little") + greeting)
    with peer_socket:
        reader = subprocess.Popen(["cat"], stdin=peer_socket, stdout=subprocess.DEVNULL)
    link = WorkerLink(replica)
    link.max_silent_intervals = sys.maxsize
    await attach_link(own_socket, CREDENTIALS, link, is_dialer=False)
    await wait_until(lambda: link.is_open)
    link.handle_message(SetFlushInterval(flush_interval_s))
    return link, reader


async def measure_run(config, engine, flush_interval_s, is_retained):
    """Return the CPU seconds and the retained bytes per token."""
    replica = Replica(config, MachineIdentity("slot", "machine", Offering("r", "a", "spot"), "1"), engine)
    replica.is_engine_ready = True
    workers = [await connect_worker(replica, flush_interval_s) for _ in range(WORKER_COUNT)]
    fields = {"model": "coder", "messages": [{"role": "user", "content": "a" * 2000}], "stream": True}
    body = json.dumps(fields | {"max_tokens": TOKEN_COUNT}).encode()
    start_cpu_s = time.process_time()
    for index in range(STREAM_COUNT):
        start = Start(
            index + 1, "id", "chat", body, Workload(500, "committed"), f"chatcmpl-{index:024}", 10**9
        )
        start.handle = os.urandom(16) if is_retained else b""
        link = workers[index % WORKER_COUNT][0]
        link.handle_message(link.decoder.decode(msgspec.msgpack.encode(start)))
        await asyncio.sleep(0.005)
    while replica.stream_count:
        await asyncio.sleep(0.2)
    cpu_s, token_count = time.process_time() - start_cpu_s, STREAM_COUNT * TOKEN_COUNT
    assert replica.start_counts["new"] == STREAM_COUNT and len(replica.answers) == STREAM_COUNT * is_retained
    for link, reader in workers:
        link.close()
        await asyncio.to_thread(reader.wait)
    return cpu_s / token_count, replica.answers.size / token_count


async def run_engine(url, flush_interval_s, is_retained):
    with tempfile.TemporaryDirectory() as directory:
        rated = {"rated_streams": 2 * STREAM_COUNT, "tokens_per_s": TOKENS_PER_S}
        config = create_config(Path(directory), replica=rated)
        if url:
            engine = HttpEngine(EngineConfig(url=url), "coder", "1")
        else:
            engine = SleepingEngine(config.replica, Path(directory) / "log", 0)
        await engine.wait_until_ready()
        result = await measure_run(config, engine, flush_interval_s, is_retained)
        await engine.close()
        return result


def run_process(url, flush_interval_s, is_retained, cpu):
    os.sched_setaffinity(0, [cpu])
    return uvloop.run(run_engine(url, flush_interval_s, is_retained))


def compare_runs(name, url, flush_interval_s, pair_count):
    """The two runs of a pair share one CPU at the same time, so a change of its speed affects both."""
    cpus, pairs = sorted(os.sched_getaffinity(0)), []
    for index in range(pair_count):
        with ProcessPoolExecutor(2) as pool:
            cpu = cpus[-1 - index % len(cpus)]
            runs = [pool.submit(run_process, url, flush_interval_s, each, cpu) for each in (False, True)]
            (plain_s, _), (retained_s, size) = (run.result() for run in runs)
        pairs.append((plain_s, retained_s))
    plain_us, retained_us = (statistics.median(each) * 1e6 for each in zip(*pairs, strict=True))
    ratios = " ".join(f"{retained_s / plain_s:.2f}" for plain_s, retained_s in pairs)
    print(
        f"{name}, flush {flush_interval_s:g} s: {plain_us:.2f} µs per token, "
        f"retained {retained_us:.2f} µs and {size:.0f} B; ratios {ratios}",
        flush=True,
    )


def main(pair_count=5):
    with socket.create_server(("127.0.0.1", 0)) as listener:
        port = listener.getsockname()[1]
    code = f"import uvloop, benchmarks.retention as module; uvloop.run(module.serve_model({port}))"
    with subprocess.Popen([sys.executable, "-c", code]) as server:
        try:
            for name, url in (("sleeping", ""), ("http", f"http://127.0.0.1:{port}")):
                for flush_interval_s in (0.02, 0.1):
                    compare_runs(name, url, flush_interval_s, pair_count)
        finally:
            server.terminate()


if __name__ == "__main__":
    main(*map(int, sys.argv[1:]))
