"""The command that sums usage records."""

import bz2
import codecs
import csv
import gzip
import io
import lzma
import math
import sys
import zlib
from collections.abc import Callable
from datetime import UTC, datetime
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, BinaryIO

import typer

from spotmesh.config.base import ConfigError

if TYPE_CHECKING:
    from spotmesh.router.telemetry.usage_totals import UsageTotals

_FORMULA_PREFIXES = ("=", "+", "-", "@")
_CONTROL_ESCAPES = {code: f"\\x{code:02x}" for code in (*range(0x20), *range(0x7F, 0xA0))} | {
    code: f"\\u{code:04x}" for code in (0x2028, 0x2029)
}
_OPENERS: dict[bytes, Callable[[BinaryIO], io.BufferedIOBase]] = {
    b"\x1f\x8b": gzip.open,
    b"BZh": bz2.open,
    b"\xfd7zXZ": lzma.open,
}
"""By the first bytes of a compressed file. Its name proves nothing."""


def _list_files(path: Path, visited_directories: set[Path]) -> list[Path]:
    """Follow links. Path.rglob() would skip them, and any directory that it cannot read."""
    if not path.is_dir():
        return [path]
    if (directory := path.resolve()) in visited_directories:
        return []
    visited_directories.add(directory)
    try:
        children = [child for child in sorted(path.iterdir()) if child.name != "lost+found"]
    except OSError as error:
        raise ConfigError(f"{path}: {error.strerror}") from None
    return [file for child in children for file in _list_files(child, visited_directories)]


def _add_file(totals: "UsageTotals", path: Path) -> int:
    """Return the number of damaged lines. Raise ValueError if it is not a usage file."""
    try:
        with path.open("rb") as file:
            start = file.peek()
            opener = next((opener for magic, opener in _OPENERS.items() if start.startswith(magic)), None)
            lines = (line.removeprefix(codecs.BOM_UTF8) for line in (opener(file) if opener else file))
            return totals.add_lines(lines)
    except (OSError, EOFError, zlib.error, lzma.LZMAError) as error:
        raise ConfigError(f"{path}: {getattr(error, 'strerror', None) or error}") from None


def _format_cell(value: object) -> object:
    """Clients choose the tenant. A control character could end its row, and a formula would run."""
    if not isinstance(value, str):
        return value
    text = value.translate(_CONTROL_ESCAPES)
    return f"'{text}" if text.lstrip().startswith(_FORMULA_PREFIXES) else text


def _list_warnings(totals: "UsageTotals") -> list[str]:
    warnings = []
    for worker, losses in sorted(totals.losses.items()):
        if losses.interrupted_count:
            warnings.append(f"worker {worker} was killed with {losses.interrupted_count} open requests")
        if losses.dropped_count:
            warnings.append(
                f"worker {worker} dropped {losses.dropped_count} records, with "
                f"{losses.dropped_prompt_tokens} prompt tokens and "
                f"{losses.dropped_completion_tokens} completion tokens"
            )
        if losses.dropped_totals:
            billed_count = sum(each.requests for each in losses.dropped_totals if not each.may_repeat)
            warnings.append(f"the bill includes {billed_count} of those, from the worker's totals per key")
        warnings += [
            f"the bill omits {each.requests} {each.outcome} requests of the key {each.key_id} "
            f"({each.key_name}), with {each.prompt_tokens} prompt tokens and {each.completion_tokens} "
            f"completion tokens, because other records may count the same responses"
            for each in losses.dropped_totals
            if each.may_repeat
        ]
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
    totals, warnings = UsageTotals(), []
    for path in paths:
        files = _list_files(path, set())
        for file in files.copy():
            try:
                if damaged_count := _add_file(totals, file):
                    warnings.append(f"{damaged_count} lines are damaged in {file}")
            except ValueError as error:
                if file == path or ".jsonl" in file.name:
                    raise ConfigError(f"{file}: {error}") from None
                warnings.append(f"skipped {file}: {error}")
                files.remove(file)
        if not files:
            raise ConfigError(f"{path}: the directory has no usage file")
    start_time = since.replace(tzinfo=UTC).timestamp() if since else -math.inf
    end_time = until.replace(tzinfo=UTC).timestamp() if until else math.inf
    writer = csv.writer(codecs.getwriter("utf-8")(sys.stdout.buffer), lineterminator="\n")
    writer.writerow([*fields, *TOTAL_FIELDS])
    for group, counts in sorted(totals.sum_groups(fields, start_time, end_time).items(), key=str):
        writer.writerow([*map(_format_cell, group), *(counts[name] for name in TOTAL_FIELDS)])
    sys.stdout.flush()
    for warning in warnings + _list_warnings(totals):
        typer.echo(f"warning: {warning}", err=True)
    unnamed_ids = {record.key_id for record in totals.records.values() if not record.key_name}
    if len(unnamed_ids) > 1 and "key_name" in fields and "key_id" not in fields:
        typer.echo(
            f"note: {len(unnamed_ids)} keys have no name; add key_id to --by to separate them", err=True
        )
    for worker, time in sorted(totals.list_open_workers().items()):
        last_time = f"{datetime.fromtimestamp(time, UTC):%Y-%m-%dT%H:%M:%S}"
        typer.echo(f"note: worker {worker} has no final line; its last record is from {last_time}", err=True)


def register_commands(app: typer.Typer) -> None:
    app.command("usage")(sum_usage)
