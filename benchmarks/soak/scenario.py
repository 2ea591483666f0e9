"""A scenario with a random fault every 20 to 40 s."""

import random
from pathlib import Path

import yaml

BASE_SCENARIO = Path(__file__).resolve().parents[2] / "examples" / "small.yaml"
ROLES = ("controller", "router", "replica", "store", "ledger", "ledger_store")
SETTLING_S = 90


def draw_event(rng, regions):
    role, targets = rng.choice(ROLES), [rng.choice(regions)]
    reclaim = {"type": "reclaim", "targets": targets, "fraction": 0.5, "over_s": 3}
    return rng.choice(
        [
            {"type": "kill", "role": role, "count": 1, "disk": rng.choice(["keep", "empty", "old"])},
            {"type": "pause", "role": role, "count": 1},
            {"type": "partition", "role": role, "count": 1},
            rng.choice([reclaim, reclaim | {"notice_s": 0}]),
            rng.choice(
                [
                    {"type": "partition", "targets": targets},
                    {"type": "stockout", "targets": targets},
                    {"type": "api_outage", "targets": targets, "mode": rng.choice(["error", "lost_reply"])},
                    {
                        "type": "slow_replicas",
                        "targets": targets,
                        "fraction": 0.3,
                        "speed": rng.choice([0, 0.2]),
                    },
                ]
            ),
        ]
    )


def create_scenario(seed, duration_s):
    rng, regions = random.Random(seed), list(yaml.safe_load(BASE_SCENARIO.read_text())["regions"])
    events, time_s = [], 20
    while time_s < duration_s - SETTLING_S:
        events.append({"at_s": time_s, **draw_event(rng, regions), "for_s": rng.randint(5, 15)})
        time_s += rng.randint(20, 40)
    return {
        "extends": str(BASE_SCENARIO),
        "name": "soak",
        "seed": seed,
        "duration_s": duration_s,
        "replica": {"rated_streams": 30},
        "traffic": {"requests_per_s": [[0, 200]], "duplicate_share": 0.05},
        "events": events,
    }
