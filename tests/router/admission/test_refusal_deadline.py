"""A request is refused within 200 ms or served, although far agents can reject it."""

import random

import pytest

from tests.support.simulated_data_plane import count_outcomes, simulate_data_plane


def list_late_refusals(attempts):
    return [each.duration_s for each in attempts if each.outcome != "complete" and each.duration_s > 0.2]


def test_sudden_flood_through_near_and_far_workers_is_refused_in_time(tmp_path):
    with simulate_data_plane(
        tmp_path, 3, longest_round_trip_s=0.23, rated_streams=20, tokens_per_s=1
    ) as plane:
        workers = [plane.add_worker([round_trip_s]) for round_trip_s in [0.002, 0.08, 0.23] * 3]
        attempts = plane.schedule_load(
            600, 5, lambda: plane.send_request(random.choice(workers), max_tokens=random.randint(1, 8))
        )
        plane.loop.run_for(20)
    assert count_outcomes(attempts)["complete"] >= 60
    assert not list_late_refusals(attempts)


def test_request_that_is_too_old_to_refuse_waits_for_a_free_stream(tmp_path):
    with simulate_data_plane(tmp_path, 1, longest_round_trip_s=0.23, rated_streams=4) as plane:
        near_worker, far_worker = plane.add_worker(), plane.add_worker([0.23])
        plane.send_request(near_worker, choice_count=6, max_tokens=60)
        attempt = plane.send_request(far_worker)
        plane.loop.run_for(3)
    assert attempt.outcome == "complete"
    assert attempt.ttft_s < plane.config.ttft_target_s


def test_far_request_is_refused_in_time_if_a_long_prompt_takes_the_last_queue_first(tmp_path):
    with simulate_data_plane(tmp_path, 1, longest_round_trip_s=0.23, prefill_tokens_per_s=1000) as plane:
        near_worker, far_worker = plane.add_worker(), plane.add_worker([0.23])
        attempts = [plane.send_request(far_worker), plane.send_request(near_worker, 5000)]
        plane.loop.run_for(10)
    assert count_outcomes(attempts) == {"complete": 2}
    assert attempts[0].ttft_s < plane.config.ttft_target_s


def test_overload_of_long_prompts_refuses_short_ones_in_time(tmp_path):
    with simulate_data_plane(tmp_path, 2, longest_round_trip_s=0.23, prefill_tokens_per_s=1000) as plane:
        near_worker, far_worker = plane.add_worker(), plane.add_worker([0.23])
        long_attempts = plane.schedule_load(1.5, 60, lambda: plane.send_request(near_worker, 2000))
        short_attempts = plane.schedule_load(10, 60, lambda: plane.send_request(far_worker))
        plane.loop.run_for(65)
    assert count_outcomes(long_attempts)["complete"] > 25 < count_outcomes(short_attempts)["complete"]
    assert not list_late_refusals(long_attempts + short_attempts)


@pytest.mark.parametrize("ending", ["cancel", "link_loss", "handover"])
def test_long_prompt_that_ends_before_its_start_leaves_the_replica_free(tmp_path, ending):
    with simulate_data_plane(tmp_path, 1, longest_round_trip_s=0.23, prefill_tokens_per_s=1000) as plane:
        worker, other_worker = plane.add_worker(), plane.add_worker()
        (replica,) = plane.replicas
        plane.send_request(worker, 5000)
        plane.loop.run_for(0.1)
        if ending == "link_loss":
            replica.sessions[0].close()
        elif ending == "cancel":
            next(iter(worker.streams))._handle_hang_up()
        else:
            replica.has_handed_over = True
            replica.cut_streams("handover")
        plane.loop.run_for(0.2)
        assert not replica.stream_count and not replica.engine._prefill.entries
        for each in [worker] * (ending == "cancel") + [other_worker] * (ending != "handover"):
            assert [(link.load.prefill_wait_s, link.load.stream_count) for link in each.links] == [(0, 0)]


@pytest.mark.xfail(reason="known-17", strict=True, raises=AssertionError)
def test_long_prompts_of_two_far_workers_for_one_idle_replica_are_served_or_refused_in_time(tmp_path):
    with simulate_data_plane(tmp_path, 1, longest_round_trip_s=0.23, prefill_tokens_per_s=1000) as plane:
        workers = [plane.add_worker([0.23]) for _ in range(2)]
        attempts = [plane.send_request(worker, 5000) for worker in workers]
        plane.loop.run_for(15)
    assert not list_late_refusals(attempts)


@pytest.mark.parametrize(
    "replica_count",
    [2, pytest.param(1, marks=pytest.mark.xfail(reason="known-18", strict=True, raises=AssertionError))],
)
def test_requests_do_not_wait_behind_a_wrongly_predicted_hit(tmp_path, replica_count):
    with simulate_data_plane(tmp_path, replica_count, prefill_tokens_per_s=1000) as plane:
        worker = plane.add_worker([0.002, 0.1], has_reuse=True)
        plane.send_requests(3, 5, lambda: plane.send_request(worker, 3000, prompt_cache_key="long"))
        for replica in plane.replicas:
            replica.engine._prefill._cache._blocks.clear()
        long_attempt = plane.send_request(worker, 3000, prompt_cache_key="long")
        attempts = plane.send_requests(20, 0.03, lambda: plane.send_request(worker))
        plane.loop.run_for(5)
    assert 3 < long_attempt.ttft_s < 3.5
    assert not list_late_refusals(attempts)
    assert max(each.ttft_s for each in attempts if each.outcome == "complete") < plane.config.ttft_target_s


def test_admitted_request_survives_its_replicas_death_while_all_queues_are_long(tmp_path):
    with simulate_data_plane(tmp_path, 2, prefill_tokens_per_s=1000) as plane:
        worker = plane.add_worker([0.002, 0.05])
        plane.send_request(worker, 4000)
        attempt = plane.send_request(worker, 500)
        plane.loop.run_for(0.3)
        plane.kill_replica(plane.replicas[1])
        plane.loop.run_for(10)
    assert attempt.outcome == "complete"
