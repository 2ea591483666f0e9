"""Turns `launching` records into machines: record, then call, and replay until the outcome is known."""

import asyncio
import contextlib
import logging
import math
import random
from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass

from spotmesh.controller.boot_failures import BootFailures
from spotmesh.controller.decisions import DecisionLog
from spotmesh.controller.markets import MAX_LISTING_DELAY_S
from spotmesh.controller.observer import Observer
from spotmesh.controller.pacer import CallPacer
from spotmesh.controller.table import SlotTable
from spotmesh.policy.backoff import OfferingBackoff
from spotmesh.policy.base import Launch, MarketEvent
from spotmesh.protocol.slots import Offering, SlotRecord
from spotmesh.providers.base import (
    InsufficientCapacityError,
    LaunchRefusedError,
    ProviderError,
    QuotaExceededError,
    RequestDeniedError,
    ThrottledError,
)

MAX_CALLS_PER_OFFERING = 4
"""Concurrent calls. It also bounds the refusals with which a stockout is discovered."""
MIN_REPLAY_INTERVAL_S = 0.25
MAX_REPLAY_INTERVAL_S = 8.0
WARNING_DURATION_S = 1800.0
UNRESOLVED_TIMEOUT_S = 30.0
"""An offering gets no new launch while replays have failed to resolve one for this long."""

logger = logging.getLogger(__name__)


@dataclass(slots=True)
class _PendingLaunch:
    record: SlotRecord
    queued_at: float
    uncertain_at: float | None
    """The end of the last call for this slot, by any leader, that may have created a machine."""
    probe_reason: str | None = None
    """Set if the launch is a decision only once it succeeds, because its offering has been refusing."""
    failing_since: float = math.inf
    error: str = ""
    task: asyncio.Task[None] | None = None


