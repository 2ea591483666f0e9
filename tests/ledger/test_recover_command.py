import asyncio
import contextlib
import itertools
import time

import pytest
from msgspec.structs import replace
from typer.testing import CliRunner

from spotmesh.cli import ledger as ledger_commands
from spotmesh.cli.main import create_app
from spotmesh.config.base import ConfigError
from spotmesh.config.ledger import LedgerConfig
from spotmesh.config.store import SqliteConfig
from spotmesh.ledger import recovery
from spotmesh.ledger.clocks import Clock
from spotmesh.ledger.importer import Importer
from spotmesh.ledger.log import RequestLog
from spotmesh.ledger.resharding import list_children, start_import
from spotmesh.ledger.witness import Witness, open_existing_witness_store, open_witness_store, read_records
from spotmesh.protocol.ledger import RECOVERY_COMMAND, Checkpoint, Verdict
from spotmesh.store.base import StoreUnavailableError
from spotmesh.store.factory import open_store
from spotmesh.store.sqlite import SqliteStore
from tests.support.ledger_cluster import create_security, create_service_config, create_shard_config
from tests.support.ledger_model import MemoryStore, format_uuid7_for_shard, make_records
from tests.support.store_members import wait_until

ARGUMENTS = [*RECOVERY_COMMAND.split()[1:], "--config", "service.yaml"]
LOST_CHECKPOINT = Checkpoint(epoch=0, position=5, nonce=1)


@pytest.fixture
def config(tmp_path, monkeypatch):
    shard = create_shard_config(SqliteConfig(str(tmp_path / "ledger.db")), 1)
    config = create_service_config(LedgerConfig([shard]), create_security(tmp_path))
    monkeypatch.setattr(ledger_commands, "read_config", lambda _: config)
    return config


async def is_halted(config, checkpoints=()):
    store = open_store(config.ledger.shards[0].store, config.security)
    log = RequestLog(store, 0, 1, retention_s=60)
    await log.catch_up(checkpoints)
    await store.close()
    return log.halt_reason is not None


def test_command_resumes_a_halted_log_only_after_confirmation(config):
    assert asyncio.run(is_halted(config, [LOST_CHECKPOINT]))
    assert CliRunner().invoke(create_app(), ARGUMENTS, input="n\n").exit_code == 1
    assert asyncio.run(is_halted(config))
    result = CliRunner().invoke(create_app(), ARGUMENTS, input="y\n")
    assert "Shard 0 resumes" in result.output
    assert not asyncio.run(is_halted(config, [LOST_CHECKPOINT]))


def test_unknown_shard_is_refused(config):
    with pytest.raises(ConfigError, match="from 0 to 0"):
        CliRunner().invoke(create_app(), [*ARGUMENTS, "--shard", "1", "--yes"], catch_exceptions=False)


async def test_discarding_the_old_shard_keeps_the_ids_of_a_listed_one_protected(config, tmp_path):
    request_ids = [format_uuid7_for_shard(time.time(), shard_index, 2) for shard_index in range(2)]

    async def commit_id(shard_index, request_id, token):
        store = open_store(config.ledger.shards[shard_index].store, config.security)
        log = RequestLog(store, shard_index, len(config.ledger.shards), retention_s=3600)
        (verdict,) = await log.commit_records(make_records([(request_id, token)]))
        await store.close()
        return verdict

    assert [await commit_id(0, request_id, 1) for request_id in request_ids] == [Verdict.GRANTED] * 2
    config.ledger.shards.append(create_shard_config(SqliteConfig(str(tmp_path / "added.db")), 1, "added"))
    await ledger_commands.recover_shard(config, 0, discards_log=True)
    assert [await commit_id(0, request_id, 2) for request_id in request_ids] == [Verdict.EXPIRED] * 2
    stores = [open_store(shard.store, config.security) for shard in config.ledger.shards]
    await start_import(stores, *await list_children(stores), wall_time_ms=1)
    parent, child = (RequestLog(store, index, 2, retention_s=3600) for index, store in enumerate(stores))
    await parent.catch_up()
    assert await parent.append_seal()
    assert await Importer(stores, child, 0, lambda *_: None).run_step()
    await asyncio.gather(*(store.close() for store in stores))
    assert [await commit_id(*item, 2) for item in enumerate(request_ids)] == [Verdict.EXPIRED] * 2


@pytest.fixture
def witnessed_config(config, tmp_path, monkeypatch):
    config = replace(config, control_store=SqliteConfig(str(tmp_path / "control.db")))
    monkeypatch.setattr(ledger_commands, "read_config", lambda _: config)
    return config


async def commit_id_to_lost_store(config, id_time_s, shard_index=0, shard_count=1):
    """Only the control store keeps a record of the commit."""
    log = RequestLog(MemoryStore(), shard_index, shard_count, 3600, Clock(lambda: id_time_s))
    store = open_witness_store(config)
    witness = Witness(store, log, is_required=False)
    await witness._try_read()
    request_id = format_uuid7_for_shard(id_time_s, shard_index, shard_count)
    assert list(await log.commit_records(make_records([(request_id, 1)]))) == [Verdict.GRANTED]
    await witness._try_write()
    await store.close()


