"""Where a request goes, with real load views and no sockets."""

import random
import time
from collections import Counter
from types import SimpleNamespace

import msgspec
import pytest

from spotmesh.agent.admission.capacity import Capacity
from spotmesh.protocol.bounds import derive_replica_bounds
from spotmesh.protocol.load import Load, Status, Workload
from spotmesh.protocol.openai import ApiKey, parse_request
from spotmesh.router.balancing.balancer import Balancer
from spotmesh.router.balancing.cells import CellPlan
from spotmesh.router.directory import ReplicaEntry
from spotmesh.router.replicas.load import ReplicaLoad
from tests.support.data_plane import MODEL, create_config
from tests.support.stepping_clock import use_stepping_clock

LONGEST_ROUND_TRIP_S = 0.23
SYSTEM_PROMPT = "You are a careful assistant. " * 20


class FakeLink:
    is_ready, is_open, revision = True, True, "1"

    def __init__(self, bounds, name, round_trip_s):
        self.entry, self.round_trip_s = ReplicaEntry(name, "r", ""), round_trip_s
        self.load = ReplicaLoad(bounds, round_trip_s)
        self.messages, self.streams = [], {}
        self.send = self.messages.append

    def report(self, *, credit=0, streams=0, flex_streams=0, wait_s=0.0, speed=1.0, remaining_s=None):
        load = Load(streams, flex_streams, wait_s, 1000, 1, 0, 0, credit, credit)
        self.load.apply_status(Status(self.entry.slot_id, "1", "ready", speed, remaining_s, load))
        return self


def create_plan(links, shared_links=()):
    slot_ids = frozenset(link.entry.slot_id for link in links)
    return CellPlan(slot_ids | {link.entry.slot_id for link in shared_links}, 1, slot_ids)


class Fleet:
    """Replicas of 100 streams, 100 tokens a second and 1,000 prompt tokens a second."""

    def __init__(self, directory):
        replica = {"rated_streams": 100, "prefill_tokens_per_s": 1000, "first_token_s": 0.2}
        round_trips_ms = {"g": {"far": LONGEST_ROUND_TRIP_S * 1000}}
        self.config = create_config(directory, replica=replica, round_trip_ms=round_trips_ms)
        self.bounds = derive_replica_bounds(self.config)
        self.balancer = Balancer(self.config, self.bounds)
        self.links = []

    def add_link(self, round_trip_s=0.002, **load):
        self.links.append(FakeLink(self.bounds, f"slot-{len(self.links)}", round_trip_s).report(**load))
        self.run_tick()
        return self.links[-1]

    def add_links(self, count, **load):
        return [self.add_link(**{"credit": 10_000} | load) for _ in range(count)]

    def run_tick(self):
        self.balancer.set_cell(create_plan(self.links))
        self.balancer.set_links(list(self.links))

    def choose(self, request):
        self.balancer.assign_key(request)
        return self.balancer.choose_for_request(request)

    def admit(self, request):
        """Choose a link, whose agent then reports the conversation."""
        link = self.choose(request)
        self.balancer.placements.apply_changes(link, {request.affinity_key: True})
        stream = create_stream(request)
        self.balancer.handle_admission(stream)
        self.balancer.handle_start(stream, link)
        return link


@pytest.fixture
def fleet(tmp_path, monkeypatch):
    use_stepping_clock(monkeypatch)
    random.seed(1)
    return Fleet(tmp_path)


def create_request(token_count=10, **fields):
    """Return a request without a conversation key, since its prompt is too short or its reuse unproven."""
    body = msgspec.json.encode({"model": MODEL, "prompt": "x", "max_tokens": 10, **fields})
    request = parse_request("completions", body, MODEL, 100_000)
    request.prompt_token_count = token_count
    return request


def create_turn(topic, turn_count=1, api_key_id=1, opening=None, **fields):
    messages = [{"role": "system", "content": SYSTEM_PROMPT}, {"role": "user", "content": opening or topic}]
    for index in range(turn_count - 1):
        messages += [{"role": role, "content": f"{topic} {index}"} for role in ("assistant", "user")]
    body = msgspec.json.encode({"model": MODEL, "messages": messages, "max_tokens": 10, **fields})
    return parse_request("chat", body, MODEL, 100_000, ApiKey(api_key_id))


