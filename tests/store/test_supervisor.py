"""Supervised members as real processes."""

import asyncio
import contextlib
import os
import random
import signal
import socket
import subprocess
import sys

import msgspec
import psutil
import pytest

from spotmesh.config.base import ConfigError, split_address
from spotmesh.runtime.admin import call_admin
from spotmesh.store.base import Compare, Put, StoreUnavailableError, read_value
from spotmesh.store.factory import open_store
from spotmesh.store.member.decision import Seed
from spotmesh.store.member.peers import Peers
from spotmesh.store.member.recovery import RecoveryError, recover_store
from spotmesh.store.member.supervisor import supervise_member
from tests.support.documents import load_test_config
from tests.support.store_members import (
    SupervisedCluster,
    assert_all_members_hold,
    commit_with_retries,
    open_peers,
    wait_until,
)


async def run_recovery_command(cluster, *flags):
    changes = {"control_store": cluster.config, "security": cluster.security}
    directory = cluster.directory / "operator"
    directory.mkdir(exist_ok=True)
    load_test_config(directory, msgspec.to_builtins(changes))
    arguments = ["recover-store", "--config", directory / "service.json", "--name", cluster.names[0], *flags]
    process = await asyncio.create_subprocess_exec(
        sys.executable, "-m", "spotmesh", *arguments, stdout=subprocess.PIPE, stderr=subprocess.STDOUT
    )
    output, _ = await process.communicate()
    return process.returncode, output.decode()


async def test_etcd_dies_with_its_supervisor_and_a_single_member_restarts(tmp_path):
    async with SupervisedCluster(tmp_path, 1) as cluster:
        (name,) = cluster.names
        await commit_with_retries(cluster.store, Put("key", b"value"))
        children = psutil.Process(cluster.processes[name].pid).children()
        (etcd,) = [child for child in children if child.name() == "etcd"]
        # The test's own launcher would kill the whole process group, etcd included.
        for child in set(children) - {etcd}:
            child.kill()
        cluster.processes[name].kill()

        async def has_etcd_exited():
            try:
                return etcd.status() == psutil.STATUS_ZOMBIE
            except psutil.NoSuchProcess:
                return True

        await wait_until(has_etcd_exited)
        cluster.kill_members(name)
        cluster.start_members(name)
        await cluster.wait_until_ready()
        assert await read_value(cluster.store, "key") == b"value"
        metrics = await call_admin(cluster.config.members[name].admin_address, cluster.security, "/metrics")
        assert b"spotmesh_store_generation 2.0" in metrics
        cluster.processes[name].terminate()
        assert cluster.processes[name].wait(30) == 0


async def test_tls_admits_nodes_and_refuses_replicas(tmp_path):
    async with SupervisedCluster(tmp_path, use_tls=True) as cluster:
        await commit_with_retries(cluster.store, Put("key", b"value"))
        replica_tls = cluster.authority.issue_replica_certificate("replica")

        async def check_refusal(tls):
            store = open_store(cluster.config, msgspec.structs.replace(cluster.security, tls=tls))
            with pytest.raises(StoreUnavailableError):
                await read_value(store, "key")
            await store.close()
            async with open_peers(cluster, tls=tls) as peers:
                assert await peers.collect_reports(cluster.names) == {}

        await asyncio.gather(check_refusal(replica_tls), check_refusal(None))
        (tmp_path / "other-token").write_text("x" * 32)
        async with open_peers(cluster, cluster_token_file=str(tmp_path / "other-token")) as peers:
            assert await peers.collect_reports(cluster.names) == {}
        async with open_peers(cluster) as peers:
            with pytest.raises(RecoveryError, match="needs no recovery"):
                await recover_store(peers, cluster.names, None)


async def test_member_with_a_new_cluster_token_names_the_others_and_joins_once_they_have_it(tmp_path):
    async with SupervisedCluster(tmp_path) as cluster:
        first_name, *other_names = cluster.names
        (token_file := tmp_path / "new-token").write_text("x" * 32)
        cluster.security = msgspec.structs.replace(cluster.security, cluster_token_file=str(token_file))
        cluster.kill_members(first_name)
        cluster.start_members(first_name)
        await cluster.wait_for_unready_reason(first_name, f"restart {', '.join(other_names)} with this")
        assert "recover-store" not in (await cluster.get_status(first_name))["unready_reason"]
        for name in other_names:
            cluster.kill_members(name)
            cluster.start_members(name)
        await cluster.wait_until_ready()


