"""The prefix index's real bound, which the soak scales down."""

import random
import tracemalloc

from spotmesh.agent.cache.prefix_index import PrefixIndex

PROMPT_BYTES = 4096
PROMPT_COUNT = 20_000
"""Of 16 blocks each, which is over six generations."""


def test_distinct_prompts_never_take_more_than_12_mb():
    rng = random.Random(1)
    tracemalloc.start()
    try:
        index = PrefixIndex()
        for _ in range(PROMPT_COUNT):
            index.add_prompt(index.match_prompt(rng.randbytes(PROMPT_BYTES), PROMPT_BYTES))
        _, peak_bytes = tracemalloc.get_traced_memory()
    finally:
        tracemalloc.stop()
    assert peak_bytes < 12e6
