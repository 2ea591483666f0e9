"""The resume protocol keeps promise 1 in its model, and the model notices each broken variant."""

import pytest

from tests.router.streams.reconnect_model import (
    MODES,
    VARIANTS,
    Bounds,
    explore_all_states,
    explore_random_runs,
)

QUICK_BOUNDS = [
    Bounds(1, 1, 0, 1),
    Bounds(1, 1, 1, 0),
    Bounds(1, 1, 0, 0, has_parts=True),
    Bounds(2, 1, 0, 1, has_receipts=False),
    Bounds(1, 1, 1, 0, has_receipts=False),
]


@pytest.mark.parametrize("bounds", QUICK_BOUNDS, ids=str)
def test_design_has_no_violation_in_any_state(bounds):
    violation, trace, state_count = explore_all_states(bounds, "design")
    assert (violation, trace) == ("", []) and state_count > 10_000


@pytest.mark.parametrize("options", MODES, ids=str)
def test_design_has_no_violation_in_longer_random_runs(options):
    assert explore_random_runs(Bounds(3, 4, 2, 2, **options), "design", 1000)[:2] == ("", [])


@pytest.mark.parametrize("variant", [name for name, violation in VARIANTS.items() if violation])
def test_broken_variant_is_caught(variant):
    violations = (explore_random_runs(Bounds(2, 3, 1, 1, **each), variant, 500)[0] for each in MODES)
    assert next(filter(None, violations), None) == VARIANTS[variant]
