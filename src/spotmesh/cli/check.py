"""`spotmesh check`."""

from pathlib import Path
from typing import Annotated

import typer

from spotmesh.cli.exits import FAILURE_EXIT_CODE


def register_commands(app: typer.Typer) -> None:
    app.command("check")(check_directories)


def check_directories(
    directories: Annotated[list[Path], typer.Argument(help="The run directory of each host of one run.")],
    shows_times: Annotated[
        bool, typer.Option("--times", help="Also print where the time went, by phase, role and host.")
    ] = False,
) -> None:
    """Score a recorded run and check its promises.

    Writes report.json and timeline.png in the first directory.
    An invalid run or a broken promise gives exit code 1.
    """
    from spotmesh.sim.check import check_run, print_report, print_time_tables

    report = check_run(directories)
    print_report(report)
    if shows_times:
        print_time_tables(report)
    raise typer.Exit(0 if report.passed else FAILURE_EXIT_CODE)
