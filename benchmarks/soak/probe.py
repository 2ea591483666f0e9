"""Samples a running cluster's resources, and replays completed IDs until the ledger has trimmed them."""

import asyncio
import contextlib
import os
import random
import sys
import time
from pathlib import Path

import aiohttp
import psutil
from prometheus_client.parser import text_string_to_metric_families

from benchmarks.soak.records import (
    COMPLETED_AGAIN,
    MAX_ID_LIFETIME_S,
    RETENTION_S,
    TRIMMED_RESULTS,
    IdHistory,
    Records,
    Replay,
    Sample,
)
from spotmesh.config.loader import load_config
from spotmesh.runtime.admin import AdminError, call_admin
from spotmesh.sim.cluster.state import StateDirectory
from spotmesh.sim.traffic.requests import create_request_id
from spotmesh.store.base import Put, StoreUnavailableError
from spotmesh.store.factory import open_store

SAMPLE_INTERVAL_S = 5
REPLAY_INTERVAL_S = 2
FILLER_INTERVAL_S = 0.1
FILLER_WRITER_COUNT = 10
STORE_ROLES = ("store", "ledger_store")
METRICS = {
    "spotmesh_ledger_ids": ("indexed IDs", 1),
    "spotmesh_store_database_bytes": ("database MB", 1e6),
}


def iterate_processes(role, process):
    """Yield the role and the process of each product process at or below an instance's main process."""
    if role == "market":
        # A market's children are helpers of multiprocessing; its grandchildren are replicas.
        yield from (("replica", replica) for child in process.children() for replica in child.children())
    elif role != "proxy":
        yield role, process
        for child in process.children():
            if role in STORE_ROLES:
                yield f"{role} etcd", child
            elif "--multiprocessing-fork" in child.cmdline():
                yield f"{role} worker", child


def create_sampler_environment(heap_directory):
    """Return the variables that make a Python process run site/sitecustomize.py."""
    python_path = os.pathsep.join([str(Path(__file__).with_name("site")), *sys.path])
    return {"PYTHONPATH": python_path, "SOAK_HEAP_DIRECTORY": str(heap_directory)}


def measure_memory(process, heap_directory):
    memory = process.memory_info()
    sizes_mb = {"memory MB": (memory.rss - memory.shared) / 1e6}
    if (heap_file := heap_directory / str(process.pid)).exists():
        sizes_mb["allocated MB"] = int(heap_file.read_text()) / 1e6
    return sizes_mb


def measure_processes(entry, pid, heap_directory):
    # Processes exit during the scan.
    with contextlib.suppress(psutil.Error):
        for role, process in iterate_processes(entry.role, psutil.Process(pid)):
            values = measure_memory(process, heap_directory) | {"descriptors": process.num_fds()}
            for measure, value in values.items():
                yield role, measure, f"{entry.name}/{process.pid}", value


async def fetch_metrics(entry, security):
    try:
        text = await call_admin(entry.admin_url.partition("://")[2], security, "/metrics")
    except AdminError:
        return {}
    families = text_string_to_metric_families(text.decode())
    return {sample.name: sample.value for family in families for sample in family.samples}


async def measure_instance(directory, heap_directory, security, entry, pid):
    metrics = await fetch_metrics(entry, security) if entry.role in (*STORE_ROLES, "ledger", "router") else {}
    values, instance = list(measure_processes(entry, pid, heap_directory)), f"{entry.name}/{pid}"
    values += [
        (entry.role, measure, instance, metrics[name] / unit)
        for name, (measure, unit) in METRICS.items()
        if name in metrics
    ]
    if (connection_count := metrics.get("spotmesh_router_connections")) is not None:
        # Each router has one worker. Its client connections follow the load, which would hide a slow leak.
        values += [
            (role, "non-client fds", worker, count - connection_count)
            for role, measure, worker, count in values
            if (role, measure) == ("router worker", "descriptors")
        ]
    if entry.role in STORE_ROLES:
        with contextlib.suppress(FileNotFoundError):
            paths = (directory / "data" / entry.name).rglob("*")
            size = sum(path.stat().st_size for path in paths if path.name != "db")
            values.append((entry.role, "log files MB", instance, size / 1e6))
    return values


