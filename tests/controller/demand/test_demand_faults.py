"""The forecast of flat traffic through faults, with 12 routers and clients that retry the same IDs."""

import itertools
from collections import defaultdict
from dataclasses import dataclass, field

import numpy as np
import pytest

from spotmesh.controller.demand.estimator import DemandEstimator
from spotmesh.policy.forecast import DemandForecaster
from spotmesh.protocol.control import ID_SAMPLE_PERIOD, DemandReport
from tests.support.control_plane.world import build_config

RATE = 1250
ROUTER_COUNT = 12
STREAM_DURATION_S = 8
CLIENT_TIMEOUT_S = 10
MAX_RETRIES = 4
FAULT_START_S = 150


@dataclass
class Router:
    reported_at: int = -1
    request_ids: list = field(default_factory=list)
    """Attempts that the router has not read yet."""
    admitted_counts: list = field(default_factory=list)
    undelivered_reports: list = field(default_factory=list)

    def create_report(self, name, second, admitted_count):
        request_ids, self.request_ids = self.request_ids, []
        interval_s, self.reported_at = second - self.reported_at, second
        self.admitted_counts.append(admitted_count)
        return DemandReport(
            router_name=name,
            region="r0",
            interval_s=interval_s,
            open_stream_count=sum(self.admitted_counts[-STREAM_DURATION_S:]),
            attempt_count=len(request_ids),
            admitted_count=admitted_count,
            refused_count=len(request_ids) - admitted_count,
            prompt_token_count=0,
            sampled_ids=[each for each in request_ids if each % ID_SAMPLE_PERIOD == 0],
            ttft_counts=[],
        )


def simulate_fault(fault, seed, *, fault_s=20, faulty_count=1, rate_factor=1.0):
    """Return the forecast over the initial demand, for each second from the start of the fault.

    The rate is multiplied by rate_factor from the start of the fault.
    """
    rng = np.random.default_rng(seed)
    initial_replicas = RATE * STREAM_DURATION_S / 100
    config = build_config(initial_replicas, load_time_s=360, max_replicas=10_000)
    estimator, forecaster = DemandEstimator(config), DemandForecaster(config)
    routers = [Router() for _ in range(ROUTER_COUNT)]
    retries, ratios = defaultdict(list), []
    fault_end_s = FAULT_START_S + fault_s
    for second in range(fault_end_s + 60):
        active = fault if FAULT_START_S <= second < fault_end_s else None
        count = rng.poisson(RATE * (rate_factor if second >= FAULT_START_S else 1))
        attempts = retries.pop(second, []) + [
            (each, 0) for each in rng.integers(1 << 62, size=count).tolist()
        ]
        refused_share = {"ledger_outage": 1.0, "overload": 0.7}.get(active, 0.0)
        refused_counts = [0] * ROUTER_COUNT
        draws = itertools.chain.from_iterable(rng.random((1000, 2)).tolist() for _ in itertools.count())
        for (request_id, retry_count), (router_draw, refusal_draw) in zip(attempts, draws, strict=False):
            first_index = faulty_count if active == "router_kill" else 0
            index = first_index + int(router_draw * (ROUTER_COUNT - first_index))
            routers[index].request_ids.append(request_id)
            retry = (request_id, retry_count + 1)
            if active == "router_pause" and index < faulty_count:
                if second + CLIENT_TIMEOUT_S <= fault_end_s:
                    retries[second + CLIENT_TIMEOUT_S].append(retry)
            elif refusal_draw < refused_share:
                refused_counts[index] += 1
                if retry_count < MAX_RETRIES:
                    is_blind = request_id % 5 != 0
                    (attempts if is_blind else retries[second + 1]).append(retry)
        for index, router in enumerate(routers):
            router_fault = active if index < faulty_count or active == "controller_pause" else None
            if router_fault in ("router_pause", "router_kill"):
                # The first report after a pause is lost, because the controller has closed the link.
                router.reported_at = second
                continue
            admitted_count = len(router.request_ids) - refused_counts[index]
            router.undelivered_reports.append(router.create_report(str(index), second, admitted_count))
            if router_fault not in ("partition", "controller_pause"):
                for report in router.undelivered_reports:
                    estimator.record_report(report, second)
                router.undelivered_reports.clear()
        if active != "controller_pause":
            estimator.update(second)
            forecast = forecaster.update_forecast(second, estimator.demand)
        ratios.append(forecast.replicas / initial_replicas)
    return ratios[FAULT_START_S:]


@pytest.mark.parametrize("seed", range(2))
@pytest.mark.parametrize(
    ("fault", "fault_s", "faulty_count"),
    [
        ("router_pause", 20, 1),
        ("router_pause", 6, 4),
        ("router_pause", 2, 12),
        ("router_kill", 15, 3),
        ("partition", 40, 3),
        ("controller_pause", 20, 0),
        ("ledger_outage", 15, 0),
        ("overload", 60, 0),
    ],
)
def test_fault_does_not_move_the_forecast(fault, fault_s, faulty_count, seed):
    ratios = simulate_fault(fault, seed, fault_s=fault_s, faulty_count=faulty_count)
    assert min(ratios) > 0.95
    assert max(ratios) < 1.06


@pytest.mark.parametrize("fault", ["router_pause", "controller_pause", "overload"])
def test_step_in_demand_during_a_fault_is_followed(fault):
    assert 1.45 < simulate_fault(fault, seed=0, rate_factor=1.5)[50] < 1.9
