import itertools

import pytest
from msgspec.structs import replace

from spotmesh.store.member.decision import (
    Seed,
    Wait,
    find_missing_recovery_ids,
    get_loading_bytes,
    plan_start,
)
from spotmesh.store.member.messages import (
    TERMS_PER_GENERATION,
    ClusterMember,
    ClusterView,
    DatabaseReport,
    DiskReport,
    EtcdStatus,
    LogPosition,
    Report,
    get_first_term,
)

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


@pytest.mark.parametrize(("revision", "expected"), [(55, Seed("b", 2)), (500, Seed("b", 2, log_source="a"))])
def test_applied_index_beyond_every_log_counts_only_if_the_data_is_newer_too(revision, expected):
    def add_database(disk, index, revision):
        return replace(disk, database=DatabaseReport(replace(disk.position, index=index), revision, {}))

    sound = add_database(create_disk(1, 2, 100), 90, 50)
    damaged = replace(
        add_database(create_disk(1, 2, 4196), 4196, revision), log_position=sound.position, is_damaged=True
    )
    assert [plan for plan in plan_for_all([damaged, sound, sound]) if not isinstance(plan, Wait)] == [
        expected
    ]


def test_member_names_a_leader_that_has_left_the_configuration():
    status = EtcdStatus(ClusterView(1, 1, 1, ()), True, is_leader=False, is_learner=False, is_gated=False)
    reports = {"a": Report("a", EMPTY)} | {name: Report(name, member_id=1, status=status) for name in "bc"}
    assert "has left `members`, stop it" in plan_start("a", NAMES, reports).reason


def test_disk_without_recovery_ids_adopts_none_from_another_generation_or_from_two_recoveries():
    term = get_first_term(0, recovery_id=7)
    disk, recovered = (
        create_disk(10**6, term + 2, 20),
        replace(create_disk(10**6, term + 1, 9), recovery_ids=(7,)),
    )
    same_term_id = next(item for item in itertools.count(8) if get_first_term(0, item) == term)
    for disks, expected in (
        ([disk, recovered, recovered], (7,)),
        ([disk, recovered, replace(recovered, recovery_ids=(same_term_id,))], None),
        ([disk, replace(recovered, recovery_ids=(8,))], None),
        ([disk, replace(recovered, cluster_id=2)], None),
        (
            [
                create_disk(10**6 + 1, term + 2, 20),
                replace(create_disk(10**6 + 1, term + 1, 9), recovery_ids=(7,)),
            ],
            None,
        ),
    ):
        reports = {name: Report(name, item) for name, item in zip(NAMES, disks, strict=False)}
        assert find_missing_recovery_ids(disks[0], reports) == expected


@pytest.mark.xfail(
    reason="recovery-3: a member of ce442ee restarted the recovered store", strict=True, raises=AssertionError
)
def test_store_that_an_earlier_release_restarted_after_a_recovery_restarts_unattended():
    disks = [replace(create_disk(10**6, 1, 9), recovery_ids=(7,)), *[create_disk(10**6 + 1, 2, 20)] * 2]
    reports = {name: Report(name, disk) for name, disk in zip(NAMES, disks, strict=True)}
    assert find_missing_recovery_ids(disks[1], reports) or isinstance(plan_start("b", NAMES, reports), Seed)


def test_only_a_loading_voter_delays_the_restart_of_other_members():
    members = (ClusterMember(1, "a", False), ClusterMember(2, "b", False), ClusterMember(3, "c", True))
    view = ClusterView(cluster_id=1, term=1, applied_index=1, members=members)
    sizes = {"a": 0, "b": 10, "c": 20}
    reports = {
        item.name: Report("", member_id=item.member_id, loading_bytes=sizes[item.name]) for item in members
    }
    assert [get_loading_bytes(item.member_id, view, reports) for item in members] == [10, 10, 20]
