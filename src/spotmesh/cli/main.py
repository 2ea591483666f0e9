"""Builds the command line. Command modules import their dependencies lazily, to keep `--help` fast."""

import os
import sys
from importlib import metadata
from typing import Annotated

import typer

from spotmesh.cli import (
    apply,
    check,
    cluster,
    demo,
    host,
    keys,
    ledger,
    market,
    operate,
    profile,
    proxy,
    reshard,
    roles,
    setup,
    simulate,
    store,
    usage,
)
from spotmesh.cli.exits import USAGE_ERROR_EXIT_CODE, print_error
from spotmesh.config.base import ConfigError
from spotmesh.runtime.signals import fork_below_init

MODULES_BY_HELP_PANEL = {
    "Simulate": (demo, cluster, check, simulate, market),
    "Set up": (setup, profile),
    "Run one process": (roles, host, proxy),
    "Operate": (operate, apply, ledger, reshard, store, keys, usage),
}


def print_version(is_requested: bool) -> None:
    if is_requested:
        from spotmesh.runtime.link import PROTOCOL_VERSION

        typer.echo(f"spotmesh {metadata.version('spotmesh')} (link protocol {PROTOCOL_VERSION})")
        raise typer.Exit


def accept_global_options(
    _: Annotated[
        bool, typer.Option("--version", callback=print_version, is_eager=True, help="Print the version.")
    ] = False,
) -> None:
    """Each option acts in its callback."""


def create_app() -> typer.Typer:
    app = typer.Typer(
        name="spotmesh",
        help="Serve an LLM on spot machines across regions and clouds.",
        callback=accept_global_options,
        no_args_is_help=True,
        add_completion=False,
        pretty_exceptions_enable=False,
        rich_markup_mode="markdown",
    )
    for panel, modules in MODULES_BY_HELP_PANEL.items():
        panel_app = typer.Typer()
        for module in modules:
            module.register_commands(panel_app)
        for command in panel_app.registered_commands:
            command.rich_help_panel = panel
        for group in panel_app.registered_groups:
            group.rich_help_panel = panel
        app.add_typer(panel_app)
    return app


def open_standard_descriptors() -> None:
    """A socket would otherwise take the number of a closed one. libuv aborts when it closes such a socket."""
    while (descriptor := os.open(os.devnull, os.O_RDWR)) <= 2:
        os.set_inheritable(descriptor, True)
    os.close(descriptor)


def main() -> None:
    open_standard_descriptors()
    fork_below_init()
    try:
        create_app()(prog_name="spotmesh")
    except* ConfigError as errors:
        # A role's TaskGroups nest the error.
        error: Exception = errors
        while isinstance(error, ExceptionGroup):
            error = error.exceptions[0]
        print_error(str(error))
        sys.exit(USAGE_ERROR_EXIT_CODE)
