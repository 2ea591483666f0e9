"""The main module of the processes that the harness starts. Its argument is a ProcessSpec file."""

import pkgutil
import sys
from functools import partial
from pathlib import Path

from spotmesh.runtime.process import run_process
from spotmesh.sim.cluster.spec import ProcessSpec
from spotmesh.sim.records import read_json


def run_role(spec: ProcessSpec) -> None:
    serve = pkgutil.resolve_name(spec.entry_points[spec.endpoint.role])
    run_process(partial(serve, spec), spec.loop_factory)


if __name__ == "__main__":
    run_role(read_json(Path(sys.argv[1]), ProcessSpec))