def create_stream(request, elapsed_s=0.0, failed_link=None, is_resume=False):
    return SimpleNamespace(
        request=request,
        admitted_at=time.monotonic() - elapsed_s,
        token_count=0,
        is_evictable=request.is_flex,
        revision="1",
        failed_link=failed_link,
        lost_region=None,
        has_left=lambda link: link is failed_link,
        is_resume=is_resume,
        is_resumable=True,
    )


def test_far_replica_with_credit_goes_before_near_replica_without(fleet):
    fleet.add_link()
    far_link = fleet.add_link(0.23, credit=10)
    assert fleet.choose(create_request()) is far_link


def test_credit_is_not_used_above_the_target(fleet):
    fleet.add_link(credit=10, streams=106)
    assert fleet.choose(create_request()) is None


def test_start_without_credit_needs_time_for_a_rejection_while_most_replicas_are_full(fleet):
    link = fleet.add_link(0.08)
    fleet.add_link(streams=106)
    assert fleet.choose(create_request()) is link
    assert fleet.balancer.choose_after_rejection(create_stream(create_request(), 0.08, link)) is None


@pytest.mark.parametrize(("busy_link_count", "is_admitted"), [(0, True), (1, True), (2, False)])
def test_large_prompt_goes_to_a_far_replica_only_while_most_have_room(
    fleet, monkeypatch, busy_link_count, is_admitted
):
    monkeypatch.setattr(time, "monotonic", lambda: 100.0)
    for index in range(10):
        fleet.add_link(0.23, credit=1, wait_s=0.3 * (index < busy_link_count))
    assert (fleet.choose(create_request(2000)) is not None) == is_admitted


def test_rejected_request_uses_the_slack_only_once_a_refusal_would_be_late(fleet):
    link = fleet.add_link(streams=120)
    assert fleet.balancer.choose_after_rejection(create_stream(create_request(), 0, link)) is None
    stream = create_stream(create_request(), 0.23, link)
    assert fleet.balancer.choose_after_rejection(stream) is link
    assert link.load.record_start(stream, False).kind == "committed"


def test_turn_that_a_far_replica_rejected_uses_near_slack_instead_of_a_stale_far_report(fleet):
    failed_link, _ = fleet.add_links(2, round_trip_s=0.23, wait_s=0.2)
    near_link = fleet.add_link(streams=110, wait_s=0.8)
    request = create_turn("topic", 2)
    fleet.balancer.assign_key(request)
    assert fleet.balancer.choose_after_rejection(create_stream(request, 0.23, failed_link)) is near_link


@pytest.mark.parametrize(
    ("load", "fields", "is_sent"),
    [
        ({"wait_s": 0.8}, {}, True),
        ({"wait_s": 5}, {}, False),
        ({"streams": 110}, {"service_tier": "flex"}, False),
    ],
)
def test_rejected_turn_is_refused_in_time_if_no_replica_would_take_it(
    fleet, monkeypatch, load, fields, is_sent
):
    monkeypatch.setattr(time, "monotonic", lambda: 100.0)
    failed_link, _ = fleet.add_links(2, **load)
    request = create_turn("topic", 2, **fields)
    fleet.balancer.assign_key(request)
    link = fleet.balancer.choose_after_rejection(create_stream(request, 0.1, failed_link))
    assert (link is not None) == is_sent


@pytest.mark.parametrize("round_trip_s", [0.002, 0.08, 0.23])
@pytest.mark.parametrize("wait_s", [0.0, 0.5, 0.9, 1.05, 1.15, 1.24, 1.3])
def test_agent_accepts_a_turn_that_is_sent_again_instead_of_refused(fleet, monkeypatch, round_trip_s, wait_s):
    monkeypatch.setattr(time, "monotonic", lambda: 100.0)
    failed_link, _ = fleet.add_link(0.08, wait_s=5), fleet.add_link(round_trip_s, wait_s=wait_s)
    stream, capacity = create_stream(create_turn("topic", 2), 0.085, failed_link), Capacity(fleet.config)
    fleet.balancer.assign_key(stream.request)
    account = capacity.open_account()
    capacity.admit_stream("queued", Workload(int(wait_s * 1000)), b"", account, 0.0)
    if link := fleet.balancer.choose_after_rejection(stream):
        assert capacity.admit_stream("turn", link.load.record_start(stream, False), b"", account, 0.0)
    else:
        assert wait_s > 0.5


