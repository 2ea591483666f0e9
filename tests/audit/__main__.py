"""python -m tests.audit [CASE...] [--output-directory D] [--seed N] [--jobs N]"""

import argparse
import sys
import tempfile
from concurrent.futures import ProcessPoolExecutor, as_completed
from pathlib import Path

from tests.audit.cases import CASES
from tests.audit.report import audit_case


def run_audit():
    parser = argparse.ArgumentParser(prog="python -m tests.audit")
    parser.add_argument("cases", nargs="*", metavar="CASE", help=f"default: all of {', '.join(CASES)}")
    parser.add_argument("--output-directory", type=Path)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--jobs", type=int, default=2, help="clusters at a time; each uses about 2 cores")
    options = parser.parse_args()
    if unknown_names := set(options.cases) - set(CASES):
        parser.error(f"unknown CASE: {', '.join(sorted(unknown_names))}")
    output_directory = options.output_directory or Path(tempfile.mkdtemp(prefix="spotmesh-audit-"))
    print(f"Records and logs: {output_directory}", flush=True)
    has_failed = False
    with ProcessPoolExecutor(options.jobs) as pool:
        futures = [
            pool.submit(audit_case, name, output_directory / name, options.seed)
            for name in options.cases or CASES
        ]
        for future in as_completed(futures):
            verdict, summary = future.result()
            print(summary, flush=True)
            has_failed |= verdict != "passed"
    return int(has_failed)


if __name__ == "__main__":
    sys.exit(run_audit())
