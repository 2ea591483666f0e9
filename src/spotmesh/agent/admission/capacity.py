"""Decides what one replica admits, whatever routers send. No I/O."""

import math
from collections.abc import Hashable
from dataclasses import dataclass, field
from typing import NamedTuple

from spotmesh.agent.admission.client_shares import ShareAccount, ShareMeter
from spotmesh.agent.admission.credit import CreditAccount, CreditPool
from spotmesh.agent.admission.deadline_queue import DeadlineQueue, Placement
from spotmesh.agent.admission.memory import KvMemory
from spotmesh.agent.admission.prefill_queue import PrefillQueue
from spotmesh.agent.cache.conversations import HeldConversations
from spotmesh.agent.cache.prefix_index import PrefixIndex, PrefixMatch
from spotmesh.config.service import FleetConfig
from spotmesh.protocol.bounds import derive_replica_bounds, meets_deadline
from spotmesh.protocol.load import Load, Workload
from spotmesh.protocol.openai import BYTES_PER_TOKEN

BATCH_S = 0.1
"""The engine is given prompts while it has less prefill work than this, so that its batches stay full."""
RESUME_DELAY_S = 2.0
"""A stream that pauses for this long still ends in time."""


@dataclass(slots=True, eq=False)
class WorkerAccount:
    streams: CreditAccount
    prompt_tokens: CreditAccount
    shares: ShareAccount = field(default_factory=ShareAccount)
    received_token_count: int = 0


@dataclass(slots=True)
class _Admission:
    workload: Workload
    match: PrefixMatch
    uncached_token_count: int
    account: WorkerAccount
    admitted_at: float
    is_started: bool = False


class _Reservation(NamedTuple):
    token_count: int
    max_wait_s: float
    """The prompts that overtake it may fill the queue up to this."""


