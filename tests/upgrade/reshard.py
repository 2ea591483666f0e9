"""Follows docs/how-to/add-ledger-shards.md from one shard to two and four, with etcd, TLS and traffic.

    python -m tests.upgrade.reshard OLD_CHECKOUT D

The service starts on OLD_CHECKOUT, whose routers the command must refuse. During the change to four shards,
random routers, ledger servers, stores and the command are killed or paused. Logs go to the new directory D.
Exits with 0 only if every answer was right, no ID completed twice, and each ID of the first change completed.
"""

import argparse
import asyncio
import random
import signal
import subprocess
import sys
from pathlib import Path

import aiohttp

from tests.support.clients import Clients
from tests.support.service import Release, Service, create_entries, create_store
from tests.upgrade.__main__ import is_fleet_complete, print_step, restart_in_turn, restart_routers


async def configure_shards(service, release, shard_count):
    """Restart the running servers with the longer list, and start the added stores and servers."""
    shards, stores, servers = service.config["ledger"]["shards"], {}, {}
    for index in range(len(shards), shard_count):
        store = create_store(f"ledger{index}-store", 1)
        shards.append({"store": store, "servers": create_entries(f"ledger{index}", 2, "", "admin_")})
        stores, servers = stores | store["members"], servers | shards[-1]["servers"]
    await restart_in_turn(service, release, "ledger")
    service.entries |= {
        "store": service.entries["store"] | stores,
        "ledger": service.entries["ledger"] | servers,
    }
    await service.start_processes(release, "store", stores)
    for name in servers:
        service.spawn_process(release, "ledger", name)
    for name in servers:
        while not await service.fetch("ledger", name, "/status"):
            await asyncio.sleep(0.2)


def start_command(service, release):
    command = [release.python, "-m", "spotmesh", "reshard-ledger", "--config", service.write_config(release)]
    return subprocess.Popen(command, cwd=service.directory)


async def reshard_with_faults(service, release, rng):
    targets = [(role, name) for role in ("router", "ledger") for name in service.entries[role]]
    targets += [("store", name) for name in service.entries["store"] if name.startswith("ledger")]
    command = start_command(service, release)
    while command.poll() != 0:
        if command.poll() is not None or rng.random() < 0.3:
            command.kill()
            command.wait()
            command = start_command(service, release)
        await asyncio.sleep(rng.uniform(0.3, 1.5))
        role, name = rng.choice(targets)
        if role != "store" and rng.random() < 0.5:
            print_step(f"pausing {name}")
            service.processes[name].send_signal(signal.SIGSTOP)
            await asyncio.sleep(rng.uniform(0.5, 3))
            service.processes[name].send_signal(signal.SIGCONT)
        else:
            print_step(f"killing {name}")
            service.processes[name].kill()
            service.processes[name].wait()
            service.spawn_process(release, role, name)


async def run_changes(old_checkout, directory, seed):
    old, new, failures = Release("old", old_checkout), Release("new"), []
    session = aiohttp.ClientSession(timeout=aiohttp.ClientTimeout(sock_read=15))
    service = Service(directory, old, control_member_count=1)
    async with session, service:
        await service.start_all_processes(old)
        await service.wait_for_status(is_fleet_complete)
        clients = Clients(session, service.list_router_urls())
        traffic = asyncio.create_task(clients.run())
        await asyncio.sleep(10)
        print_step("upgrading the ledger, and configuring two shards")
        await restart_in_turn(service, new, "store")
        await configure_shards(service, new, 2)
        if await asyncio.to_thread(start_command(service, new).wait) == 0:
            failures.append("the command accepted the old routers")
        await restart_routers(service, new, clients)
        if await asyncio.to_thread(start_command(service, new).wait) != 0:
            failures.append("the command failed without a fault")
        await asyncio.sleep(5)
        first_ids = list(clients.request_ids)
        print_step(f"configuring four shards; attempts so far: {dict(clients.result_counts)}")
        await configure_shards(service, new, 4)
        await restart_routers(service, new, clients)
        await reshard_with_faults(service, new, random.Random(seed))
        await asyncio.sleep(15)
        clients.is_stopping = True
        await traffic
        print_step(
            f"replaying {len(clients.request_ids)} IDs; attempts so far: {dict(clients.result_counts)}"
        )
        for start in range(0, len(clients.request_ids), 20):
            await asyncio.gather(*map(clients.send_request, clients.request_ids[start : start + 20]))
    counts = clients.completion_counts
    print(f"{len(counts)} IDs completed; attempts by result: {dict(clients.result_counts)}")
    failures += [f"{item} got a wrong answer" for item in clients.wrong_answers]
    failures += [f"{item} never completed" for item in first_ids if not counts[item]]
    return failures + [f"{item} completed {count} times" for item, count in counts.items() if count > 1]


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("old_checkout", type=Path, metavar="OLD_CHECKOUT")
    parser.add_argument("run_directory", type=Path, metavar="D")
    parser.add_argument("--seed", type=int, default=0)
    options = parser.parse_args()
    paths = (options.old_checkout.resolve(), options.run_directory.resolve())
    failures = asyncio.run(run_changes(*paths, options.seed))
    print("\n".join(f"FAILED: {failure}" for failure in failures) or "PASSED")
    sys.exit(bool(failures))


if __name__ == "__main__":
    main()
