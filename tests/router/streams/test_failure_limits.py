"""How many replicas one stream may lose, in simulated time."""

import pytest

from spotmesh.agent.streams.generation import ForwardedGeneration
from spotmesh.router.streams.failure_history import EngineFailure, FailureHistory
from tests.router.dispatch.test_slow_replica import set_speed
from tests.support.simulated_data_plane import simulate_data_plane


def get_serving_replica(plane):
    (stream,) = plane.workers[0].streams
    return next(each for each in plane.replicas if each.identity.slot_id == stream.slot_id)


@pytest.mark.parametrize("stall_count", [2, 3, 5])
def test_stream_survives_one_death_after_stalls_from_which_the_replicas_recovered(tmp_path, stall_count):
    with simulate_data_plane(tmp_path, 6, tokens_per_s=20) as plane:
        attempt = plane.send_request(plane.add_worker(), max_tokens=400)
        for _ in range(stall_count):
            plane.loop.run_for(2)
            replica = get_serving_replica(plane)
            plane.silence_replica(replica)
            plane.loop.run_for(1.6)
            plane.kill_replica(replica)
            plane.reconnect_replica(plane.workers[0], replica)
        plane.loop.run_for(2)
        plane.kill_replica(get_serving_replica(plane))
        plane.loop.run_for(30)
    assert attempt.outcome == "complete"


@pytest.mark.parametrize(("do_replicas_recover", "expected_count"), [(True, 7), (False, 4)])
def test_request_that_stalls_every_replica_reaches_only_a_few(tmp_path, do_replicas_recover, expected_count):
    with simulate_data_plane(tmp_path, 12, tokens_per_s=20) as plane:
        attempt, stalled_replicas = plane.send_request(plane.add_worker(), max_tokens=2000), []
        plane.loop.run_for(1)
        while attempt.outcome == "open":
            stalled_replicas.append(replica := get_serving_replica(plane))
            set_speed(replica, 0.0)
            while attempt.outcome == "open" and get_serving_replica(plane) is replica:
                plane.loop.run_for(0.1)
            set_speed(replica, float(do_replicas_recover))
            plane.loop.run_for(1)
    assert (attempt.outcome, len(stalled_replicas)) == ("replica_failed", expected_count)


def test_stream_survives_three_deaths_after_its_two_moves_off_slow_replicas(tmp_path):
    with simulate_data_plane(tmp_path, 8, tokens_per_s=20) as plane:
        worker = plane.add_worker()
        attempt = plane.send_request(worker, max_tokens=600)
        for _ in range(3):
            plane.loop.run_for(1)
            replica = get_serving_replica(plane)
            set_speed(replica, 0.25)
            plane.loop.run_for(3)
            set_speed(replica, 1.0)
        assert worker.counters.totals["resumes"] == 2
        for _ in range(3):
            plane.loop.run_for(2)
            plane.kill_replica(get_serving_replica(plane))
        plane.loop.run_for(60)
    assert attempt.outcome == "complete"


@pytest.mark.parametrize(
    "max_lost_count",
    [3, pytest.param(2, marks=pytest.mark.xfail(reason="known-47", raises=AssertionError, strict=True))],
)
def test_request_that_kills_every_machine_in_its_prefill_is_stopped(tmp_path, max_lost_count):
    with simulate_data_plane(tmp_path, 6, prefill_tokens_per_s=1000) as plane:
        attempt, lost_count = plane.send_request(plane.add_worker(), 1000), 0
        while attempt.outcome == "open":
            replica = get_serving_replica(plane)
            plane.loop.run_for(0.3)
            plane.kill_replica(replica)
            lost_count += 1
            plane.loop.run_for(0.1)
    assert attempt.outcome == "engine_failed" and lost_count <= max_lost_count


def test_whole_reply_is_not_blamed_for_two_unrelated_crashes():
    history = FailureHistory()
    for duration_s in (5, 4):
        failure = EngineFailure(duration_s, had_token=False, has_progress=False, withheld_token_count=0)
        assert not history.add_engine_failure(failure)


