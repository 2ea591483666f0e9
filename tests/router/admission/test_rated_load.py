"""Clients that keep exactly the rated streams open are never refused. In simulated time."""

import random

import pytest

from tests.support.simulated_data_plane import count_outcomes, simulate_data_plane

CLIENT_DELAY_S = 0.004


@pytest.mark.parametrize("worker_count", [1, 3])
@pytest.mark.parametrize(("replica_count", "rated_streams"), [(1, 1), (2, 2), (3, 3), (2, 8)])
def test_closed_loop_at_the_rated_streams_is_not_refused(
    tmp_path, replica_count, rated_streams, worker_count
):
    """Each client sends its next request to any worker as soon as its answer has ended."""
    attempts = []

    def send_next_request(previous=None):
        attempt = previous
        if previous is None or previous.outcome != "open":
            attempt = plane.send_request(random.choice(workers), 100, max_tokens=random.randint(20, 40))
            attempts.append(attempt)
        plane.loop.call_later(CLIENT_DELAY_S, poll_attempt, attempt)

    def poll_attempt(attempt):
        plane.loop.call_later(CLIENT_DELAY_S * (attempt.outcome != "open"), send_next_request, attempt)

    with simulate_data_plane(tmp_path, replica_count, rated_streams=rated_streams, tokens_per_s=14) as plane:
        workers = [plane.add_worker() for _ in range(worker_count)]
        for index in range(replica_count * rated_streams):
            plane.loop.call_later(0.3 * index, send_next_request)
        plane.loop.run_for(25)
    outcomes = count_outcomes(attempts)
    assert outcomes["complete"] >= 8 * replica_count * rated_streams
    assert set(outcomes) <= {"complete", "open"}, outcomes
