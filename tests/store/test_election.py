import asyncio

from spotmesh.store.base import Compare, Delete, Put, read_value
from spotmesh.store.election import Election, Leadership, LeadershipLoss, parse_leader_name


async def test_one_of_several_candidates_wins(open_client, prefix):
    elections = [Election(open_client(), prefix, f"candidate {index}", ttl_s=60) for index in range(5)]
    results = await asyncio.gather(*(election.try_acquire() for election in elections))
    (winner_index,) = [index for index, result in enumerate(results) if result]
    assert parse_leader_name(await read_value(open_client(), prefix)) == f"candidate {winner_index}"


async def test_paused_leader_is_replaced_and_its_writes_are_fenced(store, prefix):
    paused = await Election(store, prefix, "same name", ttl_s=2).campaign()
    assert await store.commit([paused.fence], [Put(prefix + "data", b"1")])
    successor = await Election(store, prefix, "same name", ttl_s=60).campaign()
    assert await store.commit([paused.fence], [Put(prefix + "data", b"2")]) is None
    assert await paused.hold() is LeadershipLoss.LOCK_LOST
    await paused.resign()
    assert await store.commit([successor.fence], [Put(prefix + "data", b"3")])


async def test_held_term_outlasts_its_ttl_and_ends_when_the_key_is_deleted(store, prefix):
    hold = asyncio.create_task((await Election(store, prefix, "leader", ttl_s=2).campaign()).hold())
    await asyncio.sleep(3)
    assert await Election(store, prefix, "standby").try_acquire() is None
    await store.commit([], [Delete(prefix)])
    assert await hold is LeadershipLoss.LOCK_LOST


async def test_resignation_frees_the_key_at_once(store, prefix):
    await (await Election(store, prefix, "leader", ttl_s=60).campaign()).resign()
    assert await Election(store, prefix, "standby").try_acquire()


async def test_lost_store_is_distinct_from_a_lost_lock(store, prefix):
    leadership = await Election(store, prefix, "leader", ttl_s=60).campaign()
    await store.close()
    assert await leadership.hold(unreachable_timeout_s=0.2) is LeadershipLoss.STORE_UNREACHABLE


async def test_new_term_of_the_same_candidate_fences_its_previous_term(store, prefix):
    election = Election(store, prefix, "leader", ttl_s=60)
    previous, current = await election.try_acquire(), await election.try_acquire()
    assert await store.commit([previous.fence], []) is None
    assert await store.commit([current.fence], [])


async def test_late_replies_delay_no_renewal(store, prefix, monkeypatch):
    """A busy leader reads its replies late, although the store has renewed the lease at once."""
    renewals = asyncio.Queue()

    async def renew_without_reply(lease_id):
        renewals.put_nowait(lease_id)
        await asyncio.Future()

    monkeypatch.setattr(store, "renew_lease", renew_without_reply)
    leadership = Leadership(store, Compare(prefix, b"term"), lease_id=7, ttl_s=0.2)
    hold = asyncio.create_task(leadership.hold(unreachable_timeout_s=600))
    async with asyncio.timeout(60):
        assert [await renewals.get() for _ in range(3)] == [7, 7, 7]
    assert hold.cancel()
