"""Performs the upgrade steps of CHANGELOG.md on a service with etcd, TLS and traffic, then adds a type.

    python -m tests.upgrade OLD_CHECKOUT D

OLD_CHECKOUT is an earlier release after `make test`, with its own etcd. Logs go to the new directory D.
Exits with 0 only if every answer was right, every ID completed exactly once, at most 1% of attempts lacked a
replica, and the machines at the end are exactly the new ones on record. Demand is four times the floor.
"""

import argparse
import asyncio
import json
import subprocess
import sys
import time
from pathlib import Path

import aiohttp

from spotmesh.protocol.traffic import MAX_HEALTHY_ERROR_SHARE
from spotmesh.runtime.link import PROTOCOL_VERSION
from tests.support.clients import Clients
from tests.support.service import STEP_TIMEOUT_S, Release, Service
from tests.support.store_members import wait_until

SHORT_SILENCE_TIMEOUT_S = 15
"""Replaces the default of silent_replica_timeout_s in the last step, which would take minutes longer."""
SHORTAGE_CODES = ("no_replicas", "over_capacity", "over_fair_share", "replica_failed")


def print_step(text):
    print(time.strftime("%H:%M:%S"), text, flush=True)


def is_fleet_complete(status):
    return status["ready_replicas"] >= (status["target_replicas"] or sys.maxsize)


def has_current_link_protocol(release):
    """0.1.0 has no --version, and so prints nothing."""
    command = [release.python, "-m", "spotmesh", "--version"]
    result = subprocess.run(command, env=release.get_environment(), capture_output=True, text=True)
    return f"link protocol {PROTOCOL_VERSION})" in result.stdout


async def restart_in_turn(service, release, role):
    for name in service.entries[role]:
        await service.stop_process(name)
        await service.start_processes(release, role, [name])


async def restart_routers(service, release, clients):
    for name, url in zip(service.entries["router"], service.list_router_urls(), strict=True):
        clients.base_urls.remove(url)
        await service.stop_process(name)
        await service.start_processes(release, "router", [name])
        clients.base_urls.append(url)
        await asyncio.sleep(10)  # Both releases serve, and get each other's IDs.


async def run_command(service, release, *arguments):
    return await asyncio.to_thread(
        service.run_command, release, *arguments, "--config", service.write_config(release)
    )


async def wait_for_new_fleet(service, old):
    await service.wait_for_status(
        lambda status: (
            all(service.release_by_machine[name] is not old for name in service.machines)
            and status["health"] == "healthy"
            and sum(status["replicas"].values()) == status["ready_replicas"] == len(service.machines)
        )
    )
    print_step(f"done: {len(service.machines)} new machines run, each with a record")


async def upgrade_by_rollout(service, clients):
    """From a release with the same link protocol. Return the failures that concern machines."""
    old, new = service.image, Release("new")
    for role in ("store", "ledger", "controller"):
        print_step(f"restarting each {role} process")
        await restart_in_turn(service, new, role)
    print_step("restarting each router")
    await restart_routers(service, new, clients)
    print_step("replacing the replicas' image, and rolling out a new revision")
    service.image = new
    await run_command(service, new, "rollout", "upgraded", "--wait", "--timeout", str(STEP_TIMEOUT_S))
    old_names = [name for name in service.machines if service.release_by_machine[name] is old]
    await wait_for_new_fleet(service, old)
    return [f"machine {name} ran after the rollout" for name in old_names]


async def upgrade_by_second_fleet(service, clients):
    """From a release with another link protocol. Return the failures that concern machines."""
    old = service.image
    overrides = {"max_replicas": 2 * service.config["max_replicas"], "silent_replica_timeout_s": 7200}
    new = Release("new", overrides=overrides)
    print_step("1. restarting the store members, then the ledger servers, one at a time")
    await restart_in_turn(service, new, "store")
    await restart_in_turn(service, new, "ledger")

    print_step("2. replacing all controllers and the replicas' image")
    await service.wait_for_status(lambda status: status["replicas"].keys() == {"ready"})
    for name in service.entries["controller"]:
        await service.stop_process(name)
    old_machine_ids, service.image = set(service.machines), new
    await service.start_processes(new, "controller")

    print_step(f"3. waiting for new replicas beside the {len(old_machine_ids)} old ones")

    async def shows_complete_fleet():
        return is_fleet_complete(json.loads(await run_command(service, new, "status", "--json")))

    await wait_until(shows_complete_fleet, STEP_TIMEOUT_S)

    print_step("4. restarting the routers, one at a time")
    await restart_routers(service, new, clients)
    failures = [f"machine {name} ended before step 5" for name in old_machine_ids - service.machines.keys()]

    print_step("5. restoring the configuration, which terminates the old machines")
    overrides = {"silent_replica_timeout_s": SHORT_SILENCE_TIMEOUT_S}
    await restart_in_turn(service, Release("final", overrides=overrides), "controller")
    await wait_for_new_fleet(service, old)
    return failures


def build_machine_type_keys(config):
    """Return the top-level keys that add a type with twice the capacity at a much lower price."""
    doubled = {key: 2 * config["replica"][key] for key in ("rated_streams", "prefill_tokens_per_s")}
    prices = {"machine_types": {"large": {"spot_price": 0.5, "on_demand_price": 4}}}
    return {
        "machine_types": {"large": {"replica": config["replica"] | doubled}},
        "regions": {name: region | prices for name, region in config["regions"].items()},
    }


async def add_machine_type(service, clients):
    print_step("adding a machine type to the image, the routers and the controllers")
    release = service.image = Release("typed", overrides=service.market_overrides)
    await restart_routers(service, release, clients)
    await restart_in_turn(service, release, "controller")

    def has_mostly_large_machines(status):
        capacities = {item["machine_type"]: item["ready_capacity"] for item in status["cost"]["supplies"]}
        return capacities.get("large", 0) > capacities.get("", 0)

    await service.wait_for_status(has_mostly_large_machines)
    print_step("done: the new type supplies most of the capacity")


async def run_upgrade(old_checkout, directory):
    old = Release("old", old_checkout)
    session = aiohttp.ClientSession(timeout=aiohttp.ClientTimeout(sock_read=10))
    service = Service(directory, old)
    service.config |= {"min_ready_replicas": 2, "initial_replicas": 9, "max_replicas": 20}
    service.config["replica"]["rated_streams"] = 5
    service.market_overrides = build_machine_type_keys(service.config)
    async with session, service, asyncio.TaskGroup() as tasks:
        print_step(f"0. starting {old_checkout}")
        await service.start_all_processes(old)
        await service.wait_for_status(is_fleet_complete)
        clients = Clients(session, service.list_router_urls())
        tasks.create_task(clients.run())
        await service.wait_for_status(lambda status: status["traffic"]["offered_streams"])
        is_compatible = await asyncio.to_thread(has_current_link_protocol, old)
        failures = await (upgrade_by_rollout if is_compatible else upgrade_by_second_fleet)(service, clients)
        await add_machine_type(service, clients)
        clients.is_stopping = True
    print(f"{len(clients.request_ids)} IDs; attempts by result: {dict(clients.result_counts)}")
    shortage_count = sum(clients.result_counts[code] for code in SHORTAGE_CODES)
    if shortage_count > MAX_HEALTHY_ERROR_SHARE * clients.result_counts.total():
        failures.append(f"{shortage_count} attempts lacked a replica")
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
