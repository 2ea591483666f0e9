"""The division of replicas among cells, and the demand that it is derived from."""

import asyncio
import contextlib
import itertools
import random
from collections import Counter

import pytest
from msgspec.structs import replace

from spotmesh.config.machines import MachineTypeConfig
from spotmesh.controller.demand.publisher import GeographyDemandPublisher
from spotmesh.policy.base import Demand
from spotmesh.protocol.geography_demand import GEOGRAPHY_DEMAND_KEY, decode_geography_demand
from spotmesh.router.balancing.cells import (
    MAX_CELL_REPLICAS,
    MAX_CELL_WORKERS,
    MIN_CELL_REPLICAS,
    MIN_SHARED_REPLICAS,
    Cell,
    CellPlanner,
)
from spotmesh.router.directory import Directory, DirectoryUpdate, ReplicaEntry
from spotmesh.store.base import Put
from spotmesh.store.factory import open_store
from tests.support.data_plane import create_config, wait_until

GEOGRAPHIES = ("east", "west", "europe", "asia")
SHARES = {"east": 0.35, "west": 0.25, "europe": 0.25, "asia": 0.15}


def create_global_config(directory, routers_per_geography=1):
    region = {"cloud": "c", "zones": ["a"], "spot_price": 1, "on_demand_price": 3, "notice_s": 1}
    router = {"address": "127.0.0.1:1", "admin_address": "127.0.0.1:2", "worker_count": 8}
    return create_config(
        directory,
        replica={"rated_streams": 400, "load_time_s": 360},
        regions={name: {**region, "provider": "", "geography": name} for name in GEOGRAPHIES},
        routers={
            f"{name}-{index}": {**router, "region": name}
            for name in GEOGRAPHIES
            for index in range(routers_per_geography)
        },
        round_trip_ms={"east": {"west": 65, "europe": 80, "asia": 160}, "west": {"europe": 140, "asia": 100}},
    )


def create_entries(count):
    return [ReplicaEntry(f"slot-{index}", GEOGRAPHIES[index % 4], "") for index in range(count)]


def compute_slot_ids(cell, entries, demand):
    return cell.compute_plan(entries, demand).slot_ids


def scale_shares(replica_count):
    return {name: share * replica_count for name, share in SHARES.items()}


@pytest.mark.parametrize("seed", range(20))
def test_every_replica_is_in_a_cell_and_cells_grow_with_demand(tmp_path, seed):
    rng, config = random.Random(seed), create_global_config(tmp_path)
    entries = rng.sample(create_entries(2000), rng.randint(1, 1500))
    demand = {name: rng.uniform(0.2, 1) * len(entries) for name in GEOGRAPHIES}
    all_slot_ids, share_counts = set(), Counter()
    for name in GEOGRAPHIES:
        slot_ids = compute_slot_ids(Cell(config, f"{name}-0"), entries, demand)
        assert slot_ids == compute_slot_ids(Cell(config, f"{name}-0"), entries[::-1], demand)
        all_slot_ids |= slot_ids
        share_count = len(entries) * demand[name] / sum(demand.values())
        expected_count = min(len(entries), max(MIN_CELL_REPLICAS, share_count + MIN_SHARED_REPLICAS))
        assert expected_count - 0.01 <= len(slot_ids) <= expected_count + 4
        share_slot_ids = Cell(config, f"{name}-0").compute_plan(entries, demand).share_slot_ids
        assert share_count - 0.01 <= len(share_slot_ids)
        share_counts.update(share_slot_ids)
    # Only a replica at the border between two shares is in both.
    assert len(share_counts) == len(entries) and share_counts.total() < len(entries) + len(GEOGRAPHIES)
    assert all_slot_ids == {entry.slot_id for entry in entries}


@pytest.mark.parametrize("demand", [{}, scale_shares(10)])
def test_idle_fleet_serves_every_geography_locally_and_shares_the_nearest_replicas(tmp_path, demand):
    entries = create_entries(1000)
    slot_ids = compute_slot_ids(Cell(create_global_config(tmp_path), "east-0"), entries, demand)
    region_counts = Counter(entry.region for entry in entries if entry.slot_id in slot_ids)
    assert region_counts == {"east": 250, "west": MIN_SHARED_REPLICAS}


def test_loss_of_one_replica_changes_few_members(tmp_path):
    cell, entries = Cell(create_global_config(tmp_path), "east-0"), create_entries(400)
    before = compute_slot_ids(cell, entries, scale_shares(350))
    for lost_index in range(20):
        after = compute_slot_ids(cell, entries[:lost_index] + entries[lost_index + 1 :], scale_shares(350))
        assert len(before ^ after) <= 4


def test_links_are_bounded_at_2000_replicas(tmp_path):
    config, entries = create_global_config(tmp_path, routers_per_geography=8), create_entries(2000)
    link_counts, share_link_count = Counter(), 0
    for name, router in config.routers.items():
        slot_ids = compute_slot_ids(Cell(config, name), entries, scale_shares(1800))
        assert len(slot_ids) < 360 + MIN_SHARED_REPLICAS
        link_counts.update(dict.fromkeys(slot_ids, router.worker_count))
        plan = Cell(config, name).compute_plan(entries, scale_shares(1800))
        share_link_count += len(plan.share_slot_ids) * router.worker_count
        assert len(slot_ids - plan.share_slot_ids) == MIN_SHARED_REPLICAS
    assert share_link_count / len(entries) < 1.01 * MAX_CELL_WORKERS
    assert len(link_counts) == len(entries)
    assert sum(link_counts.values()) / len(entries) < 1.1 * MAX_CELL_WORKERS


