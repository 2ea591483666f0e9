"""Asks a cloud about the recorded machines that its listing omits, which may be deleted or merely new.

It also asks about those whose power state the listing lacks.
"""

import asyncio
import logging
from collections.abc import Callable, Set

from spotmesh.controller.actuation.call_pacer import CallPacer
from spotmesh.controller.observation.markets import MAX_LISTING_DELAY_S, Listing
from spotmesh.controller.observation.observer import Observer
from spotmesh.controller.state.table import SlotTable
from spotmesh.protocol.control import MachineIdentity
from spotmesh.protocol.slots import SlotRecord
from spotmesh.providers.base import Machine, ProviderError, ThrottledError

MAX_CALLS_PER_REGION = 4

logger = logging.getLogger(__name__)


class MachineLookups:
    def __init__(
        self,
        observer: Observer,
        table: SlotTable,
        tasks: asyncio.TaskGroup,
        apply_machine: Callable[[Machine], None],
    ) -> None:
        self._observer = observer
        self._table = table
        self._tasks = tasks
        self._apply_machine = apply_machine
        self._pending_slot_ids: set[str] = set()
        self._pacers = {region: CallPacer(observer.get_time) for region in observer.markets}
        self._call_permits = {region: asyncio.Semaphore(MAX_CALLS_PER_REGION) for region in observer.markets}

    def start_lookups(self, region: str, listing: Listing, provisioning_slot_ids: Set[str]) -> None:
        """Skip the machines of recent launches, unless they are provisioning or their agent fell silent."""
        listed_ids = {item.identity.machine_id for item in listing.machines if not item.may_be_stopped}
        for record in self._table.records.values():
            if (
                record.offering.region == region
                and record.machine_id not in listed_ids
                and record.slot_id not in self._pending_slot_ids
                and self._is_lookup_needed(record.slot_id)
                and (
                    listing.requested_at - record.state_changed_at > MAX_LISTING_DELAY_S
                    or record.slot_id in provisioning_slot_ids
                    or self._observer.registry.get_agent(record) is not None
                )
            ):
                self._pending_slot_ids.add(record.slot_id)
                self._tasks.create_task(self._look_up_machine(record))

    def _is_lookup_needed(self, slot_id: str) -> bool:
        record = self._table.records.get(slot_id)
        if record is None or record.state in ("launching", "terminating"):
            return False
        agent = self._observer.registry.get_agent(record)
        return agent is None or not agent.is_reporting(self._observer.get_time())

    async def _look_up_machine(self, record: SlotRecord) -> None:
        """Make one call. The next listing that omits the machine repeats it."""
        assert record.machine_id is not None
        identity = MachineIdentity(record.slot_id, record.machine_id, record.offering, record.revision)
        region = record.offering.region
        async with self._call_permits[region]:
            pacer = self._pacers[region]
            if await pacer.wait_for_turn(lambda: self._is_lookup_needed(record.slot_id)):
                sent_at = self._observer.get_time()
                try:
                    machine = await self._observer.markets[region].provider.get_machine(identity)
                except ThrottledError:
                    pacer.record_throttled(sent_at)
                except ProviderError as error:
                    logger.warning("machine look-up failed: %s", error, extra={"slot_id": record.slot_id})
                else:
                    pacer.record_accepted()
                    if self._is_lookup_needed(record.slot_id):
                        self._apply_machine(machine)
                        self._observer.changed.set()
        self._pending_slot_ids.remove(record.slot_id)
