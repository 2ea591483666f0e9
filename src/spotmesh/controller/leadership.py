"""Campaigns, runs terms, and steps down in favor of a standby with better connectivity."""

import asyncio
import logging
import random
from collections.abc import Awaitable, Callable

from spotmesh.controller.keys import LEADER_KEY, LeaderSummary
from spotmesh.controller.observer import Observer
from spotmesh.controller.table import FencedOutError
from spotmesh.controller.term import LeaderCounters, Term
from spotmesh.policy.factory import create_policy
from spotmesh.protocol.status import ServiceStatus
from spotmesh.store.base import Store
from spotmesh.store.election import Election, Leadership

CONNECTIVITY_CHECK_INTERVAL_S = 2.0
MIN_CONNECTIVITY = 0.5
MIN_CONNECTIVITY_GAIN = 0.25
ABSTENTION_S = 15.0
"""A leader that stepped down does not campaign for this long."""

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

    @property
    def summary(self) -> LeaderSummary | None:
        """None unless this controller leads."""
        return self._term.summary if self._term else None

    async def run(self) -> None:
        election = Election(self._store, LEADER_KEY, self.name)
        await self._merge_peer_settings()
        while True:
            leadership = await election.campaign()
            try:
                has_stepped_down = await self._lead(leadership)
            finally:
                self._term = None
                await leadership.resign()
            if has_stepped_down:
                await asyncio.sleep(ABSTENTION_S)

    async def _merge_peer_settings(self) -> None:
        for status in await self._fetch_peer_statuses():
            self._observer.mirror.apply_settings(status.settings)

    async def _lead(self, leadership: Leadership) -> bool:
        """Return when the term ends: True if this controller chose to end it."""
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
        has_stepped_down = False
        try:
            async with asyncio.TaskGroup() as tasks:
                term_task = tasks.create_task(self._term.run(self.name))
                loss = tasks.create_task(leadership.hold())
                better_peer = tasks.create_task(self._wait_for_better_peer())
                await asyncio.wait([loss, better_peer], return_when=asyncio.FIRST_COMPLETED)
                has_stepped_down = not loss.done()
                if has_stepped_down:
                    logger.warning("stepping down: %s reaches more markets or agents", better_peer.result())
                else:
                    logger.warning("leadership lost: %s", loss.result().value)
                for task in (term_task, loss, better_peer):
                    task.cancel()
        except* FencedOutError:
            logger.warning("leadership lost: the store rejected a fenced write")
        return has_stepped_down

    async def _wait_for_better_peer(self) -> str:
        """The leader stays unless a peer does better, so an outage of the markets causes no flapping."""
        previous_name = None
        while True:
            await asyncio.sleep(CONNECTIVITY_CHECK_INTERVAL_S)
            name = await self._find_better_peer()
            if name is not None and name == previous_name:
                return name
            previous_name = name

    async def _find_better_peer(self) -> str | None:
        markets = self._observer.markets
        own_connectivity = self._compute_connectivity(
            sum(market.is_reachable for market in markets.values()),
            self._observer.count_ready_replicas().total(),
        )
        if own_connectivity > MIN_CONNECTIVITY:
            return None
        for status in await self._fetch_peer_statuses():
            reachable_count = sum(self._does_peer_reach(status, region) for region in markets)
            connectivity = self._compute_connectivity(reachable_count, status.ready_replicas)
            # A standby names the leader only while it reaches the store.
            if status.leader == self.name and connectivity >= own_connectivity + MIN_CONNECTIVITY_GAIN:
                return status.source_name
        return None

    def _does_peer_reach(self, status: ServiceStatus, region: str) -> bool:
        region_status = status.regions.get(region)
        if region_status is None or not region_status.is_api_reachable or region_status.listed_at is None:
            return False
        # A listing from before this controller's failures began may precede an outage that affects both.
        failing_since = self._observer.markets[region].failing_since
        listing_age_s = status.time - region_status.listed_at
        return failing_since is None or listing_age_s < self._observer.get_time() - failing_since

    def _compute_connectivity(self, reachable_region_count: int, ready_replica_count: int) -> float:
        """Return the share of markets or the share of ready replicas that is reached, whichever is lower."""
        record_count = sum(record.state == "ready" for record in self._observer.mirror.records.values())
        agent_share = ready_replica_count / record_count if record_count else 1.0
        return min(reachable_region_count / len(self._observer.markets), agent_share)
