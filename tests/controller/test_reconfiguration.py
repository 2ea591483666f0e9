"""`spotmesh apply` on running controllers, in simulated time."""

from collections import Counter

import pytest
from msgspec.structs import replace

from spotmesh.config.live import LIVE_KEYS
from spotmesh.config.machines import MachineTypeConfig, RegionalTypeConfig
from spotmesh.config.policy import PolicyConfig
from spotmesh.config.schedule import ScheduleConfig
from tests.support.control_plane.market import FakeMarket
from tests.support.control_plane.world import build_config

DEFAULTS = build_config(4, max_replicas=30)
REGION = replace(DEFAULTS.regions["r0"], machine_types={"small": RegionalTypeConfig(40, 90)})
CONFIG = replace(
    DEFAULTS,
    regions={
        "r0": REGION,
        "r1": replace(REGION, geography="europe", on_demand_price=40),
        "r2": replace(REGION, on_demand_price=35),
    },
    machine_types={"small": MachineTypeConfig(replace(DEFAULTS.replica, rated_streams=50))},
    min_ready_replicas=2,
)
VALUES_BY_KEY = {
    "model_aliases": ("alias",),
    "regions": {**CONFIG.regions, "r3": replace(REGION, cloud="cloud1", geography="asia")},
    "machine_types": {"small": MachineTypeConfig(replace(DEFAULTS.replica, rated_streams=25))},
    "round_trip_ms": {"earth": {"europe": 100}},
    "min_ready_replicas": 4,
    "min_regions": 2,
    "max_replicas": 12,
    "max_hourly_cost": 500.0,
    "initial_replicas": 7,
    "initial_resident_shares": {"europe": 0.75},
    "silent_replica_timeout_s": 100.0,
    "policy": PolicyConfig("on-demand", extra_replicas=3),
    "schedules": {"always": ScheduleConfig(cron="* * * * *", duration_s=3600, replicas=9)},
}


def summarize_fleet(world):
    status = world.leader.get_status()
    counts = Counter()
    for region in status.regions.values():
        counts[region.geography] += region.ready_replicas
    return status.needed_replicas, status.target_replicas, list(status.regions), counts["europe"]


@pytest.mark.parametrize("has_traffic", [False, True])
@pytest.mark.parametrize("key", LIVE_KEYS)
def test_applied_value_gives_the_fleet_of_a_service_that_starts_with_it(start_world, key, has_traffic):
    change, summaries = {key: VALUES_BY_KEY[key]}, []
    for action in ("start", "restart", "apply"):
        world = start_world(replace(CONFIG, **change) if action == "start" else CONFIG, is_converged=False)
        world.demand_replicas, world.routers = 4, world.routers if has_traffic else {}
        world.run_for(90)
        if action == "restart":
            world.markets |= {name: FakeMarket(world, name) for name in {"r3"} - world.markets.keys()}
            world.restart_controllers(**change)
        elif action == "apply":
            world.apply_config(**change)
        world.run_for(90)
        summaries.append(summarize_fleet(world))
    # Once the demand is measured, an initial value has no effect.
    first_index = has_traffic and key.startswith("initial_")
    assert summaries[first_index:] == [summaries[-1]] * (3 - first_index)


def test_status_can_be_built_at_every_step_of_adding_a_region(start_world):
    world = start_world(CONFIG, controller_count=1)
    controller, region_counts = world.leader, set()

    def build_statuses(remaining_count):
        region_counts.add(len(controller.get_status().regions))
        if remaining_count:
            world.loop.call_soon(build_statuses, remaining_count - 1)

    replace_config = controller.observer.replace_config

    async def replace_config_under_polling(*arguments):
        build_statuses(20)
        await replace_config(*arguments)

    controller.observer.replace_config = replace_config_under_polling
    world.apply_config(regions=VALUES_BY_KEY["regions"])
    assert region_counts == {3, 4}


def test_change_of_the_policy_keeps_the_measured_demand(start_world):
    world = start_world(build_config(8))
    for demand_replicas, name in [(4, "even-spread"), (2, "on-demand")]:
        world.demand_replicas = demand_replicas
        world.run_for(200)
        world.apply_config(policy=PolicyConfig(name, extra_replicas=0))
        for _ in range(120):
            world.run_for(0.25)
            assert not world.leader or world.leader.candidate.summary.needed_replicas <= demand_replicas
