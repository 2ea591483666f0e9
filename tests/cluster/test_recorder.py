from spotmesh.sim.cluster.faults import SELECTION_LEAD_S
from spotmesh.sim.cluster.recorder import list_slot_read_times_s
from tests.support.recorded_run import create_scenario


def list_read_times_s(role, at_s):
    event = {"at_s": at_s + SELECTION_LEAD_S, "type": "kill", "role": role, "count": 1, "for_s": 5}
    return list_slot_read_times_s(create_scenario(duration_s=200, events=[event]), now_s=-5)


def test_slots_are_read_only_before_an_event_that_selects_replicas():
    assert list_read_times_s("router", 100) == []
    assert list_read_times_s("replica", 100) == [40, 70, 90, 96, 98, 99]


def test_overdue_reads_become_one():
    assert list_read_times_s("replica", 0) == [-5, -4, -2, -1]
