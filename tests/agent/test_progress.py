import pytest

from spotmesh.agent.progress import ProgressMeter
from spotmesh.config.service import ReplicaConfig

RATED = ReplicaConfig(
    load_time_s=1, rated_streams=10, tokens_per_s=32, first_token_s=0.2, prefill_tokens_per_s=1000
)


def measure_speed(stream_count, tokens_per_s, *, has_first_token=True):
    meter = ProgressMeter(RATED, 0)
    for key in range(stream_count):
        meter.record_start(key, 1, True, 0)
        if has_first_token:
            meter.record_first_token(key, 0)
    for tick in range(1, 9):
        meter.token_count += int(stream_count * tokens_per_s / 8)
        meter.update_speed(stream_count, tick / 8)
    return meter.speed


def test_speed_is_the_token_rate_over_the_rated_one():
    assert measure_speed(5, 32) == pytest.approx(1)
    assert measure_speed(5, 8) == pytest.approx(0.25)


def test_busy_engine_that_shares_its_rate_is_healthy():
    assert measure_speed(20, 16) == pytest.approx(1)


def test_engine_that_hangs_before_the_first_token_has_speed_zero():
    assert measure_speed(1, 0, has_first_token=False) == 0


def test_long_prefill_and_unmetered_answers_are_not_a_hang():
    meter = ProgressMeter(RATED, 0)
    meter.record_start("long prompt", 5000, True, 0)
    meter.record_start("tool call", 1, False, 0)
    for tick in range(1, 40):
        meter.update_speed(2, tick / 8)
    assert meter.speed == 1


def test_prefill_wait_follows_the_observed_backlog_when_the_engine_is_slower_than_rated():
    meter = ProgressMeter(RATED, 0)
    for key in range(5):
        meter.record_start(key, 500, True, 0)
    assert meter.get_prefill_wait_s(1) == pytest.approx(1.8)
    assert meter.get_prefill_wait_s(60) == pytest.approx(1.8)
    for key in range(5):
        meter.record_first_token(key, 60)
    assert meter.get_prefill_wait_s(60) == 0
