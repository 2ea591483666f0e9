"""The operator's way out of a halted log."""

import secrets
from collections.abc import Sequence

from msgspec.structs import replace

from spotmesh.ledger.format import (
    BIRTH_TIMES_KEY,
    HEAD_KEY,
    RECOVERY_PENDING_KEY,
    SEAL_KEY,
    TRUSTED_CLOCKS_KEY,
    Header,
    decode_header,
    encode_header,
    get_batch_key,
)
from spotmesh.ledger.layout import check_layout, read_head
from spotmesh.ledger.log import delete_batches
from spotmesh.ledger.log_view import MAX_WATERMARK_LEAD_MS, compute_loss_watermark_ms, halt_head
from spotmesh.store.base import Compare, Delete, Put, Store, StoreFullError, read_value

PENDING_TTL_S = 3.0
"""An interrupted recovery delays commits by this long."""


def can_reset_watermark(head: Header, wall_time_ms: int) -> bool:
    """A smaller lead is kept, in case the operator's clock and the servers' are all slow."""
    return head.watermark_ms > compute_loss_watermark_ms(head, wall_time_ms) + MAX_WATERMARK_LEAD_MS


async def recover_log(
    store: Store,
    shard_index: int,
    shard_count: int,
    wall_time_ms: int,
    *,
    discards_log: bool = False,
    max_id_time_ms: int = 0,
    trusts_clocks: bool = False,
    seals: bool = False,
) -> Header:
    """Start a new epoch, which excuses every checkpoint of the earlier ones, and return its first header.

    UUIDv7 IDs from before the recovery stay refused: the first server to append raises the watermark to its
    own and the routers' clocks. That also makes it safe to reset a watermark far ahead of wall_time_ms.
    Other IDs in lost or discarded batches can complete again.
    max_id_time_ms is the latest UUIDv7 time in lost batches, or in a shard whose IDs move to this one.
    With trusts_clocks, servers resume without a cloud's time.
    With seals, the log releases the IDs of added shards, as it had before the rollback.
    On StoreFullError with discards_log, repeat the call once the store has compacted.
    """
    while True:
        value = await read_value(store, HEAD_KEY)
        head = decode_header(value) if value is not None else Header(shard_index, shard_count)
        if not discards_log:
            check_layout(head, shard_index, shard_count)
        head = replace(head, max_id_time_ms=max(head.max_id_time_ms, max_id_time_ms))
        if can_reset_watermark(head, wall_time_ms):
            head = replace(head, watermark_ms=0)
        head = halt_head(head, wall_time_ms)
        position = head.position + 1
        header = replace(
            head,
            shard_index=shard_index,
            shard_count=shard_count if discards_log or seals else head.shard_count,
            is_halted=False,
            epoch=max(head.epoch + 1, wall_time_ms),
            position=position,
            nonce=secrets.randbits(64),
            previous_nonce=head.nonce,
            writer_id=0,
            first_position=position if discards_log else head.first_position,
        )
        encoded_header = encode_header(header)
        writes: list[Put | Delete] = [
            Put(HEAD_KEY, encoded_header),
            Put(get_batch_key(position), encoded_header),
            Delete(get_batch_key(position + 1), HEAD_KEY),
            Delete(RECOVERY_PENDING_KEY),
            Delete(BIRTH_TIMES_KEY),
            Put(TRUSTED_CLOCKS_KEY, b"%d" % header.nonce) if trusts_clocks else Delete(TRUSTED_CLOCKS_KEY),
        ]
        writes += [Put(SEAL_KEY, b"")] if seals else []
        discards = [Delete(get_batch_key(0), get_batch_key(position))] if discards_log else []
        compares = [Compare(HEAD_KEY, value)]
        try:
            if await store.commit(compares, [*writes, *discards]) is not None:
                return header
        except StoreFullError:
            if discards:
                await delete_batches(store, compares[0], head.first_position, position)
            raise
        await store.commit([], [Put(RECOVERY_PENDING_KEY, b"", await store.grant_lease(PENDING_TTL_S))])


async def recover_added_shards(stores: Sequence[Store], shard_index: int, wall_time_ms: int) -> list[int]:
    """If stores[shard_index] has another layout, recover the shards that would serve without a recovery.

    An added shard's store shows no sign that it takes over completed IDs. Return the recovered indexes.
    """
    head = await _read_head(stores, shard_index)
    if (head.shard_index, head.shard_count) == (shard_index, len(stores)):
        return []
    indexes = []
    for index, store in enumerate(stores):
        other_head = await _read_head(stores, index)
        if (other_head.shard_index, other_head.shard_count) == (index, len(stores)):
            await recover_log(store, index, len(stores), wall_time_ms, max_id_time_ms=head.max_id_time_ms)
            indexes.append(index)
    return indexes


async def _read_head(stores: Sequence[Store], shard_index: int) -> Header:
    return await read_head(stores[shard_index]) or Header(shard_index, len(stores))
