"""Turns `launching` records into machines: record, then call, and replay until the outcome is known."""

import asyncio
import contextlib
import logging
import math
import random
from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass

from spotmesh.controller.decisions import DecisionLog
from spotmesh.controller.observer import Observer
from spotmesh.controller.pacer import CallPacer
from spotmesh.controller.table import SlotTable
from spotmesh.policy.backoff import OfferingBackoff
from spotmesh.policy.base import Launch, MarketEvent
from spotmesh.protocol.slots import Offering, SlotRecord
from spotmesh.providers.base import LaunchRefusedError, ProviderError, QuotaExceededError, ThrottledError

MAX_CALLS_PER_OFFERING = 4
"""Concurrent calls. It also bounds the refusals with which a stockout is discovered."""
MIN_REPLAY_INTERVAL_S = 0.25
MAX_REPLAY_INTERVAL_S = 8.0

logger = logging.getLogger(__name__)


@dataclass(slots=True)
class _PendingLaunch:
    record: SlotRecord
    queued_at: float
    has_unknown_outcome: bool
    """Whether any call for this slot, by any leader, may have created a machine."""
    task: asyncio.Task[None] | None = None


class Launcher:
    def __init__(
        self,
        observer: Observer,
        table: SlotTable,
        decisions: DecisionLog,
        events: list[MarketEvent],
        tasks: asyncio.TaskGroup,
        rng: random.Random,
        refusal_times: Iterable[tuple[Offering, float]],
    ) -> None:
        self.backoff = OfferingBackoff()
        self.refusal_times: dict[Offering, float] = {}
        """The offerings whose last launch was refused."""
        self._observer = observer
        self._table = table
        self._decisions = decisions
        self._events = events
        self._tasks = tasks
        self._rng = rng
        self._pending: dict[str, _PendingLaunch] = {}
        self._pacers = {region: CallPacer(observer.get_time) for region in observer.markets}
        self._call_permits: defaultdict[Offering, asyncio.Semaphore] = defaultdict(
            lambda: asyncio.Semaphore(MAX_CALLS_PER_OFFERING)
        )
        self._probe_locks: defaultdict[Offering, asyncio.Lock] = defaultdict(asyncio.Lock)
        for offering, refused_at in refusal_times:
            self._start_backoff(offering, min(refused_at, observer.get_time()))

    def launch_replicas(self, launch: Launch) -> None:
        self._decisions.record("launch", launch.reason, launch.offering, count=launch.count)
        for _ in range(launch.count):
            record = SlotRecord(
                slot_id=f"{self._rng.getrandbits(128):032x}",
                offering=launch.offering,
                revision=self._observer.revision,
                state="launching",
                created_at=self._observer.get_time(),
            )
            self._start_task(self._table.create(record), has_unknown_outcome=False)

    def replay_inherited(self, record: SlotRecord) -> None:
        """Resolve a former leader's record. Whether that leader sent the call is not recorded."""
        self._start_task(record, has_unknown_outcome=True)

    def confirm_launch(self, slot_id: str, machine_id: str) -> SlotRecord:
        """Record the machine of a `launching` slot, known from a reply, a listing or its agent."""
        record = self._table.update(slot_id, state="loading", machine_id=machine_id)
        pending = self._pending.pop(slot_id)
        if pending.task is not None and pending.task is not asyncio.current_task():
            pending.task.cancel()
        if not self._was_refused_since(record.offering, min(pending.queued_at, record.created_at)):
            self.refusal_times.pop(record.offering, None)
            self.backoff.record_success(record.offering)
        self._events.append(MarketEvent(self._observer.get_time(), record.offering, "launched"))
        return record

    def _start_task(self, record: SlotRecord, *, has_unknown_outcome: bool) -> None:
        pending = _PendingLaunch(record, self._observer.get_time(), has_unknown_outcome)
        self._pending[record.slot_id] = pending
        pending.task = self._tasks.create_task(self._resolve_launch(pending))

    async def _resolve_launch(self, pending: _PendingLaunch) -> None:
        slot_id, offering = pending.record.slot_id, pending.record.offering
        await self._table.wait_until_stored(slot_id)
        replay_interval_s = MIN_REPLAY_INTERVAL_S
        while True:
            async with self._call_permits[offering]:
                is_probe = self.backoff.is_probing(offering)
                async with self._probe_locks[offering] if is_probe else contextlib.nullcontext():
                    await self._call_until_accepted(pending)
            if slot_id not in self._pending:
                return
            await asyncio.sleep(replay_interval_s * self._rng.uniform(0.5, 1.0))
            replay_interval_s = min(2 * replay_interval_s, MAX_REPLAY_INTERVAL_S)

    async def _call_until_accepted(self, pending: _PendingLaunch) -> None:
        """Send the call, again while it is throttled. The slot stays pending if the outcome is unknown."""
        record = pending.record
        market, pacer = self._observer.markets[record.offering.region], self._pacers[record.offering.region]
        while await pacer.wait_for_turn(lambda: self._is_call_needed(pending)):
            sent_at = self._observer.get_time()
            try:
                machine = await market.provider.launch_machine(
                    record.slot_id, record.offering, record.revision
                )
            except ThrottledError:
                pacer.record_throttled(sent_at)
                continue
            except LaunchRefusedError as error:
                pacer.record_accepted()
                self._record_refusal(record, error, sent_at)
            except ProviderError as error:
                logger.warning("launch outcome unknown: %s", error, extra={"slot_id": record.slot_id})
                pending.has_unknown_outcome = True
                market.request_listing()
            else:
                pacer.record_accepted()
                self.confirm_launch(record.slot_id, machine.identity.machine_id)
                if machine.is_terminated:
                    self._close_slot(record.slot_id)
            return
        self._close_slot(record.slot_id)

    def _is_call_needed(self, pending: _PendingLaunch) -> bool:
        offering, settings = pending.record.offering, self._observer.mirror.settings
        return pending.has_unknown_outcome or (
            settings.mode == "running"
            and offering.region not in settings.cordoned_regions
            and self._observer.markets[offering.region].is_reachable
            and not self._was_refused_since(offering, pending.queued_at)
        )

    def _was_refused_since(self, offering: Offering, time: float) -> bool:
        return self.refusal_times.get(offering, -math.inf) >= time

    def _record_refusal(self, record: SlotRecord, error: LaunchRefusedError, sent_at: float) -> None:
        now, offering = self._observer.get_time(), record.offering
        zones = [offering.zone]
        if isinstance(error, QuotaExceededError):
            zones = self._observer.config.regions[offering.region].zones
        for zone in zones:
            refused_offering = Offering(offering.region, zone, offering.capacity_type)
            # Concurrent calls that meet one stockout lengthen the backoff once.
            if not self._was_refused_since(refused_offering, sent_at):
                self._start_backoff(refused_offering, now)
        self._events.append(MarketEvent(now, offering, "refused"))
        self._decisions.record(
            "refused", str(error) or type(error).__name__, offering, slot_id=record.slot_id
        )
        self._close_slot(record.slot_id)

    def _start_backoff(self, offering: Offering, refused_at: float) -> None:
        self.refusal_times[offering] = refused_at
        self.backoff.record_refusal(offering, refused_at)

    def _close_slot(self, slot_id: str) -> None:
        self._pending.pop(slot_id, None)
        self._table.close(slot_id)
        self._observer.changed.set()
