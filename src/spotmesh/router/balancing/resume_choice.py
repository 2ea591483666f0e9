"""Decides whether a stream leaves a replica that may recover. No I/O."""

from spotmesh.router.balancing.capacity_rules import MAX_SLOWDOWN_S
from spotmesh.router.replicas.link import ReplicaLink
from spotmesh.router.streams.stream import Stream


def is_move_worthwhile(stream: Stream, link: ReplicaLink, target: ReplicaLink) -> bool:
    """Return whether a stream should leave link, which has stalled it but may recover, for target.

    Replicas often pause together. Moves beyond the others' spare capacity would wait longer than the pause,
    and displace requests. So those begin only once the stall has made the stream late in any case.
    """
    if link.health.stalled_s > 2 * MAX_SLOWDOWN_S:
        return True
    load, request = target.load, stream.request
    return (
        load.has_memory_room(request.prompt_token_count + stream.token_count)
        and load.backlog_s <= load.bounds.warm_prefill_wait_s
        and load.has_stream_room(request.choice_count, load.bounds.credit_streams)
    )
