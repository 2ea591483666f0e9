"""Fairness in a fleet of 1,000 rated streams, in simulated time."""

import itertools
import random
from functools import partial

import pytest

from spotmesh.agent.streams.outbox import MIN_STATUS_INTERVAL_S
from tests.support.simulated_data_plane import compute_refused_share, simulate_data_plane

RATED_STREAMS = 1000
MEAN_STREAM_S = 8
WARM_UP_S, MEASURED_S = 30, 90

_serial_numbers = itertools.count()


def simulate_shortage(directory, clients):
    """clients maps a name to its offered streams and a function that returns a request's key and user.

    Return each client's refused share, and the least use of the rated streams.
    """

    def send_request(create_tenant):
        api_key_id, user = create_tenant()
        attempt = plane.send_request(worker, 1, api_key_id, user=user, max_tokens=100)
        if attempt.stream:
            # Clients hang up, since answers of these lengths would need thousands of tokens a second.
            plane.loop.call_later(random.uniform(0, 2 * MEAN_STREAM_S), attempt.stream._handle_hang_up)
        return attempt

    def schedule_clients(duration_s):
        return {
            name: plane.schedule_load(count / MEAN_STREAM_S, duration_s, partial(send_request, create_tenant))
            for name, (count, create_tenant) in clients.items()
            if count
        }

    with simulate_data_plane(directory, 4, rated_streams=250, tokens_per_s=0.01) as plane:
        worker = plane.add_worker()
        for duration_s in (WARM_UP_S, MEASURED_S):
            attempts, open_counts = schedule_clients(duration_s), []
            for _ in range(round(duration_s / MIN_STATUS_INTERVAL_S)):
                # Tokens would carry load reports this often.
                for replica in plane.replicas:
                    replica.schedule_statuses()
                plane.loop.run_for(MIN_STATUS_INTERVAL_S)
                open_counts.append(len(worker.streams))
    shares = {name: compute_refused_share(attempts[name]) if attempts.get(name) else 0 for name in clients}
    return shares, min(open_counts) / RATED_STREAMS


def create_one_user(key_id):
    return lambda: (key_id, "sole")


def create_many_users(key_id):
    return lambda: (key_id, str(random.randrange(500)))


def create_new_users(key_id):
    return lambda: (key_id, f"new-{next(_serial_numbers)}")


@pytest.mark.parametrize("other_key_streams", [0, 1, 100])
def test_heaviest_tenant_of_a_key_is_capped_and_the_others_are_spared(tmp_path, other_key_streams):
    refused_shares, min_use = simulate_shortage(
        tmp_path,
        {
            "heavy": (2000, create_one_user(1)),
            "light": (700, create_many_users(1)),
            "other key": (other_key_streams, create_one_user(2)),
        },
    )
    assert refused_shares["heavy"] > 0.7
    assert refused_shares["light"] < 0.05 and refused_shares["other key"] < 0.05
    assert min_use > 0.99


@pytest.mark.parametrize("create_heavy_users", [create_new_users, create_many_users, create_one_user])
@pytest.mark.parametrize("create_light_users", [create_many_users, create_one_user])
@pytest.mark.parametrize("light_streams", [1, 20, 400])
def test_key_below_its_equal_share_is_served_whatever_another_key_names_its_users(
    tmp_path, create_heavy_users, create_light_users, light_streams
):
    refused_shares, min_use = simulate_shortage(
        tmp_path, {"heavy": (5000, create_heavy_users(1)), "light": (light_streams, create_light_users(2))}
    )
    assert refused_shares["light"] < 0.1
    assert min_use > 0.99


def test_two_keys_that_both_exceed_the_capacity_get_equal_shares(tmp_path):
    refused_shares, _ = simulate_shortage(
        tmp_path, {"many users": (6000, create_new_users(1)), "one user": (2000, create_one_user(2))}
    )
    first_count, second_count = (
        6000 * (1 - refused_shares["many users"]),
        2000 * (1 - refused_shares["one user"]),
    )
    assert first_count == pytest.approx(second_count, rel=0.15)
