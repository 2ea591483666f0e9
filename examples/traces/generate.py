"""Writes the synthetic traces in this directory. They imitate no real cloud's or user's data.

Each capacity trace is a Markov chain: full capacity for hours, then a shortage whose depth varies until it
ends. In conversations.csv, each prompt is one of a few system prompts and a history that keeps growing.
"""

import json
import random
from pathlib import Path

GAP_S = 600
SAMPLE_COUNT = 7 * 86400 // GAP_S
MAX_COUNT = 8
MEAN_SHORTAGE_S = 5400
MEAN_FULL_CAPACITY_S = {"stable": 86400, "variable": 21600, "volatile": 7200}
CONVERSATION_COUNT = 40
MEAN_TURN_COUNT = 25
SYSTEM_PROMPT_TOKENS = (300, 400, 500)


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


def generate_conversation_rows() -> list[str]:
    generator = random.Random("conversations")
    rows, time_s = ["time_s,prompt_tokens,output_tokens,key_tokens,segments"], 0.0
    for index in range(CONVERSATION_COUNT):
        system_tokens = generator.choice(SYSTEM_PROMPT_TOKENS)
        history_tokens = generator.randint(30, 150)
        key_tokens = system_tokens + history_tokens
        for _ in range(generator.randint(2, 2 * MEAN_TURN_COUNT - 2)):
            output_tokens = min(1000, round(generator.lognormvariate(5.1, 0.8)))
            segments = f"s{system_tokens}:{system_tokens} p{index}:{history_tokens}"
            rows.append(
                f"{time_s:.1f},{system_tokens + history_tokens},{output_tokens},{key_tokens},{segments}"
            )
            history_tokens += generator.randint(5, 65)
            time_s += min(300.0, generator.lognormvariate(3.0, 1.0))
    return rows


if __name__ == "__main__":
    Path(__file__).with_name("conversations.csv").write_text("\n".join(generate_conversation_rows()) + "\n")
    for name in MEAN_FULL_CAPACITY_S:
        trace = {"metadata": {"gap_seconds": GAP_S}, "data": generate_counts(name)}
        Path(__file__).with_name(f"{name}.json").write_text(json.dumps(trace) + "\n")
