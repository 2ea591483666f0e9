"""Demand follows the capacity that requests use, whatever their number, lengths and retries."""

import itertools

import numpy as np
import pytest

from spotmesh.config.router import RouterConfig
from spotmesh.controller.demand.estimator import DemandEstimator
from spotmesh.policy.base import Demand
from spotmesh.policy.forecast import DemandForecaster
from spotmesh.protocol.control import DemandReport
from spotmesh.router.telemetry.counters import Counters
from spotmesh.router.telemetry.summary import RouterSummary
from tests.support.control_plane.world import build_config

RATED_STREAMS = 100
CHANGE_S = 500


def simulate_mix(mix_before, mix_after, seed, duration_s=900):
    """A mix lists (requests per second, mean duration). Return estimates and forecasts from the change."""
    rng = np.random.default_rng(seed)
    initial_replicas = sum(rate * mean_s for rate, mean_s in mix_before) / RATED_STREAMS
    config = build_config(initial_replicas, load_time_s=360, max_replicas=10_000)
    estimator, forecaster = DemandEstimator(config), DemandForecaster(config)
    end_times, samples = np.empty(0), []
    for second in range(duration_s):
        mix = mix_before if second < CHANGE_S else mix_after
        durations_s = np.concatenate([rng.gamma(3, mean_s / 3, rng.poisson(rate)) for rate, mean_s in mix])
        end_times = np.append(end_times, second - rng.random(len(durations_s)) + durations_s)
        end_times, count = end_times[end_times > second], len(durations_s)
        estimator.record_report(
            DemandReport("a", "r0", 1.0, len(end_times), count, count, 0, 0, [], []), second
        )
        estimator.update(second)
        forecast = forecaster.update_forecast(second, estimator.demand, estimator.early_stream_count)
        if second >= CHANGE_S:
            samples.append((estimator.demand.stream_count / RATED_STREAMS, forecast.replicas))
    return np.array(samples).T


CHATS = (1000, 8.0)
AUTOCOMPLETE = (5000, 0.15)


@pytest.mark.parametrize("seed", range(2))
@pytest.mark.parametrize(
    ("mix_before", "mix_after", "expected_replicas"),
    [
        ([CHATS], [CHATS, AUTOCOMPLETE], 87.5),
        ([CHATS, AUTOCOMPLETE], [CHATS], 80),
        ([CHATS], [(1000, 16.0)], 160),
        ([CHATS], [(1000, 4.0)], 40),
        ([CHATS], [(250, 32.0)], 80),
    ],
)
def test_change_in_the_mix_is_followed_within_100_s(mix_before, mix_after, expected_replicas, seed):
    estimates, forecasts = simulate_mix(mix_before, mix_after, seed)
    assert estimates[100:] == pytest.approx(expected_replicas, rel=0.08)
    assert forecasts[100:].min() > 0.92 * expected_replicas
    assert forecasts.max() < 1.25 * max(expected_replicas, 87.5)


@pytest.mark.parametrize("seed", range(2))
def test_longer_answers_and_short_requests_that_replace_long_ones_are_no_trend(seed):
    assert simulate_mix([CHATS], [(1000, 16.0)], seed)[1].max() < 1.06 * 160
    assert simulate_mix([CHATS], [(906, 8.0), AUTOCOMPLETE], seed)[1].max() < 1.08 * 80


class Routers:
    """Builds the routers' reports with the routers' own code."""

    def __init__(self, router_count):
        self.config = build_config(routers={"a": RouterConfig("r0", "127.0.0.1:1", "127.0.0.1:2")})
        self.estimator = DemandEstimator(self.config)
        self._counters = [Counters() for _ in range(router_count)]
        self._indexes = itertools.cycle(range(router_count))

    def send_request(self, body, is_admitted):
        counters = self._counters[next(self._indexes)]
        counters.totals["attempts"] += 1
        counters.totals["admitted" if is_admitted else "refused"] += 1
        body_hash = counters.record_anonymous_attempt(1, body)
        if not is_admitted:
            counters.record_anonymous_refusal(body_hash)

    def send_reports(self, now):
        for index, counters in enumerate(self._counters):
            report = RouterSummary(self.config, "a", []).build_demand_report(counters, 1.0, str(index), True)
            self.estimator.record_report(report, now)
        self._counters = [Counters() for _ in self._counters]
        self.estimator.update(now)


