"""Builds the command line. Command modules import their dependencies lazily, to keep `--help` fast."""

import sys

import typer

from spotmesh.cli import check, cluster, demo, keys, ledger, market, operate, roles, setup, simulate, store
from spotmesh.config.base import ConfigError

USAGE_ERROR_EXIT_CODE = 2


def create_app() -> typer.Typer:
    app = typer.Typer(
        name="spotmesh",
        help="Serve an LLM on spot machines across regions and clouds.",
        no_args_is_help=True,
        add_completion=False,
        pretty_exceptions_enable=False,
        rich_markup_mode=None,
    )
    for module in (demo, setup, roles, operate, cluster, check, simulate, market, ledger, keys, store):
        module.register_commands(app)
    return app


def main() -> None:
    try:
        create_app()(prog_name="spotmesh")
    except ConfigError as error:
        typer.echo(f"error: {error}", err=True)
        sys.exit(USAGE_ERROR_EXIT_CODE)
