"""One client's long prompts beside another client's requests, in simulated time."""

import itertools
import random

import pytest

from tests.support.simulated_data_plane import compute_refused_share, count_outcomes, simulate_data_plane


@pytest.mark.parametrize("has_reuse", [False, True])
@pytest.mark.parametrize("tier", ["flex", "default"])
def test_batches_of_long_prompts_leave_replicas_for_another_keys_short_ones(tmp_path, tier, has_reuse):
    with simulate_data_plane(tmp_path, 8, prefill_tokens_per_s=1000) as plane:
        workers = [plane.add_worker(has_reuse=has_reuse) for _ in range(4)]
        attempts = plane.schedule_load(
            10, 20, lambda: plane.send_request(random.choice(workers), api_key_id=1)
        )
        long_attempts = []
        for _ in range(4):
            long_attempts += [plane.send_request(worker, 4000, service_tier=tier) for worker in workers * 4]
            plane.loop.run_for(5)
    assert count_outcomes(long_attempts)["complete"] >= 8
    assert compute_refused_share(attempts) == 0


@pytest.mark.parametrize("has_reuse", [False, True])
@pytest.mark.parametrize("replica_count", [1, 2, 20])
def test_idle_fleet_takes_a_long_flex_prompt(tmp_path, replica_count, has_reuse):
    with simulate_data_plane(tmp_path, replica_count, prefill_tokens_per_s=1000) as plane:
        attempt = plane.send_request(plane.add_worker(has_reuse=has_reuse), 4000, service_tier="flex")
        plane.loop.run_for(5)
    assert attempt.outcome == "complete"


@pytest.mark.xfail(reason="loads-1: the only replica is not kept free", raises=AssertionError, strict=True)
def test_long_flex_prompt_on_the_only_replica_causes_no_standard_refusal(tmp_path):
    with simulate_data_plane(tmp_path, 1, prefill_tokens_per_s=1000) as plane:
        worker = plane.add_worker()
        plane.send_request(worker, 4000, service_tier="flex")
        plane.loop.run_for(0.5)
        assert compute_refused_share([plane.send_request(worker)]) == 0


@pytest.mark.parametrize(("light_token_count", "longest_round_trip_s"), [(50, 0.0), (700, 0.0), (700, 0.23)])
def test_light_key_is_served_in_a_prefill_shortage(tmp_path, light_token_count, longest_round_trip_s):
    with simulate_data_plane(
        tmp_path, 6, longest_round_trip_s=longest_round_trip_s, prefill_tokens_per_s=1000
    ) as plane:
        workers = itertools.cycle([plane.add_worker() for _ in range(2)])
        plane.schedule_load(45, 40, lambda: plane.send_request(next(workers), 200))
        plane.loop.run_for(10)
        attempts = plane.send_requests(30, 1, lambda: plane.send_request(next(workers), light_token_count, 1))
    assert compute_refused_share(attempts) < 0.2


@pytest.mark.parametrize(
    ("shared_token_count", "earlier_count"),
    [
        (1, 1),
        (1200, 2),
        pytest.param(1200, 1, marks=pytest.mark.xfail(reason="loads-8", raises=AssertionError, strict=True)),
    ],
)
def test_cached_system_prompt_of_single_turns_causes_no_refusal(tmp_path, shared_token_count, earlier_count):
    """After one earlier request, the agent has never seen its engine hit the cache."""

    def send_cached_request():
        system_message = {"role": "system", "content": "word" * shared_token_count}
        messages = [system_message, {"role": "user", "content": str(random.random())}]
        return plane.send_request(worker, messages=messages)

    with simulate_data_plane(tmp_path, 1, prefill_tokens_per_s=1000) as plane:
        worker = plane.add_worker()
        for _ in range(earlier_count):
            plane.send_requests(1, 2, send_cached_request)
            plane.send_requests(20, 1, lambda: plane.send_request(worker, 400))
        attempts = plane.send_requests(10, 0.01, send_cached_request)
        plane.loop.run_for(2)
    assert count_outcomes(attempts) == {"complete": 10}


def test_long_follow_ups_of_flex_conversations_leave_replicas_for_standard_requests(tmp_path):
    with simulate_data_plane(tmp_path, 4, prefill_tokens_per_s=1000) as plane:
        worker = plane.add_worker(has_reuse=True)
        for token_count in (10, 4000):
            for key in map(str, range(16)):
                plane.send_request(worker, token_count, service_tier="flex", prompt_cache_key=key)
            plane.loop.run_for(1)
        assert compute_refused_share([plane.send_request(worker, api_key_id=1)]) == 0


def test_flex_requests_with_a_cached_long_prefix_use_every_idle_replica(tmp_path):
    def send_request(**fields):
        contents = ["word" * 800, str(random.random())]
        messages = [{"role": "system", "content": contents[0]}, {"role": "user", "content": contents[1]}]
        return plane.send_request(worker, messages=messages, **fields)

    with simulate_data_plane(tmp_path, 4, prefill_tokens_per_s=1000, tokens_per_s=1) as plane:
        worker = plane.add_worker(has_reuse=True)
        plane.send_requests(16, 1, send_request)
        plane.send_requests(40, 0.5, lambda: send_request(service_tier="flex", max_tokens=60))
        assert all(replica.stream_count for replica in plane.replicas)


@pytest.mark.parametrize("flex_requests_per_s", [0.1, 60])
def test_flex_prompts_below_the_queue_target_cause_no_standard_refusal(tmp_path, flex_requests_per_s):
    with simulate_data_plane(tmp_path, 4, prefill_tokens_per_s=1000) as plane:
        worker = plane.add_worker()
        plane.schedule_load(
            flex_requests_per_s, 40, lambda: plane.send_request(worker, 450, service_tier="flex")
        )
        attempts = plane.send_requests(40, 1, lambda: plane.send_request(worker, 800, api_key_id=1))
    assert compute_refused_share(attempts) == 0


@pytest.mark.parametrize(
    "replica_count",
    [8, 9],
)
def test_idle_fleet_takes_a_medium_flex_prompt_beside_many_workers(tmp_path, replica_count):
    with simulate_data_plane(tmp_path, replica_count, prefill_tokens_per_s=1000) as plane:
        workers = [plane.add_worker() for _ in range(6)]
        plane.loop.run_for(3)
        attempt = plane.send_request(workers[0], 450, service_tier="flex")
        plane.loop.run_for(2)
    assert attempt.outcome == "complete"


@pytest.mark.parametrize("token_count", [400, 4000])
@pytest.mark.parametrize("replica_count", [1, 5, 40])
def test_idle_fleet_takes_the_long_flex_prompts_of_a_far_worker(tmp_path, replica_count, token_count):
    with simulate_data_plane(
        tmp_path, replica_count, longest_round_trip_s=0.23, prefill_tokens_per_s=1000
    ) as plane:
        worker = plane.add_worker([0.23])
        plane.add_worker()
        attempts = plane.send_requests(
            5, 5, lambda: plane.send_request(worker, token_count, service_tier="flex")
        )
    assert count_outcomes(attempts) == {"complete": 5}