@pytest.mark.parametrize("rate", [4, 2000])
@pytest.mark.parametrize("is_admitted_at_last", [False, True])
def test_retries_without_an_id_count_once_across_routers(rate, is_admitted_at_last):
    """Half of the requests are admitted at once. Each other is sent five times, a second apart."""
    routers, rates = Routers(router_count=3), []
    for second in range(60):
        for index in range(rate // 2):
            routers.send_request(b"admitted %d %d" % (second, index), True)
            for age_s in range(min(5, second + 1)):
                body = b"refused %d %d" % (second - age_s, index)
                routers.send_request(body, is_admitted_at_last and age_s == 4)
        routers.send_reports(second)
        rates.append(routers.estimator.requests_per_s)
    assert rates[20:] == pytest.approx([rate] * 40, rel=0.08)


@pytest.mark.parametrize("retry_rate", [0, 50, 2000])
def test_identical_bodies_count_when_they_are_admitted(retry_rate):
    routers = Routers(router_count=3)
    for second in range(30):
        for index in range(100 + retry_rate):
            routers.send_request(b"the same", index < 100)
        routers.send_reports(second)
    assert routers.estimator.requests_per_s == pytest.approx(100, rel=0.05)


def test_new_service_scales_within_15_s_of_an_overload():
    config = build_config(2, load_time_s=360)
    estimator, forecaster = DemandEstimator(config), DemandForecaster(config)
    for second in range(1, 16):
        admitted_count = 100 if second % 8 in (1, 2) else 0
        report = DemandReport(
            "a", "r0", 1.0, min(100 * second, 200), 100, admitted_count, 100 - admitted_count, 0, [], []
        )
        estimator.record_report(report, second)
        estimator.update(second)
        forecast = forecaster.update_forecast(second, estimator.demand, estimator.early_stream_count)
    assert estimator.demand is None
    assert forecast.replicas == pytest.approx(8, rel=0.3)


@pytest.mark.parametrize("seed", range(3))
def test_ramp_up_to_initial_replicas_neither_launches_nor_retires(seed):
    forecaster, rng = DemandForecaster(build_config(100, load_time_s=360)), np.random.default_rng(seed)
    for second in range(40, 1200):
        stream_count = RATED_STREAMS * min(20 + 80 * second / 360, 100) * rng.normal(1, 0.02)
        assert 98 < forecaster.update_forecast(second, Demand(stream_count, 0, {})).replicas < 103


@pytest.mark.parametrize("morning_duration_s", [2, 8])
def test_short_probes_at_night_do_not_hide_the_mornings_refused_requests(morning_duration_s):
    """The morning offers twice the streams that are admitted."""
    estimator, admitted_counts = DemandEstimator(build_config()), []
    for second in range(315):
        is_night = second < 300
        admitted_counts.append(0 if is_night else 2)
        counts = [second % 4 == 0] * 2 + [0] if is_night else [4, 2, 2]
        open_count = sum(admitted_counts[-morning_duration_s:])
        estimator.record_report(DemandReport("a", "r0", 1.0, open_count, *counts, 0, [], []), second)
        estimator.update(second)
    assert 2.5 * morning_duration_s < estimator.demand.stream_count <= 4 * morning_duration_s


def test_controller_that_restarts_in_an_outage_keeps_the_duration_of_streams(start_world):
    world = start_world(build_config(), controller_count=1)
    world.routers["router"] = {"attempt_count": 275, "admitted_count": 275}
    world.run_for(200)
    world.routers["router"] = {
        "attempt_count": 275,
        "refused_count": 275,
        "admitted_count": 0,
        "open_stream_count": 0,
    }
    world.restart_controllers()
    for _ in range(200):
        world.run_for(1)
        assert not world.leader or world.leader.candidate.summary.needed_replicas < 6
