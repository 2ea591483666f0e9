"""The order in which an agent gives prompts to its engine."""

import math
import random

import pytest

from spotmesh.agent.admission.deadline_queue import RESUME_SHARE, DeadlineQueue
from spotmesh.protocol.bounds import BATCH_S
from tests.support.simulated_data_plane import count_outcomes, simulate_data_plane


@pytest.mark.parametrize("seed", range(30))
def test_every_prompt_ends_by_the_deadline_of_its_placement(seed):
    rng, queue, prompts, free_at = random.Random(seed), DeadlineQueue(), {}, 0.0
    for _ in range(300):
        action = rng.random()
        if action < 0.55:
            prefill_s, delay_s = rng.choice([0.001, 0.1, 2]) * rng.random(), rng.choice([0.2, 1, 5, math.inf])
            placement = queue.place_prompt(prefill_s, free_at + delay_s, free_at)
            prompts[key := object()] = prefill_s, placement.deadline
            queue.add_prompt(key, prefill_s, placement.deadline)
        elif action < 0.6 and prompts:
            del prompts[key := rng.choice(list(prompts))]
            queue.remove_prompt(key)
        elif prompts:
            prefill_s, deadline = prompts.pop(queue.take_prompt(free_at))
            free_at += prefill_s
            assert free_at <= deadline + 1e-9
    assert len(queue) == len(prompts)


@pytest.mark.parametrize(("long_deadline", "expected_order"), [(1.0, "slw"), (0.52, "lsw")])
def test_short_prompt_goes_first_while_the_long_one_has_slack_and_warming_goes_last(
    long_deadline, expected_order
):
    queue = DeadlineQueue()
    for key, prefill_s, deadline in (("w", 0.01, math.inf), ("l", 0.5, long_deadline), ("s", 0.05, 1.2)):
        queue.add_prompt(key, prefill_s, deadline)
    assert "".join(queue.take_prompt(0.0) for _ in range(3)) == expected_order


def test_short_request_passes_queued_prompts_and_the_engine_never_idles(tmp_path):
    with simulate_data_plane(tmp_path, 1, prefill_tokens_per_s=1000) as plane:
        worker = plane.add_worker(has_reuse=True)
        attempts = [plane.send_request(worker, 150) for _ in range(6)]
        short_attempt = plane.send_request(worker)
        plane.loop.run_for(2)
    assert short_attempt.ttft_s < 0.15 + BATCH_S
    assert max(attempt.ttft_s for attempt in attempts) == pytest.approx(0.91 + 0.02, abs=0.01)


def test_resumes_finish_while_new_requests_would_take_all_prefill_time(tmp_path):
    with simulate_data_plane(
        tmp_path, 2, rated_streams=40, tokens_per_s=5, prefill_tokens_per_s=1000
    ) as plane:
        worker = plane.add_worker(has_reuse=True)
        attempts = plane.send_requests(20, 0.2, lambda: plane.send_request(worker, 300, max_tokens=50))
        new_attempts = plane.schedule_load(30, 60, lambda: plane.send_request(worker, 100))
        plane.loop.run_for(2)
        plane.kill_replica(plane.replicas[0])
        plane.loop.run_for(10 + 10 * 0.35 / RESUME_SHARE)
    assert count_outcomes(attempts) == {"complete": 20}
    assert count_outcomes(new_attempts)["complete"] > 300
