"""Losses without a notice: one is a machine's failure, and several are a reclaim."""

import pytest

from spotmesh.policy.base import MarketEvent
from spotmesh.policy.loss_filter import LossFilter
from spotmesh.policy.topology import Topology
from spotmesh.sim.scenario import derive_fleet_config
from tests.support.policy import build_reclaim, build_regions, build_scenario, run_policy

TOPOLOGY = Topology(derive_fleet_config(build_scenario()))


def test_single_losses_without_a_notice_start_no_surge_and_no_move():
    events = [
        build_reclaim(at_s, [zone], fraction=0.05, for_s=1, notice_s=0)
        for at_s, zone in ((700, "gcp-east/a"), (705, "gcp-west/a"))
    ]
    scenario = build_scenario(200, duration_s=760, regions=build_regions(80), events=events)
    result, policy = run_policy(scenario)
    assert result.report.counts["preemptions"] == 2
    assert sum(launch.count for _, launch in policy.list_launches(after_s=700)) <= 4


@pytest.mark.parametrize(
    ("losses", "held_count", "expected_times"),
    [
        ([(0, False)], 10, []),
        ([(0, False), (500, False)], 10, []),
        ([(0, False), (5, False), (9, False)], 10, [0, 5, 9]),
        ([(0, False), (5, True)], 10, [0, 5]),
        ([(0, True), (5, False)], 10, [0, 5]),
        ([(0, False)], 2, [0]),
    ],
)
def test_each_loss_of_a_reclaim_passes_once(losses, held_count, expected_times):
    loss_filter, times = LossFilter(TOPOLOGY), []
    for time, has_notice in losses:
        event = MarketEvent(time, TOPOLOGY.offerings[0], "preempted", has_notice)
        times += [item.time for item in loss_filter.select_events([event], [held_count])]
    assert times == expected_times