async def test_untested_etcd_version_is_refused_by_name(tmp_path):
    executable = tmp_path / "etcd"
    executable.write_text("#!/bin/sh\necho 'etcd Version: 3.3.25'\n")
    executable.chmod(0o755)
    cluster = SupervisedCluster(tmp_path, executable=str(executable))
    with pytest.raises(ConfigError, match=r"version 3\.3; the supported versions are 3\.4 and 3\.5"):
        await supervise_member(cluster.config, cluster.security, cluster.names[0])


async def test_restored_etcd_snapshot_is_not_taken_for_an_empty_disk(tmp_path):
    cluster = SupervisedCluster(tmp_path)
    os.makedirs(f"{cluster.config.members[cluster.names[0]].data_directory}/member/snap")
    with pytest.raises(ConfigError, match="etcdctl snapshot restore"):
        await asyncio.wait_for(supervise_member(cluster.config, cluster.security, cluster.names[0]), 30)


@pytest.mark.parametrize(("host", "is_reported"), [("127.1", True), ("127.0.0.1", False)])
async def test_member_reports_a_host_name_that_resolves_to_loopback(tmp_path, host, is_reported):
    """Only the resolver takes 127.1 for a loopback address, as it does a name in /etc/hosts."""
    cluster = SupervisedCluster(tmp_path, use_tls=True)
    name, members = cluster.names[0], cluster.config.members
    address = members[name].supervisor_address.replace("127.0.0.1", host)
    members[name] = msgspec.structs.replace(members[name], supervisor_address=address)
    cluster.start_members(name)
    try:
        await cluster.wait_for_unready_reason(name, "did not report")
        reason = (await cluster.get_status(name))["unready_reason"]
    finally:
        cluster.kill_members(name)
    assert (f"{address} resolves to 127.0.0.1 on this host" in reason) == is_reported


@pytest.mark.xfail(reason="upgrades-4", raises=ConnectionRefusedError, strict=True)
async def test_member_whose_name_resolves_to_loopback_accepts_connections_on_other_addresses(tmp_path):
    """127.1 stands for the host name, and 127.0.0.2 for the address to which other hosts resolve it."""
    cluster = SupervisedCluster(tmp_path, use_tls=True)
    name, members = cluster.names[0], cluster.config.members
    _, port = split_address(members[name].supervisor_address)
    members[name] = msgspec.structs.replace(members[name], supervisor_address=f"127.1:{port}")
    cluster.start_members(name)
    try:
        await cluster.wait_for_unready_reason(name, "did not report")
        socket.create_connection(("127.0.0.2", port), timeout=30).close()
    finally:
        cluster.kill_members(name)


async def test_missing_executable_is_named(tmp_path):
    cluster = SupervisedCluster(tmp_path, executable="no-such-etcd")
    with pytest.raises(ConfigError, match="no-such-etcd"):
        await supervise_member(cluster.config, cluster.security, cluster.names[0])


@pytest.mark.scenario
async def test_member_that_runs_without_a_quorum_stops_and_reports(tmp_path):
    async with SupervisedCluster(tmp_path) as cluster:
        await commit_with_retries(cluster.store, Put("key", b"value"))
        cluster.kill_members(*cluster.names[1:])
        cluster.replace_disk(cluster.names[1], "empty")
        cluster.start_members(*cluster.names[1:])
        await cluster.wait_until_ready()
        assert await read_value(cluster.store, "key") == b"value"


@pytest.mark.scenario
@pytest.mark.parametrize("fault", ["empty disks", "absent member"])
async def test_operator_recovers_a_store_that_failed_closed(tmp_path, fault):
    async with SupervisedCluster(tmp_path) as cluster:
        await commit_with_retries(cluster.store, Put("key", b"value"))
        survivor = await cluster.wait_until_ready()
        first, second = (name for name in cluster.names if name != survivor)
        cluster.kill_members(first, second)
        cluster.replace_disk(first, "empty")
        cluster.replace_disk(second, "empty")
        cluster.start_members(*((first, second) if fault == "empty disks" else (first,)))
        await cluster.wait_for_unready_reason(
            survivor, "are empty" if fault == "empty disks" else "has no leader"
        )
        await cluster.wait_for_unready_reason(first, "spotmesh recover-store")
        exit_code, output = await run_recovery_command(cluster)
        assert exit_code == 1
        assert f"{first}: stopped, no log" in output
        assert "add --accept-data-loss" in output
        exit_code, output = await run_recovery_command(cluster, "--accept-data-loss")
        assert exit_code == 0
        assert f"{survivor} is starting generation 1000000;" in output
        if fault == "absent member":
            await cluster.wait_until_ready(survivor, first)
            cluster.start_members(second)
        await cluster.wait_until_ready()
        assert await read_value(cluster.store, "key") == b"value"


