"""A linearizable store in memory, and each controller's unreliable client of it."""

import asyncio
import itertools

from spotmesh.protocol.slots import SLOT_PREFIX
from spotmesh.store.base import (
    MAX_TRANSACTION_OPERATIONS,
    Change,
    Entry,
    Put,
    RangeResult,
    StoreUnavailableError,
    WatchInterruptedError,
)


class FakeStore:
    def __init__(self, get_time, on_slot_write):
        self.values = {}
        self.history = []
        """One list of changes per revision."""
        self.watchers = []
        self._get_time = get_time
        self._on_slot_write = on_slot_write
        self._lease_ids = itertools.count(1)
        self._leases = {}
        self._leased_keys = {}

    def read_range(self, start_key, end_key):
        self._expire_leases()
        keys = sorted(key for key in self.values if start_key <= key < end_key)
        return RangeResult([Entry(key, self.values[key], 0) for key in keys], len(self.history))

    def commit(self, compares, writes):
        assert len(writes) <= MAX_TRANSACTION_OPERATIONS
        self._expire_leases()
        if any(self.values.get(compare.key) != compare.value for compare in compares):
            return None
        for write in writes:
            if isinstance(write, Put) and write.lease_id is not None:
                self._leased_keys[write.key] = write.lease_id
        self._apply_values({write.key: write.value if isinstance(write, Put) else None for write in writes})
        return len(self.history)

    def grant_lease(self, ttl_s):
        lease_id = next(self._lease_ids)
        self._leases[lease_id] = (ttl_s, self._get_time() + ttl_s)
        return lease_id

    def renew_lease(self, lease_id):
        self._expire_leases()
        if lease_id in self._leases:
            ttl_s, _ = self._leases[lease_id]
            self._leases[lease_id] = (ttl_s, self._get_time() + ttl_s)
        return lease_id in self._leases

    def revoke_lease(self, lease_id):
        self._leases.pop(lease_id, None)
        self._expire_leases()

    def restore(self, values):
        """Replace the contents, as a restore from an old or empty disk does. Leases keep running."""
        self.values = dict(values)
        self._leased_keys = {key: lease_id for key, lease_id in self._leased_keys.items() if key in values}
        self.history.append(None)
        self._notify_watchers()

    def delete_all(self):
        """Watchers see each deletion, unlike in restore()."""
        self.history.append([Change(key, None, len(self.history) + 1) for key in self.values])
        self.values, self._leased_keys = {}, {}
        self._notify_watchers()

    def _expire_leases(self):
        for key, lease_id in list(self._leased_keys.items()):
            if self._leases.get(lease_id, (0, 0))[1] <= self._get_time():
                self._leases.pop(lease_id, None)
                del self._leased_keys[key]
                self._apply_values({key: None})

    def _apply_values(self, values):
        for key, value in values.items():
            if key.startswith(SLOT_PREFIX):
                self._on_slot_write(self.values.get(key), value)
            if value is None:
                self.values.pop(key, None)
            else:
                self.values[key] = value
        self.history.append([Change(key, value, len(self.history) + 1) for key, value in values.items()])
        self._notify_watchers()

    def _notify_watchers(self):
        for watcher in self.watchers:
            watcher.set()


class StoreClient:
    def __init__(self, store, controller):
        self._store = store
        self._controller = controller

    async def read_range(self, start_key, end_key, limit=0):
        return await self._call(None, self._store.read_range, start_key, end_key)

    async def commit(self, compares, writes):
        has_slot_write = any(write.key.startswith(SLOT_PREFIX) for write in writes)
        return await self._call("write" if has_slot_write else None, self._store.commit, compares, writes)

    async def grant_lease(self, ttl_s):
        return await self._call(None, self._store.grant_lease, ttl_s)

    async def renew_lease(self, lease_id):
        return await self._call(None, self._store.renew_lease, lease_id)

    async def revoke_lease(self, lease_id):
        await self._call(None, self._store.revoke_lease, lease_id)

    async def watch_range(self, start_key, end_key, after_revision):
        has_changes = asyncio.Event()
        self._store.watchers.append(has_changes)
        try:
            while True:
                has_changes.clear()
                batches, after_revision = self._store.history[after_revision:], len(self._store.history)
                if None in batches or not self._controller.can_reach("store"):
                    raise WatchInterruptedError("the watch was interrupted")
                changes = [item for batch in batches for item in batch if start_key <= item.key < end_key]
                if changes:
                    await asyncio.sleep(0.05)
                    yield changes
                await has_changes.wait()
        finally:
            self._store.watchers.remove(has_changes)

    async def _call(self, kind, function, *arguments):
        return await self._controller.send_call("store", kind, StoreUnavailableError, function, *arguments)
