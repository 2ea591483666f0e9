"""A Start that may be rejected goes only where the request can still be refused, or served, in time."""

import time
from types import SimpleNamespace

import pytest

from spotmesh.protocol.bounds import derive_replica_bounds
from spotmesh.protocol.openai import CompletionRequest
from spotmesh.router.balancer import Balancer
from tests.support.data_plane import create_config

LONGEST_ROUND_TRIP_S = 0.23


@pytest.fixture
def config(tmp_path):
    replica = {"rated_streams": 100, "prefill_tokens_per_s": 1000, "first_token_s": 0.2}
    return create_config(tmp_path, replica=replica, round_trip_ms={"g": {"far": LONGEST_ROUND_TRIP_S * 1000}})


def create_balancer(config, *links):
    balancer = Balancer(config, derive_replica_bounds(config))
    balancer.set_links(list(links))
    return balancer


def create_link(round_trip_s, *, credit=0, stream_count=0, prefill_wait_s=0.0):
    return SimpleNamespace(
        round_trip_s=round_trip_s,
        cost=round_trip_s,
        stream_credit=credit,
        prompt_credit=credit,
        stream_count=stream_count,
        prefill_wait_s=prefill_wait_s,
        remaining_s=float("inf"),
        is_ready=True,
        revision="1",
    )


def create_request(prompt_token_count=10):
    return CompletionRequest("completions", b"{}", "", prompt_token_count, 10, True, False, True)


def create_rejected_stream(elapsed_s):
    admitted_at = time.monotonic() - elapsed_s
    return SimpleNamespace(
        request=create_request(), admitted_at=admitted_at, text=b"", revision="1", failed_link=None
    )


def test_far_replica_with_credit_goes_before_near_replica_without(config):
    far_link = create_link(0.23, credit=10)
    balancer = create_balancer(config, create_link(0.002), far_link)
    assert balancer.choose_for_request(create_request()) is far_link


def test_credit_is_not_used_above_the_target(config):
    balancer = create_balancer(config, create_link(0.002, credit=10, stream_count=106))
    assert balancer.choose_for_request(create_request()) is None


def test_start_without_credit_needs_time_for_a_rejection_while_most_replicas_are_full(config):
    link = create_link(0.08)
    balancer = create_balancer(config, link, create_link(0.002, stream_count=106))
    assert balancer.choose_for_request(create_request()) is link
    assert balancer.choose_for_request(create_request(), elapsed_s=0.08) is None


@pytest.mark.parametrize(("busy_link_count", "is_admitted"), [(0, True), (1, True), (2, False)])
def test_large_prompt_goes_to_a_far_replica_only_while_most_have_room(config, busy_link_count, is_admitted):
    links = [
        create_link(0.23, credit=1, prefill_wait_s=0.3 * (index < busy_link_count)) for index in range(10)
    ]
    link = create_balancer(config, *links).choose_for_request(create_request(2000))
    assert (link is not None) == is_admitted


def test_rejected_request_uses_the_slack_only_once_a_refusal_would_be_late(config):
    link = create_link(0.002, stream_count=120)
    balancer = create_balancer(config, link)
    assert balancer.choose_after_rejection(create_rejected_stream(elapsed_s=0)) is None
    assert balancer.choose_after_rejection(create_rejected_stream(elapsed_s=0.23)) is link


def test_longest_prefill_wait_leaves_time_for_one_far_rejection(config):
    wait_s = derive_replica_bounds(config).max_prefill_wait_s
    assert wait_s + 2 * LONGEST_ROUND_TRIP_S < config.ttft_target_s


def test_far_replica_that_looks_free_gets_no_stream_without_credit(config):
    balancer = create_balancer(config, create_link(0.14))
    assert balancer.choose_for_request(create_request()) is None
