"""Chooses the replica for a stream, from what the worker knows locally."""

import random
import time
from operator import attrgetter

from spotmesh.config.service import ServiceConfig
from spotmesh.protocol.bounds import ReplicaBounds
from spotmesh.protocol.frames import CHUNK_TERMINATOR
from spotmesh.protocol.openai import CompletionRequest
from spotmesh.router.replica_link import ReplicaLink, estimate_prompt_tokens
from spotmesh.router.stream import Stream

SAMPLE_SIZE = 8
"""The best of a random sample, not of all links: every worker would pick that same one."""
REJECTION_DEADLINE_S = 0.11
"""A Start without credit prefers replicas whose rejection would return this soon after admission."""
REFUSAL_DEADLINE_S = 0.18
"""After this, a refusal would not reach the client within the promised 200 ms."""
MIN_FREE_LINK_SHARE = 0.9
"""With room on this share of the links, a far replica gets a prompt beyond credit: another can follow it."""
ASSUMED_MAX_TOKENS = 512
FINISH_MARGIN_S = 1.0

_get_cost = attrgetter("cost")


class Balancer:
    def __init__(self, config: ServiceConfig, bounds: ReplicaBounds) -> None:
        self.links: list[ReplicaLink] = []
        """The links that take new streams."""
        self._bounds = bounds
        self._tokens_per_s = config.replica.tokens_per_s
        self._max_tokens = config.limits.max_tokens

    def set_links(self, links: list[ReplicaLink]) -> None:
        self.links = links

    def get_utilization(self) -> tuple[float, float]:
        """Return the mean streams over rated streams, and the mean prefill wait over its target."""
        links = [link for link in self.links if link.remaining_s > 60] or self.links
        if not links:
            return 0.0, 0.0
        return (
            sum([link.stream_count for link in links]) / len(links) / self._bounds.rated_streams,
            sum([link.prefill_wait_s for link in links]) / len(links) / self._bounds.target_prefill_wait_s,
        )

    def count_free_and_total_streams(self) -> tuple[int, int]:
        """Count up to the target, as a new request does."""
        target_count = self._bounds.target_streams
        free_count = sum([max(0, target_count - link.stream_count) for link in self.links])
        return free_count, target_count * len(self.links)

    def choose_for_request(self, request: CompletionRequest, elapsed_s: float = 0.0) -> ReplicaLink | None:
        """Return a link whose agent will accept the request, or whose rejection leaves time to refuse it."""
        if not self.links:
            return None
        token_count = request.prompt_token_count
        duration_s = self._estimate_duration_s(request, 0)
        for link in sorted(random.choices(self.links, k=SAMPLE_SIZE), key=_get_cost):
            if self._has_room(link, duration_s) and self._has_credit(link, token_count):
                return link
        links = [link for link in self.links if self._has_room(link, duration_s)]
        candidates = [link for link in links if self._has_credit(link, token_count)]
        if not candidates:
            candidates = self._list_links_without_credit(links, token_count, elapsed_s)
        return min(candidates, key=_get_cost, default=None)

    def choose_after_rejection(self, stream: Stream) -> ReplicaLink | None:
        """A request that can no longer be refused in time uses the slack, as a resume does."""
        elapsed_s = time.monotonic() - stream.admitted_at
        link = self.choose_for_request(stream.request, elapsed_s)
        if link is None and elapsed_s > REFUSAL_DEADLINE_S:
            return self.choose_for_resume(stream)
        return link

    def choose_for_resume(self, stream: Stream) -> ReplicaLink | None:
        """Resumes use the slack above the targets, which is how they go before new requests."""
        bounds, token_count = self._bounds, estimate_prompt_tokens(stream)
        duration_s = self._estimate_duration_s(stream.request, stream.text.count(CHUNK_TERMINATOR))
        candidates = [
            link
            for link in self.links
            if link.stream_count < bounds.max_streams
            and link.is_ready
            and link.remaining_s > duration_s
            and self._has_prefill_room(link, token_count, bounds.max_prefill_wait_s)
            and (link.revision == stream.revision or not stream.text)
        ]
        return min(candidates, key=lambda link: (link is stream.failed_link, link.cost), default=None)

    def _list_links_without_credit(
        self, links: list[ReplicaLink], token_count: int, elapsed_s: float
    ) -> list[ReplicaLink]:
        """For a burst, or a prompt larger than any one worker's share of a replica."""
        max_wait_s = self._bounds.unreserved_prefill_wait_s
        links = [link for link in links if self._has_prefill_room(link, token_count, max_wait_s)]
        near_links = [link for link in links if elapsed_s + link.round_trip_s <= REJECTION_DEADLINE_S]
        if near_links or len(links) < MIN_FREE_LINK_SHARE * len(self.links):
            return near_links
        # A replica that has just become ready looks free to every worker at once. Only credit tells.
        return [link for link in links if link.stream_credit > 0]

    def _has_room(self, link: ReplicaLink, duration_s: float) -> bool:
        return (
            link.stream_count < self._bounds.target_streams
            and link.prefill_wait_s < self._bounds.target_prefill_wait_s
            and link.remaining_s > duration_s
            and link.is_ready
        )

    def _has_credit(self, link: ReplicaLink, prompt_token_count: int) -> bool:
        return link.stream_credit > 0 and link.prompt_credit >= prompt_token_count

    def _has_prefill_room(self, link: ReplicaLink, token_count: int, max_wait_s: float) -> bool:
        wait_s, bounds = link.prefill_wait_s, self._bounds
        # Half of the agent's limit, so that the queue may grow while the Start is in flight.
        is_idle = wait_s <= bounds.idle_prefill_wait_s / 2
        return is_idle or wait_s + token_count / bounds.prefill_tokens_per_s <= max_wait_s

    def _estimate_duration_s(self, request: CompletionRequest, done_token_count: int) -> float:
        """Return how long a replica under notice must still live to be given this request."""
        if request.is_plain_text:
            # Many clients set max_tokens far above the answer's length, and a handover costs only a prefill.
            max_tokens = request.max_tokens or self._max_tokens
            token_count = min(max_tokens - done_token_count, ASSUMED_MAX_TOKENS)
        else:
            token_count = request.max_tokens or self._max_tokens
        return token_count / self._tokens_per_s + FINISH_MARGIN_S
