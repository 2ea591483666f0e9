"""Which replica serves the turns of a conversation, in simulated time."""

from collections import Counter

import pytest

from tests.support.loaded_fleet import SYSTEM_PROMPT


def start_fleet(fleet, *loads, **options):
    return fleet.start(*loads, has_reuse=True, **options)


def serve_turn(fleet, *arguments, **fields):
    return fleet.find_replica(fleet.send_turn(*arguments, **fields))


def serve_cached_turn(fleet, topic="topic", **fields):
    """After two turns, the agent has also learned that its engine has a cache."""
    (replica,) = {serve_turn(fleet, topic, turn_count, **fields) for turn_count in (1, 2)}
    return replica


def list_replicas(fleet, topic_count, *arguments, interval_s=0.02, **fields):
    """Send a turn of each of topic_count conversations. Their prompts are too short to fill a queue."""
    attempts = []
    for index in range(topic_count):
        attempts.append(fleet.send_turn(str(index), *arguments, system_prompt="Be careful.", **fields))
        fleet.run_for(interval_s)
    return list(map(fleet.find_replica, attempts))


def test_new_conversation_goes_by_load_and_stays_when_its_replica_is_busier(fleet):
    busy_replica, idle_replica = start_fleet(fleet, {"streams": 80}, {"streams": 10})
    assert serve_turn(fleet, "topic", 1) is idle_replica
    fleet.set_loads({idle_replica: {"streams": 94, "wait_s": 0.5}})
    attempts = [fleet.send_turn("topic"), fleet.send_turn("other topic", 1)]
    assert list(map(fleet.find_replica, attempts)) == [idle_replica, busy_replica]


def test_conversations_that_never_overlap_use_the_caches_of_all_replicas(fleet):
    replicas = start_fleet(fleet, {}, {}, {})
    assert set(list_replicas(fleet, 30, interval_s=1)) == set(replicas)


def test_new_conversations_go_only_to_the_cells_lasting_replicas_while_they_have_room(fleet):
    replicas = start_fleet(fleet, {"remaining_s": 300}, *[{}] * 19, share_count=5)
    assert set(list_replicas(fleet, 200)) <= set(replicas[1:5])
    fleet.set_loads({each: {"streams": 150} for each in replicas[:5]})
    assert serve_turn(fleet, "topic") in replicas[5:]


def test_cell_fills_its_borrowed_replicas_before_the_local_ones_are_nearly_full(fleet):
    _, borrowed_replica = start_fleet(fleet, {"streams": 75}, {"streams": 60, "round_trip_s": 0.16})
    assert serve_turn(fleet, "topic") is borrowed_replica


@pytest.mark.parametrize(("stream_count", "is_overflow"), [(75, False), (95, True)])
def test_cell_uses_a_replica_that_it_has_lent_only_for_overflow(fleet, stream_count, is_overflow):
    replicas = start_fleet(fleet, {"streams": stream_count}, {"streams": 60}, share_count=1)
    assert serve_turn(fleet, "topic") is replicas[is_overflow]


@pytest.mark.parametrize(
    ("stream_count", "wait_s", "is_moved"), [(80, 0.0, True), (65, 0.0, False), (80, 0.3, False)]
)
def test_conversation_leaves_a_busier_lent_replica_only_if_prefill_is_spare(
    fleet, stream_count, wait_s, is_moved
):
    own_replica, lent_replica = start_fleet(fleet, {"streams": 106}, {}, share_count=1)
    assert serve_turn(fleet, "topic") is lent_replica
    loads = {own_replica: 60, lent_replica: stream_count}
    fleet.set_loads({replica: {"streams": count, "wait_s": wait_s} for replica, count in loads.items()})
    assert (serve_turn(fleet, "topic", 3) is own_replica) == is_moved


def test_small_share_of_a_large_cell_takes_all_new_conversations_while_it_has_room(fleet):
    replicas = start_fleet(fleet, *[{}] * 60, share_count=3)
    assert set(list_replicas(fleet, 100)) <= set(replicas[:3])


def test_prompt_cache_key_joins_different_openings(fleet):
    start_fleet(fleet, *[{}] * 20)
    replica = serve_turn(fleet, "topic", 1, prompt_cache_key="a")
    assert {serve_turn(fleet, str(index), 1, prompt_cache_key="a") for index in range(20)} == {replica}


