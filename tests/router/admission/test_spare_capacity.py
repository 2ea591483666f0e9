"""No estimate or reservation refuses a request that an idle replica could serve in time."""

import itertools
import random

import pytest

from tests.support.simulated_data_plane import compute_refused_share, count_outcomes, simulate_data_plane


@pytest.mark.parametrize("has_reuse", [False, True])
@pytest.mark.parametrize("notice_s", [28, 55])
def test_replicas_under_notice_serve_while_the_others_are_full(tmp_path, notice_s, has_reuse):
    with simulate_data_plane(tmp_path, 4, rated_streams=20, tokens_per_s=20) as plane:
        for replica in plane.replicas[2:]:
            replica.handover_at = plane.loop.time() + notice_s
        worker = plane.add_worker(has_reuse=has_reuse)
        attempts = plane.send_requests(76, 0.08, lambda: plane.send_request(worker, max_tokens=160))
        plane.loop.run_for(10)
    assert count_outcomes(attempts) == {"complete": 76}


@pytest.mark.parametrize("has_reuse", [False, True])
@pytest.mark.parametrize("long_prompt_count", [6, 7])
@pytest.mark.parametrize("prompt_token_count", [10, 2000])
def test_long_prompts_on_most_replicas_leave_the_idle_ones_usable(
    tmp_path, long_prompt_count, prompt_token_count, has_reuse
):
    with simulate_data_plane(tmp_path, 8, rated_streams=64, prefill_tokens_per_s=4000) as plane:
        worker = plane.add_worker(has_reuse=has_reuse)
        attempts = plane.send_requests(long_prompt_count, 0.3, lambda: plane.send_request(worker, 60_000))
        attempts += plane.send_requests(15, 0.8, lambda: plane.send_request(worker, prompt_token_count))
        plane.loop.run_for(5)
    assert count_outcomes(attempts) == {"complete": long_prompt_count + 15}


@pytest.mark.parametrize("round_trip_s", [0.14, 0.23])
@pytest.mark.parametrize("worker_count", [2, 8])
def test_long_prompts_reach_far_idle_replicas(tmp_path, round_trip_s, worker_count):
    with simulate_data_plane(
        tmp_path, 8, longest_round_trip_s=round_trip_s, rated_streams=8, prefill_tokens_per_s=20_000
    ) as plane:
        workers = [plane.add_worker([0.002, round_trip_s]) for _ in range(worker_count)]
        attempts = plane.send_requests(100, 0.2, lambda: plane.send_request(workers[0], 8000))
        plane.loop.run_for(3)
    assert count_outcomes(attempts) == {"complete": 100}


@pytest.mark.parametrize("has_reuse", [False, True])
@pytest.mark.parametrize(("round_trip_s", "burst_size"), [(0.002, 16), (0.14, 4), (0.23, 4)])
def test_burst_is_served_beside_idle_workers(tmp_path, round_trip_s, burst_size, has_reuse):
    with simulate_data_plane(tmp_path, 4, longest_round_trip_s=round_trip_s, rated_streams=4) as plane:
        for _ in range(5):
            plane.add_worker()
        worker, attempts = plane.add_worker([round_trip_s], has_reuse=has_reuse), []
        for _ in range(3):
            attempts += plane.send_requests(burst_size, 0, lambda: plane.send_request(worker, max_tokens=50))
            plane.loop.run_for(3)
    assert count_outcomes(attempts) == {"complete": 3 * burst_size}


def test_far_worker_fills_partly_used_replicas(tmp_path):
    with simulate_data_plane(
        tmp_path, 4, longest_round_trip_s=0.23, rated_streams=4, tokens_per_s=1
    ) as plane:
        for _ in range(5):
            plane.add_worker()
        worker = plane.add_worker([0.23])
        attempts = plane.send_requests(16, 0.5, lambda: plane.send_request(worker, max_tokens=20))
        plane.loop.run_for(25)
    assert count_outcomes(attempts) == {"complete": 16}


def test_flex_streams_of_a_dead_replica_continue_on_a_mostly_idle_fleet(tmp_path):
    with simulate_data_plane(
        tmp_path, 4, rated_streams=40, tokens_per_s=2, prefill_tokens_per_s=20_000
    ) as plane:
        worker = plane.add_worker()
        attempts = plane.send_requests(
            40, 0.2, lambda: plane.send_request(worker, 2000, max_tokens=30, service_tier="flex")
        )
        plane.kill_replica(plane.replicas[0])
        plane.loop.run_for(20)
    assert count_outcomes(attempts) == {"complete": 40}


def test_burst_of_a_sole_tenant_gets_every_rated_stream(tmp_path):
    with simulate_data_plane(tmp_path, 8, rated_streams=10) as plane:
        worker = plane.add_worker()
        attempts = plane.send_requests(80, 0, lambda: plane.send_request(worker, max_tokens=50))
        plane.loop.run_for(3)
    assert count_outcomes(attempts) == {"complete": 80}


