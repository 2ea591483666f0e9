"""One run on one host, from the first process to the last record."""

import asyncio
import contextlib
import resource
import signal
import time
from collections.abc import Callable, Coroutine
from dataclasses import dataclass
from typing import Any

import uvloop

from spotmesh.sim.cluster.faults import FaultInjector, sleep_until
from spotmesh.sim.cluster.host import HostProcesses
from spotmesh.sim.cluster.manifest import ClusterManifest, write_manifest, write_run_metadata
from spotmesh.sim.cluster.plan import RunOptions, RunPlan, prepare_run
from spotmesh.sim.cluster.processes import ClusterError
from spotmesh.sim.cluster.recorder import Recorder
from spotmesh.sim.cluster.startup import TIME_ZERO_LEAD_S, prepare_time_zero
from spotmesh.sim.records import RunEnd, write_json
from spotmesh.sim.scenario import Scenario
from spotmesh.sim.scenario.lengths import load_lengths

POLL_INTERVAL_S = 0.4
ENGINE_FLUSH_DELAY_S = 1.5
"""Engines end by SIGKILL, so they must have written their last token counts before."""
CLIENT_TIMEOUT_S = 10.0


@dataclass(frozen=True)
class RunningCluster:
    plan: RunPlan
    manifest: ClusterManifest
    recorder: Recorder


Observer = Callable[[RunningCluster], Coroutine[Any, Any, None]]


def run_scenario(scenario: Scenario, options: RunOptions, observe: Observer | None = None) -> bool:
    """Run the cluster, and return False if SIGTERM, SIGINT or SIGHUP ended it. No process outlives the call.

    observe starts at time 0 and is cancelled at the end. Raises ConfigError or ClusterError.
    """
    _, descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))

    async def run_until_signal() -> bool:
        task = asyncio.create_task(run_cluster(scenario, options, observe))
        for signal_number in (signal.SIGTERM, signal.SIGINT, signal.SIGHUP):
            # `nohup` ignores SIGHUP, and a handler would undo that.
            if signal_number != signal.SIGHUP or signal.getsignal(signal_number) != signal.SIG_IGN:
                asyncio.get_running_loop().add_signal_handler(signal_number, task.cancel)
        with contextlib.suppress(asyncio.CancelledError):
            await task
            return True
        return False

    return uvloop.run(run_until_signal())


async def run_cluster(scenario: Scenario, options: RunOptions, observe: Observer | None = None) -> None:
    """Like run_scenario(), but it is stopped by cancellation."""
    with prepare_run(scenario, options) as plan:
        host = HostProcesses(plan)
        try:
            host.start_processes()
            async with asyncio.TaskGroup() as tasks:
                background_tasks = []

                def start_task(coroutine: Coroutine[Any, Any, None]) -> None:
                    background_tasks.append(tasks.create_task(coroutine))

                start_task(host.watch_exits())
                await _play_scenario(host, start_task, observe)
                for task in background_tasks:
                    task.cancel()
        except* ClusterError as errors:
            raise errors.exceptions[0] from None
        finally:
            if plan.directory.metadata_file.exists():
                write_json(plan.directory.end_file, RunEnd(time.time()))
            await host.stop_processes()


async def _play_scenario(
    host: HostProcesses, start_task: Callable[[Coroutine[Any, Any, None]], None], observe: Observer | None
) -> None:
    plan = host.plan
    recorder = Recorder(host)
    injector = FaultInjector(host, lambda: recorder.slots)
    time_zero = await prepare_time_zero(host, injector)
    start_task(recorder.record_service(time_zero))
    host.update_state(time_zero=time_zero)
    write_run_metadata(plan, time_zero)
    # The first events need the slot records to choose their targets.
    await sleep_until(time_zero - TIME_ZERO_LEAD_S / 3)
    start_task(injector.play_events(time_zero))
    await sleep_until(time_zero)
    cluster = RunningCluster(plan, write_manifest(host, time_zero), recorder)
    start_task(recorder.record_processes())
    if observe:
        start_task(observe(cluster))
    if not plan.options.has_traffic:
        await asyncio.Future()
    await sleep_until(time_zero + plan.scenario.duration_s)
    if plan.options.hosts:
        await sleep_until(time_zero + plan.scenario.duration_s + _estimate_last_request_s(plan.scenario))
    while host.has_running_generators():
        await asyncio.sleep(POLL_INTERVAL_S)
    await asyncio.sleep(ENGINE_FLUSH_DELAY_S)
    await recorder.sample_processes()


def _estimate_last_request_s(scenario: Scenario) -> float:
    """Return how long a host keeps serving after duration_s, for generators that it cannot observe."""
    longest_answer_s = max(load_lengths(scenario).output_tokens) / scenario.min_tokens_per_s
    # One timeout for each attempt, and one more for a duplicate's delay.
    return longest_answer_s + CLIENT_TIMEOUT_S * (scenario.traffic.max_retries + 2)