class PeersWithDelayedSeedOrders(Peers):
    async def request_seed(self, name, proposal):
        await asyncio.sleep(0.5)
        return await super().request_seed(name, proposal)


@pytest.mark.scenario
async def test_members_do_not_seed_ahead_of_a_distant_operator(tmp_path):
    async with SupervisedCluster(tmp_path) as cluster:
        await commit_with_retries(cluster.store, Put("key", b"value"))
        await assert_all_members_hold(cluster, "key", b"value")
        survivor, *others = cluster.names
        cluster.kill_members(*others)
        for name in others:
            cluster.replace_disk(name, "empty")
        cluster.start_members(*others)
        await cluster.wait_for_unready_reason(survivor, "are empty")
        async with open_peers(cluster, PeersWithDelayedSeedOrders) as peers:
            assert await recover_store(peers, cluster.names, survivor) == Seed(survivor, 1_000_000)
        await cluster.wait_until_ready()
        assert await read_value(cluster.store, "key") == b"value"


@pytest.mark.scenario
async def test_write_ahead_log_is_purged_to_three_segments(tmp_path):
    async with SupervisedCluster(tmp_path, 1, history_retention_s=1) as cluster:
        for _ in range(4000):
            await commit_with_retries(cluster.store, Put("key", bytes(100_000)))

        async def is_purged():
            with contextlib.suppress(FileNotFoundError):
                return sum(path.stat().st_size for path in tmp_path.rglob("wal/*")) < 3 * 65e6

        await wait_until(is_purged)


@pytest.mark.scenario
async def test_etcd_memory_stops_growing_once_its_retained_entries_are_full(tmp_path):
    async with SupervisedCluster(tmp_path, 1, history_retention_s=1) as cluster:
        await commit_with_retries(cluster.store, Put("key", b""))
        (etcd,) = [child for child in psutil.Process().children(recursive=True) if child.name() == "etcd"]
        sizes_mb = []
        for _ in range(30):
            for _ in range(1000):
                await commit_with_retries(cluster.store, Put("key", bytes(6000)))
            memory = etcd.memory_info()
            sizes_mb.append((memory.rss - memory.shared) / 1e6)
    # The last 20,000 entries hold 120 MB.
    assert max(sizes_mb[10:]) - max(sizes_mb[:10]) < 40


@pytest.mark.scenario
@pytest.mark.timeout(600)
@pytest.mark.parametrize(("seed", "member_count"), [(1, 3), (2, 3), (3, 5)])
async def test_random_faults_under_load_never_repeat_a_counter_value(tmp_path, seed, member_count):
    """Each round has one bad disk, and further crashes during the recovery from it."""
    generator = random.Random(seed)
    won_values = []

    async def increment_counter(store):
        while True:
            with contextlib.suppress(StoreUnavailableError):
                value = await read_value(store, "counter")
                new_value = int(value or 0) + 1
                writes = [Put("counter", b"%d" % new_value), Put("padding", bytes(20_000))]
                if await store.commit([Compare("counter", value)], writes):
                    won_values.append(new_value)
            await asyncio.sleep(0.005)

    async with SupervisedCluster(tmp_path, member_count) as cluster:
        for name in cluster.names:
            cluster.save_disk(name)
        writer = asyncio.create_task(increment_counter(cluster.store))
        for _ in range(8):
            leader = await cluster.wait_until_ready()
            win_count = len(won_values)
            await wait_until(lambda count=win_count: asyncio.sleep(0, len(won_values) > count + 200))
            cluster.signal_members(signal.SIGSTOP, generator.choice(cluster.names))
            await asyncio.sleep(generator.uniform(0, 1))
            cluster.kill_members(*cluster.names)
            cluster.replace_disk(leader, generator.choice(["old", "empty"]))
            cluster.start_members(*cluster.names)
            for _ in range(generator.randint(0, 3)):
                await asyncio.sleep(generator.uniform(0.5, 4))
                targets = generator.sample(cluster.names, generator.randint(1, member_count))
                cluster.kill_members(*targets)
                cluster.start_members(*targets)
        await cluster.wait_until_ready()
        assert not writer.done()
        writer.cancel()
        assert won_values == sorted(set(won_values))
        assert int(await read_value(cluster.store, "counter")) >= won_values[-1]
