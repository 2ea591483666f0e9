"""Measures the sleeping engine's CPU per token at its rated 400 streams, without an agent.

python -m benchmarks.simulation.engine
"""

import asyncio
import tempfile
import time
from pathlib import Path

import uvloop

from spotmesh.protocol.frames import Start
from spotmesh.sim.engine import SleepingEngine
from tests.support.recorded_run import create_scenario

STREAM_COUNT = 400
DURATION_S = 10


class CountingGeneration:
    request = Start(1, "id", "completions", b'{"prompt":"a","max_tokens":100000}', 1, "c", 0)
    token_count = 0

    def add_chunks(self, chunks, token_count):
        self.token_count += token_count


async def measure_engine(log_file):
    engine = SleepingEngine(create_scenario(replica={"rated_streams": STREAM_COUNT}).replica, log_file, 0)
    await engine.wait_until_ready()
    generations = [CountingGeneration() for _ in range(STREAM_COUNT)]
    for generation in generations:
        engine.start(generation)
    start_cpu_s = time.process_time()
    await asyncio.sleep(DURATION_S)
    cpu_s = time.process_time() - start_cpu_s
    token_count = sum(generation.token_count for generation in generations)
    print(
        f"{token_count:,} tokens, {cpu_s / token_count * 1e6:.2f} µs each, {cpu_s / DURATION_S:.1%} of a core"
    )
    await engine.close()


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as path:
        uvloop.run(measure_engine(Path(path) / "engine.bin"))
