"""Agents that stall and then recover, as on a host that is short of CPU time. In simulated time."""

import pytest
from msgspec.structs import replace

from tests.support.simulated_data_plane import count_outcomes, simulate_data_plane


def hold_messages(plane, link, method_name, duration_s):
    """Hold the messages of one direction for duration_s, and then deliver them in order."""
    deliver_message, held_messages = getattr(link, method_name), []

    def release_messages():
        setattr(link, method_name, deliver_message)
        for message in held_messages:
            deliver_message(message)

    setattr(link, method_name, held_messages.append)
    plane.loop.call_later(duration_s, release_messages)


def send_to_stalled_full_replica(plane, stall_s):
    """Another worker fills the replica's prefill queue before its agent reads the request and rejects it."""
    worker, other_worker = plane.add_worker(), plane.add_worker()
    hold_messages(plane, *worker.links, "send", stall_s)
    attempt = plane.send_request(worker)
    plane.loop.run_for(stall_s - 0.2)
    plane.send_request(other_worker, 3000)
    return worker, attempt


def test_request_that_is_rejected_after_its_response_head_completes(tmp_path):
    with simulate_data_plane(tmp_path, 1, prefill_tokens_per_s=1000) as plane:
        worker, attempt = send_to_stalled_full_replica(plane, 3.5)
        assert attempt.stream.has_head
        plane.loop.run_for(10)
    assert worker.counters.totals["rejections"] == 1
    assert attempt.outcome == "complete"


def test_request_that_is_rejected_before_its_response_head_is_refused(tmp_path):
    with simulate_data_plane(tmp_path, 1, prefill_tokens_per_s=1000) as plane:
        _, attempt = send_to_stalled_full_replica(plane, 2)
        plane.loop.run_for(10)
    assert attempt.outcome == "over_capacity"
    assert not attempt.stream.has_head


def test_responses_with_a_head_wait_for_free_streams_and_new_requests_are_refused(tmp_path):
    with simulate_data_plane(tmp_path, 1, rated_streams=4, tokens_per_s=10) as plane:
        worker, other_worker = plane.add_worker(), plane.add_worker()
        (replica,) = plane.replicas
        hold_messages(plane, *worker.links, "send", 3.5)
        attempts = [plane.send_request(worker) for _ in range(3)]
        plane.send_request(other_worker, choice_count=replica.bounds.max_streams, max_tokens=60)
        plane.loop.run_for(4.5)
        assert replica.stream_count == replica.bounds.max_streams
        assert count_outcomes(attempts) == {"open": 3}
        assert plane.send_request(worker).outcome == "over_capacity"
        plane.loop.run_for(10)
    assert count_outcomes(attempts) == {"complete": 3}


def silence_link(plane, link, duration_s):
    """Return shortly after the link has recovered."""
    hold_messages(plane, link, "handle_message", duration_s)
    plane.loop.run_for(duration_s + 0.5)


def test_new_requests_avoid_a_replica_until_its_stall_is_forgotten(tmp_path):
    with simulate_data_plane(tmp_path, 3) as plane:
        worker = plane.add_worker([0.002, 0.05])
        near_link = plane.send_request(worker).stream.link
        silence_link(plane, near_link, 1.5)
        assert plane.send_request(worker).stream.link is not near_link
        plane.loop.run_for(40)
        assert plane.send_request(worker).stream.link is near_link


@pytest.mark.parametrize(
    ("others", "is_moved"), [("idle", True), ("stalling", False), ("prefilling", False), ("full", False)]
)
def test_turn_leaves_a_replica_that_has_stalled_only_for_spare_capacity(tmp_path, others, is_moved):
    with simulate_data_plane(tmp_path, 2, prefill_tokens_per_s=1000) as plane:
        worker = plane.add_worker(has_reuse=True)
        holder = plane.send_request(worker, 200, prompt_cache_key="turn").stream.link
        (other_link,) = worker.links - {holder}
        plane.loop.run_for(1)
        if others == "stalling":
            hold_messages(plane, other_link, "handle_message", 1.5)
        silence_link(plane, holder, 1.5)
        if others == "prefilling":
            plane.send_request(worker, 200)
        elif others == "full":
            plane.send_request(worker, choice_count=17)
        turn = plane.send_request(worker, 200, prompt_cache_key="turn")
        assert turn.stream.link is (other_link if is_moved else holder)
        plane.loop.run_for(2)
    assert turn.outcome == "complete"


@pytest.mark.parametrize(
    ("interval_s", "silence_s", "is_moved"), [(1, 3, False), (1, 5.5, True), (30, 1.5, True)]
)
def test_stream_stays_through_a_silence_soon_after_another(tmp_path, interval_s, silence_s, is_moved):
    with simulate_data_plane(tmp_path, 2, tokens_per_s=10) as plane:
        worker = plane.add_worker()
        attempt = plane.send_request(worker, max_tokens=400)
        link = attempt.stream.link
        plane.loop.run_for(1)
        silence_link(plane, link, 0.9)
        plane.loop.run_for(interval_s)
        assert attempt.stream.link is link
        silence_link(plane, link, silence_s)
        plane.loop.run_for(45)
    assert attempt.outcome == "complete"
    assert worker.counters.totals["resumes"] == is_moved


def test_expected_recovery_does_not_hold_a_stream_past_the_stall_timeout(tmp_path):
    with simulate_data_plane(tmp_path, 2, tokens_per_s=10) as plane:
        plane.config = replace(plane.config, limits=replace(plane.config.limits, stall_timeout_s=1))
        worker = plane.add_worker()
        attempt = plane.send_request(worker, max_tokens=100)
        link = attempt.stream.link
        plane.loop.run_for(1)
        silence_link(plane, link, 0.9)
        silence_link(plane, link, 3)
        plane.loop.run_for(15)
    assert attempt.outcome == "complete"
    assert worker.counters.totals["resumes"] == 1
