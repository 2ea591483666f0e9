"""Recovers a shard together with the shards that this affects. See recovery_plan.py.

The stores change one at a time. Every affected shard is halted first, so that an interrupted recovery leaves
halted shards, and never one that serves IDs which it has gained without a new watermark.
"""

import time
from collections.abc import Sequence

from spotmesh.ledger.format import HEAD_KEY, Header, encode_header
from spotmesh.ledger.layout import IMPORTING, is_compatible_head
from spotmesh.ledger.log import delete_batches
from spotmesh.ledger.ownership import Layout, Ownership, read_layout
from spotmesh.ledger.recovery import halt_log, recover_log
from spotmesh.ledger.recovery_plan import RecoveryError, RecoveryPlan, Resume, plan_recovery
from spotmesh.ledger.resharding import Child, start_import
from spotmesh.ledger.witness import WitnessRecords, select_latest_records
from spotmesh.store.base import Compare, Store, StoreFullError


def _get_wall_time_ms() -> int:
    return int(time.time() * 1000)


class ShardRecovery:
    """Call prepare(), halt_shards() and apply_plan(). After StoreUnavailableError, start again."""

    layout: Layout
    plan: RecoveryPlan

    def __init__(
        self,
        stores: Sequence[Store],
        records: WitnessRecords,
        shard_index: int,
        *,
        discards_log: bool,
        trusts_clocks: bool,
    ) -> None:
        self.records = records
        self.current_index = shard_index
        """The shard whose store was last written, which an error concerns."""
        self._stores = stores
        self._shard_index = shard_index
        self._discards_log = discards_log
        self._trusts_clocks = trusts_clocks
        self._latest_records = select_latest_records(records)
        self._halted_indexes: set[int] = set()

    async def prepare(self) -> None:
        """Set layout and plan, or raise RecoveryError. Changes nothing."""
        self.layout = await read_layout(self._stores, range(len(self._stores)), self._latest_records)
        self.plan = plan_recovery(self.layout, self._shard_index, self._discards_log, self._halted_indexes)

    def select_records(self, shard_index: int) -> WitnessRecords:
        """Return the shard's records, and those of the shards whose IDs may have moved to it."""
        count = len(self._stores)
        ownership = self.plan.owners.get(shard_index, Ownership(shard_index, count))
        return {
            (index, configured_count): record
            for (index, configured_count), record in self.records.items()
            if configured_count != count or ownership.overlaps(Ownership(index, record.shard_count or count))
        }

    async def halt_shards(self) -> None:
        """A shard may change until it is halted, so the plan is made again afterwards."""
        while indexes := set(self.plan.list_shards_to_halt()) - self._halted_indexes:
            for index in sorted(indexes):
                self.current_index = index
                try:
                    await halt_log(self._stores[index], index, len(self._stores), _get_wall_time_ms())
                except StoreFullError:
                    if self._can_grant(index):
                        raise
                self._halted_indexes.add(index)
            await self.prepare()

    async def apply_plan(self) -> dict[int, Header]:
        """Return the first header of each resumed log, by shard index."""
        epochs = [
            max(shard.latest_epoch, shard.head.epoch) for shard in self.layout.shards.values() if shard.head
        ]
        min_epoch = max([0, *epochs, *(record.epoch for record in self._latest_records.values())]) + 1
        headers: dict[int, Header] = {}
        for index, step in self.plan.steps.items():
            self.current_index = index
            if isinstance(step, Resume):
                headers[index] = await self._resume_log(index, step, min_epoch)
            else:
                parent = headers.get(step.parent_index) or self.layout.shards[step.parent_index].head
                assert parent is not None
                await self._restart_import(index, parent, max(_get_wall_time_ms(), min_epoch))
        return headers

    def _can_grant(self, index: int) -> bool:
        """Return whether a server with this configuration could, once the shard's store has space."""
        head = self.layout.shards[index].log_head
        return (
            head is not None
            and head.shard_count != IMPORTING
            and is_compatible_head(head, index, len(self._stores))
        )

    def is_discarded(self, index: int) -> bool:
        return self._discards_log and index == self._shard_index

    async def _resume_log(self, index: int, step: Resume, min_epoch: int) -> Header:
        ownership = Ownership(index, step.shard_count or len(self._stores))
        times_ms = [record.max_id_time_ms for record in self.select_records(index).values()]
        times_ms += [
            shard.head.max_id_time_ms
            for shard in self.layout.shards.values()
            if shard.head and shard.ownership and shard.ownership.overlaps(ownership)
        ]
        return await recover_log(
            self._stores[index],
            index,
            len(self._stores),
            _get_wall_time_ms(),
            discards_log=self.is_discarded(index),
            max_id_time_ms=max(times_ms, default=0),
            trusts_clocks=self._trusts_clocks,
            min_shard_count=step.shard_count,
            min_epoch=min_epoch,
            is_layout_verified=not self.layout.errors,
        )

    async def _restart_import(self, index: int, parent: Header, epoch: int) -> None:
        store, head = self._stores[index], self.layout.shards[index].head
        try:
            if not await start_import(self._stores, Child(index, parent, None), epoch, head):
                raise RecoveryError(f"the log of shard {index} has changed meanwhile. Run the command again")
        except StoreFullError:
            if head and self.is_discarded(index):
                compare = Compare(HEAD_KEY, encode_header(head))
                await delete_batches(store, compare, head.first_position, head.position + 1)
            raise