@pytest.mark.parametrize("fields", [{}, {"prompt_cache_key": "a"}])
def test_api_keys_are_placed_independently(fleet, fields):
    start_fleet(fleet, *[{}] * 20)
    assert len({serve_turn(fleet, "same", 2, api_key_id, **fields) for api_key_id in range(1, 100)}) > 15


@pytest.mark.parametrize("fields", [{"opening": "Hello"}, {"prompt_cache_key": "one key for all"}])
def test_conversations_with_one_key_are_spread_and_still_keep_their_replicas(fleet, fields):
    start_fleet(fleet, *[{}] * 20)
    replicas = list_replicas(fleet, 1000, interval_s=0.002, max_tokens=100, **fields)
    assert None not in replicas and max(Counter(replicas).values()) < 100
    assert list_replicas(fleet, 1000, 3, interval_s=0.003, **fields)[100:] == replicas[100:]


def test_identical_requests_are_spread_by_load(fleet):
    replicas = start_fleet(fleet, *[{}] * 20)
    fleet.plane.send_requests(1000, 0.002, lambda: fleet.send_turn("same", system_prompt="a", max_tokens=100))
    assert sum(counts := [replica.stream_count for replica in replicas]) == 1000
    assert max(counts) < 70


def test_traffic_without_reuse_is_placed_by_load_until_reuse_returns(fleet):
    replicas = start_fleet(fleet, {}, {})
    for turn_count, has_affinity in ((1, False), (2, True)):
        list_replicas(fleet, 500, turn_count)
        first_replica = serve_turn(fleet, f"topic {turn_count}", 1)
        fleet.set_loads({each: {"streams": 60 * (each is first_replica)} for each in replicas})
        assert (serve_turn(fleet, f"topic {turn_count}", 1) is first_replica) == has_affinity


def test_moved_conversation_stays_on_its_new_replica(fleet):
    start_fleet(fleet, *[{}] * 20)
    first_replica = serve_turn(fleet, "topic")
    fleet.set_loads({first_replica: {"streams": 150}})
    second_replica = serve_turn(fleet, "topic", 3)
    fleet.set_loads({first_replica: {}})
    assert serve_turn(fleet, "topic", 4) is second_replica is not first_replica


def test_conversation_is_served_from_a_cache_before_and_after_the_end_of_a_notice(fleet):
    start_fleet(fleet, *[{}] * 20)
    system_prompt = SYSTEM_PROMPT * 5
    replica = serve_turn(fleet, "topic", system_prompt=system_prompt)
    fleet.set_loads({replica: {"remaining_s": 30}})
    long_attempt = fleet.send_turn("topic", 3, system_prompt=system_prompt, max_tokens=100)
    assert fleet.find_replica(long_attempt) is replica
    fleet.run_for(1.5)
    successor = fleet.find_replica(attempt := fleet.send_turn("topic", 4, system_prompt=system_prompt))
    assert successor is not replica and attempt.ttft_s < 0.3
    fleet.plane.kill_replica(replica)
    fleet.run_for(0.5)
    assert fleet.get_replica(long_attempt) is successor


def test_only_cached_turns_are_admitted_while_all_queues_are_long(fleet):
    replicas = start_fleet(fleet, *[{}] * 20)
    system_prompt = SYSTEM_PROMPT * 4
    holder = serve_cached_turn(fleet, system_prompt=system_prompt)
    fleet.set_loads({each: {"wait_s": 0.9} for each in replicas})
    attempts = [
        fleet.send_turn("topic", 3, system_prompt=each) for each in (system_prompt, system_prompt[1:])
    ]
    assert list(map(fleet.find_replica, attempts)) == [holder, None]


@pytest.mark.parametrize(("wait_s", "is_moved"), [(0.0, True), (0.3, False)])
def test_conversation_leaves_a_replica_at_its_rated_streams_only_if_prefill_is_spare(fleet, wait_s, is_moved):
    replicas = start_fleet(fleet, *[{}] * 20)
    holder = serve_turn(fleet, "topic")
    fleet.set_loads({each: {"streams": 102 * (each is holder), "wait_s": wait_s} for each in replicas})
    assert (serve_turn(fleet, "topic", 3) is not holder) == is_moved


