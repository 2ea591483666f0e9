"""A worker's view of one replica's load: the last Status, plus the Starts not counted in it."""

import math
import time
from typing import TYPE_CHECKING

from spotmesh.protocol.bounds import (
    BATCH_S,
    BURST_SHARE,
    MAX_SLOWDOWN_S,
    REFUSAL_DEADLINE_S,
    ReplicaBounds,
    meets_deadline,
    resize_replica_bounds,
)
from spotmesh.protocol.load import ClientShares, Status, Workload, WorkloadKind, compute_tenant_id
from spotmesh.protocol.openai import CompletionRequest

if TYPE_CHECKING:
    from spotmesh.router.streams.stream import Stream

NO_NOTICE = float("inf")
_UNTYPED_ENDPOINTS = ["chat", "completions"]
FAR_DELAY_S = 0.11
"""A rejection that returns later than this after admission leaves no time for another try and a refusal."""
LAG_BUDGET_S = 1.5
"""Per unit of priority. A client gets no stream above the rated ones once the lag has reached its budget."""
LAG_MEMORY_S = 40.0
"""About as long as a long answer. With the budget, it holds a lasting overload at 3 to 6% above rated."""
EVICTION_COST_S = 0.05
"""Less than a round trip between geographies, so flex streams never push standard ones away from home."""
SLOWNESS_COST_S = 0.5
STALL_COST_SHARE = 0.5
"""Of excess_stall_s. A request that meets a stall waits for half of it on average."""


