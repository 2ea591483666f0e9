"""Which replica serves a request without a cached prompt, in simulated time."""

import msgspec
import pytest

FAR = {"round_trip_s": 0.23}
FULL = {"streams": 106}
MAX_STREAMS = 150
TTFT_TARGET_S = 1.5


def fill_chosen_replica(fleet, attempt):
    """Other workers take all streams of the chosen replica while the request is on its way there."""
    replica = fleet.get_replica(attempt)
    fleet.set_streams(replica, MAX_STREAMS)
    return replica


def test_far_replica_with_room_serves_when_the_near_one_is_full(fleet):
    _, far_replica = fleet.start(FULL, FAR)
    assert fleet.find_replica(fleet.send_request()) is far_replica


def test_request_is_refused_at_the_stream_target(fleet):
    fleet.start(FULL)
    assert fleet.send_request().outcome.startswith("over_")


def test_choices_count_as_streams(fleet):
    (replica,) = fleet.start({"streams": 90})
    assert fleet.find_replica(fleet.send_request(choice_count=16)) is None
    attempts = [fleet.send_request(choice_count=8, max_tokens=100) for _ in range(2)]
    assert list(map(fleet.find_replica, attempts)) == [replica, None]


def test_rejection_on_a_full_fleet_becomes_a_refusal_in_time(fleet):
    replica, _ = fleet.start({"round_trip_s": 0.08}, FULL)
    attempt = fleet.send_request()
    assert fill_chosen_replica(fleet, attempt) is replica
    assert fleet.find_replica(attempt) is None


@pytest.mark.parametrize("busy_count", [0, 1])
def test_large_prompt_is_served_by_a_far_replica_while_most_have_room(fleet, busy_count):
    fleet.start(*[FAR | {"wait_s": 0.3 * (index < busy_count)} for index in range(10)])
    assert fleet.find_replica(fleet.send_request(2000), 5)


@pytest.mark.parametrize("busy_count", [2, 9])
def test_large_prompt_is_served_or_refused_in_time_when_a_far_replica_is_taken(fleet, busy_count):
    replicas = fleet.start(*[FAR | {"wait_s": 0.3 * (index < busy_count)} for index in range(10)])
    attempt = fleet.send_request(2000)
    for replica in replicas[busy_count::2]:
        fleet.queue_prompt(replica, 3)
    assert not fleet.find_replica(attempt, 5) or attempt.ttft_s < TTFT_TARGET_S + 2.2


@pytest.mark.parametrize(("round_trip_s", "is_served"), [(0.002, False), (0.23, True)])
def test_rejected_request_uses_the_slack_only_once_a_refusal_would_be_late(fleet, round_trip_s, is_served):
    _, busy_replica = fleet.start({"round_trip_s": round_trip_s}, {"streams": 120})
    attempt = fleet.send_request()
    fill_chosen_replica(fleet, attempt)
    assert fleet.find_replica(attempt) is (busy_replica if is_served else None)


def test_turn_that_a_far_replica_rejected_uses_near_slack_instead_of_a_stale_far_report(fleet):
    far_load = FAR | {"wait_s": 0.2}
    *_, near_replica = fleet.start(far_load, far_load, {"streams": 110, "wait_s": 0.8}, has_reuse=True)
    attempt = fleet.send_turn("topic")
    fill_chosen_replica(fleet, attempt)
    assert fleet.find_replica(attempt) is near_replica
    assert attempt.ttft_s < TTFT_TARGET_S


@pytest.mark.parametrize(
    ("load", "fields", "is_served"),
    [
        ({"wait_s": 0.9}, {}, True),
        ({"wait_s": 5}, {}, False),
        ({"streams": 96}, {"service_tier": "flex"}, False),
    ],
)
def test_rejected_turn_is_refused_in_time_if_no_replica_would_take_it(fleet, load, fields, is_served):
    first_replica, other_replica = fleet.start({"round_trip_s": 0.1}, load, has_reuse=True)
    attempt = fleet.send_turn("topic", **fields)
    assert fill_chosen_replica(fleet, attempt) is first_replica
    assert fleet.find_replica(attempt) is (other_replica if is_served else None)


@pytest.mark.parametrize("round_trip_s", [0.002, 0.08, 0.23])
@pytest.mark.parametrize("wait_s", [0.0, 0.5, 0.9, 1.05, 1.15, 1.24, 1.3, 1.6])
def test_turn_that_is_sent_again_instead_of_refused_is_accepted(fleet, round_trip_s, wait_s):
    other_load = {"round_trip_s": round_trip_s, "wait_s": wait_s, "streams": 95}
    first_replica, other_replica = fleet.start({"round_trip_s": 0.08}, other_load, has_reuse=True)
    attempt = fleet.send_turn("topic", system_prompt="a")
    assert fill_chosen_replica(fleet, attempt) is first_replica
    assert fleet.find_replica(attempt) is other_replica or wait_s > 0.5
    assert not other_replica.start_counts["rejected"]


