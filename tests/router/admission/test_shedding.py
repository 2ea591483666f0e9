"""Fairness in a fleet of 1,000 rated streams. In each step, every client sends its number of requests."""

import itertools
import random
from collections import Counter, defaultdict

import pytest

from spotmesh.protocol.load import Tenant
from spotmesh.router.admission.fair_share import LoadShedder

STREAM_LIMIT = 1060
STEP_S = 0.1
MEAN_STREAM_STEPS = 80

_serial_numbers = itertools.count()


def simulate_shortage(clients):
    """clients maps a name to its offered streams and a function that returns a request's tenant.

    Return each client's refused share, and the least use of the limit.
    """
    random.seed(1)
    shedder, endings, offered, refused, open_counts = (
        LoadShedder(),
        defaultdict(list),
        Counter(),
        Counter(),
        [],
    )
    for step in range(1200):
        if step == 300:
            offered, refused, open_counts = Counter(), Counter(), []
        for tenant in endings.pop(step, []):
            shedder.remove_stream(tenant)
        free_count = STREAM_LIMIT - shedder.open_count
        shedder.update_fleet(STEP_S, shedder.open_count / STREAM_LIMIT, 0, free_count, STREAM_LIMIT)
        names = [
            name
            for name, (stream_count, _) in clients.items()
            for _ in range(int(stream_count / MEAN_STREAM_STEPS + random.random()))
        ]
        for name in random.sample(names, len(names)):
            tenant = clients[name][1]()
            offered[name] += 1
            if shedder.is_over_fair_share(tenant, shedder.get_pressure()):
                refused[name] += 1
            elif shedder.open_count >= STREAM_LIMIT:
                refused[name] += 1
                shedder.record_capacity_refusal(tenant)
            else:
                shedder.add_stream(tenant)
                endings[step + random.randrange(1, 2 * MEAN_STREAM_STEPS)].append(tenant)
        open_counts.append(shedder.open_count)
    return {name: refused[name] / max(1, offered[name]) for name in clients}, min(open_counts) / STREAM_LIMIT


def create_one_user(key_id):
    return lambda: Tenant(key_id, "sole")


def create_many_users(key_id):
    return lambda: Tenant(key_id, str(random.randrange(500)))


def create_new_users(key_id):
    return lambda: Tenant(key_id, f"new-{next(_serial_numbers)}")


@pytest.fixture(autouse=True)
def restore_random_state():
    state = random.getstate()
    yield
    random.setstate(state)


@pytest.mark.parametrize("other_key_streams", [0, 1, 100])
def test_heaviest_tenant_of_a_key_is_capped_and_the_others_are_spared(other_key_streams):
    refused_shares, min_use = simulate_shortage(
        {
            "heavy": (2000, create_one_user(1)),
            "light": (700, create_many_users(1)),
            "other key": (other_key_streams, create_one_user(2)),
        }
    )
    assert refused_shares["heavy"] > 0.7
    assert refused_shares["light"] < 0.05 and refused_shares["other key"] < 0.05
    assert min_use > 0.95


@pytest.mark.parametrize("create_heavy_users", [create_new_users, create_many_users, create_one_user])
@pytest.mark.parametrize("create_light_users", [create_many_users, create_one_user])
@pytest.mark.parametrize("light_streams", [1, 20, 400])
def test_key_below_its_equal_share_is_served_whatever_another_key_names_its_users(
    create_heavy_users, create_light_users, light_streams
):
    refused_shares, min_use = simulate_shortage(
        {"heavy": (5000, create_heavy_users(1)), "light": (light_streams, create_light_users(2))}
    )
    assert refused_shares["light"] < 0.1
    assert min_use > 0.95


def test_two_keys_that_both_exceed_the_capacity_get_equal_shares():
    refused_shares, _ = simulate_shortage(
        {"many users": (6000, create_new_users(1)), "one user": (2000, create_one_user(2))}
    )
    first_count, second_count = (
        6000 * (1 - refused_shares["many users"]),
        2000 * (1 - refused_shares["one user"]),
    )
    assert first_count == pytest.approx(second_count, rel=0.15)
