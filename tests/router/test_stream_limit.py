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


def test_one_scheduling_delay_sheds_nothing_but_a_lasting_backlog_stops_a_surge():
    shedder = LoadShedder()
    for tenant in range(1000):
        shedder.add_stream(tenant)
    for backlog_s in (0, 0, 0.5, 0, 0.5):
        shedder.update_pressure(0, 0, backlog_s)
        assert shedder.pressure == 0
        assert not shedder.is_worker_overloaded
    shedder.update_pressure(0, 0, 0.5)
    assert shedder.pressure == 1
    assert shedder.is_worker_overloaded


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
