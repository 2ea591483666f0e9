"""Campaigns, runs terms, and steps down in favor of a standby with better connectivity."""

import asyncio
import contextlib
import logging
import math
import random
from collections.abc import Awaitable, Callable

from spotmesh.controller.leader.term import LeaderCounters, Term
from spotmesh.controller.observation.observer import Observer
from spotmesh.controller.state.keys import LEADER_KEY, LeaderSummary
from spotmesh.controller.state.table import FencedOutError
from spotmesh.controller.status.merge import MIN_REACH_RATIO, get_reported_routers
from spotmesh.policy.factory import create_policy
from spotmesh.protocol.status import ServiceStatus
from spotmesh.store.base import Store, StoreUnavailableError, read_value
from spotmesh.store.election import MAX_POLL_INTERVAL_S, Election, Leadership, parse_leader_name

CONNECTIVITY_CHECK_INTERVAL_S = 2.0
MIN_CONNECTIVITY = 0.5
MIN_CONNECTIVITY_GAIN = 0.25
SUPERSET_CHECK_COUNT = 5
"""A leader with a smaller deficit steps down once a peer has reached strictly more in this many checks."""
ABSTENTION_S = 15.0
"""A leader that stepped down does not campaign for this long."""
OFFER_DURATION_S = 3.0
MIN_OFFER_INTERVAL_S = 300.0
"""A leader with poor connectivity whose peers do not answer cannot compare itself with them, so it leaves the
election to them for OFFER_DURATION_S. The interval doubles, because a new term restarts the timeouts."""
NO_MARKET_DELAY_S = OFFER_DURATION_S + 1
"""After an offer, a controller that reaches no market waits this much longer than one that can buy."""
UNKNOWN_PEER = ""

logger = logging.getLogger(__name__)


