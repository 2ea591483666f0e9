"""Replicas whose agents report, but which no router can reach."""

from collections import Counter

import pytest
from msgspec.structs import replace

from spotmesh.config.router import RouterConfig
from spotmesh.providers.base import QuotaExceededError
from spotmesh.router.dispatch.subset import MIN_LINK_COUNT
from tests.support.control_plane.world import build_config
from tests.support.policy import POLICY_NAMES


def set_link_count(world, region, link_count, zone=None):
    """Set it for the present and future machines of a region, or of one of its zones."""

    def update_machine(machine):
        if zone in (None, machine.identity.offering.zone):
            machine.router_link_count = link_count

    world.markets[region].on_launch = update_machine
    for machine in world.markets[region].machines:
        update_machine(machine)


def count_usable_machines(world):
    return sum(machine.router_link_count != 0 for machine in world.list_serving_machines())


def build_floor_config(**options):
    config = build_config(6, min_ready_replicas=6, min_regions=2, **options)
    regions = {name: replace(item, cloud="c", zones=["a", "b"]) for name, item in config.regions.items()}
    return replace(config, regions=regions)


@pytest.mark.parametrize("policy", POLICY_NAMES)
@pytest.mark.parametrize("max_replicas", [6, 24])
def test_floor_returns_beside_a_region_that_no_router_reaches(start_world, policy, max_replicas):
    world = start_world(build_floor_config(policy=policy, max_replicas=max_replicas))
    machine_count, lost_count = len(world.list_machines()), len(world.markets["r0"].machines)
    set_link_count(world, "r0", 0)
    world.run_for(13)
    for controller in world.controllers.values():
        status = controller.get_status()
        assert status.ready_replicas == count_usable_machines(world) == machine_count - lost_count
        assert (status.health == "degraded") == (status.ready_replicas < 6)
    world.run_until(lambda: count_usable_machines(world) >= 6, 70 - 13)
    world.run_for(200)
    assert len(world.markets["r0"].machines) == lost_count
    assert len(world.list_machines()) <= machine_count + 2 * lost_count


def test_unreachable_replicas_outlast_the_partition(start_world):
    world = start_world(build_floor_config())
    machines = list(world.markets["r0"].machines)
    set_link_count(world, "r0", 0)
    world.run_for(400)
    assert all(machine in world.list_ready_machines() for machine in machines)
    set_link_count(world, "r0", 1)
    world.run_until(lambda: world.is_converged() and world.leader.get_status().ready_replicas == 6, 30)


@pytest.mark.parametrize("change", [{"revision": "2"}, {"cordon_region": "r0"}])
def test_unreachable_replicas_block_no_rollout_or_cordon(start_world, change):
    world = start_world(build_floor_config())
    machines = list(world.markets["r0"].machines)
    set_link_count(world, "r0", 0)
    world.run_for(30)
    world.change_settings(**change)
    world.run_until(lambda: not any(machine.is_running for machine in machines), 30)


@pytest.mark.parametrize(
    ("replica_count", "is_router_stopped", "expected_count"),
    [(6, False, 7), (6, True, 7), (42, False, 49), (42, True, 42)],
)
def test_zone_without_links_is_unreachable_only_while_a_worker_must_dial_it(
    start_world, replica_count, is_router_stopped, expected_count
):
    routers = {"second": RouterConfig(region="r0", address="", admin_address="")}
    config = build_floor_config(routers=routers, initial_replicas=replica_count, max_replicas=100)
    world = start_world(config)
    if not is_router_stopped:
        world.routers["second"] = {"open_stream_count": 0, "attempt_count": 0, "admitted_count": 0}
    set_link_count(world, "r0", 0, zone="a")
    world.run_for(60)
    assert len(world.list_machines()) == expected_count


def test_no_replica_is_unreachable_while_no_router_serves(start_world):
    world = start_world(build_floor_config(max_replicas=6))
    world.routers.clear()
    for region in world.markets:
        set_link_count(world, region, 0)
    world.run_for(200)
    assert world.list_ready_machines() == world.list_machines()


def test_full_fleet_only_probes_an_unreachable_region_that_its_floor_needs(start_world):
    world = start_world(replace(build_floor_config(max_replicas=6), min_regions=3))
    set_link_count(world, "r0", 0)
    world.run_for(70)
    for _ in range(200):
        world.run_for(1)
        assert count_usable_machines(world) >= 5
    set_link_count(world, "r0", 1)
    world.run_until(lambda: count_usable_machines(world) == 6 and world.holds_floor(), 70)


