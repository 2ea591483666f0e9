"""Promise 4 under crashes and pauses at every store write and market call."""

import functools
import os
import subprocess
import sys
from pathlib import Path

import pytest

from experiments.launch_before_record import ConfirmingObserver, LateRecordStore
from tests.support.control_plane.asynchronous_market import AsynchronousMarket
from tests.support.control_plane.checker import InvariantError
from tests.support.control_plane.interleavings import MARKETS, SEEDS_PER_HISTORY, run_interleaving
from tests.support.control_plane.world import build_config, create_world

SEEDS_PER_TEST = 50
QUICK_SEED_COUNT = 2 * SEEDS_PER_HISTORY
FULL_SEED_COUNT = 20 * SEEDS_PER_HISTORY
NEGATIVE_CONTROL = {"wrap_store": LateRecordStore, "observer_class": ConfirmingObserver}


@pytest.mark.parametrize(
    ("market", "first_seed"),
    [
        pytest.param(market, seed, marks=[] if seed < QUICK_SEED_COUNT else [pytest.mark.scenario])
        for market in MARKETS
        for seed in range(0, FULL_SEED_COUNT // (1 if market == "synchronous" else 4), SEEDS_PER_TEST)
    ],
)
def test_no_machine_is_untracked_or_launched_twice(market, first_seed):
    for seed in range(first_seed, first_seed + SEEDS_PER_TEST):
        try:
            run_interleaving(seed, create_market=MARKETS[market])
        except Exception as error:
            error.add_note(f"replay: python -m tests.support.control_plane.interleavings {seed} {market}")
            raise


@pytest.mark.parametrize("history", range(0, FULL_SEED_COUNT // SEEDS_PER_HISTORY, 2))
def test_seeds_of_one_history_cover_all_of_its_checkpoints(history):
    trace = run_interleaving((history + 1) * SEEDS_PER_HISTORY - 1)
    assert trace.targeted_checkpoint is None
    assert {event[2:] for event in trace.events} == {
        (phase, kind) for phase in ("before", "after") for kind in ("write", "launch", "list", "terminate")
    }


def test_seed_replays_the_same_trace_in_another_process():
    traces = [
        subprocess.run(
            [sys.executable, "-m", "tests.support.control_plane.interleavings", str(SEEDS_PER_HISTORY + 21)],
            cwd=Path(__file__).parents[2],
            env={**os.environ, "PYTHONHASHSEED": hash_seed},
            capture_output=True,
            text=True,
            check=True,
        ).stdout
        for hash_seed in ("1", "2")
    ]
    assert "pause" in traces[0]
    assert traces[0] == traces[1]


def test_replay_that_creates_without_a_token_launches_a_slot_twice():
    create_market = functools.partial(AsynchronousMarket, creates_on_replay=True)
    with pytest.raises(InvariantError, match="no_double_launch"):
        for seed in range(QUICK_SEED_COUNT):
            run_interleaving(seed, create_market=create_market)


def test_checker_rejects_a_launch_before_its_record():
    with pytest.raises(InvariantError, match="launched before its record was stored"):
        run_interleaving(0, **NEGATIVE_CONTROL)


def test_launch_before_the_record_leaves_a_machine_untracked():
    def crash_controllers_during_load(**world_options):
        with create_world(build_config(), **world_options) as world:
            world.checker.requires_record_before_launch = False
            world.run_until(lambda: any(machine.is_confirmed for machine in world.list_machines()), 30)
            world.restart_controllers(after_s=70)
            world.run_for(90)

    crash_controllers_during_load()
    with pytest.raises(InvariantError, match="no_untracked"):
        crash_controllers_during_load(**NEGATIVE_CONTROL)
