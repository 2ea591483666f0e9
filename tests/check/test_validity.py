"""A run whose records are incomplete must not pass."""

import shutil

import pytest
from hypothesis import given
from hypothesis import strategies as st
from msgspec.structs import replace

from spotmesh.config.base import ConfigError
from spotmesh.sim.check import check_run
from spotmesh.sim.check.intervals import find_gaps
from spotmesh.sim.records import RunDirectory, RunEnd, write_json
from spotmesh.sim.records.history import RECORD
from tests.support.recorded_run import START_TIME, write_history


def assert_invalid(reason_part, *directories):
    report = check_run([directory.path for directory in directories], draws_timeline=False)
    assert not report.valid
    assert not report.passed
    assert any(reason_part in reason for reason in report.invalid_reasons), report.invalid_reasons


@pytest.mark.parametrize(
    ("name", "reason_part"),
    [
        ("end.json", "did not end"),
        ("faults.jsonl", "faults.jsonl"),
        ("status.jsonl", "status was not sampled"),
        ("store.jsonl", "store was never read"),
        ("processes.jsonl", "CPU time"),
        ("markets/west.jsonl", "audit log of west"),
        ("engines/east-0.1.bin", "east-0 has no engine log"),
        ("clients/0.bin", "generator 0 has 0 histories"),
        ("clients/0.json", "0.json"),
    ],
)
def test_missing_file_makes_the_run_invalid(run, name, reason_part):
    run.write()
    (run.directory.path / name).unlink()
    assert_invalid(reason_part, run.directory)


@pytest.mark.parametrize(
    ("name", "removed_bytes", "reason_part"),
    [
        ("clients/0.bin", 1, "the generator made 1"),
        ("clients/0.bin", RECORD.size, "the generator made 1"),
        ("engines/east-0.1.bin", 1, "truncated"),
        ("engines/east-0.1.bin", 50, "truncated"),
        ("markets/east.jsonl", 5, "east.jsonl, line"),
        ("status.jsonl", 5000, "status was not sampled"),
    ],
)
def test_truncated_file_makes_the_run_invalid(run, name, removed_bytes, reason_part):
    run.write()
    path = run.directory.path / name
    path.write_bytes(path.read_bytes()[:-removed_bytes])
    assert_invalid(reason_part, run.directory)


def test_late_generator_makes_the_run_invalid(run):
    run.add_attempt(send_s=0.021)
    run.write()
    assert_invalid("p99 lag", run.directory)


@pytest.mark.parametrize(
    ("progress", "reason_part"),
    [
        ({"is_finished": False}, "did not finish"),
        ({"local_error_count": 1}, "lacked"),
        ({"forwarded_count": 1}, "did not take"),
        ({"stalled_s": 21}, "overloaded"),
    ],
)
def test_failed_generator_makes_the_run_invalid(run, progress, reason_part):
    run.write()
    write_history(run.directory, 0, run.attempts, **progress)
    assert_invalid(reason_part, run.directory)


def test_run_stopped_early_is_invalid(run):
    run.write()
    write_json(run.directory.end_file, RunEnd(START_TIME + 100))
    assert_invalid("stopped at 100.0 s", run.directory)


def test_cluster_without_traffic_is_checked_until_it_stopped(run):
    run.metadata = replace(run.metadata, generator_hosts=[])
    run.write()
    write_json(run.directory.end_file, RunEnd(START_TIME + 100))
    report = check_run([run.directory.path])
    assert report.passed
    assert (report.duration_s, report.requests, report.bad_per_million) == (100, 0, None)


def write_two_hosts(run, second_request_key):
    run.metadata = replace(run.metadata, host="a", hosts=["a", "b"], generator_hosts=["a", "b"])
    run.write()
    second = RunDirectory(run.directory.path.with_name("second"))
    write_json(second.metadata_file, replace(run.metadata, host="b"))
    write_history(second, 1, [run.attempts[0]._replace(request_key=second_request_key)])
    second.logs_directory.mkdir()
    for name in "end.json", "faults.jsonl":
        shutil.copy(run.directory.path / name, second.path / name)
    for name in "markets/west.jsonl", "engines/west-0.1.bin":
        (second.path / name).parent.mkdir()
        shutil.move(run.directory.path / name, second.path / name)
    return second


def test_directories_of_several_hosts_are_merged(run):
    second = write_two_hosts(run, second_request_key=5)
    report = check_run([run.directory.path, second.path, run.directory.path], draws_timeline=False)
    assert report.passed
    assert (report.requests, report.min_ready_replicas) == (2, 6)
    assert_invalid("the run had ['a', 'b']", run.directory)


def test_id_in_two_histories_makes_the_run_invalid(run):
    second = write_two_hosts(run, second_request_key=run.attempts[0].request_key)
    assert_invalid("more than one history", run.directory, second)


def test_directories_of_different_runs_are_rejected(run):
    second = write_two_hosts(run, second_request_key=5)
    write_json(second.metadata_file, replace(run.metadata, start_time=START_TIME + 1))
    with pytest.raises(ConfigError, match="start_time"):
        check_run([run.directory.path, second.path])


def test_directory_without_a_run_is_rejected(tmp_path):
    with pytest.raises(ConfigError, match=r"run\.json: No such file"):
        check_run([tmp_path])


POINTS = st.integers(0, 20)


@given(st.lists(st.tuples(POINTS, POINTS)), POINTS, POINTS)
def test_gaps_are_exactly_the_uncovered_points(covered, start, end):
    gaps = find_gaps(covered, start, end)
    expected = set(range(start, end)).difference(*(range(*interval) for interval in covered))
    assert [point for gap in gaps for point in range(*gap)] == sorted(expected)
