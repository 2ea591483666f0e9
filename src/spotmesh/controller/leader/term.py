"""One term of leadership. It starts from the store alone, and nothing of it outlives its cancellation."""

import asyncio
import logging
import random
from collections import Counter
from collections.abc import Awaitable, Callable
from dataclasses import dataclass, field

import msgspec

from spotmesh.controller.actuation.launcher import Launcher
from spotmesh.controller.actuation.sweep import Sweeper
from spotmesh.controller.actuation.terminator import Terminator
from spotmesh.controller.demand.publisher import GeographyDemandPublisher
from spotmesh.controller.health.boot_failures import BootFailures
from spotmesh.controller.leader.reconciler import Reconciler
from spotmesh.controller.leader.slot_limit import SlotLimit
from spotmesh.controller.observation.observer import Observer
from spotmesh.controller.observation.outages import OutageHistory
from spotmesh.controller.state.decisions import DecisionLog
from spotmesh.controller.state.keys import POLICY_KEY_PREFIX, SUMMARY_KEY, LeaderSummary, decode_value
from spotmesh.controller.state.settings import restore_settings
from spotmesh.controller.state.table import SlotTable
from spotmesh.policy.base import MarketEvent, Overflow, Plan, Policy
from spotmesh.policy.budget import get_affordable_share
from spotmesh.policy.state import merge_states
from spotmesh.protocol.geography_demand import GEOGRAPHY_DEMAND_KEY
from spotmesh.protocol.overflow_share import OVERFLOW_SHARE_KEY, encode_overflow_share
from spotmesh.protocol.status import DecisionAction
from spotmesh.store.base import Compare, Store, StoreUnavailableError, get_prefix_end, read_value

MIN_PASS_INTERVAL_S = 0.05
MAX_PASS_INTERVAL_S = 1.0
PASS_INTERVAL_FACTOR = 4
"""Passes take a fifth of the time. A wave needs the rest for reports, handshakes and launch calls."""
SUMMARY_INTERVAL_S = 2.0
POLICY_STATE_INTERVAL_S = 10.0
LOAD_RETRY_INTERVAL_S = 0.2

logger = logging.getLogger(__name__)


@dataclass(slots=True)
class LeaderCounters:
    """Totals over all terms of this process."""

    term_count: int = 0
    pass_count: int = 0
    pass_duration_s: float = 0.0
    decisions: Counter[DecisionAction] = field(default_factory=Counter)


