"""The commands that run placement policies in simulated time."""

import math
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from spotmesh.cli.options import FleetScaleOption, ScenarioArgument, SeedOption, StreamScaleOption
from spotmesh.config.base import ConfigError
from spotmesh.config.policy import PolicyConfig, PolicyName

if TYPE_CHECKING:
    from rich.progress import Progress

    from spotmesh.sim.offline.scoring import Supply
    from spotmesh.sim.scenario import Scenario

RunDirectoryOption = Annotated[Path, typer.Option("--run-dir", metavar="D", help="For the results.")]


def simulate_policy(
    scenario_file: ScenarioArgument,
    run_directory: RunDirectoryOption,
    policy: Annotated[PolicyName, typer.Option(help="The placement policy.")] = "risk",
    extra_replicas: Annotated[
        int | None, typer.Option(min=0, metavar="N", help="A fixed number of spare replicas.")
    ] = None,
    availability_target: Annotated[
        float, typer.Option(help="The share of demand that the risk policy aims to cover.")
    ] = PolicyConfig().availability_target,
    min_headroom_share: Annotated[
        float, typer.Option(help="The least headroom of the risk policy, as a share of demand.")
    ] = PolicyConfig().min_headroom_share,
    fleet_scale: FleetScaleOption = 1.0,
    stream_scale: StreamScaleOption = 1.0,
    seed: SeedOption = None,
) -> None:
    """Run one policy through a scenario in simulated time. Writes D/report.json and D/replicas.csv."""
    from spotmesh.config.document import convert_document
    from spotmesh.sim.offline.output import write_result
    from spotmesh.sim.offline.simulator import create_scenario_policy, simulate_scenario

    settings = {
        "name": policy,
        "availability_target": availability_target,
        "extra_replicas": extra_replicas,
        "min_headroom_share": min_headroom_share,
    }
    policy_config = convert_document(settings, PolicyConfig, "the command line")
    scenario = _prepare_run(scenario_file, run_directory, fleet_scale, stream_scale, seed)
    with _create_progress() as progress:
        task = progress.add_task(f"Simulating {policy}", total=scenario.duration_s)
        result = simulate_scenario(
            scenario,
            create_scenario_policy(scenario, policy_config),
            lambda time_s: progress.update(task, completed=time_s),
        )
    write_result(scenario, policy_config, result, run_directory)
    report = result.report
    typer.echo(f"policy                {policy}")
    typer.echo(f"unserved per million  {report.unserved_per_million:.1f}")
    typer.echo(f"relative cost         {report.relative_cost:.4f}")
    typer.echo(f"seconds below floor   {report.below_floor_s}")
    _print_supplies(report.supplies)
    typer.echo(f"Wrote report.json and replicas.csv in {run_directory}")


def compare_policies(
    scenario_file: ScenarioArgument,
    run_directory: RunDirectoryOption,
    process_count: Annotated[
        int | None, typer.Option("--processes", min=1, help="Parallel runs. Default: one per core.")
    ] = None,
    fleet_scale: FleetScaleOption = 1.0,
    stream_scale: StreamScaleOption = 1.0,
    seed: SeedOption = None,
) -> None:
    """Plot cost against unserved demand for each policy. Writes D/frontier.png and D/frontier.json."""
    from spotmesh.sim.offline.bound import compute_clairvoyant_cost
    from spotmesh.sim.offline.frontier import (
        describe_setting,
        iterate_frontier,
        list_policy_settings,
        plot_frontier,
    )
    from spotmesh.sim.offline.output import describe_scenario
    from spotmesh.sim.records import write_json

    scenario = _prepare_run(scenario_file, run_directory, fleet_scale, stream_scale, seed)
    policies = list_policy_settings(scenario)
    with _create_progress() as progress:
        runs = iterate_frontier(scenario, policies, process_count)
        points = list(progress.track(runs, total=len(policies), description="Simulating"))
    clairvoyant_cost = compute_clairvoyant_cost(scenario)
    results = {"clairvoyant_cost": clairvoyant_cost, "points": points}
    write_json(run_directory / "frontier.json", describe_scenario(scenario) | results)
    plot_frontier(scenario.name, points, clairvoyant_cost, run_directory / "frontier.png")
    typer.echo(
        f"{'policy':13}{'setting':30}{'relative cost':>14}{'unserved per million':>22}{'with flex':>11}"
    )
    for point in points:
        typer.echo(
            f"{point.policy.name:13}{describe_setting(point.policy):30}{point.relative_cost:14.4f}"
            f"{point.unserved_per_million:22.1f}{point.served_cost_with_flex or math.nan:11.4f}"
        )
    typer.echo(f"{'clairvoyant':13}{'lower bound':30}{clairvoyant_cost:14.4f}")
    typer.echo("with flex: the cost of all work done, if enough flex requests use the spare replicas")
    typer.echo("\nThe default policy:")
    _print_supplies(next(point for point in points if point.policy == PolicyConfig()).supplies)
    typer.echo(f"Wrote frontier.png and frontier.json in {run_directory}")


def _print_supplies(supplies: "list[Supply]") -> None:
    typer.echo(f"{'source':13}{'machine type':30}{'relative cost':>14}{'mean capacity':>22}")
    for item in supplies:
        machine_type = "" if item.source == "overflow" else item.machine_type or "(default)"
        typer.echo(
            f"{item.source:13}{machine_type:30}{item.relative_cost:14.4f}{item.mean_ready_capacity:22.1f}"
        )
    typer.echo(f"saving against on-demand: {1 - sum(item.relative_cost for item in supplies):.1%}")


def _prepare_run(
    scenario_file: Path, run_directory: Path, fleet_scale: float, stream_scale: float, seed: int | None
) -> "Scenario":
    from spotmesh.sim.offline.simulator import validate_scenario
    from spotmesh.sim.scenario import load_scenario

    scenario = load_scenario(scenario_file, fleet_scale=fleet_scale, stream_scale=stream_scale, seed=seed)
    validate_scenario(scenario)
    try:
        run_directory.mkdir(parents=True, exist_ok=True)
    except OSError as error:
        raise ConfigError(f"--run-dir {run_directory}: {error.strerror}") from None
    typer.echo(
        f"Scenario {scenario.name}: {scenario.duration_s:g} s, seed {scenario.seed}, "
        f"fleet scale {fleet_scale:g}, stream scale {stream_scale:g}"
    )
    return scenario


def _create_progress() -> "Progress":
    from rich.console import Console
    from rich.progress import Progress

    console = Console(stderr=True)
    return Progress(console=console, transient=True, disable=not console.is_terminal)


def register_commands(app: typer.Typer) -> None:
    app.command("simulate")(simulate_policy)
    app.command("what-if")(compare_policies)
