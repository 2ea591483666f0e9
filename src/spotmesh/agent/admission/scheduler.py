"""Decides which prompts a replica admits, and when each goes to the engine. No I/O."""

import math
from collections.abc import Hashable
from typing import NamedTuple

from spotmesh.agent.admission.deadline_queue import DeadlineQueue, Placement
from spotmesh.agent.admission.prefill_queue import PrefillQueue
from spotmesh.config.service import ReplicaConfig
from spotmesh.protocol.bounds import BATCH_S, ReplicaBounds, meets_deadline
from spotmesh.protocol.load import Workload


class _HeldPrompt(NamedTuple):
    """A prompt that alone exceeds the TTFT target, and so closes the replica to every other request.

    A far worker would learn of its rejection too late to refuse. So load reports count this prompt at once,
    and it waits for the longest round trip, while the Starts that are in flight go before it.
    """

    key: Hashable
    prefill_s: float
    released_at: float
    start_deadline: float


class PrefillScheduler:
    def __init__(
        self, replica: ReplicaConfig, bounds: ReplicaBounds, engine_queue: PrefillQueue | None = None
    ) -> None:
        self.engine_queue = engine_queue or PrefillQueue(replica)
        """The caller adds each prompt that take_prompt() returns."""
        self._bounds = bounds
        self._queue = DeadlineQueue()
        self._held: _HeldPrompt | None = None
        self._due_at = math.inf
        """When take_prompt() should next be called."""

    def count_prompts(self) -> int:
        return len(self._queue)

    def get_wait_s(self, now: float) -> float:
        """Return how long a new request of one batch could have to wait. Most go ahead of longer prompts."""
        wait_s = self._place_prompt(BATCH_S, self._bounds.max_delay_s, now).starts_at - now
        return wait_s + self._held.prefill_s if self._held else wait_s

    def get_backlog_s(self, now: float) -> float:
        """Return the time of all prompts, including the resumes and warming that new requests pass."""
        held_s = self._held.prefill_s if self._held else 0.0
        return self.engine_queue.get_wait_s(now) + self._queue.sum_prefill_s() + held_s

    def has_room(self, workload: Workload, prefill_s: float, now: float) -> bool:
        if workload.is_resume:
            return True
        bounds, is_committed = self._bounds, workload.kind == "committed"
        max_delay_s = math.inf if workload.kind == "warm" else workload.max_delay_s
        wait_s = self._place_prompt(prefill_s, max_delay_s, now).starts_at - now
        if held := self._held:
            max_wait_s = min(held.start_deadline - now - prefill_s, workload.max_wait_s)
            return (workload.is_far or is_committed) and wait_s <= max_wait_s
        if prefill_s > workload.max_prefill_s:
            return False
        if workload.kind == "warm":
            # Once the engine has it, a later request waits for its whole prefill, and must still be in time.
            max_backlog_s = bounds.max_prefill_wait_s if wait_s <= BATCH_S else bounds.warm_prefill_wait_s
            return wait_s + prefill_s <= max_backlog_s
        if wait_s <= BATCH_S:
            return True
        if is_committed:
            return wait_s <= min(max(bounds.max_prefill_wait_s, bounds.max_delay_s), workload.max_wait_s)
        # A prompt that is late anywhere stays where its next turn will look for the cache.
        return meets_deadline(wait_s, prefill_s, max_delay_s, is_far=workload.is_far) or (
            prefill_s > bounds.max_prefill_wait_s and wait_s <= bounds.short_prefill_wait_s
        )

    def add_prompt(
        self, key: Hashable, workload: Workload, prefill_s: float, now: float, *, has_other_workers: bool
    ) -> None:
        bounds = self._bounds
        max_delay_s = math.inf if workload.kind == "warm" else workload.max_delay_s
        starts_at, deadline = self._place_prompt(prefill_s, max_delay_s, now)
        can_hold = has_other_workers and bounds.max_round_trip_s and workload.kind != "warm"
        if prefill_s > bounds.max_delay_s and can_hold and not self._held:
            max_wait_s = min(bounds.max_prefill_wait_s, workload.max_wait_s - bounds.max_round_trip_s)
            if starts_at - now <= max_wait_s:
                released_at = now + bounds.max_round_trip_s
                self._held = _HeldPrompt(key, prefill_s, released_at, released_at + max_wait_s)
                return
        if workload.is_resume and (max_delay_s > bounds.max_delay_s or deadline > now + max_delay_s):
            # It has begun, or can no longer meet the TTFT target.
            deadline = self._queue.allocate_resume_deadline(prefill_s, now + max_delay_s, now)
            deadline = self._place_prompt(prefill_s, deadline - now, now).deadline
        self._queue.add_prompt(key, prefill_s, deadline)

    def remove_prompt(self, key: Hashable) -> None:
        """Call for a prompt that take_prompt() has not returned."""
        if self._held and self._held.key is key:
            self._held = None
        self._queue.remove_prompt(key)

    def get_next_start_time(self, now: float) -> float | None:
        """Return when to call take_prompt() again, or None if no prompt waits."""
        self._record_agent_delay(now)
        start_at = self.engine_queue.get_free_time(now) - BATCH_S / 2 if self._queue else math.inf
        self._due_at = max(now, min(start_at, self._held.released_at if self._held else math.inf))
        return self._due_at if self._due_at < math.inf else None

    def take_prompt(self, now: float) -> Hashable | None:
        """Return a prompt that the caller must give to the engine now."""
        self._record_agent_delay(now)
        if (held := self._held) and now >= held.released_at:
            self._held = None
            self._queue.add_prompt(
                held.key, held.prefill_s, self._place_prompt(held.prefill_s, 0, now).deadline
            )
        free_at = self.engine_queue.get_free_time(now)
        return self._queue.take_prompt(free_at) if self._queue and free_at - now <= BATCH_S else None

    def _record_agent_delay(self, now: float) -> None:
        """The bound keeps one long pause from moving the whole queue into the engine."""
        delay_s, self._due_at = now - self._due_at, math.inf
        self.engine_queue.record_agent_delay(min(delay_s, self._bounds.short_prefill_wait_s), now)

    def _place_prompt(self, prefill_s: float, max_delay_s: float, now: float) -> Placement:
        return self._queue.place_prompt(prefill_s, now + max_delay_s, now + self.engine_queue.get_wait_s(now))