class Term:
    def __init__(
        self,
        observer: Observer,
        store: Store,
        fence: Compare,
        policy: Policy,
        rng: random.Random,
        counters: LeaderCounters,
        merge_peer_settings: Callable[[], Awaitable[None]],
    ) -> None:
        self.summary: LeaderSummary | None = None
        """None until the first pass."""
        self._observer = observer
        self._store = store
        self._policy = policy
        self._policy_key = POLICY_KEY_PREFIX + observer.config.policy.name
        self._demand_publisher = GeographyDemandPublisher(observer.config.replica)
        self._rng = rng
        self._counters = counters
        self._merge_peer_settings = merge_peer_settings
        self._outages = OutageHistory()
        self._overflow_share: float | None = None
        """As this term last stored it."""
        self._table = SlotTable(store, fence, f"{rng.getrandbits(64):016x}", observer.get_time)

    async def run(self, controller_name: str) -> None:
        """Lead until cancelled. Raises a group with FencedOutError when the store rejects a write."""
        observer, table = self._observer, self._table
        summary = await self._load_state()
        self._counters.term_count += 1
        decisions = DecisionLog(observer.get_time, summary.decisions, self._counters.decisions)
        decisions.record("lead", f"{controller_name} leads, with {len(table.records)} slot records")
        self._outages.restore_flapping_times(
            summary.flapping_slot_times | summary.flapping_region_times, observer.get_time()
        )
        async with asyncio.TaskGroup() as tasks:
            events: list[MarketEvent] = []
            boot_failures = BootFailures(
                observer.config,
                observer.get_time,
                decisions,
                summary.failure_streaks,
                summary.fallback_revision,
            )
            launcher = Launcher(
                observer, table, decisions, events, boot_failures, tasks, self._rng, summary.refusal_times
            )
            terminator = Terminator(observer, table, decisions, tasks)
            sweeper = Sweeper(observer, table, decisions, events, launcher, terminator, tasks)
            reconciler = Reconciler(
                observer,
                table,
                self._policy,
                events,
                boot_failures,
                self._outages,
                launcher,
                terminator,
                sweeper,
                SlotLimit(observer, table, sweeper, is_store_unverified=summary.is_store_unverified),
            )
            for record in table.records.values():
                if record.state == "launching" and record.offering.region in observer.markets:
                    launcher.replay_inherited(record)
                elif record.state == "terminating" and record.offering.region in observer.markets:
                    terminator.resume_termination(record)
            tasks.create_task(table.run())
            tasks.create_task(self._store_state_periodically())
            settings_text = _describe_settings(observer)
            while True:
                observer.changed.clear()
                started_at = observer.get_time()
                if _describe_settings(observer) != settings_text:
                    settings_text = _describe_settings(observer)
                    decisions.record("operator", settings_text)
                reconciler.run_pass()
                self._store_overflow_share(reconciler.plan)
                self.summary = summary = self._build_summary(
                    summary, reconciler, launcher, boot_failures, decisions
                )
                duration_s = observer.get_time() - started_at
                self._counters.pass_count += 1
                self._counters.pass_duration_s += duration_s
                interval_s = min(PASS_INTERVAL_FACTOR * duration_s, MAX_PASS_INTERVAL_S)
                await asyncio.sleep(max(MIN_PASS_INTERVAL_S, interval_s))
                await observer.changed.wait()

    def _store_overflow_share(self, plan: Plan | None) -> None:
        config = self._observer.config
        if plan is not None and config.overflow is not None:
            overflow = Overflow(config.overflow.max_streams, config.overflow.price_ratio)
            share = get_affordable_share(config, overflow, plan.spare_budget)
            if share != self._overflow_share:
                self._overflow_share = share
                self._table.put_value(OVERFLOW_SHARE_KEY, encode_overflow_share(share))

    async def _load_state(self) -> LeaderSummary:
        mirror = self._observer.mirror
        while True:
            try:
                async with asyncio.TaskGroup() as tasks:
                    tasks.create_task(self._table.load())
                    policy_states = tasks.create_task(
                        self._store.read_range(POLICY_KEY_PREFIX, get_prefix_end(POLICY_KEY_PREFIX))
                    )
                    summary = tasks.create_task(read_value(self._store, SUMMARY_KEY))
                    settings = tasks.create_task(restore_settings(self._store, mirror.settings))
            except* StoreUnavailableError as errors:
                logger.warning("cannot load the leader's state: %s", errors.exceptions[0])
            else:
                break
            await asyncio.sleep(LOAD_RETRY_INTERVAL_S)
        mirror.apply_settings(settings.result())
        values = {
            item.key.removeprefix(POLICY_KEY_PREFIX): item.value for item in policy_states.result().entries
        }
        if (state := merge_states(values, self._observer.config.policy.name)) is not None:
            self._policy.restore_state(state)
        if summary.result() is None:
            # The store is empty, so a peer may have the only copy of a confirmed command.
            await self._merge_peer_settings()
            return msgspec.structs.replace(mirror.summary, is_store_unverified=True)
        return decode_value(summary.result(), mirror.summary)

    def _build_summary(
        self,
        previous: LeaderSummary,
        reconciler: Reconciler,
        launcher: Launcher,
        boot_failures: BootFailures,
        decisions: DecisionLog,
    ) -> LeaderSummary:
        plan, times, regions = reconciler.plan, self._outages.flapping_times, self._observer.config.regions
        duration_s = self._observer.estimator.steady_stream_duration_s
        is_initial_fleet_ready = previous.is_initial_fleet_ready
        if plan is not None and not is_initial_fleet_ready:
            ready_count = sum(record.state == "ready" for record in self._table.records.values())
            is_settled = ready_count == len(self._table.records) > 0
            is_initial_fleet_ready = is_settled or ready_count >= plan.target_replicas
        return LeaderSummary(
            needed_replicas=round(plan.needed_replicas, 1) if plan else previous.needed_replicas,
            scheduled_replicas=plan.scheduled_replicas if plan else previous.scheduled_replicas or 0.0,
            uncredentialed_revisions=self._observer.authenticator.list_uncredentialed_revisions(
                previous, self._observer.revision
            ),
            target_replicas=plan.target_replicas if plan else previous.target_replicas,
            is_initial_fleet_ready=is_initial_fleet_ready,
            is_store_unverified=reconciler.slot_limit.is_store_unverified,
            decisions=tuple(decisions.decisions),
            refusal_times=tuple(launcher.refusals.times.items()),
            unavailable_offerings=tuple(sorted(reconciler.snapshots.offerings_in_backoff)),
            failure_streaks=boot_failures.export_streaks(),
            fallback_revision=boot_failures.fallback_revision,
            warnings=tuple(reconciler.list_warnings()),
            stream_duration_s=float(f"{duration_s:.2g}") if duration_s else previous.stream_duration_s,
            flapping_slot_times={key: at for key, at in times.items() if key not in regions},
            flapping_region_times={key: at for key, at in times.items() if key in regions},
        )

    async def _store_state_periodically(self) -> None:
        """These writes also detect a rolled-back store when no slot changes."""
        stored_summary = None
        policy_stored_at = self._observer.get_time()
        while True:
            await asyncio.sleep(SUMMARY_INTERVAL_S)
            if self.summary is not None and self.summary != stored_summary:
                stored_summary = self.summary
                self._table.put_value(SUMMARY_KEY, msgspec.json.encode(stored_summary))
            demand = self._observer.estimator.demand
            if value := self._demand_publisher.update_value(demand, self._observer.get_time()):
                self._table.put_value(GEOGRAPHY_DEMAND_KEY, value)
            if self._observer.get_time() - policy_stored_at >= POLICY_STATE_INTERVAL_S:
                policy_stored_at = self._observer.get_time()
                self._table.put_value(self._policy_key, self._policy.export_state())


def _describe_settings(observer: Observer) -> str:
    settings, revision = observer.mirror.settings, observer.revision
    cordons = ", ".join(settings.cordoned_regions) or "none"
    if canary := settings.canary:
        revision += f" with canary {canary.revision} at {canary.traffic_share:g}"
    return f"mode {settings.mode}, revision {revision}, cordoned regions: {cordons}"
