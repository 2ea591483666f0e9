import random

import pytest

from spotmesh.policy.base import Demand
from spotmesh.policy.forecast import DemandForecaster
from spotmesh.sim.scenario import derive_fleet_config
from tests.support.policy import build_scenario

LOAD_TIME_S = 360
CONFIG = derive_fleet_config(build_scenario(100, load_time_s=LOAD_TIME_S))


def compute_forecasts(get_demand, duration_s, noise=0.01):
    """Return the forecast at each second. `get_demand` returns replicas, or None for no report."""
    forecaster, generator = DemandForecaster(CONFIG), random.Random(1)
    forecasts = []
    for now in range(duration_s):
        replicas = get_demand(now)
        demand = None if replicas is None else Demand(400 * replicas * generator.gauss(1, noise), 0, {})
        forecasts.append(forecaster.update_forecast(now, demand).replicas)
    return forecasts


def test_initial_replicas_stand_until_demand_is_measured():
    assert set(compute_forecasts(lambda now: None, 2000)) == {CONFIG.initial_replicas}


def test_noise_is_not_taken_for_a_trend():
    forecasts = compute_forecasts(lambda now: 100, 4000)[LOAD_TIME_S:]
    assert min(forecasts) > 99.5
    assert max(forecasts) < 102


def test_drift_in_the_first_buckets_buys_few_replicas():
    assert max(compute_forecasts(lambda now: 100 + min(now, 30) / 10, 400, noise=0.002)) < 112


def test_ramp_is_projected_one_load_time_ahead():
    forecasts = compute_forecasts(lambda now: 100 + 0.04 * now, 900)
    for now in range(150, 900):
        assert forecasts[now] == pytest.approx(100 + 0.04 * (now + LOAD_TIME_S), rel=0.03)


def test_step_is_followed_within_30_s_with_bounded_overshoot():
    forecasts = compute_forecasts(lambda now: 100 if now < 2000 else 200, 4500)
    assert min(forecasts[2030:]) > 195
    assert max(forecasts) < 245
    assert forecasts[-1] == pytest.approx(200, rel=0.02)


def test_short_dip_barely_lowers_the_forecast():
    assert min(compute_forecasts(lambda now: 0 if 1000 <= now < 1030 else 100, 2000)) > 93


def test_lasting_fall_is_followed_after_one_load_time():
    forecasts = compute_forecasts(lambda now: 100 if now < 1000 else 10, 1500)
    assert forecasts[1200] > 80
    assert forecasts[-1] == pytest.approx(10, rel=0.1)


def test_first_report_after_a_long_gap_does_not_collapse_the_forecast():
    forecasts = compute_forecasts(lambda now: 100 if now < 500 else None if now < 5000 else 20, 5030)
    assert min(forecasts) > 93


def test_prompt_tokens_set_the_need_when_they_exceed_streams():
    forecaster = DemandForecaster(CONFIG)
    for now in range(60):
        forecast = forecaster.update_forecast(now, Demand(400, 150e6, {}))
    assert forecast.replicas == pytest.approx(150)


def test_clock_that_steps_back_does_not_freeze_or_inflate_the_forecast():
    forecaster = DemandForecaster(CONFIG)
    for now in range(10_000, 10_500):
        forecaster.update_forecast(now, Demand(400 * 100, 0, {}))
    for now in range(600):
        forecast = forecaster.update_forecast(now, Demand(400 * 50, 0, {}))
    assert forecast.replicas == pytest.approx(50, rel=0.02)


def test_prefill_demand_is_the_uncached_work_with_a_reserve_for_cache_misses():
    def get_forecast(cached_share):
        forecaster = DemandForecaster(CONFIG)
        for now in range(2000):
            forecast = forecaster.update_forecast(now, Demand(400, 1000e6, {}, cached_share))
        return forecast

    uncached, cached = get_forecast(0.0), get_forecast(0.9)
    assert (uncached.replicas, uncached.loss_factor) == pytest.approx((1000, 1))
    assert 0.6 < 100 / cached.replicas < 0.7
    assert cached.loss_factor > 1


