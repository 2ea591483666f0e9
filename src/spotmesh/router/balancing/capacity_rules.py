"""Whether one replica should be given one request, by its last load report. No I/O."""

import enum
import math
from collections.abc import Callable
from dataclasses import dataclass
from functools import cached_property

from spotmesh.protocol.bounds import BATCH_S, MAX_SLOWDOWN_S
from spotmesh.protocol.openai import CompletionRequest
from spotmesh.router.replicas.link import ReplicaLink
from spotmesh.router.replicas.load import FAR_DELAY_S, NO_NOTICE, ReplicaLoad

ASSUMED_MAX_TOKENS = 512
"""Many clients set max_tokens far above the answer's length, and a handover costs only a prefill."""


@dataclass
class Client:
    """The priorities are those of admission.fair_share: 1 for the heaviest client, and more for the others.

    They are computed on demand, since they cost a pass over all reports and matter only in a shortage.
    """

    compute_stream_priority: Callable[[], float]
    compute_prefill_priority: Callable[[], float]
    is_overdue: bool = False
    """A late retry. Its stream priority is 0 if its client is heavy, and a cache miss needs a short queue."""
    may_use_slack: bool = False
    """A single stall has made it too late for a refusal, so a turn may move to any replica with room."""

    @cached_property
    def stream_priority(self) -> float:
        return self.compute_stream_priority()

    @cached_property
    def prefill_priority(self) -> float:
        return self.compute_prefill_priority()


ADMITTED_CLIENT = Client(lambda: 1.0, lambda: 2.0)
"""For a stream that can no longer be refused."""


@dataclass(slots=True)
class Placement:
    """One attempt to find a replica for a request."""

    request: CompletionRequest
    client: Client
    output_count: int
    """The tokens that the answer is assumed to have."""
    elapsed_s: float = 0.0
    failed_link: object = None


class Impairment(enum.IntEnum):
    """Why a replica would serve an answer badly. Lower values are preferred."""

    NONE = 0
    SLOW = 1
    NOTICE = 2
    """The answer would probably have to be handed over."""
    UNUSABLE = 3


class CapacityRules:
    def __init__(self, max_tokens: int) -> None:
        self.can_absorb_handovers = False
        self._max_tokens = max_tokens

    def estimate_output_tokens(self, request: CompletionRequest, done_token_count: int) -> int:
        """Return how many tokens a replica under notice must have time for to be given this request."""
        # done_token_count is an estimate, which can exceed the limit.
        token_count = max(1, (request.max_tokens or self._max_tokens) - done_token_count)
        return min(token_count, ASSUMED_MAX_TOKENS) if request.can_resume else token_count

    def can_finish(self, link: ReplicaLink, request: CompletionRequest, output_count: int) -> bool:
        return link.is_ready and self.has_time_for(link, request, output_count)

    def has_time_for(self, link: ReplicaLink, request: CompletionRequest, output_count: int) -> bool:
        load = link.load
        if request.endpoint not in load.resumable_endpoints:
            output_count = request.max_tokens or self._max_tokens
        longest_s = load.bounds.max_prefill_wait_s + output_count / load.bounds.tokens_per_s
        return load.remaining_s > longest_s

    def get_impairment(self, link: ReplicaLink, placement: Placement, *, is_holder: bool) -> Impairment:
        load, request = link.load, placement.request
        if load.remaining_s == NO_NOTICE and load.relative_speed == 1 and link.is_ready:
            return Impairment.NONE
        if not self.can_finish(link, request, placement.output_count):
            can_hand_over = request.can_resume and self.can_absorb_handovers and not request.is_flex
            return (
                Impairment.NOTICE
                if can_hand_over and self.can_finish(link, request, 0)
                else Impairment.UNUSABLE
            )
        saved_s = load.estimate_prefill_s(request.prompt_token_count) * is_holder
        delay_s = placement.output_count / load.bounds.tokens_per_s * (1 / load.relative_speed - 1)
        if request.is_flex or delay_s <= MAX_SLOWDOWN_S + saved_s:
            return Impairment.NONE
        # Late answers get a part of a slow replica. The rest stays free for those that are short enough.
        max_count = math.ceil(load.relative_speed * load.bounds.rated_streams)
        has_room = is_holder or load.has_stream_room(request.choice_count, max_count)
        return Impairment.SLOW if has_room else Impairment.UNUSABLE


