import contextlib
import json
import math
from collections import Counter

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from spotmesh.protocol.slots import Offering
from spotmesh.sim.market.model import RegionMarket
from spotmesh.sim.market.types import (
    MarketError,
    OutageError,
    RateLimitError,
    StockoutError,
    TokenMismatchError,
)
from tests.support.documents import load_test_scenario

SPOT_A, SPOT_B = Offering("east", "a", "spot"), Offering("east", "b", "spot")
ON_DEMAND_A, ON_DEMAND_B = Offering("east", "a", "on-demand"), Offering("east", "b", "on-demand")
RECLAIM = {"at_s": 10, "type": "reclaim", "targets": ["east"], "fraction": 0.4, "over_s": 8, "for_s": 100}


def create_market(directory, changes=None, *, trace=None, **flags):
    if trace:
        (directory / "trace.json").write_text(json.dumps({"metadata": {"gap_seconds": 100}, "data": trace}))
        changes = {"regions.east.zones.a": {"spot_capacity": 10, "trace": "trace.json"}} | (changes or {})
    market = RegionMarket(load_test_scenario(directory, changes, **flags), "east")
    market.start(0.0)
    return market


def launch_machines(market, count, offering=SPOT_A, now=-1.0):
    return [market.launch_machine(now, f"slot-{len(market.machines)}", offering) for _ in range(count)]


def get_times(transitions, kind):
    return [transition.time for transition in transitions if transition.kind == kind]


def test_reclaim_spreads_notices_and_holds_capacity_at_what_is_left(tmp_path):
    market = create_market(tmp_path, {"events": [RECLAIM]})
    launch_machines(market, 10)
    [on_demand] = launch_machines(market, 1, ON_DEMAND_A)
    transitions = market.advance(100)
    assert get_times(transitions, "notice") == [10, 12, 14, 16]
    assert get_times(transitions, "terminate") == [40, 42, 44, 46]
    assert on_demand.terminated_at is None
    assert [market.count_available(109, offering) for offering in (SPOT_A, SPOT_B)] == [0, 0]
    assert [market.count_available(110, offering) for offering in (SPOT_A, SPOT_B)] == [94, 100]


def test_harsher_overlapping_reclaim_kills_machines_that_are_under_notice(tmp_path):
    harsher = RECLAIM | {"at_s": 20, "fraction": 1, "over_s": 0, "notice_s": 0, "for_s": 5}
    market = create_market(tmp_path, {"events": [RECLAIM, harsher]})
    launch_machines(market, 10)
    transitions = market.advance(24)
    assert len(get_times(transitions, "notice")) == 4
    assert get_times(transitions, "terminate") == [20] * 10
    assert [market.count_available(now, SPOT_A) for now in (24, 25, 110)] == [0, 6, 100]


def test_trace_drop_reclaims_only_the_excess_and_the_trace_wraps(tmp_path):
    market = create_market(tmp_path, trace=[4, 2, 0])
    launch_machines(market, 7)
    assert get_times(market.advance(199), "notice") == [100, 105]
    assert len(get_times(market.advance(299), "terminate")) == 5
    assert [market.count_available(now, SPOT_A) for now in (299, 300, 400)] == [0, 10, 5]


def test_stockout_refuses_launches_in_its_zone_and_keeps_running_machines(tmp_path):
    stockout = {"at_s": 10, "type": "stockout", "targets": ["east/a"], "for_s": 10}
    market = create_market(tmp_path, {"events": [stockout, stockout | {"at_s": 15, "on_demand": True}]})
    launch_machines(market, 1)
    offerings = (SPOT_A, SPOT_B, ON_DEMAND_A, ON_DEMAND_B)
    counts = [[market.count_available(now, offering) for offering in offerings] for now in (10, 20, 25)]
    assert counts == [[0, 100, 5, 5], [0, 100, 0, 5], [99, 100, 5, 5]]


def test_on_demand_capacity_is_shared_by_the_zones(tmp_path):
    market = create_market(tmp_path)
    launch_machines(market, 5, ON_DEMAND_A)
    with pytest.raises(StockoutError):
        launch_machines(market, 1, ON_DEMAND_B)


def test_refusal_binds_the_token_so_a_fallback_needs_a_new_one(tmp_path):
    market = create_market(tmp_path, trace=[0, 1])
    with pytest.raises(StockoutError):
        market.launch_machine(0, "slot", SPOT_A)
    with pytest.raises(TokenMismatchError):
        market.launch_machine(1, "slot", ON_DEMAND_A)
    assert market.launch_machine(100, "slot", SPOT_A).offering == SPOT_A


def test_refused_launches_use_up_the_launch_bucket_but_not_the_other_bucket(tmp_path):
    market = create_market(tmp_path, {"clouds.aws.api_calls_per_s": 2, "clouds.aws.api_burst": 5}, trace=[0])
    outcomes = Counter()
    for index, now in enumerate([0] * 7 + [1] * 3):
        with pytest.raises(MarketError) as caught:
            market.launch_machine(now, f"slot-{index}", SPOT_A)
        outcomes[now, caught.value.code] += 1
    assert outcomes == {(0, "stockout"): 5, (0, "throttled"): 2, (1, "stockout"): 2, (1, "throttled"): 1}
    for _ in range(20):
        market.list_machines(1)
    with pytest.raises(RateLimitError):
        market.terminate_machine(1, "any")


def test_listing_lags_behind_launch_and_termination(tmp_path):
    market = create_market(tmp_path, {"clouds.aws.list_delay_s": 20})
    [machine] = launch_machines(market, 1, now=0)
    market.terminate_machine(10, machine.machine_id)
    listings = [market.list_machines(now) for now in (19, 20, 30, 1000)]
    assert listings == [[], [(machine, False)], [(machine, True)], []]