@pytest.mark.parametrize("max_replicas", [6, 24])
@pytest.mark.parametrize("is_router_at_fault", [False, True])
def test_router_that_reaches_no_replica_gets_replicas_in_an_untried_region(
    start_world, max_replicas, is_router_at_fault
):
    world = start_world(
        replace(build_floor_config(max_replicas=max_replicas), min_regions=1), is_converged=False
    )
    world.run_until(lambda: world.leader, 2)
    world.change_settings(cordon_region="r2")
    world.run_until(world.is_converged, 60)
    world.change_settings(uncordon_region="r2")
    machines = world.list_running_machines()
    for region in world.markets if is_router_at_fault else ["r0", "r1"]:
        set_link_count(world, region, 0)
    for second in range(300):
        reason = None if count_usable_machines(world) else "no ready replica is reachable"
        world.routers["router"] = {"unready_reason": reason}
        world.run_for(1)
        assert second < 25 or count_usable_machines(world) == (
            0 if is_router_at_fault or max_replicas == 6 else 6
        )
    assert set(machines) <= set(world.list_ready_machines())
    assert len(world.list_machines()) <= 12


def test_restart_of_the_only_router_retires_no_reachable_replica(start_world):
    world = start_world(build_floor_config())
    set_link_count(world, "r0", 0)
    world.run_for(60)
    machines = world.list_machines()
    world.routers.clear()
    for region in world.markets:
        set_link_count(world, region, 0)
    world.run_for(60)
    assert world.list_ready_machines() == world.list_machines() == machines


@pytest.mark.parametrize("max_replicas", [6, 24])
def test_floor_returns_beside_a_region_whose_route_flaps(start_world, max_replicas):
    world = start_world(build_floor_config(load_time_s=60, max_replicas=max_replicas))
    for second in range(500):
        set_link_count(world, "r0", int(second % 38 >= 28))
        world.run_for(1)
        assert second < 130 or count_usable_machines(world) >= 6
    assert len(world.list_machines()) <= 10
    set_link_count(world, "r0", 1)
    world.run_until(world.is_converged, 330)


@pytest.mark.parametrize("policy", POLICY_NAMES)
@pytest.mark.parametrize("is_only_seller", [False, True])
def test_floor_returns_in_a_healed_zone_that_it_needs(start_world, policy, is_only_seller):
    config = build_config(6, policy=policy, min_ready_replicas=6, min_regions=1 if is_only_seller else 3)
    regions = {name: replace(item, cloud="c") for name, item in config.regions.items()}
    world = start_world(replace(config, regions=regions))
    for region in ("r1", "r2") if is_only_seller else ():
        world.markets[region].capacity = {"spot": 0, "on-demand": 0}
    for link_count in (0, 1, 0, 1):
        set_link_count(world, "r0", link_count)
        world.run_for(18)
    market = world.markets["r0"]
    for machine in market.machines:
        market.reclaim_machine(machine, 0)
    world.run_for(1)
    world.run_until(world.holds_floor, 70)
    machine_count = len(market.machines)
    for second in range(300):
        set_link_count(world, "r0", int(second % 38 >= 18))
        world.run_for(1)
    assert len(market.machines) <= machine_count + 1


def test_successors_avoid_the_empty_zones_of_an_unreachable_region(start_world):
    config = build_floor_config(policy="spothedge", load_time_s=100)
    regions = {name: replace(item, zones=list("abcdef")) for name, item in config.regions.items()}
    world = start_world(replace(config, regions=regions))
    machine_count = len(world.markets["r0"].machines)
    set_link_count(world, "r0", 0)
    world.run_until(lambda: count_usable_machines(world) >= 6, 160)
    assert len(world.markets["r0"].machines) == machine_count


def test_single_unreachable_replica_in_a_reachable_zone_gets_a_successor(start_world):
    world = start_world(build_config(3, 1, min_ready_replicas=3))
    world.list_machines()[0].router_link_count = 0
    world.run_until(lambda: count_usable_machines(world) >= 3, 70)


@pytest.mark.parametrize(("max_replicas", "expected_lifetime_s"), [(3, 45), (12, 310)])
def test_single_unreachable_replica_is_not_counted_and_ends(start_world, max_replicas, expected_lifetime_s):
    world = start_world(build_config(3, 1, min_ready_replicas=3, max_replicas=max_replicas))
    machine, started_at = world.list_machines()[0], world.now
    machine.router_link_count = 0
    world.run_for(23)
    for controller in world.controllers.values():
        assert (controller.get_status().ready_replicas, controller.get_status().health) == (2, "degraded")
    world.run_until(lambda: count_usable_machines(world) >= 3, 70 - 23)
    world.run_for(300)
    assert machine.terminated_at - started_at == pytest.approx(expected_lifetime_s + 5, abs=5)
    assert world.is_converged() and len(world.list_machines()) == 4


