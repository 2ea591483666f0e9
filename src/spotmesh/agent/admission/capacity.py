"""Decides what one replica admits, whatever routers send. No I/O."""

import math
from collections.abc import Hashable
from dataclasses import dataclass, field

from spotmesh.agent.admission.client_shares import ShareAccount, ShareMeter
from spotmesh.agent.admission.memory import KvMemory
from spotmesh.agent.admission.prefill_queue import PrefillQueue
from spotmesh.agent.admission.scheduler import PrefillScheduler
from spotmesh.agent.cache.conversations import HeldConversations
from spotmesh.agent.cache.prefix_index import PrefixIndex, PrefixMatch
from spotmesh.config.service import FleetConfig
from spotmesh.protocol.bounds import derive_replica_bounds
from spotmesh.protocol.load import Load, Workload
from spotmesh.protocol.openai import BYTES_PER_TOKEN


@dataclass(slots=True, eq=False)
class WorkerAccount:
    """The counts are running totals, from which the worker knows which Starts a report includes."""

    shares: ShareAccount = field(default_factory=ShareAccount)
    stream_count: int = 0
    charged_token_count: int = 0
    prompt_token_count: int = 0

    def add_workload(self, workload: Workload) -> None:
        self.stream_count += workload.stream_count * (workload.kind != "warm")
        self.charged_token_count += workload.charged_token_count
        self.prompt_token_count += workload.prompt_token_count


@dataclass(slots=True)
class _Admission:
    workload: Workload
    match: PrefixMatch
    uncached_token_count: int
    account: WorkerAccount
    admitted_at: float
    is_started: bool = False


class Capacity:
    def __init__(self, config: FleetConfig, prefill: PrefillQueue | None = None) -> None:
        self.bounds = derive_replica_bounds(config)
        self.scheduler = PrefillScheduler(config.replica, self.bounds, prefill)
        self.prefill = self.scheduler.engine_queue
        self.memory = KvMemory()
        self.index = PrefixIndex()
        self.conversations = HeldConversations(config.replica.rated_streams)
        self.stream_count = 0
        """Sequences in the engine: a request with n choices counts n times."""
        self.flex_stream_count = 0
        self._account_count = 0
        self._shares = ShareMeter()
        self._admissions: dict[Hashable, _Admission] = {}
        self._evictable: dict[Hashable, None] = {}
        """Flex streams whose client has output, oldest first. Cutting any other would be a late refusal."""
        self._evictable_count = 0

    def open_account(self) -> WorkerAccount:
        self._account_count += 1
        self.conversations.add_subscriber(account := WorkerAccount())
        return account

    def close_account(self, account: WorkerAccount) -> None:
        self._account_count -= 1
        self.conversations.remove_subscriber(account)

    def admit_stream(
        self, key: Hashable, workload: Workload, prompt: bytes, account: WorkerAccount, now: float
    ) -> bool:
        """Return whether the stream was admitted."""
        match = self.index.match_prompt(prompt, workload.prompt_token_count * BYTES_PER_TOKEN)
        token_count = math.ceil(workload.prompt_token_count * (1 - match.cached_share))
        prefill_s, has_memory = token_count / self.prefill.tokens_per_s, self.memory.has_room(workload)
        if not (
            (has_memory or workload.is_resume)
            and self._has_stream_room(workload)
            and self.scheduler.has_room(workload, prefill_s, now)
        ):
            return False
        admission = self._admissions[key] = _Admission(workload, match, token_count, account, now)
        self._shares.add_stream(account.shares, workload, prefill_s)
        self.stream_count += workload.stream_count
        self.flex_stream_count += workload.stream_count * workload.is_flex
        if has_memory:
            self._queue_stream(key, admission, now)
        else:
            self.memory.add_waiting_stream(key, workload.prompt_token_count)
        if workload.conversation_key and workload.kind != "warm":
            self.conversations.record_use(workload.conversation_key, is_known=workload.is_cached)
        return True

    def get_wait_s(self, now: float) -> float:
        return self.scheduler.get_wait_s(now)

    def is_started(self, key: Hashable) -> bool:
        """Return whether take_next_stream() has returned the stream."""
        return self._admissions[key].is_started

    def take_next_stream(self, now: float) -> Hashable | None:
        """Return a stream that the caller must give to the engine now."""
        if (key := self.scheduler.take_prompt(now)) is None:
            return None
        admission = self._admissions[key]
        admission.is_started = True
        self.prefill.add_prompt(
            key,
            admission.uncached_token_count,
            now,
            cached_token_count=admission.workload.prompt_token_count - admission.uncached_token_count,
            is_backlogged=self.scheduler.count_prompts() > 0,
            uncertain_token_count=admission.uncached_token_count * self.index.is_uncertain(admission.match),
        )
        return key

    def queue_waiting_streams(self, now: float) -> None:
        """Queue the oldest resumes for which the engine now has the memory."""
        while key := self.memory.take_waiting_stream():
            self._queue_stream(key, self._admissions[key], now)

    def has_stream(self, key: Hashable) -> bool:
        return key in self._admissions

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
            self.scheduler.remove_prompt(key)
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
        starts = self.prefill.list_starts_behind_miss(self.bounds.short_prefill_wait_s, now)
        return [
            key
            for key, starts_at in starts
            if starts_at - self._admissions[key].admitted_at > self._admissions[key].workload.max_wait_s
        ]

    def report_load(self, account: WorkerAccount, now: float) -> Load:
        wait_s, tokens_per_s = self.scheduler.get_wait_s(now), self.prefill.tokens_per_s
        free_stream_count = max(0, self.bounds.burst_streams - self.stream_count + self._evictable_count)
        free_token_count = max(0.0, self.bounds.max_prefill_wait_s - wait_s) * tokens_per_s
        return Load(
            stream_count=self.stream_count - self.flex_stream_count,
            flex_stream_count=self.flex_stream_count,
            prefill_wait_s=wait_s,
            prefill_tokens_per_s=tokens_per_s,
            link_count=self._account_count,
            received_stream_count=account.stream_count,
            received_token_count=account.charged_token_count,
            stream_limit=account.stream_count + math.ceil(free_stream_count / self._account_count),
            token_limit=account.charged_token_count + int(free_token_count / self._account_count),
            queued_stream_count=self.scheduler.count_prompts(),
            unevictable_stream_count=self.flex_stream_count - self._evictable_count,
            client_shares=self._shares.take_report(account.shares, self._account_count, now),
            memory=self.memory.report_load(account.prompt_token_count),
            deferred_prefill_s=self.scheduler.get_backlog_s(now) - wait_s,
        )

    def _queue_stream(self, key: Hashable, admission: _Admission, now: float) -> None:
        workload, prefill_s = admission.workload, admission.uncached_token_count / self.prefill.tokens_per_s
        self.memory.add_stream(key, workload.prompt_token_count)
        self.scheduler.add_prompt(key, workload, prefill_s, now, has_other_workers=self._account_count > 1)

    def _has_stream_room(self, workload: Workload) -> bool:
        stream_count, bounds = self.stream_count - self._evictable_count, self.bounds
        is_rejection_late = workload.is_far or workload.kind == "committed"
        max_count = bounds.max_streams
        if not is_rejection_late:
            max_count = min(max_count, bounds.burst_streams + self.scheduler.count_prompts())
        # A request with more choices than the bound could otherwise never run.
        return not stream_count or stream_count + workload.stream_count <= max_count