def has_capacity(link: ReplicaLink, placement: Placement, *, is_holder: bool) -> bool:
    """Return whether the replica has the streams, the KV memory and the prefill time for the request.

    For a holder, which has the prompt cached, the caller must also check has_streams_for_turn().
    """
    load, request = link.load, placement.request
    token_count, stream_count = request.prompt_token_count, request.choice_count
    if request.is_flex:
        has_room = load.has_flex_room(stream_count) and load.has_spare_memory(token_count)
    elif is_holder:
        max_count = load.bounds.burst_streams + load.queued_stream_count
        has_room = load.has_memory_room(token_count) and load.has_stream_room(stream_count, max_count)
    else:
        has_room = load.has_memory_room(token_count) and _has_stream_room(link.load, placement)
    if is_holder or not has_room:
        return has_room and load.meets_deadline(0, placement.elapsed_s, request.read_wait_s)
    prefill_s = load.estimate_prefill_s(token_count)
    is_last_attempt = 2 * placement.elapsed_s > FAR_DELAY_S
    if not is_last_attempt and not _has_short_queue(link, placement, prefill_s):
        return False
    is_near = placement.elapsed_s + link.round_trip_s <= FAR_DELAY_S
    wait_s = request.read_wait_s + load.prefill_wait_s
    if is_near and not placement.elapsed_s and wait_s <= load.bounds.warm_prefill_wait_s:
        # Only the agent knows how much of the prompt is cached, and there is time to ask it.
        return True
    return (
        load.meets_deadline(token_count, placement.elapsed_s, request.read_wait_s)
        and prefill_s <= load.get_max_prefill_s(request)
        and (is_near or load.has_room_for_all_workers())
    )


def has_streams_for_turn(links: list[ReplicaLink], placement: Placement) -> bool:
    """Return whether the links together are below the stream limits of a cached turn.

    It has twice its client's priority, so that a full fleet first refuses what would need a prefill.
    """
    client, loads = placement.client, [link.load for link in links]
    count = placement.request.choice_count + sum([load.running_stream_count for load in loads])

    def is_within_limit(priority: float) -> bool:
        return count <= sum([load.get_stream_limit(2 * priority) for load in loads])

    return is_within_limit(0.0 if client.is_overdue else 1.0) or is_within_limit(client.stream_priority)


def _has_stream_room(load: ReplicaLoad, placement: Placement) -> bool:
    client, count = placement.client, load.running_stream_count + placement.request.choice_count
    return (
        count <= (load.get_stream_limit(0.0) if client.is_overdue else load.heavy_stream_limit)
        or not load.stream_count
        or count <= load.get_stream_limit(client.stream_priority)
    )


def _has_short_queue(link: ReplicaLink, placement: Placement, prefill_s: float) -> bool:
    """The end of a queue is left to lighter clients, cached turns and requests that are too old to refuse.

    Conversations get more, since a loss fills the queues only until they are cached again.
    """
    load, request, client = link.load, placement.request, placement.client
    if load.has_short_queue() or (request.affinity_key and prefill_s <= BATCH_S / 2):
        return True
    if client.is_overdue and client.prefill_priority < math.inf:
        return False
    length = (request.read_wait_s + load.prefill_wait_s) / load.bounds.short_prefill_wait_s
    free_length = 2 if request.affinity_key else 1
    return length <= free_length or (length <= 3 and length <= free_length * client.prefill_priority**2)
