"""The main module of the processes that the harness starts. Its argument is a ProcessSpec file."""

import sys
from pathlib import Path

from spotmesh.sim.cluster.spec import ProcessSpec, run_role
from spotmesh.sim.records import read_json

if __name__ == "__main__":
    run_role(read_json(Path(sys.argv[1]), ProcessSpec))
