"""A real server on a real etcd member whose database reaches quota_bytes."""

import asyncio
import contextlib
import itertools
import signal

import pytest
import typer

from spotmesh.cli.ledger import recover_shard
from spotmesh.config.ledger import LedgerConfig
from spotmesh.ledger.client import LedgerClient
from spotmesh.ledger.server import serve_ledger
from spotmesh.protocol.ledger import Verdict
from spotmesh.runtime.credentials import load_credentials
from tests.support.etcd import stop_process
from tests.support.ledger_cluster import complete_id, create_service_config, create_shard_config
from tests.support.ledger_model import make_key
from tests.support.store_members import SupervisedCluster, wait_until

MAX_PENDING_COUNT = 10_000


@contextlib.asynccontextmanager
async def fill_ledger(directory, retention_s):
    """Yield the configuration, a client and the supervisor, once the ledger reports a full store.

    The supervisor is paused, because its defragmentation could clear the first NOSPACE alarm.
    """
    async with (
        SupervisedCluster(directory, 1, quota_bytes=1 << 20, history_retention_s=1) as cluster,
        asyncio.TaskGroup() as group,
    ):
        ledger = LedgerConfig([create_shard_config(cluster.config, 1)], retention_s)
        config = create_service_config(ledger, cluster.security)
        client = LedgerClient(ledger, load_credentials(cluster.security))
        tasks = [group.create_task(serve_ledger(config, "ledger-0")), group.create_task(client.run())]
        await wait_until(lambda: asyncio.sleep(0, client.is_available))
        (supervisor,) = cluster.processes.values()
        stop_process(supervisor)
        tokens, pending_tokens = itertools.count(1), set()

        async def commit_until_full():
            if "the store is full" in (client.unavailable_reason or ""):
                return True
            # An unbounded backlog could fill the store a second time.
            for token in itertools.islice(tokens, min(1000, MAX_PENDING_COUNT - len(pending_tokens))):
                pending_tokens.add(token)
                client.commit(make_key(b"%d" % token), token, lambda _, key=token: pending_tokens.remove(key))
            return False

        await wait_until(commit_until_full)
        yield config, client, supervisor
        for task in tasks:
            task.cancel()


async def wait_for_grant(client):
    request_ids = (b"new-%d" % number for number in itertools.count())

    async def is_granted():
        return client.is_available and await complete_id(client, next(request_ids)) is Verdict.GRANTED

    await wait_until(is_granted)


async def test_full_store_is_trimmed_and_resumes_unattended(tmp_path):
    async with fill_ledger(tmp_path, retention_s=12) as (_, client, supervisor):
        supervisor.send_signal(signal.SIGCONT)
        # Longer than the commit timeout, so that the backlog does not fill the store again.
        await asyncio.sleep(9)
        await wait_for_grant(client)


async def test_recovery_discards_the_log_of_a_full_store(tmp_path, capsys):
    async with fill_ledger(tmp_path, retention_s=3600) as (config, client, supervisor):
        with pytest.raises(typer.Exit):
            await recover_shard(config, 0, discards_log=False)
        assert "--discard-log" in capsys.readouterr().err
        supervisor.send_signal(signal.SIGCONT)
        await recover_shard(config, 0, discards_log=True)
        await wait_for_grant(client)
