"""Runs a policy through a scenario and scores it."""

import math
from collections.abc import Callable
from dataclasses import dataclass

import msgspec
import numpy as np
from numpy.typing import NDArray

from spotmesh.config.base import ConfigError
from spotmesh.config.policy import PolicyConfig
from spotmesh.policy.base import Demand, Policy, Snapshot
from spotmesh.policy.factory import create_policy
from spotmesh.protocol.bounds import derive_replica_bounds
from spotmesh.sim.offline.fleet import SimulatedFleet
from spotmesh.sim.scenario import Scenario, derive_fleet_config
from spotmesh.sim.scenario.demand import OfferedLoad, compute_offered_load, compute_reference_bill
from spotmesh.sim.scenario.events import ReclaimEvent, StockoutEvent

MAX_STARTUP_S = 300
"""How long before time 0 the policy may launch its first fleet. Those machines load at once."""
DEMAND_DELAY_S = 40
"""A live controller reports no demand for about this long, until open streams reach a steady count."""
PASSES_PER_LOAD_TIME = 24
"""The policy plans at least this often, and also within one step of a notice or a refusal."""
STEPS_PER_LOAD_TIME = 180
DRAIN_STREAM_DURATIONS = 3
"""A retired replica is billed until its longest stream ends: about this many mean durations."""


class Report(msgspec.Struct, frozen=True, kw_only=True):
    unserved_per_million: float
    relative_cost: float
    served_cost_with_flex: float | None
    """The bill over the on-demand bill for the work done, if flex requests take all that they may."""
    shortfall_time_share: float
    """Share of the seconds with fewer replicas ready than needed."""
    min_ready_share: float
    """The lowest ratio of ready to needed replicas."""
    below_floor_s: int
    """Seconds with fewer than min_ready_replicas ready, or in fewer than min_regions."""
    mean_needed_replicas: float
    mean_ready_replicas: float
    mean_ready_on_demand_replicas: float
    counts: dict[str, int]


@dataclass(frozen=True)
class Result:
    """Each array has one entry per second from time 0."""

    report: Report
    needed_replicas: NDArray[np.float64]
    ready_replicas: NDArray[np.int64]
    ready_on_demand_replicas: NDArray[np.int64]


def create_scenario_policy(scenario: Scenario, policy: PolicyConfig) -> Policy:
    return create_policy(msgspec.structs.replace(derive_fleet_config(scenario), policy=policy), scenario.seed)


def simulate_scenario(
    scenario: Scenario, policy: Policy, report_progress: Callable[[float], None] | None = None
) -> Result:
    """`report_progress` receives the simulated time in seconds."""
    validate_scenario(scenario)
    load = compute_offered_load(scenario)
    stream_s = float(load.stream_counts.sum() / max(load.requests_per_s.sum(), 1e-9))
    fleet = SimulatedFleet(scenario, DRAIN_STREAM_DURATIONS * stream_s)
    for second in range(-MAX_STARTUP_S, 0):
        fleet.advance_markets(second)
        if second == -MAX_STARTUP_S or fleet.has_news:
            _run_pass(scenario, policy, fleet, second, None)

    step_s = max(1, int(scenario.replica.load_time_s / STEPS_PER_LOAD_TIME))
    max_interval_s = scenario.replica.load_time_s / PASSES_PER_LOAD_TIME
    planned_at = -1
    generator = np.random.default_rng(scenario.seed)
    for second in range(0, math.ceil(scenario.duration_s), step_s):
        fleet.advance_markets(second)
        if fleet.has_news or second - planned_at >= max_interval_s:
            demand = _measure_demand(scenario, load, planned_at, second, generator)
            _run_pass(scenario, policy, fleet, second, demand)
            planned_at = second
            if report_progress is not None:
                report_progress(second)
    return _score_run(scenario, load, fleet)


