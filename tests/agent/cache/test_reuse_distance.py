"""Bucketed reuse distances, compared with an exact LRU list."""

import random

import pytest

from spotmesh.agent.cache.reuse_distance import MAX_RELATIVE_ERROR, ReuseDistances


@pytest.mark.parametrize("seed", range(3))
def test_distance_is_close_to_the_exact_one(seed):
    rng, distances = random.Random(seed), ReuseDistances()
    sizes = [rng.randint(1, 1000) for _ in range(2000)]
    prompt_numbers = {}
    for index in rng.choices(range(len(sizes)), k=5000):
        if number := prompt_numbers.pop(index, None):
            exact = sum(sizes[other] for other, used_at in prompt_numbers.items() if used_at > number)
            assert (1 - MAX_RELATIVE_ERROR) * exact <= distances.get_distance(number) <= exact
            distances.remove_bytes(number, sizes[index])
        prompt_numbers[index] = distances.add_prompt(sizes[index])
