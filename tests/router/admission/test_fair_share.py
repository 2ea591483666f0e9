"""A shortage is shared by the resource that is short, across workers."""

import itertools
import random
import time
import uuid

import pytest

from tests.support.simulated_data_plane import compute_refused_share, count_outcomes, simulate_data_plane


def draw_length():
    """4 s on average, at 5 tokens per second."""
    return {"max_tokens": random.randint(10, 32)}


def compute_mean_stream_count(attempts):
    served_s = sum(attempt.duration_s for attempt in attempts if attempt.outcome == "complete")
    return served_s / (max(each.sent_at for each in attempts) - min(each.sent_at for each in attempts))


def drop_first_third(attempts):
    return attempts[len(attempts) // 3 :]


@pytest.mark.parametrize(
    ("create_heavy_fields", "light_fields"),
    [
        (lambda: {"user": str(random.randrange(1000))}, {"api_key_id": 1}),
        (lambda: {"user": "heavy"}, {"user": "light"}),
    ],
    ids=["keys", "tenants"],
)
def test_flood_of_one_worker_spares_a_light_client_of_another(tmp_path, create_heavy_fields, light_fields):
    with simulate_data_plane(tmp_path, 4, rated_streams=40, tokens_per_s=5) as plane:
        first, second = plane.add_worker(), plane.add_worker()
        heavy = plane.schedule_load(
            120, 30, lambda: plane.send_request(first, **create_heavy_fields(), **draw_length())
        )
        light = plane.schedule_load(
            5, 30, lambda: plane.send_request(second, **light_fields, **draw_length())
        )
        plane.loop.run_for(36)
    assert compute_refused_share(drop_first_third(light)) < 0.1
    assert compute_mean_stream_count(drop_first_third(heavy) + drop_first_third(light)) > 0.85 * 160


def test_each_choice_counts_toward_a_share(tmp_path):
    with simulate_data_plane(tmp_path, 4, rated_streams=40, tokens_per_s=5) as plane:
        worker = plane.add_worker()
        plane.schedule_load(15, 30, lambda: plane.send_request(worker, choice_count=8, **draw_length()))
        light = plane.schedule_load(10, 30, lambda: plane.send_request(worker, api_key_id=1, **draw_length()))
        plane.loop.run_for(30)
    assert compute_refused_share(drop_first_third(light)) < 0.1


@pytest.mark.parametrize("worker_count", [1, 2])
@pytest.mark.parametrize("light_fields", [{"api_key_id": 1}, {"user": "light"}], ids=["keys", "tenants"])
def test_prefill_shortage_is_charged_to_the_long_prompts(tmp_path, light_fields, worker_count):
    with simulate_data_plane(
        tmp_path, 4, rated_streams=40, tokens_per_s=5, prefill_tokens_per_s=5000
    ) as plane:
        workers = [plane.add_worker() for _ in range(worker_count)]
        heavy = plane.schedule_load(30, 30, lambda: plane.send_request(workers[0], 2000))
        light = plane.schedule_load(
            10, 30, lambda: plane.send_request(workers[-1], **light_fields, **draw_length())
        )
        plane.loop.run_for(30)
    assert not count_outcomes(light)["over_fair_share"]
    assert compute_refused_share(light) < 0.1
    assert compute_refused_share(heavy) < 0.72


@pytest.mark.parametrize(("worker_count", "max_refused_share"), [(1, 0.02), (4, 0.04)])
def test_light_key_of_a_small_fleet_is_served_from_the_start(tmp_path, worker_count, max_refused_share):
    users = map(str, itertools.count())
    with simulate_data_plane(tmp_path, 3, rated_streams=8, tokens_per_s=5) as plane:
        workers = [plane.add_worker() for _ in range(worker_count)]
        heavy = plane.schedule_load(
            40, 120, lambda: plane.send_request(random.choice(workers), user=next(users), **draw_length())
        )
        light = plane.schedule_load(
            1, 120, lambda: plane.send_request(random.choice(workers), api_key_id=1, **draw_length())
        )
        plane.loop.run_for(125)
    assert compute_refused_share(light) < max_refused_share
    assert compute_mean_stream_count(heavy + light) > 0.75 * 24


def test_slow_client_clock_does_not_lower_a_share(tmp_path):
    def send_request(offset_s):
        time_ms = int((time.time() + offset_s) * 1000)
        request_id = str(uuid.UUID(int=time_ms << 80 | 7 << 76 | 2 << 62 | random.getrandbits(62)))
        return plane.send_request(
            worker, request_id=request_id, user=str(random.randrange(1000)), **draw_length()
        )

    with simulate_data_plane(tmp_path, 2, rated_streams=40, tokens_per_s=5) as plane:
        worker = plane.add_worker()
        slow = plane.schedule_load(20, 40, lambda: send_request(-2))
        accurate = plane.schedule_load(20, 40, lambda: send_request(30))
        plane.schedule_load(2, 40, lambda: plane.send_request(worker, api_key_id=1, **draw_length()))
        plane.loop.run_for(40)
    assert compute_refused_share(slow) == pytest.approx(compute_refused_share(accurate), abs=0.08)


@pytest.mark.parametrize("rated_streams", [4, 12])
def test_occasional_request_of_a_second_key_reserves_little(tmp_path, rated_streams):
    with simulate_data_plane(tmp_path, 2, rated_streams=rated_streams, tokens_per_s=5) as plane:
        worker = plane.add_worker()
        heavy = plane.schedule_load(
            2 * rated_streams, 80, lambda: plane.send_request(worker, **draw_length())
        )
        plane.send_requests(9, 10, lambda: plane.send_request(worker, api_key_id=1, max_tokens=4))
    assert compute_mean_stream_count(heavy) > 2 * rated_streams - 2
