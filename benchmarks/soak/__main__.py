"""Runs a cluster under random faults with a 30 s ID retention, and checks it for leaks and early trimming.

    python -m benchmarks.soak run D      # 31 minutes on about 5 cores, then the check
    python -m benchmarks.soak check D

Both exit with 0 only if every promise held, every series is flat, and every probed ID was kept for the
retention and then trimmed. check.py has the limits.
"""

import argparse
import asyncio
import os
import sys
import tempfile
import time
from pathlib import Path

import msgspec
import yaml

from benchmarks.soak.check import check_run
from benchmarks.soak.probe import create_sampler_environment, probe_cluster
from benchmarks.soak.records import RECORDS_FILE, RETENTION_S
from benchmarks.soak.scenario import create_scenario
from spotmesh.sim.cluster.manifest import ClusterManifest
from spotmesh.sim.records import RecordError, read_json


async def wait_for_manifest(directory, process):
    while process.returncode is None:
        try:
            return read_json(directory / "cluster.json", ClusterManifest)
        except RecordError:
            await asyncio.sleep(0.5)
    sys.exit(f"spotmesh run exited with code {process.returncode} before time 0")


async def run_soak(directory, seed, duration_s):
    with (
        tempfile.NamedTemporaryFile("w", suffix=".yaml") as scenario_file,
        tempfile.TemporaryDirectory() as heap_directory,
    ):
        yaml.safe_dump(create_scenario(seed, duration_s), scenario_file)
        process = await asyncio.create_subprocess_exec(
            *(sys.executable, "-m", "spotmesh", "run", scenario_file.name, "--run-dir", directory),
            *("--store", "etcd", "--set", f"ledger.retention_s={RETENTION_S}", "--set", "harness.tls=true"),
            env=os.environ | create_sampler_environment(heap_directory),
        )
        try:
            manifest = await wait_for_manifest(directory, process)
            await asyncio.sleep(manifest.start_time - time.time())
            records = await probe_cluster(
                directory, Path(heap_directory), manifest, seed, duration_s, process
            )
            (directory / RECORDS_FILE).write_bytes(msgspec.json.encode(records))
        except BaseException:
            if process.returncode is None:
                process.terminate()
            raise
        finally:
            await process.wait()


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("command", choices=["run", "check"])
    parser.add_argument("run_directory", type=Path, metavar="D")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--duration-s", type=int, default=1860)
    options = parser.parse_args()
    directory = options.run_directory.resolve()
    if options.command == "run":
        if directory.exists():
            parser.error(f"{directory} exists; a soak requires a new run directory")
        asyncio.run(run_soak(directory, options.seed, options.duration_s))
    try:
        failures = check_run(directory)
    except RecordError as error:
        parser.error(str(error))
    print("\n".join(f"FAILED: {failure}" for failure in failures) or "PASSED")
    sys.exit(bool(failures))


if __name__ == "__main__":
    main()
