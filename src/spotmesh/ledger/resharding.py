"""The operator's side of adding shards. See layout.py.

The stores hold all progress, so the command may be interrupted, repeated, or run twice at once.
"""

import secrets
from collections.abc import Sequence

import msgspec

from spotmesh.ledger.format import (
    HEAD_KEY,
    IMPORT_KEY,
    Header,
    add_checksum,
    build_records,
    encode_header,
    get_batch_key,
)
from spotmesh.ledger.layout import IMPORTING, ImportRecord, read_head, read_import_record
from spotmesh.protocol.ledger import RECOVERY_COMMAND, is_compatible_layout
from spotmesh.protocol.ledger_checksum import CHECKSUM_WRITER_ID
from spotmesh.store.base import Compare, Put, Store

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
    count = len(stores)
    # Children are read first. Then the parent of a finished child is never seen unsealed.
    heads = [await read_head(store) for store in reversed(stores)][::-1]
    if heads[0] is None:
        raise ReshardError("shard 0 has no log yet, so nothing needs to move: start the servers and routers")
    for index, head in enumerate(heads):
        _check_head(head, index, count)
    counts = {head.shard_count for head in heads if head} - {IMPORTING}
    parent_count = min(counts)
    if not counts <= {parent_count, count}:
        raise ReshardError(
            f"the change to {max(counts - {count})} shards is unfinished: list only those first"
        )
    children = []
    for index, head in enumerate(heads):
        if head and head.shard_count != IMPORTING:
            parent = heads[index % parent_count]
            if parent and parent.shard_count < head.shard_count:
                raise ReshardError(f"the store of shard {index} holds a log of its own: {_EMPTY_ADVICE}")
            continue
        record = await read_import_record(stores[index]) if head else None
        source_count = record.parent_shard_count if record else parent_count
        parent = heads[index % source_count]
        if parent is None or (record is None and parent.shard_count == count):
            lost_index = index if parent else index % source_count
            raise ReshardError(
                f"the store of shard {lost_index} is empty, but owns IDs: "
                f"run `{RECOVERY_COMMAND} --shard {lost_index}`"
            )
        if record and (record.shard_count != count or parent.shard_count not in (source_count, count)):
            raise ReshardError(
                f"the store of shard {index} holds the copy of another change: {_EMPTY_ADVICE}"
            )
        children.append(Child(index, parent, record))
    return children


_EMPTY_ADVICE = "if that shard has never served under this ledger, stop its servers and empty the store"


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


async def start_import(stores: Sequence[Store], child: Child, wall_time_ms: int) -> None:
    """Do nothing if the child's store is not empty. The new epoch excuses an earlier shard's checkpoints."""
    header = Header(
        child.shard_index,
        IMPORTING,
        epoch=wall_time_ms,
        position=1,
        nonce=secrets.randbits(64),
        writer_id=CHECKSUM_WRITER_ID + 2,
    )
    value = encode_header(add_checksum(header, build_records([], [])))
    record = msgspec.json.encode(ImportRecord(child.parent.shard_count, len(stores)))
    writes = [Put(HEAD_KEY, value), Put(get_batch_key(1), value), Put(IMPORT_KEY, record)]
    await stores[child.shard_index].commit([Compare(HEAD_KEY, None)], writes)


def list_sealable_parents(children: Sequence[Child], shard_count: int) -> list[int]:
    """Return the indexes of the unsealed parents whose children have all caught up."""
    parents = {child.parent.shard_index for child in children if child.parent.shard_count < shard_count}
    lagging = {
        child.parent.shard_index
        for child in children
        if child.lag_ms is None or child.lag_ms > MAX_IMPORT_LAG_MS
    }
    return sorted(parents - lagging)
