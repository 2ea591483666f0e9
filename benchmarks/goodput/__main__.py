"""Plays events on a fixed fleet under a scenario's final traffic. Prints one line of JSON per event.

python -m benchmarks.goodput SCENARIO --replicas 730 --scale 0.1 notice-20 kill-8

--replicas and --workers are for the full rate, and --scale multiplies them and the rate. Every event starts
from the same warm fleet. bad_per_million is over SCORED_S of that traffic. It counts the bad requests until
the run ends, and continues those of its last TAIL_S until replacements would be ready. That overstates
them unless --recovery-s is long enough for the event's own effects to end before.
"""

import argparse
import asyncio
import json
import logging
import os
import random
import time
from collections import Counter

from msgspec.structs import replace

from benchmarks.goodput.events import EVENTS
from benchmarks.goodput.run import INTERVAL_S, start_run
from spotmesh.sim.scenario import load_scenario

WARM_UP_S = 10
SCORED_S = 840
SHORTAGE_S = 420
TAIL_S = 15


def play_event(run, name, recovery_s):
    started_cpu_s = time.process_time()
    duration_s = EVENTS[name](run.fleet, run.clients) + recovery_s
    intervals = run.play_intervals(duration_s)
    totals, tail = sum(intervals, Counter()), sum(intervals[-TAIL_S // INTERVAL_S :], Counter())
    million_count = totals["requests"] / (len(intervals) * INTERVAL_S) * SCORED_S / 1e6
    later_count = tail["bad"] / TAIL_S * max(0.0, SHORTAGE_S - duration_s)
    return {
        "bad_per_million": round((totals["bad"] + later_count) / million_count),
        "without_tail": round(totals["bad"] / million_count),
        "bad_by_interval": [interval["bad"] for interval in intervals],
        "cached_share": round(totals.pop("cached_tokens", 0) / totals.pop("prompt_tokens"), 3),
        **{name: round(count) for name, count in sorted(totals.items())},
        "cpu_s": round(time.process_time() - started_cpu_s),
    }


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("scenario")
    parser.add_argument("events", nargs="+", choices=EVENTS)
    parser.add_argument("--replicas", type=int, required=True)
    parser.add_argument("--workers", type=int, default=64)
    parser.add_argument("--scale", type=float, default=1.0)
    parser.add_argument("--seed", type=int)
    parser.add_argument("--prefill-rate", type=float, help="replaces the replicas' prefill_tokens_per_s")
    parser.add_argument("--recovery-s", type=int, default=40, help="played after an event is over")
    parser.add_argument("--known-lengths", action="store_true", help="max_tokens is each answer's length")
    parser.add_argument("--cold", action="store_true", help="play the scenario's ramp on empty caches")
    parser.add_argument("--text", action="store_true", help="parse and index real prompts, which is slower")
    parser.add_argument("--verbose", action="store_true", help="log the totals of each interval")
    return parser.parse_intermixed_args()


def main():
    options = parse_options()
    logging.basicConfig(level=logging.INFO if options.verbose else logging.WARNING)
    scenario = load_scenario(options.scenario, fleet_scale=options.scale, seed=options.seed)
    if options.prefill_rate:
        replica = replace(scenario.replica, prefill_tokens_per_s=options.prefill_rate)
        scenario = replace(scenario, replica=replica)
    answer_limit = None if options.known_lengths else scenario.traffic.answer_limit or 32_000
    max_output_tokens = scenario.traffic.max_output_tokens or 3000
    traffic = replace(scenario.traffic, answer_limit=answer_limit, max_output_tokens=max_output_tokens)
    counts = round(options.replicas * options.scale), round(options.workers * options.scale)
    labels = {name: getattr(options, name) for name in ("replicas", "scale", "seed", "known_lengths")}
    with start_run(
        replace(scenario, traffic=traffic), *counts, has_text=options.text, is_cold=options.cold
    ) as run:
        labels["bad_in_warm_up"] = [interval["bad"] for interval in run.play_intervals(WARM_UP_S)]
        for name in options.events:
            # The last event needs no copy of the fleet.
            if name == options.events[-1] or os.fork() == 0:
                asyncio._set_running_loop(run.fleet.loop)
                random.seed(scenario.seed)
                print(
                    json.dumps({"event": name} | labels | play_event(run, name, options.recovery_s)),
                    flush=True,
                )
                os._exit(0)
            os.wait()


if __name__ == "__main__":
    main()
