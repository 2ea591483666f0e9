"""Runs one case and returns its Record."""

import asyncio
import gc
import json
import os
import time

from tests.audit.cases import WORLD
from tests.audit.checker import is_fleet_converged
from tests.audit.load import Load
from tests.audit.record import Fault, Record, StatusSample
from tests.audit.signals import SignalInjector, read_command_line
from tests.support.cluster import start_cluster

SAMPLE_INTERVAL_S = 2
CONVERGENCE_TIMEOUT_S = 60


def convert_event(event, start_time):
    started_at = start_time + event["at_s"]
    if event["type"] == "reclaim":
        notice_s = WORLD["clouds"]["aws"]["notice_s"]
        return Fault("replica", started_at, started_at + event["over_s"] + notice_s)
    roles = {"stockout": "market", "api_outage": "market", "slow_replicas": "replica", "partition": "network"}
    return Fault(roles.get(event["type"]) or event["role"], started_at, started_at + event["for_s"])


async def sample_status(cluster, record):
    requested_at = time.time()
    result = await asyncio.to_thread(cluster.run_command, "status", "--json")
    record.samples.append(StatusSample(requested_at, time.time(), json.loads(result.stdout)))
    record.market_events = cluster.read_audit_events()
    record.peak_load_per_core = max(record.peak_load_per_core, os.getloadavg()[0] / os.cpu_count())


async def sample_until_converged(cluster, record, end_time):
    while time.time() < end_time:
        await sample_status(cluster, record)
        await asyncio.sleep(SAMPLE_INTERVAL_S)
    deadline = max(fault.ended_at for fault in record.faults) + CONVERGENCE_TIMEOUT_S + record.load_time_s
    await sample_status(cluster, record)
    while not is_fleet_converged(record) and time.time() < deadline:
        await asyncio.sleep(SAMPLE_INTERVAL_S)
        await sample_status(cluster, record)


async def inject_signal(injector, start_time, at_s, method_name, *arguments):
    await asyncio.sleep(start_time + at_s - time.time())
    await getattr(injector, method_name)(*arguments)


async def play_case(case, cluster, injector, seed):
    start_time = cluster.manifest["start_time"]
    end_time = start_time + case.duration_s
    load = Load(cluster.manifest, seed)
    record = Record(WORLD["service"], WORLD["replica"]["load_time_s"], start_time, load.attempts)
    record.faults = injector.faults
    record.faults += [convert_event(event, start_time) for event in case.events]
    async with asyncio.TaskGroup() as tasks:
        tasks.create_task(load.send_mixed_traffic(case.requests_per_s, end_time))
        if case.heavy_tenant_requests_per_s:
            tasks.create_task(load.send_heavy_tenant_traffic(case.heavy_tenant_requests_per_s, end_time))
        for step in case.signals:
            tasks.create_task(inject_signal(injector, start_time, *step))
        tasks.create_task(sample_until_converged(cluster, record, end_time))
    for router in cluster.manifest["routers"]:
        record.final_attempts.append(await load.send_attempt(load.create_request(), router))
    await load.replay_completed_requests()
    return record


def run_case(case, directory, seed):
    scenario = WORLD | {"seed": seed, "events": case.events}
    options = "--store", case.store, "--set", "routers.*.worker_count=2"
    with start_cluster(directory, scenario, *options) as cluster:
        injector = SignalInjector(cluster)
        # A full collection of pytest's heap would pause every client, and be measured as a token gap.
        gc.disable()
        try:
            record = asyncio.run(play_case(case, cluster, injector, seed))
        finally:
            gc.enable()
            injector.close()
        replica_pids = [machine["pid"] for machine in cluster.list_running_machines()]
    record.leaked_pids = [pid for pid in replica_pids if read_command_line(pid)]
    return record