class Capacity:
    def __init__(self, config: FleetConfig) -> None:
        self.bounds = derive_replica_bounds(config)
        self.prefill = PrefillQueue(config.replica)
        self.queue = DeadlineQueue()
        self.memory = KvMemory()
        self.index = PrefixIndex()
        self.conversations = HeldConversations(config.replica.rated_streams)
        self.stream_count = 0
        """Sequences in the engine: a request with n choices counts n times."""
        self.flex_stream_count = 0
        self._stream_credit = CreditPool()
        self._prompt_credit = CreditPool()
        self._shares = ShareMeter()
        self._admissions: dict[Hashable, _Admission] = {}
        self._evictable: dict[Hashable, None] = {}
        """Flex streams whose client has output, oldest first. Cutting any other would be a late refusal."""
        self._evictable_count = 0
        self._reservation: _Reservation | None = None

    def open_account(self) -> WorkerAccount:
        account = WorkerAccount(self._stream_credit.open_account(), self._prompt_credit.open_account())
        self.conversations.add_subscriber(account)
        return account

    def close_account(self, account: WorkerAccount) -> None:
        self.conversations.remove_subscriber(account)
        self._stream_credit.close_account(account.streams)
        self._prompt_credit.close_account(account.prompt_tokens)

    def expire_grants(self) -> None:
        self._stream_credit.expire_grants()
        self._prompt_credit.expire_grants()

    def reserve_queue(self, workload: Workload, prompt: bytes, account: WorkerAccount, now: float) -> bool:
        """Return whether the caller must wait for max_round_trip_s, then release_queue() and admit_stream().

        A prompt that alone exceeds the TTFT target voids all credit, and a far worker would learn of its
        rejection too late to refuse. So load reports count such a prompt at once, and the Starts that are in
        flight go before it.
        """
        bounds = self.bounds
        max_token_count = bounds.max_delay_s * self.prefill.tokens_per_s
        has_far_workers = bounds.max_round_trip_s > 0 and self._stream_credit.account_count > 1
        if not has_far_workers or self._reservation or workload.prompt_token_count <= max_token_count:
            return False
        _, token_count = self._match_prompt(workload, prompt)
        max_wait_s = min(bounds.max_prefill_wait_s, workload.max_wait_s - bounds.max_round_trip_s)
        if (
            token_count > max_token_count
            and self._place_prompt(workload, token_count, now).starts_at - now <= max_wait_s
            and self._has_stream_room(workload, account)
            and self.memory.has_room(workload)
            and self._has_prefill_room(workload, token_count, account, now)
        ):
            self._reservation = _Reservation(token_count, max_wait_s)
        return self._reservation is not None

    def release_queue(self) -> None:
        self._reservation = None

    def admit_stream(
        self,
        key: Hashable,
        workload: Workload,
        prompt: bytes,
        account: WorkerAccount,
        now: float,
        *,
        was_reserved: bool = False,
    ) -> bool:
        """Charge the account, and return whether the stream was admitted."""
        match, token_count = self._match_prompt(workload, prompt)
        has_memory = self.memory.has_room(workload)
        has_room = (
            (has_memory or workload.is_resume)
            and self._has_stream_room(workload, account)
            and (was_reserved or self._has_prefill_room(workload, token_count, account, now))
        )
        self.charge_account(account, workload)
        if has_room:
            admission = self._admissions[key] = _Admission(workload, match, token_count, account, now)
            self._shares.add_stream(account.shares, workload, token_count / self.prefill.tokens_per_s)
            self.stream_count += workload.stream_count
            self.flex_stream_count += workload.stream_count * workload.is_flex
            if has_memory:
                self._queue_stream(key, admission, now)
            else:
                self.memory.add_waiting_stream(key, workload.prompt_token_count)
            if workload.conversation_key and workload.kind != "warm":
                self.conversations.record_use(workload.conversation_key, is_known=workload.is_cached)
        return has_room

    def get_wait_s(self, now: float) -> float:
        """Return how long a new request of one batch could have to wait. Most go ahead of longer prompts."""
        wait_s = self.prefill.get_wait_s(now)
        if not self.queue:
            return wait_s
        return self.queue.place_prompt(BATCH_S, now + self.bounds.max_delay_s, now + wait_s).starts_at - now

    def is_started(self, key: Hashable) -> bool:
        """Return whether take_next_stream() has returned the stream."""
        return self._admissions[key].is_started

    def get_next_start_time(self, now: float) -> float | None:
        """Return when take_next_stream() will have a stream, or None if none is queued."""
        return self.prefill.get_free_time(now) - BATCH_S / 2 if self.queue else None

    def take_next_stream(self, now: float) -> Hashable | None:
        """Return a stream that the caller must give to the engine now."""
        free_at = self.prefill.get_free_time(now)
        if not self.queue or free_at - now > BATCH_S:
            return None
        key = self.queue.take_prompt(free_at)
        admission = self._admissions[key]
        admission.is_started = True
        self.prefill.add_prompt(
            key,
            admission.uncached_token_count,
            now,
            cached_token_count=admission.workload.prompt_token_count - admission.uncached_token_count,
            is_sampled=not self.index.is_uncertain(admission.match),
        )
        return key

    def queue_waiting_streams(self, now: float) -> None:
        """Queue the oldest resumes for which the engine now has the memory."""
        while key := self.memory.take_waiting_stream():
            self._queue_stream(key, self._admissions[key], now)

    def has_stream(self, key: Hashable) -> bool:
        return key in self._admissions

    def charge_account(self, account: WorkerAccount, workload: Workload) -> None:
        """Call for every Start that admit_stream() does not see."""
        if workload.kind != "warm":
            self._stream_credit.charge_account(account.streams, workload.stream_count)
        self._prompt_credit.charge_account(account.prompt_tokens, workload.charged_token_count)
        account.received_token_count += workload.prompt_token_count

    def record_first_token(self, key: Hashable, now: float) -> None:
        """Call once per generation."""
        self.prefill.record_first_token(key, now)
        if (admission := self._admissions.get(key)) is None:
            return
        self.index.add_prompt(admission.match)
        if admission.workload.kind == "warm":
            self.conversations.record_use(admission.workload.conversation_key, is_known=False)

    def record_first_output(self, key: Hashable) -> None:
        """Call at most once per generation, when a token goes to its client."""
        if (admission := self._admissions.get(key)) and admission.workload.is_flex:
            self._evictable[key] = None
            self.memory.mark_evictable(key)
            self._evictable_count += admission.workload.stream_count

    def record_usage(self, key: Hashable, prompt_token_count: int, cached_token_count: int | None) -> None:
        """Call before release_stream() with the engine's own counts."""
        if prompt_token_count and (admission := self._admissions.get(key)):
            share = None if cached_token_count is None else cached_token_count / prompt_token_count
            self.index.record_usage(admission.match, share)

    def release_stream(self, key: Hashable, now: float) -> None:
        self.prefill.remove_prompt(key, now)
        self.memory.remove_stream(key)
        admission = self._admissions.pop(key)
        if not admission.is_started:
            self.queue.remove_prompt(key)
        workload = admission.workload
        self._shares.remove_stream(admission.account.shares, workload)
        self.stream_count -= workload.stream_count
        self.flex_stream_count -= workload.stream_count * workload.is_flex
        if key in self._evictable:
            del self._evictable[key]
            self._evictable_count -= workload.stream_count

    def choose_eviction(self) -> Hashable | None:
        """Return the newest flex stream while flex streams slow the standard ones, or take their memory."""
        has_memory = self.memory.used_tokens <= self.memory.capacity_tokens
        if (has_memory and self.stream_count <= self.bounds.eviction_streams) or len(self._admissions) == 1:
            return None
        return next(reversed(self._evictable), None)

    def list_blocked_streams(self, now: float) -> list[Hashable]:
        """Return the streams that would wait past the TTFT target behind a wrongly predicted hit."""
        starts = self.prefill.list_starts_behind_miss(self.bounds.spare_prefill_wait_s, now)
        return [
            key
            for key, starts_at in starts
            if starts_at - self._admissions[key].admitted_at > self._admissions[key].workload.max_wait_s
        ]

    def report_load(self, account: WorkerAccount, now: float) -> Load:
        """Grant the account new credit."""
        wait_s, tokens_per_s = self.get_wait_s(now), self.prefill.tokens_per_s
        deferred_s = self.prefill.get_wait_s(now) + self.queue.sum_prefill_s() - wait_s if self.queue else 0.0
        if self._reservation:
            wait_s += self._reservation.token_count / tokens_per_s
        free_stream_count = self.bounds.credit_streams - self.stream_count + self._evictable_count
        free_token_count = int((self.bounds.credit_prefill_wait_s - wait_s) * tokens_per_s)
        return Load(
            stream_count=self.stream_count - self.flex_stream_count,
            flex_stream_count=self.flex_stream_count,
            prefill_wait_s=wait_s,
            prefill_tokens_per_s=tokens_per_s,
            link_count=self._stream_credit.account_count,
            received_stream_count=account.streams.used,
            received_token_count=account.prompt_tokens.used,
            stream_limit=self._stream_credit.grant_credit(account.streams, free_stream_count),
            token_limit=self._prompt_credit.grant_credit(account.prompt_tokens, free_token_count),
            queued_stream_count=self.prefill.count_queued_prompts(now) + len(self.queue),
            unevictable_stream_count=self.flex_stream_count - self._evictable_count,
            client_shares=self._shares.take_report(account.shares, now),
            memory=self.memory.report_load(account.received_token_count),
            deferred_prefill_s=deferred_s,
        )

    def _place_prompt(self, workload: Workload, token_count: int, now: float) -> Placement:
        deadline = math.inf if workload.kind == "warm" else now + workload.max_delay_s
        free_at = now + self.prefill.get_wait_s(now)
        return self.queue.place_prompt(token_count / self.prefill.tokens_per_s, deadline, free_at)

    def _queue_stream(self, key: Hashable, admission: _Admission, now: float) -> None:
        workload, prefill_s = admission.workload, admission.uncached_token_count / self.prefill.tokens_per_s
        self.memory.add_stream(key, workload.prompt_token_count)
        deadline = self._place_prompt(workload, admission.uncached_token_count, now).deadline
        if workload.is_resume and deadline > now + workload.max_delay_s:
            # It has begun, or can no longer meet the TTFT target.
            deadline = self.queue.allocate_resume_deadline(prefill_s, now + RESUME_DELAY_S, now)
            deadline = self.queue.place_prompt(
                prefill_s, deadline, now + self.prefill.get_wait_s(now)
            ).deadline
        self.queue.add_prompt(key, prefill_s, deadline)

    def _match_prompt(self, workload: Workload, prompt: bytes) -> tuple[PrefixMatch, int]:
        """Also return the number of tokens that are probably not cached."""
        match = self.index.match_prompt(prompt, workload.prompt_token_count * BYTES_PER_TOKEN)
        return match, math.ceil(workload.prompt_token_count * (1 - match.cached_share))

    def _has_stream_room(self, workload: Workload, account: WorkerAccount) -> bool:
        if workload.kind == "warm":
            return self.stream_count < self.bounds.target_streams
        stream_count = self.stream_count - self._evictable_count
        if not stream_count:
            # Otherwise a request with more choices than the bound could never run.
            return True
        if stream_count + workload.stream_count <= self.bounds.target_streams:
            # Idle workers hold credit too, so it reserves only the streams above the target.
            return True
        if workload.kind != "committed" and account.streams.get_reserved() < workload.stream_count:
            # What credit does not cover must leave room for what other workers' credit does.
            stream_count += self._stream_credit.get_reserved_by_others(account.streams)
        return stream_count + workload.stream_count <= self.bounds.max_streams

    def _has_prefill_room(
        self, workload: Workload, token_count: int, account: WorkerAccount, now: float
    ) -> bool:
        if workload.is_resume:
            return True
        bounds, wait_s = self.bounds, self._place_prompt(workload, token_count, now).starts_at - now
        own_s, max_wait_s = token_count / self.prefill.tokens_per_s, bounds.max_prefill_wait_s
        if self._reservation:
            is_rejection_late = workload.is_far or workload.kind == "committed"
            max_wait_s = min(self._reservation.max_wait_s - own_s, workload.max_wait_s)
            return is_rejection_late and wait_s <= max_wait_s
        if wait_s <= bounds.idle_prefill_wait_s:
            return True
        if workload.kind == "warm":
            return wait_s + own_s <= bounds.warm_prefill_wait_s
        if workload.kind == "conversation":
            # A prompt that is late anywhere stays where its next turn will look for the cache.
            return meets_deadline(wait_s, own_s, workload.max_delay_s, is_far=workload.is_far) or (
                own_s > max_wait_s and wait_s <= bounds.target_prefill_wait_s
            )
        if workload.kind == "committed":
            return wait_s <= min(max(max_wait_s, bounds.max_delay_s), workload.max_wait_s)
        if token_count <= account.prompt_tokens.get_reserved():
            return wait_s <= max_wait_s
        if not bounds.reserves_prefill:
            return meets_deadline(wait_s, own_s, workload.max_delay_s, is_far=workload.is_far)
        reserved_count = self._prompt_credit.get_reserved_by_others(account.prompt_tokens)
        return wait_s + own_s + reserved_count / self.prefill.tokens_per_s <= max_wait_s
