"""Options that several commands share."""

from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

if TYPE_CHECKING:
    from spotmesh.config.service import ServiceConfig

_CONFIG_OPTION = typer.Option(
    "--config", envvar="SPOTMESH_CONFIG", metavar="FILE", help="The service configuration."
)
ConfigOption = Annotated[Path, _CONFIG_OPTION]
OptionalConfigOption = Annotated[Path | None, _CONFIG_OPTION]
ScenarioArgument = Annotated[Path, typer.Argument(metavar="SCENARIO", help="A scenario's YAML file.")]
FleetScaleOption = Annotated[float, typer.Option(help="Multiplies the request rate and every capacity.")]
StreamScaleOption = Annotated[float, typer.Option(help="Multiplies the load on each replica.")]
SeedOption = Annotated[int | None, typer.Option(help="Replaces the scenario's seed.")]


def read_config(config_file: Path) -> "ServiceConfig":
    from spotmesh.config.loader import load_config

    return load_config(config_file)
