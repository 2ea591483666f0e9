"""Measures the checker's time and memory on a synthetic run of the peak scenario's size (3.2 GB on disk).

python -m benchmarks.simulation.checker
"""

import argparse
import resource
import tempfile
import time
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from spotmesh.sim.check import check_run
from spotmesh.sim.records import engine_log, history, write_json
from tests.support.recorded_run import REGIONS, START_TIME, RecordedRun, create_scenario

DURATION_S = 1500
GENERATOR_COUNT = 100
MACHINE_COUNT = 600
RECLAIM_PERIOD = 5
"""One machine in this many is reclaimed."""
ENGINE_EVENTS = {
    engine_log.EngineEvent.START: 0.01,
    engine_log.EngineEvent.FIRST_TOKEN: 0.2,
    engine_log.EngineEvent.FINISH: 1.2,
}
"""Each request's, with the time since it was due."""


def write_run(path, request_count):
    run = RecordedRun(path)
    run.scenario = create_scenario(duration_s=DURATION_S, requests_per_s=[[0, request_count / DURATION_S]])
    run.metadata = replace(run.metadata, generator_hosts=["local"] * GENERATOR_COUNT)
    machine_ids = [f"{list(REGIONS)[index % 3]}-{index + 2}" for index in range(MACHINE_COUNT)]
    for index, machine_id in enumerate(machine_ids):
        run.add_machine(machine_id, -10, -5)
        if index % RECLAIM_PERIOD == 0:
            run.terminate_machine(machine_id, 200 + 2 * index, notice_s=170 + 2 * index)
    run.write()
    rng = np.random.default_rng(1)
    count = request_count // GENERATOR_COUNT
    for index in range(GENERATOR_COUNT):
        attempts = np.repeat(np.array([run.attempts[0]], history.RECORD_FIELDS), count)
        attempts["request_key"] = rng.integers(1 << 63, size=count)
        attempts["due_s"] = np.sort(rng.uniform(0, DURATION_S, count))
        attempts["first_content_s"] = rng.uniform(0.2, 0.6, count)
        attempts["max_gap_s"] = rng.uniform(0.03, 0.15, count)
        attempts["tenant"] = rng.integers(10_000, size=count)
        attempts.tofile(run.directory.get_history_file(index))
        progress = history.TrafficProgress(request_count=count, attempt_count=count, is_finished=True)
        write_json(run.directory.get_progress_file(index), progress)
        records = np.zeros((count, len(ENGINE_EVENTS)), engine_log.RECORD_FIELDS)
        records["kind"], records["request_key"] = list(ENGINE_EVENTS), attempts["request_key"][:, None]
        records["time"] = START_TIME + attempts["due_s"][:, None] + list(ENGINE_EVENTS.values())
        for offset, machine_id in enumerate(machine_ids):
            with run.directory.get_engine_file(machine_id, 1).open("ab") as file:
                file.write(records[offset::MACHINE_COUNT].tobytes())


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--requests", type=int, default=37_500_000)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as path:
        write_run(Path(path), arguments.requests)
        start_s, start_cpu_s = time.monotonic(), time.process_time()
        report = check_run([Path(path)])
        print(
            f"{report.requests:,} requests, {report.fault_affected_attempts:,} affected, "
            f"passed {report.passed}: "
            f"{time.monotonic() - start_s:.0f} s, {time.process_time() - start_cpu_s:.0f} s of CPU, "
            f"peak memory {resource.getrusage(resource.RUSAGE_SELF).ru_maxrss / 2**20:.1f} GiB"
        )


if __name__ == "__main__":
    main()
