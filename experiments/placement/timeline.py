"""Accounts for the cost of a short scenario: the real demand estimator and policy, with a pass every second.

Only the scenario's reclaims and stockouts are played. With conversations, the cached share is a model: that
of an infinite cache, at most MAX_CACHED_SHARE, less what the lost replicas held.
"""

import argparse
import math
import statistics
from collections import Counter

import numpy as np
from msgspec.structs import replace

from spotmesh.config.policy import PolicyConfig
from spotmesh.controller.demand.estimator import DemandEstimator
from spotmesh.protocol.control import DemandReport
from spotmesh.sim.offline import simulator
from spotmesh.sim.offline.fleet import SimulatedFleet
from spotmesh.sim.offline.scoring import score_run
from spotmesh.sim.scenario import derive_fleet_config, load_scenario
from spotmesh.sim.scenario.demand import compute_miss_shares, compute_offered_load
from spotmesh.sim.scenario.events import ReclaimEvent, StockoutEvent
from spotmesh.sim.scenario.lengths import load_lengths

MAX_CACHED_SHARE = 0.89
CACHE_REFILL_S = 60.0
ROUTER_DURATION_FACTOR = 1.012
"""Routers see a stream for longer than its replica does."""


class Routers:
    """Reports the scenario's traffic to a demand estimator."""

    def __init__(self, scenario, load):
        self.estimator = DemandEstimator(derive_fleet_config(scenario))
        self.cached_share = 0.0
        self._scenario, self._load = scenario, load
        self._miss_shares = compute_miss_shares(scenario)
        self._prompt_tokens = load_lengths(scenario).mean_prompt_tokens
        self._generator = np.random.default_rng(scenario.seed)
        self._regions = {region.geography: name for name, region in scenario.regions.items()}
        self._stream_s = load.stream_counts.sum() / load.requests_per_s.sum()
        self._cold_share = 0.0
        self._ready_count = 0

    def report_second(self, second, ready_count):
        self._cold_share *= math.exp(-1 / CACHE_REFILL_S)
        self._cold_share += max(self._ready_count - ready_count, 0) / max(ready_count, 1)
        self._ready_count = ready_count
        self.cached_share = min(1 - self._miss_shares[second], MAX_CACHED_SHARE) * (1 - self._cold_share)
        stream_count = self._load.stream_counts[second] * -math.expm1(-(second + 1) / self._stream_s)
        for geography, share in self._scenario.traffic.get_origin_shares(second).items():
            count = int(self._generator.poisson(share * self._load.requests_per_s[second]))
            tokens = round(count * self._prompt_tokens)
            open_count = int(self._generator.poisson(ROUTER_DURATION_FACTOR * share * stream_count))
            report = DemandReport(
                geography, self._regions[geography], 1.0, open_count, count, count, 0, tokens, [], []
            )
            cached_tokens = round(tokens * self.cached_share)
            report = replace(
                report, engine_prompt_token_count=tokens, cached_prompt_token_count=cached_tokens
            )
            self.estimator.record_report(report, second)
        self.estimator.update(second)


def count_billed_units(config, fleet, second):
    """Return the capacity that is billed in `second`, by what it does."""
    units = Counter()
    for slot_id, machine in fleet._machines.items():
        if machine.termination_cause is None:
            replica = fleet.replicas.get(slot_id)
            is_leaving = replica is None or replica.notice_deadline is not None
            state = "leaving" if is_leaving else replica.state
            units[state] += config.get_capacity_units(machine.offering.machine_type)
    return units


def play_scenario(scenario, print_interval_s):
    config, load = derive_fleet_config(scenario), compute_offered_load(scenario)
    policy, routers = simulator.create_scenario_policy(scenario, PolicyConfig()), Routers(scenario, load)
    fleet, totals = SimulatedFleet(scenario, 24), Counter()
    for second in range(-60, int(scenario.duration_s)):
        fleet.advance_markets(second)
        if second >= 0:
            routers.report_second(second, fleet.ready_count)
        plan = simulator.run_pass(scenario, policy, fleet, second, routers.estimator.demand)
        units = count_billed_units(config, fleet, second)
        if second >= scenario.score_from_s:
            totals.update(units)
        if print_interval_s and second >= 0 and second % print_interval_s == 0:
            print(
                f"{second:5} cached {routers.cached_share:.2f} forecast {plan.needed_replicas:4.0f} "
                f"target {plan.target_replicas * plan.mean_units:4.0f} ready {units['ready']:4.0f} "
                f"loading {units['loading']:3.0f} leaving {units['leaving']:3.0f} "
                f"retired {fleet.counters['retirements']}"
            )
    result = score_run(scenario, load, fleet)
    needed = load.needed_replicas[int(scenario.score_from_s) :].sum()
    return {
        "cost": result.report.relative_cost,
        "spare": (totals["ready"] / needed - 1) / 3,
        "loading": totals["loading"] / needed / 3,
        "leaving": totals["leaving"] / needed / 3,
        "unserved": result.report.unserved_per_million,
        "ready at 300 s": result.ready_replicas[300],
        "least ready": result.ready_replicas[int(scenario.score_from_s) :].min(),
        "mean ready": result.report.mean_ready_replicas,
        "retirements": fleet.counters["retirements"],
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario")
    parser.add_argument("--seeds", type=int, default=1)
    parser.add_argument("--fleet-scale", type=float, default=1.0)
    parser.add_argument("--print-interval-s", type=int, default=0)
    options = parser.parse_args()
    rows = []
    for seed in range(options.seeds):
        scenario = load_scenario(options.scenario, fleet_scale=options.fleet_scale, seed=seed)
        events = [event for event in scenario.events if isinstance(event, ReclaimEvent | StockoutEvent)]
        rows.append(play_scenario(replace(scenario, events=events), options.print_interval_s))
    for name in rows[0]:
        values = [row[name] for row in rows]
        print(f"{name}: {statistics.fmean(values):.4g} ({min(values):.4g} to {max(values):.4g})", end="; ")
    print()


if __name__ == "__main__":
    main()
