"""Measures the router beside other proxies, and prints one CSV row per result.

Needs Linux with user namespaces, gcc, OpenSSL's headers, iproute2, haproxy and nginx.
docs/reference/performance.md describes the method.
"""

import argparse
import contextlib
import os
import re
import subprocess
import sys
import tempfile
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import msgspec

from benchmarks.router.measure import REPOSITORY_ROOT, run_case
from benchmarks.router.model import CORES_PER_WORKER, Result, Tools
from benchmarks.router.proxies import PEERS
from benchmarks.router.suites import SUITES

SGLANG_REQUIREMENT = "sglang-router==0.3.2"
SGLANG_ENVIRONMENT = REPOSITORY_ROOT / ".tools" / "sglang-router"


class CorePool:
    """Gives each job cores of its own."""

    def __init__(self, cores):
        self._free_cores = sorted(cores)
        self._condition = threading.Condition()

    @contextlib.contextmanager
    def reserve_cores(self, core_count):
        with self._condition:
            self._condition.wait_for(lambda: len(self._free_cores) >= core_count)
            cores, self._free_cores = self._free_cores[:core_count], self._free_cores[core_count:]
        try:
            yield cores
        finally:
            with self._condition:
                self._free_cores = sorted(self._free_cores + cores)
                self._condition.notify_all()


def parse_source_tree(argument):
    name, _, path = argument.partition("=")
    if not Path(path, "src", "spotmesh").is_dir():
        raise argparse.ArgumentTypeError(f"expected NAME=PATH with PATH/src/spotmesh, not {argument!r}")
    return name, str(Path(path).resolve())


def parse_arguments():
    parser = argparse.ArgumentParser(prog="python -m benchmarks.router", description=__doc__)
    parser.add_argument("--suites", nargs="+", choices=SUITES, default=list(SUITES))
    parser.add_argument("--peers", nargs="*", choices=PEERS, default=PEERS)
    parser.add_argument(
        "--compare",
        nargs="+",
        type=parse_source_tree,
        default=[],
        metavar="NAME=PATH",
        help="other checkouts of spotmesh to measure",
    )
    parser.add_argument(
        "--lengths-file",
        type=Path,
        help="CSV with ContextTokens and GeneratedTokens; without it, the shape `short` is skipped",
    )
    parser.add_argument(
        "--series",
        type=re.compile,
        default="",
        help="run only the jobs whose SUITE/NAME matches this regular expression",
    )
    parser.add_argument("--runs", type=int, default=3)
    return parser.parse_args()


def prepare_tools(arguments, build_directory):
    for program in ("generator", "backend"):
        source, output = Path(__file__).with_name(f"{program}.c"), f"{build_directory}/{program}"
        subprocess.run(["gcc", "-O2", "-Wall", "-o", output, source, "-lssl", "-lcrypto", "-lm"], check=True)
    sglang_python = SGLANG_ENVIRONMENT / "bin" / "python"
    if "sglang" in arguments.peers:
        subprocess.run([sys.executable, "-m", "venv", SGLANG_ENVIRONMENT], check=True)
        subprocess.run([sglang_python, "-m", "pip", "install", "-qq", SGLANG_REQUIREMENT], check=True)
    source_trees = {"spotmesh": str(REPOSITORY_ROOT), **dict(arguments.compare)}
    lengths_file = arguments.lengths_file and str(arguments.lengths_file.resolve(strict=True))
    return Tools(build_directory, source_trees, str(sglang_python), lengths_file)


def format_row(name, result):
    values = (
        round(value) if value >= 100 else float(f"{value:.3g}") for value in msgspec.structs.astuple(result)
    )
    return ",".join([name, *(f"{value:g}" for value in values)])


def run_job(suite_name, job, tools, core_pool):
    def measure(case):
        result = run_case(case, tools, cores)
        print(format_row(f"# {suite_name}/{job.name}", result), file=sys.stderr)
        return result

    with core_pool.reserve_cores(job.case.count_cores()) as cores:
        results = job.run(job.case, measure)
    return [format_row(f"{suite_name}/{job.name}{suffix}", result) for suffix, result in results.items()]


def main():
    arguments = parse_arguments()
    cores = os.sched_getaffinity(0)
    if len(cores) < CORES_PER_WORKER:
        sys.exit(f"the benchmark needs {CORES_PER_WORKER} cores, but has {len(cores)}")
    with tempfile.TemporaryDirectory() as build_directory, ThreadPoolExecutor(len(cores)) as executor:
        tools, core_pool = prepare_tools(arguments, build_directory), CorePool(cores)
        jobs = [
            (suite_name, job)
            for suite_name in arguments.suites
            for job in SUITES[suite_name](list(tools.source_trees), arguments.peers)
            if arguments.series.search(f"{suite_name}/{job.name}")
            and job.case.count_cores() <= len(cores)
            and (tools.lengths_file or not job.case.uses_lengths_file)
        ]
        print(",".join(["series", *Result.__struct_fields__]))
        for _ in range(arguments.runs):
            for rows in executor.map(lambda entry: run_job(*entry, tools, core_pool), jobs):
                print(*rows, sep="\n", flush=True)


if __name__ == "__main__":
    main()
