"""Exit codes, and the one-line form of an error."""

from typing import NoReturn

import typer

FAILURE_EXIT_CODE = 1
USAGE_ERROR_EXIT_CODE = 2
INTERRUPTED_EXIT_CODE = 130


def print_error(message: str) -> None:
    typer.echo(f"error: {message}", err=True)


def exit_with_error(message: str) -> NoReturn:
    """End a command whose input was valid. For invalid input, raise ConfigError."""
    print_error(message)
    raise typer.Exit(FAILURE_EXIT_CODE)
