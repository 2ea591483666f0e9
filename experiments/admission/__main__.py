"""Runs a scenario with one variant of admission. Every argument of `spotmesh run` applies.

python -m experiments.admission VARIANT SCENARIO --run-dir D [OPTIONS]
python -m experiments.admission.summary D [D ...]
"""

import sys
from dataclasses import replace
from unittest.mock import patch

from experiments.admission import VARIANTS, get_entry_points
from spotmesh.cli.cluster import run_or_exit
from spotmesh.cli.main import main


def run_variant(variant, arguments):
    def run_with_entry_points(scenario, options, observe):
        return run_or_exit(scenario, replace(options, entry_points=get_entry_points(variant)), observe)

    sys.argv[1:] = ["run", *arguments]
    with patch("spotmesh.cli.cluster.run_or_exit", run_with_entry_points):
        main()


if __name__ == "__main__":
    if len(sys.argv) < 2 or sys.argv[1] not in VARIANTS:
        sys.exit(f"{__doc__}\nVARIANT is one of {', '.join(VARIANTS)}.")
    run_variant(sys.argv[1], sys.argv[2:])
