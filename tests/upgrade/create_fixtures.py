"""Records what a release stores, for test_stored_data.py. Run it once for each release.

python -m tests.upgrade.create_fixtures CHECKOUT tests/upgrade/fixtures/NAME
"""

import asyncio
import random
import sys
import tarfile
import tempfile
from pathlib import Path

import aiohttp
import msgspec

from spotmesh.config.loader import load_config
from spotmesh.store.factory import open_store
from tests.support.clients import Clients, create_mixed_request_id
from tests.support.service import Release, Service

MEMBER_COUNTS = {"etcd": (3, 1), "sqlite": (0, 0)}
"""Of the control store and the ledger's store."""


class Contents(msgspec.Struct):
    """What the running release reported and held, just before its stores were killed."""

    completed_ids: list[str]
    slot_counts: dict[str, int]
    settings: dict
    values_by_store: dict[str, dict[str, bytes]]


async def read_all_values(store):
    """Leave out the leader's key, which ends with its lease."""
    entries = (await store.read_range("", "\x7f")).entries
    return {entry.key: entry.value for entry in entries if entry.key != "controller/leader"}


async def record_fixture(release, backend, directory, output_directory):
    async with Service(directory, release, *MEMBER_COUNTS[backend]) as service:
        await service.start_all_processes(release)
        rng, config_file = random.Random(1), service.write_config(release)
        async with aiohttp.ClientSession() as session:
            clients = Clients(session, service.list_router_urls())
            # Long enough for etcd to take a snapshot, and for the policy to store its state.
            for _ in range(20):
                await asyncio.gather(*(clients.send_request(create_mixed_request_id(rng)) for _ in range(8)))
        await asyncio.to_thread(service.run_command, release, "rollout", "2", "--config", config_file)
        await service.wait_for_status(lambda status: "loading" in status["replicas"])
        await asyncio.to_thread(service.run_command, release, "pause", "--config", config_file)
        await asyncio.sleep(3)
        status = await service.wait_for_status(bool)
        for role in ("controller", "router", "ledger"):
            for name in service.entries[role]:
                service.processes[name].kill()
        await asyncio.sleep(1)
        config, values_by_store = load_config(config_file), {}
        stores = {"control": config.control_store, "ledger-store": config.ledger.shards[0].store}
        for name, store_config in stores.items():
            store = open_store(store_config, config.security)
            values_by_store[name] = await read_all_values(store)
            await store.close()
    contents = Contents(
        list(clients.completion_counts), status["replicas"], status["settings"], values_by_store
    )
    (directory / "data/contents.json").write_bytes(msgspec.json.encode(contents))
    await asyncio.sleep(1)  # The kernel kills each etcd after its supervisor.
    with tarfile.open(output_directory / f"{backend}.tar.xz", "w:xz") as archive:
        # A .tmp file is 64 MB of zeros, which etcd preallocates.
        archive.add(directory / "data", ".", filter=lambda item: None if item.name.endswith(".tmp") else item)


if __name__ == "__main__":
    checkout, output_directory = (Path(argument).resolve() for argument in sys.argv[1:])
    output_directory.mkdir(parents=True)
    for backend in MEMBER_COUNTS:
        with tempfile.TemporaryDirectory() as directory:
            asyncio.run(record_fixture(Release("old", checkout), backend, Path(directory), output_directory))
