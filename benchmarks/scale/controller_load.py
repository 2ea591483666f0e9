"""Two real controllers on a real etcd, with mutual TLS, against fake clouds, agents and routers.

    python -m benchmarks.scale.controller_load --replicas 2000

Phases: start, steady state, a wave of notices, a kill of the leader and its restart. The first fleet is
already recorded, and its agents connect before any controller leads. The fake clouds never throttle, and
answer a launch after 300 ms. It needs 5 CPUs: one per controller, and three for etcd and the fakes.
"""

import argparse
import asyncio
import contextlib
import json
import os
import random
import re
import time
from collections import Counter
from functools import partial
from pathlib import Path

import msgspec
import psutil

from benchmarks.scale import common
from benchmarks.scale.events import read_events
from spotmesh.controller.state.keys import LEADER_KEY
from spotmesh.controller.state.slot_ids import SlotIds
from spotmesh.protocol.slots import SLOT_PREFIX, Offering, SlotRecord, encode_slot
from spotmesh.runtime.admin import AdminError, call_admin
from spotmesh.store.base import Delete, Put
from spotmesh.store.factory import open_store

CONNECTIONS_PER_S = 200
FAKE_PROCESS_COUNT = 3


def summarize_phase(start_time):
    def read_values(kind):
        return [value for _, value in read_events("c?.events", kind, start_time)]

    summary = {"duration_s": round(time.time() - start_time, 1), "pass_count": len(read_values("run_pass"))}
    for kind in ("run_pass", "plan", "lag", "collection"):
        values = read_values(kind)
        summary[f"{kind}_ms_p50_max"] = [round(1000 * common.compute_quantile(values, q)) for q in (0.5, 1)]
    commits = read_values("commit")
    summary["store_transactions_puts_kb"] = [
        len(commits),
        sum(map(len, commits)),
        sum(map(sum, commits)) // 1000,
    ]
    summary["term_count"] = len(read_values("__init__"))
    for kind in ("launch", "notice", "terminate", "link_closed", "unconfirmed"):
        summary[f"{kind}_count"] = len(read_events("cloud-*.events", kind, start_time))
    warnings = Counter()
    for path in Path().glob("c?.log"):
        for line in path.read_text().splitlines():
            with contextlib.suppress(ValueError):
                entry = json.loads(line)
                if entry["time"] >= start_time and entry["level"] != "info":
                    warnings[re.sub(r"\d+", "N", entry["message"].splitlines()[0])[:90]] += 1
    return summary | {"warnings": dict(warnings.most_common(5))}


async def record_first_fleet(config, store, options):
    """Spread the records over zones in proportion to the demand, and write them to the file `fleet` too."""
    slot_ids, rng, fleet = SlotIds(common.SECRET.encode(), common.SECRET), random.Random(1), []
    for name, region in config.regions.items():
        share = common.GEOGRAPHY_SHARES[region.geography] * len(common.GEOGRAPHY_SHARES) / len(config.regions)
        for index in range(round(share * options.replicas)):
            slot_id = slot_ids.generate_id(rng, has_credential=True)
            record = SlotRecord(
                slot_id=slot_id,
                offering=Offering(name, region.zones[index % len(region.zones)], "spot"),
                revision=config.revision,
                state="ready",
                created_at=time.time() - 3600,
                machine_id=f"m-{slot_id}",
                address=f"m-{slot_id}:7000",
                state_changed_at=time.time() - 3000,
            )
            dial_delay_s = 5 + rng.uniform(0, options.replicas / CONNECTIONS_PER_S)
            fleet.append((dial_delay_s, record, slot_ids.derive_credential(slot_id)))
    Path("fleet").write_bytes(msgspec.json.encode(fleet))
    puts = [Put(SLOT_PREFIX + record.slot_id, encode_slot(record)) for _, record, _ in fleet]
    for start in range(0, len(puts), 100):
        await store.commit([], puts[start : start + 100])


