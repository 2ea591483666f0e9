"""Reading and comparing the databases of stopped members."""

import asyncio
import random
from pathlib import Path

import pytest
from msgspec.structs import replace

from spotmesh.ledger.log import RequestLog
from spotmesh.store.base import Delete, Put
from spotmesh.store.member.database import DamagedDatabaseError, read_database
from spotmesh.store.member.messages import DatabaseReport, DiskReport, LogPosition
from spotmesh.store.member.verification import find_suspect_databases
from tests.support.etcd import EtcdCluster
from tests.support.ledger_model import make_key, make_records


@pytest.fixture(scope="module")
def databases(tmp_path_factory):
    """Return etcd's revision, and its file before and after a compaction."""

    async def write_values(cluster):
        store = cluster.open_store()
        await RequestLog(store, 0, 1, 60).commit_records(make_records([(b"id", 1)]))
        for index in range(60):
            await store.commit([], [Put(f"key/{index % 40}", b"value %d;" % index * 20 * index)])
        revision = await store.commit([], [Delete("key/2", "key/3")])
        await store.close()
        return revision

    with EtcdCluster(tmp_path_factory.mktemp("etcd")) as cluster:
        (name,), revision = cluster.names, asyncio.run(write_values(cluster))
        path = Path(cluster.config.members[name].data_directory) / "member/snap/db"
        cluster.call_member(name, "maintenance/defragment", {})
        content = path.read_bytes()
        cluster.call_member(name, "kv/compaction", {"revision": revision, "physical": True})
        cluster.call_member(name, "maintenance/defragment", {})
        return revision, content, path.read_bytes()


def read_content(directory, content):
    (directory / "db").write_bytes(content)
    return read_database(directory / "db")


def test_compaction_does_not_change_the_digest(databases, tmp_path):
    revision, *contents = databases
    before, after = (read_content(tmp_path, content) for content in contents)
    assert before.revision == after.revision == revision
    assert after.digests == {revision: before.digests[revision]}
    assert len(set(before.digests.values())) == len(before.digests) > 8
    assert revision < before.position.index < after.position.index


@pytest.mark.parametrize(("value", "is_batch"), [(b"value 59;", False), (make_key(b"id").digest, True)])
def test_changed_value_changes_the_digest(databases, tmp_path, value, is_batch):
    revision, content, _ = databases
    changed = read_content(tmp_path, content.replace(value, value[::-1]))
    assert changed.digests[revision] != read_content(tmp_path, content).digests[revision]
    assert changed.has_wrong_checksum == is_batch


def test_random_damage_to_pages_raises_no_other_error(databases, tmp_path):
    _, content, _ = databases
    rng, error_count = random.Random(0), 0
    for _ in range(600):
        offset = rng.randrange(len(content) // 4096) * 4096 + rng.randrange(64)
        damaged = content[:offset] + bytes([content[offset] ^ rng.randrange(1, 256)]) + content[offset + 1 :]
        try:
            read_content(tmp_path, damaged)
        except DamagedDatabaseError:
            error_count += 1
    assert error_count


def create_disk(digest, revision=9, index=20, has_wrong_checksum=False):
    database = DatabaseReport(LogPosition(1, index), revision, {5: digest}, has_wrong_checksum)
    return DiskReport(1, 1, LogPosition(1, 30), database=database)


@pytest.mark.parametrize(
    ("disks", "expected_names"),
    [
        ([create_disk(1), create_disk(1), create_disk(1, revision=6, index=10)], ""),
        ([create_disk(2), create_disk(1), create_disk(1)], "a"),
        ([create_disk(2), create_disk(1), DiskReport(0)], "ab"),
        ([create_disk(2), create_disk(3), *[create_disk(1)] * 3], "ab"),
        ([*[create_disk(2, has_wrong_checksum=True)] * 2, create_disk(1)], "ab"),
        ([create_disk(2, has_wrong_checksum=True)] * 3, ""),
        ([create_disk(1, revision=6), create_disk(1), create_disk(1)], "a"),
        ([replace(create_disk(2), recovery_ids=(7,)), create_disk(1), create_disk(1)], ""),
    ],
)
def test_checksums_and_then_the_majority_decide_which_database_is_suspect(disks, expected_names):
    assert set(find_suspect_databases(dict(zip("abcde", disks, strict=False)))) == set(expected_names)
