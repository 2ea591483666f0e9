"""The operator's side of adding shards. See layout.py.

The stores hold all progress, so the command may be interrupted, repeated, or run twice at once.
"""

import secrets
from collections.abc import Sequence

import msgspec

from spotmesh.ledger.format import (
    BIRTH_TIMES_KEY,
    HEAD_KEY,
    IMPORT_KEY,
    LAYOUT_EPOCH_KEY,
    Header,
    add_checksum,
    build_records,
    encode_header,
    get_batch_key,
)
from spotmesh.ledger.layout import IMPORTING, ImportRecord
from spotmesh.ledger.ownership import Layout, find_owner, read_layout
from spotmesh.protocol.ledger import RECOVERY_COMMAND, Checkpoint, is_compatible_layout
from spotmesh.protocol.ledger_checksum import CHECKSUM_WRITER_ID
from spotmesh.store.base import Compare, Delete, Put, Store, StoreUnavailableError

MAX_IMPORT_LAG_MS = 1000
"""A child's IDs wait from the seal until it has copied the rest, so a parent is sealed only at this lag."""


class ReshardError(Exception):
    """The stores do not allow the change, and waiting will not help."""


class Child(msgspec.Struct, frozen=True):
    """An added shard that does not serve yet."""

    shard_index: int
    parent: Header
    record: ImportRecord | None
    """None before start_import()."""

    @property
    def lag_ms(self) -> int | None:
        """By the parent's log time. None before the first copy."""
        if (
            self.record
            and self.record.checkpoint.position
            and self.record.checkpoint.epoch == self.parent.epoch
        ):
            return max(0, self.parent.log_time_ms - self.record.log_time_ms)
        return None


async def list_children(stores: Sequence[Store]) -> list[Child]:
    """Return the shards that remain to be added, or raise ReshardError."""
    layout = await read_layout(stores, range(len(stores)))
    if layout.errors:
        raise StoreUnavailableError(
            "; ".join(f"shard {index}: {error}" for index, error in layout.errors.items())
        )
    if not any(shard.head for shard in layout.shards.values()):
        raise ReshardError("shard 0 has no log yet, so nothing needs to move: start the servers and routers")
    for index, shard in layout.shards.items():
        _check_head(shard.head, index, layout.shard_count)
    for index in layout.owners:
        if conflicts := layout.list_conflicts(index):
            raise ReshardError(
                f"shards {index} and {conflicts[0]} own the same IDs: "
                f"run `{RECOVERY_COMMAND} --shard {index}`"
            )
    return [_find_child(layout, index) for index in layout.shards if index not in layout.owners]


def _find_child(layout: Layout, index: int) -> Child:
    shard, count = layout.shards[index], layout.shard_count
    advice = f"run `{RECOVERY_COMMAND} --shard {index}`"
    if shard.ownership:
        raise ReshardError(f"the store of shard {index} holds a log of an earlier layout: {advice}")
    if (importer_index := layout.find_final_import(index)) not in (None, index):
        raise ReshardError(
            f"shard {importer_index} is still copying the IDs of an earlier change: "
            "run the command again once it is ready"
        )
    record, owner_index = shard.unfinished_import, find_owner(layout.owners, index)
    parent_index = index % record.parent_shard_count if record else owner_index
    parent = None if parent_index is None else layout.shards[parent_index].log_head
    if parent is None:
        lost_index = index if parent_index is None else parent_index
        raise ReshardError(
            f"the store of shard {lost_index} is empty, but owns IDs: "
            f"run `{RECOVERY_COMMAND} --shard {lost_index}`"
        )
    if record and record.shard_count != count and importer_index is None:
        raise ReshardError(
            f"shard {index} was being added as one of {record.shard_count}: "
            f"correct ledger.shards, or {advice}"
        )
    if record and (
        parent.shard_count not in (record.parent_shard_count, record.shard_count)
        or owner_index not in (None, parent_index)
    ):
        raise ReshardError(f"the store of shard {index} holds the copy of another change: {advice}")
    return Child(index, parent, record)


def _check_head(head: Header | None, index: int, count: int) -> None:
    if head is None:
        return
    if head.is_halted:
        raise ReshardError(f"shard {index} is halted: run `{RECOVERY_COMMAND} --shard {index}` first")
    if head.shard_index != index:
        raise ReshardError(
            f"ledger.shards[{index}] has the store of shard {head.shard_index}: append new shards"
        )
    if not is_compatible_layout(index, head.shard_count or count, index, count):
        raise ReshardError(
            f"ledger.shards has {count} shards, and the ledger has {head.shard_count}: "
            f"the count can only grow to a multiple, such as {2 * head.shard_count}"
        )


async def start_import(
    stores: Sequence[Store], child: Child, wall_time_ms: int, replaced_head: Header | None = None
) -> bool:
    """Replace the child's log, if its head is replaced_head. Return whether it was.

    The new epoch excuses the checkpoints of an earlier log of that shard.
    """
    header = Header(
        child.shard_index,
        IMPORTING,
        epoch=max(wall_time_ms, child.parent.epoch),
        position=1,
        nonce=secrets.randbits(64),
        writer_id=CHECKSUM_WRITER_ID + 2,
    )
    value = encode_header(add_checksum(header, build_records([], [])))
    record = ImportRecord(child.parent.shard_count, len(stores), Checkpoint(child.parent.epoch))
    writes: list[Put | Delete] = [
        Put(HEAD_KEY, value),
        Put(get_batch_key(1), value),
        Delete(get_batch_key(2), HEAD_KEY),
        Put(IMPORT_KEY, msgspec.json.encode(record)),
        Delete(LAYOUT_EPOCH_KEY),
        Delete(BIRTH_TIMES_KEY),
    ]
    compare = Compare(HEAD_KEY, encode_header(replaced_head) if replaced_head else None)
    return await stores[child.shard_index].commit([compare], writes) is not None


def list_sealable_parents(children: Sequence[Child], shard_count: int) -> list[int]:
    """Return the indexes of the unsealed parents whose children have all caught up."""
    parents = {child.parent.shard_index for child in children if child.parent.shard_count < shard_count}
    lagging = {
        child.parent.shard_index
        for child in children
        if child.lag_ms is None or child.lag_ms > MAX_IMPORT_LAG_MS
    }
    return sorted(parents - lagging)
