"""Chooses the replica for a stream, from what the worker knows locally. docs/routing.md has the rules."""

import math
import time
import zlib
from collections.abc import Iterator

from spotmesh.config.service import ServiceConfig
from spotmesh.protocol.bounds import TARGET_UTILIZATION, ReplicaBounds
from spotmesh.protocol.load import ClientShares
from spotmesh.protocol.openai import CompletionRequest
from spotmesh.router.balancing.affinity import ConversationKeys
from spotmesh.router.balancing.cache_warming import CacheWarmer
from spotmesh.router.balancing.capacity_rules import CapacityRules
from spotmesh.router.balancing.cell_links import OVERFLOW_COST_S, CellLinks
from spotmesh.router.balancing.cells import CellPlan
from spotmesh.router.balancing.credit_rules import list_links_without_credit, passes_credit_check
from spotmesh.router.balancing.sampling import (
    SAMPLE_SIZE,
    get_cost,
    get_deferred_cost,
    sample_distinct_links,
    sample_links,
)
from spotmesh.router.replicas.conversation_table import PlacementTable
from spotmesh.router.replicas.fleet_load import (
    can_absorb_handovers,
    compute_prefill_occupancy,
    compute_quartile_wait_s,
    compute_stream_utilization,
    has_uncounted_streams,
    update_relative_speeds,
)
from spotmesh.router.replicas.link import ReplicaLink
from spotmesh.router.replicas.load import FAR_DELAY_S, NO_NOTICE, REFUSAL_DEADLINE_S
from spotmesh.router.streams.stream import Stream, StreamLink

MAX_LOSS_PER_SAVED_S = 200
"""A cached turn moves only if that saves queueing and congestion of this many times its whole prefill time.
So only very short prompts do: each miss lengthens the queues that caused it
(journal/decisions/routing.md)."""
NEGLIGIBLE_LOSS_S = 0.025
STALE_REPORT_WEIGHT = 4
"""While a load report and a Start are in flight, a queue that all workers prefer grows this fast."""


def _get_total_utilization(link: ReplicaLink) -> float:
    return link.load.total_stream_count / link.load.bounds.rated_streams


def _get_flex_rank(link: ReplicaLink) -> tuple[bool, bool, int]:
    load = link.load
    return load.remaining_s != NO_NOTICE, load.relative_speed < 1, zlib.crc32(link.entry.slot_id.encode())


