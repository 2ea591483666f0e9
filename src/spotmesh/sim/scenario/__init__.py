"""The simulated world as data. Only the `demand` module imports numpy."""

from spotmesh.sim.scenario.fleet import derive_fleet_config
from spotmesh.sim.scenario.loader import load_scenario
from spotmesh.sim.scenario.schema import Scenario, read_scenario, write_scenario
from spotmesh.sim.scenario.targets import resolve_targets

__all__ = [
    "Scenario",
    "derive_fleet_config",
    "load_scenario",
    "read_scenario",
    "resolve_targets",
    "write_scenario",
]
