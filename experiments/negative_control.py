"""The command line that the negative controls share."""

import argparse
from pathlib import Path

from rich.console import Console

from spotmesh.sim.check import check_run, print_report
from spotmesh.sim.cluster.plan import RunOptions
from spotmesh.sim.cluster.run import run_scenario
from spotmesh.sim.scenario import load_scenario


def run_negative_control(description, scenario_file, *, role, entry_point, product_option):
    """Run and check scenario_file with entry_point serving role, unless product_option is given."""
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("run_directory", type=Path)
    parser.add_argument(
        product_option, dest="uses_product", action="store_true", help=f"run the product's {role} instead"
    )
    arguments = parser.parse_args()
    entry_points = {} if arguments.uses_product else {role: entry_point}
    options = RunOptions(arguments.run_directory, entry_points=entry_points)
    if run_scenario(load_scenario(scenario_file), options):
        print_report(check_run([arguments.run_directory]), Console())
