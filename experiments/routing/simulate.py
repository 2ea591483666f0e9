"""Plays a scenario's traffic and reclaims on a fixed fleet in virtual time. Prints one line of JSON.

python -m experiments.routing.simulate SCENARIO --fleet-scale 0.1 --replicas 68 [--variant NAME] [--seed N]

Clients do not retry. Replicas are spread evenly over the geographies.
"""

import argparse
import itertools
import json
import random
from types import SimpleNamespace
from unittest.mock import patch

from msgspec.structs import asdict, replace

from experiments.routing.fleet import Clock, Fleet, Replica
from experiments.routing.variants import VARIANTS
from spotmesh.agent.service import HANDOVER_MARGIN_S
from spotmesh.config.router import LimitsConfig
from spotmesh.protocol.openai import CompletionRequest
from spotmesh.router.directory import ReplicaEntry
from spotmesh.sim.scenario import derive_fleet_config, load_scenario
from spotmesh.sim.scenario.schema import interpolate_curve
from spotmesh.sim.traffic.arrivals import ArrivalSchedule, GeneratorShare
from spotmesh.sim.traffic.prompts import PromptWriter

BAD_CAUSES = ("refused", "late_refusals", "late_first", "late_end")
FIRST_DEMAND_S = 40
"""About when a controller has measured demand."""


def list_regions(scenario):
    """Return one region for each origin."""
    regions = {region.geography: name for name, region in scenario.regions.items()}
    return [regions[geography] for geography in scenario.traffic.origins]


def iterate_requests(scenario, regions):
    """Yield each request with its arrival."""
    routers = [SimpleNamespace(region=region, worker_count=1, host="") for region in regions]
    share = GeneratorShare(scenario, SimpleNamespace(generator_hosts=[""], routers=routers), 0)
    writer = PromptWriter(scenario)
    for arrival in ArrivalSchedule(scenario).iterate_arrivals(share):
        prompt = writer.create_prompt(arrival)
        segments = [content for _, content in writer.split_messages(arrival, prompt)]
        request = CompletionRequest(
            endpoint="chat",
            body=prompt,
            user=str(arrival.tenant),
            prompt_token_count=arrival.prompt_tokens,
            max_tokens=arrival.output_tokens,
            is_streaming=True,
            segments=segments,
            opening_count=min(2, len(segments)),
        )
        yield arrival, request


