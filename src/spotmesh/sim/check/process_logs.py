"""The promise no_internal_error: no process logs a traceback or an error of its interpreter or event loop."""

import re
from collections.abc import Iterator
from pathlib import Path

from spotmesh.sim.check.report import Violations
from spotmesh.sim.check.run import Run

MAX_EXAMPLE_LENGTH = 300
_INTERNAL_ERROR = re.compile(
    # In a JSON record, the quotes inside a message are escaped, so these two match only fields.
    rb'"exception": "|"level": "(?:error|critical)", "logger": "asyncio"'
    rb"|^[ +|]*(?:Exception Group )?Traceback \(most recent call last\)"
    rb"|^Exception ignored|^Fatal Python error|^[^{].*RuntimeWarning: coroutine "
)


def find_internal_errors(logs_directory: Path) -> Iterator[str]:
    """Yield the position and the start of each such line."""
    for path in sorted(logs_directory.glob("*.log")):
        with path.open("rb") as lines:
            for line_number, line in enumerate(lines, start=1):
                if _INTERNAL_ERROR.search(line):
                    text = line[:MAX_EXAMPLE_LENGTH].decode(errors="replace").rstrip()
                    yield f"{path}, line {line_number}: {text}"


def check_no_internal_error(run: Run, violations: Violations) -> None:
    for directory in run.directories:
        if not directory.logs_directory.is_dir():
            run.problems.append(f"{directory.logs_directory} is missing")
        for description in find_internal_errors(directory.logs_directory):
            violations.add("no_internal_error", "a process logged an internal error", [description])