def test_error_outage_is_harsher_than_lost_replies(tmp_path):
    outage = {"at_s": 10, "type": "api_outage", "targets": ["aws"], "for_s": 30, "mode": "lost_reply"}
    market = create_market(tmp_path, {"events": [outage, outage | {"at_s": 20, "for_s": 5, "mode": "error"}]})
    assert market.get_outage_mode(10, "a") == "lost_reply"
    [machine] = launch_machines(market, 1, now=10)
    with pytest.raises(OutageError):
        market.terminate_machine(20, machine.machine_id)
    assert (machine.terminated_at, market.count_sellable(20)) == (None, 0)
    assert [market.get_outage_mode(now, None) for now in (25, 40)] == ["lost_reply", None]


def test_billing_runs_from_time_zero_or_launch_to_termination(tmp_path):
    market = create_market(tmp_path)
    launch_machines(market, 1, now=-500)
    [on_demand] = launch_machines(market, 1, ON_DEMAND_A, now=1800)
    market.terminate_machine(2160, on_demand.machine_id)
    assert market.compute_bill(3600) == pytest.approx(10 + 3)


def test_load_times_are_jittered_and_failed_loads_never_become_ready(tmp_path):
    market = create_market(tmp_path, {"replica.load_time_jitter": 0.1, "replica.load_failure_rate": 0.3})
    machines = launch_machines(market, 100, now=0)
    ready_times = get_times(market.advance(1e6), "ready")
    assert 90 <= min(ready_times) < 95 < 105 < max(ready_times) <= 110
    assert 15 < sum(machine.load_time_s == math.inf for machine in machines) == 100 - len(ready_times) < 45


def test_seed_decides_which_machines_are_reclaimed(tmp_path):
    def list_reclaimed_tokens(seed):
        market = create_market(tmp_path, {"events": [RECLAIM]}, seed=seed)
        launch_machines(market, 50)
        return [item.machine.token for item in market.advance(100) if item.kind == "notice"]

    assert list_reclaimed_tokens(1) == list_reclaimed_tokens(1) != list_reclaimed_tokens(2)


CALLS = st.tuples(
    st.integers(0, 25), st.integers(0, 30), st.sampled_from([SPOT_A, SPOT_A, ON_DEMAND_A, None])
)


@settings(max_examples=60)
@given(calls=st.lists(CALLS, min_size=10, max_size=80))
def test_any_calls_keep_one_machine_per_token_and_a_consistent_history(tmp_path_factory, calls):
    events = [RECLAIM | {"at_s": 50}, RECLAIM | {"at_s": 55, "notice_s": 0}]
    market = create_market(tmp_path_factory.mktemp("market"), {"events": events}, trace=[5, 1, 3, 0])
    now = 0
    for delay_s, index, offering in calls:
        now += delay_s
        with contextlib.suppress(MarketError):
            if offering is None:
                market.terminate_machine(now, f"east-{index:06d}")
            else:
                market.launch_machine(now, f"slot-{index}", offering)
    transitions = market.advance(now)
    times = [item.time for item in transitions]
    assert times == sorted(times)
    assert max(Counter((item.machine.token, item.kind) for item in transitions).values(), default=1) == 1
    expected_bill = 0
    for machine in market.machines.values():
        kinds = [item.kind for item in transitions if item.machine is machine]
        assert kinds[0] == "launch"
        assert "terminate" not in kinds[:-1]
        end_time = now if machine.terminated_at is None else machine.terminated_at
        assert end_time <= machine.reclaim_at
        expected_bill += (end_time - machine.launched_at) * (10 if machine.offering == SPOT_A else 30) / 3600
    assert market.compute_bill(now) == pytest.approx(expected_bill)
    remaining = Counter(
        item.offering for item in market.running_machines.values() if item.reclaim_at == math.inf
    )
    assert remaining[SPOT_A] <= [10, 2, 6, 0][now // 100 % 4]
    assert remaining[ON_DEMAND_A] <= 5


def test_boot_failure_bills_machines_that_never_become_ready(tmp_path):
    event = {"at_s": 10, "type": "boot_failure", "targets": ["east/a"], "for_s": 20}
    market = create_market(tmp_path, {"events": [event]})
    sellable_count = market.count_sellable(5)
    assert market.count_sellable(10) < sellable_count
    (failed,) = launch_machines(market, 1, SPOT_A, now=10)
    healthy = launch_machines(market, 1, SPOT_B, now=10) + launch_machines(market, 1, SPOT_A, now=30)
    assert {item.machine for item in market.advance(10_000) if item.kind == "ready"} == set(healthy)
    assert failed.terminated_at is None
    assert market.compute_bill(3610) > 2.9 * market.spec.spot_price


@pytest.mark.parametrize("is_target", [True, False])
def test_region_outage_ends_every_machine_without_a_notice_and_sells_nothing(tmp_path, is_target):
    outage = {"at_s": 10, "type": "region_outage", "targets": ["east" if is_target else "west"], "for_s": 20}
    west = {"cloud": "aws", "geography": "america", "zones": {"a": {"spot_capacity": 1}}}
    market = create_market(tmp_path, {"events": [outage], "regions.west": west})
    launch_machines(market, 2)
    launch_machines(market, 1, ON_DEMAND_A)
    transitions = market.advance(29)
    assert get_times(transitions, "notice") == []
    assert get_times(transitions, "terminate") == [10] * 3 * is_target
    assert (market.count_sellable(29) == 0) == is_target
    assert market.count_sellable(30) > 0
