"""Options that several commands share."""

from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

if TYPE_CHECKING:
    from spotmesh.config.service import ServiceConfig

ConfigOption = Annotated[
    Path,
    typer.Option("--config", envvar="SPOTMESH_CONFIG", metavar="FILE", help="The service configuration."),
]


def read_config(config_file: Path) -> "ServiceConfig":
    from spotmesh.config.loader import load_config

    return load_config(config_file)