def compute_plans(config, replica_count):
    entries, demand = create_entries(replica_count), scale_shares(0.9 * replica_count)
    return {name: Cell(config, name).compute_plan(entries, demand) for name in config.routers}


def test_all_routers_of_a_geography_with_48_workers_use_the_same_replicas(tmp_path):
    """A load balancer then need not keep a conversation on one router."""
    plans = compute_plans(create_global_config(tmp_path, routers_per_geography=6), 680)
    assert len(set(plans.values())) == len(GEOGRAPHIES)


@pytest.mark.parametrize(("replica_count", "routers_per_geography"), [(5000, 8), (2000, 32), (320, 32)])
def test_links_of_workers_and_replicas_are_bounded(tmp_path, replica_count, routers_per_geography):
    plans = compute_plans(create_global_config(tmp_path, routers_per_geography), replica_count).values()
    assert max(len(plan.slot_ids) for plan in plans) <= MAX_CELL_REPLICAS + MIN_SHARED_REPLICAS + 1
    assert len({slot_id for plan in plans for slot_id in plan.share_slot_ids}) == replica_count
    router_counts = Counter(slot_id for plan in plans for slot_id in plan.slot_ids)
    assert 8 * max(router_counts.values()) <= 3 * MAX_CELL_WORKERS


def test_growing_fleet_narrows_a_cell_gradually(tmp_path):
    cell = Cell(create_global_config(tmp_path, routers_per_geography=8), "east-3")
    shares = [cell.compute_plan(create_entries(count), {}).share_slot_ids for count in range(1200, 3200, 20)]
    assert len(shares[0]) < MAX_CELL_REPLICAS <= len(shares[-1]) <= MAX_CELL_REPLICAS + 1
    # Each step adds 5 replicas to the geography.
    assert max(len(before - after) for before, after in itertools.pairwise(shares)) <= 8


def test_planner_follows_the_updates_and_sends_only_a_changed_plan(tmp_path):
    config, entries, demand = create_global_config(tmp_path), create_entries(1000), scale_shares(900)
    planner, cell = CellPlanner(config, "east-0"), Cell(config, "east-0")
    assert planner.add_plan(DirectoryUpdate(entries, [], demand)).cell == cell.compute_plan(entries, demand)
    assert planner.add_plan(DirectoryUpdate(entries[:1], [])).cell is None
    update = planner.add_plan(DirectoryUpdate([], [entries[0].slot_id]))
    assert update == DirectoryUpdate([], [entries[0].slot_id], None, cell.compute_plan(entries[1:], demand))


def test_demand_is_published_for_a_shift_but_not_for_noise(tmp_path):
    publisher, rng = GeographyDemandPublisher(create_global_config(tmp_path).replica), random.Random(1)
    values = [
        publisher.update_value(Demand(40_000 * rng.gauss(1, 0.005), 0, SHARES), now) for now in range(100)
    ]
    assert decode_geography_demand(values[0]) == pytest.approx(scale_shares(100), rel=0.02)
    assert not any(values[1:])
    value = publisher.update_value(Demand(40_000, 0, {"asia": 1.0}), 1000)
    assert decode_geography_demand(value)["asia"] == pytest.approx(100)


async def test_directory_forwards_stored_demand_and_ignores_a_corrupt_value(tmp_path):
    config, updates = create_config(tmp_path), []
    async with contextlib.AsyncExitStack() as stack:
        store = open_store(config.control_store, config.security)
        stack.push_async_callback(store.close)
        directory = Directory(store, updates.append)
        task = asyncio.create_task(directory.follow_store())
        await store.commit([], [Put(GEOGRAPHY_DEMAND_KEY, b'{"g": 2}')])
        await wait_until(lambda: updates and updates[-1].demand == {"g": 2})
        updates.clear()
        await store.commit([], [Put(GEOGRAPHY_DEMAND_KEY, b"?")])
        await wait_until(lambda: updates)
        assert directory.build_snapshot().demand == {"g": 2}
        task.cancel()
        await asyncio.wait([task])


def test_shares_are_divided_by_capacity_when_machine_types_differ(tmp_path):
    config = create_global_config(tmp_path)
    large_replica = replace(config.replica, rated_streams=1600, prefill_tokens_per_s=4e6)
    config = replace(config, machine_types={"large": MachineTypeConfig(large_replica)})
    entries = [
        replace(entry, machine_type="large") if entry.region == "asia" else entry
        for entry in create_entries(400)
    ]
    sizes = {entry.slot_id: 4 if entry.machine_type else 1 for entry in entries}
    for name, share in SHARES.items():
        plan = Cell(config, f"{name}-0").compute_plan(entries, scale_shares(600))
        assert sum(sizes[slot_id] for slot_id in plan.share_slot_ids) == pytest.approx(share * 700, abs=8)
