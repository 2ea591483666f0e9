"""Real servers and the real command add shards under load, while the command and servers are killed.

`python -m tests.upgrade.reshard` does the same with a whole service on etcd.
"""

import asyncio
import collections
import random
import subprocess
import sys
import time

import msgspec
import yaml

from spotmesh.cli.setup import initialize_service
from spotmesh.config.loader import load_config
from spotmesh.config.store import SqliteConfig
from spotmesh.ledger import shard_client
from spotmesh.ledger.client import LedgerClient
from spotmesh.ledger.layout import read_head
from spotmesh.protocol.ledger import Verdict
from spotmesh.runtime.credentials import load_credentials
from spotmesh.runtime.launcher import bind_command_to_parent
from spotmesh.store.sqlite import SqliteStore
from tests.support.ledger_cluster import complete_id, create_shard_config
from tests.support.ledger_model import format_uuid7
from tests.support.store_members import wait_until


class Processes:
    def __init__(self, directory):
        initialize_service(directory, "coder")
        self.file, self.processes = directory / "spotmesh.yaml", {}
        self.shards = [
            create_shard_config(SqliteConfig(str(directory / f"{n}.db")), 1, f"s{n}") for n in range(2)
        ]

    def configure(self, shard_count):
        document = yaml.safe_load(self.file.read_text())
        document["ledger"] = {"shards": msgspec.to_builtins(self.shards[:shard_count])}
        self.file.write_text(yaml.safe_dump(document))
        return load_config(self.file)

    def restart(self, name):
        """name is a server's, or "command"."""
        self.kill(name)
        arguments = ["reshard-ledger"] if name == "command" else ["ledger", "--name", name]
        command = [sys.executable, "-m", "spotmesh", *arguments, "--config", str(self.file)]
        self.processes[name] = subprocess.Popen(bind_command_to_parent(command))

    def kill(self, name):
        if process := self.processes.pop(name, None):
            process.kill()
            process.wait()

    async def wait_for_shard_count(self, shard_index, counts):
        """Repeat the command if it has refused because a process was still starting."""
        store = SqliteStore(self.shards[shard_index].store.database_file)

        async def has_count():
            if "command" not in self.processes or self.processes["command"].poll() is not None:
                self.restart("command")
            return (head := await read_head(store)) and head.shard_count in counts

        await wait_until(has_count, 120)
        await store.close()


class Load:
    """Sends new IDs and replays. It ignores availability, so commits wait through each failure."""

    def __init__(self):
        self.grant_counts, self.request_ids, self.rng = collections.Counter(), [], random.Random(0)
        self.is_stopping = False

    async def send_id(self, client, request_id):
        if await complete_id(client, request_id) is Verdict.GRANTED:
            self.grant_counts[request_id] += 1

    async def run(self, client):
        async with asyncio.TaskGroup() as tasks:
            while not self.is_stopping:
                number = len(self.request_ids)
                self.request_ids.append(format_uuid7(time.time(), number) if number % 2 else b"%d" % number)
                for request_id in (self.request_ids[-1], *self.rng.choices(self.request_ids, k=2)):
                    tasks.create_task(self.send_id(client, request_id))
                await asyncio.sleep(0.01)


async def test_no_id_completes_twice_while_the_command_and_both_servers_are_killed(tmp_path, monkeypatch):
    monkeypatch.setattr(shard_client, "COMMIT_TIMEOUT_TICKS", 10**6)
    processes, load, tasks = Processes(tmp_path), Load(), []

    def start_client(config):
        client = LedgerClient(config.ledger, load_credentials(config.security))
        tasks.append(asyncio.create_task(client.run()))
        return client

    try:
        old_client = start_client(processes.configure(1))
        processes.restart("s0-0")
        await wait_until(lambda: asyncio.sleep(0, old_client.is_available), 120)
        load.request_ids += [b"old-%d" % number for number in range(200)]
        await asyncio.gather(*(load.send_id(old_client, request_id) for request_id in load.request_ids))
        tasks[0].cancel()
        client = start_client(processes.configure(2))
        for name in ("s0-0", "s1-0"):
            processes.restart(name)
        tasks.append(asyncio.create_task(load.run(client)))
        await processes.wait_for_shard_count(1, (0, 2))
        processes.kill("command")
        processes.restart("s1-0")
        await processes.wait_for_shard_count(0, (2,))
        processes.kill("command")
        for name in ("s0-0", "s1-0"):
            processes.restart(name)
        await processes.wait_for_shard_count(1, (2,))
        load.is_stopping = True
        await tasks[-1]
        await wait_until(lambda: asyncio.sleep(0, client.is_responsive()), 120)
        await asyncio.gather(*(load.send_id(client, request_id) for request_id in load.request_ids))
        assert [load.grant_counts[item] for item in load.request_ids] == [1] * len(load.request_ids)
    finally:
        for task in tasks:
            task.cancel()
        for name in list(processes.processes):
            processes.kill(name)
