"""Link subsets of a large fleet, with links that open at once and no sockets."""

import asyncio
import itertools
import random
from collections import Counter
from types import SimpleNamespace
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from spotmesh.protocol.canary import Canary, TrafficSplit
from spotmesh.protocol.openai import ApiKey
from spotmesh.router.balancing.cells import LINK_BUDGET_PER_REPLICA, CellPlanner
from spotmesh.router.directory import DirectoryUpdate, ReplicaEntry
from spotmesh.router.dispatch import subset
from spotmesh.router.dispatch.dispatcher import Dispatcher
from tests.support.data_plane import create_config

GEOGRAPHIES = ("east", "west", "europe", "asia")
WORKER_COUNT = 8
ENTRIES = [
    ReplicaEntry(f"slot-{index}", GEOGRAPHIES[index % 4], f"127.0.0.1:{index}") for index in range(500)
]


class Fleet:
    def __init__(self, config):
        self.config = config
        self.links = []
        self.dead_addresses = set()
        self.entries = ENTRIES
        self.prefill_utilization = 0.0
        self.update_count = 60
        self.split = None

    async def open_link(self, address, credentials, link):
        if address in self.dead_addresses:
            raise ConnectionRefusedError
        link.revision, link.is_ready = "1", True
        self.links.append(link)

    async def settle_subset(self, worker, stream_count, has_reuse=False):
        dispatcher = Dispatcher(self.config, Mock())
        dispatcher.balancer.keys.has_reuse = dispatcher.balancer.keys.has_seen_follow_up = has_reuse
        if self.prefill_utilization:
            dispatcher.balancer.get_utilization = lambda: (0.0, self.prefill_utilization)
            dispatcher.balancer.links = self.entries
        dispatcher.streams = range(stream_count)
        link_subset = subset.LinkSubset(self.config, worker, None, dispatcher)
        link_subset.apply_update(
            CellPlanner(self.config, worker[0]).add_plan(DirectoryUpdate(self.entries, [], split=self.split))
        )
        for _ in range(self.update_count):
            link_subset.update_links()
            await asyncio.sleep(0)
        await link_subset.close()
        return link_subset


@pytest.fixture
def fleet(tmp_path, monkeypatch):
    random.seed(1)
    region = {
        "cloud": "c",
        "zones": ["a"],
        "spot_price": 1,
        "on_demand_price": 3,
        "notice_s": 1,
        "provider": "",
    }
    router = {"address": "127.0.0.1:1", "admin_address": "127.0.0.1:2", "worker_count": WORKER_COUNT}
    config = create_config(
        tmp_path,
        replica={"rated_streams": 400},
        min_ready_replicas=80,
        regions={name: {**region, "geography": name} for name in GEOGRAPHIES},
        routers={name: {**router, "region": name} for name in GEOGRAPHIES},
        round_trip_ms={
            first: {second: 150 for second in GEOGRAPHIES if second != first} for first in GEOGRAPHIES
        },
    )
    fleet = Fleet(config)
    monkeypatch.setattr(subset, "open_link", fleet.open_link)
    monkeypatch.setattr(subset, "RETRY_DELAY_RANGE_S", (1000, 1000))
    return fleet


async def test_every_replica_has_a_link_and_few_have_many(fleet):
    for name in GEOGRAPHIES:
        for index in range(WORKER_COUNT):
            await fleet.settle_subset((name, index), 6250)
    link_counts = Counter(link.entry for link in fleet.links)
    assert len(link_counts) == len(ENTRIES)
    assert len(fleet.links) < 3.5 * len(ENTRIES)
    assert sum(link.round_trip_s < 0.01 for link in fleet.links) > len(fleet.links) / 2


async def test_conversations_link_a_worker_to_its_whole_cell_and_few_others(fleet):
    await fleet.settle_subset(("east", 1), 3000, has_reuse=True)
    counts = Counter(link.entry.region == "east" for link in fleet.links)
    assert counts[True] == len(ENTRIES) / 4
    assert 0 < counts[False] <= subset.MIN_LINK_COUNT


