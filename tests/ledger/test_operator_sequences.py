"""Every short sequence of the operator's steps and faults, and longer ones by seed. See operator_model.py.

After each step, no UUIDv7 and no ID of an intact shard completes twice, no ID without a completion gets
COMPLETED, and no two active shards own one ID. After the last, the commands that the processes name restore
the service.

`python -m tests.ledger.test_operator_sequences FIRST_SEED END_SEED` runs more seeds.
"""

import contextlib
import io
import itertools
import random
import sys

import pytest

from tests.ledger.operator_model import BrokenPromiseError, simulate_operator

START_STATES = {
    "one shard": (1, ["back_up"]),
    "file edited": (1, ["back_up", "edit_list 2"]),
    "staged": (1, ["back_up", "list_shards 2"]),
    "importing": (1, ["list_shards 2", "interrupt_reshard", "back_up"]),
    "sealed, import paused": (1, ["list_shards 2", "interrupt_reshard", "back_up", "pause_importers"]),
    "resharded": (1, ["back_up", "list_shards 2", "reshard", "restart_servers 0", "recover 0"]),
    "new with two shards": (2, ["back_up"]),
    "two of four": (2, ["back_up", "list_shards 4"]),
    "shard removed": (2, ["back_up", "change_count 1", "edit_list 2"]),
}
"""The first shard count, and the steps that follow."""
FAILURES = ("", "host_failure", "site_failure", "late_agent")
SHORT_STEPS = [
    *(f"{step} {index}" for step in ("erase", "restore", "recover", "discard_log") for index in range(2)),
    "erase 0 host_failure",
    "erase 0 site_failure",
    "erase 0 late_agent",
    "erase 1 site_failure",
    "restore 0 site_failure",
    "restore 1 site_failure",
    "discard_full_log 0",
    "list_shards 2",
    "reshard",
    "reboot",
    "stop_store 1",
    "stop_control_store",
    "erase_control_store",
]
PART_COUNT = 4
SEEDED_STEP_COUNT = 12
SEEDS_PER_TEST = 40


def run_sequence(shard_count, steps, **options):
    """Return the broken promise and the steps up to it, or None."""
    done_steps = []
    try:
        with (
            contextlib.redirect_stdout(io.StringIO()),
            contextlib.redirect_stderr(io.StringIO()),
            simulate_operator(shard_count, **options) as operator,
        ):
            for step in [*steps, "follow_runbook"]:
                done_steps.append(step)
                operator.run_step(step)
    except BrokenPromiseError as error:
        return f"{error}: run_sequence({shard_count}, {done_steps}, **{options})"
    return None


def draw_step(rng):
    index, commit_count = rng.choice([0, 0, 0, 1, 1, 1, 2, 3]), rng.randint(1, 4)
    removal_fault = rng.choice(["", "without_control_store"])
    groups = [
        [f"{step} {count}" for step in ("edit_list", "list_shards", "list_shards") for count in (2, 4)],
        ["reshard", "reshard", f"interrupt_reshard {commit_count}", "pause_importers", "resume_importers"],
        [
            "back_up",
            "back_up",
            "follow_runbook",
            "wait 10",
            f"change_count {rng.randint(1, 4)} {removal_fault}",
        ],
        [f"{step} {index} {failure}" for step in ("erase", "restore") for failure in ("", *FAILURES)],
        [f"recover {index}"] * 3 + [f"{step} {index} {commit_count}" for step in ("recover", "discard_log")],
        [f"{step} {index}" for step in ("discard_log", "discard_full_log", "discard_checkpoint")],
        [f"restart_servers {index}", "restart_router", "reboot", "reboot site_failure"],
        [
            f"stop_store {index}",
            "start_stores",
            *(f"{x}_control_store" for x in ("stop", "erase", "restore")),
        ],
    ]
    return rng.choice(rng.choices(groups, [3, 3, 3, 4, 3, 1, 2, 2])[0])


def run_seed(seed):
    rng = random.Random(seed)
    shard_count, first_steps = rng.choice([*START_STATES.values(), (4, ["back_up"])])
    return run_sequence(
        shard_count,
        [*first_steps, *(draw_step(rng) for _ in range(SEEDED_STEP_COUNT))],
        store_kind=rng.choice(["etcd", "sqlite"]),
        server_count=rng.choice([1, 1, 2]),
        retention_s=rng.choice([3600, 3600, 20]),
    )


@pytest.mark.parametrize("part", range(PART_COUNT))
@pytest.mark.parametrize("start_state", START_STATES)
def test_no_pair_of_steps_breaks_a_promise(start_state, part):
    shard_count, first_steps = START_STATES[start_state]
    pairs = list(itertools.product(SHORT_STEPS, repeat=2))[part::PART_COUNT]
    assert not [error for pair in pairs if (error := run_sequence(shard_count, [*first_steps, *pair]))]


@pytest.mark.parametrize("first_seed", range(0, 4 * SEEDS_PER_TEST, SEEDS_PER_TEST))
def test_no_longer_sequence_breaks_a_promise(first_seed):
    assert not list(filter(None, map(run_seed, range(first_seed, first_seed + SEEDS_PER_TEST))))


REGRESSIONS = {
    "shards-1": "list_shards 2, erase 0, recover 0",
    "shards-2": "back_up, list_shards 2, reshard, restart_servers 0, recover 0, restore 0, recover 0",
    "shards-4": "stop_control_store, erase 0 site_failure",
    "shards-5": "edit_list 2, erase 0 host_failure",
    "shards-6": "list_shards 2, discard_full_log 0",
    "shards-10": "list_shards 2, interrupt_reshard, erase 1, recover 1",
    "paused importer": "list_shards 2, interrupt_reshard, back_up, pause_importers, restore 0, recover 0",
    "longer list": "list_shards 2, pause_importers, stop_store 0, list_shards 4, recover 1, recover 3",
    "late agent": "edit_list 2, erase_control_store, erase 0 late_agent",
}


@pytest.mark.parametrize("store_kind", ["etcd", "sqlite"])
@pytest.mark.parametrize("name", REGRESSIONS)
def test_sequence_that_once_completed_an_id_twice(name, store_kind):
    assert run_sequence(1, REGRESSIONS[name].split(", "), store_kind=store_kind) is None


@pytest.mark.parametrize(
    "steps", [[], ["list_shards 2", "interrupt_reshard"]], ids=["one shard", "importing"]
)
def test_unconfirmed_id_never_gets_completed_when_its_batch_is_trimmed(steps):
    assert run_sequence(1, [*steps, *["wait 2"] * 40], retention_s=20) is None


if __name__ == "__main__":
    errors = [(seed, error) for seed in range(*map(int, sys.argv[1:])) if (error := run_seed(seed))]
    sys.exit("\n".join(f"seed {seed}: {error}" for seed, error in errors) or None)
