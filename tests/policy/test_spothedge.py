from tests.support.policy import build_reclaim, build_scenario, run_policy


def test_on_demand_covers_lost_spot_until_spot_is_ready_again():
    scenario = build_scenario(47.5, rate_noise=0, events=[build_reclaim(100, ["gcp-east"])], duration_s=400)
    result, policy = run_policy(scenario, "spothedge", extra_replicas=12)
    launch_counts = {"spot": 0, "on-demand": 0}
    for _, launch in policy.list_launches():
        launch_counts[launch.offering.capacity_type] += launch.count
        assert launch.offering.region != "gcp-east" or launch.offering.capacity_type == "on-demand"
    assert launch_counts == {"spot": 10, "on-demand": 10}
    assert (result.ready_replicas[0], result.ready_replicas[-1]) == (60, 60)
    assert result.ready_on_demand_replicas[-1] == 0


def test_fallback_never_exceeds_the_demand():
    scenario = build_scenario(19.5, rate_noise=0, events=[build_reclaim(50, ["all"])], duration_s=400)
    result, _ = run_policy(scenario, "spothedge", extra_replicas=10)
    assert result.ready_on_demand_replicas.max() == result.ready_replicas[-1] == 20


def test_even_spread_has_no_fallback():
    scenario = build_scenario(59.5, rate_noise=0, events=[build_reclaim(50, ["gcp"])], duration_s=400)
    result, _ = run_policy(scenario, "even-spread")
    assert (result.ready_replicas[0], result.ready_replicas[-1]) == (60, 40)