@pytest.mark.parametrize("has_reuse", [False, True])
@pytest.mark.parametrize("ready_count", [500, 85, 75, 10])
async def test_first_worker_tells_whether_the_floor_holds_from_stale_records(fleet, ready_count, has_reuse):
    nearest_first = sorted(ENTRIES, key=lambda entry: entry.region != "east")
    fleet.dead_addresses = {entry.address for entry in nearest_first[ready_count:]}
    link_subset = await fleet.settle_subset(("east", 0), 0, has_reuse)
    assert (link_subset.estimate_ready_replicas(len(fleet.links)) >= 80) == (ready_count >= 80)


async def test_replica_that_leaves_the_cell_keeps_its_link_before_those_without_conversations(fleet):
    link_subset = await fleet.settle_subset(("east", 1), 3000, has_reuse=True)
    for candidate, link in itertools.product(link_subset._ranking, fleet.links):
        if candidate.entry is link.entry:
            candidate.link = link
    plan, left_ids = link_subset._plan, {f"slot-{index}" for index in range(0, 80, 4)}
    link_subset.apply_update(DirectoryUpdate([], [], cell=plan._replace(slot_ids=plan.slot_ids - left_ids)))
    link_subset.update_links()
    retiring_ids = {link.slot_id for link in fleet.links if link.is_retiring}
    assert not retiring_ids & left_ids
    assert link_subset._pinned_count < len(plan.slot_ids) - len(left_ids) / 2


@pytest.mark.parametrize("evidence", ["none", "follow-up", "held at the start", "held later"])
async def test_new_worker_links_to_its_cell_only_on_evidence_of_conversations(fleet, evidence):
    dispatcher = Dispatcher(fleet.config, Mock())
    balancer, link_subset = (
        dispatcher.balancer,
        subset.LinkSubset(fleet.config, ("east", 1), None, dispatcher),
    )
    link_subset.apply_update(CellPlanner(fleet.config, "east").add_plan(DirectoryUpdate(ENTRIES, [])))
    for index in range(30):
        link_subset.update_links()
        await asyncio.sleep(0)
        balancer.links = fleet.links
        if (evidence, index) in (("held at the start", 0), ("held later", 5)):
            balancer.placements.apply_changes(fleet.links[0], {1: True})
        if (evidence, index) == ("follow-up", 5):
            balancer.keys.choose_key(Mock(opening_count=1, cache_key="key", cache_group_id=0))
    await link_subset.close()
    assert (len(fleet.links) > 100) == (evidence in ("follow-up", "held at the start"))


async def test_dials_that_hang_in_a_partition_are_bounded(fleet, monkeypatch):
    addresses = []

    async def hang(address, credentials, link):
        addresses.append(address)
        await asyncio.Future()

    monkeypatch.setattr(subset, "open_link", hang)
    await fleet.settle_subset(("east", 0), 6250)
    assert len(addresses) == subset.MAX_PENDING_DIALS


async def count_links_of_256_workers(fleet, entries, has_reuse=False, prefill_utilization=0.0):
    routers = {f"{name}-{index}": item for name, item in fleet.config.routers.items() for index in range(8)}
    fleet.config = replace(fleet.config, routers=routers, min_ready_replicas=10)
    fleet.entries, fleet.prefill_utilization, fleet.update_count = entries, prefill_utilization, 6
    for name in routers:
        for index in range(WORKER_COUNT):
            await fleet.settle_subset((name, index), 0, has_reuse)
    return Counter(link.entry for link in fleet.links)


async def test_only_replica_of_a_region_has_a_link_from_each_router_but_not_from_each_worker(fleet):
    entries = [ENTRIES[0], *(entry for entry in ENTRIES[:200] if entry.region != "east")]
    link_counts = await count_links_of_256_workers(fleet, entries)
    assert len(fleet.config.routers) <= link_counts[ENTRIES[0]] < 128


