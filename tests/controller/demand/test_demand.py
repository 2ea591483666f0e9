"""The demand estimate, from two routers that are each offered 800 requests/s of 8 s streams."""

import itertools

import numpy as np
import pytest

from spotmesh.controller.demand.estimator import DemandEstimator, compute_stream_slowdown
from spotmesh.policy.forecast import DemandForecaster
from spotmesh.protocol.control import ID_SAMPLE_PERIOD, DemandReport
from tests.support.control_plane.world import build_config

RATE = 800
OFFERED_STREAMS = 2 * RATE * 8


class Routers:
    def __init__(self, **config_options):
        self.estimator = DemandEstimator(build_config(**config_options))
        self._now = 0
        self._ids = itertools.count()

    def report_for(
        self,
        duration_s,
        names=("a", "b"),
        *,
        rate=RATE,
        admitted=None,
        retries=0,
        open_streams=None,
        stream_slowdown=1.0,
        cached_share=0.0,
        refusal_code="over_capacity",
        is_saturated=False,
    ):
        """Each refused request is retried `retries` times. Return the estimates, one per second."""
        admitted = rate if admitted is None else admitted
        estimates = []
        for _ in range(duration_s):
            self._now += 1
            for name in names:
                ids = list(itertools.islice(self._ids, rate // ID_SAMPLE_PERIOD))
                attempt_count = rate + (rate - admitted) * retries
                report = DemandReport(
                    router_name=name,
                    region="r0",
                    interval_s=1.0,
                    open_stream_count=8 * admitted if open_streams is None else open_streams,
                    attempt_count=attempt_count,
                    admitted_count=admitted,
                    refused_count=attempt_count - admitted,
                    refusal_counts={refusal_code: attempt_count - admitted},
                    prompt_token_count=100 * attempt_count,
                    sampled_ids=ids + ids[admitted // ID_SAMPLE_PERIOD :] * retries,
                    ttft_counts=[],
                    engine_prompt_token_count=100 * admitted,
                    cached_prompt_token_count=round(100 * admitted * cached_share),
                    is_saturated=is_saturated,
                )
                self.estimator.record_report(report, self._now)
            self.estimator.update(self._now, stream_slowdown)
            demand = self.estimator.demand
            estimates.append(demand and demand.stream_count)
        return estimates


@pytest.fixture
def routers():
    routers = Routers()
    routers.report_for(90)
    return routers


def test_demand_is_unknown_until_traffic_has_warmed_up():
    routers = Routers()
    assert set(routers.report_for(600, rate=0) + routers.report_for(35)) == {None}
    assert routers.report_for(10)[-1] == pytest.approx(OFFERED_STREAMS)


def test_demand_is_zero_after_a_long_time_without_traffic():
    assert Routers().report_for(910, rate=0)[-1] == 0


@pytest.mark.parametrize("admitted", [400, 0])
def test_refusals_count_and_blind_retries_count_once(routers, admitted):
    estimates = routers.report_for(300, admitted=admitted, retries=4)
    assert estimates == pytest.approx([OFFERED_STREAMS] * 300, rel=0.02)
    assert routers.estimator.demand.prompt_tokens_per_s == pytest.approx(2 * RATE * 100, rel=0.02)
    assert 0.005 < routers.estimator.demand.relative_error < 0.05


def test_streams_that_wait_on_an_outage_do_not_raise_demand(routers):
    assert max(routers.report_for(20, open_streams=20 * RATE)) == pytest.approx(OFFERED_STREAMS)


def test_streams_slowed_by_a_saturated_fleet_do_not_raise_the_forecast(routers):
    forecaster = DemandForecaster(build_config(OFFERED_STREAMS // 100, load_time_s=360))
    for second in range(400):
        routers.report_for(1, admitted=400, open_streams=round(1.06 * 8 * 400), stream_slowdown=1.06)
        forecast = forecaster.update_forecast(second, routers.estimator.demand)
        assert forecast.replicas == pytest.approx(OFFERED_STREAMS / 100, rel=0.01)


def test_longer_answers_raise_demand_while_the_fleet_is_saturated(routers):
    estimates = routers.report_for(
        180, admitted=400, open_streams=round(1.06 * 16 * 400), stream_slowdown=1.06
    )
    assert estimates[-1] == pytest.approx(2 * OFFERED_STREAMS)


@pytest.mark.parametrize(("stream_counts", "expected_share"), [((125, 125), 0.8), ((125, 75), 1.0)])
def test_demand_is_scaled_by_the_slowdown_of_streams_on_ready_replicas(
    start_world, stream_counts, expected_share
):
    world = start_world(build_config(6, min_ready_replicas=4))
    world.change_settings(mode="paused")
    for machine, stream_count in zip(world.list_machines(), itertools.cycle(stream_counts)):
        machine.stream_count = stream_count
    world.run_for(120)
    assert world.leader.observer.estimator.demand.stream_count == pytest.approx(expected_share * 550)


def test_demand_follows_the_request_rate_within_the_window(routers):
    assert routers.report_for(10, rate=2 * RATE)[-1] == pytest.approx(2 * OFFERED_STREAMS)


def test_silent_router_lowers_demand_only_after_two_minutes(routers):
    assert routers.report_for(115, ["a"]) == pytest.approx([OFFERED_STREAMS] * 115)
    assert routers.report_for(10, ["a"])[-1] == pytest.approx(OFFERED_STREAMS / 2)


def test_clients_that_leave_a_dead_router_are_counted_once(routers):
    estimates = routers.report_for(60, ["a"], rate=2 * RATE)
    assert max(estimates) <= 1.16 * OFFERED_STREAMS
    assert estimates[-1] == pytest.approx(OFFERED_STREAMS)


def test_demand_stands_while_every_router_is_silent(routers):
    assert routers.report_for(600, [])[-1] == pytest.approx(OFFERED_STREAMS)
    assert routers.estimator.requests_per_s == 0


def test_routers_with_repeated_report_gaps_are_counted_again(routers):
    for _ in range(20):
        routers.report_for(2, [])
        estimates = routers.report_for(3, rate=2 * RATE)
    assert estimates[-1] == pytest.approx(2 * OFFERED_STREAMS)


def test_streams_on_slow_replicas_do_not_raise_demand(routers):
    """Half of the streams run at half speed, so a third of the requests last twice as long."""
    slowdown = compute_stream_slowdown([(50, 1.0), (50, 0.5)], rated_streams=100)
    estimates = routers.report_for(300, open_streams=round(8 * RATE * 4 / 3), stream_slowdown=slowdown)
    assert estimates[-1] == pytest.approx(OFFERED_STREAMS, rel=0.01)


def test_cached_share_ignores_cold_caches_and_follows_a_lasting_fall(routers):
    def report_share(duration_s, cached_share):
        routers.report_for(duration_s, cached_share=cached_share)
        return routers.estimator.demand.cached_token_share

    assert report_share(60, 0.9) == pytest.approx(0.9)
    report_share(300, 0.9)
    assert report_share(120, 0.5) == pytest.approx(0.9)
    assert report_share(200, 0.5) == pytest.approx(0.5)


def test_cached_share_of_a_ramp_of_new_conversations_is_forecast_for_warm_caches():
    routers = Routers(load_time_s=360)
    rates = np.linspace(160, 800, 240)
    for second, rate in enumerate(rates):
        # A conversation's second turn follows within 80 s.
        warm_rate = rates[max(second - 80, 0) : second].sum() / 80
        routers.report_for(1, rate=round(rate), cached_share=0.9 * warm_rate / rate)
    demand = routers.estimator.demand
    assert demand.cached_token_share == pytest.approx(0.9, abs=0.03)
    assert demand.cached_token_share - demand.cold_token_share == pytest.approx(0.77, abs=0.01)


@pytest.mark.parametrize("cached_share", [0.0, 0.5, 0.9])
@pytest.mark.parametrize("initial_rate", [8, 80])
def test_cached_share_that_does_not_depend_on_growth_is_forecast_unchanged(initial_rate, cached_share):
    routers, rng = Routers(load_time_s=360), np.random.default_rng(1)
    for second, rate in enumerate(np.linspace(initial_rate, 80, 900)):
        routers.report_for(1, rate=int(rng.poisson(rate)), cached_share=cached_share * rng.normal(1, 0.02))
        if second > 120:
            assert routers.estimator.demand.cached_token_share == pytest.approx(cached_share, abs=0.02)


def forecast_traffic(rates, seed):
    """Return (true demand, estimate, forecast) in replicas for each second, from an idle start.

    Durations are log-normal with a mean of 8 s, cut at 35 s. The rate has 2% of noise each second.
    """
    rng = np.random.default_rng(seed)
    config = build_config(rates[0] * 8 / 100, load_time_s=360, max_replicas=10_000)
    estimator, forecaster = DemandEstimator(config), DemandForecaster(config)
    ends_per_second, open_count, samples = np.zeros(len(rates) + 40, int), 0, []
    for second, rate in enumerate(rates):
        count = int(rng.poisson(rate * rng.normal(1, 0.02)))
        durations_s = np.minimum(rng.lognormal(np.log(8) - 0.18, 0.6, count), 35)
        ends_per_second[second : second + 37] += np.bincount(
            (rng.random(count) + durations_s).astype(int), minlength=37
        )
        open_count += count - int(ends_per_second[second])
        estimator.record_report(DemandReport("a", "r0", 1.0, open_count, count, count, 0, 0, [], []), second)
        estimator.update(second)
        estimate = estimator.demand and estimator.demand.stream_count / 100
        samples.append(
            (rate * 8 / 100, estimate, forecaster.update_forecast(second, estimator.demand).replicas)
        )
    return samples


@pytest.mark.parametrize("seed", range(5))
def test_start_of_constant_traffic_is_measured_without_bias(seed):
    samples = forecast_traffic([25_000] * 200, seed)
    errors = [estimate / true_demand - 1 for true_demand, estimate, _ in samples if estimate]
    assert len(errors) > 150
    assert abs(np.mean(errors[:20]) - np.mean(errors[-100:])) < 0.012
    assert abs(np.mean(errors)) < 0.01


def test_ramp_is_forecast_within_90_seconds():
    samples = [forecast_traffic(np.linspace(15_000, 16_500, 90), seed)[-1] for seed in range(7)]
    true_demand, estimate, forecast = np.median(samples, axis=0)
    assert estimate == pytest.approx(true_demand, rel=0.02)
    assert forecast > 1.1 * true_demand


def test_new_ids_that_a_recovered_ledger_refuses_neither_raise_nor_lower_the_demand(routers):
    estimates = routers.report_for(60, rate=20 * RATE, admitted=0, refusal_code="request_id_expired")
    assert estimates == pytest.approx([OFFERED_STREAMS] * 60, rel=0.05)
    assert routers.report_for(60, rate=RATE // 2)[-1] == pytest.approx(OFFERED_STREAMS / 2, rel=0.05)


@pytest.mark.parametrize("rate_factor", [1, 2])
def test_saturated_routers_change_the_demand_only_by_their_request_rate(rate_factor):
    """Their streams last three times as long, and their requests miss the caches."""
    routers = Routers()
    routers.report_for(120, cached_share=0.88)
    options = {"rate": rate_factor * RATE, "admitted": RATE // 2, "open_streams": 12 * RATE}
    estimates = routers.report_for(600, cached_share=0.6, is_saturated=True, **options)
    assert estimates[15:] == pytest.approx([rate_factor * OFFERED_STREAMS] * 585, rel=0.02)
    assert routers.estimator.demand.cached_token_share == pytest.approx(0.88, abs=0.01)
    routers.report_for(600, cached_share=0.6, **options)
    assert routers.estimator.demand.stream_count == pytest.approx(3 * rate_factor * OFFERED_STREAMS, rel=0.02)
    assert routers.estimator.demand.cached_token_share == pytest.approx(0.6, abs=0.01)