@pytest.mark.parametrize("load", [FAR | {"wait_s": 0.3}, {"speed": 0.5}, {"remaining_s": 100, "streams": 90}])
def test_rejected_turn_uses_a_worse_replica_if_the_preferred_ones_are_full(fleet, load):
    replicas = fleet.start({"round_trip_s": 0.1}, {"wait_s": 1.5}, {"wait_s": 1.5}, load, has_reuse=True)
    attempt = fleet.send_turn("topic")
    assert fill_chosen_replica(fleet, attempt) is replicas[0]
    assert fleet.find_replica(attempt) is replicas[-1]


@pytest.mark.parametrize("wait_s", [0.9, 1.1, 1.3, 1.5, 1.7, 1.9])
def test_earlier_attempts_count_toward_the_wait_of_a_request_that_is_too_old_to_refuse(fleet, wait_s):
    first_replica, other_replica = fleet.start(FAR, FAR | {"streams": 95})
    attempt = fleet.send_request()
    assert fill_chosen_replica(fleet, attempt) is first_replica
    fleet.run_for(0.2)
    fleet.queue_prompt(other_replica, wait_s)
    fleet.run_for(4)
    assert attempt.outcome == "complete" or wait_s > 0.9
    assert attempt.outcome != "complete" or attempt.ttft_s < TTFT_TARGET_S + 0.22


def test_longest_prefill_wait_leaves_time_for_one_far_rejection(fleet):
    (replica,) = fleet.start(FAR)
    assert replica.capacity.bounds.max_prefill_wait_s + 2 * FAR["round_trip_s"] < TTFT_TARGET_S


def test_resume_waits_longer_than_a_new_request_may(fleet):
    first_replica, other_replica = fleet.start({}, FAR)
    attempt = fleet.send_request(max_tokens=120)
    fleet.run_for(9)
    fleet.set_loads({other_replica: {"wait_s": 2}})
    fleet.plane.kill_replica(first_replica)
    fleet.run_for(6)
    assert attempt.outcome == "complete"


def test_far_replica_that_has_just_become_free_in_a_shortage_is_used_without_a_late_refusal(fleet):
    _, replica = fleet.start(FULL, FULL | {"round_trip_s": 0.14})
    fleet.set_loads({replica: {}})
    attempts = [fleet.send_request(max_tokens=10) for _ in range(200)]
    assert set(map(fleet.find_replica, attempts)) == {replica, None}
    assert not replica.start_counts["rejected"]


@pytest.mark.parametrize("has_reuse", [False, True])
@pytest.mark.parametrize("free_count", [1, 3])
@pytest.mark.parametrize("load", [{"wait_s": 60}, {"streams": MAX_STREAMS}])
def test_one_overloaded_replica_is_no_shortage(fleet, load, free_count, has_reuse):
    _, *free_replicas = fleet.start(load, *[{}] * free_count, has_reuse=has_reuse)
    attempts = fleet.plane.send_requests(50, 0.02, lambda: fleet.send_request(max_tokens=30))
    assert set(map(fleet.find_replica, attempts)) <= set(free_replicas)


def test_answer_that_cannot_resume_avoids_a_notice_that_it_would_outlast(fleet):
    (replica,) = fleet.start({"remaining_s": 60})
    assert fleet.find_replica(fleet.send_request(max_tokens=8000)) is replica
    assert fleet.find_replica(fleet.send_request(max_tokens=8000, logprobs=1)) is None


def test_flex_uses_only_spare_streams_and_hides_none_from_standard_requests(fleet):
    replica, far_replica = fleet.start(
        {"streams": 50, "flex_streams": 40}, FULL | {"round_trip_s": 0.065}, share_count=1
    )
    assert fleet.find_replica(fleet.send_request(service_tier="flex")) is replica
    fleet.set_loads({replica: {"streams": 50, "flex_streams": 50}})
    assert fleet.find_replica(fleet.send_request(service_tier="flex")) is None
    fleet.set_loads({far_replica: {"streams": 50}})
    assert fleet.find_replica(fleet.send_request()) is replica


def test_flex_stream_of_a_lost_replica_takes_no_stream_that_is_not_spare(fleet):
    replica, _ = fleet.start({}, {"streams": 50, "flex_streams": 50})
    attempt = fleet.send_request(service_tier="flex", max_tokens=100)
    assert fleet.find_replica(attempt) is replica
    fleet.plane.kill_replica(replica)
    fleet.run_for(0.5)
    assert attempt.outcome == "flex_evicted"


@pytest.mark.parametrize(
    ("fast_stream_count", "max_tokens", "expected_index"),
    [(10, 1, 0), (100, 1, 1), (100, 50, 0), (106, 50, 1)],
)
def test_slow_replica_gets_short_answers_first_and_long_ones_as_a_last_resort(
    fleet, fast_stream_count, max_tokens, expected_index
):
    replicas = fleet.start({"streams": fast_stream_count}, {"speed": 0.5})
    assert fleet.find_replica(fleet.send_request(max_tokens=max_tokens)) is replicas[expected_index]


