"""Removes one safety mechanism of the controller at a time, and finds the first seed that notices.

Run `python -m experiments.controller_mutations` from the repository root.
"""

from unittest import mock

from spotmesh.controller.actuation.launcher import Launcher
from spotmesh.controller.actuation.sweep import Sweeper
from spotmesh.controller.state.table import SlotTable
from spotmesh.store.base import Put
from tests.support.control_plane.interleavings import SEEDS_PER_HISTORY, run_interleaving
from tests.support.control_plane.store import StoreClient

SEED_COUNT = 4 * SEEDS_PER_HISTORY


def skip_wait_in_state(state):
    wait_until_stored = SlotTable.wait_until_stored

    async def wait_unless_in_state(table, slot_id):
        record = table.records.get(slot_id)
        if record is None or record.state != state:
            await wait_until_stored(table, slot_id)

    return mock.patch.object(SlotTable, "wait_until_stored", wait_unless_in_state)


def drop_compares(*keys):
    commit = StoreClient.commit

    async def commit_without_compares(client, compares, writes):
        if any(isinstance(write, Put) and write.key == "leader/sequence" for write in writes):
            compares = [compare for compare in compares if compare.key not in keys]
        return await commit(client, compares, writes)

    return mock.patch.object(StoreClient, "commit", commit_without_compares)


def skip_adoption():
    track_machine = Sweeper._track_machine

    def track_recorded_machine(sweeper, identity, *arguments):
        return (
            track_machine(sweeper, identity, *arguments)
            if identity.slot_id in sweeper._table.records
            else None
        )

    return mock.patch.object(Sweeper, "_track_machine", track_recorded_machine)


def skip_replay():
    async def wait_for_observation(launcher, pending):
        if pending.uncertain_at is None:
            await resolve_launch(launcher, pending)

    resolve_launch = Launcher._resolve_launch
    return mock.patch.object(Launcher, "_resolve_launch", wait_for_observation)


MUTATIONS = {
    "launch without waiting for the record": skip_wait_in_state("launching"),
    "terminate without waiting for the record": skip_wait_in_state("terminating"),
    "no fence and no sequence": drop_compares("controller/leader", "leader/sequence"),
    "fence but no sequence": drop_compares("leader/sequence"),
    "no replay of inherited launches": skip_replay(),
    "no adoption": skip_adoption(),
}


def find_first_failure():
    for seed in range(SEED_COUNT):
        try:
            run_interleaving(seed)
        except AssertionError as error:
            return f"seed {seed}: {error}"
    return f"passes {SEED_COUNT} seeds"


if __name__ == "__main__":
    for name, mutation in MUTATIONS.items():
        with mutation:
            print(f"{name}: {find_first_failure()}", flush=True)
