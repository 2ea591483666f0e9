"""Opens the disks that a released version left when its stores were killed. See create_fixtures.py.

The fixtures 0.1.0, 0.2.0, 0.3.0 and 0.4.0 are from the commits 8852ef3, ce442ee, 03726a1 and 705a0abe.
"""

import collections
import contextlib
import logging
import tarfile
from pathlib import Path

import msgspec
import pytest

from spotmesh.cli.setup import initialize_service
from spotmesh.config.loader import load_config
from spotmesh.config.store import SqliteConfig
from spotmesh.controller.state.keys import (
    HISTORY_KEY_PREFIX,
    POLICY_KEY_PREFIX,
    SEQUENCE_KEY,
    SETTINGS_KEY,
    SUMMARY_KEY,
    LeaderSummary,
)
from spotmesh.controller.status import history
from spotmesh.ledger.format import build_records
from spotmesh.ledger.importer import Importer
from spotmesh.ledger.log import RequestLog
from spotmesh.ledger.resharding import list_children, start_import
from spotmesh.ledger.witness import RECORD_KEY_PREFIX, WitnessRecord
from spotmesh.policy.factory import create_policy
from spotmesh.protocol.geography_demand import GEOGRAPHY_DEMAND_KEY, GeographyDemand
from spotmesh.protocol.ledger import Verdict, make_request_key
from spotmesh.protocol.slots import SLOT_PREFIX, decode_slot
from spotmesh.protocol.status import OperatorSettings
from spotmesh.store.base import Put, read_value
from spotmesh.store.factory import open_store
from tests.support.ledger_model import MemoryStore
from tests.support.service import API_KEY
from tests.support.store_members import SupervisedCluster
from tests.upgrade.create_fixtures import Contents, read_all_values

ARCHIVES = sorted((Path(__file__).parent / "fixtures").glob("*/*.tar.xz"))
pytestmark = pytest.mark.parametrize("archive", ARCHIVES, ids=lambda path: f"{path.parent.name}-{path.name}")


def read_contents(archive):
    with tarfile.open(archive) as files:
        return msgspec.json.decode(files.extractfile("./contents.json").read(), type=Contents)


@contextlib.asynccontextmanager
async def open_stored(archive, name, directory):
    """Run the store of that name on the archive's disks, at new addresses."""
    with tarfile.open(archive) as files:
        files.extractall(
            directory, [item for item in files if item.name.startswith(f"./{name}")], filter="data"
        )
    if (database_file := directory / f"{name}.db").exists():
        async with contextlib.AsyncExitStack() as stack:
            store = open_store(SqliteConfig(str(database_file)), None)
            stack.push_async_callback(store.close)
            yield store
        return
    disks = sorted(directory.iterdir())
    cluster = SupervisedCluster(directory, len(disks))
    members = {
        disk.name: msgspec.structs.replace(member, data_directory=str(disk))
        for disk, member in zip(disks, cluster.config.members.values(), strict=True)
    }
    cluster.config, cluster.names = msgspec.structs.replace(cluster.config, members=members), list(members)
    async with cluster:
        yield cluster.store


def assert_contains(actual, expected):
    """A newer release may add fields, at any depth."""
    if isinstance(expected, dict):
        for key, value in expected.items():
            assert_contains(actual[key], value)
    elif isinstance(expected, list):
        for pair in zip(actual, expected, strict=True):
            assert_contains(*pair)
    else:
        assert actual == expected


def assert_decoded_whole(decoded, value):
    assert_contains(msgspec.json.decode(msgspec.json.encode(decoded)), msgspec.json.decode(value))


async def test_control_store_holds_every_key_and_accepts_writes(archive, tmp_path):
    async with open_stored(archive, "control", tmp_path) as store:
        assert await read_all_values(store) == read_contents(archive).values_by_store["control"]
        assert await store.commit([], [Put("key", b"value")])
        assert await read_value(store, "key") == b"value"