def crash_busy_engines(plane, uptimes_s):
    for uptime_s in uptimes_s:
        plane.loop.run_for(uptime_s)
        for replica in [each for each in plane.replicas if each.stream_count]:
            replica.cut_streams("engine_failure")
    plane.loop.run_for(60)


@pytest.mark.parametrize(("crash_count", "expected_outcome"), [(2, "complete"), (3, "engine_failed")])
def test_whole_reply_is_blamed_only_for_a_third_crash_after_its_prefill(
    tmp_path, monkeypatch, crash_count, expected_outcome
):
    monkeypatch.setattr(ForwardedGeneration, "record_tokens", lambda each, *_: each.expect_silence())
    with simulate_data_plane(tmp_path, 4, tokens_per_s=20) as plane:
        attempt = plane.send_request(plane.add_worker(), max_tokens=400, stream=False)
        crash_busy_engines(plane, [4] * crash_count)
    assert attempt.outcome == expected_outcome


@pytest.mark.parametrize("worker_count", [1, 3])
def test_withheld_output_beside_other_answers_is_not_blamed_for_two_crashes_at_the_same_token(
    tmp_path, monkeypatch, worker_count
):
    record_tokens = ForwardedGeneration.record_tokens

    def withhold_long_prompt(generation, count, source):
        is_withheld = generation.request.workload.prompt_token_count >= 500
        record_tokens(generation, count, None if is_withheld else source)

    with simulate_data_plane(tmp_path, 2, tokens_per_s=20) as plane:
        workers = [plane.add_worker() for _ in range(worker_count)]
        attempts = [plane.send_request(workers[0], 600, max_tokens=400)]
        attempts += [plane.send_request(workers[-1], 10, max_tokens=400) for _ in range(6)]
        plane.loop.run_for(1)
        with monkeypatch.context() as patch:
            patch.setattr(ForwardedGeneration, "record_tokens", withhold_long_prompt)
            for _ in range(2):
                plane.loop.run_for(4)
                max(plane.replicas, key=lambda each: each.capacity.memory.used_tokens).cut_streams(
                    "engine_failure"
                )
        plane.loop.run_for(60)
    assert {attempt.outcome for attempt in attempts} == {"complete"}


@pytest.mark.parametrize(("stream_count", "expected_outcome"), [(1, "engine_failed"), (3, "replica_failed")])
def test_streams_that_share_all_their_failures_are_not_blamed(tmp_path, stream_count, expected_outcome):
    with simulate_data_plane(tmp_path, 1, tokens_per_s=20) as plane:
        worker = plane.add_worker()
        attempts = [plane.send_request(worker, max_tokens=2000) for _ in range(stream_count)]
        crash_busy_engines(plane, [8] * 4)
    assert [attempt.outcome for attempt in attempts] == [expected_outcome] * stream_count


@pytest.mark.parametrize(
    ("needs_replay", "stall_s", "expected_count"), [(False, 4, 1), (True, 4, 0), (True, 60, 1)]
)
def test_stream_that_needs_a_replay_leaves_a_stalled_replica_only_at_its_timeout(
    tmp_path, needs_replay, stall_s, expected_count
):
    with simulate_data_plane(tmp_path, 2, tokens_per_s=20) as plane:
        worker = plane.add_worker()
        attempt = plane.send_request(worker, max_tokens=200)
        plane.loop.run_for(1)
        replica = get_serving_replica(plane)
        (generation,) = replica.sessions[0].generations.values()
        generation.seal(may_resume=True, needs_replay=needs_replay)
        set_speed(replica, 0.0)
        plane.loop.run_for(stall_s)
        set_speed(replica, 1.0)
        plane.loop.run_for(30)
    assert (attempt.outcome, worker.counters.totals["resumes"]) == ("complete", expected_count)
