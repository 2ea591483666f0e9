"""The order in which a worker refuses requests. The balancer is a stand-in that always has a replica."""

import time
import uuid
from types import SimpleNamespace
from unittest.mock import patch

import pytest

from spotmesh.protocol.bounds import TARGET_UTILIZATION
from spotmesh.protocol.ledger import make_request_key
from spotmesh.protocol.load import Tenant
from spotmesh.protocol.openai import CompletionRequest
from spotmesh.router import errors
from spotmesh.router.admission.decision import Admission
from spotmesh.router.scheduling.send_queue import SendQueue
from tests.support.data_plane import create_config
from tests.support.stepping_clock import use_stepping_clock

HEAVY_TENANT, LIGHT_TENANT = Tenant(0, "heavy"), Tenant(0, "1")
IDLE_TENANT = Tenant(0, "no open stream")
LINK = object()


@pytest.fixture
async def admission(tmp_path, monkeypatch):
    """It has 400 open streams, of which 15 are the heavy tenant's. The test sets its capacity."""
    use_stepping_clock(monkeypatch)
    balancer = SimpleNamespace(
        links=[LINK],
        assign_key=lambda _: False,
        choose_for_request=lambda _: LINK,
        choose_spare_link=lambda *_: None,
        list_client_shares=list,
        get_utilization=lambda: (0.5, 0.0),
        count_free_and_total_streams=lambda: (400, 800),
    )
    admission = Admission(create_config(tmp_path), None, balancer, SendQueue(0.01))
    admission.capacity.update = lambda *_, **__: None
    for tenant in [HEAVY_TENANT] * 15 + [Tenant(0, str(index)) for index in range(385)]:
        admission.shedder.add_stream(tenant)
    admission.run_tick(400, 0.0)
    return admission


def choose_link(admission, tenant=LIGHT_TENANT, age_s=0.0, is_flex=False):
    """age_s is the time since the worker refused the request's first attempt. None sends no request ID."""
    key = None if age_s is None else make_request_key(b"key", uuid.uuid4().hex.encode())
    request = CompletionRequest("completions", b"{}", "", 1, 1, True, is_flex=is_flex)
    if age_s:
        with (
            patch("time.monotonic", return_value=time.monotonic() - age_s),
            patch.object(admission.poller, "get_wait_s", return_value=60),
        ):
            assert admission.choose_link(request, tenant, key) is errors.ROUTER_OVERLOADED
    return admission.choose_link(request, tenant, key)


@pytest.mark.parametrize(
    ("pressure", "tenant", "age_s", "is_shed"),
    [
        (0.5, HEAVY_TENANT, 5, True),
        (0.5, HEAVY_TENANT, -5, False),
        (0.5, HEAVY_TENANT, 0, False),
        (0.5, HEAVY_TENANT, None, False),
        (0.5, LIGHT_TENANT, 5, False),
        (0.01, HEAVY_TENANT, 5, True),
        (0.5, IDLE_TENANT, 5, False),
        (0.0, HEAVY_TENANT, 5, False),
    ],
)
async def test_pressure_sheds_an_overdue_request_only_of_a_heavy_tenant(
    admission, pressure, tenant, age_s, is_shed
):
    admission.shedder.get_pressure = lambda _=False: pressure
    assert (choose_link(admission, tenant, age_s) is errors.OVER_FAIR_SHARE) == is_shed


async def test_retries_of_the_heavier_key_are_admitted_at_a_low_pressure(admission):
    admission.shedder.add_stream(Tenant(1, "sole"))
    admission.run_tick(401, 0.0)
    admission.shedder.get_pressure = lambda: 0.01
    assert all(choose_link(admission, IDLE_TENANT, age_s=5) is LINK for _ in range(100))


@pytest.mark.parametrize(("utilization", "is_shed"), [(0.99, False), (1.01, True)])
async def test_overdue_request_is_shed_above_the_rated_streams_before_any_pressure(
    admission, utilization, is_shed
):
    admission.shedder.update_fleet(0.0, utilization / TARGET_UTILIZATION, 0.0, 40, 800)
    assert admission.get_pressure() == 0
    assert (choose_link(admission, HEAVY_TENANT, age_s=5) is errors.OVER_FAIR_SHARE) == is_shed
    assert choose_link(admission, HEAVY_TENANT) is LINK
    assert choose_link(admission, IDLE_TENANT, age_s=5) is LINK