class Balancer:
    def __init__(self, config: ServiceConfig, bounds: ReplicaBounds) -> None:
        self.links: list[ReplicaLink] = []
        """The links that take new streams."""
        self.keys = ConversationKeys(bounds.rated_streams)
        self.mean_rated_streams: float = bounds.rated_streams
        self._bounds = bounds
        self._first_token_s = config.replica.first_token_s
        self._rules = CapacityRules(config.limits.max_tokens)
        self.placements = PlacementTable()
        self._cell = CellLinks()
        self._cache_warmer = CacheWarmer(config, bounds, self.placements, self._cell)
        self._link_set: set[ReplicaLink] = set()
        self._noticed_links: list[ReplicaLink] = []
        self._can_absorb_handovers = False
        self._uncounted_links: list[ReplicaLink] = []
        self._idle_queue_links: list[ReplicaLink] = []
        self._long_flex_links: list[ReplicaLink] | None = None
        self._prefill_occupancy = 0.0
        self._stream_utilization = 0.0
        self._has_spare_prefill = True

    def set_cell(self, plan: CellPlan) -> None:
        self.keys.cell_worker_count = plan.worker_count
        self._cell.plan = plan

    def set_links(self, links: list[ReplicaLink]) -> None:
        """Call on every tick, and when a link opens or closes."""
        self.links, self._link_set = links, set(links)
        self._cell.set_links(links, has_reuse=self.keys.has_reuse)
        self._uncounted_links = [link for link in links if has_uncounted_streams(link.load)]
        self._idle_queue_links = [link for link in links if link.load.has_idle_queue()]
        self._noticed_links = [link for link in links if link.load.remaining_s != NO_NOTICE]
        self._can_absorb_handovers = can_absorb_handovers([link.load for link in links])
        self._long_flex_links = None
        self._prefill_occupancy = 0.0
        if loads := [link.load for link in links]:
            update_relative_speeds(loads)
            self.mean_rated_streams = sum([load.bounds.rated_streams for load in loads]) / len(loads)
            wait_s = compute_quartile_wait_s(loads)
            self._has_spare_prefill = wait_s < NEGLIGIBLE_LOSS_S
            self._stream_utilization = compute_stream_utilization(loads)
            self._prefill_occupancy = compute_prefill_occupancy(
                wait_s, self._bounds, has_reuse=self.keys.has_reuse
            )

    def get_utilization(self) -> tuple[float, float]:
        """Return standard streams over usable streams, and the occupancy of the prefill queues."""
        loads = [link.load for link in self.links]
        return compute_stream_utilization(loads), self._prefill_occupancy

    def count_free_and_total_streams(self) -> tuple[int, int]:
        """Count up to the target, as a new request does."""
        loads = [link.load for link in self.links]
        free_count = sum([load.count_free_streams() for load in loads])
        return free_count, sum([load.bounds.target_streams for load in loads])

    def list_client_shares(self) -> list[ClientShares]:
        return [link.load.client_shares for link in self.links]

    def assign_key(self, request: CompletionRequest) -> bool:
        """Set the request's conversation key, and return whether a usable replica has it cached."""
        key = request.affinity_key = self.keys.choose_key(request)
        request.segments = []
        return bool(key) and self._get_holder(key) is not None

    def choose_for_request(self, request: CompletionRequest) -> ReplicaLink | None:
        """Return a link whose agent will accept the request, or whose rejection can be handled in time."""
        return self._choose_for_admission(request, 0.0, None)

    def choose_spare_link(
        self, request: CompletionRequest, lacks_streams: bool, lacks_prefill: bool
    ) -> ReplicaLink | None:
        """Return a link for a client above its share of streams or prefill, which would otherwise be idle."""
        links = [
            link
            for link in (self._uncounted_links if lacks_streams else self._idle_queue_links)
            if (not lacks_streams or has_uncounted_streams(link.load))
            and (not lacks_prefill or link.load.has_idle_queue())
        ]
        return (
            self._search_links(links, request, self._estimate_least_output_tokens(request), 0.0)
            if links
            else None
        )

    def choose_link_above_target(self, request: CompletionRequest) -> ReplicaLink | None:
        """For a light client on a full fleet. The dominant one is refused until the excess has ended."""
        output_count = self._rules.estimate_output_tokens(request, 0)
        return self._search_links(self.links, request, output_count, 0.0, uses_slack=True)

    def choose_after_rejection(self, stream: Stream) -> ReplicaLink | None:
        """A request that can no longer be refused in time uses the slack, as a resume does."""
        request, elapsed_s = stream.request, time.monotonic() - stream.admitted_at
        if any(link is stream.failed_link and link.load.remaining_s != NO_NOTICE for link in self.links):
            # Only agents know all that prevents a handover, so the others under notice would reject it too.
            links = [link for link in self.links if link.load.remaining_s == NO_NOTICE]
            if link := self._search_links(
                links, request, self._rules.estimate_output_tokens(request, 0), elapsed_s
            ):
                return link
        can_refuse = elapsed_s <= REFUSAL_DEADLINE_S
        if request.affinity_key and not request.is_flex and elapsed_s > FAR_DELAY_S:
            # Without credit, another far replica could reject it too, and no time would be left to queue.
            links = (
                self._list_links_within_deadline(request, elapsed_s)
                if can_refuse
                else self._list_short_queues(stream)
            )
            return self._choose_from_reserve(stream, links)
        link = self._choose_for_admission(request, elapsed_s, stream.failed_link)
        return (
            link if link or can_refuse else self._choose_from_reserve(stream, self._list_short_queues(stream))
        )

    def choose_for_resume(self, stream: Stream) -> ReplicaLink | None:
        """Resumes use the slack above the targets, and so go before new requests. Evictable ones do not."""
        links = self.links if stream.is_resume else self._list_short_queues(stream)
        if stream.is_evictable:
            links = [
                link
                for link in links
                if link.load.has_spare_streams(1)
                and link.load.has_spare_memory(stream.request.prompt_token_count)
                and link.load.backlog_s <= self._bounds.spare_prefill_wait_s
            ]
        return self._choose_from_reserve(stream, links)

    def should_evict(self, stream: Stream) -> bool:
        """Return whether a stream that found no link is flex on a full fleet. Otherwise it can wait."""
        return (
            stream.is_evictable
            and bool(self.links)
            and not any(link.load.has_spare_streams(1) for link in self.links)
        )

    def handle_admission(self, stream: Stream) -> None:
        if key := stream.request.affinity_key:
            self.keys.add_stream(key)

    def handle_end(self, stream: Stream) -> None:
        if key := stream.request.affinity_key:
            self.keys.remove_stream(key)

    def handle_start(self, stream: Stream, link: ReplicaLink) -> None:
        if stream.request.affinity_key and not stream.request.is_flex:
            self._cache_warmer.handle_start(stream, link)

    def list_early_handovers(self, interval_s: float) -> Iterator[Stream]:
        """Warm successors, and yield the streams that should leave a replica under notice now.

        Call once per interval_s.
        """
        now, links = time.monotonic(), [link for link in self.links if link.load.remaining_s != NO_NOTICE]
        self._cache_warmer.warm_idle_conversations(links, now)
        for link in links:
            yield from self._cache_warmer.list_early_handovers(link, interval_s, now)

    def _choose_for_admission(
        self, request: CompletionRequest, elapsed_s: float, failed_link: StreamLink | None
    ) -> ReplicaLink | None:
        output_count = self._rules.estimate_output_tokens(request, 0)
        holder = self._get_holder(request.affinity_key) if request.affinity_key else None
        if (
            not holder
            or holder is failed_link
            or not self._can_keep_affinity(holder, request, output_count, elapsed_s)
        ):
            link = self._choose_by_load(request, output_count, elapsed_s, failed_link)
            if link and link.load.has_prefill_room(
                request.prompt_token_count, self._bounds.spare_prefill_wait_s
            ):
                return link
            holder = None if holder is failed_link else holder
            return self._choose_impaired_link(request, elapsed_s, failed_link, holder, link)
        prefill_s = holder.load.estimate_prefill_s(request.prompt_token_count)
        min_gain_s = NEGLIGIBLE_LOSS_S + MAX_LOSS_PER_SAVED_S * prefill_s
        if self._has_spare_prefill and self._should_rebalance(holder):
            min_gain_s = -math.inf
        if holder.load.loss_s <= min_gain_s:
            return holder
        link = self._choose_by_load(request, output_count, elapsed_s, failed_link)
        return link if link and holder.load.loss_s - link.load.loss_s > min_gain_s else holder

    def _choose_impaired_link(
        self,
        request: CompletionRequest,
        elapsed_s: float,
        failed_link: StreamLink | None,
        holder: ReplicaLink | None,
        other_link: ReplicaLink | None,
    ) -> ReplicaLink | None:
        """Use a replica that is slow or under notice, while other_link is missing or has no spare prefill.

        A move is a cache miss. Beyond the spare prefill, misses displace requests, whose retries miss too.
        """
        if request.is_flex:
            return other_link
        output_count = self._estimate_least_output_tokens(request)
        if holder:
            has_notice = holder.load.remaining_s != NO_NOTICE
            if self._can_keep_affinity(holder, request, output_count * has_notice, elapsed_s):
                return holder
        if other_link:
            return other_link
        links = [link for link in self._noticed_links if link is not failed_link]
        return self._search_links(links, request, output_count, elapsed_s)

    def _get_holder(self, key: int) -> ReplicaLink | None:
        link = self.placements.get_holder(key)
        return link if link in self._link_set else None

    def _can_keep_affinity(
        self, link: ReplicaLink, request: CompletionRequest, output_count: int, elapsed_s: float
    ) -> bool:
        """The target for streams applies to the fleet's mean, since chance alone takes a replica above it."""
        uses_slack = self._stream_utilization < TARGET_UTILIZATION
        saved_s = link.load.estimate_prefill_s(request.prompt_token_count)
        return link.load.meets_deadline(0, elapsed_s) and self._rules.has_capacity(
            link, request, output_count, saved_s, uses_slack
        )

    def _should_rebalance(self, link: ReplicaLink) -> bool:
        """Streams above the rated figure make long answers late, and overflow takes another cell's room.

        Within a standard deviation of that figure, a move only takes another replica above it.
        """
        rated_streams = link.load.bounds.rated_streams
        has_spare_streams = self._stream_utilization < 1 - rated_streams**-0.5
        return (has_spare_streams and link.load.stream_count >= rated_streams) or self._cell.is_busy_overflow(
            link
        )

    def _choose_by_load(
        self, request: CompletionRequest, output_count: int, elapsed_s: float, failed_link: StreamLink | None
    ) -> ReplicaLink | None:
        links = self._list_flex_links(request) if request.is_flex else self.links
        is_cell_sampled = request.affinity_key and links is self.links
        sample = self._cell.sample_lasting_links() if is_cell_sampled else sample_links(links)
        for link in sorted(sample, key=_get_total_utilization if request.is_flex else get_cost):
            if (
                link is not failed_link
                and self._rules.has_capacity(link, request, output_count)
                and passes_credit_check(link, request, elapsed_s)
            ):
                return link
        if request.is_flex and len(self.links) > SAMPLE_SIZE:
            # Flex is refused most of the time, so it gets no second sample.
            links = sample
        links = [link for link in links if link is not failed_link] if failed_link else links
        return self._search_links(links, request, output_count, elapsed_s)

    def _list_flex_links(self, request: CompletionRequest) -> list[ReplicaLink]:
        """A long prompt closes a replica to standard requests, and is not evicted before its first token.

        So it may use only half of the replicas that standard streams do not need. All workers choose the same
        ones, since they learn of each other's requests too late.
        """
        bounds = self._bounds
        if request.prompt_token_count <= bounds.target_prefill_wait_s * bounds.prefill_tokens_per_s:
            return self.links
        if self._long_flex_links is None:
            spare_count = len(self.links) * (1 - self._stream_utilization)
            self._long_flex_links = sorted(self.links, key=_get_flex_rank)[: max(1, round(spare_count / 2))]
        return self._long_flex_links

    def _search_links(
        self,
        links: list[ReplicaLink],
        request: CompletionRequest,
        output_count: int,
        elapsed_s: float,
        uses_slack: bool = False,
    ) -> ReplicaLink | None:
        bounds = self._bounds
        max_wait_s = bounds.max_delay_s if request.affinity_key else bounds.target_prefill_wait_s
        links = sample_distinct_links(links)
        open_links = [link for link in links if link.load.prefill_wait_s < max_wait_s]
        links = [
            link
            for link in open_links
            if self._rules.has_capacity(link, request, output_count, 0.0, uses_slack)
        ]
        if not links and not request.is_flex:
            links = [link for link in open_links if self._rules.has_slow_room(link, request, output_count)]
        candidates = [link for link in links if passes_credit_check(link, request, elapsed_s)]
        if not candidates:
            candidates = list_links_without_credit(
                links, len(self.links), request.prompt_token_count, elapsed_s
            )
        return min(candidates, key=get_cost, default=None)

    def _list_links_within_deadline(self, request: CompletionRequest, elapsed_s: float) -> list[ReplicaLink]:
        """Return the links that are idle or could prefill the whole prompt within the TTFT target."""
        return [
            link for link in self.links if link.load.meets_deadline(request.prompt_token_count, elapsed_s)
        ]

    def _list_short_queues(self, stream: Stream) -> list[ReplicaLink]:
        """Return the links on which a request that is too old to refuse would start within the target."""
        wait_s = stream.admitted_at + self._bounds.max_total_wait_s - time.monotonic()
        return [link for link in self.links if link.round_trip_s + link.load.prefill_wait_s <= wait_s]

    def _choose_from_reserve(self, stream: Stream, links: list[ReplicaLink]) -> ReplicaLink | None:
        request = stream.request
        output_count = self._rules.estimate_output_tokens(request, stream.token_count)
        token_count = request.prompt_token_count + stream.token_count

        def is_candidate(link: ReplicaLink) -> bool:
            return (
                link.load.has_stream_room(request.choice_count, link.load.bounds.max_streams)
                and (stream.is_resume or link.load.has_memory_room(token_count))
                and self._rules.can_finish(link, request, output_count)
                and (link.revision == stream.revision or not stream.token_count)
            )

        if request.affinity_key and stream.is_resume:
            link = self._get_holder(request.affinity_key)
            if (
                link
                and not stream.has_left(link)
                and link.load.backlog_s <= self._bounds.max_prefill_wait_s
                and self._rules.has_capacity(link, request, output_count)
                and is_candidate(link)
            ):
                return link

        # A region's replicas die together, and a second cut would cost another first token. The preference
        # for the cell's own share must not outweigh that.
        lost_region_cost_s = self._first_token_s + OVERFLOW_COST_S * self.keys.has_reuse

        def get_rank(link: ReplicaLink) -> tuple[bool, bool, bool, float]:
            # A request without a first token has used its time for round trips. Only its delay counts.
            delay_s = (1 + STALE_REPORT_WEIGHT) * link.round_trip_s + link.load.prefill_wait_s
            would_move_again = link.load.relative_speed < 1 or (
                request.affinity_key != 0 and link.load.remaining_s != NO_NOTICE
            )
            cost = get_deferred_cost(link) + lost_region_cost_s * (link.entry.region == stream.lost_region)
            # Without memory, a resume waits at the agent, ahead of new requests.
            would_wait = not link.load.has_memory_room(token_count)
            return would_wait, stream.has_left(link), would_move_again, cost if stream.is_resume else delay_s

        sample = sample_distinct_links(links)
        candidates = list(filter(is_candidate, sample))
        if not candidates and sample is not links:
            # A stream that has begun must find the few replicas of its revision, or the last with room.
            candidates = sample_distinct_links(list(filter(is_candidate, links)))
        return min(candidates, key=get_rank, default=None)

    def _estimate_least_output_tokens(self, request: CompletionRequest) -> int:
        """Return the same for a request that has no better replica."""
        can_hand_over = request.can_resume and self._can_absorb_handovers
        return 0 if can_hand_over else self._rules.estimate_output_tokens(request, 0)