async def run_benchmark(options, cpus):
    config = common.write_service_config(options.replicas, options.workers, use_etcd=True, controller_count=2)
    print_row = partial(common.print_row, replicas=options.replicas)
    os.sched_setaffinity(0, cpus[2:])
    member = common.start_process(
        cpus[2:], "store", "spotmesh", "store", "--config", "service.json", "--name", "control-store"
    )
    await asyncio.sleep(5)
    store = open_store(config.control_store, config.security)
    await record_first_fleet(config, store, options)
    await store.commit([], [Put(LEADER_KEY, b"benchmark 0")])
    fake_count = FAKE_PROCESS_COUNT
    fakes = [
        common.start_process(cpus[2:], "fakes", "benchmarks.scale.fake_cloud", index, fake_count)
        for index in range(fake_count)
    ]

    def start_controller(name):
        return common.start_process(
            cpus if options.shared_cpus else [cpus[int(name[1])]],
            name,
            "benchmarks.scale.controller",
            name,
            source_tree=options.source_tree,
        )

    async def fetch_body(name, path="/status"):
        with contextlib.suppress(AdminError):
            return await call_admin(
                config.controllers[name].admin_address, config.security, path, timeout_s=10
            )
        return b"{}"

    async def is_fleet_ready():
        await asyncio.sleep(1)
        status = json.loads(await fetch_body("c0"))
        return status.get("ready_replicas", 0) >= 0.99 * (status.get("target_replicas") or float("inf"))

    await asyncio.sleep(2)
    controllers = {name: start_controller(name) for name in config.controllers}
    # Demand is published after about 30 s of reports.
    await asyncio.sleep(max(35, 12 + options.replicas / CONNECTIONS_PER_S))
    await store.commit([], [Delete(LEADER_KEY)])
    start_time = time.time()
    ready_s = await common.wait_until(is_fleet_ready, 1530)

    async def is_fleet_unchanged():
        await asyncio.sleep(2)
        return not any(
            read_events("cloud-*.events", kind, time.time() - 8) for kind in ("launch", "terminate")
        )

    await asyncio.sleep(8)
    await common.wait_until(is_fleet_unchanged, 30)
    print_row(phase="start", ready_s=ready_s, **summarize_phase(start_time))
    start_time = time.time()
    etcd_pids = [each.pid for each in psutil.Process(member.pid).children() if each.name() == "etcd"]
    pids = [each.pid for each in controllers.values()]
    cores = await common.measure_cores([*pids, *etcd_pids, *(each.pid for each in fakes)], 20)
    steady_summary = summarize_phase(start_time)
    status = json.loads(await fetch_body("c0"))
    print_row(
        phase="steady",
        status={key: status.get(key) for key in ("leader", "health", "ready_replicas", "target_replicas")},
        cores_c0_c1_etcd_fakes=cores,
        rss_mb=list(map(common.read_rss_mb, pids)),
        **steady_summary,
    )
    if options.steady_only:
        return
    leader = status.get("leader") or "c0"

    if options.halve_cpu_time:
        for cpu in cpus[:2]:
            common.start_process([cpu], "spinner", "timeit", "while True: pass")
    start_time = time.time()
    Path("wave.new").write_text(json.dumps([0.4, options.wave_spread_s, options.wave_regions]))
    Path("wave.new").rename("wave")
    first_cores = await common.measure_cores(pids, 5)
    cores = await common.measure_cores(pids, 45)
    launch_times = [at - start_time for at, _ in read_events("cloud-*.events", "launch", start_time)]
    notice_count = len(read_events("cloud-*.events", "notice", start_time))

    def list_delays_s(times):
        indexes = (0, notice_count // 2, notice_count * 9 // 10)
        return [round(times[index], 1) if index < len(times) else None for index in indexes]

    offerings = Counter(value for _, value in read_events("cloud-*.events", "launch", start_time))
    decision_times, stored_times = (
        [at - start_time for at, count in read_events("c?.events", kind, start_time) for _ in range(count)]
        for kind in ("decision", "stored")
    )
    print_row(
        phase="wave",
        cores_first_5_s=first_cores,
        cores_next_45_s=cores,
        decision_s_first_half_90=list_delays_s(decision_times),
        stored_s_first_half_90=list_delays_s(stored_times),
        launch_s_first_half_90=list_delays_s(launch_times),
        offering_count=len(offerings),
        largest_offering_counts=[count for _, count in offerings.most_common(4)],
        **summarize_phase(start_time),
    )

    leader = json.loads(await fetch_body("c0")).get("leader") or leader
    standby, start_time = next(name for name in controllers if name != leader), time.time()
    controllers[leader].kill()

    async def has_standby_run_pass():
        return bool(read_events(f"{standby}.events", "run_pass", start_time))

    failover_s = await common.wait_until(has_standby_run_pass, 60)
    await asyncio.sleep(3)
    print_row(phase="failover", first_pass_s=failover_s, **summarize_phase(start_time))

    start_time = time.time()
    controllers[leader] = start_controller(leader)
    expected_count = json.loads(await fetch_body(standby)).get("reporting_agents", options.replicas)

    async def has_all_links():
        await asyncio.sleep(1)
        return json.loads(await fetch_body(leader)).get("reporting_agents", 0) >= 0.99 * expected_count

    print_row(
        phase="restart", relink_s=await common.wait_until(has_all_links, 60), **summarize_phase(start_time)
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--replicas", type=int, default=2000)
    parser.add_argument("--workers", type=int, default=512)
    parser.add_argument("--source-tree", type=Path, default=common.REPOSITORY_ROOT, help="of the controllers")
    parser.add_argument("--shared-cpus", action="store_true", help="do not pin the controllers")
    parser.add_argument("--wave-spread-s", type=float, default=2.0)
    parser.add_argument("--wave-regions", type=int, default=common.REGION_COUNT, help="each loses 40%%")
    parser.add_argument("--halve-cpu-time", action="store_true", help="of the controllers, from the wave on")
    parser.add_argument("--steady-only", action="store_true", help="stop before the wave")
    options = parser.parse_args()
    common.enter_namespaces(__spec__.name)
    asyncio.run(run_benchmark(options, sorted(os.sched_getaffinity(0))))


if __name__ == "__main__":
    main()