class Candidate:
    def __init__(
        self,
        name: str,
        observer: Observer,
        store: Store,
        rng: random.Random,
        fetch_peer_statuses: Callable[[], Awaitable[list[ServiceStatus]]],
    ) -> None:
        self.name = name
        self.counters = LeaderCounters()
        self._observer = observer
        self._store = store
        self._rng = rng
        self._fetch_peer_statuses = fetch_peer_statuses
        self._term: Term | None = None
        self._next_offer_at = -math.inf
        self._offer_interval_s = MIN_OFFER_INTERVAL_S
        self._peer_agent_counts: dict[str, int] = {}
        """Each peer's established_agents, as of the previous check."""

    @property
    def summary(self) -> LeaderSummary | None:
        """None unless this controller leads."""
        return self._term.summary if self._term else None

    async def run(self) -> None:
        is_leader_lost = self._observer.region_losses.is_leader_lost
        election = Election(self._store, LEADER_KEY, self.name, is_leader_lost=is_leader_lost)
        await self._merge_peer_settings()
        while True:
            leadership = await self._campaign(election)
            try:
                abstention_s = await self._lead(leadership)
            finally:
                self._term = None
                await leadership.resign()
            if abstention_s:
                await asyncio.sleep(abstention_s)

    async def _campaign(self, election: Election) -> Leadership:
        """After an offer, let the others go first while the connectivity stays poor.

        Otherwise two isolated controllers could accept each other's offers, beside a healthy third.
        """
        get_time = self._observer.get_time
        held_at, delay_s = get_time(), OFFER_DURATION_S
        while self._next_offer_at > -math.inf and self._measure_connectivity() <= MIN_CONNECTIVITY:
            has_market = any(market.is_reachable for market in self._observer.markets.values())
            extra_delay_s = 0.0 if has_market else NO_MARKET_DELAY_S
            with contextlib.suppress(StoreUnavailableError):
                if (value := await read_value(self._store, LEADER_KEY)) is not None:
                    held_at = get_time()
                    if parse_leader_name(value) != self.name:
                        # A peer can lead, so the next offer is due. That peer goes first after its own offer.
                        self._next_offer_at, delay_s = held_at, 2 * OFFER_DURATION_S
                elif get_time() - held_at >= delay_s + extra_delay_s and (
                    leadership := await election.try_acquire()
                ):
                    return leadership
            await asyncio.sleep(MAX_POLL_INTERVAL_S)
        self._next_offer_at, self._offer_interval_s = -math.inf, MIN_OFFER_INTERVAL_S
        return await election.campaign()

    async def _merge_peer_settings(self) -> None:
        for status in await self._fetch_peer_statuses():
            self._observer.mirror.apply_settings(status.settings)

    async def _lead(self, leadership: Leadership) -> float:
        """Return when the term ends, with the time for which this controller must not campaign."""
        policy = create_policy(self._observer.config, self._rng.getrandbits(32))
        self._term = Term(
            self._observer,
            self._store,
            leadership.fence,
            policy,
            self._rng,
            self.counters,
            self._merge_peer_settings,
        )
        abstention_s = 0.0
        try:
            async with asyncio.TaskGroup() as tasks:
                term_task = tasks.create_task(self._term.run(self.name))
                loss = tasks.create_task(leadership.hold())
                better_peer = tasks.create_task(self._wait_for_better_peer())
                await asyncio.wait([loss, better_peer], return_when=asyncio.FIRST_COMPLETED)
                if loss.done():
                    logger.warning("leadership lost: %s", loss.result().value)
                elif better_peer.result() == UNKNOWN_PEER:
                    self._next_offer_at = self._observer.get_time() + self._offer_interval_s
                    self._offer_interval_s *= 2
                    logger.warning("stepping down: markets or agents are unreachable, and a peer is silent")
                else:
                    abstention_s = ABSTENTION_S
                    logger.warning(
                        "stepping down: %s reaches more markets, agents or routers", better_peer.result()
                    )
                for task in (term_task, loss, better_peer):
                    task.cancel()
        except* FencedOutError:
            logger.warning("leadership lost: the store rejected a fenced write")
        return abstention_s

    async def _wait_for_better_peer(self) -> str:
        """The leader stays unless a peer does better, so an outage of the markets causes no flapping."""
        check_counts: dict[str, int] = {}
        while True:
            await asyncio.sleep(CONNECTIVITY_CHECK_INTERVAL_S)
            previous_counts, check_counts = check_counts, {}
            for name, required_count in (await self._find_better_peers()).items():
                check_counts[name] = previous_counts.get(name, 0) + 1
                if check_counts[name] >= required_count:
                    return name

    async def _find_better_peers(self) -> dict[str, int]:
        """Return, for each peer that reaches more, in how many consecutive checks it must do so."""
        observer, markets = self._observer, self._observer.markets
        regions = {name for name, market in markets.items() if market.is_reachable}
        router_statuses = observer.routers.build_router_statuses(observer.get_time())
        routers = {name for name, router in router_statuses.items() if router.state != "silent"}
        # Ready replicas are no measure: a replica is not ready until the leader has heard its agent.
        agent_count = observer.count_reporting_agents()
        # New agents link to an idle standby sooner than to a leader that is launching them.
        established_count = observer.count_established_agents()
        connectivity = self._measure_connectivity()
        if connectivity > MIN_CONNECTIVITY:
            self._next_offer_at, self._offer_interval_s = -math.inf, MIN_OFFER_INTERVAL_S
        previous_counts, self._peer_agent_counts = self._peer_agent_counts, {}
        machine_count = sum(record.machine_id is not None for record in observer.mirror.records.values())
        if connectivity >= 1 and len(routers) == len(router_statuses) and agent_count >= machine_count:
            return {}
        peers, statuses = {}, await self._fetch_peer_statuses()
        # An equally isolated peer suggests a general outage. Then only a leader without any market offers.
        is_isolated = not regions if statuses else connectivity <= MIN_CONNECTIVITY
        has_silent_peer = len(statuses) + 1 < len(observer.config.controllers)
        if is_isolated and has_silent_peer and observer.get_time() >= self._next_offer_at:
            peers[UNKNOWN_PEER] = SUPERSET_CHECK_COUNT
        for status in statuses:
            # A standby names the leader only while it reaches the store.
            if status.leader != self.name or status.source_name is None:
                continue
            peer_regions = {region for region in markets if self._does_peer_reach(status, region)}
            peer_routers = get_reported_routers(status)
            peer_count = status.reporting_agents
            self._peer_agent_counts[status.source_name] = status.established_agents
            gain = self._compute_connectivity(len(peer_regions), peer_count) - connectivity
            # The counts are sampled at different times, while machines start and end.
            has_fewer = peer_count * MIN_REACH_RATIO < agent_count
            previous_count = previous_counts.get(status.source_name, 0)
            has_more = min(status.established_agents, previous_count) > established_count
            if connectivity <= MIN_CONNECTIVITY and gain >= MIN_CONNECTIVITY_GAIN:
                peers[status.source_name] = 2
            elif (peer_regions >= regions and peer_routers >= routers and not has_fewer) and (
                peer_regions > regions or peer_routers > routers or has_more
            ):
                peers[status.source_name] = SUPERSET_CHECK_COUNT
        return peers

    def _does_peer_reach(self, status: ServiceStatus, region: str) -> bool:
        region_status = status.regions.get(region)
        if region_status is None or not region_status.is_api_reachable or region_status.listed_at is None:
            return False
        # A listing from before this controller's failures began may precede an outage that affects both.
        failing_since = self._observer.markets[region].failing_since
        listing_age_s = status.time - region_status.listed_at
        return failing_since is None or listing_age_s < self._observer.get_time() - failing_since

    def _measure_connectivity(self) -> float:
        region_count = sum(market.is_reachable for market in self._observer.markets.values())
        return self._compute_connectivity(region_count, self._observer.count_reporting_agents())

    def _compute_connectivity(self, reachable_region_count: int, agent_count: int) -> float:
        """Return the share of markets or the share of ready replicas that is reached, whichever is lower."""
        record_count = sum(record.state == "ready" for record in self._observer.mirror.records.values())
        agent_share = agent_count / record_count if record_count else 1.0
        return min(reachable_region_count / len(self._observer.markets), agent_share)
