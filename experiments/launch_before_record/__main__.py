"""Runs crash-after-launch.yaml and checks it. The checker is expected to report that no_untracked failed.

python -m experiments.launch_before_record RUN_DIRECTORY [--with-records]
"""

import argparse
from pathlib import Path

from rich.console import Console

from experiments.launch_before_record import ENTRY_POINT
from spotmesh.sim.check import check_run, print_report
from spotmesh.sim.cluster.plan import RunOptions
from spotmesh.sim.cluster.run import run_scenario
from spotmesh.sim.scenario import load_scenario

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("run_directory", type=Path)
parser.add_argument("--with-records", action="store_true", help="run the product's controller instead")
arguments = parser.parse_args()
entry_points = {} if arguments.with_records else {"controller": ENTRY_POINT}
scenario = load_scenario(Path(__file__).with_name("crash-after-launch.yaml"))
if run_scenario(scenario, RunOptions(arguments.run_directory, entry_points=entry_points)):
    print_report(check_run([arguments.run_directory]), Console())
