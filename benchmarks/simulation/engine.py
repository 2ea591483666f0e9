"""Measures an agent's CPU per token at 400 streams: the sleeping engine, the answer path and the outbox.

python -m benchmarks.simulation.engine
"""

import asyncio
import json
import tempfile
import time
from pathlib import Path
from types import SimpleNamespace

import msgspec
import uvloop

from spotmesh.agent.admission.prefill_queue import PrefillQueue
from spotmesh.agent.progress import ProgressMeter
from spotmesh.agent.streams.generation import ForwardedGeneration
from spotmesh.agent.streams.outbox import Outbox
from spotmesh.protocol.frames import Start
from spotmesh.protocol.load import Workload
from spotmesh.sim.engine import SleepingEngine
from tests.support.recorded_run import create_scenario

STREAM_COUNT = 400
WORKER_COUNT = 8
FLUSH_INTERVAL_S = 0.1
TOKEN_COUNT = 240
CHAT = {"messages": [{"role": "user", "content": "a"}]}
KINDS = {
    "text": CHAT,
    "stop": {"prompt": "a", "stop": ["\n\n###"]},
    "reasoning": CHAT | {"reasoning_effort": "low"},
    "tools": CHAT | {"tools": [{"function": {"name": "write_file"}}]},
}


async def measure_kind(log_file, fields):
    spec = create_scenario(replica={"rated_streams": STREAM_COUNT, "prefill_tokens_per_s": 1e6}).replica
    engine = SleepingEngine(spec, log_file, 0)
    await engine.wait_until_ready()
    meter = ProgressMeter(spec, PrefillQueue(spec), time.monotonic())
    outboxes = [Outbox(msgspec.msgpack.encode, lambda: None) for _ in range(WORKER_COUNT)]
    body = json.dumps(fields | {"model": "coder", "max_tokens": TOKEN_COUNT, "stream": True}).encode()
    ended = asyncio.Queue()
    owner = SimpleNamespace(
        handle_first_token=lambda *_: None, handle_first_output=lambda _: None, handle_end=ended.put_nowait
    )
    start_cpu_s = time.process_time()
    for index in range(STREAM_COUNT):
        outbox = outboxes[index % WORKER_COUNT]
        outbox.flush_interval_s = FLUSH_INTERVAL_S
        start = Start(
            index, "id", "chat" if "messages" in fields else "completions", body, Workload(1), "c", 0
        )
        generation = ForwardedGeneration(start, outbox, meter, owner)
        generation.record_start(time.monotonic())
        engine.start(generation)
    for _ in range(STREAM_COUNT):
        assert (await ended.get()).counts.completion_tokens == TOKEN_COUNT
    await engine.close()
    return (time.process_time() - start_cpu_s) / (STREAM_COUNT * TOKEN_COUNT)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as directory:
        for kind, fields in KINDS.items():
            print(
                f"{kind}: {uvloop.run(measure_kind(Path(directory) / kind, fields)) * 1e6:.2f} µs per token"
            )
