"""The open-loop traffic generator. `python -m spotmesh.sim.traffic RUN_DIRECTORY INDEX` runs one process."""

from spotmesh.sim.traffic.generator import count_generators, read_progress, run_generator

__all__ = ["count_generators", "read_progress", "run_generator"]
