"""Where the `risk` policy places a wave's successors, and how long they wait for their launch calls.

Run `python -m benchmarks.wave_placement` from the repository root. Time is simulated. Each affected region
gives 40% of its replicas a notice within 2 s. A zone answers a call in CALL_DURATION_S.
"""

import argparse
import itertools
import random
from collections import Counter

from benchmarks.link_census import GEOGRAPHY_SHARES, build_global_config
from spotmesh.controller.actuation.launcher import MAX_CALLS_PER_OFFERING
from spotmesh.policy.base import Demand, MarketEvent, Replica, Snapshot
from spotmesh.policy.risk import RiskPolicy

CALL_DURATION_S = 0.3
"""Also the interval between passes."""
WAVE_START_S = 200
NOTICE_SPREAD_S = 2.0
NOTICE_SHARE = 0.4
DURATION_S = 25.0
HEADROOM_FACTOR = 1.18


def simulate_wave(replica_count, region_count, seed, has_stockout=False):
    """Return the notice count, the launches by offering, and the time until 90% of the notices have one."""
    config = build_global_config(
        replica_count, 32, policy="risk", load_time_s=360, initial_replicas=replica_count / HEADROOM_FACTOR
    )
    policy, rng, slot_ids, replicas = RiskPolicy(config), random.Random(seed), itertools.count(), []
    demand = Demand(config.initial_replicas * config.replica.rated_streams, 0, GEOGRAPHY_SHARES)

    sold_out_offerings = set()

    def run_pass(now, events, state):
        plan = policy.plan(
            Snapshot(now, replicas, demand, events, sold_out_offerings, config.max_replicas - len(replicas))
        )
        retired_ids = {retirement.slot_id for retirement in plan.retirements}
        offerings = [launch.offering for launch in plan.launches for _ in range(launch.count)]
        replicas[:] = [replica for replica in replicas if replica.slot_id not in retired_ids]
        replicas.extend(Replica(str(next(slot_ids)), offering, state, now) for offering in offerings)
        return offerings

    for now in range(WAVE_START_S):
        run_pass(now, [], "ready")
    regions = list(config.regions)[:region_count]
    exposed = [replica for replica in replicas if replica.offering.region in regions]
    victims = rng.sample(exposed, round(NOTICE_SHARE * len(exposed)))
    notices = [(int(rng.uniform(0, NOTICE_SPREAD_S) / CALL_DURATION_S), replica) for replica in victims]
    launches, answered_count, relaunch_s = Counter(), 0, None
    for step in range(round(DURATION_S / CALL_DURATION_S)):
        now, call_counts = WAVE_START_S + (step + 1) * CALL_DURATION_S, Counter()
        refused = {
            replica.offering
            for replica in replicas
            if has_stockout and replica.state == "launching" and replica.offering.region in regions
        }
        sold_out_offerings.update(refused)
        replicas[:] = [each for each in replicas if each.state != "launching" or each.offering not in refused]
        for replica in replicas:
            if replica.state == "launching" and call_counts[replica.offering] < MAX_CALLS_PER_OFFERING:
                replica.state = "loading"
                call_counts[replica.offering] += 1
        answered_count += call_counts.total()
        if relaunch_s is None and answered_count >= 0.9 * len(notices):
            relaunch_s = round(now - WAVE_START_S, 1)
        due = [replica for notice_step, replica in notices if notice_step == step]
        for replica in due:
            replica.notice_deadline = now + 30
        events = [MarketEvent(now, replica.offering, "preempted") for replica in due]
        events += [MarketEvent(now, offering, "refused") for offering in sorted(refused, key=str)]
        launches.update(run_pass(now, events, "launching"))
    return len(notices), launches, relaunch_s


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--replicas", type=int, nargs="+", default=[550, 2000, 5000])
    parser.add_argument("--wave-regions", type=int, nargs="+", default=[12, 34, 36])
    parser.add_argument("--stockout", action="store_true", help="the affected regions refuse every launch")
    options = parser.parse_args()
    for replica_count, region_count in itertools.product(options.replicas, options.wave_regions):
        results = [simulate_wave(replica_count, region_count, seed, options.stockout) for seed in range(3)]
        print(
            f"{replica_count} replicas, {region_count} regions: notices {[item[0] for item in results]}, "
            f"launches {[item[1].total() for item in results]}, "
            f"most in one zone {[max(item[1].values()) for item in results]}, "
            f"seconds to 90% {[item[2] for item in results]}"
        )


if __name__ == "__main__":
    main()
