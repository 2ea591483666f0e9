import uuid
from collections import Counter

import pytest

from spotmesh.sim.records import RouterEndpoint, RunMetadata
from spotmesh.sim.records.history import Kind
from spotmesh.sim.traffic import count_generators
from spotmesh.sim.traffic.arrivals import ArrivalSchedule, GeneratorShare
from spotmesh.sim.traffic.requests import create_request_id
from tests.support.recorded_run import create_scenario

ROUTER_HOSTS = {"east": "a", "north": "b", "west": "c"}
TRAFFIC = {"requests_per_s": [[0, 2000]], "origins": {"america": 3, "europe": 1}}


def draw_arrivals(scenario, generator_hosts=("a",), east_worker_count=1):
    """Return each generator's arrivals."""
    routers = [
        RouterEndpoint(
            name=name, url="", region=name, host=host, worker_count=east_worker_count if name == "east" else 1
        )
        for name, host in ROUTER_HOSTS.items()
    ]
    metadata = RunMetadata(
        start_time=0, api_key="", model="", routers=routers, generator_hosts=generator_hosts
    )
    schedule = ArrivalSchedule(scenario)
    shares = [GeneratorShare(scenario, metadata, index) for index in range(len(generator_hosts))]
    return [list(schedule.iterate_arrivals(share)) for share in shares]


def test_seed_alone_decides_the_arrivals():
    scenario = create_scenario(duration_s=2.05, duplicate_share=0.1, **TRAFFIC)
    [expected] = draw_arrivals(scenario)
    assert expected == sorted(expected)
    assert 2 < expected[-1].due_s < 2.05
    shares = draw_arrivals(scenario, ["a", "a", "b", "b", "b"])
    assert sorted(arrival for share in shares for arrival in share) == expected
    assert draw_arrivals(create_scenario(duration_s=2.05, seed=2, duplicate_share=0.1, **TRAFFIC)) != [
        expected
    ]


def test_generator_sends_to_its_own_host_and_to_hosts_without_a_generator():
    shares = draw_arrivals(create_scenario(duration_s=1, **TRAFFIC), ["a", "b"])
    assert [{arrival.router_index for arrival in share} for share in shares] == [{0, 2}, {1, 2}]


def test_routers_of_a_geography_get_requests_in_proportion_to_their_workers():
    [arrivals] = draw_arrivals(create_scenario(duration_s=10, **TRAFFIC), east_worker_count=4)
    counts = Counter(arrival.router_index for arrival in arrivals)
    assert counts == pytest.approx({0: 12_000, 1: 5000, 2: 3000}, rel=0.06)


def test_arrivals_have_the_scenarios_distributions():
    shares = {
        "blind_retry_share": 0.3,
        "duplicate_share": 0.1,
        "disconnect_share": 0.2,
        "slow_reader_share": 0.05,
    }
    scenario = create_scenario(duration_s=10, tenant_count=2, tenant_zipf_exponent=2, **shares, **TRAFFIC)
    [arrivals] = draw_arrivals(scenario)

    def compute_mean(get_value):
        return sum(map(get_value, arrivals)) / len(arrivals)

    assert len(arrivals) == pytest.approx(20_000, rel=0.03)
    assert compute_mean(lambda item: item.geography == "europe") == pytest.approx(0.25, rel=0.05)
    assert compute_mean(lambda item: item.output_tokens) == pytest.approx(30, rel=0.05)
    assert compute_mean(lambda item: item.tenant) == pytest.approx(0.2, rel=0.05)
    assert compute_mean(lambda item: item.retries_blindly) == pytest.approx(0.3, rel=0.05)
    assert compute_mean(lambda item: item.duplicate_delay_s >= 0) == pytest.approx(0.1, rel=0.1)
    assert compute_mean(lambda item: item.hang_up_tokens > 0) == pytest.approx(0.2, rel=0.05)
    assert compute_mean(lambda item: item.pause_tokens > 0) == pytest.approx(0.05, rel=0.1)
    assert all(item.hang_up_tokens <= item.output_tokens for item in arrivals)


def test_rate_and_origins_follow_their_curves():
    origins = {"america": [[0, 1], [5, 1], [5, 0]], "europe": [[0, 0], [5, 0], [5, 1]]}
    [arrivals] = draw_arrivals(
        create_scenario(duration_s=10, requests_per_s=[[0, 0], [10, 2000]], origins=origins)
    )
    counts = Counter((item.due_s >= 5, item.geography) for item in arrivals)
    assert counts == pytest.approx({(False, "america"): 2500, (True, "europe"): 7500}, rel=0.06)


def test_kinds_follow_their_weights_and_flex_leaves_standard_arrivals_alone():
    traffic = TRAFFIC | {"kinds": {"tools": 3, "stop": 1}}
    [standard] = draw_arrivals(create_scenario(duration_s=5, **traffic))
    [arrivals] = draw_arrivals(create_scenario(duration_s=5, flex_requests_per_s=[[0, 1000]], **traffic))
    assert arrivals == sorted(arrivals)
    assert [item for item in arrivals if not item.is_flex] == standard
    counts = Counter((item.kind, item.is_chat) for item in arrivals)
    assert counts == pytest.approx({(Kind.TOOLS, True): 11_250, (Kind.STOP, False): 3750}, rel=0.05)


def test_request_id_is_a_uuid_v7_with_the_due_time():
    request_id = uuid.UUID(create_request_id(1_800_000_000.25, (1 << 62) - 1))
    assert (request_id.version, request_id.variant) == (7, uuid.RFC_4122)
    assert request_id.int >> 80 == 1_800_000_000_250


def test_generator_count_follows_the_peak_rate_within_the_run():
    rates = [[0, 10], [100, 25_000], [200, 10]]
    counts = [
        count_generators(create_scenario(duration_s=end_s, requests_per_s=rates)) for end_s in (1, 50, 200)
    ]
    assert 1 == counts[0] < counts[1] < counts[2]
