"""Promise 4 with real controllers and the real provider, against the fake in virtual time."""

import functools

import pytest

from tests.support.control_plane.interleavings import SEEDS_PER_HISTORY, run_interleaving
from tests.support.gce.compute import ASSUMPTIONS, STOCKOUT
from tests.support.gce.simulated import GceMarket

SEEDS = range(0, 8 * SEEDS_PER_HISTORY, 69)
"""Three or so from each of eight histories, with both crashes and pauses."""


@pytest.mark.parametrize(
    ("assumptions", "insert_error"),
    [("default", STOCKOUT), ("keeps_disks", STOCKOUT), ("all", STOCKOUT), ("all", (503, "INTERNAL_ERROR"))],
)
def test_no_instance_or_disk_is_untracked_and_no_slot_is_launched_twice(assumptions, insert_error):
    market = functools.partial(GceMarket, assumptions=ASSUMPTIONS[assumptions], insert_error=insert_error)
    for seed in SEEDS:
        try:
            run_interleaving(seed, create_market=market)
        except Exception as error:
            error.add_note(f"seed {seed}")
            raise
