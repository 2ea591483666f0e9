"""Negative control: a ledger that trusts that it is the only writer, instead of comparing the head.

Removing the compare alone is mostly masked in a cluster, because an idle server polls the head and halts when
it finds a fork. So once this variant has written, it also stops reading, as the holder of a lease would.
"""

from spotmesh.ledger.format import HEAD_KEY
from spotmesh.ledger.server import serve_ledger
from spotmesh.store.base import Entry, RangeResult
from spotmesh.store.factory import open_store

ENTRY_POINT = f"{__name__}:serve_ledger_role"


class UnconditionalStore:
    def __init__(self, store):
        self._store = store

    def __getattr__(self, name):
        return getattr(self._store, name)

    async def commit(self, compares, writes):
        return await self._store.commit([], writes)


class SoleWriterStore(UnconditionalStore):
    _own_head = None

    async def commit(self, compares, writes):
        revision = await super().commit(compares, writes)
        self._own_head = next(
            Entry(HEAD_KEY, write.value, revision) for write in writes if write.key == HEAD_KEY
        )
        return revision

    async def read_range(self, start_key, end_key, limit=0):
        if self._own_head:
            return RangeResult([self._own_head], self._own_head.revision)
        return await self._store.read_range(start_key, end_key, limit)


async def serve_ledger_role(spec):
    await serve_ledger(
        spec.config, spec.endpoint.name, lambda *arguments: SoleWriterStore(open_store(*arguments))
    )
