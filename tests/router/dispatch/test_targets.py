"""A stream fails only if no replica could finish it. In simulated time."""

import pytest

from spotmesh.protocol.replicas import OVERFLOW_REVISION
from tests.support.simulated_data_plane import count_outcomes, simulate_data_plane


def give_notice(plane, replica, remaining_s):
    def hand_over_streams():
        replica.has_handed_over = True
        replica.cut_streams("handover")

    replica.handover_at = plane.loop.time() + remaining_s
    plane.loop.call_later(remaining_s, hand_over_streams)
    plane.loop.run_for(0.3)


def break_replica(plane, replica, fault):
    if fault == "kill":
        plane.kill_replica(replica)
    elif fault == "silence":
        plane.silence_replica(replica)
    elif fault == "notice":
        give_notice(plane, replica, 1)
    else:
        replica.engine.set_speed(0.0)
        replica.meter.speed = 0.0


def start_answers(plane, worker, is_streaming, token_count=200):
    """Their token limit is far above their length, as that of most clients is."""
    attempts = plane.send_requests(
        8, 0.01, lambda: plane.send_request(worker, max_tokens=token_count, stream=is_streaming)
    )
    for attempt in attempts:
        attempt.stream.request.max_tokens = 4096
    plane.loop.run_for(2)
    return attempts


@pytest.mark.parametrize("is_streaming", [True, False])
@pytest.mark.parametrize("fault", ["kill", "silence", "notice", "hang"])
def test_answer_continues_on_a_replica_under_notice(tmp_path, fault, is_streaming):
    with simulate_data_plane(tmp_path, 2, tokens_per_s=20) as plane:
        attempts = start_answers(plane, plane.add_worker(), is_streaming)
        assert all(replica.stream_count for replica in plane.replicas)
        give_notice(plane, plane.replicas[1], 20)
        break_replica(plane, plane.replicas[0], fault)
        plane.loop.run_for(30)
    assert count_outcomes(attempts) == {"complete": 8}


def test_replica_under_notice_bridges_the_time_until_a_successor_is_ready(tmp_path):
    with simulate_data_plane(tmp_path, 2, tokens_per_s=20) as plane:
        attempts = start_answers(plane, worker := plane.add_worker(), True, 600)
        give_notice(plane, plane.replicas[1], 10)
        plane.kill_replica(plane.replicas[0])
        plane.loop.run_for(14)
        plane.add_replicas(1)
        plane.reconnect_replica(worker, plane.replicas[2])
        plane.loop.run_for(30)
    assert count_outcomes(attempts) == {"complete": 8}


@pytest.mark.parametrize("fault", ["kill", "silence", "notice", "hang"])
@pytest.mark.parametrize(("old_count", "is_streaming"), [(2, True), (2, False), (1, False)])
def test_answer_survives_a_fault_of_a_draining_replica(tmp_path, fault, old_count, is_streaming):
    """It continues on another draining replica. Without one, a reply starts again on the new revision."""
    with simulate_data_plane(tmp_path, old_count, tokens_per_s=20) as plane:
        attempts = start_answers(plane, worker := plane.add_worker(), is_streaming)
        for replica in plane.replicas:
            replica.is_draining = True
        plane.add_replicas(1, revision="2")
        plane.reconnect_replica(worker, plane.replicas[-1])
        plane.loop.run_for(0.5)
        break_replica(plane, plane.replicas[0], fault)
        plane.loop.run_for(30)
    assert count_outcomes(attempts) == {"complete": 8}
    assert {attempt.stream.revision for attempt in attempts} == {"1" if old_count == 2 else "2"}


def test_short_pause_does_not_restart_a_reply_on_another_revision(tmp_path):
    with simulate_data_plane(tmp_path, 1, tokens_per_s=20) as plane:
        attempts = start_answers(plane, worker := plane.add_worker(), False)
        plane.add_replicas(1, revision="2")
        plane.reconnect_replica(worker, plane.replicas[-1])
        break_replica(plane, replica := plane.replicas[0], "hang")
        plane.loop.run_for(2)
        replica.engine.set_speed(1.0)
        replica.meter.speed = 1.0
        plane.loop.run_for(30)
    assert {(attempt.outcome, attempt.stream.revision) for attempt in attempts} == {("complete", "1")}


def test_stream_whose_revision_has_no_link_asks_for_one(tmp_path):
    with simulate_data_plane(tmp_path, 1, tokens_per_s=20) as plane:
        attempts = start_answers(plane, worker := plane.add_worker(), True)
        plane.add_replicas(1, revision="2")
        plane.reconnect_replica(worker, plane.replicas[1])
        plane.kill_replica(plane.replicas[0])
        assert worker.resumer.targets.missing_revisions == {("1", 0)}
        plane.add_replicas(1)
        plane.reconnect_replica(worker, plane.replicas[2])
        # As for every link outside the subset.
        plane._links[plane.replicas[2]][1].is_retiring = True
        plane.loop.run_for(30)
    assert count_outcomes(attempts) == {"complete": 8}


def test_second_admission_keeps_the_affinity_key(tmp_path):
    with simulate_data_plane(tmp_path, 1) as plane:
        worker = plane.add_worker(has_reuse=True)
        stream = plane.send_request(worker, max_tokens=100).stream
        affinity_key, stream.needs_admission = stream.request.affinity_key, True
        assert affinity_key and worker.resumer._find_resume_error(stream) is None
        assert stream.request.affinity_key == affinity_key
        plane.loop.run_for(5)
    assert not worker.balancer.keys._stream_counts


@pytest.mark.parametrize(("prompt_token_count", "is_idle"), [(10, True), (2000, False)])
def test_resumes_exceed_the_budget_only_into_idle_prefill_time(tmp_path, prompt_token_count, is_idle):
    options = {"tokens_per_s": 10, "rated_streams": 1000, "prefill_tokens_per_s": 20_000}
    with simulate_data_plane(tmp_path, 1, **options) as plane:
        worker = plane.add_worker()
        attempts = plane.send_requests(
            400,
            0.001 if is_idle else 0.11,
            lambda: plane.send_request(worker, prompt_token_count, max_tokens=100 + 400 * (not is_idle)),
        )
        plane.add_replicas(1)
        plane.reconnect_replica(worker, plane.replicas[1])
        plane.loop.run_for(0.5)
        # An earlier wave has used it up.
        worker.resumer._budget = 0
        plane.kill_replica(plane.replicas[0])
        plane.loop.run_for(1.5)
        started_count = plane.replicas[1].start_counts["resumed"]
        plane.loop.run_for(15 * is_idle)
    assert started_count == 400 if is_idle else started_count <= 1.5 * (20 + 10) + 1
    assert count_outcomes(attempts) == {"complete": 400} or not is_idle


def test_search_for_a_target_leaves_an_overflow_answer_under_its_own_revision(tmp_path):
    with simulate_data_plane(tmp_path, 2, tokens_per_s=20) as plane:
        stream = start_answers(plane, worker := plane.add_worker(), True)[0].stream
        stream.link.update_transcripts()
        stream.revision = OVERFLOW_REVISION
        stream.record_cut(stream.link, was_accepted=True)
        assert worker.resumer.targets.choose_target(stream).link.revision == "1"
        assert stream.revision == OVERFLOW_REVISION
