"""The `demo` command."""

import tempfile
from functools import partial
from importlib import resources
from pathlib import Path
from typing import Annotated

import typer

from spotmesh.cli.check import check_directories
from spotmesh.cli.cluster import run_or_exit
from spotmesh.cli.exits import INTERRUPTED_EXIT_CODE


def run_demo(
    run_directory: Annotated[
        Path | None,
        typer.Option(
            "--run-dir", metavar="D", help="For logs and records. Default: a new temporary directory."
        ),
    ] = None,
) -> None:
    """Watch a small local cluster stream answers through reclaims and a router's death. Takes 90 seconds."""
    from rich.console import Console

    from spotmesh.sim.cluster.plan import RunOptions
    from spotmesh.sim.cluster.progress import show_progress
    from spotmesh.sim.scenario import load_scenario
    from spotmesh.sim.scenario.events import KillEvent, ReclaimEvent

    with resources.as_file(resources.files("spotmesh.sim.cluster") / "demo.yaml") as scenario_file:
        scenario = load_scenario(scenario_file)
    run_directory = run_directory or Path(tempfile.mkdtemp(prefix="spotmesh-demo-"))
    typer.echo(f"Starting {len(scenario.regions)} simulated regions. Logs and records: {run_directory}")
    for event in scenario.events:
        if isinstance(event, ReclaimEvent):
            targets = " and ".join(event.targets)
            typer.echo(
                f"At {event.at_s:g} s, {event.fraction:.0%} of the spot machines in {targets} are reclaimed."
            )
        elif isinstance(event, KillEvent):
            typer.echo(f"At {event.at_s:g} s, a {event.role} is killed, and its clients reconnect.")
    if not run_or_exit(scenario, RunOptions(run_directory), partial(show_progress, console=Console())):
        raise typer.Exit(INTERRUPTED_EXIT_CODE)
    check_directories([run_directory])


def register_commands(app: typer.Typer) -> None:
    app.command("demo")(run_demo)
