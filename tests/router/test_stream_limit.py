import pytest

from spotmesh.router.shedding import LoadShedder
from spotmesh.router.stream_limit import MIN_STREAM_LIMIT, StreamLimit

UPDATES_PER_S = 10


def run_updates(limit, open_count, backlog_s, duration_s):
    """Offer open_count streams, and return the lowest limit."""
    values = []
    for _ in range(round(duration_s * UPDATES_PER_S)):
        limit.update_value(int(min(open_count, limit.value)), backlog_s)
        values.append(limit.value)
    return min(values)


def create_limit_after_steady_load(open_count):
    limit = StreamLimit()
    run_updates(limit, open_count, backlog_s=0.005, duration_s=60)
    return limit


def test_one_pause_sheds_nothing_but_a_lasting_backlog_stops_a_surge():
    shedder = LoadShedder()
    for tenant in range(1000):
        shedder.add_stream(tenant)
    for backlog_s in (0, 0, 0.5, 0.5, 0, 0.5, 0.5, 0):
        shedder.update_pressure(0, 0, backlog_s)
        assert shedder.pressure == 0
        assert not shedder.is_worker_overloaded
    for tenant in range(1000, 3000):
        shedder.add_stream(tenant)
    for _ in range(3):
        shedder.update_pressure(0, 0, 0.5)
    assert shedder.pressure == 1
    assert shedder.is_worker_overloaded


def test_streams_that_wait_for_the_ledger_do_not_count_toward_the_limit():
    shedder = LoadShedder()
    for tenant in range(4000):
        shedder.add_stream(tenant)
    shedder.stream_limit.value = 3650
    assert shedder.is_worker_overloaded
    shedder.committing_count = 1000
    shedder.update_pressure(0, 0, 0.01)
    assert not shedder.is_worker_overloaded
    assert shedder.pressure == 0


def test_three_slow_seconds_refuse_none_of_the_usual_load():
    limit = create_limit_after_steady_load(3000)
    assert run_updates(limit, 3000, backlog_s=0.4, duration_s=3) > 3000 * 1.05


def test_a_machine_that_stays_slow_sheds_its_usual_load_down_to_the_minimum():
    limit = create_limit_after_steady_load(3000)
    assert run_updates(limit, 3000, backlog_s=0.4, duration_s=10) < 2000
    assert MIN_STREAM_LIMIT <= run_updates(limit, 3000, backlog_s=0.4, duration_s=60) < MIN_STREAM_LIMIT + 1


def test_the_limit_returns_to_the_demand_once_the_backlog_is_gone():
    limit = create_limit_after_steady_load(3000)
    run_updates(limit, 3000, backlog_s=0.4, duration_s=10)
    run_updates(limit, 3000, backlog_s=0.005, duration_s=30)
    assert limit.value > 3000


def test_a_surge_is_admitted_after_an_earlier_stall():
    limit = create_limit_after_steady_load(3000)
    run_updates(limit, 3000, backlog_s=0.4, duration_s=1)
    run_updates(limit, 3000, backlog_s=0.03, duration_s=5)
    assert limit.value > 6000


def test_a_slow_second_just_after_the_load_has_risen_from_zero_refuses_nothing():
    limit = StreamLimit()
    for open_count in range(0, 3000, 30):
        limit.update_value(open_count, backlog_s=0.01)
    assert run_updates(limit, 3000, backlog_s=0.08, duration_s=1) > 3000


def test_a_worker_that_stays_slightly_behind_sheds_part_of_its_usual_load():
    limit = create_limit_after_steady_load(3000)
    assert run_updates(limit, 3000, backlog_s=0.08, duration_s=5) > 3000
    assert run_updates(limit, 3000, backlog_s=0.08, duration_s=10) < 3000


def run_worker_model(limit, offered_count, flush_interval_s, duration_s):
    """Return the final CPU share of a worker that 5,000 streams saturate."""
    for update_index in range(round(duration_s * UPDATES_PER_S)):
        open_count = int(min(offered_count, limit.value))
        if update_index % 2 == 0:
            limit.record_load(open_count / 5000, flush_interval_s, open_count, offered_count - open_count)
        limit.update_value(open_count, backlog_s=0.005 if open_count < 5000 else 0.08)
    return open_count / 5000


def create_limit_after_backlog(open_count):
    limit = StreamLimit()
    run_updates(limit, open_count, backlog_s=0.1, duration_s=0.3)
    assert limit.value < open_count
    return limit


def test_a_limit_below_the_capacity_rises_to_the_demand_within_2_s():
    limit = create_limit_after_backlog(2000)
    run_worker_model(limit, 3000, 0.136, duration_s=2)
    assert limit.value > 3000


@pytest.mark.parametrize(
    ("offered_count", "flush_interval_s", "cpu_share"),
    [(15_000, 0.136, 0.735), (15_000, 0, 1), (4700, 0.136, 0.94)],
)
def test_cpu_time_is_reserved_only_with_most_requests_refused_and_a_long_flush_interval(
    offered_count, flush_interval_s, cpu_share
):
    limit = create_limit_after_backlog(2000)
    assert run_worker_model(limit, offered_count, flush_interval_s, 30) == pytest.approx(cpu_share, rel=0.05)


def test_a_surge_lowers_the_limit_below_a_recent_load_that_leaves_no_reserve():
    limit = StreamLimit()
    run_updates(limit, 4000, backlog_s=0.005, duration_s=3)
    run_updates(limit, 4000, backlog_s=0.1, duration_s=0.3)
    assert run_worker_model(limit, 15_000, 0.136, duration_s=30) == pytest.approx(0.735, rel=0.05)


def test_retries_do_not_keep_the_limit_below_the_usual_load_after_a_slow_period():
    limit = create_limit_after_steady_load(3000)
    assert run_updates(limit, 3000, backlog_s=0.4, duration_s=10) < 2000
    for _ in range(20 * UPDATES_PER_S):
        open_count = int(min(3000, limit.value))
        refused_count = 3 * (3000 - open_count)
        # Three refusals cost half as much as one answer.
        limit.record_load(
            0.75 + (open_count + refused_count / 6 - 2500) / 5000, 0.17, open_count, refused_count
        )
        limit.update_value(open_count, backlog_s=0.01)
    assert limit.value > 3000


def test_the_limit_stops_falling_until_the_open_streams_have_followed_it():
    limit = create_limit_after_backlog(4000)
    limit.record_load(0.8, 0.17, admitted_count=0, refused_count=200)
    for _ in range(50):
        limit.update_value(4000, backlog_s=0.005)
    assert limit.value > 3700


@pytest.mark.parametrize(("cpu_share", "flush_interval_s"), [(0.8, 0.17), (0.95, 0)])
def test_a_rise_without_spare_cpu_time_does_not_count_as_sustained(cpu_share, flush_interval_s):
    limit = create_limit_after_steady_load(3000)
    limit.record_load(cpu_share, flush_interval_s, admitted_count=200, refused_count=0)
    run_updates(limit, 4500, backlog_s=0.01, duration_s=1)
    assert run_updates(limit, 4500, backlog_s=0.08, duration_s=1) < 4000
