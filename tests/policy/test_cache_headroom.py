"""Headroom for traffic that depends on prefix caches, and for traffic that has not been measured yet."""

from msgspec.structs import replace

from spotmesh.policy.base import Demand
from spotmesh.policy.exposure import Exposure
from spotmesh.policy.forecast import DemandForecaster, Forecast
from spotmesh.policy.hazard import HazardModel
from spotmesh.policy.sizing import HeadroomSizer
from spotmesh.policy.storm import StormDetector, StormState
from spotmesh.policy.topology import Topology
from spotmesh.sim.scenario import derive_fleet_config
from tests.support.policy import build_regions, build_scenario, run_policy

DEMAND_REPLICAS = 200


def list_targets(cached_share):
    """Return (time, target) for each pass. With a cache, prefill needs as many replicas as the streams."""

    def add_cache(snapshot):
        if snapshot.demand is None or not cached_share:
            return snapshot
        demand = replace(snapshot.demand, prompt_tokens_per_s=1300e6, cached_token_share=cached_share)
        return replace(snapshot, demand=demand)

    scenario = build_scenario(DEMAND_REPLICAS, load_time_s=360, regions=build_regions(80))
    _, policy = run_policy(scenario, alter_snapshot=add_cache)
    return [(snapshot.now, plan.target_replicas) for snapshot, plan in policy.passes]


def test_conversations_get_headroom_for_the_caches_that_a_wave_empties():
    uncached, cached = (list_targets(share)[-1][1] - DEMAND_REPLICAS for share in (0.0, 0.9))
    assert 1.35 < cached / uncached < 1.8


def test_first_fleet_has_headroom_for_conversations_until_the_traffic_shows_no_cache():
    uncached, cached = list_targets(0.0), list_targets(0.9)
    first_measured_target = next(target for now, target in uncached if now >= 40)
    assert uncached[0][1] >= first_measured_target + 0.02 * DEMAND_REPLICAS
    assert cached[0][1] >= 0.97 * cached[-1][1]


def test_surge_of_a_storm_draws_on_the_headroom_for_caches():
    config = derive_fleet_config(build_scenario(DEMAND_REPLICAS, load_time_s=360))
    topology = Topology(config)
    hazard = HazardModel(topology)
    hazard.observe_events(0, [], [20] * topology.spot_pool_count, 0)

    def compute_headroom(loss_factor, suspected_since):
        sizer, storm = (
            HeadroomSizer(config, topology),
            StormDetector(topology, StormState(0, suspected_since)),
        )
        forecast, units = Forecast(DEMAND_REPLICAS, 1.0, loss_factor), [20.0] * topology.spot_pool_count
        sizer.update_headroom(0, Exposure(topology, hazard), storm, units, 0, forecast, None)
        return sizer.headroom

    uncached_surge, cached_surge = (
        compute_headroom(item, 0) - compute_headroom(item, None) for item in (1, 1.25)
    )
    assert 0 < cached_surge < uncached_surge - 0.02 * DEMAND_REPLICAS


def test_caches_that_warm_up_do_not_take_the_first_forecast_below_initial_replicas():
    config = derive_fleet_config(build_scenario(100, load_time_s=360))
    forecaster = DemandForecaster(config)
    for now in range(40, 120):
        forecast = forecaster.update_forecast(now, Demand(400, 100e6, {}, 0.3 + now / 200))
        assert forecast.replicas >= 0.999 * config.initial_replicas
