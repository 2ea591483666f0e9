"""The risk policy in overlapping waves, on 12 zones in 6 regions."""

import json

import msgspec
import pytest
from msgspec.structs import replace

from spotmesh.config.policy import PolicyConfig
from spotmesh.policy.base import Demand, MarketEvent, Replica, Snapshot
from spotmesh.policy.hazard import HazardModel, Ratio
from spotmesh.policy.storm import StormDetector, StormState
from spotmesh.policy.storm_reserve import StormReserve
from spotmesh.policy.topology import Topology
from spotmesh.sim.offline.simulator import create_scenario_policy
from spotmesh.sim.scenario import derive_fleet_config
from tests.support.policy import build_reclaim, build_regions, build_scenario, run_policy

STORM = [
    build_reclaim(at_s, [region], fraction=0.7, over_s=2, for_s=400)
    for at_s, region in ((600, "gcp-east"), (750, "aws-west"), (860, "azure-east"), (930, "gcp-west"))
]


def build_storm_scenario(events=STORM):
    regions = build_regions(spot_capacity=100)
    return build_scenario(200, regions=regions, events=events, load_time_s=360, duration_s=2400, rate_noise=0)


def get_target(policy, time_s):
    return next(plan.target_replicas for snapshot, plan in policy.passes if snapshot.now >= time_s)


@pytest.fixture(scope="module")
def storm_run():
    return run_policy(build_storm_scenario(), min_headroom_share=0.5)


def test_first_wave_launches_replicas_for_the_next_ones(storm_run):
    result, policy = storm_run
    fixed_result, _ = run_policy(build_storm_scenario(), extra_replicas=100)
    assert get_target(policy, 610) > get_target(policy, 590) + 20
    assert result.ready_replicas[1000:1250].min() > fixed_result.ready_replicas[1000:1250].min() + 10


def test_fleet_returns_to_its_earlier_size_after_a_storm(storm_run):
    result, _ = storm_run
    assert result.ready_replicas[-1] == pytest.approx(result.ready_replicas[590], abs=10)


def test_launches_for_a_storm_that_does_not_come_are_cancelled_while_loading():
    result, policy = run_policy(build_storm_scenario(STORM[:1]), min_headroom_share=0.5)
    assert result.ready_replicas.max() < get_target(policy, 610) - 15
    assert result.report.counts.get("on-demand_launches", 0) == 0


def test_surge_shrinks_after_waves_that_no_storm_followed():
    times_s = [600, 2400, 4200, 6000]
    regions = ["gcp-east", "aws-west", "azure-east", "gcp-west"]
    events = [
        build_reclaim(at_s, [region], fraction=0.5, over_s=2, for_s=400)
        for at_s, region in zip(times_s, regions, strict=True)
    ]
    _, policy = run_policy(replace(build_storm_scenario(events), duration_s=6100), min_headroom_share=0.5)
    surges = [get_target(policy, at_s + 10) - get_target(policy, at_s - 20) for at_s in times_s]
    assert 0 < surges[-1] < surges[0] / 2


def test_no_storm_is_suspected_after_a_calm_however_frequent_storms_were():
    topology = Topology(derive_fleet_config(build_storm_scenario()))
    detector = StormDetector(topology, StormState(onset_rate=Ratio(200, 14 * 86400)))
    hazard = HazardModel(topology)
    for now in range(0, 3600, 10):
        # The first 30 minutes are a total stockout.
        detector.observe_events(now, [], hazard, [30 * (now > 1800)] * len(topology.regions))
        assert detector.state.suspected_since is None


def test_replica_needs_more_reserve_in_a_cloud_that_holds_more_of_the_fleet():
    config = derive_fleet_config(build_scenario(regions=build_regions(notice_s=30)))
    topology = Topology(config)
    reserve = StormReserve(config, topology)
    counts = [100 if region == "gcp-west" else 20 for region in config.regions]
    headrooms = {
        topology.offerings[zone].region: reserve.get_headroom_per_replica(zone, counts, 1, sum(counts))
        for zone in topology.spot_pools
    }
    assert headrooms["gcp-west"] > headrooms["gcp-east"] > headrooms["aws-east"]


def test_next_leader_continues_a_storm(storm_run):
    scenario = build_storm_scenario()
    leader, successor = (
        create_scenario_policy(scenario, PolicyConfig(min_headroom_share=0.5)) for _ in range(2)
    )
    for snapshot, _ in storm_run[1].passes:
        if snapshot.now < 640:
            plan, last_snapshot = leader.plan(snapshot), snapshot
    successor.restore_state(leader.export_state())
    next_plan = successor.plan(replace(last_snapshot, now=last_snapshot.now + 3, events=[]))
    assert next_plan.target_replicas == pytest.approx(plan.target_replicas, abs=3)


def test_reserve_grows_with_the_load_time_and_shrinks_with_the_notice():
    def find_share(load_time_s, notice_s):
        scenario = build_scenario(regions=build_regions(notice_s=notice_s), load_time_s=load_time_s)
        config = derive_fleet_config(scenario)
        return StormReserve(config, Topology(config)).find_share(0.01)

    assert find_share(360, 30) > find_share(360, 120) > find_share(120, 30) > find_share(3, 30) == 0


@pytest.mark.parametrize("capacity_type", ["spot", "on-demand"])
def test_ready_surplus_is_kept_during_a_wave_but_not_for_ever(capacity_type):
    scenario = build_scenario(24, load_time_s=120)
    offerings = Topology(derive_fleet_config(scenario)).offerings
    pools = [offering for offering in offerings if offering.capacity_type == capacity_type]
    replicas = [Replica(str(index), pools[index % 12], "ready", 0) for index in range(60)]
    policy = create_scenario_policy(scenario, PolicyConfig(extra_replicas=6))
    retirement_times = []
    for now in range(1000, 1200, 10):
        events = [MarketEvent(now, offerings[0], "preempted")]
        if policy.plan(Snapshot(now, replicas, Demand(24 * 400, 0, {}), events, set(), 0)).retirements:
            retirement_times.append(now)
    assert retirement_times[0] == 1120


def test_state_stored_without_storms_is_restored(storm_run, caplog):
    state = json.loads(storm_run[1].policy.export_state())
    del state["storm"], state["forecast"]["loss_factor"]
    successor = create_scenario_policy(build_storm_scenario(), PolicyConfig())
    successor.restore_state(json.dumps(state).encode())
    assert json.loads(successor.export_state())["hazard"] == state["hazard"]
    assert not caplog.text


def test_no_move_is_launched_and_cancelled_while_a_storm_is_suspected():
    regions = build_regions()
    regions["aws-east"] = replace(regions["aws-east"], spot_price=25)
    scenario = build_scenario(24, regions=regions)
    offerings = Topology(derive_fleet_config(scenario)).offerings[:12]
    replicas = [Replica(str(index), offerings[index % 12], "ready", 0) for index in range(31)]
    policy = create_scenario_policy(scenario, PolicyConfig(extra_replicas=6))
    state = msgspec.json.decode(policy.export_state())
    state["storm"] |= {"probability": 0.9, "suspected_since": 990, "updated_at": 1000}
    policy.restore_state(msgspec.json.encode(state))
    for now in range(1000, 1005):
        plan = policy.plan(Snapshot(now, replicas, None, [], set(), 100))
        assert not plan.retirements
        replicas += [Replica(f"new-{now}", item.offering, "loading", now) for item in plan.launches]