async def test_ledger_refuses_every_completed_id_and_grants_a_new_one(archive, tmp_path):
    contents = read_contents(archive)
    assert {request_id[0] for request_id in contents.completed_ids} == {"0", '"', "o"}
    keys = [
        make_request_key(API_KEY.encode(), item.encode()).encoded for item in [*contents.completed_ids, "new"]
    ]
    async with open_stored(archive, "ledger-store", tmp_path) as store:
        assert await read_all_values(store) == contents.values_by_store["ledger-store"]
        log = RequestLog(store, 0, 1, retention_s=3600)
        verdicts = await log.commit_records(build_records(keys, range(1, len(keys) + 1)))
    assert verdicts.tolist() == [Verdict.COMPLETED] * len(contents.completed_ids) + [Verdict.GRANTED]


def test_slot_records_settings_and_summary_decode_without_loss(archive):
    contents = read_contents(archive)
    values = contents.values_by_store["control"]
    records = {value: decode_slot(value) for key, value in values.items() if key.startswith(SLOT_PREFIX)}
    assert collections.Counter(record.state for record in records.values()) == contents.slot_counts
    for value, record in records.items():
        assert_decoded_whole(record, value)
    assert msgspec.json.decode(values[SETTINGS_KEY]) == contents.settings
    for key, value_type in ((SETTINGS_KEY, OperatorSettings), (SUMMARY_KEY, LeaderSummary)):
        assert_decoded_whole(msgspec.json.decode(values[key], type=value_type), values[key])


def test_every_other_control_key_decodes_without_loss(archive):
    types_by_prefix = {
        HISTORY_KEY_PREFIX: history._Chunk,
        GEOGRAPHY_DEMAND_KEY: GeographyDemand,
    }
    tested_elsewhere = (SLOT_PREFIX, SETTINGS_KEY, SUMMARY_KEY, POLICY_KEY_PREFIX, SEQUENCE_KEY)
    for key, value in read_contents(archive).values_by_store["control"].items():
        if key.startswith(RECORD_KEY_PREFIX):  # An array, to which a newer release may append fields.
            fields = msgspec.structs.astuple(msgspec.json.decode(value, type=WitnessRecord))
            assert list(fields[: len(stored_fields := msgspec.json.decode(value))]) == stored_fields
        elif not key.startswith(tested_elsewhere):
            (value_type,) = (item for prefix, item in types_by_prefix.items() if key.startswith(prefix))
            assert_decoded_whole(msgspec.json.decode(value, type=value_type), value)


async def test_ledger_keeps_every_completed_id_when_a_shard_is_added(archive):
    contents, stores = read_contents(archive), [MemoryStore(), MemoryStore()]
    stores[0].values = contents.values_by_store["ledger-store"]
    logs = [RequestLog(store, index, 2, retention_s=3600) for index, store in enumerate(stores)]
    await start_import(stores, *await list_children(stores), wall_time_ms=1)
    await logs[0].catch_up()
    assert await logs[0].append_seal()
    assert await Importer(stores, logs[1], 0, lambda *_: None).run_step()
    for request_id in contents.completed_ids:
        key = make_request_key(API_KEY.encode(), request_id.encode())
        verdicts = await logs[key.get_shard_index(2)].commit_records(build_records([key.encoded], [1]))
        assert verdicts.tolist() == [Verdict.COMPLETED]


def test_policy_continues_from_its_stored_state(archive, tmp_path, caplog):
    initialize_service(tmp_path, "coder")
    config = load_config(tmp_path / "spotmesh.yaml")
    policy = create_policy(config, seed=0)
    initial_state = policy.export_state()
    with caplog.at_level(logging.WARNING):
        policy.restore_state(read_contents(archive).values_by_store["control"][POLICY_KEY_PREFIX + "risk"])
    assert not caplog.records
    assert policy.export_state() != initial_state