async def get_verdict_at_id_time(config, id_time_s):
    """The server's clock runs from the current time to id_time_s."""
    store, start_time_s, elapsed_s = (
        open_store(config.ledger.shards[0].store, config.security),
        time.time(),
        0,
    )
    clock = Clock(lambda: start_time_s + elapsed_s, lambda: elapsed_s)
    log = RequestLog(store, 0, len(config.ledger.shards), 3600, clock)
    await log.commit_records(make_records([]))
    elapsed_s = id_time_s - start_time_s
    request_id = format_uuid7_for_shard(id_time_s, 0, len(config.ledger.shards))
    (verdict,) = await log.commit_records(make_records([(request_id, 2)]))
    await store.close()
    return verdict


def run_command(*options):
    result = CliRunner().invoke(create_app(), [*ARGUMENTS, "--yes", *options])
    assert result.exit_code == 0, result.output


@pytest.mark.parametrize("layout", [(0, 1), (1, 2)], ids=["emptied store", "removed shard"])
def test_discarding_the_log_protects_a_uuid7_while_every_clock_is_slow(witnessed_config, layout):
    id_time_s = time.time() + 3 * 3600
    asyncio.run(commit_id_to_lost_store(witnessed_config, id_time_s, *layout))
    run_command("--discard-log")
    assert asyncio.run(get_verdict_at_id_time(witnessed_config, id_time_s)) == Verdict.EXPIRED


@pytest.mark.parametrize("layout", [(0, 1), (1, 2)])
def test_discarding_the_checkpoint_forgets_an_id_that_is_far_ahead(witnessed_config, layout):
    asyncio.run(commit_id_to_lost_store(witnessed_config, time.time() + 8 * 3600, *layout))
    run_command("--discard-log", "--discard-checkpoint")
    run_command("--discard-log")
    run_command()
    assert asyncio.run(get_verdict_at_id_time(witnessed_config, time.time() + 120)) == Verdict.GRANTED


def test_discarding_the_checkpoint_names_its_risk_and_needs_the_control_store(witnessed_config, tmp_path):
    assert asyncio.run(is_halted(witnessed_config, [LOST_CHECKPOINT]))
    (tmp_path / "control.db.checkpoints").mkdir()
    result = CliRunner().invoke(create_app(), [*ARGUMENTS, "--discard-checkpoint"], input="y\n")
    assert "even a UUIDv7" in result.output
    assert result.exit_code == 1
    assert "needs the control store" in result.output
    assert asyncio.run(is_halted(witnessed_config))


def test_recovery_neither_applies_nor_deletes_the_checkpoint_of_another_shard(witnessed_config, tmp_path):
    config, id_time_s = witnessed_config, int(time.time()) + 8 * 3600
    config.ledger.shards.append(create_shard_config(SqliteConfig(str(tmp_path / "other.db")), 1, "other"))
    asyncio.run(commit_id_to_lost_store(config, id_time_s, shard_index=1, shard_count=2))
    run_command("--shard", "0", "--discard-checkpoint")
    assert asyncio.run(get_verdict_at_id_time(config, time.time() + 120)) == Verdict.GRANTED

    async def read_stored_records():
        async with open_existing_witness_store(config) as store:
            return await read_records(store)

    assert asyncio.run(read_stored_records())[1, 2].max_id_time_ms == id_time_s * 1000


@pytest.mark.parametrize("is_interrupted", [False, True])
async def test_recovery_preempts_a_server_that_appends_within_each_round_trip(
    tmp_path, monkeypatch, is_interrupted
):
    monkeypatch.setattr(recovery, "PENDING_TTL_S", 0.2 if is_interrupted else 600, raising=False)
    store, operator_store = (SqliteStore(str(tmp_path / "ledger.db")) for _ in range(2))
    log, tokens = RequestLog(store, 0, 1, retention_s=3600), itertools.count(1)
    commit, granted_ids, transactions = operator_store.commit, [], []

    async def try_append():
        token = next(tokens)
        (verdict,) = await log.commit_records(make_records([(b"%d" % token, token)]))
        granted_ids.extend([b"%d" % token] * int(verdict == Verdict.GRANTED))
        return verdict == Verdict.GRANTED

    async def commit_after_append(compares, writes):
        transactions.append(writes)
        assert len(transactions) <= 3
        if is_interrupted and len(transactions) == 3:
            raise StoreUnavailableError("interrupted")
        await try_append()
        return await commit(compares, writes)

    monkeypatch.setattr(operator_store, "commit", commit_after_append)
    with pytest.raises(StoreUnavailableError) if is_interrupted else contextlib.nullcontext():
        await recovery.recover_log(operator_store, 0, 1, wall_time_ms=1)
    await wait_until(try_append)
    assert log.head.epoch == (0 if is_interrupted else 1)
    assert set(await log.commit_records(make_records([(item, 10**6) for item in granted_ids]))) == {
        Verdict.COMPLETED
    }
    await asyncio.gather(store.close(), operator_store.close())
