"""Runs one case and returns its Record."""

import asyncio
import gc
import json
import os
import time

from tests.audit.attribution import attribute_attempts, attribute_faults
from tests.audit.cases import REGION_BY_CLOUD, WORLD, FeatureCase
from tests.audit.checker import is_fleet_converged
from tests.audit.features import (
    PLAIN_KEY_NAME,
    FeatureLoad,
    collect_feature_results,
    play_features,
    prepare_features,
)
from tests.audit.load import Load
from tests.audit.logs import list_exits, list_logged_errors, list_stalled_workers
from tests.audit.record import Fault, Record, StatusSample
from tests.audit.signals import SignalInjector, read_command_line
from tests.support.cluster import start_cluster

SAMPLE_INTERVAL_S = 2
CONVERGENCE_TIMEOUT_S = 60
LONG_PROMPTS_PER_S = 0.3
MAX_PROMPT_TOKENS = 150_000


def convert_event(event, start_time, router_names):
    """Return the event's Faults."""
    event_type, started_at = event["type"], start_time + event["at_s"]
    times = started_at, started_at + event["for_s"]
    if event_type == "reclaim":
        notice_s = event.get("notice_s", WORLD["clouds"]["aws"]["notice_s"])
        return [Fault("replica", started_at, started_at + event["over_s"] + notice_s)]
    if event_type == "throttle" or "workers" in event:
        assert event["count"] == "all", "the audit does not know which routers the harness selects"
        return [
            Fault("worker" if event_type == "pause" else "throttle", *times, name) for name in router_names
        ]
    if event_type == "boot_failure" or (event.get("speed"), event.get("fraction")) == (0, 1):
        regions = [REGION_BY_CLOUD[cloud] for cloud in event["targets"]]
        return [Fault("boot" if event_type == "boot_failure" else "hang", *times, regions=regions)]
    roles = {"stockout": "market", "api_outage": "market", "slow_replicas": "replica", "partition": "network"}
    return [Fault(roles.get(event_type) or event["role"], *times, cut_from=event.get("from"))]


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
    deadline = max(fault.ended_at for fault in record.faults) + CONVERGENCE_TIMEOUT_S
    deadline += record.replica["load_time_s"]
    await sample_status(cluster, record)
    while not is_fleet_converged(record) and time.time() < deadline:
        await asyncio.sleep(SAMPLE_INTERVAL_S)
        await sample_status(cluster, record)


async def inject_signal(injector, start_time, at_s, method_name, *arguments):
    await asyncio.sleep(start_time + at_s - time.time())
    await getattr(injector, method_name)(*arguments)


async def play_case(case, scenario, cluster, injector):
    start_time = cluster.manifest["start_time"]
    end_time = start_time + case.duration_s
    if isinstance(case, FeatureCase):
        load = FeatureLoad(cluster.manifest, scenario["seed"], PLAIN_KEY_NAME, [])
    else:
        load = Load(cluster.manifest, scenario["seed"])
    record = Record(scenario["service"], scenario["replica"], start_time, load.attempts)
    record.faults = injector.faults
    router_names = [router["name"] for router in cluster.manifest["routers"]]
    for event in case.events:
        record.faults += convert_event(event, start_time, router_names)
    async with asyncio.TaskGroup() as tasks:
        tasks.create_task(load.send_mixed_traffic(case.requests_per_s, end_time))
        tasks.create_task(load.send_long_prompts(LONG_PROMPTS_PER_S, MAX_PROMPT_TOKENS, end_time))
        if case.heavy_tenant_requests_per_s:
            tasks.create_task(load.send_heavy_tenant_traffic(case.heavy_tenant_requests_per_s, end_time))
        if case.flex_requests_per_s:
            tasks.create_task(load.send_flex_with_bursts(case.flex_requests_per_s, end_time))
        if isinstance(case, FeatureCase):
            tasks.create_task(play_features(cluster, record, injector, scenario["seed"], end_time))
        for step in case.signals:
            tasks.create_task(inject_signal(injector, start_time, *step))
        tasks.create_task(sample_until_converged(cluster, record, end_time))
    for router in cluster.manifest["routers"]:
        record.final_attempts.append(await load.send_attempt(load.create_request(), router))
    await load.replay_completed_requests()
    return record


def run_case(case, directory, seed):
    scenario = WORLD | {"seed": seed, "events": case.events}
    scenario |= {"service": WORLD["service"] | case.service, "replica": WORLD["replica"] | case.replica}
    options = ["--store", case.store, "--set", "routers.*.worker_count=2"]
    if isinstance(case, FeatureCase):
        scenario["overflow"] = case.overflow
        options += prepare_features(directory)
    with start_cluster(directory, scenario, *options) as cluster:
        injector = SignalInjector(cluster)
        # A full collection of pytest's heap would pause every client, and be measured as a token gap.
        gc.disable()
        try:
            record = asyncio.run(play_case(case, scenario, cluster, injector))
            record.exits = injector.list_exits() + list_exits(directory)
        finally:
            gc.enable()
            injector.close()
        replica_pids = [machine["pid"] for machine in cluster.list_running_machines()]
    if isinstance(case, FeatureCase):
        collect_feature_results(record, cluster.run_directory)
    attribute_attempts(record, cluster.run_directory)
    attribute_faults(record, cluster.run_directory, cluster.manifest["routers"])
    record.logged_errors = list_logged_errors(directory)
    record.planned_exits = injector.planned_exits + list_stalled_workers(record.faults)
    record.leaked_pids = [pid for pid in replica_pids if read_command_line(pid)]
    return record
