"""The command that simulates the clouds of a hand-written service configuration."""

import enum
from functools import partial
from pathlib import Path
from typing import Annotated

import typer

from spotmesh.cli.options import ConfigOption, read_config


class EngineChoice(enum.StrEnum):
    SLEEPING = "sleeping"
    CONFIGURED = "configured"


def run_markets(
    config_file: ConfigOption,
    run_directory: Annotated[
        Path, typer.Option("--run-dir", metavar="DIRECTORY", help="Receives audit logs and replicas' logs.")
    ] = Path("market-run"),
    scenario_file: Annotated[
        Path | None,
        typer.Option(
            "--scenario",
            metavar="FILE",
            help="Capacities, API limits and market events. Default: ample capacity and no faults.",
        ),
    ] = None,
    engine: Annotated[
        EngineChoice,
        typer.Option(help="What replicas serve: a simulated model, or the configuration's `engine`."),
    ] = EngineChoice.SLEEPING,
) -> None:
    """Simulate a cloud for each region whose provider is `market`. Machines are local processes."""
    from spotmesh.runtime.process import run_process
    from spotmesh.sim.market.standalone import create_default_scenario, serve_standalone_markets
    from spotmesh.sim.scenario import load_scenario

    config = read_config(config_file)
    scenario = load_scenario(scenario_file) if scenario_file else create_default_scenario(config)
    is_sleeping = engine is EngineChoice.SLEEPING
    run_process(partial(serve_standalone_markets, config, scenario, run_directory, is_sleeping=is_sleeping))


def register_commands(app: typer.Typer) -> None:
    app.command("market")(run_markets)
