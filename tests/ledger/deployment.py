"""Real clients and servers over loopback, in one process, on a store that the test can block."""

import asyncio
import contextlib

from spotmesh.config.ledger import LedgerConfig
from spotmesh.config.store import SqliteConfig
from spotmesh.ledger.client import LedgerClient
from spotmesh.ledger.server import find_shard_index, serve_ledger
from spotmesh.runtime.admin import AdminError, call_admin
from spotmesh.runtime.credentials import load_credentials
from spotmesh.store.base import Change, StoreUnavailableError
from tests.support.ledger_cluster import (
    create_security,
    create_service_config,
    create_shard_config,
)
from tests.support.ledger_model import MemoryStore
from tests.support.store_members import wait_until


class FaultyStore(MemoryStore):
    is_down = False
    is_read_only = False
    lost_reply_count = 0

    async def read_range(self, *arguments):
        if self.is_down:
            raise StoreUnavailableError("down")
        return await super().read_range(*arguments)

    async def watch_range(self, start_key, end_key, after_revision):
        """Repeats the current values, since this store has no revisions."""
        while True:
            for entry in (await self.read_range(start_key, end_key)).entries:
                yield [Change(entry.key, entry.value, 0)]
            await asyncio.sleep(0.02)

    async def commit(self, compares, writes):
        if self.is_down or self.is_read_only:
            raise StoreUnavailableError("down")
        result = await super().commit(compares, writes)
        if self.lost_reply_count:
            self.lost_reply_count -= 1
            raise StoreUnavailableError("lost reply")
        return result


class Deployment:
    def __init__(self, directory):
        self.security, self.tasks = create_security(directory), {}
        self.configure(shard_count=1)

    def configure(self, shard_count):
        self.stores = [FaultyStore() for _ in range(shard_count)]
        shards = [
            create_shard_config(SqliteConfig(str(index)), 2, f"s{index}") for index in range(shard_count)
        ]
        self.config = create_service_config(LedgerConfig(shards), self.security)

    def start_servers(self, *names):
        for name in names:
            server = serve_ledger(self.config, name, lambda store, *_: self.stores[int(store.database_file)])
            self.tasks[name] = asyncio.create_task(server)

    def launch_client(self, router_name=""):
        client = LedgerClient(self.config.ledger, load_credentials(self.security), router_name)
        assert not client.is_available
        self.tasks[client] = asyncio.create_task(client.run())
        return client

    async def start_client(self):
        client = self.launch_client()
        await wait_for_availability(client, True)
        return client

    async def stop(self, *keys):
        for key in keys:
            task = self.tasks.pop(key)
            task.cancel()
            with contextlib.suppress(asyncio.CancelledError):
                await task

    async def call_admin(self, name, path):
        """Return the body of the reply, whatever its status."""
        try:
            shard = self.config.ledger.shards[find_shard_index(self.config.ledger, name)]
            address = shard.servers[name].admin_address
            return (await call_admin(address, self.security, path)).decode()
        except AdminError as error:
            return str(error)

    async def wait_for_text(self, name, path, text):
        async def has_text():
            return text in await self.call_admin(name, path)

        await wait_until(has_text)


async def wait_until_settled(client):
    """Return once the ledger has stored the worker's confirmations and revocations."""
    await wait_until(lambda: asyncio.sleep(0, not client.has_pending_revocations))


async def wait_for_availability(client, is_available):
    async def is_reached():
        return client.is_available == is_available

    await wait_until(is_reached)
