"""A wave in nearly all regions, in simulated time, with the launcher's limit on concurrent calls."""

import pytest

from benchmarks.wave_placement import simulate_wave


@pytest.mark.parametrize("region_count", [34, 36])
def test_successors_of_a_wide_wave_do_not_queue_in_the_few_zones_without_a_drop(region_count):
    notice_count, launches, relaunch_s = simulate_wave(2000, region_count, seed=0)
    assert max(launches.values()) < 0.1 * notice_count
    assert launches.total() < 1.2 * notice_count
    assert relaunch_s < 4


def test_successors_reach_the_selling_zones_when_the_dropping_ones_refuse():
    notice_count, launches, relaunch_s = simulate_wave(2000, 34, seed=0, has_stockout=True)
    assert (
        sum(count for offering, count in launches.items() if offering.region in ("r34", "r35"))
        >= notice_count
    )
    assert relaunch_s < 10
