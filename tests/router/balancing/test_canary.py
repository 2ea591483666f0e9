"""Conversations are divided between a canary and the stable revision, in virtual time."""

import random
from collections import defaultdict

import pytest

from spotmesh.protocol.canary import Canary, TrafficSplit
from tests.router.balancing.test_residency import INSIDE_COUNT, RESIDENT, add_workers
from tests.support.simulated_data_plane import count_outcomes, simulate_data_plane


def add_canary(plane, count, **rated_figures):
    plane.add_replicas(count, revision="2", **rated_figures)
    return plane.replicas[-count:]


def set_split(plane, traffic_share=None, withdrawn_revisions=()):
    for worker in plane.workers:
        worker.balancer.set_split(
            TrafficSplit(traffic_share and Canary("2", traffic_share), withdrawn_revisions)
        )


def send_turn(plane, index, turn_count=1, api_key_id=0, **fields):
    turns = [{"role": "assistant", "content": "Yes."}, {"role": "user", "content": "More."}] * (
        turn_count - 1
    )
    messages = [{"role": "system", "content": "Help."}, {"role": "user", "content": f"Topic {index}"}, *turns]
    return plane.send_request(random.choice(plane.workers), 10, api_key_id, messages=messages, **fields)


def send_turns(plane, count, turn_count=1, **fields):
    indexes = iter(range(count))
    return plane.send_requests(count, 0.01, lambda: send_turn(plane, next(indexes), turn_count, **fields))


def list_canary_indexes(attempts):
    return {index for index, attempt in enumerate(attempts) if attempt.stream.revision == "2"}


@pytest.mark.parametrize("has_reuse", [False, True])
def test_workers_agree_on_the_share_and_a_higher_share_keeps_the_conversations(tmp_path, has_reuse):
    with simulate_data_plane(tmp_path, 4) as plane:
        add_canary(plane, 2)
        for _ in range(3):
            plane.add_worker(has_reuse=has_reuse)
        set_split(plane, 0.05)
        indexes = list_canary_indexes(send_turns(plane, 1000))
        assert 35 <= len(indexes) <= 65
        assert list_canary_indexes(send_turns(plane, 1000, 3)) == indexes
        set_split(plane, 0.3)
        raised_indexes = list_canary_indexes(send_turns(plane, 1000, 4))
        assert indexes < raised_indexes and 260 <= len(raised_indexes) <= 340
        set_split(plane, withdrawn_revisions=("2",))
        assert not list_canary_indexes(send_turns(plane, 300, 5))


def test_second_admission_of_a_continuation_keeps_its_group(tmp_path):
    with simulate_data_plane(tmp_path, 2) as plane:
        add_canary(plane, 2)
        worker = plane.add_worker(has_reuse=True)
        set_split(plane, 0.5)
        for attempt in send_turns(plane, 20):
            stream = attempt.stream
            assert (
                worker.admission.choose_link(stream.request, stream.tenant, None).revision == stream.revision
            )


def test_prompt_cache_key_names_the_conversation(tmp_path):
    with simulate_data_plane(tmp_path, 2) as plane:
        add_canary(plane, 2)
        plane.add_worker(has_reuse=True)
        set_split(plane, 0.5)
        revisions = defaultdict(set)
        for index in range(200):
            revisions[index % 20].add(
                send_turn(plane, index, prompt_cache_key=str(index % 20)).stream.revision
            )
            plane.loop.run_for(0.02)
    assert {frozenset(item) for item in revisions.values()} == {frozenset("1"), frozenset("2")}


