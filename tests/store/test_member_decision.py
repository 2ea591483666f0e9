import pytest
from msgspec.structs import replace

from spotmesh.store.member.decision import Seed, Wait, plan_start
from spotmesh.store.member.messages import TERMS_PER_GENERATION, DiskReport, LogPosition, Report

NAMES = ["a", "b", "c"]
EMPTY = DiskReport(0)
DAMAGED = DiskReport(1, is_damaged=True)


def create_disk(generation, term, index, cluster_id=1):
    return DiskReport(generation, cluster_id, LogPosition(generation * TERMS_PER_GENERATION + term, index))


def plan_for_all(disks):
    reports = {name: Report(name, disk) for name, disk in zip(NAMES, disks, strict=False)}
    return [plan_start(name, NAMES, reports) for name in reports]


@pytest.mark.parametrize(
    ("disks", "expected"),
    [
        ([EMPTY, EMPTY, EMPTY], Seed("a", 1)),
        ([create_disk(1, 2, 9), create_disk(1, 2, 10), EMPTY], Seed("b", 2)),
        ([create_disk(1, 2, 99), create_disk(1, 3, 10), DAMAGED], Seed("b", 2)),
        ([create_disk(1, 50, 99), create_disk(1, 50, 99), create_disk(2, 0, 10)], Seed("c", 3)),
        (
            [create_disk(1, 2, 10), replace(create_disk(1, 2, 9), etcd_series="3.4"), create_disk(1, 2, 10)],
            Seed("b", 2, log_source="a"),
        ),
        # A crash during the first start: the others promised a generation but never joined.
        (
            [DiskReport(4, is_original=True), create_disk(1, 1, 5), DiskReport(1, is_original=True)],
            Seed("b", 5),
        ),
    ],
)
def test_only_the_most_advanced_member_seeds(disks, expected):
    assert [plan for plan in plan_for_all(disks) if not isinstance(plan, Wait)] == [expected]


@pytest.mark.parametrize(
    ("disks", "reason"),
    [
        ([create_disk(1, 2, 9), create_disk(1, 2, 9)], "c did not report"),
        ([create_disk(1, 2, 9), EMPTY, DAMAGED], "b, c are empty or damaged"),
        # Replaced disks that have promised a generation, but never received the log.
        ([create_disk(1, 2, 9), DiskReport(2), DiskReport(2)], "b, c are empty or damaged"),
        ([EMPTY, EMPTY, DAMAGED], "a, b, c are empty or damaged"),
        (
            [create_disk(1, 2, 9), create_disk(1, 2, 9), create_disk(7, 2, 9, cluster_id=2)],
            "different clusters",
        ),
    ],
)
def test_members_fail_closed(disks, reason):
    for plan in plan_for_all(disks):
        assert plan.may_need_operator
        assert reason in plan.reason


@pytest.mark.xfail(reason="recovery-3: members of ce442ee do not store recovery IDs", strict=True)
def test_store_that_was_recovered_during_the_upgrade_restarts_unattended():
    disks = [replace(create_disk(10**6, 1, 9), recovery_ids=(7,)), *[create_disk(10**6, 2, 20)] * 2]
    assert any(isinstance(plan, Seed) for plan in plan_for_all(disks))
