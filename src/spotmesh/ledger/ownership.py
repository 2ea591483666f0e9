"""Which shard owns which IDs, according to the stores. The length of ledger.shards is no evidence of that.

Only a head that follows a batch shows ownership. An empty store shows nothing: its shard may be new, listed
but not yet added, or lost. If a store is unreachable, empty or halted, the latest record of its shard in the
control store takes its place. Such a record lags behind a seal, so its overlap alone proves no conflict.
"""

import asyncio
import math
from collections.abc import Iterable, Mapping, Sequence
from typing import NamedTuple

import msgspec

from spotmesh.ledger.format import (
    HEAD_KEY,
    IMPORT_KEY,
    LAYOUT_EPOCH_KEY,
    SEAL_KEY,
    Header,
    decode_header,
    get_batch_key,
)
from spotmesh.ledger.layout import IMPORTING, ImportRecord
from spotmesh.ledger.witness import WitnessRecord
from spotmesh.store.base import Store, StoreUnavailableError, read_value


class Ownership(NamedTuple):
    """The IDs whose digest is shard_index modulo shard_count."""

    shard_index: int
    shard_count: int

    def overlaps(self, other: "Ownership") -> bool:
        return (self.shard_index - other.shard_index) % math.gcd(self.shard_count, other.shard_count) == 0

    def includes(self, configured_index: int) -> bool:
        """Return whether these are also the IDs that the configuration assigns to configured_index."""
        return configured_index % self.shard_count == self.shard_index

    def can_overlap(self, other_index: int, configured_count: int) -> bool:
        """Return whether shard other_index overlaps under any count that divides configured_count."""
        counts = (count for count in range(other_index + 1, configured_count + 1))
        return any(
            self.overlaps(Ownership(other_index, count)) for count in counts if configured_count % count == 0
        )


class StoredShard(msgspec.Struct, frozen=True):
    """What a shard's store shows of its layout."""

    head: Header | None = None
    import_record: ImportRecord | None = None
    layout_epoch: int = 0
    """See LAYOUT_EPOCH_KEY."""
    is_sealed: bool = False
    batch_epoch: int = 0
    """That of the last batch. A halt raises the head's to the latest that any process has seen."""

    @property
    def log_head(self) -> Header | None:
        """None also for a head that only marks an empty store as halted."""
        return self.head if self.head and self.head.position else None

    @property
    def ownership(self) -> Ownership | None:
        head = self.log_head
        is_owner = head is not None and head.shard_count != IMPORTING
        return Ownership(head.shard_index, head.shard_count) if head and is_owner else None

    @property
    def unfinished_import(self) -> ImportRecord | None:
        return self.import_record if self.log_head and not self.ownership else None

    @property
    def latest_epoch(self) -> int:
        """Of this log, or of the parent's when it was last copied."""
        parent_epoch = self.import_record.checkpoint.epoch if self.import_record else 0
        return max(self.batch_epoch, parent_epoch)

    @property
    def is_unused(self) -> bool:
        """Whether the log was started as a new service's, and has had no UUIDv7, recovery or seal."""
        head = self.log_head
        return head is not None and not (head.epoch or head.max_id_time_ms or self.is_sealed)