class Run:
    def __init__(self, scenario, replica_count, worker_count):
        self.regions = list_regions(scenario)
        fleet_config = derive_fleet_config(scenario)
        config = SimpleNamespace(
            **asdict(fleet_config),
            get_round_trip_s=fleet_config.get_round_trip_s,
            limits=LimitsConfig(),
            routers={name: SimpleNamespace(region=name, worker_count=worker_count) for name in self.regions},
        )
        self.clock, self._scenario, self._demand = Clock(), scenario, {}
        self.fleet = Fleet(scenario, config, self.clock)
        self._serial_numbers = itertools.count()
        self._add_replicas([self.regions[index % len(self.regions)] for index in range(replica_count)])
        self.fleet.run_steps()
        self.clock.call_later(FIRST_DEMAND_S, self._publish_demand)
        for event in scenario.events:
            self.clock.call_later(event.at_s, self._give_notices, event)

    def _add_replicas(self, regions):
        for region in regions:
            entry = ReplicaEntry(f"slot-{self._scenario.seed}-{next(self._serial_numbers)}", region, "")
            self.fleet.replicas.append(Replica(self.fleet, entry))
        self._update_links()

    def _update_links(self):
        for worker in self.fleet.workers:
            worker.update_links(self._demand)

    def _publish_demand(self):
        traffic, replica = self._scenario.traffic, self._scenario.replica
        stream_count = interpolate_curve(traffic.requests_per_s, self.clock.now) * 8
        shares = traffic.get_origin_shares(self.clock.now)
        self._demand = {name: share * stream_count / replica.rated_streams for name, share in shares.items()}
        self._update_links()
        self.clock.call_later(5, self._publish_demand)

    def _give_notices(self, event):
        """Take the same share of each region, as the markets do."""
        replicas = sorted(self.fleet.replicas, key=lambda each: (each.entry.region, random.random()))
        count = round(event.fraction * len(replicas))
        targets = [replicas[index * len(replicas) // count] for index in range(count)]
        for replica in targets:
            replica.handover_at = self.clock.now + event.notice_s - HANDOVER_MARGIN_S
            replica.entry = replace(replica.entry, has_notice=True)
        self.clock.call_later(1, self._update_links)
        self.clock.call_later(event.notice_s - HANDOVER_MARGIN_S, self._remove_replicas, targets)
        regions = [replica.entry.region for replica in targets]
        self.clock.call_later(event.for_s + self._scenario.replica.load_time_s, self._add_replicas, regions)

    def _remove_replicas(self, targets):
        for replica in targets:
            replica.hand_over_streams()
            self.fleet.replicas.remove(replica)
        self._update_links()


def simulate(scenario, options):
    random.seed(scenario.seed)
    run = Run(scenario, options.replicas, options.workers)
    for module in ("balancing.balancer", "replicas.load"):
        patch(f"spotmesh.router.{module}.time", run.clock).start()
    patch(
        "spotmesh.agent.admission.scheduler.PrefillScheduler.take_prompt",
        lambda scheduler, now: scheduler._queue.take_prompt(now),
    ).start()
    totals, workers, logged = run.fleet.totals, run.fleet.workers, {"at_s": 0}
    for arrival, request in iterate_requests(scenario, run.regions):
        run.clock.run_until(arrival.due_s)
        workers[arrival.router_index * options.workers + random.randrange(options.workers)].handle_request(
            request
        )
        if options.log_interval and arrival.due_s >= logged["at_s"] + options.log_interval:
            print(
                int(arrival.due_s),
                {name: count - logged.get(name, 0) for name, count in totals.items()},
                flush=True,
            )
            logged = {**totals, "at_s": int(arrival.due_s)}
        if totals["refused"] > options.max_refusals:
            break
    return {
        "simulated_s": round(run.clock.now),
        "bad_per_million": round(1e6 * sum(totals[cause] for cause in BAD_CAUSES) / totals["requests"]),
        "cached_token_share": round(totals["cached_tokens"] / totals["prompt_tokens"], 3),
        "max_wait_s": round(run.fleet.max_wait_s, 2),
    } | {name: totals[name] for name in ("requests", "overdue", "shed", "rejections", "warm", *BAD_CAUSES)}


def create_parser(description):
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("scenario")
    parser.add_argument("--fleet-scale", type=float, default=0.1)
    parser.add_argument("--replicas", type=int, required=True)
    parser.add_argument("--one-geography", action="store_true")
    parser.add_argument("--seed", type=int)
    parser.add_argument("--duration", type=float, help="end before the scenario does, in seconds")
    parser.add_argument("--max-refusals", type=int, default=5000, help="end the run after this many")
    return parser


def load_options(options):
    scenario = load_scenario(options.scenario, fleet_scale=options.fleet_scale, seed=options.seed)
    if options.one_geography:
        origins = {next(iter(scenario.traffic.origins)): 1.0}
        scenario = replace(scenario, traffic=replace(scenario.traffic, origins=origins))
    return replace(scenario, duration_s=options.duration or scenario.duration_s)


def main():
    parser = create_parser(__doc__)
    parser.add_argument("--workers", type=int, default=2, help="per geography")
    parser.add_argument("--variant", choices=VARIANTS, default="product")
    parser.add_argument("--log-interval", type=int, help="print the counts of each interval, in seconds")
    options = parser.parse_args()
    for variant_patch in VARIANTS[options.variant]:
        variant_patch.start()
    labels = {name: getattr(options, name) for name in ("variant", "fleet_scale", "replicas", "seed")}
    print(json.dumps(labels | simulate(load_options(options), options)))


if __name__ == "__main__":
    main()
