"""Negative control: a ledger whose appends are unconditional.

A server that has been superseded then appends from a stale index, and grants IDs a second time. Run a cluster
with it through `RunOptions(entry_points={"ledger": ENTRY_POINT})`, or a single process with
`python -m experiments.ledger_without_compare CONFIG_FILE NAME`.
"""

from spotmesh.ledger.server import serve_ledger
from spotmesh.store.factory import open_store

ENTRY_POINT = f"{__name__}:serve_ledger_role"


class UnconditionalStore:
    def __init__(self, store):
        self._store = store

    def __getattr__(self, name):
        return getattr(self._store, name)

    async def commit(self, compares, writes):
        return await self._store.commit([], writes)


async def serve_ledger_without_compare(config, name):
    await serve_ledger(config, name, lambda *arguments: UnconditionalStore(open_store(*arguments)))


async def serve_ledger_role(spec):
    await serve_ledger_without_compare(spec.config, spec.endpoint.name)
