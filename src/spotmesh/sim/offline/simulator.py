"""Runs a policy through a scenario and scores it."""

import math
from collections.abc import Callable

import msgspec
import numpy as np

from spotmesh.config.base import ConfigError
from spotmesh.config.policy import PolicyConfig
from spotmesh.policy.base import Demand, Overflow, Plan, Policy, Snapshot
from spotmesh.policy.factory import create_policy
from spotmesh.sim.offline.fleet import SimulatedFleet
from spotmesh.sim.offline.scoring import Result, score_run
from spotmesh.sim.scenario import Scenario, derive_fleet_config
from spotmesh.sim.scenario.demand import OfferedLoad, compute_offered_load
from spotmesh.sim.scenario.events import ReclaimEvent, StockoutEvent
from spotmesh.sim.scenario.fleet import derive_schedules

MAX_STARTUP_S = 300
"""How long before time 0 the policy may launch its first fleet. Those machines load at once."""
DEMAND_DELAY_S = 40
"""A live controller reports no demand for about this long, until open streams reach a steady count."""
PASSES_PER_LOAD_TIME = 24
"""The policy plans at least this often, and also within one step of a notice or a refusal."""
STEPS_PER_LOAD_TIME = 180
DRAIN_STREAM_DURATIONS = 3
"""A retired replica is billed until its longest stream ends: about this many mean durations."""


def create_scenario_policy(scenario: Scenario, policy: PolicyConfig) -> Policy:
    schedules = derive_schedules(scenario, 0.0)
    config = msgspec.structs.replace(derive_fleet_config(scenario), policy=policy, schedules=schedules)
    return create_policy(config, scenario.seed)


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
            run_pass(scenario, policy, fleet, second, None)

    step_s = max(1, int(scenario.replica.load_time_s / STEPS_PER_LOAD_TIME))
    max_interval_s = scenario.replica.load_time_s / PASSES_PER_LOAD_TIME
    planned_at = -1
    generator = np.random.default_rng(scenario.seed)
    for second in range(0, math.ceil(scenario.duration_s), step_s):
        fleet.advance_markets(second)
        if fleet.has_news or second - planned_at >= max_interval_s:
            demand = _measure_demand(scenario, load, planned_at, second, generator)
            run_pass(scenario, policy, fleet, second, demand)
            planned_at = second
            if report_progress is not None:
                report_progress(second)
    return score_run(scenario, load, fleet)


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
        resident_shares=scenario.traffic.get_resident_shares(end),
    )


def run_pass(
    scenario: Scenario, policy: Policy, fleet: SimulatedFleet, now: float, demand: Demand | None
) -> Plan:
    events, fleet.events, fleet.has_news = fleet.events, [], False
    service, overflow = scenario.service, scenario.overflow
    snapshot = Snapshot(
        now,
        list(fleet.replicas.values()),
        demand,
        events,
        fleet.backoff.get_unavailable(now, fleet.ready_count < service.min_ready_replicas),
        max(service.max_replicas - fleet.machine_count, 0),
        prices=fleet.poll_prices(now),
        overflow=Overflow(overflow.max_streams, overflow.price_ratio) if overflow else None,
    )
    fleet.apply_plan(plan := policy.plan(snapshot), now)
    return plan
