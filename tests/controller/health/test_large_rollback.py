"""The work of one planning pass, counted in replicas visited."""

import pytest

from spotmesh.controller.health.retirement_gate import RetirementGate
from tests.support.control_plane.world import build_config

REPLICA_COUNT = 120


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="review-7: one fleet scan per cancelled load")
def test_rollback_scans_the_fleet_a_constant_number_of_times_per_pass(start_world, monkeypatch):
    world = start_world(build_config(REPLICA_COUNT))
    world.change_settings(revision="2")
    world.run_for(5)
    visit_counts = []
    select_retirements, sum_units = RetirementGate.select_retirements, RetirementGate._sum_units

    def record_pass(gate, *arguments):
        visit_counts.append(0)
        return select_retirements(gate, *arguments)

    def count_visits(gate, replicas):
        replicas = list(replicas)
        visit_counts[-1] += len(replicas)
        return sum_units(gate, replicas)

    monkeypatch.setattr(RetirementGate, "select_retirements", record_pass)
    monkeypatch.setattr(RetirementGate, "_sum_units", count_visits)
    world.change_settings(revision="1")
    world.run_for(3)
    assert max(visit_counts) <= 10 * REPLICA_COUNT
