"""Writes the synthetic traces in this directory. They imitate no real cloud's data.

Each is a Markov chain: full capacity for hours, then a shortage whose depth varies until it ends.
"""

import json
import random
from pathlib import Path

GAP_S = 600
SAMPLE_COUNT = 7 * 86400 // GAP_S
MAX_COUNT = 8
MEAN_SHORTAGE_S = 5400
MEAN_FULL_CAPACITY_S = {"stable": 86400, "variable": 21600, "volatile": 7200}


def generate_counts(name: str) -> list[int]:
    generator = random.Random(name)
    counts = [MAX_COUNT]
    while len(counts) < SAMPLE_COUNT:
        count = counts[-1]
        if count == MAX_COUNT:
            if generator.random() < GAP_S / MEAN_FULL_CAPACITY_S[name]:
                count = generator.randrange(MAX_COUNT // 2 + 1)
        elif generator.random() < GAP_S / MEAN_SHORTAGE_S:
            count = MAX_COUNT
        else:
            count = min(MAX_COUNT - 1, max(0, count + generator.choice((-1, 0, 0, 1))))
        counts.append(count)
    return counts


if __name__ == "__main__":
    for name in MEAN_FULL_CAPACITY_S:
        trace = {"metadata": {"gap_seconds": GAP_S}, "data": generate_counts(name)}
        Path(__file__).with_name(f"{name}.json").write_text(json.dumps(trace) + "\n")
