"""One generator process."""

import argparse
import gc
from pathlib import Path

from spotmesh.config.base import ConfigError
from spotmesh.runtime.process import run_process
from spotmesh.sim.records import RecordError, RunDirectory
from spotmesh.sim.traffic.generator import run_generator

COLLECTION_THRESHOLD = 200_000
"""Above the objects of all open streams. With Python's 700, collections found nothing, and paused the loop
for up to 36 ms, where a valid run allows a lag of 20 (journal/decisions/simulation-cost.md)."""


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m spotmesh.sim.traffic", description=__doc__)
    parser.add_argument("run_directory", type=Path, help="holds scenario.json, and run.json by time 0")
    parser.add_argument("index", type=int, help="the index in run.json's generator_hosts")
    arguments = parser.parse_args()
    gc.set_threshold(COLLECTION_THRESHOLD)
    try:
        run_process(lambda: run_generator(RunDirectory(arguments.run_directory), arguments.index))
    except (ConfigError, RecordError) as error:
        parser.error(str(error))


if __name__ == "__main__":
    main()