@pytest.mark.parametrize("changes", [None, {"unready_reason": "draining"}, {"is_directory_current": False}])
@pytest.mark.parametrize(("replica_count", "successor_count"), [(MIN_LINK_COUNT, 1), (MIN_LINK_COUNT + 1, 0)])
def test_replica_without_a_link_counts_while_no_worker_must_dial_it(
    start_world, changes, replica_count, successor_count
):
    routers = {"second": RouterConfig(region="r0", address="", admin_address="")}
    world = start_world(build_config(replica_count, 1, routers=routers))
    if changes:
        world.routers["second"] = {"open_stream_count": 0, "attempt_count": 0, "admitted_count": 0} | changes
    world.list_machines()[0].router_link_count = 0
    world.run_for(40)
    assert world.leader.get_status().ready_replicas == replica_count
    assert len(world.list_machines()) == replica_count + successor_count


def block_revision(world, revision):
    """Its image drops the routers' connections."""

    def update_machine(machine):
        machine.router_link_count = int(machine.identity.revision != revision)

    def update_router():
        reason = None if count_usable_machines(world) else "no ready replica is reachable"
        world.routers["router"] = {"unready_reason": reason}
        world.schedule(1, update_router)

    for market in world.markets.values():
        market.on_launch = update_machine
    update_router()


@pytest.mark.parametrize("policy", POLICY_NAMES)
@pytest.mark.parametrize("lost_count", [0, 4, 6])
def test_revision_that_blocks_the_routers_gives_way_to_the_old_one(start_world, policy, lost_count):
    world = start_world(build_floor_config(policy=policy))
    world.run_for(10)
    old_machines = world.list_running_machines()
    block_revision(world, "2")
    world.change_settings(revision="2")
    world.run_for(5)
    for machine in old_machines[:lost_count]:
        world.markets[machine.identity.offering.region].reclaim_machine(machine, 0)
    world.run_until(lambda: count_usable_machines(world) >= 6, 70)
    world.run_for(130)
    assert "the rollout is suspended" in " ".join(world.leader.get_status().warnings)
    # Up to two probes of the new revision are running.
    assert count_usable_machines(world) >= max(6, len(world.list_running_machines()) - 2)
    assert Counter(machine.identity.revision for machine in world.list_machines())["2"] <= 16


@pytest.mark.parametrize(("max_replicas", "timeout_s"), [(24, 20), (6, 300)])
def test_rollout_replaces_a_first_revision_that_blocks_the_routers(start_world, max_replicas, timeout_s):
    world = start_world(build_floor_config(max_replicas=max_replicas), is_converged=False)
    block_revision(world, "1")
    world.run_for(150)
    world.change_settings(revision="2")
    world.run_until(lambda: count_usable_machines(world) >= 6, timeout_s)
    world.run_until(world.is_converged, 60)


@pytest.mark.parametrize("policy", POLICY_NAMES)
@pytest.mark.parametrize("is_router_at_fault", [False, True])
def test_long_partition_of_a_full_fleet_moves_one_replica_to_an_untried_region(
    start_world, policy, is_router_at_fault
):
    config = replace(
        build_floor_config(policy=policy, max_replicas=6), min_regions=1, silent_replica_timeout_s=100
    )
    world = start_world(config, is_converged=False)
    world.run_until(lambda: world.leader, 2)
    world.change_settings(cordon_region="r2")
    world.run_until(world.is_converged, 60)
    world.change_settings(uncordon_region="r2")
    for region in world.markets if is_router_at_fault else ["r0", "r1"]:
        set_link_count(world, region, 0)
    for second in range(450 if is_router_at_fault else 150):
        reason = None if count_usable_machines(world) else "no ready replica is reachable"
        world.routers["router"] = {"unready_reason": reason}
        world.run_for(1)
        if second < 99 or is_router_at_fault:
            assert len(world.list_ready_machines()) >= (6 if second < 99 else 5)
    if is_router_at_fault:
        assert (len(world.list_ready_machines()), len(world.list_machines())) == (6, 7)
    else:
        assert count_usable_machines(world) == 6


def test_full_fleet_that_no_router_reaches_moves_to_an_untried_region(start_world):
    world = start_world(build_config(2, 3, max_replicas=2))
    for machine in world.list_machines():
        set_link_count(world, machine.identity.offering.region, 0)
    world.routers["router"] = {"unready_reason": "no ready replica is reachable"}
    world.run_until(lambda: count_usable_machines(world), 200)


