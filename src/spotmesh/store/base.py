"""The store interface: range reads, compare-and-set transactions, watches and leases."""

from collections.abc import AsyncIterator, Sequence
from typing import Protocol

import msgspec


class StoreUnavailableError(Exception):
    """The call failed or timed out. A write may still have taken effect."""


class StoreFullError(StoreUnavailableError):
    """The quota or the disk has no room for a Put. Transactions that only delete may still succeed."""


class WatchInterruptedError(StoreUnavailableError):
    """The watch cannot continue without a gap: read the range again, then start a new watch."""


class Entry(msgspec.Struct, frozen=True):
    key: str
    value: bytes
    revision: int
    """The store's revision at this key's last write."""


class RangeResult(msgspec.Struct, frozen=True):
    entries: list[Entry]
    revision: int


class Compare(msgspec.Struct, frozen=True):
    """Holds if the key has exactly this value; None means that the key is absent.

    Values are compared instead of revisions, which repeat after a store is lost or rolled back.
    """

    key: str
    value: bytes | None


class Put(msgspec.Struct, frozen=True):
    key: str
    value: bytes
    lease_id: int | None = None


class Delete(msgspec.Struct, frozen=True):
    key: str
    end_key: str | None = None
    """If given, deletes all keys in [key, end_key)."""


class Change(msgspec.Struct, frozen=True):
    key: str
    value: bytes | None
    """None for a deletion."""
    revision: int


MAX_TRANSACTION_OPERATIONS = 128
MAX_TRANSACTION_BYTES = 4 << 20


class Store(Protocol):
    """Every call is linearizable, has a deadline, and raises StoreUnavailableError on failure."""

    generation: int | None
    """As of the last read or commit, or None if unknown. No commit is lost within a generation, and a store
    that starts from any disks has a higher generation than the ones in which those were written."""

    async def read_range(self, start_key: str, end_key: str, limit: int = 0) -> RangeResult:
        """Return keys in [start_key, end_key) in order; a limit of 0 returns all."""

    async def commit(self, compares: Sequence[Compare], writes: Sequence[Put | Delete]) -> int | None:
        """Apply all writes atomically and return the new revision, or None if a compare does not hold."""

    def watch_range(self, start_key: str, end_key: str, after_revision: int) -> AsyncIterator[list[Change]]:
        """Yield every later change in order, or raise WatchInterruptedError. It never stalls silently."""

    async def grant_lease(self, ttl_s: float) -> int: ...

    async def renew_lease(self, lease_id: int) -> bool:
        """Return False if the lease has expired."""

    async def revoke_lease(self, lease_id: int) -> None: ...

    async def close(self) -> None: ...


def get_prefix_end(prefix: str) -> str:
    return prefix[:-1] + chr(ord(prefix[-1]) + 1)


async def read_value(store: Store, key: str) -> bytes | None:
    result = await store.read_range(key, key + "\0")
    return result.entries[0].value if result.entries else None


def validate_transaction(compares: Sequence[Compare], writes: Sequence[Put | Delete]) -> None:
    """Raise ValueError for a transaction that etcd would reject, so that both backends reject it."""
    operation_count = max(len(compares), len(writes))
    if operation_count > MAX_TRANSACTION_OPERATIONS:
        raise ValueError(f"{operation_count} compares or writes exceed {MAX_TRANSACTION_OPERATIONS=}")
    puts = [write for write in writes if isinstance(write, Put)]
    items: list[Compare | Put] = [*compares, *puts]
    byte_count = sum(len(item.key) + len(item.value or b"") for item in items)
    if byte_count > MAX_TRANSACTION_BYTES:
        raise ValueError(f"{byte_count} bytes of keys and values exceed {MAX_TRANSACTION_BYTES=}")
    deletes = [write for write in writes if isinstance(write, Delete)]
    put_keys = set()
    for put in puts:
        if put.key in put_keys or any(item.key <= put.key < get_delete_end(item) for item in deletes):
            raise ValueError(f"the transaction writes key {put.key!r} twice")
        put_keys.add(put.key)


def get_delete_end(delete: Delete) -> str:
    return delete.key + "\0" if delete.end_key is None else delete.end_key
