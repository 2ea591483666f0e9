"""Whether an agent will accept a request, or its rejection would still leave time for a refusal. No I/O."""

from spotmesh.protocol.bounds import REJECTION_DEADLINE_S
from spotmesh.protocol.openai import CompletionRequest
from spotmesh.router.replicas.link import ReplicaLink
from spotmesh.router.replicas.load import ReplicaLoad

MIN_FREE_LINK_SHARE = 0.9
"""With room on this share of the links, a far replica gets a prompt beyond credit: another can follow it."""


def passes_credit_check(link: ReplicaLink, request: CompletionRequest, elapsed_s: float) -> bool:
    """Return whether the link has a short queue, and credit for the request or no need of it."""
    load, token_count = link.load, request.prompt_token_count
    if request.affinity_key:
        if load.meets_deadline(token_count, elapsed_s):
            return load.stream_credit > 0 or elapsed_s + link.round_trip_s <= REJECTION_DEADLINE_S
        # Only the agent knows how much is cached, so it is asked if there is time for a rejection.
        is_near = not elapsed_s and link.round_trip_s <= REJECTION_DEADLINE_S
        return is_near and load.prefill_wait_s < load.bounds.placement_prefill_wait_s
    return (
        load.prefill_wait_s < load.bounds.target_prefill_wait_s
        and load.stream_credit >= request.choice_count
        and load.prompt_credit >= token_count
    )


def list_links_without_credit(
    links: list[ReplicaLink], link_count: int, token_count: int, elapsed_s: float
) -> list[ReplicaLink]:
    """For a burst, a prompt larger than one worker's share, or more workers than credits.

    link_count is that of all links of the worker.
    """
    links = [link for link in links if _has_unreserved_room(link.load, token_count, elapsed_s)]
    near_links = [link for link in links if elapsed_s + link.round_trip_s <= REJECTION_DEADLINE_S]
    if near_links:
        return near_links
    if len(links) >= MIN_FREE_LINK_SHARE * link_count:
        return [link for link in links if link.load.can_send_start()]
    return [link for link in links if link.load.is_uncontended()]


def _has_unreserved_room(load: ReplicaLoad, token_count: int, elapsed_s: float) -> bool:
    if load.bounds.reserves_prefill:
        return load.has_prefill_room(token_count, load.bounds.unreserved_prefill_wait_s)
    return load.meets_deadline(token_count, elapsed_s)
