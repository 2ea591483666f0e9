"""The commands that run a scenario as real processes."""

import logging
import math
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Literal

import typer

from spotmesh.cli.check import check_directories
from spotmesh.cli.exits import INTERRUPTED_EXIT_CODE, exit_with_error
from spotmesh.cli.options import FleetScaleOption, ScenarioArgument, SeedOption, StreamScaleOption
from spotmesh.config.base import ConfigError
from spotmesh.config.policy import PolicyName

if TYPE_CHECKING:
    from spotmesh.sim.cluster.plan import HostOptions, RunOptions
    from spotmesh.sim.cluster.run import Observer
    from spotmesh.sim.scenario import Scenario

logger = logging.getLogger("spotmesh.sim.cluster")


def run_cluster_command(
    context: typer.Context,
    scenario_file: ScenarioArgument,
    run_directory: Annotated[
        Path, typer.Option("--run-dir", metavar="D", help="For logs and records. Replaces an earlier run's.")
    ],
    fleet_scale: FleetScaleOption = 1.0,
    stream_scale: StreamScaleOption = 1.0,
    seed: SeedOption = None,
    store: Annotated[Literal["sqlite", "etcd"], typer.Option(help="The backend of both stores.")] = "sqlite",
    policy: Annotated[PolicyName, typer.Option(help="The placement policy.")] = "risk",
    assignments: Annotated[
        list[str] | None,
        typer.Option(
            "--set",
            metavar="KEY=VALUE",
            help="Overrides a setting, such as ledger.retention_s=60, routers.*.worker_count=2 or "
            "harness.tls=true. Repeatable.",
        ),
    ] = None,
    data_directory: Annotated[
        Path | None, typer.Option("--data-dir", help="For the stores' files. Default: D/data.")
    ] = None,
    hosts_file: Annotated[
        Path | None, typer.Option("--hosts", help="Which host runs which processes.")
    ] = None,
    host_name: Annotated[
        str | None, typer.Option("--host", help="Several machines: this host's name in the hosts file.")
    ] = None,
    start_time: Annotated[
        float | None, typer.Option(help="Several machines: time 0 in Unix seconds, the same on all hosts.")
    ] = None,
    secrets_directory: Annotated[
        Path | None, typer.Option("--secrets", help="Several machines: a copy of `create-secrets` output.")
    ] = None,
) -> None:
    from spotmesh.sim.cluster.plan import RunOptions
    from spotmesh.sim.cluster.progress import log_progress
    from spotmesh.sim.cluster.settings import parse_assignments
    from spotmesh.sim.scenario import load_scenario

    logging.basicConfig(format="%(asctime)s %(message)s", datefmt="%H:%M:%S")
    logger.setLevel(logging.INFO)
    scenario = load_scenario(scenario_file, fleet_scale=fleet_scale, stream_scale=stream_scale, seed=seed)
    hosts = _create_host_options(hosts_file, host_name, start_time, secrets_directory)
    options = RunOptions(
        run_directory=run_directory,
        store=store,
        policy=policy,
        has_traffic=context.info_name == "run",
        settings=parse_assignments(assignments or []),
        data_directory=data_directory,
        hosts=hosts,
        local_hosts_file=None if hosts else hosts_file,
    )
    is_complete = run_or_exit(scenario, options, log_progress)
    if not options.has_traffic:
        return
    if not is_complete:
        raise typer.Exit(INTERRUPTED_EXIT_CODE)
    if options.hosts:
        logger.info("gather the run directories of all hosts, then run: spotmesh check D1 D2 ...")
    else:
        check_directories([run_directory])


def create_secrets(directory: Annotated[Path, typer.Argument(metavar="DIRECTORY")]) -> None:
    """Write the tokens and the certificate authority that the hosts of one `run --hosts` share."""
    from spotmesh.sim.cluster.secrets import create_shared_secrets

    create_shared_secrets(directory)
    typer.echo(f"Copy {directory} to every host, and pass it as --secrets.")


def run_or_exit(scenario: "Scenario", options: "RunOptions", observe: "Observer") -> bool:
    """Return False if a signal ended the run."""
    from spotmesh.sim.cluster.processes import ClusterError
    from spotmesh.sim.cluster.run import run_scenario

    try:
        return run_scenario(scenario, options, observe)
    except ClusterError as error:
        exit_with_error(str(error))


def _create_host_options(
    hosts_file: Path | None, host_name: str | None, start_time: float | None, secrets_directory: Path | None
) -> "HostOptions | None":
    from spotmesh.sim.cluster.plan import HostOptions

    if (host_name, start_time, secrets_directory) == (None, None, None):
        return None
    if hosts_file is None or host_name is None or start_time is None or secrets_directory is None:
        raise ConfigError("--hosts, --host, --start-time and --secrets must be given together")
    if not 0 < start_time < math.inf:
        raise ConfigError(f"--start-time is {start_time}; expected Unix seconds")
    return HostOptions(hosts_file, host_name, start_time, secrets_directory)


def register_commands(app: typer.Typer) -> None:
    up_help = "Start a scenario's cluster and play its events, without traffic, until SIGTERM or Ctrl-C."
    run_help = (
        "Run a scenario with traffic and check it. Exit 0 only if it is valid and every promise held. "
        "With --host, 0 means only that this host finished: run `spotmesh check` afterwards."
    )
    app.command("up", help=up_help)(run_cluster_command)
    app.command("run", help=run_help)(run_cluster_command)
    app.command("create-secrets")(create_secrets)
