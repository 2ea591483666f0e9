"""Recognizes the loss of a whole region sooner than the silence of a single agent allows. No I/O.

A region is lost if all its agents fall silent while other regions' report, and a second source agrees: its
API or one of its routers is silent too. See journal/decisions/region-loss.md.
"""

import math
from collections.abc import Iterable, Mapping

from spotmesh.controller.observation.agents import AgentRegistry
from spotmesh.controller.observation.markets import Market
from spotmesh.controller.observation.routers import RouterRegistry
from spotmesh.protocol.slots import SlotRecord

SUSPICION_S = 1.5
"""After one missed report of every agent, a listing tests the region's API."""
API_SILENCE_S = 0.75
LOSS_SILENCE_S = 2.5
"""Agents and routers report, and controllers send heartbeats, every second. This is two missed ones."""
MIN_UPDATE_DELAY_S = 0.25
RETENTION_S = 10.0
"""By then, the timeouts for single agents and for the leader's lease have expired."""


class RegionLosses:
    def __init__(self, agents: AgentRegistry, routers: RouterRegistry, markets: Mapping[str, Market]) -> None:
        self.regions: set[str] = set()
        """Those that were lost in the last RETENTION_S."""
        self.update_delay_s = SUSPICION_S
        """Until the next update can find anything new."""
        self._agents = agents
        self._routers = routers
        self._markets = markets

    def update_regions(self, records: Iterable[SlotRecord], observed_since: float, now: float) -> None:
        heard_at: dict[str, float] = {}
        for record in records:
            agent = self._agents.get_agent(record)
            has_known_cause = record.state == "terminating" or record.notice_deadline is not None
            if agent and agent.closed_by_peer_at is None and not has_known_cause:
                region = record.offering.region
                heard_at[region] = max(heard_at.get(region, observed_since), agent.reported_at)
        self.regions = set()
        oldest_time = min((time for time in heard_at.values() if now - time < RETENTION_S), default=now)
        self.update_delay_s = max(MIN_UPDATE_DELAY_S, oldest_time + SUSPICION_S - now)
        if now - max(heard_at.values(), default=-math.inf) >= SUSPICION_S:
            return
        for region, time in heard_at.items():
            if region not in self._markets or not SUSPICION_S <= now - time < RETENTION_S:
                continue
            market = self._markets[region]
            if now - time < LOSS_SILENCE_S:
                market.request_listing()
            elif market.unanswered_since is not None and now - market.unanswered_since >= API_SILENCE_S:
                market.mark_unreachable()
                self.regions.add(region)
            elif self._routers.has_router_fallen_silent(region, time - SUSPICION_S, now - LOSS_SILENCE_S):
                self.regions.add(region)

    def is_leader_lost(self, name: str, term_age_s: float) -> bool:
        """Whether the leader fell silent to every router while a region was lost.

        A leader whose term began during that silence is alive. So two sides of a split never take turns.
        """
        return (
            bool(self.regions) and LOSS_SILENCE_S <= self._routers.get_controller_silence_s(name) < term_age_s
        )