@pytest.mark.parametrize(
    "load", [{"round_trip_s": 0.23, "wait_s": 0.3}, {"speed": 0.5}, {"remaining_s": 100}]
)
def test_rejected_turn_uses_a_worse_replica_if_the_preferred_ones_are_full(fleet, monkeypatch, load):
    monkeypatch.setattr(time, "monotonic", lambda: 100.0)
    failed_link, *_ = fleet.add_links(3, wait_s=1.4)
    expected_link = fleet.add_link(**load)
    stream = create_stream(create_turn("topic", 2), 0.1, failed_link)
    fleet.balancer.assign_key(stream.request)
    assert fleet.balancer.choose_after_rejection(stream) is expected_link


@pytest.mark.parametrize(
    ("elapsed_s", "is_resume", "is_admitted"), [(0.0, False, True), (0.23, False, False), (9.0, True, True)]
)
def test_agent_counts_earlier_attempts_toward_the_wait_of_a_committed_request(
    fleet, monkeypatch, elapsed_s, is_resume, is_admitted
):
    monkeypatch.setattr(time, "monotonic", lambda: 100.0)
    link, capacity = fleet.add_link(0.23), Capacity(fleet.config)
    account = capacity.open_account()
    capacity.admit_stream("queued", Workload(1100), b"", account, 0.0)
    workload = link.load.record_start(create_stream(create_request(), elapsed_s, link, is_resume), False)
    assert capacity.admit_stream("committed", workload, b"", account, 0.0) == is_admitted


def test_longest_prefill_wait_leaves_time_for_one_far_rejection(fleet):
    assert fleet.bounds.max_prefill_wait_s + 2 * LONGEST_ROUND_TRIP_S < fleet.config.ttft_target_s


def test_far_replica_that_has_just_become_free_in_a_shortage_gets_no_stream_without_credit(
    fleet, monkeypatch
):
    monkeypatch.setattr(time, "monotonic", lambda: 100.0)
    fleet.add_link(streams=106)
    link = fleet.add_link(0.14)
    assert fleet.choose(create_request()) is None
    monkeypatch.setattr(time, "monotonic", lambda: 101.0)
    assert fleet.choose(create_request()) is link


def test_far_replica_gets_one_stream_at_a_time_without_credit(fleet):
    link = fleet.add_link(0.14)
    assert fleet.choose(create_request()) is link
    link.load.record_start(create_stream(create_request()), False)
    assert fleet.choose(create_request()) is None


@pytest.mark.parametrize("free_count", [1, 3])
def test_one_long_queue_is_no_shortage(fleet, free_count):
    busy_link = fleet.add_link(wait_s=60)
    fleet.add_links(free_count)
    assert fleet.balancer.get_utilization() == (0, 0)
    assert {fleet.choose(create_turn(str(index))) for index in range(50)} <= set(fleet.links) - {busy_link}


def test_one_overfull_replica_is_no_shortage(fleet):
    fleet.add_link(streams=400)
    fleet.add_link()
    assert fleet.balancer.get_utilization()[0] < 0.7


def test_choices_count_as_streams(fleet):
    link = fleet.add_link(credit=100, streams=95)
    assert fleet.choose(create_request(n=16)) is None
    link.load.record_start(create_stream(create_request(n=8)), False)
    assert link.load.stream_count == 103


def test_answer_that_cannot_resume_avoids_a_notice_that_it_would_outlast(fleet):
    link = fleet.add_link(credit=100, remaining_s=9)
    assert fleet.choose(create_request(max_tokens=8000, stream=True)) is link
    assert fleet.choose(create_request(max_tokens=8000, stream=True, logprobs=1)) is None


