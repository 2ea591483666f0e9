"""The operator's way out of a halted log."""

import secrets

from msgspec.structs import replace

from spotmesh.ledger.format import HEAD_KEY, Header, decode_header, encode_header, get_batch_key
from spotmesh.ledger.log import check_layout, halt_head
from spotmesh.store.base import Compare, Delete, Put, Store, StoreFullError, read_value


async def recover_log(
    store: Store, shard_index: int, shard_count: int, wall_time_ms: int, *, discards_log: bool = False
) -> Header:
    """Start a new epoch, which excuses every checkpoint of the earlier ones, and return its first header.

    UUIDv7 IDs from before the halt stay refused. Other IDs in lost or discarded batches can complete again.
    On StoreFullError, discards_log has deleted the batches: repeat the call once the store has compacted.
    """
    while True:
        value = await read_value(store, HEAD_KEY)
        head = decode_header(value) if value is not None else Header(shard_index, shard_count)
        if not discards_log:
            check_layout(head, shard_index, shard_count)
        if not head.is_halted:
            head = halt_head(head, wall_time_ms)
        position = head.position + 1
        header = replace(
            head,
            shard_index=shard_index,
            shard_count=shard_count,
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
        ]
        discards = [Delete(get_batch_key(0), get_batch_key(position))] if discards_log else []
        compares = [Compare(HEAD_KEY, value)]
        try:
            if await store.commit(compares, [*writes, *discards]) is not None:
                return header
        except StoreFullError:
            if discards:
                await store.commit(compares, discards)
            raise