@pytest.mark.xfail(reason="zones-1: a router's own fault looks the same", raises=AssertionError, strict=True)
def test_fleet_at_its_floor_that_no_router_reaches_moves_before_the_silence_timeout(start_world):
    world = start_world(build_config(2, 3, min_ready_replicas=2, max_replicas=2))
    for machine in world.list_machines():
        set_link_count(world, machine.identity.offering.region, 0)
    world.routers["router"] = {"unready_reason": "no ready replica is reachable"}
    world.run_for(200)
    assert count_usable_machines(world)


@pytest.mark.parametrize("change", [{"revision": "2"}, {"cordon_region": "r0"}])
@pytest.mark.parametrize("is_silent", [False, True])
def test_two_short_outages_delay_no_rollout_or_cordon(start_world, is_silent, change):
    world = start_world(build_floor_config())
    machines = list(world.markets["r0"].machines)
    world.change_settings(mode="paused")
    world.routers["router"] = {"ready_replica_count": 4}
    for is_down in [True, False] * 2:
        for machine in machines:
            machine.is_silent, machine.router_link_count = is_down and is_silent, int(not is_down)
        world.run_for(13)
    world.change_settings(mode="running", **change)
    world.run_until(lambda: not any(item.is_running for item in machines) or not world.holds_floor(), 70)
    assert world.holds_floor()


def test_unreachable_replica_of_a_large_fleet_gets_a_successor_while_a_router_is_stopped(start_world):
    routers = {"stopped": RouterConfig(region="r0", address="", admin_address="")}
    world = start_world(build_config(40, 1, routers=routers))
    world.list_machines()[0].router_link_count = 0
    world.run_until(lambda: count_usable_machines(world) >= 40, 70)


@pytest.mark.parametrize("change", [{"revision": "2"}, {"cordon_region": "r0"}])
def test_unreachable_replicas_without_successors_outlast_a_command(start_world, change):
    world = start_world(build_floor_config())
    machines = world.list_machines()
    for market in world.markets.values():
        market.capacity = {"spot": 0, "on-demand": 0}
    set_link_count(world, "r0", 0)
    world.change_settings(**change)
    world.run_for(100)
    assert world.list_ready_machines() == machines


@pytest.mark.parametrize("unready_reason", [None, "no ready replica is reachable"])
def test_router_without_a_route_buys_no_successors_in_a_large_fleet(start_world, unready_reason):
    """The other router's subset is full, so it does not dial the first one's home replicas."""
    routers = {name: RouterConfig(region="r0", address="", admin_address="") for name in ("router", "cut")}
    world = start_world(build_config(50, 1, routers=routers))
    no_traffic = {"open_stream_count": 0, "attempt_count": 0, "admitted_count": 0}
    world.routers["cut"] = no_traffic | {"unready_reason": unready_reason}
    for machine in world.list_machines()[:10]:
        machine.router_link_count = 0
    world.run_for(40)
    assert world.leader.get_status().ready_replicas == len(world.list_machines()) == 50


def test_restart_does_not_prove_a_revision_that_blocks_the_routers(start_world):
    world = start_world(build_floor_config())
    world.run_for(10)
    block_revision(world, "2")
    world.change_settings(revision="2")
    world.run_for(40)
    world.restart_controllers()
    for controller in list(world.controllers):
        world.schedule(1.01, lambda name=controller: world.controllers[name].unreachable_peers.add("routers"))
        world.schedule(8, lambda name=controller: world.controllers[name].unreachable_peers.clear())
    world.run_for(15)
    assert "the rollout is suspended" in " ".join(world.leader.get_status().warnings)
    for machine in world.list_running_machines():
        if machine.identity.revision == "1":
            world.markets[machine.identity.offering.region].reclaim_machine(machine, 0)
    world.run_for(1)
    world.run_until(lambda: count_usable_machines(world) >= 6, 30)


def test_absence_of_routers_proves_no_revision_that_blocks_them(start_world):
    world = start_world(build_floor_config())
    world.run_for(10)
    old_machines = world.list_running_machines()
    block_revision(world, "2")
    world.change_settings(revision="2")
    world.run_for(40)
    world.restart_controllers()
    world.run_for(1.01)
    for controller in world.controllers.values():
        controller.unreachable_peers.add("routers")
    world.run_for(150)
    assert set(old_machines) <= set(world.list_ready_machines())


def test_rollout_replaces_unreachable_replicas_that_hold_the_whole_quota(start_world):
    world = start_world(build_config(4, 1, min_ready_replicas=4))
    market = world.markets["r0"]
    for machine in market.machines:
        machine.router_link_count = 0
    world.routers["router"] = {"unready_reason": "no ready replica is reachable"}
    market.launch_error = QuotaExceededError("the quota is 4 machines")
    world.change_settings(revision="2")
    for _ in range(400):
        if len(world.list_running_machines()) < 4:
            market.launch_error = None
        world.run_for(1)
    assert count_usable_machines(world)
