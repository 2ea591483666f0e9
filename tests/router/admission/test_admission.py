"""The order in which a worker refuses requests, on a fleet of 1,000 rated streams in simulated time."""

import itertools
from unittest.mock import patch

import pytest

from spotmesh.protocol.load import Tenant
from tests.support.simulated_data_plane import simulate_data_plane

HEAVY_USER, LIGHT_USER, IDLE_USER = "heavy", "1", "no open stream"
BURST_COUNT, LOW_BURST_COUNT = 1039, 1019
"""Open streams."""


class BusyWorker:
    """It has 400 open streams, of which 15 are the heavy user's. Tests set its CPU's capacity and backlog."""

    def __init__(self, plane):
        self.run_for = plane.loop.run_for
        self.dispatcher = plane.add_worker()
        self.admission = self.dispatcher.admission
        self._plane, self._serial_numbers = plane, itertools.count()
        # Without any overload, the heaviest tenant's limit rises from 1,000 streams to 1,050 in this time.
        self.run_for(9)
        for _ in range(15):
            self.send_request(HEAVY_USER)
        self.fill_streams(400)

    def fill_streams(self, stream_count):
        while len(self.dispatcher.streams) < stream_count:
            assert self.send_request(str(len(self.dispatcher.streams) - 15)) == "open"
            self.run_for(0.001)
        self.run_for(0.5)

    def send_request(self, user=LIGHT_USER, age_s=0.0, **fields):
        """Return its outcome so far. age_s is the time since its first refusal. None sends no request ID."""
        request_id = None if age_s is None else str(next(self._serial_numbers))
        fields = {"request_id": request_id, "user": user, "max_tokens": 1000} | fields
        if age_s:
            with self.delay_reads(60):
                assert self._plane.send_request(self.dispatcher, **fields).outcome == "router_overloaded"
            self.run_for(age_s)
        return self._plane.send_request(self.dispatcher, **fields).outcome

    def delay_reads(self, wait_s):
        return patch.object(self.admission.poller, "get_wait_s", return_value=wait_s)

    def run_ticks(self, count, loop_lag_s=0.0):
        for _ in range(count):
            self.run_for(0.001)
            self.dispatcher.run_tick(0.0, loop_lag_s)


@pytest.fixture
def worker(tmp_path):
    with simulate_data_plane(tmp_path, 4, rated_streams=250, tokens_per_s=0.1) as plane:
        yield BusyWorker(plane)


@pytest.mark.parametrize(
    ("stream_count", "user", "age_s", "is_shed"),
    [
        (BURST_COUNT, HEAVY_USER, 5, True),
        (BURST_COUNT, HEAVY_USER, 0.5, False),
        (BURST_COUNT, HEAVY_USER, 0, False),
        (BURST_COUNT, HEAVY_USER, None, False),
        (BURST_COUNT, LIGHT_USER, 5, False),
        (BURST_COUNT, IDLE_USER, 5, False),
        (LOW_BURST_COUNT, HEAVY_USER, 5, True),
        (1010, HEAVY_USER, 5, True),
        (1010, HEAVY_USER, 0, False),
        (1010, IDLE_USER, 5, False),
        (990, HEAVY_USER, 5, False),
    ],
)
def test_overdue_request_is_shed_only_above_the_rated_streams_and_of_a_heavy_tenant(
    worker, stream_count, user, age_s, is_shed
):
    worker.fill_streams(stream_count)
    assert worker.send_request(user, age_s) == ("over_fair_share" if is_shed else "open")


def test_retries_of_an_idle_tenant_of_the_heavier_key_are_admitted(worker):
    worker.send_request("sole", api_key_id=1)
    worker.fill_streams(LOW_BURST_COUNT)
    assert all(worker.send_request(IDLE_USER, age_s=5, max_tokens=1) == "open" for _ in range(100))


