"""Chooses the replica for a request that can still be refused. docs/routing.md has the rules. No I/O."""

from spotmesh.protocol.bounds import BATCH_S
from spotmesh.router.balancing.capacity_rules import (
    CapacityRules,
    Impairment,
    Placement,
    has_capacity,
    has_streams_for_turn,
)
from spotmesh.router.balancing.cell_links import CellLinks
from spotmesh.router.balancing.sampling import get_cost, sample_distinct_links, sample_links
from spotmesh.router.replicas.link import ReplicaLink
from spotmesh.router.replicas.load import FAR_DELAY_S

MAX_HOLDER_STALL_S = 0.4
"""Of excess_stall_s. A first token needs its agent several times, so longer stalls make some turns late."""


def _get_total_utilization(link: ReplicaLink) -> float:
    return link.load.total_stream_count / link.load.bounds.rated_streams


def _compute_prompt_cost(link: ReplicaLink, token_count: int) -> float:
    """Only a late prefill counts. Otherwise the fastest replicas would get every conversation."""
    load = link.load
    is_in_time = load.can_prefill_in_time(token_count)
    return load.cost if is_in_time else load.cost + load.estimate_prefill_s(token_count)


class RequestChooser:
    def __init__(self, rules: CapacityRules, cell: CellLinks) -> None:
        self._rules = rules
        self._cell = cell

    def choose_link(
        self, links: list[ReplicaLink], placement: Placement, holder: ReplicaLink | None
    ) -> ReplicaLink | None:
        """holder has the request's conversation cached.

        A move is a cache miss. Beyond the spare prefill, misses displace requests, whose retries miss too.
        So a turn leaves a holder that is usable, or only delayed, for no replica but one with time to spare.
        """
        if not holder:
            return self._choose_by_cost(links, placement)
        impairment, is_stalled = (
            self._rules.get_impairment(holder, placement, is_holder=True),
            holder.is_ejected,
        )
        if (
            is_stalled
            or holder is placement.failed_link
            or not has_capacity(holder, placement, is_holder=True)
        ):
            link = self._choose_by_cost(links, placement)
            # A delay passes, so the retry will find its cache. A lack of streams or memory does not.
            is_delayed = is_stalled or not (impairment or holder.load.has_short_queue())
            needs_short_queue = is_delayed and not placement.client.may_use_slack
            return None if needs_short_queue and link and not link.load.has_short_queue() else link
        if impairment is Impairment.UNUSABLE:
            return self._choose_by_cost(links, placement)
        # Streams above the rated figure make long answers late, and overflow takes another cell's room.
        is_busy = holder.load.stream_count >= holder.load.bounds.rated_streams
        is_overloaded = impairment or is_busy or self._cell.is_busy_overflow(holder)
        if not is_overloaded and holder.load.excess_stall_s <= MAX_HOLDER_STALL_S:
            return holder
        link = self._choose_from_sample(links, placement)
        if link and _has_spare_capacity(link, placement, impairment):
            return link
        if not is_overloaded:
            return holder
        # The stream limit applies to the fleet's mean, since chance alone takes a replica above it.
        groups = [holder], sample_links(links)
        return holder if any(has_streams_for_turn(group, placement) for group in groups) else None

    def _choose_by_cost(self, links: list[ReplicaLink], placement: Placement) -> ReplicaLink | None:
        if link := self._choose_from_sample(links, placement):
            return link
        # A second sample precedes a refusal. It may yield replicas that are slow or under notice.
        sample = sample_distinct_links(links)
        token_count = placement.request.prompt_token_count
        ranks = {
            link: (impairment, _compute_prompt_cost(link, token_count))
            for link in sample
            if link is not placement.failed_link
            and has_capacity(link, placement, is_holder=False)
            and (impairment := self._rules.get_impairment(link, placement, is_holder=False))
            is not Impairment.UNUSABLE
        }
        idle_count = sum([link.load.has_idle_queue() for link in sample]) if ranks else 0
        if 2 * max(len(ranks), idle_count) < len(sample):
            ranks = {link: rank for link, rank in ranks.items() if not _is_contended(link, placement)}
        return min(ranks, key=ranks.__getitem__, default=None)

    def _choose_from_sample(self, links: list[ReplicaLink], placement: Placement) -> ReplicaLink | None:
        """A replica whose prefill rate is too low for the prompt is chosen only if no faster one has room."""
        request, late_links = placement.request, []
        sample = self._cell.sample_lasting_links(request) if request.affinity_key else sample_links(links)
        for link in sorted(sample, key=_get_total_utilization if request.is_flex else get_cost):
            if (
                link is not placement.failed_link
                and has_capacity(link, placement, is_holder=False)
                and not self._rules.get_impairment(link, placement, is_holder=False)
                and not _is_contended(link, placement)
            ):
                if request.is_flex or link.load.can_prefill_in_time(request.prompt_token_count):
                    return link
                late_links.append(link)
        token_count = request.prompt_token_count
        return min(late_links, key=lambda link: _compute_prompt_cost(link, token_count), default=None)


def _has_spare_capacity(link: ReplicaLink, placement: Placement, impairment: Impairment) -> bool:
    """Return whether a turn should move to link, from a holder that is impaired, busy or stalling."""
    load, rated_streams = link.load, link.load.bounds.rated_streams
    if impairment:
        prefill_s = load.estimate_prefill_s(placement.request.prompt_token_count)
        return load.prefill_wait_s <= max(BATCH_S / 2, load.bounds.short_prefill_wait_s - prefill_s)
    if not load.can_prefill_in_time(placement.request.prompt_token_count):
        return False
    # Within a standard deviation of the rated streams, a move only takes that replica above them.
    has_spare_streams = load.stream_count < rated_streams - rated_streams**0.5
    return has_spare_streams and load.has_idle_queue() and load.excess_stall_s <= MAX_HOLDER_STALL_S / 2


def _is_contended(link: ReplicaLink, placement: Placement) -> bool:
    """Return whether a few workers' prompts of this size would fill the queue, and cause a late rejection.

    Such a prompt goes to a far replica only while most replicas have room, so that another can follow.
    """
    load = link.load
    return (
        placement.elapsed_s + link.round_trip_s > FAR_DELAY_S
        and load.estimate_prefill_s(placement.request.prompt_token_count) > load.bounds.short_prefill_wait_s
    )
