"""Stores what a release leaves at each stage of adding a shard. test_stored_shards.py opens the result.

Run `python -m tests.upgrade.create_shard_fixtures VERSION` with that release's `src` first on PYTHONPATH.
"""

import contextlib
import lzma
import sys
from pathlib import Path

import msgspec

from tests.ledger.operator_model import BrokenPromiseError, simulate_operator

STEPS_BY_STAGE = {
    "staged": "list_shards 2",
    "importing": "list_shards 2, interrupt_reshard",
    "sealed": "list_shards 2, pause_importers",
    "resharded": "list_shards 2, reshard",
    "restored parent": "back_up, list_shards 2, reshard, restart_servers 0, recover 0, restore 0, recover 0",
    "recovered child": "list_shards 2, interrupt_reshard, erase 1, recover 1",
}
"""In 0.4.0, the last two leave two owners."""


class Stage(msgspec.Struct):
    time_s: float
    control_values: dict[str, bytes]
    shard_values: list[dict[str, bytes]]
    completed_ids: list[bytes]


def get_fixture_path(version):
    return Path(__file__).parent / "fixtures" / version / "shards.msgpack.xz"


def create_stage(steps):
    with simulate_operator() as operator:
        for step in steps:
            with contextlib.suppress(BrokenPromiseError):
                operator.run_step(step)
        service = operator.service
        service.stop_processes()
        values = [store.values for store in service.stores[:2]]
        return Stage(
            service.loop.time(), service.control_store.values, values, list(operator.client.completions)
        )


if __name__ == "__main__":
    stages = {name: create_stage(steps.split(", ")) for name, steps in STEPS_BY_STAGE.items()}
    get_fixture_path(sys.argv[1]).write_bytes(lzma.compress(msgspec.msgpack.encode(stages)))
