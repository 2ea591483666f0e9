import itertools
import math

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from spotmesh.policy.headroom import compute_expected_shortfalls, compute_loss_distribution, find_headroom

OUTCOMES = st.lists(st.tuples(st.floats(0, 0.5), st.integers(1, 9)), min_size=1, max_size=2)


@settings(max_examples=60)
@given(st.lists(OUTCOMES, max_size=4), st.integers(0, 30))
def test_expected_shortfalls_match_enumeration(sources, max_loss):
    expected = np.zeros(max_loss + 1)
    complete_sources = [[*source, (1 - sum(p for p, _ in source), 0)] for source in sources]
    for outcomes in itertools.product(*complete_sources):
        loss = min(sum(count for _, count in outcomes), max_loss)
        expected += math.prod(p for p, _ in outcomes) * np.maximum(loss - np.arange(max_loss + 1), 0)
    distribution = compute_loss_distribution(sources, max_loss)
    assert compute_expected_shortfalls(distribution, 0) == pytest.approx(expected, abs=1e-9)


def test_demand_noise_alone_gives_the_normal_loss_function():
    shortfalls = compute_expected_shortfalls(compute_loss_distribution([], 0), 10)
    assert shortfalls[0] == pytest.approx(10 / math.sqrt(2 * math.pi), rel=0.01)


def test_headroom_is_the_smallest_within_the_budget():
    shortfalls = compute_expected_shortfalls(compute_loss_distribution([[(0.01, 10)]], 20), 0)
    assert [find_headroom(shortfalls, budget) for budget in (0.2, 0.035, 0.001)] == [0, 7, 10]