class Launcher:
    def __init__(
        self,
        observer: Observer,
        table: SlotTable,
        decisions: DecisionLog,
        events: list[MarketEvent],
        boot_failures: BootFailures,
        tasks: asyncio.TaskGroup,
        rng: random.Random,
        refusal_times: Iterable[tuple[Offering, float]],
    ) -> None:
        self.backoff = OfferingBackoff()
        self.refusal_times: dict[Offering, float] = {}
        """The offerings whose last launch was refused."""
        self._refusal_messages: dict[Offering, str] = {}
        """For the offerings whose last refusal was not a stockout, and so needs an operator."""
        self._observer = observer
        self._table = table
        self._decisions = decisions
        self._events = events
        self._boot_failures = boot_failures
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

    def launch_replicas(self, launch: Launch, revision: str) -> None:
        probe_reason = launch.reason if self.backoff.is_probing(launch.offering) else None
        if probe_reason is None:
            self._decisions.record("launch", launch.reason, launch.offering, count=launch.count)
        for _ in range(launch.count):
            record = SlotRecord(
                slot_id=f"{self._rng.getrandbits(128):032x}",
                offering=launch.offering,
                revision=revision,
                state="launching",
                created_at=self._observer.get_time(),
            )
            self._start_task(
                _PendingLaunch(self._table.create(record), record.created_at, None, probe_reason)
            )

    def replay_inherited(self, record: SlotRecord) -> None:
        """Resolve a former leader's record. Whether that leader sent the call is not recorded."""
        now = self._observer.get_time()
        self._start_task(_PendingLaunch(record, now, uncertain_at=now))

    def get_unresolved_offerings(self, now: float) -> dict[Offering, str]:
        """Return the offerings whose launches keep ending with an unknown outcome, each with the error."""
        return {
            pending.record.offering: pending.error
            for pending in self._pending.values()
            if now - pending.failing_since >= UNRESOLVED_TIMEOUT_S
        }

    def list_warnings(self, now: float) -> list[str]:
        """Return one warning per region whose launches fail for another cause than a stockout."""
        errors = {
            offering: message
            for offering, message in self._refusal_messages.items()
            if now - self.refusal_times[offering] < WARNING_DURATION_S
        } | self.get_unresolved_offerings(now)
        errors_by_region = {offering.region: error for offering, error in sorted(errors.items())}
        return [f"launches fail in {region}: {error}" for region, error in errors_by_region.items()]

    def confirm_launch(self, slot_id: str, machine_id: str) -> SlotRecord:
        """Record the machine of a `launching` slot, known from a reply, a listing or its agent."""
        record = self._table.update(slot_id, state="loading", machine_id=machine_id)
        pending = self._pending.pop(slot_id)
        if pending.task is not None and pending.task is not asyncio.current_task():
            pending.task.cancel()
        if not self._was_refused_since(record.offering, min(pending.queued_at, record.created_at)):
            self.refusal_times.pop(record.offering, None)
            self._refusal_messages.pop(record.offering, None)
            self.backoff.record_success(record.offering)
        if pending.probe_reason is not None:
            self._decisions.record("launch", pending.probe_reason, record.offering, slot_id=slot_id)
        self._events.append(MarketEvent(self._observer.get_time(), record.offering, "launched"))
        return record

    def _start_task(self, pending: _PendingLaunch) -> None:
        self._pending[pending.record.slot_id] = pending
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
                self._close_slot(record.slot_id)
            except RequestDeniedError as error:
                self._record_refusal(record, error, sent_at)
                if self._is_machine_excluded(pending):
                    self._close_slot(record.slot_id)
            except ProviderError as error:
                logger.warning("launch outcome unknown: %s", error, extra={"slot_id": record.slot_id})
                pending.uncertain_at, pending.error = self._observer.get_time(), str(error)
                pending.failing_since = min(pending.failing_since, sent_at)
                market.request_listing()
            else:
                pacer.record_accepted()
                record = self.confirm_launch(record.slot_id, machine.identity.machine_id)
                if machine.is_terminated:
                    self._boot_failures.record_end(record, machine.failure)
                    self._close_slot(record.slot_id)
            return
        self._close_slot(record.slot_id)

    def _is_machine_excluded(self, pending: _PendingLaunch) -> bool:
        """Whether no call was uncertain, or a late enough listing has not confirmed the launch.

        The slot's ID is never sent again, and the sweep adopts a machine that appears even later.
        """
        listing = self._observer.markets[pending.record.offering.region].listing
        return pending.uncertain_at is None or (
            listing is not None
            and listing.is_complete
            and listing.requested_at > pending.uncertain_at + MAX_LISTING_DELAY_S
            and all(machine.identity.slot_id != pending.record.slot_id for machine in listing.machines)
        )

    def _is_call_needed(self, pending: _PendingLaunch) -> bool:
        offering, settings = pending.record.offering, self._observer.mirror.settings
        return pending.uncertain_at is not None or (
            settings.mode == "running"
            and offering.region not in settings.cordoned_regions
            and self._observer.markets[offering.region].is_reachable
            and not self._was_refused_since(offering, pending.queued_at)
        )

    def _was_refused_since(self, offering: Offering, time: float) -> bool:
        return self.refusal_times.get(offering, -math.inf) >= time

    def _record_refusal(self, record: SlotRecord, error: ProviderError, sent_at: float) -> None:
        now, offering = self._observer.get_time(), record.offering
        zones = [offering.zone]
        if isinstance(error, QuotaExceededError | RequestDeniedError):
            zones = self._observer.config.regions[offering.region].zones
        for zone in zones:
            refused_offering = Offering(offering.region, zone, offering.capacity_type)
            # Concurrent calls that meet one stockout lengthen the backoff once.
            if not self._was_refused_since(refused_offering, sent_at):
                self._start_backoff(refused_offering, now)
        self._events.append(MarketEvent(now, offering, "refused"))
        message = str(error) or type(error).__name__
        self._decisions.record("refused", message, offering, slot_id=record.slot_id)
        if isinstance(error, InsufficientCapacityError):
            self._refusal_messages.pop(offering, None)
        else:
            self._refusal_messages[offering] = message

    def _start_backoff(self, offering: Offering, refused_at: float) -> None:
        self.refusal_times[offering] = refused_at
        self.backoff.record_refusal(offering, refused_at)

    def _close_slot(self, slot_id: str) -> None:
        self._pending.pop(slot_id, None)
        self._table.close(slot_id)
        self._observer.changed.set()
