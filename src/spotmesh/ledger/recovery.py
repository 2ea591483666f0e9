"""The operator's way out of a halted log. shard_recovery.py applies it to the right shards."""

import secrets

from msgspec.structs import replace

from spotmesh.ledger.format import (
    BIRTH_TIMES_KEY,
    HEAD_KEY,
    LAYOUT_EPOCH_KEY,
    RECOVERY_PENDING_KEY,
    SEAL_KEY,
    TRUSTED_CLOCKS_KEY,
    Header,
    decode_header,
    encode_header,
    get_batch_key,
)
from spotmesh.ledger.layout import IMPORTING, check_layout, is_compatible_head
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
    min_shard_count: int = IMPORTING,
    min_epoch: int = 0,
    is_layout_verified: bool = False,
) -> Header:
    """Start a new epoch, which excuses every checkpoint of the earlier ones, and return its first header.

    UUIDv7 IDs from before the recovery stay refused: the first server to append raises the watermark to its
    own and the routers' clocks. That also makes it safe to reset a watermark far ahead of wall_time_ms.
    Other IDs in lost or discarded batches can complete again.
    max_id_time_ms is the latest UUIDv7 time in lost batches, or in a shard whose IDs move to this one.
    With trusts_clocks, servers resume without a cloud's time.
    The log keeps its shard count if that is compatible and at least min_shard_count; see recovery_plan.py.
    min_epoch exceeds every epoch of any shard. With is_layout_verified, it is stored as LAYOUT_EPOCH_KEY.
    On StoreFullError with discards_log, repeat the call once the store has compacted.
    """
    while True:
        value = await read_value(store, HEAD_KEY)
        head = decode_header(value) if value is not None else Header(shard_index, shard_count)
        if head.position and not discards_log:
            check_layout(head, shard_index, shard_count)
        if head.position and is_compatible_head(head, shard_index, shard_count):
            new_shard_count = max(head.shard_count, min_shard_count)
        else:
            new_shard_count = min_shard_count or shard_count
        head = replace(head, max_id_time_ms=max(head.max_id_time_ms, max_id_time_ms))
        if can_reset_watermark(head, wall_time_ms):
            head = replace(head, watermark_ms=0)
        head = halt_head(head, wall_time_ms)
        position = head.position + 1
        header = replace(
            head,
            shard_index=shard_index,
            shard_count=new_shard_count,
            is_halted=False,
            epoch=max(head.epoch + 1, wall_time_ms, min_epoch),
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
        writes += [Put(SEAL_KEY, b"")] if new_shard_count > 1 else []
        writes += [Put(LAYOUT_EPOCH_KEY, b"%d" % min_epoch)] if is_layout_verified else []
        discards = [Delete(get_batch_key(0), get_batch_key(position))] if discards_log else []
        compares = [Compare(HEAD_KEY, value)]
        try:
            if await store.commit(compares, [*writes, *discards]) is not None:
                return header
        except StoreFullError:
            if discards:
                await delete_batches(store, compares[0], head.first_position, position)
            raise
        await _pause_appends(store)


async def halt_log(store: Store, shard_index: int, shard_count: int, wall_time_ms: int) -> None:
    """Mark the head, so that no server appends until a recovery. A full store raises StoreFullError."""
    while True:
        value = await read_value(store, HEAD_KEY)
        head = decode_header(value) if value is not None else Header(shard_index, shard_count)
        halted_value = encode_header(halt_head(head, wall_time_ms))
        writes: list[Put | Delete] = [Put(HEAD_KEY, halted_value), Delete(RECOVERY_PENDING_KEY)]
        if head.is_halted or await store.commit([Compare(HEAD_KEY, value)], writes) is not None:
            return
        await _pause_appends(store)


async def _pause_appends(store: Store) -> None:
    await store.commit([], [Put(RECOVERY_PENDING_KEY, b"", await store.grant_lease(PENDING_TTL_S))])
