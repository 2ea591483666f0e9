"""Placement by the demand of each geography, where every region can meet the TTFT target."""

from collections import Counter

import pytest
from msgspec.structs import replace

from spotmesh.policy.locality import MAX_PREMIUM
from spotmesh.policy.risk import MIN_MOVE_SAVING
from tests.support.policy import build_regions, build_scenario, run_policy

EAST_SHARE = 0.7


def compute_final_east_share(cached_share, round_trip_ms=160, west_spot_price=10, final_demand=200):
    """Change the demand from 100 to final_demand, and return the eastern regions' share of the replicas."""

    def add_cache(snapshot):
        demand = snapshot.demand and replace(snapshot.demand, cached_token_share=cached_share)
        return replace(snapshot, demand=demand)

    regions = {
        name: replace(region, spot_price=west_spot_price) if region.geography == "west" else region
        for name, region in build_regions(80).items()
    }
    scenario = build_scenario(
        [(0, 100), (600, 100), (1500, final_demand)],
        duration_s=2000,
        load_time_s=360,
        regions=regions,
        origins={"east": EAST_SHARE, "west": 1 - EAST_SHARE},
        round_trip_ms={"east": {"west": round_trip_ms}},
    )
    _, policy = run_policy(scenario, alter_snapshot=add_cache)
    counts = Counter(policy.count_final_replicas(lambda offering: regions[offering.region].geography))
    return counts["east"] / counts.total()


def test_growth_follows_the_demand_as_far_as_it_depends_on_caches():
    assert compute_final_east_share(0.0) + 0.03 < compute_final_east_share(0.9) < EAST_SHARE


@pytest.mark.xfail(reason="full-scale-run-3", raises=AssertionError, strict=True)
def test_first_fleet_follows_a_constant_demand_that_depends_on_caches():
    assert compute_final_east_share(0.9, final_demand=100) > EAST_SHARE - 0.1


def test_local_round_trip_does_not_concentrate_the_fleet():
    assert compute_final_east_share(0.9, round_trip_ms=2) < 0.52


def test_much_lower_price_outweighs_the_distance():
    assert compute_final_east_share(0.9, west_spot_price=6) < 0.5


def test_distance_alone_moves_no_replica():
    assert (1 + MAX_PREMIUM) / (1 - MAX_PREMIUM) < 1 + MIN_MOVE_SAVING
