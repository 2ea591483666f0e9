"""A worker's view of its replicas, and the entry points for each choice among them."""

import time
from collections.abc import Iterator

from spotmesh.config.service import ServiceConfig
from spotmesh.protocol.bounds import REFUSAL_DEADLINE_S, ReplicaBounds
from spotmesh.protocol.canary import TrafficSplit
from spotmesh.protocol.load import ClientShares
from spotmesh.protocol.openai import CompletionRequest
from spotmesh.protocol.replicas import OVERFLOW_REVISION
from spotmesh.router.auth.residency import Residency
from spotmesh.router.balancing.affinity import ConversationKeys
from spotmesh.router.balancing.cache_warming import CacheWarmer
from spotmesh.router.balancing.capacity_rules import CapacityRules, Client, Placement
from spotmesh.router.balancing.cell_links import OVERFLOW_COST_S, CellLinks
from spotmesh.router.balancing.cells import CellPlan
from spotmesh.router.balancing.long_prompts import assign_prefill_limits
from spotmesh.router.balancing.request_choice import RequestChooser
from spotmesh.router.balancing.resident_room import ResidentRoom
from spotmesh.router.balancing.resume_choice import choose_resume_link, is_stall_lasting
from spotmesh.router.balancing.revision_groups import RevisionGroups
from spotmesh.router.balancing.sampling import sample_distinct_links
from spotmesh.router.replicas.conversation_table import PlacementTable
from spotmesh.router.replicas.fleet_load import (
    can_absorb_handovers,
    compute_quartile_wait_s,
    compute_stream_utilization,
    update_excess_stalls,
    update_relative_speeds,
)
from spotmesh.router.replicas.link import ReplicaLink
from spotmesh.router.replicas.load import NO_NOTICE
from spotmesh.router.streams.stream import Stream


def _leave_canary(request: CompletionRequest) -> bool:
    """Assign a request to the stable revision, which is sized for all traffic. Return whether it moved."""
    if request.revision_group != "canary":
        return False
    request.revision_group = "stable"
    return True


