"""Slot transitions and fenced writes, on a real SQLite store."""

import asyncio
import time

import pytest

from spotmesh.config.security import SecurityConfig
from spotmesh.config.store import SqliteConfig
from spotmesh.controller.state.keys import SEQUENCE_KEY
from spotmesh.controller.state.lifecycle import IllegalTransitionError
from spotmesh.controller.state.table import FencedOutError, SlotTable
from spotmesh.protocol.slots import Offering, SlotRecord
from spotmesh.store.base import Compare, Put, StoreUnavailableError
from spotmesh.store.factory import open_store

FENCE = Compare("leader", b"term-1")


class CountingStore:
    """Loses the replies of the first lost_reply_count commits."""

    def __init__(self, store):
        self.commit_count = self.lost_reply_count = 0
        self.read_range = store.read_range
        self._store = store

    async def commit(self, compares, writes):
        revision = await self._store.commit(compares, writes)
        self.commit_count += 1
        if self.commit_count <= self.lost_reply_count:
            raise StoreUnavailableError("timeout")
        return revision


@pytest.fixture
async def store(tmp_path):
    store = open_store(SqliteConfig(str(tmp_path / "control.db")), SecurityConfig("", "", ""))
    await store.commit([], [Put(FENCE.key, FENCE.value)])
    yield CountingStore(store)
    await store.close()


async def load_table(store):
    table = SlotTable(store, FENCE, "term", time.time)
    await table.load()
    return table


def create_slot(table, slot_id):
    offering = Offering("r0", "a", "spot")
    table.create(
        SlotRecord(slot_id=slot_id, offering=offering, revision="1", state="launching", created_at=0)
    )


@pytest.mark.parametrize("lost_reply_count", [0, 1])
async def test_writes_are_batched_and_survive_a_lost_reply(store, lost_reply_count):
    store.lost_reply_count = lost_reply_count
    table = await load_table(store)
    for index in range(500):
        create_slot(table, str(index))
    writer = asyncio.create_task(table.run())
    await asyncio.wait_for(asyncio.gather(*map(table.wait_until_stored, table.records)), 60)
    writer.cancel()
    assert store.commit_count == 4 + lost_reply_count
    assert (await load_table(store)).records == table.records


async def test_awaited_write_goes_before_a_backlog(store):
    table = await load_table(store)
    for index in range(500):
        create_slot(table, str(index))
    writer = asyncio.create_task(table.run())
    await table.wait_until_stored("499")
    writer.cancel()
    assert store.commit_count == 1
    assert "499" in (await load_table(store)).records


@pytest.mark.parametrize("changed_key", [FENCE.key, SEQUENCE_KEY])
async def test_write_fails_after_a_new_leader_or_a_rollback(store, changed_key):
    table = await load_table(store)
    await store.commit([], [Put(changed_key, b"other")])
    create_slot(table, "slot")
    with pytest.raises(FencedOutError):
        await table.run()
    assert not (await load_table(store)).records


@pytest.mark.parametrize(
    "changes",
    [
        [{"state": "terminating"}, {"state": "ready"}],
        [{"state": "draining"}, {"state": "ready"}],
        [{"state": "launching"}],
        [{"machine_id": "other"}],
        [{"offering": Offering("r1", "a", "spot")}],
    ],
)
async def test_illegal_transition_is_refused(store, changes):
    table = await load_table(store)
    create_slot(table, "slot")
    table.update("slot", state="loading", machine_id="machine")
    for change in changes[:-1]:
        table.update("slot", **change)
    with pytest.raises(IllegalTransitionError):
        table.update("slot", **changes[-1])
