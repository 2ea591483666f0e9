"""Everything that a controller observes, whether or not it leads."""

import asyncio
import functools
import math
import statistics
from collections import Counter
from collections.abc import Callable, Mapping, Sequence

from msgspec.structs import replace

from spotmesh.config.service import ReplicaConfig, ServiceConfig
from spotmesh.controller.demand.estimator import WINDOW_S, DemandEstimator, compute_stream_slowdown
from spotmesh.controller.observation.agents import AgentConnection, AgentRegistry
from spotmesh.controller.observation.authentication import ReportAuthenticator
from spotmesh.controller.observation.markets import MAX_LISTING_AGE_S, MAX_LISTING_DELAY_S, Listing, Market
from spotmesh.controller.observation.overflow import OverflowMonitor
from spotmesh.controller.observation.prices import PriceFeed
from spotmesh.controller.observation.reachability import LINK_TIMEOUT_S, Reachability
from spotmesh.controller.observation.region_losses import RegionLosses
from spotmesh.controller.observation.routers import RouterRegistry
from spotmesh.controller.state.lifecycle import ACTIVE_STATES
from spotmesh.controller.state.mirror import StoreMirror
from spotmesh.controller.state.record_times import RecordTimes
from spotmesh.controller.state.settings_backup import SettingsSigner
from spotmesh.controller.state.slot_ids import SlotIds
from spotmesh.controller.state.tombstones import Tombstones
from spotmesh.protocol.control import AgentReport, DemandReport, MachineIdentity, SlotDirective
from spotmesh.protocol.slots import SlotRecord
from spotmesh.protocol.status import OperatorSettings
from spotmesh.providers.base import CloudProvider, Machine
from spotmesh.providers.prices import PriceSource
from spotmesh.store.applied_config import AppliedSettings
from spotmesh.store.base import Store

UPDATE_INTERVAL_S = 1.0
CONNECT_PERIOD_S = 3.0
"""Agents dial a restarted controller within this time."""
STALL_DURATION_S = 2.5
"""A longer gap between two updates means that this process was paused or starved."""
FIRST_LISTING_TIMEOUT_S = 15.0
TERMINATION_TIMEOUT_S = 45.0
"""Longer than a static host waits for its agent to exit."""
CLOSED_SLOT_RETENTION_S = 35.0
"""Longer than a listing lags, and short enough to adopt a machine whose record was deleted by mistake."""
ENDED_SLOT_RETENTION_S = 86400.0
MAX_UNCONFIRMED_UPTIME_S = 60.0
MAX_CACHED_FIGURES = 256
_EMPTY_BACKUP = OperatorSettings(), AppliedSettings()


def _create_figure_merger(config: ServiceConfig) -> Callable[..., tuple[ReplicaConfig, float]]:
    """The function is cached, because every pass and every status calls it for each replica."""

    @functools.lru_cache(MAX_CACHED_FIGURES)
    def merge_figures(machine_type: str, *values: float | None) -> tuple[ReplicaConfig, float]:
        """An agent of 0.4.0 reports only rated_streams."""
        reported = zip(("rated_streams", "tokens_per_s", "prefill_tokens_per_s"), values, strict=True)
        changes = {name: value for name, value in reported if value and 0 < value < math.inf}
        figures = replace(config.get_replica_config(machine_type), **changes)
        return figures, config.convert_to_units(figures)

    return merge_figures


