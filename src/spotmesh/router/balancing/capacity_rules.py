"""Whether a replica has the streams, the memory, the speed and the time left for a request. No I/O."""

import math

from spotmesh.protocol.openai import CompletionRequest
from spotmesh.router.replicas.link import ReplicaLink

ASSUMED_MAX_TOKENS = 512
FINISH_MARGIN_S = 1.0
MAX_SLOWDOWN_S = 2.0
"""A slow replica gets the answers that it delays by at most this much, beyond the prefill that its cache
saves. It gets others only as a last resort."""


class CapacityRules:
    """output_count is the number of tokens that the answer is assumed to have left."""

    def __init__(self, max_tokens: int) -> None:
        self._max_tokens = max_tokens

    def can_finish(self, link: ReplicaLink, request: CompletionRequest, output_count: int) -> bool:
        if request.endpoint not in link.load.resumable_endpoints:
            output_count = request.max_tokens or self._max_tokens
        load = link.load
        return link.is_ready and load.remaining_s > output_count / load.bounds.tokens_per_s + FINISH_MARGIN_S

    def has_capacity(
        self,
        link: ReplicaLink,
        request: CompletionRequest,
        output_count: int,
        saved_s: float = 0.0,
        uses_slack: bool = False,
    ) -> bool:
        load = link.load
        if not self.can_finish(link, request, output_count):
            return False
        if request.is_flex:
            return load.has_flex_room(request.choice_count) and load.has_spare_memory(
                request.prompt_token_count
            )
        if not load.has_memory_room(request.prompt_token_count):
            return False
        max_count = load.bounds.credit_streams if uses_slack else load.bounds.target_streams
        if request.affinity_key:
            max_count = max(max_count, load.bounds.target_streams + load.queued_stream_count)
        duration_s = output_count / load.bounds.tokens_per_s
        return load.has_stream_room(request.choice_count, max_count) and (
            load.relative_speed == 1 or duration_s * (1 / load.relative_speed - 1) <= MAX_SLOWDOWN_S + saved_s
        )

    def has_slow_room(self, link: ReplicaLink, request: CompletionRequest, output_count: int) -> bool:
        """Late answers get a part of a slow replica. The rest stays free for those that are short enough."""
        max_count = math.ceil(link.load.relative_speed * link.load.bounds.target_streams)
        return (
            self.can_finish(link, request, output_count)
            and link.load.has_stream_room(request.choice_count, max_count)
            and link.load.has_memory_room(request.prompt_token_count)
        )

    def estimate_output_tokens(self, request: CompletionRequest, done_token_count: int) -> int:
        """Return how many tokens a replica under notice must have time for to be given this request."""
        # done_token_count is an estimate, which can exceed the limit.
        token_count = max(1, (request.max_tokens or self._max_tokens) - done_token_count)
        if request.can_resume:
            # Many clients set max_tokens far above the answer's length, and a handover costs only a prefill.
            token_count = min(token_count, ASSUMED_MAX_TOKENS)
        return token_count