@pytest.mark.parametrize(
    ("other_count", "holder_count", "expected"),
    [(80, 110, "moved"), (97, 101, "stayed"), (97, 120, "stayed"), (97, 125, "moved"), (115, 120, "refused")],
)
def test_conversation_stays_on_a_busy_replica_while_the_fleet_is_nearly_full(
    fleet, other_count, holder_count, expected
):
    replicas = start_fleet(fleet, *[{}] * 20)
    holder = serve_turn(fleet, "topic", api_key_id=0)
    fleet.set_loads({each: {"streams": holder_count if each is holder else other_count} for each in replicas})
    assert {holder: "stayed", None: "refused"}.get(serve_turn(fleet, "topic", 3, 0), "moved") == expected


def test_only_a_lost_replicas_conversations_move_when_the_fleet_changes(fleet):
    replicas = start_fleet(fleet, *[{}] * 20)
    for replica in replicas[5:]:
        fleet.plane.kill_replica(replica)
    before = list_replicas(fleet, 1000, interval_s=0.005)
    fleet.plane.kill_replica(replicas[0])
    for replica in replicas[5:]:
        fleet.plane.reconnect_replica(fleet.worker, replica)
    fleet.run_for(0.5)
    after = list_replicas(fleet, 1000, 3, interval_s=0.005)
    moves = [(old, new) for old, new in zip(before, after, strict=True) if old is not new]
    assert {old for old, _ in moves} == {replicas[0]}
    assert {new for _, new in moves} >= set(replicas[5:])


def test_streams_that_would_outlast_a_notice_leave_gradually(fleet):
    replica, *others = start_fleet(fleet, {}, *[{"streams": 125}] * 3)
    attempts = [
        fleet.send_turn(str(index), system_prompt="a", max_tokens=10_000 if index % 2 else 400)
        for index in range(80)
    ]
    fleet.run_for(1)
    fleet.set_loads({each: {} for each in others})
    fleet.run_for(20)
    fleet.set_loads({replica: {"remaining_s": 30}})
    counts = []
    for _ in range(280):
        counts.append(sum(other.start_counts["resumed"] for other in others))
        fleet.run_for(0.1)
    assert counts[-1] >= 39
    assert max(map(int.__sub__, counts[1:], counts)) < 7
    assert {fleet.get_replica(attempt) for attempt in attempts[::2]} == {replica}


@pytest.mark.parametrize(("token_count", "stays"), [(1000, False), (16_000, True)])
def test_turn_stays_on_a_slow_replica_if_a_miss_would_cost_more(fleet, token_count, stays):
    start_fleet(fleet, {}, {})
    holder = fleet.find_replica(fleet.send_request(token_count, prompt_cache_key="a"), 20)
    fleet.set_loads({holder: {"speed": 0.5}})
    attempt = fleet.send_request(token_count, prompt_cache_key="a", max_tokens=50)
    assert (fleet.find_replica(attempt, 20) is holder) == stays


@pytest.mark.parametrize("load", [{"speed": 0.5}, {"remaining_s": 40}])
@pytest.mark.parametrize(("other_wait_s", "stays"), [(0.0, False), (0.3, True)])
def test_long_answer_leaves_an_impaired_replica_only_for_spare_prefill(fleet, load, other_wait_s, stays):
    replicas = start_fleet(fleet, {}, {})
    holder = serve_cached_turn(fleet)
    fleet.set_loads({each: load if each is holder else {"wait_s": other_wait_s} for each in replicas})
    attempt = fleet.send_turn("topic", 3, max_tokens=32_000)
    fleet.run_for(0.2)  # Once the other queue is idle, the stream may leave a slow replica.
    assert (fleet.get_replica(attempt) is holder) == stays
    assert fleet.find_replica(attempt) is not None


def test_resume_does_not_wait_behind_a_long_prompt_for_its_cache(fleet):
    replicas = start_fleet(fleet, {}, {}, {})
    replica = fleet.find_replica(attempt := fleet.send_turn("topic", max_tokens=100))
    fleet.set_loads({replica: {"streams": 140}})
    holder = serve_turn(fleet, "topic", 3)
    fleet.set_loads({holder: {"wait_s": 30}})
    fleet.plane.kill_replica(replica)
    fleet.run_for(0.5)
    assert {fleet.get_replica(attempt)} == set(replicas) - {replica, holder}