class Observer:
    def __init__(
        self,
        config: ServiceConfig,
        store: Store,
        providers: Mapping[str, CloudProvider],
        get_time: Callable[[], float],
        admin_token: str = "",
        cluster_token: bytes = b"",
        other_admin_tokens: Sequence[str] = (),
    ) -> None:
        self.config = config
        self._merge_figures = _create_figure_merger(config)
        self.get_time = get_time
        self.get_wall_time = get_time
        """The system clock, which may step."""
        self.started_at = self._observing_since = self._updated_at = get_time()
        self.changed = asyncio.Event()
        """Set by every observation that the leader should act on before its next periodic pass."""
        self.registry = AgentRegistry(get_time, self.changed.set)
        self.closed_slots = Tombstones(get_time, CLOSED_SLOT_RETENTION_S)
        """Records that any leader deleted."""
        self._ended_slots = Tombstones(get_time, ENDED_SLOT_RETENTION_S)
        """The same, for agents that were silent when their provider took their machines for gone."""
        self.record_times = RecordTimes(get_time)
        self.mirror = StoreMirror(store, self._record_slot_change, self._record_slot_close, self.changed.set)
        self._signer = SettingsSigner(config.name, admin_token, *other_admin_tokens)
        self.slot_ids = SlotIds(cluster_token, admin_token)
        self.estimator = DemandEstimator(config, config.routers)
        self.routers = RouterRegistry(config)
        self.reachability = Reachability(config.routers)
        self.overflow = OverflowMonitor(config)
        self.markets: dict[str, Market] = {}
        self._set_providers(providers)
        self._market_replacements: asyncio.Queue[None] = asyncio.Queue()
        self.is_config_current: Callable[[], bool] = lambda: True
        self.merge_applied_settings: Callable[[AppliedSettings], AppliedSettings] = lambda backup: backup
        self._unconfigured_reports: dict[str, tuple[str, float]] = {}
        """By slot ID, the region and report time of an agent that has neither a record nor a market."""
        self.region_losses = RegionLosses(self.registry, self.routers, self.markets)
        self.authenticator = ReportAuthenticator(
            self.slot_ids, self.mirror, self.record_times, self.registry, self.markets, get_time
        )

    def _set_providers(self, providers: Mapping[str, CloudProvider]) -> None:
        self.price_feeds = {region: PriceFeed(self.config, region, self.get_time) for region in providers}
        self._price_sources = {
            name: item for name, item in providers.items() if isinstance(item, PriceSource)
        }
        self.markets.clear()
        for region, provider in providers.items():
            self.markets[region] = Market(region, provider, self.get_time, self.changed.set)

    async def replace_config(
        self, config: ServiceConfig, providers: Mapping[str, CloudProvider] | None
    ) -> None:
        """Call while run() runs and no term does. providers is None if the markets stay the same."""
        self.config = config
        self._merge_figures = _create_figure_merger(config)
        self.estimator.set_config(config)
        if providers is not None:
            # No await may separate config from its markets, because the status reads both.
            self._set_providers(providers)
            self._market_replacements.put_nowait(None)
            await self._market_replacements.join()

    @property
    def revision(self) -> str:
        return self.mirror.settings.revision or self.config.revision

    def get_observation_start(self) -> float:
        """Return when this process started or last stalled. Earlier silence says nothing about an agent."""
        now = self.get_time()
        if now - self._updated_at > STALL_DURATION_S:
            self._observing_since = now
        return self._observing_since

    def has_agent_reports(self) -> bool:
        return self.get_time() - self.started_at >= CONNECT_PERIOD_S

    def has_inventory(self) -> bool:
        """Whether existing machines have had time to appear, so that a lost store causes no second fleet."""
        return (
            self.has_agent_reports()
            and self.is_config_current()
            and (
                all(market.listing is not None or not market.is_reachable for market in self.markets.values())
                or self.get_time() - self.started_at >= FIRST_LISTING_TIMEOUT_S
            )
        )

    def is_foreign_machine(self, machine: Machine) -> bool:
        """Whether another deployment launched it. A record shows that only the cluster token has changed."""
        slot_id = machine.identity.slot_id
        return self.slot_ids.is_foreign(slot_id) and slot_id not in self.mirror.records

    def is_recent_listing(self, listing: Listing, now: float) -> bool:
        """A slow API has no newer listing, but a stall of this process may have delayed the reply."""
        has_stalled = listing.requested_at < self.get_observation_start()
        return now - (listing.requested_at if has_stalled else listing.received_at) <= MAX_LISTING_AGE_S

    def conflicts_with_listing(self, identity: MachineIdentity) -> bool:
        """A replica can send any machine ID, because its credential proves only the slot."""
        market = self.markets.get(identity.offering.region)
        listing = market.listing if market else None
        if listing is None or not listing.is_complete or not self.is_recent_listing(listing, self.get_time()):
            return False
        slot_ids = {
            item.identity.slot_id
            for item in listing.machines
            if item.identity.machine_id == identity.machine_id
        }
        if slot_ids:
            return identity.slot_id not in slot_ids
        # A listing omits recent launches. This process saw those in the store, unless it started after them.
        observation = self.record_times.observations.get(identity.slot_id)
        return not (
            listing.requested_at <= self.started_at + MAX_LISTING_DELAY_S
            or self.closed_slots.has_machine(identity.slot_id, identity.machine_id)
            or (observation is not None and observation.record.machine_id == identity.machine_id)
        )

    def _is_unknown_machine(self, identity: MachineIdentity) -> bool:
        """Whether the current records lack the machine, and no leader would adopt it."""
        record = self.mirror.records.get(identity.slot_id)
        if not self.mirror.is_current or (record and record.machine_id in (None, identity.machine_id)):
            return False
        return identity.offering.region not in self.markets or self.conflicts_with_listing(identity)

    def count_ready_replicas(self) -> Counter[str]:
        """Count by region those that routers can use. The count needs neither the store nor a market."""
        identities = (report.identity for report in self._list_ready_reports())
        return Counter(item.offering.region for item in identities if self.is_usable(item))

    def is_usable(self, replica: MachineIdentity | SlotRecord) -> bool:
        """Whether routers send new requests to a ready replica."""
        is_withdrawn = replica.revision in self.mirror.settings.withdrawn_revisions
        return not is_withdrawn and not self.is_unreachable(replica)

    def is_unreachable(self, replica: MachineIdentity | SlotRecord) -> bool:
        """Whether no router reaches a ready replica, although agents in its zone report."""
        return self.reachability.is_unreachable(replica)

    def is_outdated(self, record: SlotRecord) -> bool:
        """Whether a rollout or a cordon is to replace it."""
        is_old = record.revision != self.revision and not self.is_canary(record)
        return is_old or record.offering.region in self.mirror.settings.cordoned_regions

    def get_rated_figures(self, report: AgentReport) -> tuple[ReplicaConfig, float]:
        """Also return their capacity in units. An agent keeps the figures with which it started."""
        machine_type = report.identity.offering.machine_type
        return self._merge_figures(
            machine_type, report.rated_streams, report.tokens_per_s, report.prefill_tokens_per_s
        )

    def get_capacity_units(self, report: AgentReport) -> float:
        return self.get_rated_figures(report)[1]

    def is_canary(self, record: SlotRecord) -> bool:
        canary = self.mirror.settings.canary
        return canary is not None and record.revision == canary.revision

    def may_block_routers(self, record: SlotRecord) -> bool:
        """Whether this process has never seen a replica with a link, and its revision may have none."""
        agent = self.registry.get_agent(record)
        if agent is None or agent.linked_at > -math.inf:
            return False
        is_starting = self.get_time() - self.started_at < LINK_TIMEOUT_S
        return is_starting or record.revision in self.reachability.unlinked_revisions

    def count_unconfigured_agents(self) -> Counter[str]:
        """Count by region the agents that report without a record, from a region that config lacks."""
        oldest_time = self.get_time() - CLOSED_SLOT_RETENTION_S
        self._unconfigured_reports = {
            slot_id: (region, time)
            for slot_id, (region, time) in self._unconfigured_reports.items()
            if time > oldest_time and region not in self.markets
        }
        return Counter(region for region, _ in self._unconfigured_reports.values())

    def is_termination_overdue(self, record: SlotRecord) -> bool:
        """Then its host or API does not answer, and nothing should wait for its slot."""
        agent = self.registry.get_agent(record) if record.state == "draining" else None
        progress_at = max(record.state_changed_at, agent.reported_at if agent else self.started_at)
        return record.state not in ACTIVE_STATES and self.get_time() - progress_at > TERMINATION_TIMEOUT_S

    def count_reporting_agents(self) -> int:
        now = self.get_time()
        return sum(agent.is_reporting(now) for agent in self.registry.agents.values())

    def count_established_agents(self) -> int:
        now = self.get_time()
        return sum(agent.is_established(now) for agent in self.registry.agents.values())

    def _list_ready_reports(self) -> list[AgentReport]:
        now = self.get_time()
        return [
            agent.report
            for agent in self.registry.agents.values()
            if agent.is_ready(now) and self._is_known_to_routers(agent.report)
        ]

    def _is_known_to_routers(self, report: AgentReport) -> bool:
        """Routers learn an address only from a stored record. This process's copy of it may be stale."""
        record = self.mirror.records.get(report.identity.slot_id)
        if record is None:
            return report.router_link_count != 0
        return record.address is not None or bool(report.router_link_count)

    def _compute_stream_slowdown(self) -> float:
        """Demand is in streams of the default type, so a slower type counts as a slow replica does.

        An agent whose report is late still serves, and routers still count its streams.
        """
        window_start, config, loads, rated_counts = self.get_time() - WINDOW_S, self.config, [], []
        for agent in self.registry.agents.values():
            if agent.report.state == "ready" and not agent.is_hung and agent.reported_at >= window_start:
                replica, _ = self.get_rated_figures(agent.report)
                speed = agent.capacity * replica.tokens_per_s / config.replica.tokens_per_s
                loads.append((agent.report.stream_count, speed))
                rated_counts.append(replica.rated_streams)
        return compute_stream_slowdown(loads, statistics.fmean(rated_counts or [1]))

    def _count_open_requests(self) -> tuple[int, bool]:
        """Count at the replicas. Also return whether a ready one is silent, and so may serve any number."""
        now = self.get_time()
        agents = {key: agent for key, agent in self.registry.agents.items() if agent.is_reporting(now)}
        request_count = sum(item.report.request_count or item.report.stream_count for item in agents.values())
        return request_count, any(
            record.state == "ready" and (record.slot_id, record.machine_id) not in agents
            for record in self.mirror.records.values()
        )

    def _update_reachability(self) -> None:
        now = self.get_time()
        self.reachability.update_links(self._list_ready_reports(), self.routers.list_latest_reports(now), now)

    def _record_slot_change(self, record: SlotRecord) -> None:
        self.record_times.add_record(record, is_watched=self.mirror.is_current)
        self.registry.send_directive(record)

    def _record_slot_close(self, record: SlotRecord) -> None:
        self.record_times.remove_record(record)
        self.closed_slots.add_record(record)
        self._ended_slots.add_record(record)

    def record_agent_report(self, connection: AgentConnection, report: AgentReport) -> None:
        identity = report.identity
        if self.authenticator.authenticate_report(report):
            if not self._is_unknown_machine(identity):
                self.registry.record_report(connection, report)
            else:
                self._handle_unknown_machine(connection, report)
        settings, applied = self._signer.read_backup(report.settings_backup) or _EMPTY_BACKUP
        if settings.version:
            self.mirror.apply_settings(settings)
        applied = self.merge_applied_settings(applied)
        self.registry.settings_backup = self._signer.sign_settings(self.mirror.settings, applied)
        record = self.mirror.records.get(report.identity.slot_id)
        if record is not None:
            self.registry.send_directive(record)

    def _handle_unknown_machine(self, connection: AgentConnection, report: AgentReport) -> None:
        identity = report.identity
        if identity.offering.region not in self.markets:
            self._unconfigured_reports[identity.slot_id] = identity.offering.region, self.get_time()
        # Any directive confirms a slot, and a young agent without a confirmation ends by itself.
        is_confirmed = report.uptime_s > MAX_UNCONFIRMED_UPTIME_S
        if is_confirmed and self._ended_slots.has_machine(identity.slot_id, identity.machine_id):
            connection.send(SlotDirective(is_draining=True, slot_state="terminating"))

    def record_demand_report(self, report: DemandReport) -> None:
        self.estimator.record_report(report, self.get_time())
        self.routers.record_report(report, self.get_time())

    async def _track_region_losses(self) -> None:
        while True:
            await asyncio.sleep(self.region_losses.update_delay_s)
            records = self.mirror.records.values()
            self.region_losses.update_regions(records, self.get_observation_start(), self.get_time())
            if self.region_losses.regions:
                self.changed.set()

    async def _follow_markets(self) -> None:
        while True:
            async with asyncio.TaskGroup() as group:
                tasks = [group.create_task(market.run()) for market in self.markets.values()]
                for region, source in self._price_sources.items():
                    tasks.append(group.create_task(self.price_feeds[region].run(source)))
                await self._market_replacements.get()
                for task in tasks:
                    task.cancel()
            self._market_replacements.task_done()

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self.mirror.run())
            tasks.create_task(self._track_region_losses())
            tasks.create_task(self._follow_markets())
            while True:
                await asyncio.sleep(UPDATE_INTERVAL_S)
                self._observing_since, self._updated_at = self.get_observation_start(), self.get_time()
                summary = self.mirror.summary
                self.estimator.inherit_forecast(summary.needed_replicas, summary.stream_duration_s)
                self.estimator.update(
                    self.get_time(),
                    self._compute_stream_slowdown(),
                    *self._count_open_requests(),
                    self.routers.stopped_names,
                )
                self._update_reachability()
                self.overflow.update_limit(self.routers.list_latest_reports(self.get_time()), self.get_time())
                self.registry.remove_expired(self.mirror.records)
                self.record_times.remove_expired(self.mirror.records)
                self.changed.set()
