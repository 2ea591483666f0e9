"""Which IDs a log owns, and what the stores record while shards are added.

Shard i of n owns the IDs whose digest is i modulo n. If the count grows to a multiple m, each added shard j,
a *child*, gets all its IDs from one *parent*, which is j modulo n. So each parent splits by itself:

1. The command gives each child a head whose shard_count is IMPORTING, and an ImportRecord.
2. The child's servers copy its IDs from the parent's log, and grant nothing (importer.py).
3. The parent appends the *seal*, a batch whose shard_count is m. From then on it refuses the children's IDs.
4. The child copies up to the seal, and appends a batch whose shard_count is m. From then on it grants.

Steps 3 and 4 are appends to the logs that grant. So no ID ever has two owners, and its new owner has all its
records, whatever layout a router or a server believes in. ownership.py keeps that true when a store is
lost or restored.
"""

import msgspec
import numpy as np
from numpy.typing import NDArray

from spotmesh.config.base import ConfigError
from spotmesh.ledger.format import DIGEST_LOW, HEAD_KEY, IMPORT_KEY, Header, Records, decode_header
from spotmesh.protocol.ledger import RECOVERY_COMMAND, Checkpoint, is_compatible_layout
from spotmesh.store.base import Store, read_value

IMPORTING = 0
"""The Header.shard_count of a child that owns no ID yet."""


class ImportRecord(msgspec.Struct, frozen=True):
    """It is written in the transaction of each batch that a child copies."""

    parent_shard_count: int
    shard_count: int
    checkpoint: Checkpoint = Checkpoint()
    """The last of the parent's batches that is copied."""
    log_time_ms: int = 0
    """That batch's time in the parent's log."""
    is_finished: bool = False


def find_owned_rows(records: Records, shard_index: int, shard_count: int) -> NDArray[np.bool_]:
    """Like RequestKey.get_shard_index(). It means nothing for a revocation, whose key is derived."""
    if shard_count == IMPORTING:
        return np.zeros(len(records), np.bool_)
    return np.asarray(records[:, DIGEST_LOW].astype(np.uint32) % shard_count == shard_index)


def is_compatible_head(head: Header, shard_index: int, shard_count: int) -> bool:
    return is_compatible_layout(head.shard_index, head.shard_count or shard_count, shard_index, shard_count)


def check_layout(head: Header, shard_index: int, shard_count: int) -> None:
    """Under another layout, completed IDs would be looked up in shards that never saw them."""
    if not is_compatible_head(head, shard_index, shard_count):
        head_count = head.shard_count or shard_count
        raise ConfigError(
            f"ledger.shards makes this store shard {shard_index} of {shard_count}, but its log is shard "
            f"{head.shard_index} of {head_count}. Correct ledger.shards, whose length can only grow to a "
            f"multiple, or run `{RECOVERY_COMMAND} --discard-log --shard {shard_index}`"
        )


async def read_head(store: Store) -> Header | None:
    value = await read_value(store, HEAD_KEY)
    return None if value is None else decode_header(value)


async def read_import_record(store: Store) -> ImportRecord | None:
    value = await read_value(store, IMPORT_KEY)
    return None if value is None else msgspec.json.decode(value, type=ImportRecord)