def test_overdue_request_of_a_key_below_its_equal_share_is_admitted(worker):
    for _ in range(50):
        worker.send_request("sole", api_key_id=1)
    worker.fill_streams(BURST_COUNT)
    assert worker.send_request("sole", age_s=5, api_key_id=1) == "open"


def test_flex_is_refused_before_any_standard_request_when_the_fleet_fills(worker):
    assert worker.send_request(service_tier="flex", max_tokens=1) == "open"
    worker.fill_streams(LOW_BURST_COUNT)
    assert worker.send_request(service_tier="flex") == "over_capacity"
    assert worker.send_request(HEAVY_USER) == "open"


def test_slow_worker_refuses_only_flex_and_lowers_its_weight(worker):
    assert worker.admission.get_weight() == 1
    worker.admission.capacity.load = 2.0
    worker.run_for(5)
    assert worker.send_request(service_tier="flex") == "router_overloaded"
    assert worker.send_request(HEAVY_USER) == "open"
    assert 0 < worker.admission.get_weight() < 0.5


def test_weight_follows_a_lasting_loop_lag_and_recovers_gradually(worker):
    worker.run_ticks(50, loop_lag_s=0.1)
    worker.run_for(0.1)
    assert worker.admission.get_weight() < 0.5
    worker.run_for(30)
    assert worker.admission.get_weight() == 1


def test_worker_at_its_rate_refuses_the_heaviest_tenant_first(worker):
    capacity = worker.admission.capacity
    capacity.is_surge, capacity.max_admission_rate = True, 100
    worker.run_for(0.1)
    while (outcome := worker.send_request(HEAVY_USER)) == "open":
        pass
    assert outcome == "over_fair_share"
    assert worker.send_request() == "open"
    while worker.send_request() == "open":
        pass
    capacity.max_admission_rate = 0
    worker.run_for(0.1)
    assert worker.admission.is_overloaded() and worker.send_request(IDLE_USER) == "router_overloaded"


def test_single_stall_refuses_nothing_but_a_lasting_backlog_of_requests_does(worker):
    worker.run_ticks(1, loop_lag_s=3.0)
    assert worker.send_request() == "open"
    with worker.delay_reads(1.5):
        assert worker.admission.is_overloaded() and worker.send_request() == "router_overloaded"


def test_request_that_can_no_longer_be_refused_in_time_is_not_shed_for_fairness(worker):
    worker.fill_streams(1100)
    assert worker.send_request(HEAVY_USER) == "over_fair_share"
    with worker.delay_reads(0.3):
        assert worker.send_request(HEAVY_USER) == "open"


def test_rate_limit_admits_the_requests_that_a_backlog_has_delayed(worker):
    worker.admission.capacity.max_admission_rate = 300
    with worker.delay_reads(3.0):
        worker.run_for(0.1)
    assert all(worker.send_request(str(index)) == "open" for index in range(600))


def test_lagging_worker_accepts_no_handoffs(worker):
    worker.run_ticks(1, loop_lag_s=0.3)
    assert not worker.admission.accepts_handoffs
    worker.run_for(0.1)
    assert worker.admission.accepts_handoffs


def test_streams_that_wait_for_the_ledger_are_no_surge(worker):
    admission = worker.admission
    del admission.capacity.update
    for _ in range(20_000):
        admission.shedder.add_stream(Tenant(0, LIGHT_USER), choice_count=0)
    worker.run_ticks(1)
    assert admission.committing_count == 20_000
    assert not admission.capacity.is_surge and worker.send_request() == "open"
    admission.run_tick(20_400, 0.0)
    assert admission.capacity.is_surge


def test_sole_tenant_is_told_of_the_shortage_and_not_of_its_share(tmp_path):
    with simulate_data_plane(tmp_path, 4, rated_streams=25, tokens_per_s=0.1) as plane:
        dispatcher, outcomes = plane.add_worker(), set()
        for _ in range(200):
            outcomes.add(plane.send_request(dispatcher, user="sole", max_tokens=1000).outcome)
            plane.loop.run_for(0.02)
        assert outcomes == {"open", "over_capacity"}