async def test_overdue_request_of_a_key_below_its_equal_share_is_admitted(admission):
    tenant = Tenant(1, "sole")
    for _ in range(50):
        admission.shedder.add_stream(tenant)
    admission.shedder.update_fleet(0.0, 0.98, 0.0, 16, 800)
    assert choose_link(admission, tenant, age_s=5) is LINK


async def test_flex_is_refused_before_any_standard_request_when_the_fleet_fills(admission):
    assert choose_link(admission, is_flex=True) is LINK
    admission.shedder.get_pressure = lambda _=False: 0.01
    assert choose_link(admission, is_flex=True) is errors.OVER_CAPACITY
    assert choose_link(admission, HEAVY_TENANT) is LINK


async def test_slow_worker_refuses_only_flex_and_lowers_its_weight(admission):
    assert admission.get_weight() == 1
    admission.capacity.load = 2.0
    for _ in range(50):
        admission.run_tick(400, 0.0)
    assert choose_link(admission, is_flex=True) is errors.ROUTER_OVERLOADED
    assert choose_link(admission, HEAVY_TENANT) is LINK
    assert 0 < admission.get_weight() < 0.5


async def test_weight_follows_a_lasting_loop_lag_and_recovers_gradually(admission):
    for _ in range(50):
        admission.run_tick(400, 0.1)
    admission.run_tick(400, 0.0)
    assert admission.get_weight() < 0.5
    for _ in range(300):
        admission.run_tick(400, 0.0)
    assert admission.get_weight() == 1


async def test_worker_at_its_rate_refuses_the_heaviest_tenant_first(admission):
    admission.capacity.is_surge, admission.capacity.max_admission_rate = True, 100
    admission.run_tick(400, 0.0)
    while (refusal := choose_link(admission, HEAVY_TENANT)) is LINK:
        pass
    assert refusal is errors.OVER_FAIR_SHARE
    assert choose_link(admission) is LINK
    while choose_link(admission) is LINK:
        pass
    admission.capacity.max_admission_rate = 0
    admission.run_tick(400, 0.0)
    assert admission.is_overloaded()


async def test_single_stall_refuses_nothing_but_a_lasting_backlog_of_requests_does(admission):
    admission.run_tick(400, loop_lag_s=3.0)
    assert choose_link(admission) is LINK
    admission.poller.get_wait_s = lambda _: 1.5
    assert admission.is_overloaded() and choose_link(admission) is errors.ROUTER_OVERLOADED


async def test_request_that_can_no_longer_be_refused_in_time_is_not_shed_for_fairness(admission):
    admission.shedder.get_pressure = lambda *_: 0.9
    assert choose_link(admission, HEAVY_TENANT) is errors.OVER_FAIR_SHARE
    admission.poller.get_wait_s = lambda _: 0.3
    assert choose_link(admission, HEAVY_TENANT) is LINK


async def test_rate_limit_admits_the_requests_that_a_backlog_has_delayed(admission):
    admission.poller.get_wait_s = lambda _: 3.0
    admission.capacity.max_admission_rate = 500
    admission.run_tick(400, 0.0)
    del admission.poller.get_wait_s
    assert all(choose_link(admission) is LINK for _ in range(1000))


async def test_lagging_worker_accepts_no_handoffs(admission):
    admission.run_tick(400, loop_lag_s=0.3)
    assert not admission.accepts_handoffs
    admission.run_tick(400, loop_lag_s=0.0)
    assert admission.accepts_handoffs


async def test_streams_that_wait_for_the_ledger_are_no_surge(admission):
    del admission.capacity.update
    for index in range(20_000):
        admission.shedder.add_stream(Tenant(0, str(index)))
    admission.run_tick(400, 0.0)
    assert admission.committing_count == 20_000
    assert not admission.capacity.is_surge and choose_link(admission) is LINK
    admission.run_tick(20_400, 0.0)
    assert admission.capacity.is_surge
