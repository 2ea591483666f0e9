"""Runs two-writers.yaml and checks it. The checker is expected to report that one_completion failed.

python -m experiments.ledger_without_compare RUN_DIRECTORY [--with-compare]
"""

import argparse
from pathlib import Path

from rich.console import Console

from experiments.ledger_without_compare import ENTRY_POINT
from spotmesh.sim.check import check_run, print_report
from spotmesh.sim.cluster.plan import RunOptions
from spotmesh.sim.cluster.run import run_scenario
from spotmesh.sim.scenario import load_scenario

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("run_directory", type=Path)
parser.add_argument("--with-compare", action="store_true", help="run the product's ledger instead")
arguments = parser.parse_args()
entry_points = {} if arguments.with_compare else {"ledger": ENTRY_POINT}
scenario = load_scenario(Path(__file__).with_name("two-writers.yaml"))
if run_scenario(scenario, RunOptions(arguments.run_directory, entry_points=entry_points)):
    print_report(check_run([arguments.run_directory]), Console())
