"""A worker's table follows what the agents report."""

import random

import pytest

from spotmesh.agent.cache.conversations import MIN_KEY_COUNT, HeldConversations
from spotmesh.router.replicas.conversation_table import SHARD_COUNT, PlacementTable


class FakeLink:
    def __init__(self, table, conversations):
        self.is_open, self.table, self.conversations = True, table, conversations
        conversations.add_subscriber(self)

    def deliver_changes(self):
        self.table.apply_changes(self, self.conversations.take_changes(self) or {})

    def serve_turn(self, key):
        self.conversations.record_use(key, is_known=self.table.get_holder(key) is self)
        self.deliver_changes()


def create_links(table, count):
    return [FakeLink(table, HeldConversations(rated_streams=1)) for _ in range(count)]


@pytest.mark.parametrize("seed", range(5))
def test_holder_is_the_replica_of_the_last_turn_and_the_table_stays_bounded(seed):
    rng, table, last_links = random.Random(seed), PlacementTable(), {}
    links = create_links(table, 3)
    for _ in range(20_000):
        key, link = rng.randrange(5 * MIN_KEY_COUNT), rng.choice(links)
        link.serve_turn(key)
        last_links[key] = link
        assert table.get_holder(key) is link
    holders = {key: holder for key in last_links if (holder := table.get_holder(key))}
    assert holders.items() <= last_links.items()
    assert len(holders) <= len(links) * MIN_KEY_COUNT


def test_new_worker_learns_the_active_conversations():
    (link,) = create_links(PlacementTable(), 1)
    for key in range(2, 2 * MIN_KEY_COUNT):
        link.serve_turn(1)
        link.serve_turn(key)
    new_link = FakeLink(PlacementTable(), link.conversations)
    new_link.deliver_changes()
    assert (new_link.table.get_holder(1), new_link.table.get_holder(2)) == (new_link, None)


def test_keys_of_a_closed_link_and_of_a_restarted_engine_are_freed():
    table = PlacementTable()
    links = create_links(table, 3)
    for key in range(900):
        links[key % 3].serve_turn(key)
    links[0].is_open = False
    table.schedule_sweep()
    for _ in range(SHARD_COUNT):
        table.sweep_shard()
    links[1].conversations.clear()
    links[1].deliver_changes()
    assert [table.get_holder(key) for key in range(900)] == [None, None, links[2]] * 300
