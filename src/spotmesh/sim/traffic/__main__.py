"""One generator process."""

import argparse
from pathlib import Path

from spotmesh.config.base import ConfigError
from spotmesh.runtime.process import run_process
from spotmesh.sim.records import RecordError, RunDirectory
from spotmesh.sim.traffic.generator import run_generator


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m spotmesh.sim.traffic", description=__doc__)
    parser.add_argument("run_directory", type=Path, help="holds scenario.json, and run.json by time 0")
    parser.add_argument("index", type=int, help="the index in run.json's generator_hosts")
    arguments = parser.parse_args()
    try:
        run_process(lambda: run_generator(RunDirectory(arguments.run_directory), arguments.index))
    except (ConfigError, RecordError) as error:
        parser.error(str(error))


if __name__ == "__main__":
    main()
