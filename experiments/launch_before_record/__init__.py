"""Negative control: a controller that launches first, and stores a slot's record once the replica is ready.

Until then the launch exists in the leader's memory only, and agents are confirmed without a record.
"""

from unittest import mock

from spotmesh.controller import service
from spotmesh.controller.observation.observer import Observer
from spotmesh.protocol.control import SlotDirective
from spotmesh.protocol.slots import SLOT_PREFIX, decode_slot
from spotmesh.store.base import Put
from spotmesh.store.factory import open_store

ENTRY_POINT = f"{__name__}:serve_controller_role"


class LateRecordStore:
    def __init__(self, store):
        self._store = store

    def __getattr__(self, name):
        return getattr(self._store, name)

    async def commit(self, compares, writes):
        return await self._store.commit(
            compares, [write for write in writes if not _precedes_readiness(write)]
        )


class ConfirmingObserver(Observer):
    def record_agent_report(self, connection, report):
        connection.send(SlotDirective(is_draining=report.state == "draining"))
        super().record_agent_report(connection, report)


def _precedes_readiness(write):
    return (
        isinstance(write, Put)
        and write.key.startswith(SLOT_PREFIX)
        and decode_slot(write.value).state in ("launching", "loading")
    )


async def serve_controller_role(spec):
    with (
        mock.patch.object(service, "open_store", lambda *arguments: LateRecordStore(open_store(*arguments))),
        mock.patch.object(service, "Observer", ConfirmingObserver),
    ):
        await service.serve_controller(spec.config, spec.endpoint.name)
