"""A canary's replicas and settings, in simulated time."""

from collections import Counter

import msgspec
import pytest
from msgspec.structs import replace

from spotmesh.controller.state.settings import InvalidChangeError, apply_change
from spotmesh.controller.status.operation_progress import (
    find_suspension,
    get_canary_progress,
    get_rollout_progress,
)
from spotmesh.protocol.canary import Canary
from spotmesh.protocol.settings import merge_settings
from spotmesh.protocol.status import OperatorSettings, SettingsChange
from tests.support.control_plane.world import build_config


def list_machines(world, revision):
    return [item for item in world.list_running_machines() if item.identity.revision == revision]


def count_ready(world):
    return Counter(item.identity.revision for item in world.list_ready_machines())


def start_canary(world, traffic_share):
    world.change_settings(revision="2", traffic_share=traffic_share)
    canary = Canary("2", traffic_share)
    world.run_until(lambda: get_canary_progress(world.leader.get_status(), canary).is_complete, 60)


def get_warnings(world):
    return " | ".join(world.leader.get_status().warnings)


@pytest.mark.parametrize("policy", ["risk", "spothedge", "on-demand"])
def test_canary_adds_replicas_and_replaces_lost_ones_after_a_change_of_leader(start_world, policy):
    world = start_world(build_config(12, min_ready_replicas=4, min_regions=2, policy=policy))
    start_canary(world, 0.05)
    first, second = list_machines(world, "2")
    assert first.identity.offering.region != second.identity.offering.region
    assert (first.identity.offering.capacity_type == "spot") == (policy != "on-demand")
    world.leader.crash()
    world.markets[first.identity.offering.region].reclaim_machine(first, 0)
    world.run_for(200)
    assert count_ready(world)["2"] == 2 and second.is_running and not first.is_running
    assert sum(item.identity.revision == "2" for item in world.list_machines()) == 3
    assert count_ready(world)["1"] >= world.leader.get_status().target_replicas


@pytest.mark.parametrize("revision", ["1", "2", "3"])
def test_canary_is_raised_lowered_and_ended_by_a_rollout(start_world, revision):
    world = start_world(build_config(12, min_ready_replicas=4))
    stable_machines = world.list_running_machines()
    start_canary(world, 0.05)
    start_canary(world, 0.5)
    assert len(list_machines(world, "2")) == 7
    start_canary(world, 0.1)
    world.run_until(lambda: len(list_machines(world, "2")) == 3, 60)
    assert list_machines(world, "1") == stable_machines
    machine_count = len(world.list_machines())
    world.change_settings(revision=revision)
    world.run_until(lambda: get_rollout_progress(world.leader.get_status(), revision).is_complete, 300)
    assert count_ready(world).keys() == {revision} and count_ready(world)[revision] >= 12
    assert (len(world.list_machines()) == machine_count) == (revision == "1")


def test_canary_leaves_a_cordoned_region_after_its_successor_is_ready(start_world):
    world = start_world(build_config(6))
    start_canary(world, 0.05)
    machine = list_machines(world, "2")[0]
    world.change_settings(cordon_region=machine.identity.offering.region)
    world.run_until(lambda: count_ready(world)["2"] < 2 or not machine.is_running, 100)
    assert count_ready(world)["2"] == 2


def test_canary_that_cannot_boot_backs_off_and_touches_no_stable_replica(start_world):
    world = start_world(build_config(8, min_ready_replicas=4))
    stable_machines = world.list_running_machines()
    for market in world.markets.values():
        market.on_launch = lambda machine: setattr(machine, "ready_at", float("inf"))
    world.change_settings(revision="2", traffic_share=0.5)
    world.run_for(900)
    assert world.list_ready_machines() == stable_machines and len(list_machines(world, "2")) <= 1
    assert len(world.list_machines()) - len(stable_machines) <= 20
    assert "revision 2 fail to become ready" in get_warnings(world)
    assert find_suspension(world.leader.get_status(), "2")


def test_stable_revision_that_cannot_boot_does_not_fall_back_to_the_canary(start_world):
    world = start_world(build_config(6))
    start_canary(world, 0.05)
    world.run_for(100)
    for market in world.markets.values():
        market.on_launch = lambda machine: setattr(machine, "ready_at", float("inf"))
    for machine in list_machines(world, "1"):
        world.markets[machine.identity.offering.region].reclaim_machine(machine, 0)
    world.run_for(400)
    assert sum(item.identity.revision == "2" for item in world.list_machines()) == 2


@pytest.mark.parametrize("limit", [{"max_replicas": 9}, {"max_hourly_cost": 8 * 30}])
def test_canary_gets_only_what_the_demand_leaves_of_a_limit(start_world, limit):
    world = start_world(build_config(6, **limit))
    world.change_settings(revision="2", traffic_share=0.5)
    world.run_for(60)
    assert count_ready(world) == {"1": 6, "2": 2}
    assert next(iter(limit)) in get_warnings(world)
    world.demand_replicas = 10
    world.run_for(200)
    assert count_ready(world) == {"1": limit.get("max_replicas", 8)}
    assert "the canary 2 has no ready replica" in get_warnings(world)


def test_canary_follows_the_geographies_of_the_fleet(start_world):
    config = build_config(12)
    regions = config.regions | {"r2": replace(config.regions["r2"], geography="europe")}
    world = start_world(replace(config, regions=regions, round_trip_ms={"earth": {"europe": 80}}))
    start_canary(world, 0.05)
    assert sum(item.identity.offering.region == "r2" for item in list_machines(world, "2")) == 1


def test_settings_withdraw_a_replaced_canary_and_merge_with_the_revision():
    config, history = build_config(), [OperatorSettings()]
    for revision, share in [("2", 0.1), ("3", 0.1), ("1", None), ("2", 0.2), ("2", None)]:
        history.append(
            apply_change(config, history[-1], SettingsChange(revision=revision, traffic_share=share))
        )
        assert merge_settings(history[-2], history[-1]) == history[-1]
    assert [(item.revision, item.canary, item.withdrawn_revisions) for item in history[1:]] == [
        ("1", Canary("2", 0.1), ()),
        ("1", Canary("3", 0.1), ("2",)),
        ("1", None, ("2", "3")),
        ("1", Canary("2", 0.2), ("3",)),
        ("2", None, ("3",)),
    ]


@pytest.mark.parametrize(
    ("revision", "message"), [(None, "requires revision"), ("1", "stable revision"), ("0", "being replaced")]
)
def test_invalid_canary_is_refused(revision, message):
    change = SettingsChange(revision=revision, traffic_share=0.1)
    with pytest.raises(InvalidChangeError, match=message):
        apply_change(build_config(), OperatorSettings(), change, recorded_revisions={"0", "1"})


@pytest.mark.parametrize("share", [0, 1, 5, -0.1, "5%"])
def test_request_with_an_invalid_share_is_refused(share):
    with pytest.raises(msgspec.ValidationError, match="traffic_share"):
        msgspec.convert({"revision": "2", "traffic_share": share}, SettingsChange)
