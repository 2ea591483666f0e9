"""Turns `launching` records into machines: record, then call, until a reply or a listing shows the outcome.

A slot is called only while its launch is still useful. Afterwards it is closed: at once if no call can have
created a machine, and otherwise once a late enough listing shows none.
"""

import asyncio
import contextlib
import logging
import math
import random
from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass

from spotmesh.controller.actuation.call_pacer import CallPacer
from spotmesh.controller.actuation.refusals import OfferingRefusals
from spotmesh.controller.health.boot_failures import BootFailures, Restrictions, has_never_loaded
from spotmesh.controller.observation.markets import MAX_LISTING_DELAY_S
from spotmesh.controller.observation.observer import Observer
from spotmesh.controller.state.decisions import DecisionLog
from spotmesh.controller.state.table import SlotTable
from spotmesh.policy.base import Launch, MarketEvent
from spotmesh.policy.topology import list_offerings
from spotmesh.protocol.slot_credentials import requires_credential
from spotmesh.protocol.slots import Offering, SlotRecord
from spotmesh.providers.base import (
    LaunchNotFoundError,
    LaunchRefusedError,
    LaunchRequest,
    Machine,
    ProviderError,
    RequestDeniedError,
    ThrottledError,
)

MAX_CALLS_PER_OFFERING = 4
"""Concurrent calls. It also bounds the refusals with which a stockout is discovered."""
MIN_REPLAY_INTERVAL_S = 0.25
MAX_REPLAY_INTERVAL_S = 8.0
UNRESOLVED_TIMEOUT_S = 20.0
"""Calls that have only been throttled, or had an unknown outcome, for this long count as a refusal."""
MAX_QUEUE_DURATION_S = 45.0
"""Throttling that has delayed a launch for this long counts as a refusal, if another region may sell."""
MAX_REPLAY_AGE_S = 3600.0
"""The cloud may have forgotten the idempotency token of an older inherited launch, so it is not sent."""

logger = logging.getLogger(__name__)


