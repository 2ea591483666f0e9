"""Long contexts fill the engines' KV memory before their streams, in simulated time."""

import random

import pytest

from spotmesh.sim.engine import SleepingEngine
from tests.support.simulated_data_plane import compute_refused_share, count_outcomes, simulate_data_plane


def assert_served_or_refused_in_time(attempts):
    for attempt in attempts:
        assert attempt.ttft_s < 1.5 if attempt.outcome == "complete" else attempt.duration_s < 0.2


@pytest.mark.parametrize("has_reuse", [False, True])
@pytest.mark.parametrize("declared_share", [None, 0.5, 1, 3], ids="declares {}".format)
def test_full_memory_refuses_at_once_and_stays_in_use(tmp_path, monkeypatch, declared_share, has_reuse):
    """The declared size may be absent, or differ from the routers' estimates of tokens."""

    class Engine:
        def __init__(self, engine):
            self.fetch_kv_share = engine.fetch_kv_share
            self.kv_capacity_tokens = declared_share and int(declared_share * engine.kv_capacity_tokens)
            self._engine = engine

        def __getattr__(self, name):
            return getattr(self._engine, name)

    monkeypatch.setattr(
        "tests.support.simulated_data_plane.SleepingEngine",
        lambda *arguments, **options: Engine(SleepingEngine(*arguments, **options)),
    )
    with simulate_data_plane(tmp_path, 0, rated_streams=100, tokens_per_s=5) as plane:
        plane.add_replicas(3, kv_tokens=40_000)
        workers = [plane.add_worker(has_reuse=has_reuse) for _ in range(3)]

        def send_request():
            lengths = random.randint(200, 3800), random.randint(10, 40)
            return plane.send_request(random.choice(workers), lengths[0], max_tokens=lengths[1])

        attempts = plane.schedule_load(20, 30, send_request)
        plane.loop.run_for(29)
        assert sum(replica.engine.kv_used_tokens for replica in plane.replicas) > 0.85 * 120_000
        plane.loop.run_for(15)
    assert 0.2 < compute_refused_share(attempts) < 0.5
    assert_served_or_refused_in_time(attempts)


def test_replicas_with_free_memory_take_what_a_full_one_cannot(tmp_path):
    with simulate_data_plane(tmp_path, 0, tokens_per_s=5) as plane:
        plane.add_replicas(1, kv_tokens=5000)
        plane.add_replicas(1, kv_tokens=50_000)
        worker = plane.add_worker([0.002, 0.08])
        attempts = plane.send_requests(20, 0.1, lambda: plane.send_request(worker, 2000, max_tokens=50))
        plane.loop.run_for(12)
    assert count_outcomes(attempts) == {"complete": 20}
    assert_served_or_refused_in_time(attempts)


def test_streams_of_a_lost_replica_wait_for_memory_ahead_of_new_requests_and_finish(tmp_path):
    with simulate_data_plane(tmp_path, 0, tokens_per_s=5) as plane:
        plane.add_replicas(2, kv_tokens=10_000)
        worker, other_worker = plane.add_worker(), plane.add_worker()
        attempts = plane.send_requests(6, 0.3, lambda: plane.send_request(worker, 3000, max_tokens=100))
        plane.kill_replica(plane.replicas[0])
        later_attempts = plane.schedule_load(
            5, 50, lambda: plane.send_request(other_worker, 500, max_tokens=30)
        )
        for _ in range(60):
            plane.loop.run_for(1)
            assert not plane.replicas[1].engine.waiting_count
    assert count_outcomes(attempts) == {"complete": 6}
    assert max(attempt.duration_s for attempt in attempts) < 41
    assert_served_or_refused_in_time(later_attempts)


def test_flex_streams_give_their_memory_to_standard_ones(tmp_path):
    with simulate_data_plane(tmp_path, 0, tokens_per_s=5) as plane:
        plane.add_replicas(1, kv_tokens=10_000)
        worker = plane.add_worker()

        def send_request(tier):
            return plane.send_request(worker, 2000, max_tokens=100, service_tier=tier)

        flex_attempts = plane.send_requests(6, 0.5, lambda: send_request("flex"))
        attempts = plane.send_requests(3, 0.5, lambda: send_request("default"))
        plane.loop.run_for(25)
    assert count_outcomes(flex_attempts) == {"over_capacity": 2, "flex_evicted": 3, "complete": 1}
    assert count_outcomes(attempts) == {"complete": 3}
    assert_served_or_refused_in_time(attempts)
