"""A SQLite ledger on a small disk. The disk only reports its free space, so exceeding it fails the test."""

import contextlib
import itertools
import shutil
import types

import pytest

from spotmesh.ledger.format import RECORD_BYTES
from spotmesh.ledger.recovery import recover_log
from spotmesh.protocol.ledger import Verdict
from spotmesh.store.base import StoreFullError
from spotmesh.store.sqlite import SqliteStore
from tests.support.ledger_model import LogFixture, make_records

DISK_BYTES = 4 << 20


@pytest.mark.parametrize("remedy", ["expiry", "discard"])
@pytest.mark.parametrize("batch_size", [150, 10_000])
async def test_ledger_leaves_room_to_trim_itself_and_resumes(tmp_path, monkeypatch, remedy, batch_size):
    def get_disk_usage(_):
        free_bytes = DISK_BYTES - sum(path.stat().st_size for path in tmp_path.iterdir())
        assert free_bytes >= 0
        return types.SimpleNamespace(free=free_bytes)

    monkeypatch.setattr(shutil, "disk_usage", get_disk_usage)
    shard, tokens = LogFixture(retention_s=100), itertools.count(1)
    shard.store = SqliteStore(str(tmp_path / "ledger.db"))
    log = shard.start_log()

    async def try_append():
        records = make_records([(b"%d" % token, token) for token in itertools.islice(tokens, batch_size)])
        for _ in range(4):
            get_disk_usage(tmp_path)
            with contextlib.suppress(StoreFullError):
                if set(await log.commit_records(records)) == {Verdict.GRANTED}:
                    return True
        return False

    while await try_append():
        pass
    assert len(log.index) * RECORD_BYTES > DISK_BYTES / 5
    if remedy == "expiry":
        shard.time.elapsed_s += 102
    else:
        with contextlib.suppress(StoreFullError):
            await recover_log(shard.store, 0, 1, 1, discards_log=True)
        await recover_log(shard.store, 0, 1, 1, discards_log=True)
    for _ in range(30_000 // batch_size):
        assert await try_append()
    await shard.store.close()
