"""A SQLite ledger on a small disk: a real one, and one that only reports its space and fails if exceeded."""

import asyncio
import contextlib
import itertools
import shutil
import subprocess
import sys
import types
from pathlib import Path

import pytest

from spotmesh.ledger.format import RECORD_BYTES
from spotmesh.ledger.recovery import recover_log
from spotmesh.protocol.ledger import Verdict
from spotmesh.store.base import StoreFullError
from spotmesh.store.sqlite import SqliteStore
from tests.support.ledger_model import LogFixture, make_records
from tests.support.mounts import build_mount_prefix
from tests.support.store_members import REPOSITORY_DIRECTORY

DISK_BYTES = 4 << 20


async def fill_and_resume(directory, remedy, batch_size):
    shard, tokens = LogFixture(retention_s=100), itertools.count(1)
    shard.store = SqliteStore(str(directory / "ledger.db"))
    log = shard.start_log()

    async def try_append():
        records = make_records([(b"%d" % token, token) for token in itertools.islice(tokens, batch_size)])
        for _ in range(4):
            shutil.disk_usage(directory)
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


@pytest.mark.parametrize("remedy", ["expiry", "discard"])
@pytest.mark.parametrize("batch_size", [150, 10_000])
async def test_ledger_leaves_room_to_trim_itself_and_resumes(tmp_path, monkeypatch, remedy, batch_size):
    def get_disk_usage(_):
        free_bytes = DISK_BYTES - sum(path.stat().st_size for path in tmp_path.iterdir())
        assert free_bytes >= 0
        return types.SimpleNamespace(free=free_bytes)

    monkeypatch.setattr(shutil, "disk_usage", get_disk_usage)
    await fill_and_resume(tmp_path, remedy, batch_size)


@pytest.mark.parametrize("remedy", ["expiry", "discard"])
def test_ledger_resumes_on_a_real_full_disk(tmp_path, remedy):
    prefix = build_mount_prefix(f'mount -t tmpfs -o size={DISK_BYTES} tmpfs "$0"', tmp_path)
    command = [*prefix, sys.executable, "-m", "tests.ledger.test_full_disk", tmp_path, remedy]
    subprocess.run(command, cwd=REPOSITORY_DIRECTORY, check=True)


if __name__ == "__main__":
    asyncio.run(fill_and_resume(Path(sys.argv[1]), sys.argv[2], batch_size=150))