def test_new_conversation_goes_by_load_and_stays_when_its_replica_is_busier(fleet):
    busy_link, idle_link = fleet.add_link(streams=80), fleet.add_link(streams=10)
    assert fleet.admit(create_turn("topic")) is idle_link
    idle_link.report(streams=95, wait_s=0.5)
    assert fleet.choose(create_turn("topic", 2)) is idle_link
    assert fleet.choose(create_turn("other topic")) is busy_link


def test_conversations_that_never_overlap_use_the_caches_of_all_replicas(fleet):
    links, holders = fleet.add_links(3), set()
    for index in range(30):
        holders.add(fleet.admit(create_turn(str(index), 2)))
        fleet.run_tick()
    assert holders == set(links)


def test_new_conversations_go_only_to_the_cells_lasting_replicas_while_they_have_room(fleet):
    links = fleet.add_links(20)
    links[15].report(credit=100, remaining_s=30)
    fleet.balancer.set_cell(create_plan(links[15:]))
    fleet.balancer.set_links(links)
    assert {fleet.choose(create_turn(str(index), 2)) for index in range(200)} <= set(links[16:])
    for link in links[15:]:
        link.report(streams=200)
    assert fleet.choose(create_turn("topic", 2)) in links[:15]


def test_cell_fills_its_borrowed_replicas_before_the_local_ones_are_nearly_full(fleet):
    fleet.add_link(credit=100, streams=75)
    borrowed_link = fleet.add_link(0.16, credit=100, streams=60)
    assert fleet.choose(create_turn("topic", 2)) is borrowed_link


@pytest.mark.parametrize(("stream_count", "is_overflow"), [(75, False), (95, True)])
def test_cell_uses_a_replica_that_it_has_lent_only_for_overflow(fleet, stream_count, is_overflow):
    own_link, lent_link = fleet.add_link(streams=stream_count), fleet.add_link(streams=60)
    fleet.balancer.set_cell(create_plan([own_link], [lent_link]))
    fleet.balancer.set_links(fleet.links)
    assert (fleet.choose(create_turn("topic", 2)) is lent_link) == is_overflow


@pytest.mark.parametrize(
    ("stream_count", "wait_s", "is_moved"), [(80, 0.0, True), (65, 0.0, False), (80, 0.3, False)]
)
def test_conversation_leaves_a_busier_lent_replica_only_if_prefill_is_spare(
    fleet, stream_count, wait_s, is_moved
):
    lent_link = fleet.add_link()
    fleet.admit(create_turn("topic", 2)).report(streams=stream_count, wait_s=wait_s)
    own_link = fleet.add_link(streams=60, wait_s=wait_s)
    fleet.balancer.set_cell(create_plan([own_link], [lent_link]))
    fleet.balancer.set_links(fleet.links)
    assert (fleet.choose(create_turn("topic", 3)) is own_link) == is_moved


def test_small_share_of_a_large_cell_takes_all_new_conversations_while_it_has_room(fleet):
    links = fleet.add_links(60)
    fleet.balancer.set_cell(create_plan(links[:3], links[3:]))
    fleet.balancer.set_links(links)
    assert {fleet.choose(create_turn(str(index), 2)) for index in range(100)} <= set(links[:3])


def test_prompt_cache_key_joins_different_openings(fleet):
    fleet.add_links(20)
    link = fleet.admit(create_turn("topic", prompt_cache_key="a"))
    assert {fleet.choose(create_turn(str(index), prompt_cache_key="a")) for index in range(20)} == {link}


@pytest.mark.parametrize("fields", [{}, {"prompt_cache_key": "a"}])
def test_api_keys_are_placed_independently(fleet, fields):
    fleet.add_links(20)
    links = {fleet.admit(create_turn("same", 2, api_key_id, **fields)) for api_key_id in range(100)}
    assert len(links) > 15


