"""Chooses the replica for a stream that can no longer be refused, up to the agents' own bounds. No I/O."""

from spotmesh.protocol.bounds import MAX_SLOWDOWN_S
from spotmesh.router.balancing.capacity_rules import ADMITTED_CLIENT, CapacityRules, Placement, has_capacity
from spotmesh.router.balancing.sampling import get_deferred_cost, sample_distinct_links
from spotmesh.router.replicas.health import LASTING_STALL_S
from spotmesh.router.replicas.link import ReplicaLink
from spotmesh.router.replicas.load import NO_NOTICE
from spotmesh.router.streams.stream import Stream

STALE_REPORT_WEIGHT = 5


def is_stall_lasting(link: ReplicaLink) -> bool:
    """Return whether link has stalled for so long that its streams are late in any case.

    Until then they move only into spare capacity. Replicas often pause together, and more moves would wait
    longer than the pause, and displace requests.
    """
    return link.health.stalled_s > LASTING_STALL_S


def has_withheld_output(stream: Stream, link: ReplicaLink) -> bool:
    """Return whether a move from the stalled link would be late, by the output that is generated again."""
    return stream.is_served and link.get_silent_s(stream) > link.health.stalled_s + MAX_SLOWDOWN_S


def has_spare_capacity(link: ReplicaLink, stream: Stream) -> bool:
    load, request = link.load, stream.request
    return (
        load.has_memory_room(request.prompt_token_count + stream.token_count)
        and load.backlog_s <= load.bounds.warm_prefill_wait_s
        and load.has_stream_room(request.choice_count, load.get_stream_limit(2.0))
    )


def is_idle_enough(link: ReplicaLink) -> bool:
    """Return whether the replica has a spare stream and idle prefill time."""
    return link.load.has_stream_room(1, link.load.bounds.rated_streams) and link.load.has_idle_queue()


def choose_resume_link(
    links: list[ReplicaLink],
    stream: Stream,
    holder: ReplicaLink | None,
    rules: CapacityRules,
    lost_region_cost_s: float,
    kept_token_count: int,
) -> ReplicaLink | None:
    """holder has the stream's conversation cached. kept_token_count is 0 if the answer starts again."""
    request = stream.request
    output_count = rules.estimate_output_tokens(request, kept_token_count)
    token_count = request.prompt_token_count + kept_token_count

    def is_candidate(link: ReplicaLink) -> bool:
        return (
            link.load.has_stream_room(request.choice_count, link.load.bounds.max_streams)
            and (stream.is_resume or link.load.has_memory_room(token_count))
            and rules.can_finish(link, request, output_count)
            and (not kept_token_count or stream.can_continue_on(link))
        )

    def get_rank(link: ReplicaLink) -> tuple[bool, bool, bool, float]:
        load = link.load
        # Without memory, a resume waits at the agent, ahead of new requests.
        would_wait = not load.has_memory_room(token_count)
        would_move_again = load.relative_speed < 1 or (
            request.affinity_key != 0 and load.remaining_s != NO_NOTICE
        )
        if stream.is_resume:
            cost = get_deferred_cost(link) + lost_region_cost_s * (link.entry.region == stream.lost_region)
        else:
            # It has used its time for round trips. While a report and a Start are in flight, a queue that
            # all workers prefer grows faster than time passes.
            cost = load.prefill_wait_s + STALE_REPORT_WEIGHT * link.round_trip_s
        return would_wait, stream.has_left(link), would_move_again, cost

    if holder and stream.is_resume and not stream.has_left(holder) and is_candidate(holder):
        placement = Placement(request, ADMITTED_CLIENT, output_count)
        if (
            holder.load.backlog_s <= holder.load.bounds.max_prefill_wait_s
            and has_capacity(holder, placement, is_holder=True)
            and not rules.get_impairment(holder, placement, is_holder=False)
        ):
            return holder
    sample = sample_distinct_links(links)
    candidates = list(filter(is_candidate, sample))
    if not candidates and sample is not links:
        # A stream that has begun must find the few replicas of its revision, or the last with room.
        candidates = sample_distinct_links(list(filter(is_candidate, links)))
    return min(candidates, key=get_rank, default=None)