class ReplicaLoad:
    def __init__(self, bounds: ReplicaBounds, round_trip_s: float) -> None:
        self.speed = 1.0
        self.relative_speed = 1.0
        """Set by the balancer: below 1 only if the replica is clearly slower than the fleet's fast ones."""
        self.recent_silence_s = 0.0
        """Set by LinkHealth: the agent's longest recent silence, including the current one."""
        self.excess_stall_s = 0.0
        """Set by the balancer: how much recent_silence_s exceeds that of the median replica."""
        self.remaining_s = NO_NOTICE
        self.resumable_endpoints = _UNTYPED_ENDPOINTS
        self.stream_count = 0
        self.flex_stream_count = 0
        self.prefill_wait_s = 0.0
        self.deferred_prefill_s = 0.0
        """Queued resumes and warming, which delay only each other."""
        self.queued_stream_count = 0
        """Of stream_count, those that wait in the agent's prefill queue."""
        self.max_prefill_s = self.max_flex_prefill_s = math.inf
        """Set by the balancer: the longest uncached prompt that this replica may be given."""
        self.lag_s = LAG_BUDGET_S
        """What open streams have lost to those above the rated figure. A new link assumes an overload."""
        self._assumed_lag_s = LAG_BUDGET_S
        """What is left of that assumption in lag_s."""
        self.heavy_stream_limit = 0
        """get_stream_limit(1) at the last tick."""
        self.memory_tokens = 0
        """The KV memory that a standard request cannot have."""
        self.memory_capacity_tokens = math.inf
        self.total_stream_count = 0.0
        """With flex streams."""
        self.cost = 0.0
        self.client_shares = ClientShares()
        self.bounds = bounds
        """This replica's own, once it has reported its rated figures."""
        self._round_trip_s = self._distance_cost_s = round_trip_s
        self._prefill_tokens_per_s = bounds.prefill_tokens_per_s
        self._sent_stream_count = 0
        self._sent_token_count = 0
        self._sent_memory_tokens = 0
        self._evictable_tokens = 0
        self._link_count = 1
        self._unreported_count = 0
        self._unreported_prefill_s = 0.0
        self._unevictable_count = 0

    @property
    def running_stream_count(self) -> int:
        """Streams that wait for prefill slow no others. Counting them would turn a backlog into moves."""
        return self.stream_count - self.queued_stream_count

    @property
    def backlog_s(self) -> float:
        """All queued prefill."""
        return self.prefill_wait_s + self.deferred_prefill_s

    @property
    def memory_utilization(self) -> float:
        return self.memory_tokens / self.memory_capacity_tokens

    def advance_lag(self, interval_s: float) -> None:
        lost_share = max(0.0, 1 - self.bounds.rated_streams / max(1, self.running_stream_count))
        self.lag_s += interval_s * (lost_share - self.lag_s / LAG_MEMORY_S)
        self._assumed_lag_s -= interval_s * self._assumed_lag_s / LAG_MEMORY_S
        self.heavy_stream_limit = self.get_stream_limit(1.0)

    def get_stream_limit(self, priority: float) -> int:
        """Streams above the rated figure share the engine, which is harmless in a burst but not for long."""
        bounds = self.bounds
        if not priority:
            # In a lasting overload, first attempts fill any stream within a standard deviation of the limit.
            lag_share = min(1.0, (self.lag_s - self._assumed_lag_s) / LAG_BUDGET_S)
            return round(bounds.rated_streams - math.sqrt(bounds.rated_streams) * lag_share)
        count = bounds.rated_streams * (1 + BURST_SHARE * (1 - self.lag_s / (LAG_BUDGET_S * priority)))
        # Beyond its budget, a heavy client leaves a few of the rated streams to the light ones.
        min_count = bounds.flex_streams if priority <= 1.5 else bounds.rated_streams
        return max(min_count, int(count))

    def get_max_prefill_s(self, request: CompletionRequest) -> float:
        return self.max_flex_prefill_s if request.is_flex else self.max_prefill_s

    def record_start(self, stream: "Stream", is_cached: bool) -> Workload:
        request = stream.request
        token_count = request.prompt_token_count + stream.token_count
        elapsed_s = time.monotonic() - stream.admitted_at if stream.failed_link else 0.0
        delay_s = elapsed_s + self._round_trip_s
        kind: WorkloadKind = "conversation" if request.affinity_key else "balanced"
        if stream.is_resume or (stream.failed_link and delay_s > REFUSAL_DEADLINE_S):
            kind = "committed"
        is_far, used_s = delay_s + elapsed_s > FAR_DELAY_S, delay_s + request.read_wait_s
        max_delay_s = self.bounds.max_delay_s - used_s
        if stream.is_resume and stream.has_first_token:
            max_delay_s = MAX_SLOWDOWN_S
        workload = Workload(
            token_count,
            kind,
            request.choice_count,
            request.is_flex,
            max_delay_s,
            is_far,
            request.affinity_key,
            is_cached,
            math.inf if stream.is_resume else self.bounds.max_total_wait_s - used_s,
            request.api_key_id,
            compute_tenant_id(request.api_key_id, request.user),
            request.cache_group_id,
            math.inf if is_far or kind == "committed" else self.get_max_prefill_s(request),
        )
        self._sent_stream_count += request.choice_count
        self._sent_token_count += workload.charged_token_count
        self._sent_memory_tokens += token_count
        self.memory_tokens += token_count
        self._unreported_count += request.choice_count
        self.stream_count += request.choice_count
        self._unreported_prefill_s += (prefill_s := self.estimate_prefill_s(workload.charged_token_count))
        self.prefill_wait_s += prefill_s
        self._update_cost()
        return workload

    def record_warming(self, request: CompletionRequest) -> Workload:
        self._sent_token_count += request.prompt_token_count
        self._sent_memory_tokens += request.prompt_token_count
        self.memory_tokens += request.prompt_token_count
        self.deferred_prefill_s += self.estimate_prefill_s(request.prompt_token_count)
        self._update_cost()
        return Workload(
            request.prompt_token_count,
            "warm",
            conversation_key=request.affinity_key,
            cache_group_id=request.cache_group_id,
        )

    def apply_status(self, status: Status) -> None:
        load = status.load
        rated_figures = status.rated_streams, status.tokens_per_s
        if status.rated_streams and rated_figures != (self.bounds.rated_streams, self.bounds.tokens_per_s):
            self.bounds = resize_replica_bounds(self.bounds, *rated_figures)
        self.speed = status.speed
        self.remaining_s = NO_NOTICE if status.remaining_s is None else status.remaining_s
        self.resumable_endpoints = _UNTYPED_ENDPOINTS * status.can_resume + status.resumable_typed_endpoints
        if load.client_shares is not None:
            self.client_shares = load.client_shares
        self._link_count = load.link_count
        self._prefill_tokens_per_s = load.prefill_tokens_per_s
        self._unreported_count = self._sent_stream_count - load.received_stream_count
        self.stream_count = load.stream_count + self._unreported_count
        self.flex_stream_count = load.flex_stream_count
        self._unevictable_count = load.unevictable_stream_count
        self._unreported_prefill_s = self.estimate_prefill_s(
            self._sent_token_count - load.received_token_count
        )
        self.prefill_wait_s = load.prefill_wait_s + self._unreported_prefill_s
        self.queued_stream_count, self.deferred_prefill_s = load.queued_stream_count, load.deferred_prefill_s
        if memory := load.memory:
            self.memory_capacity_tokens, self._evictable_tokens = (
                memory.capacity_tokens,
                memory.evictable_tokens,
            )
            self.memory_tokens = memory.used_tokens + self._sent_memory_tokens - memory.received_token_count
        self._update_cost()

    def estimate_prefill_s(self, token_count: int) -> float:
        """Return the time for token_count uncached tokens, at the rate that the agent has observed."""
        return token_count / self._prefill_tokens_per_s

    def can_prefill_in_time(self, token_count: int) -> bool:
        """Return whether token_count uncached tokens meet the TTFT target, given a short enough queue."""
        return self.estimate_prefill_s(token_count) <= self.bounds.max_prefill_wait_s

    def set_distance_cost(self, cost_s: float) -> None:
        """cost_s replaces the round trip in `cost`."""
        self.cost += cost_s - self._distance_cost_s
        self._distance_cost_s = cost_s

    def has_stream_room(self, stream_count: int, max_count: float) -> bool:
        """An empty replica takes a request with any number of choices."""
        return self.stream_count + stream_count <= max_count or not self.stream_count

    def has_memory_room(self, token_count: int) -> bool:
        """An empty replica takes any prompt. Only its engine can tell that one is too long."""
        return self.memory_tokens + token_count <= self.memory_capacity_tokens or not self.memory_tokens

    def has_spare_memory(self, token_count: int) -> bool:
        """Return whether a flex or warming prompt would leave the share free that it does of the streams."""
        used_count, bounds = self.memory_tokens + self._evictable_tokens, self.bounds
        max_count = self.memory_capacity_tokens * bounds.flex_streams / bounds.rated_streams
        return used_count + token_count <= max_count or not used_count

    def has_spare_streams(self, stream_count: int) -> bool:
        """Return whether stream_count flex streams would slow no other stream."""
        total_count = self.total_stream_count
        return total_count + stream_count <= self.bounds.flex_streams or not total_count

    def has_flex_room(self, stream_count: int) -> bool:
        unevictable_count = self._unevictable_count + self._unreported_count * (self._link_count + 1) / 2
        # Those without output cannot be evicted, so they may be only as many as a burst adds.
        max_count = self.bounds.burst_streams - self.bounds.rated_streams
        return (
            self.has_spare_streams(stream_count)
            and (unevictable_count + stream_count <= max_count or not unevictable_count)
            and self.has_idle_queue()
        )

    def has_short_queue(self) -> bool:
        return self.prefill_wait_s <= self.bounds.short_prefill_wait_s

    def has_idle_queue(self) -> bool:
        # Half of the agent's limit, so that the queue may grow while the Start is in flight.
        return self.backlog_s <= BATCH_S / 2

    def meets_deadline(self, token_count: int, elapsed_s: float, read_wait_s: float) -> bool:
        """Return whether the agent would admit token_count uncached tokens, by the last report."""
        max_delay_s = self.bounds.max_delay_s - read_wait_s - elapsed_s - self._round_trip_s
        prefill_s = self.estimate_prefill_s(token_count)
        # On a first attempt, the time to spare also covers the age of a far replica's report.
        is_far = 2 * elapsed_s > FAR_DELAY_S
        return self.has_idle_queue() or meets_deadline(
            self.prefill_wait_s, prefill_s, max_delay_s, is_far=is_far
        )

    def has_room_for_all_workers(self) -> bool:
        """Return whether the replica has room even if each other worker has sent twice as much unreported."""
        weight, bounds = 2 * (self._link_count - 1), self.bounds
        return not self._unreported_count or (
            self.stream_count + weight * self._unreported_count < bounds.burst_streams
            and self.prefill_wait_s + weight * self._unreported_prefill_s <= bounds.max_prefill_wait_s
        )

    def _update_cost(self) -> None:
        """Estimate, in seconds, what a request loses here.

        The load term is negligible up to about 70% and steep near 100%, so traffic stays local while there is
        room and evens out across the fleet before any replica is full. The other workers see the same Status,
        so they are assumed to match each unreported Start.
        """
        stream_count = self.stream_count + self._unreported_count * (self._link_count - 1) / 2
        rated_streams = self.bounds.rated_streams
        utilization = max((stream_count + self._unevictable_count) / rated_streams, self.memory_utilization)
        self.total_stream_count = stream_count + self.flex_stream_count
        congestion_s = 0.05 * utilization + utilization**8 + SLOWNESS_COST_S * (1 - self.relative_speed)
        if self.flex_stream_count and self.total_stream_count >= rated_streams:
            would_evict = self.total_stream_count >= self.bounds.eviction_streams
            congestion_s += EVICTION_COST_S if would_evict else EVICTION_COST_S / 2
        stall_cost_s = STALL_COST_SHARE * self.excess_stall_s
        self.cost = self._distance_cost_s + self.prefill_wait_s + congestion_s + stall_cost_s
