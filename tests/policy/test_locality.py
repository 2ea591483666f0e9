"""Placement by the demand of each geography, where every region can meet the TTFT target."""

from collections import Counter

from msgspec.structs import replace

from spotmesh.config.router import RouterConfig
from spotmesh.policy.base import Replica, Snapshot
from spotmesh.policy.factory import create_policy
from spotmesh.sim.scenario import derive_fleet_config
from tests.support.control_plane.world import build_config
from tests.support.policy import build_regions, build_scenario, run_policy

SHARES = {"east": 0.7, "west": 0.3}


def build_distant_scenario(demand=200, round_trip_ms=160, **settings):
    round_trips_ms = {"east": {"west": round_trip_ms}}
    settings = {"regions": build_regions(80), "origins": SHARES, "load_time_s": 360} | settings
    return build_scenario(demand, round_trip_ms=round_trips_ms, **settings)


def plan_first_pass(scenario, worker_shares, replicas=()):
    snapshot = Snapshot(0, replicas, None, [], frozenset(), 1000, worker_shares=worker_shares)
    return create_policy(derive_fleet_config(scenario), 0).plan(snapshot)


def list_offerings(plan):
    return [launch.offering for launch in plan.launches for _ in range(launch.count)]


def compute_east_share(offerings):
    counts = Counter(offering.region.split("-")[1] for offering in offerings)
    return counts["east"] / counts.total()


def test_first_fleet_follows_the_router_workers_as_far_as_risk_allows():
    scenario = build_distant_scenario()
    unguided_share = compute_east_share(list_offerings(plan_first_pass(scenario, {})))
    guided_share = compute_east_share(list_offerings(plan_first_pass(scenario, SHARES)))
    assert unguided_share + 0.02 < guided_share < SHARES["east"]


def test_short_round_trip_does_not_concentrate_the_fleet():
    scenario = build_distant_scenario(round_trip_ms=2)
    assert plan_first_pass(scenario, SHARES) == plan_first_pass(scenario, {})


def test_much_lower_price_outweighs_the_distance():
    regions = {
        name: replace(region, spot_price=6) if region.geography == "west" else region
        for name, region in build_regions(80).items()
    }
    assert (
        compute_east_share(list_offerings(plan_first_pass(build_distant_scenario(regions=regions), SHARES)))
        < 0.5
    )


def test_router_workers_do_not_move_an_inherited_fleet():
    scenario = build_distant_scenario()
    offerings = list_offerings(plan_first_pass(scenario, {"east": 0.0, "west": 1.0}))
    replicas = [Replica(str(index), offering, "ready", -1000) for index, offering in enumerate(offerings)]
    assert plan_first_pass(scenario, SHARES, replicas) == plan_first_pass(scenario, {}, replicas)


def test_growth_follows_the_measured_demand_only_as_far_as_it_depends_on_caches():
    def compute_final_east_share(cached_share):
        def alter_snapshot(snapshot):
            demand = snapshot.demand and replace(snapshot.demand, cached_token_share=cached_share)
            return replace(snapshot, demand=demand, worker_shares={})

        scenario = build_distant_scenario([(0, 100), (600, 100), (1500, 200)], duration_s=2000)
        _, policy = run_policy(scenario, alter_snapshot=alter_snapshot)
        return compute_east_share(replica.offering for replica in policy.passes[-1][0].replicas)

    assert compute_final_east_share(0.9) > compute_final_east_share(0.0) + 0.03


def test_worker_shares_sum_the_routers_of_each_geography():
    config = build_config(region_count=2)
    east, west = config.regions
    regions = {east: "east", west: "west"}
    routers = {
        f"router-{index}": RouterConfig(region, "", "", worker_count=worker_count)
        for index, (region, worker_count) in enumerate([(east, 4), (west, 2), (east, 2)])
    }
    regions = {
        name: replace(config.regions[name], geography=geography) for name, geography in regions.items()
    }
    shares = replace(config, regions=regions, routers=routers).compute_worker_shares()
    assert shares == {"east": 0.75, "west": 0.25}