def test_conversations_keep_their_caches_on_a_fleet_that_a_loss_has_filled(tmp_path):
    with simulate_data_plane(tmp_path, 8, tokens_per_s=2.5, prefill_tokens_per_s=2000) as plane:
        worker, keys = plane.add_worker(has_reuse=True), itertools.cycle(map(str, range(200)))

        def send_turn():
            return plane.send_request(
                worker, 1500, prompt_cache_key=next(keys), max_tokens=random.randint(10, 32)
            )

        attempts = plane.schedule_load(14, 90, send_turn)
        for replica in plane.replicas[:2]:
            plane.loop.call_later(40, plane.kill_replica, replica)
        plane.loop.run_for(100)
    served = [each for each in attempts[len(attempts) * 3 // 4 :] if each.outcome == "complete"]
    assert len(served) > 0.9 * len(attempts) / 4
    # A miss takes 0.75 s.
    assert sum(each.ttft_s > 0.75 for each in served) < 0.15 * len(served)


def test_loss_of_replicas_refuses_no_more_cached_conversations_than_short_prompts(tmp_path):
    def measure_refused_share(prompt_token_count):
        (directory := tmp_path / str(prompt_token_count)).mkdir()
        with simulate_data_plane(directory, 8, tokens_per_s=5, prefill_tokens_per_s=2000) as plane:
            worker = plane.add_worker(has_reuse=True)

            def send_turn():
                fields = {
                    "prompt_cache_key": str(random.randrange(300)),
                    "max_tokens": random.randint(10, 32),
                }
                return plane.send_request(worker, prompt_token_count, **fields)

            attempts = plane.schedule_load(29, 120, send_turn)
            for replica in plane.replicas[:2]:
                plane.loop.call_later(60, plane.kill_replica, replica)
            plane.loop.run_for(120)
        return compute_refused_share(attempts[len(attempts) * 3 // 4 :])

    assert measure_refused_share(1000) < 1.5 * measure_refused_share(10)


def test_far_burst_is_served_beside_many_idle_workers(tmp_path):
    with simulate_data_plane(tmp_path, 4, longest_round_trip_s=0.15, rated_streams=40) as plane:
        worker = plane.add_worker([0.15])
        for _ in range(10):
            plane.add_worker()
        plane.loop.run_for(3)
        attempts = plane.send_requests(12, 0, lambda: plane.send_request(worker))
        plane.loop.run_for(3)
    assert count_outcomes(attempts) == {"complete": 12}


def test_stream_near_its_token_limit_does_not_return_to_a_replica_that_has_handed_over(tmp_path):
    with simulate_data_plane(tmp_path, 1, tokens_per_s=5) as plane:
        worker, (replica,) = plane.add_worker(), plane.replicas
        plane.send_request(worker, max_tokens=20)
        plane.loop.run_for(1)
        replica.handover_at = plane.loop.time()
        plane.loop.run_for(0.5)
        (stream,) = worker.streams
        # Long tokens make the estimate from the transcript's size exceed max_tokens.
        stream.transcript.extend(bytes(1000))
        stream.is_resume = True
        assert worker.balancer.choose_for_resume(stream) is None


@pytest.mark.parametrize("round_trip_s", [0.002, 0.08, 0.23])
def test_stream_that_agents_under_notice_reject_goes_to_a_lasting_replica(tmp_path, round_trip_s):
    with simulate_data_plane(tmp_path, 6, longest_round_trip_s=0.23, tokens_per_s=5) as plane:
        for replica in plane.replicas[:4]:
            replica.handover_at = plane.loop.time() + 120
            replica.has_time_for = lambda request: request.workload.kind == "committed"
        worker = plane.add_worker([round_trip_s])
        attempts = plane.send_requests(20, 0.3, lambda: plane.send_request(worker, max_tokens=50))
        plane.loop.run_for(15)
    assert count_outcomes(attempts) == {"complete": 20}
    assert sum(replica.start_counts["new"] for replica in plane.replicas[4:]) == 20


@pytest.mark.parametrize(
    "prompt_token_count",
    [10, pytest.param(2000, marks=pytest.mark.xfail(reason="runs-1", raises=AssertionError, strict=True))],
)
def test_no_turn_is_refused_just_after_a_loss_that_leaves_enough_streams(tmp_path, prompt_token_count):
    with simulate_data_plane(tmp_path, 8, tokens_per_s=5, prefill_tokens_per_s=2000) as plane:
        worker, keys = plane.add_worker(has_reuse=True), itertools.cycle(map(str, range(200)))

        def send_turn():
            return plane.send_request(worker, prompt_token_count, prompt_cache_key=next(keys), max_tokens=10)

        plane.send_requests(200, 0.15, send_turn)
        plane.send_requests(400, 1 / 30, send_turn)
        earlier_attempts = plane.send_requests(200, 1 / 30, send_turn)
        for replica in plane.replicas[:2]:
            plane.kill_replica(replica)
        attempts = plane.send_requests(400, 1 / 30, send_turn)
    if compute_refused_share(earlier_attempts):
        pytest.fail("turns were refused before the loss")
    assert compute_refused_share(attempts) == 0


@pytest.mark.parametrize(
    "fields",
    [
        {},
        pytest.param(
            {"logprobs": True}, marks=pytest.mark.xfail(reason="apis-4", raises=AssertionError, strict=True)
        ),
    ],
)
def test_idle_fleet_under_notice_admits_a_stream_with_a_large_token_limit(tmp_path, fields):
    """Most such answers are short. With logprobs, one that did outlast the notice could not continue."""
    with simulate_data_plane(tmp_path, 2, tokens_per_s=10) as plane:
        for replica in plane.replicas:
            replica.handover_at = plane.loop.time() + 120
        attempt = plane.send_request(plane.add_worker(), max_tokens=32_000, **fields)
        plane.loop.run_for(1)
        assert attempt.outcome == "open" and attempt.ttft_s is not None