async def write_filler(store_config, security):
    """Fill the 5,100 entries that etcd keeps in memory within a member's warm-up, instead of in hours."""
    store = open_store(store_config, security)

    async def write_repeatedly():
        while True:
            with contextlib.suppress(StoreUnavailableError):
                await store.commit([], [Put("soak/filler", b"")])
            await asyncio.sleep(FILLER_INTERVAL_S)

    try:
        await asyncio.gather(*(write_repeatedly() for _ in range(FILLER_WRITER_COUNT)))
    finally:
        await store.close()


async def sample_resources(directory, heap_directory, security, manifest, samples):
    entries = {entry.name: entry for entry in manifest.processes}
    while True:
        time_s = time.time() - manifest.start_time
        for name, pid in StateDirectory.from_run_path(directory).read_state().pids.items():
            if name in entries:
                values = await measure_instance(directory, heap_directory, security, entries[name], pid)
                samples += [Sample(round(time_s, 1), *value) for value in values]
        await asyncio.sleep(SAMPLE_INTERVAL_S)


async def send_request(session, manifest, rng, request_id):
    """Return None if the request completed, and otherwise the error's code."""
    try:
        async with session.post(
            rng.choice(manifest.routers).url + "/v1/completions",
            json={"model": manifest.model, "prompt": "probe", "max_tokens": 1},
            headers={"Authorization": f"Bearer {manifest.api_key}", "Idempotency-Key": request_id},
        ) as response:
            body = await response.json()
    except (aiohttp.ClientError, TimeoutError):
        return "no_reply"
    return body["error"]["code"] if "error" in body else None


async def probe_request_id(session, manifest, rng, id_histories):
    """An ID that is not a UUIDv7 can complete again once it is trimmed, which shows when that happened."""
    is_uuid7, seed = rng.random() < 0.5, rng.getrandbits(62)
    request_id = create_request_id(time.time(), seed) if is_uuid7 else f"probe-{seed}"
    start_time, replays = time.monotonic(), []
    if await send_request(session, manifest, rng, request_id):
        return
    await asyncio.sleep(start_time + RETENTION_S - rng.uniform(1, 2) * REPLAY_INTERVAL_S - time.monotonic())
    while (send_age_s := time.monotonic() - start_time) < MAX_ID_LIFETIME_S:
        result = await send_request(session, manifest, rng, request_id) or COMPLETED_AGAIN
        replays.append(Replay(send_age_s, time.monotonic() - start_time, result))
        if result in TRIMMED_RESULTS:
            break
        await asyncio.sleep(REPLAY_INTERVAL_S)
    id_histories.append(IdHistory(request_id, is_uuid7, replays))


async def probe_cluster(directory, heap_directory, manifest, seed, duration_s, process):
    """Probe one new ID per second. Return at duration_s, or when the cluster's process has exited."""
    records, rng = Records(), random.Random(seed)
    session = aiohttp.ClientSession(timeout=aiohttp.ClientTimeout(total=5))
    async with session, asyncio.TaskGroup() as tasks:
        config = load_config(manifest.config_file)
        sampler = sample_resources(directory, heap_directory, config.security, manifest, records.samples)
        background = [tasks.create_task(sampler)]
        for store_config in (config.control_store, config.ledger.shards[0].store):
            background.append(tasks.create_task(write_filler(store_config, config.security)))
        while process.returncode is None and (time_s := time.time() - manifest.start_time) < duration_s:
            if time_s < duration_s - MAX_ID_LIFETIME_S:
                tasks.create_task(probe_request_id(session, manifest, rng, records.id_histories))
            await asyncio.sleep(1)
        for task in background:
            task.cancel()
    return records