def test_very_slow_replica_takes_a_short_answer_while_the_fast_one_prefills(fleet):
    _, slow_replica = fleet.start({"wait_s": 16}, {"streams": 40, "speed": 0.25})
    assert fleet.find_replica(fleet.send_request(max_tokens=1)) is slow_replica


def resume_stream(fleet, replica):
    """Return where a stream of replica continues after its loss."""
    attempt = fleet.send_request(max_tokens=100)
    assert fleet.find_replica(attempt) is replica
    fleet.plane.kill_replica(replica)
    fleet.run_for(0.5)
    return fleet.get_replica(attempt)


def test_resume_leaves_a_lost_region_for_a_replica_outside_the_cells_share(fleet):
    replicas = fleet.start({}, {"streams": 30}, {"round_trip_s": 0.065}, has_reuse=True, share_count=2)
    (far_link,) = [link for link in fleet.worker.links if link.round_trip_s == 0.065]
    far_link.entry = msgspec.structs.replace(far_link.entry, region="other region")
    assert resume_stream(fleet, replicas[0]) is replicas[2]


def test_resume_prefers_a_busy_fast_replica_to_an_idle_slow_one(fleet):
    replicas = fleet.start({}, {"streams": 92}, {"speed": 0.5})
    assert resume_stream(fleet, replicas[0]) is replicas[1]


def test_resumes_of_many_workers_do_not_all_go_to_the_replica_with_the_best_report(fleet):
    lost_replica, best_replica, *_ = fleet.start({}, {}, *[{"streams": 10}] * 62)
    for _ in range(16):
        worker = fleet.plane.add_worker([0.002, 0.1])
        while (
            fleet.get_replica(attempt := fleet.plane.send_request(worker, max_tokens=200)) is not lost_replica
        ):
            attempt.stream._handle_hang_up()
    fleet.plane.kill_replica(lost_replica)
    fleet.run_for(0.5)
    assert best_replica.start_counts["resumed"] <= 8


@pytest.mark.parametrize(
    ("survivor_stream_count", "remaining_s", "is_served"),
    [(106, 40, True), (106, 3, True), (106, 0.5, False), (125, 40, False)],
)
def test_replica_under_notice_takes_answers_of_unknown_length_while_the_survivor_could_continue_them(
    fleet, survivor_stream_count, remaining_s, is_served
):
    replica, _ = fleet.start({"remaining_s": remaining_s}, {"streams": survivor_stream_count})
    assert (fleet.find_replica(fleet.send_request(max_tokens=32_000)) is replica) == is_served


@pytest.mark.parametrize(("wait_s", "is_moved"), [(0.1, True), (5, False)])
def test_stalled_stream_moves_only_to_a_short_queue(fleet, wait_s, is_moved):
    replica, other_replica = fleet.start({}, {"streams": 95})
    attempt = fleet.send_request(max_tokens=100)
    fleet.set_loads({other_replica: {"wait_s": wait_s}})
    (generation,) = replica.sessions[-1].generations.values()
    generation.report_stall(0.0)
    fleet.run_for(0.1)
    assert (fleet.get_replica(attempt) is other_replica) == is_moved


def test_streams_of_a_silent_replica_move_only_into_spare_prefill_until_they_are_late_anyway(fleet):
    replica, other_replica = fleet.start({}, FULL)
    attempts = fleet.plane.send_requests(40, 0.35, lambda: fleet.send_request(300, max_tokens=400))
    fleet.set_loads({other_replica: {}})
    fleet.plane.silence_replica(replica)
    fleet.run_for(2.5)
    assert 2 <= other_replica.start_counts["resumed"] <= 10
    fleet.run_for(3)
    assert set(map(fleet.get_replica, attempts)) == {other_replica}


def test_replica_takes_a_burst_until_its_streams_have_lagged(fleet):
    (replica,) = fleet.start({"streams": 50})
    fleet.run_for(60)
    fleet.set_loads({replica: {"streams": 112}})
    assert fleet.find_replica(fleet.send_request()) is replica
    fleet.run_for(15)
    assert fleet.find_replica(fleet.send_request()) is None


@pytest.mark.parametrize("event", ["pause", "notice"])
def test_answer_with_withheld_output_stays_while_it_can_still_end_in_time(fleet, event):
    replica, other_replica = fleet.start({}, {"streams": 125}, has_reuse=True)
    attempt = fleet.send_request(max_tokens=1000, prompt_cache_key="a")
    assert fleet.find_replica(attempt) is replica
    replica.engine.set_speed(0.0)
    fleet.set_loads({other_replica: {}})
    fleet.run_for(10)
    if event == "pause":
        fleet.plane.silence_replica(replica)
    else:
        replica.handover_at = fleet.plane.loop.time() + 8
    fleet.run_for(3)
    assert fleet.get_replica(attempt) is replica