@pytest.mark.parametrize("has_tokens", [False, True])
def test_resumes_and_handovers_keep_the_revision_and_are_counted_by_it(tmp_path, has_tokens):
    rated = {"tokens_per_s": 10, "rated_streams": 100, "first_token_s": 0.02 if has_tokens else 0.9}
    with simulate_data_plane(tmp_path, 3, **rated) as plane:
        killed, noticed, _ = add_canary(plane, 3)
        worker = plane.add_worker(has_reuse=True)
        set_split(plane, 0.5)
        attempts = send_turns(plane, 60, max_tokens=100)
        indexes = list_canary_indexes(attempts)
        plane.loop.run_for(0.5 * has_tokens)
        lost_counts = {"1": plane.replicas[0].stream_count, "2": killed.stream_count}
        for replica in (killed, plane.replicas[0]):
            plane.kill_replica(replica)
        noticed.handover_at = plane.loop.time() + 4
        noticed.schedule_statuses()
        plane.loop.run_for(30)
    assert count_outcomes(attempts) == {"complete": 60} and list_canary_indexes(attempts) == indexes
    counts = worker.counters.by_revision
    assert (
        all(lost_counts.values()) and {key: item.resume_count for key, item in counts.items()} == lost_counts
    )
    assert counts["2"].answer_count == sum(counts["2"].ttft_counts) == len(indexes)


def test_stable_revision_takes_what_a_full_or_lost_canary_cannot(tmp_path):
    with simulate_data_plane(tmp_path, 8, tokens_per_s=10) as plane:
        (canary,) = add_canary(plane, 1)
        worker = plane.add_worker(has_reuse=True)
        set_split(plane, 0.9)
        attempts = send_turns(plane, 100, max_tokens=30)
        plane.loop.run_for(10)
        assert (
            count_outcomes(attempts) == {"complete": 100} and 15 <= len(list_canary_indexes(attempts)) <= 30
        )
        begun_attempts = send_turns(plane, 5, max_tokens=30)
        plane.loop.run_for(1)
        plane.kill_replica(canary)
        attempts = send_turns(plane, 50)
        plane.loop.run_for(120)
    assert count_outcomes(attempts) == {"complete": 50} and not list_canary_indexes(attempts)
    cut_attempts = [attempt for attempt in begun_attempts if attempt.stream.revision == "2"]
    assert count_outcomes(cut_attempts).keys() == {"replica_failed"}
    assert worker.counters.by_revision["2"].failure_count == len(cut_attempts)


def test_canary_gets_more_than_its_share_only_without_a_stable_replica(tmp_path):
    with simulate_data_plane(tmp_path, 1, tokens_per_s=10) as plane:
        add_canary(plane, 2)
        plane.add_worker(has_reuse=True)
        set_split(plane, 1e-9)
        attempts = send_turns(plane, 60, max_tokens=30)
        plane.loop.run_for(10)
        assert {item.stream.revision for item in attempts if item.stream} == {"1"}
        assert count_outcomes(attempts)["over_capacity"] > 20
        plane.kill_replica(plane.replicas[0])
        assert len(list_canary_indexes(send_turns(plane, 10))) == 10


@pytest.mark.parametrize("has_reuse", [False, True])
def test_limited_key_stays_on_the_stable_revision_if_the_canary_is_elsewhere(tmp_path, has_reuse):
    with simulate_data_plane(tmp_path, INSIDE_COUNT, longest_round_trip_s=0.08) as plane:
        add_canary(plane, 2)
        outside_messages = add_workers(plane, 1, has_reuse)
        set_split(plane, 0.5)
        attempts = send_turns(plane, 100, api_key_id=RESIDENT)
        plane.loop.run_for(1)
        assert count_outcomes(attempts) == {"complete": 100} and not outside_messages
        assert 30 < len(list_canary_indexes(send_turns(plane, 100, api_key_id=RESIDENT + 1))) < 70


def test_request_path_skips_the_groups_once_no_withdrawn_replica_remains(tmp_path):
    with simulate_data_plane(tmp_path, 2) as plane:
        worker = plane.add_worker(has_reuse=True)
        set_split(plane, withdrawn_revisions=("2",))
        groups = worker.balancer.groups
        groups.assign_group = groups.filter_links = groups.is_in_group = groups.select_links = None
        attempts = send_turns(plane, 20) + send_turns(plane, 20, 2)
        plane.loop.run_for(1)
    assert count_outcomes(attempts) == {"complete": 40} and not worker.counters.by_revision
