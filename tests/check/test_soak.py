"""The soak's check rejects growth, early trimming and missing evidence."""

import pytest

from benchmarks.soak.check import GROWTH_LIMITS, MIN_CONFIRMED_IDS, check_resources, check_trimming
from benchmarks.soak.records import COMPLETED_AGAIN, IdHistory, Replay, Sample

RETAINED = Replay(29.0, 29.1, "request_completed")


def create_samples(role, measure, get_value, duration_s=1800, instance="other/2"):
    return [Sample(time_s, role, measure, instance, get_value(time_s)) for time_s in range(0, duration_s, 5)]


FLAT_SAMPLES = [
    sample
    for role, limits in GROWTH_LIMITS.items()
    for measure in limits
    for sample in create_samples(role, measure, lambda _: 100, instance="flat/1")
]


@pytest.mark.parametrize(
    ("role", "measure", "get_value", "failure_count"),
    [
        ("router worker", "memory MB", lambda time_s: 20 + min(time_s, 400) / 10, 0),
        ("router worker", "memory MB", lambda time_s: 20 + 0.3 * time_s / 60, 1),
        ("ledger", "memory MB", lambda time_s: 60 + 2.01 * time_s / 900, 1),
        ("ledger", "memory MB", lambda time_s: 60 + 2.01 * (time_s > 1000), 1),
        ("controller", "descriptors", lambda time_s: 60 + time_s // 30, 1),
        ("ledger", "indexed IDs", lambda time_s: 200 * time_s, 1),
        ("ledger_store", "log files MB", lambda time_s: 64 + time_s / 100, 0),
        ("ledger_store", "log files MB", lambda _: 320, 1),
    ],
)
def test_one_growing_process_fails_but_a_warm_up_does_not(role, measure, get_value, failure_count):
    failures = list(check_resources(FLAT_SAMPLES + create_samples(role, measure, get_value)))
    assert len(failures) == failure_count


def test_role_without_a_long_lived_process_fails():
    samples = [sample for sample in FLAT_SAMPLES if sample.role != "replica" or sample.time_s < 300]
    assert len(list(check_resources(samples))) == len(GROWTH_LIMITS["replica"])


@pytest.mark.parametrize(
    ("is_uuid7", "last_replay", "expected_failure"),
    [
        (False, Replay(31.0, 31.1, COMPLETED_AGAIN), None),
        (False, Replay(29.5, 29.9, COMPLETED_AGAIN), "trimmed at an age of 29.9 s"),
        (True, Replay(29.5, 29.9, "request_id_expired"), "trimmed at an age of 29.9 s"),
        (True, Replay(35.0, 35.1, COMPLETED_AGAIN), "completed twice"),
        (False, Replay(119.0, 119.1, "request_completed"), "not trimmed"),
    ],
)
def test_id_must_be_trimmed_but_only_after_the_retention(is_uuid7, last_replay, expected_failure):
    histories = [
        IdHistory("a", True, [RETAINED, Replay(35.0, 35.1, "request_id_expired")])
    ] * MIN_CONFIRMED_IDS
    failures = list(check_trimming([*histories, IdHistory("b", is_uuid7, [last_replay])]))
    assert [expected_failure in failure for failure in failures] == ([True] if expected_failure else [])


def test_too_few_confirmed_ids_fail():
    (failure,) = check_trimming([IdHistory("a", False, [RETAINED, Replay(35.0, 35.1, COMPLETED_AGAIN)])])
    assert "only 1 IDs" in failure
