"""Agents that stall and then recover, as on a host that is short of CPU time. In simulated time."""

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