def test_drift_in_the_stream_duration_is_followed_but_not_extrapolated():
    forecaster = DemandForecaster(CONFIG)
    for now in range(700):
        duration_s = 8 * (1 + 0.05 * min(max(now - 500, 0) / 100, 1))
        forecast = forecaster.update_forecast(now, Demand(5000 * duration_s, 0, {}, 0, duration_s))
        assert forecast.replicas < 106
    assert forecast.replicas > 104


def test_sampling_error_in_a_shortage_is_not_taken_for_growth():
    forecaster, generator = DemandForecaster(CONFIG), random.Random(1)
    for now in range(0, 1900, 10):
        error = 0.04 if now > 1400 else 0.0
        demand = Demand(40_000 * generator.gauss(1, error), 0, {}, relative_error=error)
        assert forecaster.update_forecast(now, demand).replicas < 105


def test_cold_prefill_work_keeps_the_fleet_but_does_not_grow_it():
    forecaster = DemandForecaster(CONFIG)
    forecasts = [
        forecaster.update_forecast(now, Demand(400, 335e6, {}, 0.9, cold_token_share=0.4 * (now < 600)))
        for now in range(1200)
    ]
    initial_replicas = pytest.approx(CONFIG.initial_replicas)
    assert all(forecast.replicas == initial_replicas for forecast in forecasts[:600])
    assert forecasts[-1].replicas == pytest.approx(50, rel=0.01)


def test_fall_in_the_cached_share_is_no_trend_and_first_draws_on_the_prefill_reserve():
    forecaster = DemandForecaster(CONFIG)
    forecasts = [
        forecaster.update_forecast(now, Demand(40_000, 600e6, {}, 0.9 if now < 600 else 0.8)).replicas
        for now in range(3000)
    ]
    assert forecasts[599] == pytest.approx(100)
    assert max(forecasts[:700]) == pytest.approx(0.2 * 600)
    assert max(forecasts) == pytest.approx(0.2 * 600 / 0.7, rel=0.01)


def test_next_leader_continues_to_draw_on_the_prefill_reserve():
    leader, successor = DemandForecaster(CONFIG), DemandForecaster(CONFIG)
    for now in range(650):
        forecast = leader.update_forecast(now, Demand(400, 600e6, {}, 0.9 if now < 600 else 0.8))
    successor.state = leader.state
    for now in range(650, 700):
        next_forecast = successor.update_forecast(now, Demand(400, 600e6, {}, 0.8))
    assert next_forecast.replicas == pytest.approx(forecast.replicas)


def test_forecast_falls_at_once_when_caches_warm_up():
    forecaster = DemandForecaster(CONFIG)
    forecasts = [
        forecaster.update_forecast(now, Demand(400, 1000e6, {}, 0.8 if now < 600 else 0.9)).replicas
        for now in range(620)
    ]
    assert forecasts[-1] < 0.55 * forecasts[599]


def test_forecast_falls_at_once_when_warm_caches_leave_the_streams_as_the_limit():
    forecaster = DemandForecaster(CONFIG)
    forecasts = [
        forecaster.update_forecast(now, Demand(40_000, 500e6, {}, 0.5 if now < 60 else 0.9)).replicas
        for now in range(80)
    ]
    assert forecasts[59] > 250
    assert forecasts[-1] == pytest.approx(100, rel=0.02)


def test_ramp_that_ends_just_above_initial_replicas_is_not_projected_far_beyond():
    forecasts = compute_forecasts(lambda now: min(20 + now / 3, 103), 800, noise=0.002)
    assert max(forecasts) < 108


def test_ramp_that_passes_initial_replicas_is_projected():
    assert compute_forecasts(lambda now: 20 + now / 3, 320)[-1] > 1.15 * (20 + 310 / 3)
