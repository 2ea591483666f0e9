"""Measures how long commits stall when supervised etcd members fail.

    python -m benchmarks.store_failover --round-trip-ms 70 --member-count 3 --database-mb 50

The delay applies between all members and between all supervisors, but not between the client and a member.
"""

import argparse
import asyncio
import contextlib
import itertools
import os
import signal
import statistics
import tempfile
import time
from functools import partial

from msgspec.structs import replace

from spotmesh.config.base import split_address
from spotmesh.store.base import Put, StoreUnavailableError
from tests.support.etcd import reserve_address
from tests.support.store_members import SupervisedCluster

BATCH_BYTES = 60_000
"""About one ledger batch at 25,000 IDs/s."""


async def copy_stream(reader, writer, delay_s):
    queue = asyncio.Queue(256)

    async def write_chunks():
        while True:
            due_at, data = await queue.get()
            await asyncio.sleep(due_at - time.monotonic())
            if not data:
                raise ConnectionResetError
            writer.write(data)
            await writer.drain()

    async with asyncio.TaskGroup() as group:
        group.create_task(write_chunks())
        with contextlib.suppress(OSError):
            while data := await reader.read(1 << 18):
                await queue.put((time.monotonic() + delay_s, data))
        await queue.put((time.monotonic() + delay_s, b""))


async def relay_connection(address, delay_s, client_reader, client_writer):
    with (
        contextlib.closing(client_writer),
        contextlib.suppress(OSError, ExceptionGroup, asyncio.CancelledError),
    ):
        await asyncio.sleep(2 * delay_s)
        reader, writer = await asyncio.open_connection(*split_address(address))
        with contextlib.closing(writer):
            async with asyncio.TaskGroup() as group:
                group.create_task(copy_stream(client_reader, writer, delay_s))
                group.create_task(copy_stream(reader, client_writer, delay_s))


class DelayedCluster(SupervisedCluster):
    async def start_proxies(self, delay_s):
        self.proxied_members = {}
        for name, member in self.config.members.items():
            proxied = replace(
                member,
                peer_address=reserve_address(),
                peer_listen_address=member.peer_address,
                supervisor_address=reserve_address(),
            )
            self.proxied_members[name] = proxied
            for field in ("peer_address", "supervisor_address"):
                relay = partial(relay_connection, getattr(member, field), delay_s)
                await asyncio.start_server(relay, *split_address(getattr(proxied, field)))

    def get_member_config(self, name):
        member = replace(
            self.proxied_members[name], supervisor_address=self.config.members[name].supervisor_address
        )
        return replace(self.config, members=self.proxied_members | {name: member})


async def write_batches(store, commit_times):
    while True:
        with contextlib.suppress(StoreUnavailableError):
            await store.commit([], [Put("head", bytes(BATCH_BYTES))])
            commit_times.append(time.monotonic())
        await asyncio.sleep(0.02)


async def inject_fault(cluster, fault, leader):
    if fault == "pause the leader":
        cluster.signal_members(signal.SIGSTOP, leader)
        await asyncio.sleep(5)
        cluster.signal_members(signal.SIGCONT, leader)
    else:
        targets = cluster.names if fault == "kill all, one disk empty" else [leader]
        cluster.kill_members(*targets)
        cluster.replace_disk(leader, "empty")
        cluster.start_members(*targets)


async def run_benchmark(arguments, directory):
    cluster = DelayedCluster(
        directory, arguments.member_count, election_timeout_s=arguments.election_timeout_s
    )
    await cluster.start_proxies(arguments.round_trip_ms / 2000)
    started_at = time.monotonic()
    async with cluster:
        print(f"first start: all members ready after {time.monotonic() - started_at:.1f} s")
        for index in range(arguments.database_mb):
            await cluster.store.commit([], [Put(f"data/{index}", os.urandom(1_000_000))])
        commit_times = []
        writer = asyncio.create_task(write_batches(cluster.store, commit_times))
        for fault in ("kill the leader, disk empty", "pause the leader", "kill all, one disk empty"):
            stalls, ready_times = [], []
            for _ in range(arguments.repeats):
                leader = await cluster.wait_until_ready()
                await asyncio.sleep(1)
                del commit_times[:-1]
                started_at = time.monotonic()
                await inject_fault(cluster, fault, leader)
                await cluster.wait_until_ready()
                ready_times.append(time.monotonic() - started_at)
                await asyncio.sleep(1)
                stalls.append(max(b - a for a, b in itertools.pairwise([*commit_times, time.monotonic()])))
            print(
                f"{fault}: commits stall {', '.join(f'{stall:.1f}' for stall in sorted(stalls))} s; "
                f"all members ready after {statistics.median(ready_times):.1f} s (median)"
            )
        writer.cancel()


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--round-trip-ms", type=float, default=70)
    parser.add_argument("--member-count", type=int, default=3)
    parser.add_argument("--database-mb", type=int, default=20)
    parser.add_argument("--election-timeout-s", type=float, default=0.65)
    parser.add_argument("--repeats", type=int, default=5)
    with tempfile.TemporaryDirectory() as directory:
        asyncio.run(run_benchmark(parser.parse_args(), directory))