@dataclass(slots=True)
class _PendingLaunch:
    record: SlotRecord
    queued_at: float
    uncertain_at: float | None
    """The end of the last call for this slot, by any leader, that may have created a machine."""
    reason: str | None = None
    """Recorded as a decision once the launch succeeds. None for a former leader's launch."""
    failing_since: float = math.inf
    error: ProviderError | None = None
    """Of the last call with an unknown outcome."""
    not_found_at: float = -math.inf
    """When the last replay was sent that only looked for the machine, and found none."""
    is_overdue: bool = False
    """The outcome has been unknown for UNRESOLVED_TIMEOUT_S."""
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
        self.refusals = OfferingRefusals(list_offerings(observer.config), refusal_times, observer.get_time())
        self.provisioning_since: dict[str, float] = {}
        """By slot ID, the launches that the cloud has accepted and may still refuse. They are `loading`."""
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

    def launch_replicas(self, launch: Launch, revision: str) -> None:
        has_credential = self._observer.authenticator.supports_credentials(revision, self._observer.revision)
        for _ in range(launch.count):
            record = SlotRecord(
                slot_id=self._observer.slot_ids.generate_id(self._rng, has_credential=has_credential),
                offering=launch.offering,
                revision=revision,
                state="launching",
                created_at=self._observer.get_time(),
            )
            self._start_task(
                _PendingLaunch(self._table.create(record), record.created_at, None, launch.reason)
            )

    def replay_inherited(self, record: SlotRecord) -> None:
        """Resolve a former leader's record. Whether that leader sent the call is not recorded."""
        now = self._observer.get_time()
        self._start_task(_PendingLaunch(record, now, uncertain_at=now))

    def get_unresolved_offerings(self, now: float) -> dict[Offering, str]:
        """Return the offerings whose launches keep ending with an unknown outcome, each with the error."""
        return {
            pending.record.offering: str(pending.error)
            for pending in self._pending.values()
            if now - pending.failing_since >= UNRESOLVED_TIMEOUT_S
        }

    def add_restrictions(self, restrictions: Restrictions) -> None:
        """The policy counts neither a probe nor a launch that is open only because listings may lag."""
        probes = self._list_probes()
        restrictions.closed_offerings.update(record.offering for record in probes)
        restrictions.probe_slot_ids.update(record.slot_id for record in probes)
        restrictions.probe_slot_ids.update(
            slot_id
            for slot_id, pending in self._pending.items()
            if self._is_unlisted(pending, MAX_LISTING_DELAY_S)
        )

    def list_provisioning_slots(self) -> list[SlotRecord]:
        records = self._table.records
        self.provisioning_since = {
            slot_id: started_at
            for slot_id, started_at in self.provisioning_since.items()
            if slot_id in records and records[slot_id].state == "loading"
        }
        return [records[slot_id] for slot_id in self.provisioning_since]

    def _list_probes(self) -> list[SlotRecord]:
        """Return the slots that are provisioning in an offering whose last outcome was a refusal.

        The next refusal can take longer than a backoff lasts. Counted slots would alternate between exhausted
        offerings for ever: see journal/decisions/asynchronous-refusals.md.
        """
        return [record for record in self.list_provisioning_slots() if record.offering in self.refusals.times]

    def list_warnings(self, now: float) -> list[str]:
        """Return one warning per region whose launches fail for another cause than a stockout."""
        errors = {
            offering: _describe_error(error)
            for offering, error in self.refusals.get_recent_errors(now).items()
        } | self.get_unresolved_offerings(now)
        errors_by_region = {offering.region: error for offering, error in sorted(errors.items())}
        return [f"launches fail in {region}: {error}" for region, error in errors_by_region.items()]

    def confirm_launch(self, slot_id: str, machine_id: str) -> SlotRecord:
        """Record the machine of a `launching` slot, known from a reply, a listing or its agent.

        The slot is provisioning until complete_provisioning() or record_end().
        """
        record = self._table.update(slot_id, state="loading", machine_id=machine_id)
        pending = self._pending.pop(slot_id)
        if pending.task is not None and pending.task is not asyncio.current_task():
            pending.task.cancel()
        if pending.reason is not None:
            self._decisions.record("launch", pending.reason, record.offering, slot_id=slot_id)
        self.provisioning_since[slot_id] = min(pending.queued_at, record.created_at)
        return record

    def complete_provisioning(self, record: SlotRecord) -> None:
        """Count the launch as its offering's success, once."""
        started_at = self.provisioning_since.pop(record.slot_id, None)
        if started_at is None:
            return
        self.refusals.record_success(record.offering, started_at, self._observer.get_time())
        self._events.append(MarketEvent(self._observer.get_time(), record.offering, "launched"))

    def record_end(self, record: SlotRecord, machine: Machine) -> None:
        """Count a stopped or terminated machine that never loaded as a refusal or as a boot failure."""
        if machine.refusal is None or not has_never_loaded(record):
            self.complete_provisioning(record)
            self._boot_failures.record_end(record, machine.failure)
        else:
            self._record_refusal(record, machine.refusal, record.created_at)

    def _start_task(self, pending: _PendingLaunch) -> None:
        self._pending[pending.record.slot_id] = pending
        pending.task = self._tasks.create_task(self._resolve_launch(pending))

    async def _resolve_launch(self, pending: _PendingLaunch) -> None:
        slot_id, offering = pending.record.slot_id, pending.record.offering
        await self._table.wait_until_stored(slot_id)
        replay_interval_s = MIN_REPLAY_INTERVAL_S
        while True:
            async with self._call_permits[offering]:
                is_probe = self.refusals.backoff.is_probing(offering)
                async with self._probe_locks[offering] if is_probe else contextlib.nullcontext():
                    await self._call_until_accepted(pending)
            if slot_id not in self._pending:
                return
            delay_s = replay_interval_s * self._rng.uniform(0.5, 1.0)
            if not self._is_call_needed(pending):
                delay_s = MIN_REPLAY_INTERVAL_S
            elif (
                remaining_s := pending.failing_since + UNRESOLVED_TIMEOUT_S - self._observer.get_time()
            ) > 0:
                delay_s = min(delay_s, remaining_s)
            await asyncio.sleep(delay_s)
            self._check_deadline(pending)
            replay_interval_s = min(2 * replay_interval_s, MAX_REPLAY_INTERVAL_S)

    def _check_deadline(self, pending: _PendingLaunch) -> None:
        """Count an overdue outcome as a refusal, unless the API is down, which closes the region anyway."""
        now, record = self._observer.get_time(), pending.record
        if pending.is_overdue or pending.error is None:
            return
        if not self._observer.markets[record.offering.region].is_reachable:
            pending.failing_since = math.inf
        elif now >= pending.failing_since + UNRESOLVED_TIMEOUT_S:
            pending.is_overdue = True
            self._record_refusal(record, pending.error, pending.failing_since)

    async def _call_until_accepted(self, pending: _PendingLaunch) -> None:
        """Send the call, again while it is throttled. The slot stays pending if the outcome is unknown."""
        record = pending.record
        market, pacer = self._observer.markets[record.offering.region], self._pacers[record.offering.region]
        while await pacer.wait_for_turn(lambda: self._is_call_needed(pending)):
            sent_at = self._observer.get_time()
            try:
                machine = await market.provider.launch_machine(self._create_request(pending))
            except ThrottledError as error:
                pacer.record_throttled(sent_at)
                if sent_at - pacer.throttled_since >= UNRESOLVED_TIMEOUT_S or (
                    sent_at - pending.queued_at >= MAX_QUEUE_DURATION_S
                    and self._has_other_market(record.offering.region)
                ):
                    self._record_refusal(record, error, sent_at)
                continue
            except LaunchRefusedError as error:
                pacer.record_accepted()
                self._record_refusal(record, error, sent_at)
                self._close_slot(record.slot_id)
            except RequestDeniedError as error:
                self._record_refusal(record, error, sent_at)
                self._close_if_excluded(pending)
            except LaunchNotFoundError:
                pacer.record_accepted()
                pending.not_found_at = sent_at
                self._close_if_excluded(pending)
            except ProviderError as error:
                logger.warning("launch outcome unknown: %s", error, extra={"slot_id": record.slot_id})
                pending.uncertain_at, pending.error = self._observer.get_time(), error
                pending.failing_since = min(pending.failing_since, sent_at)
                market.request_listing()
            else:
                pacer.record_accepted()
                record = self.confirm_launch(record.slot_id, machine.identity.machine_id)
                if machine.is_terminated:
                    self.record_end(record, machine)
                    self._close_slot(record.slot_id)
                elif machine.is_provisioning or machine.is_stopped:
                    market.request_listing()
                else:
                    self.complete_provisioning(record)
            return
        self._close_if_excluded(pending)

    def _create_request(self, pending: _PendingLaunch) -> LaunchRequest:
        record = pending.record
        return LaunchRequest(
            record.slot_id,
            record.offering,
            record.revision,
            record.created_at,
            is_replay=pending.uncertain_at is not None,
            slot_credential=self._observer.slot_ids.derive_credential(record.slot_id),
        )

    def _close_if_excluded(self, pending: _PendingLaunch) -> None:
        now, record = self._observer.get_time(), pending.record
        market = self._observer.markets[record.offering.region]
        # A full fleet needs the slot for a launch elsewhere, and the sweep adopts a late machine.
        is_fleet_full = len(self._table.records) >= self._observer.config.max_replicas
        listing_delay_s = MAX_LISTING_DELAY_S if is_fleet_full else market.max_listing_delay_s
        if pending.uncertain_at is not None and not self._is_unlisted(pending, listing_delay_s):
            if now > pending.uncertain_at + listing_delay_s:
                market.request_listing()
            return
        if pending.is_overdue:
            # At max_replicas, the freed slot must not go to another offering that would hold it as long.
            self.refusals.renew_unresolved_backoffs(now, self._get_pending_offerings())
        self._close_slot(record.slot_id)

    def _is_unlisted(self, pending: _PendingLaunch, delay_s: float) -> bool:
        """Whether a replay or a complete listing, delay_s after the last uncertain call, found no machine."""
        if pending.uncertain_at is None:
            return False
        listing = self._observer.markets[pending.record.offering.region].listing
        return pending.not_found_at > pending.uncertain_at + delay_s or (
            listing is not None
            and listing.is_complete
            and listing.requested_at > pending.uncertain_at + delay_s
            and all(machine.identity.slot_id != pending.record.slot_id for machine in listing.machines)
        )

    def _is_call_needed(self, pending: _PendingLaunch) -> bool:
        offering, settings = pending.record.offering, self._observer.mirror.settings
        if settings.mode != "running" or offering.region in settings.cordoned_regions:
            return False
        if pending.reason is None and not self._can_replay_inherited(pending):
            return False
        market = self._observer.markets[offering.region]
        is_refused = self.refusals.was_refused_since(offering, pending.queued_at)
        if pending.uncertain_at is None:
            is_probed = offering in self.refusals.times and any(
                record.offering == offering for record in self._list_probes()
            )
            return market.is_reachable and not is_refused and not is_probed
        # A stockout answers a replay at once. Without complete listings, only a replay can resolve the slot.
        is_region_failing = is_refused and self.refusals.has_failure(offering.region)
        return not (pending.is_overdue or is_region_failing) or not market.has_complete_listing

    def _can_replay_inherited(self, pending: _PendingLaunch) -> bool:
        """A restored backup's launch may be old, or not fit beside the machines that agents' reports add."""
        if pending.queued_at - pending.record.created_at > MAX_REPLAY_AGE_S:
            return False
        observer, slot_id = self._observer, pending.record.slot_id
        if requires_credential(slot_id) and not observer.slot_ids.is_issued(slot_id):
            return False  # The admin token has changed, so the machine would get a wrong credential.
        return observer.has_agent_reports() and len(self._table.records) <= observer.config.max_replicas

    def _has_other_market(self, region: str) -> bool:
        """Whether a usable region other than `region` has an offering whose last launch was not refused."""
        observer = self._observer
        regions = {name for name, market in observer.markets.items() if market.is_reachable}
        regions -= {region, *observer.mirror.settings.cordoned_regions}
        return self.refusals.has_selling_offering(regions)

    def _get_pending_offerings(self) -> set[Offering]:
        return {pending.record.offering for pending in self._pending.values()}

    def _record_refusal(self, record: SlotRecord, error: ProviderError, sent_at: float) -> None:
        now, offering = self._observer.get_time(), record.offering
        self.refusals.record_refusal(offering, error, sent_at, now, self._get_pending_offerings())
        self._events.append(MarketEvent(now, offering, "refused"))
        self._decisions.record("refused", _describe_error(error), offering, slot_id=record.slot_id)
        self._observer.changed.set()

    def _close_slot(self, slot_id: str) -> None:
        self._pending.pop(slot_id, None)
        self._table.close(slot_id)
        self._observer.changed.set()


def _describe_error(error: ProviderError) -> str:
    return str(error) or type(error).__name__
