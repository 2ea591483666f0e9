"""Real server processes fail while several workers race to complete every ID."""

import asyncio
import itertools

import pytest

from spotmesh.ledger.client import LedgerClient
from spotmesh.protocol.ledger import Verdict
from spotmesh.runtime.credentials import load_credentials
from tests.support.ledger_cluster import FAULTS, LedgerCluster, RoundTrips, claim_id, complete_id
from tests.support.store_members import wait_until

ONE_WINNER = [Verdict.GRANTED, Verdict.COMPLETED, Verdict.COMPLETED]


async def run_races(cluster, faults):
    """Return, for each ID in order, its three sorted commit verdicts and the verdict of a final claim."""
    clients = [LedgerClient(cluster.client_config, load_credentials(cluster.security)) for _ in range(3)]
    races = []

    async def start_races():
        for number in itertools.count():
            races.append(asyncio.gather(*(complete_id(client, b"%d" % number) for client in clients)))
            await asyncio.sleep(0.005)

    async def wait_for_new_races():
        race_count = len(races) + 100

        async def is_done():
            return len(races) > race_count and races[race_count].done()

        await wait_until(is_done)

    async with asyncio.TaskGroup() as group:
        client_tasks = [group.create_task(client.run()) for client in clients]
        await cluster.wait_for_state("active")
        load_task = group.create_task(start_races())
        for fault in faults:
            await wait_for_new_races()
            async with cluster.inject_fault(fault):
                await wait_for_new_races()
            for name in cluster.names:
                await wait_until(lambda name=name: is_ready(cluster, name))
        load_task.cancel()
        commits = await asyncio.gather(*races)
        await wait_until(lambda: asyncio.sleep(0, not any(item.has_pending_revocations for item in clients)))
        claims = await asyncio.gather(*(claim_id(clients[0], b"%d" % number) for number in range(len(races))))
        for task in client_tasks:
            task.cancel()
    return [(sorted(verdicts), claim) for verdicts, (claim, _) in zip(commits, claims, strict=True)]


async def check_faults(cluster, faults):
    for verdicts, claim in await run_races(cluster, faults):
        assert verdicts == ONE_WINNER
        assert claim == Verdict.COMPLETED


async def is_ready(cluster, name):
    return (await cluster.get_status(name)).get("state") in ("active", "standby")


async def test_every_id_has_one_winner_through_server_failures_on_sqlite(tmp_path):
    async with LedgerCluster(tmp_path, server_count=2) as cluster:
        await check_faults(
            cluster, ["kill-ledger", "pause-ledger", "cut-ledger-from-routers", "kill-ledger-in-commit"]
        )


async def test_pause_inside_a_sqlite_commit_times_out_commits_and_grants_no_id_twice(tmp_path):
    """The paused server keeps the file's write lock, so the standby cannot take over."""
    async with LedgerCluster(tmp_path, server_count=2) as cluster:
        results = await run_races(cluster, ["pause-ledger-in-commit"])
    assert any(verdicts == [Verdict.UNAVAILABLE] * 3 for verdicts, _ in results)
    for verdicts, claim in results:
        assert verdicts.count(Verdict.GRANTED) <= 1
        assert Verdict.UNAVAILABLE in verdicts or verdicts == ONE_WINNER
        # A winner that times out is revoked, even if another attempt has been told COMPLETED.
        assert (claim == Verdict.COMPLETED) == (Verdict.GRANTED in verdicts)
    assert results[-100:] == [(ONE_WINNER, Verdict.COMPLETED)] * 100


@pytest.mark.scenario
async def test_every_id_has_one_winner_through_every_fault_on_etcd_with_wan_delays(tmp_path):
    async with LedgerCluster(tmp_path, member_count=3, round_trips=RoundTrips(230, 80, 80)) as cluster:
        await check_faults(cluster, FAULTS * 2)