def validate_scenario(scenario: Scenario) -> None:
    traffic = scenario.traffic
    times_s = [0, scenario.duration_s, *(time_s for time_s, _ in traffic.requests_per_s)]
    has_traffic = any(traffic.get_request_rate(min(time_s, scenario.duration_s)) for time_s in times_s)
    if not has_traffic and not scenario.service.min_ready_replicas:
        raise ConfigError(f"scenario {scenario.name} has no traffic and no floor, so it has no relative cost")
    for event in scenario.events:
        if not isinstance(event, ReclaimEvent | StockoutEvent):
            raise ConfigError(
                f"scenario {scenario.name} has a `{event.type}` event at {event.at_s:g} s; the offline "
                "simulator applies only `reclaim` and `stockout`. Use `spotmesh run` for other faults"
            )


def _measure_demand(
    scenario: Scenario, load: OfferedLoad, start: int, end: int, generator: np.random.Generator
) -> Demand | None:
    """Return the mean over the past seconds from `start` to `end`, with the noise of Poisson arrivals."""
    if end < DEMAND_DELAY_S:
        return None
    expected_count = float(load.requests_per_s[start:end].sum())
    weight = (generator.poisson(expected_count) / expected_count if expected_count else 1.0) / (end - start)
    return Demand(
        weight * float(load.stream_counts[start:end].sum()),
        weight * float(load.prompt_tokens_per_s[start:end].sum()),
        scenario.traffic.get_origin_shares(end),
    )


def _run_pass(
    scenario: Scenario, policy: Policy, fleet: SimulatedFleet, now: float, demand: Demand | None
) -> None:
    events, fleet.events, fleet.has_news = fleet.events, [], False
    service = scenario.service
    snapshot = Snapshot(
        now,
        list(fleet.replicas.values()),
        demand,
        events,
        fleet.backoff.get_unavailable(now, fleet.ready_count < service.min_ready_replicas),
        max(service.max_replicas - fleet.machine_count, 0),
    )
    fleet.apply_plan(policy.plan(snapshot), now)


def _count_per_second(intervals: list[tuple[float, float]], second_count: int) -> NDArray[np.int64]:
    """Return how many of `intervals` contain the middle of each second."""
    edges = np.rint(np.clip(np.array(intervals).reshape(-1, 2), 0, second_count)).astype(np.int64)
    starts, ends = (np.bincount(column, minlength=second_count + 1) for column in edges.T)
    return np.cumsum(starts - ends)[:-1]


def _score_run(scenario: Scenario, load: OfferedLoad, fleet: SimulatedFleet) -> Result:
    bill = sum(market.compute_bill(scenario.duration_s) for market in fleet.markets.values())
    needed = load.needed_replicas
    by_region: dict[str, list[tuple[float, float]]] = {name: [] for name in scenario.regions}
    on_demand_intervals = []
    for start, end, machine in fleet.list_ready_intervals():
        by_region[machine.offering.region].append((start, end))
        if machine.offering.capacity_type == "on-demand":
            on_demand_intervals.append((start, end))
    ready, region_counts = np.zeros((2, len(needed)), dtype=np.int64)
    for intervals in by_region.values():
        region_ready = _count_per_second(intervals, len(needed))
        ready += region_ready
        region_counts += region_ready > 0
    on_demand = _count_per_second(on_demand_intervals, len(needed))
    floor = scenario.service.min_ready_replicas
    is_below_floor = (ready < floor) | (region_counts < min(scenario.service.min_regions, floor))
    bounds = derive_replica_bounds(derive_fleet_config(scenario))
    served = np.maximum(np.minimum(needed, ready), ready * bounds.flex_streams / bounds.rated_streams)
    served_bill = compute_reference_bill(scenario, served)
    report = Report(
        unserved_per_million=float(1e6 * np.maximum(needed - ready, 0).sum() / needed.sum()),
        relative_cost=bill / compute_reference_bill(scenario, needed),
        served_cost_with_flex=bill / served_bill if served_bill else None,
        shortfall_time_share=float(np.mean(ready < needed)),
        min_ready_share=float(np.min(ready[needed > 0] / needed[needed > 0])),
        below_floor_s=int(is_below_floor.sum()),
        mean_needed_replicas=float(needed.mean()),
        mean_ready_replicas=float(ready.mean()),
        mean_ready_on_demand_replicas=float(on_demand.mean()),
        counts=dict(sorted(fleet.counters.items())),
    )
    return Result(report, needed, ready, on_demand)