@pytest.mark.parametrize(("has_reuse", "prefill_utilization"), [(False, 0.0), (False, 0.5), (True, 0.0)])
async def test_small_fleet_is_not_linked_to_every_worker(fleet, has_reuse, prefill_utilization):
    link_counts = await count_links_of_256_workers(fleet, ENTRIES[:60], has_reuse, prefill_utilization)
    assert len(link_counts) == 60
    assert link_counts.total() / 60 < 2 * LINK_BUDGET_PER_REPLICA


async def test_first_worker_links_into_every_region(fleet):
    fleet.entries = [ENTRIES[3], *(entry for entry in ENTRIES if entry.region != "asia")]
    await fleet.settle_subset(("east", 0), 0)
    assert {link.entry.region for link in fleet.links} == set(GEOGRAPHIES)


async def test_worker_with_few_links_does_not_overestimate_the_ready_replicas(fleet):
    """A router reports the highest estimate of its workers."""
    fleet.config = replace(
        fleet.config, routers={"east": replace(fleet.config.routers["east"], worker_count=4000)}
    )
    fleet.dead_addresses, fleet.update_count = {entry.address for entry in ENTRIES[75:]}, 20
    for index in range(1, 40):
        link_subset = await fleet.settle_subset(("east", index), 0)
        assert link_subset._sampled_replica_count <= 75


async def test_streams_with_a_residency_limit_add_links_in_the_routers_geography(fleet):
    dispatcher = Dispatcher(fleet.config, Mock())
    dispatcher.residency.router_region = "east"
    dispatcher.residency.set_keys({b"key"}, {b"key": ApiKey(1, geographies=("east",))})
    dispatcher.streams = [SimpleNamespace(request=SimpleNamespace(api_key_id=1, is_flex=False))] * 20 * 400
    link_subset = subset.LinkSubset(fleet.config, ("east", 1), None, dispatcher)
    link_subset.apply_update(DirectoryUpdate(ENTRIES, []))
    for _ in range(15):
        link_subset.update_links()
        await asyncio.sleep(0)
    await link_subset.close()
    assert sum(link.entry.region == "east" for link in fleet.links) == 20 * subset.MAX_LINKS_PER_REPLICA


async def test_worker_links_to_the_few_replicas_of_a_canary(fleet):
    canary_entries = [replace(entry, revision="2") for entry in ENTRIES[:2]]
    fleet.entries, fleet.split = canary_entries + ENTRIES[2:], TrafficSplit(Canary("2", 0.001))
    await fleet.settle_subset(("asia", 1), 0)
    assert set(canary_entries) <= {link.entry for link in fleet.links}
    assert len(fleet.links) < 2 * subset.MIN_LINK_COUNT


@pytest.mark.parametrize("is_listed", [True, False])
async def test_worker_dials_the_last_replica_of_a_missing_revision(fleet, is_listed):
    """An unlisted one is draining. The replicas that were removed after it are dead."""
    link_subset = await fleet.settle_subset(("east", 1), 10)
    linked_entries = {link.entry for link in fleet.links}
    unlinked_entries = [entry for entry in ENTRIES if entry not in linked_entries]
    last, *dead_entries = old_entries = [replace(entry, revision="0") for entry in unlinked_entries[:10]]
    fleet.dead_addresses = {entry.address for entry in dead_entries}
    link_subset.apply_update(DirectoryUpdate(old_entries, []))
    link_subset.apply_update(DirectoryUpdate([], [entry.slot_id for entry in old_entries[is_listed:]]))
    for _ in range(4):
        link_subset.update_links()
        await asyncio.sleep(0)
        link_subset._dispatcher.resumer.targets.missing_revisions.add(("0", 1))
    link_subset.update_links()
    await asyncio.sleep(0)
    await link_subset.close()
    assert last in [link.entry for link in fleet.links]
