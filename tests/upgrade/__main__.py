"""Performs the upgrade steps of CHANGELOG.md on a service with etcd, TLS and traffic.

    python -m tests.upgrade OLD_CHECKOUT D

OLD_CHECKOUT is the previous release after `make test`, with its own etcd. Logs go to the new directory D.
Exits with 0 only if every answer was right, every ID completed exactly once, no old machine ended before
the last step, and the machines at the end are exactly the new ones on record.
"""

import argparse
import asyncio
import sys
import time
from pathlib import Path

import aiohttp

from tests.support.clients import Clients
from tests.support.service import Release, Service

SHORT_SILENCE_TIMEOUT_S = 15
"""Replaces the default of silent_replica_timeout_s in the last step, which would take minutes longer."""


def print_step(text):
    print(time.strftime("%H:%M:%S"), text, flush=True)


def is_fleet_complete(status):
    return status["ready_replicas"] >= (status["target_replicas"] or sys.maxsize)


async def restart_in_turn(service, release, role):
    for name in service.entries[role]:
        await service.stop_process(name)
        await service.start_processes(release, role, [name])


async def upgrade_service(service, clients):
    """Return the failures that concern machines."""
    old = service.image
    overrides = {"max_replicas": 2 * service.config["max_replicas"], "silent_replica_timeout_s": 7200}
    new = Release("new", overrides=overrides)
    print_step("1. restarting the store members, then the ledger servers, one at a time")
    await restart_in_turn(service, new, "store")
    await restart_in_turn(service, new, "ledger")

    print_step("2. replacing all controllers and the replicas' image")
    old_status = await service.wait_for_status(lambda status: status["replicas"].keys() == {"ready"})
    for name in service.entries["controller"]:
        await service.stop_process(name)
    old_machine_ids, service.image = set(service.machines), new
    await service.start_processes(new, "controller")

    print_step(f"3. waiting for new replicas beside the {len(old_machine_ids)} old ones")
    await service.wait_for_status(
        lambda status: is_fleet_complete(status) and status["ready_replicas"] >= old_status["needed_replicas"]
    )

    print_step("4. restarting the routers, one at a time")
    for name, url in zip(service.entries["router"], service.list_router_urls(), strict=True):
        clients.base_urls.remove(url)
        await service.stop_process(name)
        await service.start_processes(new, "router", [name])
        clients.base_urls.append(url)
        await asyncio.sleep(10)  # Both releases serve, and get each other's IDs.
    failures = [f"machine {name} ended before step 5" for name in old_machine_ids - service.machines.keys()]

    print_step("5. restoring the configuration, which terminates the old machines")
    overrides = {"silent_replica_timeout_s": SHORT_SILENCE_TIMEOUT_S}
    await restart_in_turn(service, Release("final", overrides=overrides), "controller")
    await service.wait_for_status(
        lambda status: (
            all(service.release_by_machine[name] is not old for name in service.machines)
            and status["health"] == "healthy"
            and sum(status["replicas"].values()) == status["ready_replicas"] == len(service.machines)
        )
    )
    print_step(f"done: {len(service.machines)} new machines run, each with a record")
    return failures


async def run_upgrade(old_checkout, directory):
    old = Release("old", old_checkout)
    session = aiohttp.ClientSession(timeout=aiohttp.ClientTimeout(sock_read=10))
    async with session, Service(directory, old) as service, asyncio.TaskGroup() as tasks:
        print_step(f"0. starting {old_checkout}")
        await service.start_all_processes(old)
        await service.wait_for_status(is_fleet_complete)
        clients = Clients(session, service.list_router_urls())
        tasks.create_task(clients.run())
        await asyncio.sleep(10)
        failures = await upgrade_service(service, clients)
        clients.is_stopping = True
    print(f"{len(clients.request_ids)} IDs; attempts by result: {dict(clients.result_counts)}")
    return failures + clients.list_failures()


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("old_checkout", type=Path, metavar="OLD_CHECKOUT")
    parser.add_argument("run_directory", type=Path, metavar="D")
    options = parser.parse_args()
    if options.run_directory.exists():
        parser.error(f"{options.run_directory} exists; the upgrade requires a new directory")
    if not (options.old_checkout / ".venv").exists():
        parser.error(f"{options.old_checkout} has no .venv; run `make test` there")
    failures = asyncio.run(run_upgrade(options.old_checkout.resolve(), options.run_directory.resolve()))
    print("\n".join(f"FAILED: {failure}" for failure in failures) or "PASSED")
    sys.exit(bool(failures))


if __name__ == "__main__":
    main()
