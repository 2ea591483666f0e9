"""The commands with which an operator reads and steers a running service."""

from collections.abc import Callable
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Any

import typer

from spotmesh.cli.exits import FAILURE_EXIT_CODE, exit_with_error
from spotmesh.cli.options import OptionalConfigOption, read_config
from spotmesh.config.base import ConfigError

if TYPE_CHECKING:
    from spotmesh.config.service import ServiceConfig
    from spotmesh.controller.status.operation_progress import Progress
    from spotmesh.protocol.status import OperatorSettings, ServiceStatus

POLL_INTERVAL_S = 1.0

RunDirectoryOption = Annotated[
    Path | None,
    typer.Option(
        "--run-dir", metavar="D", help="Use the configuration of the cluster that `up` started in D."
    ),
]
RegionArgument = Annotated[str, typer.Argument(metavar="REGION", help="A region of the configuration.")]
WaitOption = Annotated[bool, typer.Option("--wait", help="Show progress until the change is complete.")]
TimeoutOption = Annotated[
    float, typer.Option("--timeout", min=0, metavar="SECONDS", help="Exit with 1 after waiting this long.")
]


def _load_config(config_file: Path | None, run_directory: Path | None) -> "ServiceConfig":
    if run_directory is not None:
        return read_config(run_directory / "service.yaml")
    if config_file is None:
        raise ConfigError("give --config FILE or --run-dir D, or set SPOTMESH_CONFIG")
    return read_config(config_file)


def _change_settings(config: "ServiceConfig", **fields: Any) -> "OperatorSettings":
    import asyncio

    from spotmesh.controller.admin.client import change_settings
    from spotmesh.protocol.status import SettingsChange
    from spotmesh.runtime.admin import AdminError

    try:
        return asyncio.run(change_settings(config, SettingsChange(**fields)))
    except AdminError as error:
        if error.status == 400:
            raise ConfigError(str(error)) from None
        exit_with_error(str(error))


def _fetch_status(config: "ServiceConfig") -> "ServiceStatus":
    import asyncio

    from spotmesh.controller.admin.client import fetch_status
    from spotmesh.runtime.admin import AdminError

    try:
        return asyncio.run(fetch_status(config))
    except AdminError as error:
        exit_with_error(str(error))


def _wait_until_complete(
    config: "ServiceConfig",
    settings: "OperatorSettings",
    get_progress: "Callable[[ServiceStatus], Progress]",
    timeout_s: float,
) -> None:
    import time

    from spotmesh.controller.status.operation_progress import Progress

    deadline, last_text = time.monotonic() + timeout_s, None
    while True:
        status = _fetch_status(config)
        has_change = status.source == "leader" and status.settings.version >= settings.version
        progress = get_progress(status) if has_change else Progress(False, "Waiting for a leader.")
        if progress.text != last_text:
            last_text = progress.text
            typer.echo(progress.text)
        if progress.is_complete:
            return
        if time.monotonic() >= deadline:
            exit_with_error(f"not complete after {timeout_s:g} s; the change stays in force")
        time.sleep(POLL_INTERVAL_S)


def show_status(
    config_file: OptionalConfigOption = None,
    run_directory: RunDirectoryOption = None,
    is_json: Annotated[bool, typer.Option("--json", help="Print every field as JSON.")] = False,
) -> None:
    """Show health, replicas, routers, cost and recent decisions. Exit 1 if no process answers."""
    import msgspec

    status = _fetch_status(_load_config(config_file, run_directory))
    if is_json:
        typer.echo(msgspec.json.format(msgspec.json.encode(status)))
    else:
        from spotmesh.cli.status_view import print_status

        print_status(status)
    if status.source == "none":
        raise typer.Exit(FAILURE_EXIT_CODE)


def cordon_region(
    region: RegionArgument,
    config_file: OptionalConfigOption = None,
    run_directory: RunDirectoryOption = None,
    waits: WaitOption = False,
    timeout_s: TimeoutOption = 3600,
) -> None:
    """Move every replica out of a region, new before old, and launch nothing there."""
    from spotmesh.controller.status.operation_progress import get_cordon_progress

    config = _load_config(config_file, run_directory)
    settings = _change_settings(config, cordon_region=region)
    typer.echo(f"Cordoned {region}. Its replicas serve until their successors are ready.")
    if waits:
        _wait_until_complete(config, settings, lambda status: get_cordon_progress(status, region), timeout_s)


