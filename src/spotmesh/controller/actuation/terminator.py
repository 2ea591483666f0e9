"""Ends machines: drain, store a `terminating` record, then call until the market confirms."""

import asyncio
import logging

from spotmesh.controller.actuation.call_pacer import CallPacer
from spotmesh.controller.health.model import SHARED_FAULT_TIMEOUT_S
from spotmesh.controller.health.silence import ISOLATED_SILENCE_TIMEOUT_S
from spotmesh.controller.observation.agents import Agent
from spotmesh.controller.observation.observer import Observer
from spotmesh.controller.state.decisions import DecisionLog
from spotmesh.controller.state.table import SlotTable
from spotmesh.controller.state.tombstones import Tombstones
from spotmesh.protocol.slots import SlotRecord
from spotmesh.providers.base import ProviderError, ThrottledError

MIN_DRAIN_DURATION_S = 2.0
"""Requests that routers admitted before they learned of the drain arrive within this time."""
STALLED_DRAIN_TIMEOUT_S = 300.0
"""A drain ends once the replica has been hung for this long."""
MAX_DRAIN_DURATION_S = 6 * 3600.0
"""Far longer than any answer. Streams resume only within a revision, so a drain waits for them."""
MAX_CALLS_PER_REGION = 12
"""Concurrent calls. Each needs a connection, and hundreds of handshakes at once would stall the leader."""
MIN_RETRY_INTERVAL_S = 0.5
MAX_RETRY_INTERVAL_S = 10.0
TOMBSTONE_RETENTION_S = 3600.0

logger = logging.getLogger(__name__)


def _is_drained(agent: Agent) -> bool:
    return agent.report.state == "draining" and agent.report.stream_count == 0


class Terminator:
    def __init__(
        self, observer: Observer, table: SlotTable, decisions: DecisionLog, tasks: asyncio.TaskGroup
    ) -> None:
        self._observer = observer
        self._table = table
        self._decisions = decisions
        self._tasks = tasks
        self._pacers = {region: CallPacer(observer.get_time) for region in observer.markets}
        self._call_permits = {region: asyncio.Semaphore(MAX_CALLS_PER_REGION) for region in observer.markets}
        self.errors: dict[str, str] = {}
        """By slot ID, why the last call to terminate its machine failed."""
        self.gone_machines = Tombstones(observer.get_time, TOMBSTONE_RETENTION_S)

    def retire_slot(self, record: SlotRecord, reason: str) -> None:
        """Drain a `ready` replica first. A `loading` one has no streams."""
        self._decisions.record("retire", reason, record.offering, slot_id=record.slot_id)
        if record.state == "ready":
            self._table.update(record.slot_id, state="draining")
        else:
            self._start_termination(record)

    def terminate_slot(self, record: SlotRecord, reason: str) -> None:
        self._decisions.record("terminate", reason, record.offering, slot_id=record.slot_id)
        self._start_termination(record)

    def advance_drain(self, record: SlotRecord, now: float) -> None:
        """End the drain once the agent reports no stream, or a timeout expires. A closed link is silence."""
        agent = self._observer.registry.get_agent(record)
        duration_s = now - max(record.state_changed_at, self._observer.started_at)
        working_at = max(agent.working_at if agent else 0.0, self._observer.get_observation_start())
        if agent is not None and agent.is_reporting(now):
            timeout_s = STALLED_DRAIN_TIMEOUT_S
            drained_s = agent.reported_at - max(agent.state_since, record.state_changed_at)
            if _is_drained(agent) and drained_s >= MIN_DRAIN_DURATION_S:
                self._start_termination(record)
                return
        else:
            timeout_s = self._get_silence_timeout(record, agent, now)
            if agent is not None and now - agent.reported_at < SHARED_FAULT_TIMEOUT_S:
                self._observer.markets[record.offering.region].request_listing()
        if min(duration_s, now - working_at) >= timeout_s:
            self.terminate_slot(record, f"its drain made no progress for {timeout_s:.0f} s")
        elif duration_s >= MAX_DRAIN_DURATION_S:
            self.terminate_slot(record, f"not drained after {MAX_DRAIN_DURATION_S:.0f} s")

    def _get_silence_timeout(self, record: SlotRecord, agent: Agent | None, now: float) -> float:
        """Return how long a drain waits for a silent agent, which may still be answering routers."""
        observer = self._observer
        if agent is not None and _is_drained(agent):
            return SHARED_FAULT_TIMEOUT_S
        timeout_s = observer.config.silent_replica_timeout_s
        reports = observer.routers.list_latest_reports(now)
        has_streams = any(report.open_stream_count or report.flex_open_stream_count for report in reports)
        if has_streams and not any(
            other.report.identity.offering.region == record.offering.region and other.is_reporting(now)
            for other in observer.registry.agents.values()
        ):
            listing = observer.markets[record.offering.region].listing
            if listing is None or any(item.identity.slot_id == record.slot_id for item in listing.machines):
                return max(timeout_s, ISOLATED_SILENCE_TIMEOUT_S)
        return timeout_s

    def resume_termination(self, record: SlotRecord) -> None:
        """Start the calls for a record that is already `terminating`."""
        self._tasks.create_task(self._call_until_confirmed(record))

    def close_slot(self, record: SlotRecord) -> None:
        """Close the record of a machine that the market has confirmed gone."""
        self._table.close(record.slot_id)
        self.errors.pop(record.slot_id, None)
        self.gone_machines.add_record(record)
        self._observer.changed.set()

    def abandon_slot(self, record: SlotRecord, reason: str) -> None:
        """Close the record of a machine for which there is no market to call."""
        self._decisions.record("retire", reason, record.offering, slot_id=record.slot_id)
        self._table.close(record.slot_id)

    def _start_termination(self, record: SlotRecord) -> None:
        self.resume_termination(self._table.update(record.slot_id, state="terminating"))

    async def _call_until_confirmed(self, record: SlotRecord) -> None:
        assert record.machine_id is not None
        region = record.offering.region
        provider, pacer = self._observer.markets[region].provider, self._pacers[region]

        def is_open() -> bool:
            return self._table.records.get(record.slot_id) is record

        await self._table.wait_until_stored(record.slot_id)
        retry_interval_s = MIN_RETRY_INTERVAL_S
        while True:
            try:
                async with self._call_permits[region]:
                    if not await pacer.wait_for_turn(is_open):
                        return
                    sent_at = self._observer.get_time()
                    is_gone = await provider.terminate_machine(record.machine_id)
            except ThrottledError:
                pacer.record_throttled(sent_at)
                continue
            except ProviderError as error:
                logger.warning("termination outcome unknown: %s", error, extra={"slot_id": record.slot_id})
                if is_open():
                    self.errors[record.slot_id] = f"a machine in {region} cannot be terminated: {error}"
            else:
                pacer.record_accepted()
                self.errors.pop(record.slot_id, None)
                if is_gone and is_open():
                    self.close_slot(record)
                    return
            await asyncio.sleep(retry_interval_s)
            retry_interval_s = min(2 * retry_interval_s, MAX_RETRY_INTERVAL_S)
