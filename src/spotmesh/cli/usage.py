"""The command that sums usage records."""

import codecs
import csv
import gzip
import math
import sys
import zlib
from datetime import UTC, datetime
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from spotmesh.config.base import ConfigError

if TYPE_CHECKING:
    from spotmesh.router.telemetry.usage_totals import UsageTotals

_FORMULA_PREFIXES = ("=", "+", "-", "@", "\t", "\r")


def _list_files(path: Path) -> list[Path]:
    files = sorted([*path.rglob("*.jsonl"), *path.rglob("*.jsonl.gz")]) if path.is_dir() else [path]
    if not files:
        raise ConfigError(f"{path}: the directory has no *.jsonl or *.jsonl.gz file")
    return files


def _add_file(totals: "UsageTotals", path: Path) -> None:
    try:
        with gzip.open(path) if path.suffix == ".gz" else path.open("rb") as file:
            totals.add_lines(line.removeprefix(codecs.BOM_UTF8) for line in file)
    except (OSError, EOFError, zlib.error) as error:
        raise ConfigError(f"{path}: {getattr(error, 'strerror', None) or error}") from None


def _format_cell(value: object) -> object:
    """Clients choose the tenant, and a spreadsheet would run one that looks like a formula."""
    return f"'{value}" if isinstance(value, str) and value.startswith(_FORMULA_PREFIXES) else value


def _list_warnings(totals: "UsageTotals") -> list[str]:
    warnings = [f"{totals.damaged_line_count} lines are damaged"] if totals.damaged_line_count else []
    for worker, losses in sorted(totals.losses.items()):
        if losses.interrupted_count:
            warnings.append(f"worker {worker} was killed with {losses.interrupted_count} open requests")
        if losses.dropped_count:
            warnings.append(
                f"worker {worker} dropped {losses.dropped_count} records, with "
                f"{losses.dropped_prompt_tokens} prompt tokens and "
                f"{losses.dropped_completion_tokens} completion tokens"
            )
    return warnings


def sum_usage(
    paths: Annotated[
        list[Path], typer.Argument(metavar="PATH...", help="Usage files, or directories of them.")
    ],
    by: Annotated[
        str, typer.Option(help="The fields to group by, separated by commas.")
    ] = "key_name,outcome",
    since: Annotated[datetime | None, typer.Option(help="The period's start, in UTC.")] = None,
    until: Annotated[datetime | None, typer.Option(help="The period's end, in UTC. It is excluded.")] = None,
) -> None:
    """Print the requests and tokens in all routers' usage records as CSV. Each response counts once."""
    from spotmesh.router.telemetry.usage_totals import GROUP_FIELDS, TOTAL_FIELDS, UsageTotals

    fields = [field.strip() for field in by.split(",")]
    if not set(fields) <= set(GROUP_FIELDS):
        raise ConfigError(f"--by takes some of {', '.join(GROUP_FIELDS)}, not {by!r}")
    totals = UsageTotals()
    for file in (file for path in paths for file in _list_files(path)):
        _add_file(totals, file)
        if totals.damaged_line_count > 1 and not (totals.records or totals.losses):
            raise ConfigError(f"{file}: expected usage records, as JSON lines in UTF-8")
    start_time = since.replace(tzinfo=UTC).timestamp() if since else -math.inf
    end_time = until.replace(tzinfo=UTC).timestamp() if until else math.inf
    writer = csv.writer(sys.stdout, lineterminator="\n")
    writer.writerow([*fields, *TOTAL_FIELDS])
    for group, counts in sorted(totals.sum_groups(fields, start_time, end_time).items(), key=str):
        writer.writerow([*map(_format_cell, group), *(counts[name] for name in TOTAL_FIELDS)])
    for warning in _list_warnings(totals):
        typer.echo(f"warning: {warning}", err=True)
    for worker, time in sorted(totals.list_open_workers().items()):
        last_time = f"{datetime.fromtimestamp(time, UTC):%Y-%m-%dT%H:%M:%S}"
        typer.echo(f"note: worker {worker} has no final line; its last record is from {last_time}", err=True)


def register_commands(app: typer.Typer) -> None:
    app.command("usage")(sum_usage)
