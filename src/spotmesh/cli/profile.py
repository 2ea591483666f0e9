"""The command that measures a model server."""

import contextlib
import math
import random
import time
from collections.abc import AsyncIterator, Callable
from typing import TYPE_CHECKING, Annotated

import typer

from spotmesh.cli.exits import exit_with_error
from spotmesh.cli.options import OptionalConfigOption, read_config
from spotmesh.config.base import ConfigError

if TYPE_CHECKING:
    from spotmesh.agent.http_engine.engine import HttpEngine
    from spotmesh.agent.http_engine.profiler import Rating, Targets
    from spotmesh.config.engine import EngineConfig

PLOT_WIDTH = 40
POLL_INTERVAL_S = 0.2


def format_plot(rating: "Rating") -> list[str]:
    max_speed = max(point.tokens_per_s for point in rating.points.values())
    lines = [f"streams  {'tokens/s per stream':{PLOT_WIDTH + 7}}  TTFT p90"]
    for count, point in sorted(rating.points.items()):
        bar = "#" * round(PLOT_WIDTH * point.tokens_per_s / max_speed)
        mark = "  <- rated" if count == rating.stream_count else ""
        lines.append(f"{count:7}  {bar:{PLOT_WIDTH}} {point.tokens_per_s:6.1f}  {point.ttft_s:6.2f} s{mark}")
    return lines


@contextlib.asynccontextmanager
async def _start_engine(config: "EngineConfig", model: str, revision: str) -> "AsyncIterator[HttpEngine]":
    """An agent would wait for its server forever. This raises EngineError instead."""
    import asyncio

    from spotmesh.agent.answer.errors import EngineError
    from spotmesh.agent.http_engine.engine import HttpEngine
    from spotmesh.agent.http_engine.probe_requests import generate_plain_answer

    engine = HttpEngine(config, model, revision)
    try:
        if not config.command:
            await generate_plain_answer(engine.client)
        readiness = asyncio.create_task(engine.wait_until_ready())
        while not (readiness.done() or engine.last_error):
            await asyncio.wait([readiness], timeout=POLL_INTERVAL_S)
        if readiness.cancel():
            raise EngineError(str(engine.last_error))
        readiness.result()
        yield engine
    finally:
        await engine.close()


async def _measure_engine(
    engine_config: "EngineConfig",
    model: str,
    revision: str,
    lengths: tuple[int, int],
    targets: "Targets",
    on_step: Callable[[str], None],
) -> list[str]:
    from spotmesh.agent.http_engine.profiler import Profiler, rate_streams

    on_step("starting the server" if engine_config.command else "probing the server")
    started_at = time.monotonic()
    async with _start_engine(engine_config, model, revision) as engine:
        load_time_s = math.ceil(time.monotonic() - started_at)
        profiler = Profiler(engine.client, *lengths, random.Random())
        on_step("first token and prefill")
        first_token_s, prefill_tokens_per_s = await profiler.measure_idle_figures()
        rating = await rate_streams(profiler, targets, on_step)
    omitted_times = "to boot the machine" + ("" if engine_config.command else " and to start the server")
    return [
        f"# Prompts of {lengths[0]} tokens, answers of {lengths[1]}.",
        *(f"# {line}" for line in format_plot(rating)),
        f"# The limit: {rating.limit}.",
        "replica:",
        f"  load_time_s: {load_time_s}  # Add the time {omitted_times}.",
        f"  rated_streams: {rating.stream_count}",
        f"  tokens_per_s: {max(0.1, rating.points[rating.stream_count].tokens_per_s):.1f}",
        f"  first_token_s: {first_token_s:.3f}",
        f"  prefill_tokens_per_s: {math.ceil(prefill_tokens_per_s)}",
    ]


def profile_engine(
    config_file: OptionalConfigOption = None,
    engine_url: Annotated[str | None, typer.Option(help="A running server, instead of `engine`.")] = None,
    model: Annotated[str | None, typer.Option(help="Default: the configuration's.")] = None,
    machine_type: Annotated[str, typer.Option(help="Start the server with this type's arguments.")] = "",
    prompt_tokens: Annotated[int, typer.Option(min=16, max=2_000_000, help="Of a typical request.")] = 1000,
    output_tokens: Annotated[int, typer.Option(min=16, max=100_000, help="Of a typical answer.")] = 200,
    min_tokens_per_s: Annotated[float, typer.Option(min=0, help="The slowest acceptable stream.")] = 20,
    ttft_target_s: Annotated[
        float | None, typer.Option(min=0, help="Default: the configuration's, or 1.5.")
    ] = None,
    max_streams: Annotated[int, typer.Option(min=1, max=2048, help="The highest rating to try.")] = 512,
) -> None:
    """Measure a model server that has no other clients, and print the configuration's `replica` section."""
    import asyncio

    from rich.console import Console
    from rich.progress import Progress, SpinnerColumn, TextColumn, TimeElapsedColumn

    from spotmesh.agent.answer.errors import EngineError, RequestRejectedError
    from spotmesh.agent.http_engine.profiler import ProfileError, Targets
    from spotmesh.config.engine import EngineConfig

    config = read_config(config_file).select_machine_type(machine_type) if config_file else None
    model = model or (config.model if config else None)
    if model is None or not (config or engine_url):
        raise ConfigError("give --config FILE, or --engine-url and --model")
    engine_config = config.engine if config else EngineConfig()
    if engine_url:
        try:
            engine_config = EngineConfig(engine_url, api_key_file=engine_config.api_key_file)
        except ValueError as error:
            raise ConfigError(f"--engine-url: {error}") from None
    targets = Targets(
        min_tokens_per_s, ttft_target_s or (config.ttft_target_s if config else 1.5), max_streams
    )
    console = Console(stderr=True, highlight=False)
    columns = (SpinnerColumn(), TextColumn("{task.description}"), TimeElapsedColumn())
    with Progress(*columns, console=console, transient=True, disable=not console.is_terminal) as progress:
        task_id = progress.add_task("")

        def show_step(description: str) -> None:
            progress.update(task_id, description=description)
            if not console.is_terminal:
                console.print(description)

        revision, lengths = config.revision if config else "", (prompt_tokens, output_tokens)
        try:
            lines = asyncio.run(_measure_engine(engine_config, model, revision, lengths, targets, show_step))
        except (EngineError, RequestRejectedError, ProfileError) as error:
            exit_with_error(str(error))
    typer.echo("\n".join(lines))


def register_commands(app: typer.Typer) -> None:
    app.command("profile")(profile_engine)
