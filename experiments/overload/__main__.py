"""Writes a copy of the source in which delay_limit.py replaces the cost model.

python -m experiments.overload D
python -m benchmarks.router --suites overload --peers --compare delay=D
PYTHONPATH=D/src python -m benchmarks.slow_worker RUN_DIRECTORY
"""

import argparse
import shutil
from pathlib import Path

REPOSITORY_ROOT = Path(__file__).parents[2]


def main():
    parser = argparse.ArgumentParser(prog="python -m experiments.overload", description=__doc__)
    parser.add_argument("output_directory", type=Path, help="must not exist")
    output_directory = parser.parse_args().output_directory
    for name in ("src", "benchmarks"):
        shutil.copytree(REPOSITORY_ROOT / name, output_directory / name)
    with (output_directory / "src/spotmesh/router/admission/decision.py").open("a") as file:
        file.write(Path(__file__).with_name("delay_limit.py").read_text())


if __name__ == "__main__":
    main()
