"""Slow workers and agents must not add prefill work, or make every request late. In simulated time."""

import random
import time

import pytest

from spotmesh.sim.traffic.requests import create_request_id
from tests.support.simulated_data_plane import compute_refused_share, count_outcomes, simulate_data_plane


def get_replica_index(attempt):
    return int(attempt.stream.link.slot_id.removeprefix("slot-"))


def test_wait_in_the_worker_counts_against_the_ttft_target(tmp_path):
    read_wait_s = 0.6
    with simulate_data_plane(tmp_path, 2, prefill_tokens_per_s=1000) as plane:
        worker = plane.add_worker()
        worker.admission.poller.get_wait_s = lambda now: read_wait_s
        plane.send_requests(50, 0.1, lambda: plane.send_request(worker))
        attempts = plane.schedule_load(15, 10, lambda: plane.send_request(worker, 200))
        plane.loop.run_for(12)
    ttfts_s = [read_wait_s + each.ttft_s for each in attempts if each.outcome == "complete"]
    assert len(ttfts_s) > 0.9 * 2 * 10 * 5
    assert max(ttfts_s) < plane.config.ttft_target_s


def test_requests_that_one_stall_made_too_old_to_refuse_are_served(tmp_path):
    with simulate_data_plane(tmp_path, 4, prefill_tokens_per_s=1000) as plane:
        worker = plane.add_worker(has_reuse=True)
        worker.admission.poller.get_wait_s = lambda now: 0.6
        attempts = [plane.send_request(worker, 300, prompt_cache_key=str(index)) for index in range(12)]
        plane.loop.run_for(2)
    assert count_outcomes(attempts) == {"complete": 12}


@pytest.mark.parametrize("has_spare_prefill", [False, True])
@pytest.mark.parametrize("delay", ["silence", "long_queue"])
def test_turn_leaves_a_delayed_replica_only_for_spare_prefill(tmp_path, delay, has_spare_prefill):
    with simulate_data_plane(tmp_path, 2, prefill_tokens_per_s=1000) as plane:
        worker = plane.add_worker(has_reuse=True)
        holder_index = get_replica_index(plane.send_request(worker, 200, prompt_cache_key="turn"))
        plane.loop.run_for(1)
        if delay == "silence":
            plane.silence_replica(plane.replicas[holder_index])
        else:
            plane.send_request(worker, 4000, prompt_cache_key="turn")
        plane.loop.run_for(1)
        if not has_spare_prefill:
            assert get_replica_index(plane.send_request(worker, 500)) != holder_index
        turn = plane.send_request(worker, 200, prompt_cache_key="turn")
        new_conversation = plane.send_request(worker, 50, prompt_cache_key="new")
        plane.loop.run_for(2)
    assert new_conversation.outcome == "complete"
    assert compute_refused_share([turn]) == (not has_spare_prefill)


def test_turn_leaves_a_replica_that_stays_silent(tmp_path):
    with simulate_data_plane(tmp_path, 2, prefill_tokens_per_s=1000) as plane:
        worker = plane.add_worker(has_reuse=True)
        holder_index = get_replica_index(plane.send_request(worker, 200, prompt_cache_key="turn"))
        plane.loop.run_for(1)
        plane.silence_replica(plane.replicas[holder_index])
        plane.loop.run_for(5)
        plane.send_request(worker, 500)
        turn = plane.send_request(worker, 200, prompt_cache_key="turn")
        plane.loop.run_for(2)
    assert turn.outcome == "complete"


def test_rejection_that_a_slow_link_delayed_is_refused_at_once(tmp_path):
    """Waiting for room would only add to the queues, since the refusal is late in any case."""
    with simulate_data_plane(tmp_path, 1, prefill_tokens_per_s=1000) as plane:
        worker, slow_worker = plane.add_worker(), plane.add_worker([0.3])
        slow_worker.balancer.links[0].round_trip_s = slow_worker.balancer.links[0].load._round_trip_s = 0.002
        for _ in range(60):
            slow_worker.admission.slowness.record_delay(0.3)
            plane.loop.run_for(0.1)
        plane.send_request(worker, 3000)
        attempt = plane.send_request(slow_worker)
        plane.loop.run_for(2)
    assert attempt.outcome == "over_capacity"
    assert attempt.duration_s < 0.35


@pytest.mark.parametrize(
    ("id_age_s", "is_overdue"), [(0.1, False), (2.0, True), (3600.0, False), (-5.0, False)]
)
def test_late_retry_from_another_worker_gets_only_spare_prefill(tmp_path, id_age_s, is_overdue):
    def send_retry():
        request_id = create_request_id(time.time() - id_age_s, random.getrandbits(62))
        return plane.send_request(worker, 100, request_id=request_id)

    with (
        pytest.MonkeyPatch.context() as patcher,
        simulate_data_plane(tmp_path, 1, prefill_tokens_per_s=1000) as plane,
    ):
        patcher.setattr(time, "time", lambda: 1.8e9 + plane.loop.time())
        worker = plane.add_worker()
        idle_attempt = send_retry()
        plane.loop.run_for(1)
        plane.send_request(worker, 500)
        attempt = send_retry()
        plane.loop.run_for(2)
    assert idle_attempt.outcome == "complete"
    assert compute_refused_share([attempt]) == is_overdue


def test_engine_stays_busy_while_its_agent_waits_for_a_cpu(tmp_path):
    with simulate_data_plane(tmp_path, 1, prefill_tokens_per_s=1000) as plane:
        worker, (replica,) = plane.add_worker(), plane.replicas
        start_queued_streams = replica.start_queued_streams
        # The agent gives its engine work only four times a second.
        replica.start_queued_streams = lambda: plane.loop.call_later(
            0.25 - plane.loop.time() % 0.25, start_queued_streams
        )
        attempts = plane.schedule_load(40, 10, lambda: plane.send_request(worker, 50))
        plane.loop.run_for(12)
    assert count_outcomes(attempts)["complete"] > 0.9 * 10 * 20


def test_late_retries_of_a_heavy_client_leave_the_streams_to_first_attempts(tmp_path):
    """A retry is late in any case, so each one that is served costs a request that would be good."""

    def send_request(user, is_retry):
        request_id = create_request_id(time.time() - 2 * is_retry, random.getrandbits(62))
        return plane.send_request(worker, user=user, request_id=request_id, max_tokens=random.randint(5, 25))

    with (
        pytest.MonkeyPatch.context() as patcher,
        simulate_data_plane(tmp_path, 4, rated_streams=20, tokens_per_s=5) as plane,
    ):
        patcher.setattr(time, "time", lambda: 1.8e9 + plane.loop.time())
        worker = plane.add_worker()
        # A new link assumes an overload, and allows no burst that would show one.
        plane.loop.run_for(90)
        plane.schedule_load(4, 30, lambda: send_request("light", is_retry=False))
        first_attempts = plane.schedule_load(28, 30, lambda: send_request("heavy", is_retry=False))
        retries = plane.schedule_load(28, 30, lambda: send_request("heavy", is_retry=True))
        plane.loop.run_for(36)
    later_retries = retries[len(retries) // 3 :]
    assert count_outcomes(later_retries)["complete"] < 0.1 * count_outcomes(first_attempts)["complete"]