class Balancer:
    def __init__(self, config: ServiceConfig, bounds: ReplicaBounds) -> None:
        self.links: list[ReplicaLink] = []
        """The links that take new streams."""
        self.keys = ConversationKeys(bounds.rated_streams)
        self.mean_rated_streams: float = bounds.rated_streams
        self.placements = PlacementTable()
        self.residency = Residency(config)
        self.groups = RevisionGroups()
        self._bounds = bounds
        self._first_token_s = config.replica.first_token_s
        self._rules = CapacityRules(config.limits.max_tokens)
        self._cell = CellLinks(self.residency, self.groups)
        self._chooser = RequestChooser(self._rules, self._cell)
        self._resident_room = ResidentRoom(self.residency, self._rules)
        self._cache_warmer = CacheWarmer(config, bounds, self.placements, self._cell)
        self._link_set: set[ReplicaLink] = set()

    def set_cell(self, plan: CellPlan) -> None:
        self.keys.cell_worker_count = plan.worker_count
        self._cell.plan = plan

    def set_split(self, split: TrafficSplit) -> None:
        if split != self.groups.split:
            self.groups.split = split
            self.set_links(self.links)

    def set_links(self, links: list[ReplicaLink]) -> None:
        """Call on every tick, and when a link opens or closes."""
        self.links, self._link_set = links, set(links)
        self.residency.clear_selections()
        self.groups.set_links(links)
        self._cell.set_links(links, has_reuse=self.keys.has_reuse)
        loads = [link.load for link in links]
        self._rules.can_absorb_handovers = can_absorb_handovers(loads)
        if loads:
            update_relative_speeds(loads)
            update_excess_stalls(loads)
            self.mean_rated_streams = sum([load.bounds.rated_streams for load in loads]) / len(loads)
            assign_prefill_limits(links, compute_stream_utilization(loads))
        self._resident_room.set_links(
            self.groups.filter_links(links, False) if self.groups.is_active else links
        )

    def list_permitted_links(self, request: CompletionRequest) -> list[ReplicaLink]:
        """Every choice for a request starts from these."""
        return self.residency.select_links(request.api_key_id, self.links)

    def list_assigned_links(self, request: CompletionRequest) -> list[ReplicaLink]:
        """Return the permitted links of the revision on which a new answer should start."""
        links = self.residency.select_links(request.api_key_id, self.links)
        return self.groups.select_links(request, links) if self.groups.is_active else links

    def advance_lags(self, interval_s: float) -> None:
        for link in self.links:
            link.load.advance_lag(interval_s)

    def get_utilization(self) -> tuple[float, float]:
        """Return standard streams over usable streams, and the shorter queues' wait over a short one."""
        loads = [link.load for link in self.links]
        wait_s = compute_quartile_wait_s(loads) if loads and not self.keys.has_reuse else 0.0
        return compute_stream_utilization(loads), wait_s / self._bounds.short_prefill_wait_s

    def list_client_shares(self) -> list[ClientShares]:
        return [link.load.client_shares for link in self.links]

    def assign_key(self, request: CompletionRequest) -> None:
        """A continuation is admitted a second time, when its segments are gone. It keeps its key."""
        if request.segments:
            request.affinity_key = self.keys.choose_key(request)
        if self.groups.is_active:
            self.groups.assign_group(request)
        request.segments = []

    def choose_for_request(self, request: CompletionRequest, client: Client) -> ReplicaLink | None:
        """Return a link whose agent will accept the request, or whose rejection can be handled in time."""
        placement = Placement(request, client, self._rules.estimate_output_tokens(request, 0))
        links = self.list_assigned_links(request)
        link = self._chooser.choose_link(links, placement, self._get_holder(request, may_be_stalled=True))
        if link is None and _leave_canary(request):
            return self.choose_for_request(request, client)
        if link and self._resident_room.alternatives:
            return self._resident_room.choose_alternative(link, placement) or link
        return link

    def choose_after_rejection(
        self, stream: Stream, client: Client, *, is_delayed: bool
    ) -> ReplicaLink | None:
        """A request that can no longer be refused in time uses the slack, as a resume does.

        is_delayed means that lasting slowness made it so. That is then true of most requests, which would
        fill every queue with cache misses, so it gets only the slack of streams.
        """
        link = self._choose_in_group_after_rejection(stream, client, is_delayed)
        if link is None and _leave_canary(stream.request):
            return self._choose_in_group_after_rejection(stream, client, is_delayed)
        return link

    def _choose_in_group_after_rejection(
        self, stream: Stream, client: Client, is_delayed: bool
    ) -> ReplicaLink | None:
        request, elapsed_s = stream.request, time.monotonic() - stream.admitted_at
        links = self.list_assigned_links(request)
        if any(link is stream.failed_link and link.load.remaining_s != NO_NOTICE for link in links):
            # Only agents know all that prevents a handover, so the others under notice would reject it too.
            links = [link for link in links if link.load.remaining_s == NO_NOTICE] or links
        if is_delayed:
            links = [link for link in sample_distinct_links(links) if link.load.has_short_queue()]
        if elapsed_s > REFUSAL_DEADLINE_S:
            return self._choose_from_reserve(
                stream, self._list_short_queues(stream, links), stream.token_count
            )
        output_count = self._rules.estimate_output_tokens(request, 0)
        placement = Placement(request, client, output_count, elapsed_s, stream.failed_link)
        return self._chooser.choose_link(links, placement, self._get_holder(request))

    def choose_for_resume(self, stream: Stream) -> ReplicaLink | None:
        """Resumes use the slack above the limits, and so go before new requests. Evictable ones do not."""
        if not (token_count := stream.token_count):
            return self.choose_for_restart(stream)
        if stream.revision == OVERFLOW_REVISION:
            assigned_links = self.list_assigned_links(stream.request)
            if link := self._choose_among_for_resume(stream, assigned_links, token_count):
                return link
        return self._choose_among_for_resume(stream, self.list_permitted_links(stream.request), token_count)

    def choose_for_restart(self, stream: Stream) -> ReplicaLink | None:
        """Choose as if the stream had no transcript."""
        link = self._choose_among_for_resume(stream, self.list_assigned_links(stream.request), 0)
        if (link is None or stream.has_left(link)) and _leave_canary(stream.request):
            return self.choose_for_restart(stream) or link
        return link

    def is_reserve_link(self, link: ReplicaLink) -> bool:
        """Return whether the replica works, but choose_for_resume() may pass it over although it has room."""
        is_regular = link in self._link_set and link.load.remaining_s == NO_NOTICE
        return not (is_regular or link.is_overflow or link.is_ejected)

    def has_time_for(self, stream: Stream, link: ReplicaLink) -> bool:
        output_count = self._rules.estimate_output_tokens(stream.request, stream.token_count)
        return self._rules.has_time_for(link, stream.request, output_count)

    def _choose_among_for_resume(
        self, stream: Stream, links: list[ReplicaLink], kept_token_count: int
    ) -> ReplicaLink | None:
        links = links if stream.is_resume else self._list_short_queues(stream, links)
        if stream.is_evictable:
            links = [
                link
                for link in links
                if link.load.has_spare_streams(1)
                and link.load.has_spare_memory(stream.request.prompt_token_count)
                and link.load.backlog_s <= self._bounds.short_prefill_wait_s
            ]
        return self._choose_from_reserve(stream, links, kept_token_count)

    def should_evict(self, stream: Stream) -> bool:
        """Return whether a stream that found no link is flex on a full fleet. Otherwise it can wait."""
        links = self.list_permitted_links(stream.request) if stream.is_evictable else []
        return bool(links) and not any(link.load.has_spare_streams(1) for link in links)

    def handle_admission(self, stream: Stream) -> None:
        if key := stream.request.affinity_key:
            self.keys.add_stream(key)

    def handle_end(self, stream: Stream) -> None:
        if key := stream.request.affinity_key:
            self.keys.remove_stream(key)

    def handle_start(self, stream: Stream, link: ReplicaLink) -> None:
        if stream.request.affinity_key and not stream.request.is_flex:
            self._cache_warmer.handle_start(stream, link)

    def discard_prompts(self, api_key_id: int) -> None:
        """Warm no further replica with the prompts of a key that was removed."""
        self._cache_warmer.removed_key_ids.add(api_key_id)

    def list_early_handovers(self, interval_s: float) -> Iterator[Stream]:
        """Warm successors, and yield the streams that should leave a replica under notice now.

        Call once per interval_s.
        """
        now, links = time.monotonic(), [link for link in self.links if link.load.remaining_s != NO_NOTICE]
        self._cache_warmer.warm_idle_conversations(links, now)
        for link in links:
            yield from self._cache_warmer.list_early_handovers(link, interval_s, now)

    def _get_holder(self, request: CompletionRequest, *, may_be_stalled: bool = False) -> ReplicaLink | None:
        link = self.placements.get_holder(request.affinity_key) if request.affinity_key else None
        if link is None or not self.residency.permits_link(request.api_key_id, link):
            return None
        if self.groups.is_active and not self.groups.is_in_group(link, request.is_canary):
            return None
        may_recover = link.health.stalled_s and link.is_ready and not is_stall_lasting(link)
        return link if link in self._link_set or (may_be_stalled and may_recover) else None

    def _list_short_queues(self, stream: Stream, links: list[ReplicaLink]) -> list[ReplicaLink]:
        """Return the links on which a request that is too old to refuse would start within the target."""
        arrived_at = stream.admitted_at - stream.request.read_wait_s
        wait_s = arrived_at + self._bounds.max_total_wait_s - time.monotonic()
        return [link for link in links if link.round_trip_s + link.load.prefill_wait_s <= wait_s]

    def _choose_from_reserve(
        self, stream: Stream, links: list[ReplicaLink], kept_token_count: int
    ) -> ReplicaLink | None:
        # A region's replicas die together, and a second cut would cost another first token. The preference
        # for the cell's own share must not outweigh that.
        lost_region_cost_s = self._first_token_s + OVERFLOW_COST_S * self.keys.has_reuse
        holder = self._get_holder(stream.request)
        return choose_resume_link(links, stream, holder, self._rules, lost_region_cost_s, kept_token_count)
