"""The command that changes the configuration of a running service."""

import json
from collections import defaultdict
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from spotmesh.cli.exits import exit_with_error
from spotmesh.cli.options import OptionalConfigOption, read_config
from spotmesh.config.base import ConfigError

if TYPE_CHECKING:
    from spotmesh.config.live import Difference
    from spotmesh.config.service import ServiceConfig
    from spotmesh.store.applied_config import ConfigReport

POLL_INTERVAL_S = 0.3
ADOPTION_TIMEOUT_S = 15.0
_REPLICA_KEYS = ("engine", "replica", "model", "agent_admin_port", "ttft_target_s")


def _format_difference(difference: "Difference") -> str:
    path, old_text, new_text = ".".join(difference.path), *map(json.dumps, difference[1:])
    if isinstance(difference.old_value, dict) and difference.new_value is None:
        return f"- {path}"
    if isinstance(difference.new_value, dict) and difference.old_value is None:
        return f"+ {path}: {new_text}"
    return f"~ {path}: {old_text} -> {new_text}"


def _is_same_relative_path(difference: "Difference", directory: Path) -> bool:
    """Each host resolves a relative path from the directory of its own copy of the file."""
    from spotmesh.config.loader import PATH_FIELD_SUFFIXES

    path, old_value, new_value = difference
    return (
        path[-1].endswith(PATH_FIELD_SUFFIXES)
        and str(new_value).startswith(f"{directory}/")
        and str(old_value).endswith(new_value.removeprefix(str(directory)))
    )


def _print_differences(config: "ServiceConfig", directory: Path, reports: dict[str, "ConfigReport"]) -> None:
    from spotmesh.config.live import convert_to_document, list_differences

    document = convert_to_document(config)
    live_lines: dict[str, None] = {}
    restart_lines: dict[str, list[str]] = defaultdict(list)
    notes: dict[str, None] = {}
    for process, report in reports.items():
        for difference in list_differences(report.config, document):
            line, key = _format_difference(difference), difference.path[0]
            if difference.is_live:
                live_lines[line] = None
                if key == "machine_types" or (key == "regions" and line.startswith("+")):
                    notes[f"New replicas read `{key}` from their own copy of the file. Update it first."] = (
                        None
                    )
            elif key == "revision":
                notes[f"`revision` changes with `spotmesh rollout {config.revision}`."] = None
            elif not _is_same_relative_path(difference, directory):
                restart_lines[line].append(process)
                if key in _REPLICA_KEYS:
                    notes[f"Replicas take `{key}` only through a rollout."] = None
    typer.echo("\n  ".join(["Changes without a restart:", *(live_lines or ["none"])]))
    if restart_lines:
        lines = (f"{line} (still in {', '.join(processes)})" for line, processes in restart_lines.items())
        typer.echo("\n  ".join(["Not applied, since they need a restart:", *lines]))
    for note in notes:
        typer.echo(note)


async def _wait_for_adoption(config: "ServiceConfig", version: int) -> None:
    import asyncio
    import time

    from spotmesh.controller.admin.configuration import fetch_config_reports
    from spotmesh.runtime.admin import AdminError

    deadline = time.monotonic() + ADOPTION_TIMEOUT_S
    while True:
        replies = await fetch_config_reports(config)
        reports = {name: reply for name, reply in replies.items() if not isinstance(reply, AdminError)}
        pending = [name for name, report in reports.items() if report.version < version]
        if not pending or time.monotonic() >= deadline:
            break
        await asyncio.sleep(POLL_INTERVAL_S)
    errors = [f"{name} has not read them from the control store yet" for name in pending]
    errors += [f"{name} {report.error}" for name, report in reports.items() if report.error]
    if errors:
        exit_with_error(f"the settings are stored, but {'; '.join(errors)}")
    for name in sorted(replies.keys() - reports.keys()):
        typer.echo(f"warning: {name} does not answer. It takes the settings when it returns.", err=True)
    typer.echo(f"Applied in {len(reports)} of {len(replies)} controllers and routers.")


async def _apply_file(path: Path, *, is_dry_run: bool) -> None:
    from spotmesh.config.live import extract_live_settings
    from spotmesh.controller.admin.configuration import ConfigChange, fetch_config_reports, submit_change
    from spotmesh.runtime.admin import AdminError

    config = read_config(path)
    reports = {}
    for process, reply in (await fetch_config_reports(config)).items():
        if not isinstance(reply, AdminError):
            if reply.config["name"] != config.name:
                raise ConfigError(
                    f"{process} belongs to the service {reply.config['name']}, not {config.name}"
                )
            reports[process] = reply
        elif reply.status is not None:
            exit_with_error(f"{process}: {reply}; nothing has changed")
        else:
            typer.echo(f"warning: {process}: {reply}", err=True)
    names = [name for name in config.controllers if f"controller {name}" in reports]
    if not names:
        exit_with_error("no controller answered; nothing has changed")
    base_version = max(report.version for report in reports.values())
    # Equal reports do not show that nothing changes: those processes may be cut off from the store.
    _print_differences(config, path.absolute().parent, reports)
    try:
        change = ConfigChange(extract_live_settings(config), base_version, is_dry_run)
        version = await submit_change(config, names, change)
    except AdminError as error:
        if error.status == 400:
            raise ConfigError(f"{error}; nothing has changed") from None
        exit_with_error(str(error))
    if is_dry_run:
        typer.echo("The controllers would accept this. Nothing has changed.")
    else:
        await _wait_for_adoption(config, version)


def apply_config(
    file: Annotated[Path | None, typer.Argument(metavar="[FILE]", help="Default: --config.")] = None,
    config_file: OptionalConfigOption = None,
    is_dry_run: Annotated[bool, typer.Option("--dry-run", help="Only show and check the changes.")] = False,
) -> None:
    """Change regions, machine types, limits, schedules and the policy of the running service."""
    import asyncio

    if (path := file or config_file) is None:
        raise ConfigError("give FILE, or set SPOTMESH_CONFIG")
    asyncio.run(_apply_file(path, is_dry_run=is_dry_run))


def register_commands(app: typer.Typer) -> None:
    app.command("apply")(apply_config)