class Layout:
    """Performs no I/O."""

    def __init__(
        self,
        shard_count: int,
        shards: dict[int, StoredShard],
        errors: dict[int, str],
        records: Mapping[int, WitnessRecord],
    ) -> None:
        """shard_count is the configured one. errors has the cause for each store that was not reached.

        records has the latest of each shard in the control store, as far as they are known.
        """
        self.shard_count = shard_count
        self.shards = shards
        self.errors = errors
        self.records = records
        stored = {
            index: shard.ownership
            for index, shard in shards.items()
            if shard.ownership and shard.ownership.shard_index == index
        }
        self.obsolete_logs = {
            index: ownership
            for index, ownership in stored.items()
            if any(
                self._has_replaced(other, ownership) for other in stored.values() if other.shard_index < index
            )
        }
        """By index, those whose IDs a later recovery gave to a parent that refuses all of their UUIDv7s."""
        self.owners = {index: item for index, item in stored.items() if index not in self.obsolete_logs}

    def has_later_record(self, parent_index: int, child: Ownership) -> bool:
        """Return whether the parent has appended as the owner of child's IDs, after child's last epoch."""
        record = self.records.get(parent_index, WitnessRecord())
        is_later = record.shard_count > 0 and record.epoch > self.shards[child.shard_index].latest_epoch
        return is_later and child.overlaps(Ownership(parent_index, record.shard_count))

    def _has_replaced(self, parent: Ownership, child: Ownership) -> bool:
        parent_shard, child_shard = self.shards[parent.shard_index], self.shards[child.shard_index]
        assert parent_shard.head and child_shard.head
        is_later = parent_shard.layout_epoch > child_shard.latest_epoch or self.has_later_record(
            parent.shard_index, child
        )
        is_covered = child_shard.head.max_id_time_ms < parent_shard.head.watermark_ms
        return parent.overlaps(child) and is_later and is_covered

    def find_final_import(self, configured_index: int) -> int | None:
        """Return the shard that will own the IDs of configured_index once it has copied up to a seal."""
        for index, shard in self.shards.items():
            if (record := shard.unfinished_import) and self.shard_count % record.shard_count == 0:
                ownership = Ownership(index, record.shard_count)
                parent = self.owners.get(index % record.parent_shard_count)
                is_sealed = parent is not None and parent.shard_count == record.shard_count
                if (
                    is_sealed
                    and ownership.includes(configured_index)
                    and not list_overlaps(self.owners, ownership)
                ):
                    return index
        return None

    def list_conflicts(self, shard_index: int) -> list[int]:
        """Return the other shards that own IDs of shard_index."""
        ownership = self.owners.get(shard_index)
        return list_overlaps(self.owners, ownership) if ownership else []

    def get_recorded_ownership(self, index: int) -> Ownership | None:
        """Return the shard's last ownership, unless its record lacks that or is older than its head."""
        record, head = self.records.get(index), self.shards.get(index, StoredShard()).head
        if record and record.shard_count and record.epoch >= (head.epoch if head else 0):
            return Ownership(index, record.shard_count)
        return None

    def list_unverified(self, ownership: Ownership, indexes: Iterable[int]) -> list[int]:
        """Return those of indexes that, for all that records show, may own IDs of ownership."""
        own_record = self.records.get(ownership.shard_index)

        def may_overlap(index: int) -> bool:
            if recorded := self.get_recorded_ownership(index):
                return ownership.overlaps(recorded)
            # A child gets a record before its parent's seal. own_record shows that records were not lost.
            is_unsealed = own_record is not None and own_record.shard_count <= ownership.shard_count
            if index not in self.records and index > ownership.shard_index and is_unsealed:
                return False
            return ownership.can_overlap(index, self.shard_count)

        return [index for index in indexes if index != ownership.shard_index and may_overlap(index)]

    def describe_error(self, shard_index: int) -> str:
        return f"the store of ledger shard {shard_index} is unavailable: {self.errors[shard_index]}"


def list_overlaps(owners: Mapping[int, Ownership], ownership: Ownership) -> list[int]:
    """Return the indexes of the other shards in owners that overlap ownership."""
    return [
        index for index, item in owners.items() if index != ownership.shard_index and item.overlaps(ownership)
    ]


def find_owner(owners: Mapping[int, Ownership], configured_index: int) -> int | None:
    """Return the first shard in owners that has the IDs of configured_index."""
    return min((index for index, item in owners.items() if item.includes(configured_index)), default=None)


async def read_shard(store: Store) -> StoredShard:
    entries = (await store.read_range(HEAD_KEY, LAYOUT_EPOCH_KEY + "\0")).entries
    values = {entry.key: entry.value for entry in entries}
    head = decode_header(values[HEAD_KEY]) if HEAD_KEY in values else None
    last_batch = await read_value(store, get_batch_key(head.position)) if head and head.is_halted else None
    last_header = decode_header(last_batch) if last_batch else head
    return StoredShard(
        head,
        msgspec.json.decode(values[IMPORT_KEY], type=ImportRecord) if IMPORT_KEY in values else None,
        int(values.get(LAYOUT_EPOCH_KEY, 0)),
        HEAD_KEY in values and await read_value(store, SEAL_KEY) is not None,
        last_header.epoch if last_header else 0,
    )


async def read_layout(
    stores: Sequence[Store], indexes: Iterable[int], records: Mapping[int, WitnessRecord] | None = None
) -> Layout:
    """Read the stores at indexes until two rounds agree. One round could span a seal, and show an overlap."""
    errors: dict[int, str] = {}
    shards = dict.fromkeys(indexes, StoredShard())

    async def update_shard(index: int) -> None:
        try:
            shards[index] = await read_shard(stores[index])
        except StoreUnavailableError as error:
            errors[index] = str(error)
            del shards[index]

    previous_ownerships = None
    while True:
        await asyncio.gather(*map(update_shard, shards))
        ownerships = [
            (index, shard.ownership, shard.unfinished_import is None) for index, shard in shards.items()
        ]
        if ownerships == previous_ownerships:
            return Layout(len(stores), shards, errors, records or {})
        previous_ownerships = ownerships
