"""The measured process of controller_load: a controller with timers. Its argument is the name."""

import asyncio
import gc
import sys
import time
from functools import partial

from benchmarks.scale.events import append_event
from spotmesh.config.loader import load_config
from spotmesh.controller.actuation.launcher import Launcher
from spotmesh.controller.leader.reconciler import Reconciler
from spotmesh.controller.service import serve_controller
from spotmesh.controller.state.table import SlotTable
from spotmesh.policy.risk import RiskPolicy
from spotmesh.runtime.process import run_process


async def serve_timed_controller(name):
    def add_timer(owner, method_name):
        method = getattr(owner, method_name)

        def run_timed_method(*arguments, **options):
            started_at = time.thread_time()
            result = method(*arguments, **options)
            append_event(event_file, method_name, time.thread_time() - started_at)
            return result

        setattr(owner, method_name, run_timed_method)

    async def run_counted_commit(table, operations):
        await commit(table, operations)
        append_event(event_file, "commit", [len(getattr(each, "value", b"")) for each in operations])
        launch_count = sum(b'"launching"' in getattr(each, "value", b"") for each in operations)
        append_event(event_file, "stored", launch_count)

    def count_launches(owner, launch, revision):
        append_event(event_file, "decision", launch.count)
        launch_replicas(owner, launch, revision)

    def record_collection(phase, information):
        nonlocal collection_started_at
        if phase == "start":
            collection_started_at = time.thread_time()
        elif information["generation"] == 2:
            append_event(event_file, "collection", time.thread_time() - collection_started_at)

    async def record_lag():
        while True:
            started_at = time.monotonic()
            await asyncio.sleep(0.1)
            append_event(event_file, "lag", time.monotonic() - started_at - 0.1)

    with open(f"{name}.events", "a", buffering=1) as event_file:
        collection_started_at = 0.0
        launch_replicas, Launcher.launch_replicas = Launcher.launch_replicas, count_launches
        add_timer(Reconciler, "run_pass")
        add_timer(RiskPolicy, "plan")
        add_timer(Reconciler, "__init__")
        commit, SlotTable._commit = SlotTable._commit, run_counted_commit
        gc.callbacks.append(record_collection)
        await asyncio.gather(record_lag(), serve_controller(load_config("service.json"), name))


if __name__ == "__main__":
    run_process(partial(serve_timed_controller, sys.argv[1]))