@pytest.mark.parametrize("fields", [{"opening": "Hello"}, {"prompt_cache_key": "one key for all"}])
def test_conversations_with_one_key_are_spread_and_still_keep_their_replicas(fleet, fields):
    fleet.add_links(20)
    links = [fleet.admit(create_turn(str(index), 2, **fields)) for index in range(1000)]
    assert max(Counter(links).values()) < fleet.bounds.rated_streams
    assert [fleet.choose(create_turn(str(index), 3, **fields)) for index in range(100, 1000)] == links[100:]


def test_identical_requests_are_spread_by_load(fleet):
    fleet.add_links(20)
    for _ in range(1000):
        request = create_turn("same", 2)
        fleet.admit(request).load.record_start(create_stream(request), False)
        for link in fleet.links:
            link.load.prefill_wait_s = 0
    assert max(link.load.stream_count for link in fleet.links) < 70


def test_traffic_without_reuse_is_placed_by_load_until_reuse_returns(fleet):
    fleet.add_links(4)
    for turn_count, has_key in ((1, False), (2, True)):
        for index in range(1000):
            fleet.choose(create_turn(str(index), turn_count))
        request = create_turn("new")
        fleet.choose(request)
        assert bool(request.affinity_key) == has_key


def test_moved_conversation_stays_on_its_new_replica(fleet):
    fleet.add_links(20)
    first_link = fleet.admit(create_turn("topic", 2)).report(streams=1000)
    second_link = fleet.admit(create_turn("topic", 3))
    first_link.report(credit=100)
    assert fleet.choose(create_turn("topic", 4)) is second_link is not first_link


def test_conversation_stays_during_a_notice_until_its_successor_is_warm(fleet):
    fleet.add_links(20)
    link = fleet.admit(create_turn("topic", 2)).report(credit=100, remaining_s=30)
    fleet.run_tick()
    request = create_turn("topic", 3)
    assert fleet.admit(request) is link
    ((successor, warm),) = [(each, warm) for each in fleet.links for warm in each.messages]
    assert warm.body == request.body
    fleet.balancer.placements.apply_changes(successor, {warm.workload.conversation_key: True})
    assert fleet.choose(create_turn("topic", 4)) is successor is not link
    assert fleet.balancer.choose_for_resume(create_stream(request, 5, link, True)) is successor


def test_only_cached_turns_are_admitted_while_all_queues_are_long(fleet):
    links = fleet.add_links(20)
    holder = fleet.admit(create_turn("topic", 2))
    for link in links:
        link.report(credit=100, wait_s=0.9)
    fleet.run_tick()
    assert fleet.choose(create_turn("topic", 3)) is holder
    assert fleet.choose(create_turn("other topic", 3)) is None


@pytest.mark.parametrize(("wait_s", "is_moved"), [(0.0, True), (0.3, False)])
def test_conversation_leaves_a_replica_at_its_rated_streams_only_if_prefill_is_spare(fleet, wait_s, is_moved):
    fleet.add_links(20, wait_s=wait_s)
    link = fleet.admit(create_turn("topic", 2)).report(streams=102, wait_s=wait_s)
    assert (fleet.choose(create_turn("topic", 3)) is not link) == is_moved


@pytest.mark.parametrize(
    ("other_count", "holder_count", "expected"),
    [(80, 110, "moved"), (97, 101, "stayed"), (97, 120, "stayed"), (97, 125, "moved"), (106, 110, "refused")],
)
def test_conversation_stays_on_a_busy_replica_while_the_fleet_is_nearly_full(
    fleet, other_count, holder_count, expected
):
    fleet.add_links(20, streams=other_count - 1)
    holder = fleet.admit(create_turn("topic", 2))
    for link in fleet.links:
        link.report(credit=10_000, streams=holder_count if link is holder else other_count)
    fleet.run_tick()
    link = fleet.choose(create_turn("topic", 3))
    assert {holder: "stayed", None: "refused"}.get(link, "moved") == expected


def test_only_a_lost_replicas_conversations_move_when_the_fleet_changes(fleet):
    links = fleet.add_links(5)
    before = [fleet.admit(create_turn(str(index), 2)) for index in range(2000)]
    fleet.links.remove(links[0])
    fleet.add_links(15)
    after = [fleet.choose(create_turn(str(index), 3)) for index in range(2000)]
    moves = [(old, new) for old, new in zip(before, after, strict=True) if old is not new]
    assert {old for old, _ in moves} == {links[0]}
    assert {new for _, new in moves} == set(fleet.links)


