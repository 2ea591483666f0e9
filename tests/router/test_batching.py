import pytest

from spotmesh.router.batching import BatchingController

TOKEN_INTERVAL_S = 0.034


def settle_interval(controller, unbatched_cpu_share):
    """Return the intervals of the last 50 samples, for a load whose cost falls with the interval."""
    intervals_s = [0.0]
    for _ in range(200):
        cpu_share = min(1.0, unbatched_cpu_share * TOKEN_INTERVAL_S / max(intervals_s[-1], TOKEN_INTERVAL_S))
        intervals_s.append(controller.update_interval_s(cpu_share, 0))
    return {round(interval_s / TOKEN_INTERVAL_S) for interval_s in intervals_s[-50:]}


@pytest.mark.parametrize(("load", "tokens_per_send"), [(0.5, 0), (1.0, 2), (2.8, 4), (3.6, 5)])
def test_interval_settles_where_the_load_fits_and_returns_to_zero(load, tokens_per_send):
    controller = BatchingController(0.17)
    assert settle_interval(controller, load) == {tokens_per_send}
    assert settle_interval(controller, 0.1) == {0}


def test_single_stall_does_not_start_batching():
    controller = BatchingController(0.17)
    assert [controller.update_interval_s(0.1, backlog_s) for backlog_s in (0, 0.5, 0)] == [0, 0, 0]


def test_last_step_waits_for_one_second_of_saturation_and_ends_at_a_moderate_load():
    controller = BatchingController(0.17)
    for _ in range(20):
        controller.update_interval_s(0.7, 0)
    intervals_s = [controller.update_interval_s(0.95, 0.1) for _ in range(5)]
    assert intervals_s == pytest.approx([0.136] * 4 + [0.17])
    assert [controller.update_interval_s(0.6, 0) for _ in range(20)][-1] == pytest.approx(0.136)


def test_waiting_for_a_cpu_selects_every_step_but_the_last():
    controller = BatchingController(0.17)
    intervals_s = [controller.update_interval_s(0.4, 0, wait_share=0.5) for _ in range(50)]
    assert max(intervals_s) == intervals_s[-1] == pytest.approx(0.136)
