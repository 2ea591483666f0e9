"""The floor's reserve for the loss of a cloud, when max_replicas is below twice the floor."""

import pytest

from tests.support.policy import build_reclaim, build_scenario, run_policy

FLOOR = 4


@pytest.mark.parametrize(
    "max_replicas",
    [
        2 * FLOOR,
        pytest.param(
            6,
            marks=pytest.mark.xfail(
                reason="replays-2: one cloud's spot takes the slots", raises=AssertionError, strict=True
            ),
        ),
    ],
)
def test_reserve_returns_after_a_short_spot_stockout(max_replicas):
    events = [build_reclaim(30, [cloud], for_s=20, notice_s=0) for cloud in ("gcp", "azure")]
    scenario = build_scenario(1, duration_s=600, floor=FLOOR, max_replicas=max_replicas, events=events)
    _, policy = run_policy(scenario)
    counts = policy.count_final_replicas(lambda offering: offering.region.partition("-")[0])
    assert sum(counts.values()) - max(counts.values()) >= FLOOR, counts