def test_streams_that_would_outlast_a_notice_leave_gradually(fleet):
    link, _ = fleet.add_links(2)
    for index in range(200):
        request = create_turn(str(index), 2, max_tokens=100_000 if index % 2 else 2100)
        fleet.choose(request)
        link.streams[index] = create_stream(request, 20)
        link.streams[index].stream_id = index
    counts = []
    for remaining_s in range(300, 20, -1):
        link.report(remaining_s=remaining_s / 10)
        streams = list(fleet.balancer.list_early_handovers(0.1))
        counts.append(len([link.streams.pop(stream.stream_id) for stream in streams]))
    assert sum(counts) > 95
    assert max(counts) < 15
    assert link.streams.keys() >= set(range(0, 200, 2))


def test_flex_uses_only_spare_streams_and_hides_none_from_standard_requests(fleet):
    link = fleet.add_link(credit=100, streams=50, flex_streams=40)
    assert fleet.choose(create_request(service_tier="flex")) is link
    link.report(credit=100, streams=50, flex_streams=50)
    assert fleet.choose(create_request(service_tier="flex")) is None
    assert fleet.balancer.choose_for_resume(create_stream(create_request(service_tier="flex"))) is None
    far_link = fleet.add_link(0.065, credit=100, streams=50)
    fleet.balancer.set_cell(create_plan([link], [far_link]))
    fleet.balancer.set_links(fleet.links)
    assert fleet.choose(create_request()) is link
    assert fleet.balancer.get_utilization()[0] == 0.5


def test_slow_replica_gets_short_answers_first_and_long_ones_as_a_last_resort(fleet):
    fast_link, slow_link = fleet.add_link(credit=100, streams=10), fleet.add_link(credit=100, speed=0.5)
    slow_link.report(credit=100, speed=0.5)
    assert fleet.choose(create_request(max_tokens=10)) is fast_link
    fast_link.report(credit=100, streams=100)
    assert fleet.choose(create_request(max_tokens=10)) is slow_link
    assert fleet.choose(create_request(max_tokens=500)) is fast_link
    fast_link.report(credit=100, streams=106)
    assert fleet.choose(create_request(max_tokens=500)) is slow_link


def test_very_slow_replica_takes_a_short_answer_while_the_fast_one_prefills(fleet):
    fleet.add_link(credit=100, wait_s=16)
    slow_link = fleet.add_link(credit=100, streams=40, speed=0.25)
    assert fleet.choose(create_request(max_tokens=10)) is slow_link


@pytest.mark.parametrize(("token_count", "stays"), [(1000, False), (16_000, True)])
def test_turn_stays_on_a_slow_replica_if_a_miss_would_cost_more(fleet, token_count, stays):
    fleet.add_links(2)
    holder = fleet.admit(create_turn("topic"))
    holder.report(credit=10_000, speed=0.5)
    fleet.run_tick()
    request = create_turn("topic", 2, max_tokens=500)
    request.prompt_token_count = token_count
    assert (fleet.choose(request) is holder) == stays


def test_resume_leaves_a_lost_region_for_a_replica_outside_the_cells_share(fleet):
    own_link, other_link = fleet.add_link(), fleet.add_link(0.065)
    other_link.entry = ReplicaEntry(other_link.entry.slot_id, "other region", "")
    fleet.balancer.set_cell(create_plan([own_link], [other_link]))
    fleet.balancer.set_links(fleet.links)
    stream = create_stream(create_request(), is_resume=True)
    stream.lost_region = own_link.entry.region
    assert fleet.balancer.choose_for_resume(stream) is other_link


def test_resume_prefers_a_busy_fast_replica_to_an_idle_slow_one(fleet):
    fast_link = fleet.add_link(credit=100, streams=92)
    fleet.add_link(credit=100, speed=0.5)
    assert fleet.balancer.choose_for_resume(create_stream(create_request(), is_resume=True)) is fast_link