def uncordon_region(
    region: RegionArgument, config_file: OptionalConfigOption = None, run_directory: RunDirectoryOption = None
) -> None:
    """Allow launches in a cordoned region again."""
    _change_settings(_load_config(config_file, run_directory), uncordon_region=region)
    typer.echo(f"Uncordoned {region}.")


def pause_launches(
    config_file: OptionalConfigOption = None, run_directory: RunDirectoryOption = None
) -> None:
    """Stop launching machines. Running replicas keep serving, and reclaimed ones are not replaced."""
    _change_settings(_load_config(config_file, run_directory), mode="paused")
    typer.echo("Launches are paused until `spotmesh resume`.")


def resume_launches(
    config_file: OptionalConfigOption = None, run_directory: RunDirectoryOption = None
) -> None:
    """Launch machines again after `pause` or `teardown`."""
    _change_settings(_load_config(config_file, run_directory), mode="running")
    typer.echo("Launches are resumed.")


def roll_out_revision(
    revision: Annotated[str, typer.Argument(metavar="REVISION", help="The model revision to serve.")],
    config_file: OptionalConfigOption = None,
    run_directory: RunDirectoryOption = None,
    waits: WaitOption = False,
    timeout_s: TimeoutOption = 7200,
    traffic_share: Annotated[
        float | None,
        typer.Option(
            metavar="SHARE", help="Run it as a canary for this share of conversations, such as 0.05."
        ),
    ] = None,
) -> None:
    """Replace every replica with one of a new model revision, new before old and never below the floor."""
    from spotmesh.controller.status.operation_progress import (
        find_suspension,
        get_canary_progress,
        get_rollout_progress,
    )

    def get_progress(status: "ServiceStatus") -> "Progress":
        if warning := find_suspension(status, revision):
            exit_with_error(f"{warning}. It is tried again until you roll out another revision")
        canary = settings.canary
        return get_canary_progress(status, canary) if canary else get_rollout_progress(status, revision)

    if traffic_share is not None and not 0 < traffic_share < 1:
        raise ConfigError(
            f"--traffic-share is {traffic_share:g}, and must be above 0 and below 1, such as 0.05 for 5%. "
            "To complete a canary, omit the option. To end one, roll out the stable revision."
        )
    config = _load_config(config_file, run_directory)
    settings = _change_settings(config, revision=revision, traffic_share=traffic_share)
    if canary := settings.canary:
        typer.echo(
            f"Revision {revision} gets {100 * canary.traffic_share:g}% of the conversations, once ready. "
            f"`spotmesh rollout {revision}` completes it, and `spotmesh rollout {settings.revision}` ends it."
        )
    else:
        typer.echo(f"Rolling out revision {revision}. Set `revision` in the configuration to match.")
    if waits:
        _wait_until_complete(config, settings, get_progress, timeout_s)


def tear_down_fleet(
    config_file: OptionalConfigOption = None,
    run_directory: RunDirectoryOption = None,
    is_confirmed: Annotated[bool, typer.Option("--yes", help="Do not ask for confirmation.")] = False,
    timeout_s: TimeoutOption = 900,
) -> None:
    """Drain and terminate every machine, and wait until every market's listing shows none."""
    from spotmesh.controller.status.operation_progress import TeardownVerifier

    config = _load_config(config_file, run_directory)
    if not is_confirmed:
        typer.confirm(f"Terminate every machine of the service {config.name}?", abort=True)
    settings = _change_settings(config, mode="teardown")
    _wait_until_complete(config, settings, TeardownVerifier().get_progress, timeout_s)


def register_commands(app: typer.Typer) -> None:
    app.command("status")(show_status)
    app.command("cordon")(cordon_region)
    app.command("uncordon")(uncordon_region)
    app.command("pause")(pause_launches)
    app.command("resume")(resume_launches)
    app.command("rollout")(roll_out_revision)
    app.command("teardown")(tear_down_fleet)
