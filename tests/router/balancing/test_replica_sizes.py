"""Routers use each replica by the rated figures that its agent reports, in simulated time."""

import msgspec
import pytest

from spotmesh.agent.session import WorkerSession
from tests.support.simulated_data_plane import count_outcomes, simulate_data_plane


@pytest.mark.parametrize("has_reuse", [False, True])
def test_burst_fills_replicas_of_every_size_to_their_own_rated_streams(tmp_path, has_reuse):
    with simulate_data_plane(tmp_path, 1, rated_streams=50, tokens_per_s=5) as plane:
        plane.add_replicas(1, rated_streams=25)
        plane.add_replicas(1, rated_streams=100)
        worker = plane.add_worker(has_reuse=has_reuse)
        plane.send_requests(250, 0.01, lambda: plane.send_request(worker, max_tokens=100))
        for replica, rated_streams in zip(plane.replicas, [50, 25, 100], strict=True):
            assert rated_streams <= replica.stream_count <= 1.06 * rated_streams
        assert not any(replica.start_counts["rejected"] for replica in plane.replicas)


def test_moderate_load_is_divided_in_proportion_to_size(tmp_path):
    with simulate_data_plane(tmp_path, 1, rated_streams=50, tokens_per_s=5) as plane:
        plane.add_replicas(1, rated_streams=200)
        worker = plane.add_worker()
        plane.send_requests(150, 0.01, lambda: plane.send_request(worker, max_tokens=100))
        assert [replica.stream_count for replica in plane.replicas] == pytest.approx([30, 120], abs=2)


@pytest.mark.parametrize(("tokens_per_s", "expected_outcome"), [(100, "complete"), (10, "over_capacity")])
def test_time_left_in_a_notice_is_judged_at_the_replicas_own_speed(tmp_path, tokens_per_s, expected_outcome):
    with simulate_data_plane(tmp_path, 0, tokens_per_s=50) as plane:
        plane.add_replicas(1, tokens_per_s=tokens_per_s)
        plane.replicas[0].handover_at = plane.loop.time() + 8
        attempt = plane.send_request(plane.add_worker(), max_tokens=400)
        plane.loop.run_for(6)
    assert attempt.outcome == expected_outcome


def test_agent_that_reports_no_figures_has_the_configured_ones(tmp_path, monkeypatch):
    build_status = WorkerSession._build_status
    monkeypatch.setattr(
        WorkerSession,
        "_build_status",
        lambda session: msgspec.structs.replace(build_status(session), rated_streams=0, tokens_per_s=0.0),
    )
    with simulate_data_plane(tmp_path, 2, rated_streams=50, tokens_per_s=5) as plane:
        worker = plane.add_worker()
        attempts = plane.send_requests(120, 0.01, lambda: plane.send_request(worker, max_tokens=100))
    assert 100 <= count_outcomes(attempts)["open"] <= 106


def add_fast_replica(plane):
    figures = {"prefill_tokens_per_s": 4 * plane.config.replica.prefill_tokens_per_s}
    plane.add_replicas(1, engine_spec=msgspec.structs.replace(plane.config.replica, **figures), **figures)


@pytest.mark.parametrize("has_reuse", [False, True])
@pytest.mark.parametrize(("token_count", "expected_slot_id"), [(500, "slot-0"), (2000, "slot-1")])
def test_prompt_skips_the_nearest_replica_only_if_its_prefill_would_be_late(
    tmp_path, has_reuse, token_count, expected_slot_id
):
    with simulate_data_plane(tmp_path, 1, longest_round_trip_s=0.23, prefill_tokens_per_s=1000) as plane:
        add_fast_replica(plane)
        attempt = plane.send_request(plane.add_worker([0.002, 0.03], has_reuse=has_reuse), token_count)
        plane.loop.run_for(3)
    assert attempt.stream.slot_id == expected_slot_id
    assert attempt.ttft_s < plane.config.ttft_target_s


def test_prompts_that_are_late_anywhere_use_the_faster_replica_first(tmp_path):
    with simulate_data_plane(tmp_path, 1, prefill_tokens_per_s=1000) as plane:
        add_fast_replica(plane)
        worker = plane.add_worker()
        attempts = plane.send_requests(2, 0.1, lambda: plane.send_request(worker, 8000))
        plane.loop.run_for(10)
    assert [attempt.stream.slot_id for attempt in attempts] == ["slot-1", "slot-0"]
    assert count_outcomes(attempts) == {"complete": 2}
