"""The state of one replica, which all its worker sessions share."""

import asyncio
import math
import time
from collections import Counter
from typing import TYPE_CHECKING, Literal, cast

from spotmesh.agent.admission.capacity import Capacity
from spotmesh.agent.admission.prefill_queue import PrefillQueue
from spotmesh.agent.engine import CountingEngine, Engine, MemoryLimitedEngine, MonitoredEngine
from spotmesh.agent.progress import ProgressMeter
from spotmesh.agent.streams.generation import ForwardedGeneration
from spotmesh.agent.streams.retention import AnswerStore
from spotmesh.agent.token_counter import TokenCounter
from spotmesh.config.service import FleetConfig
from spotmesh.protocol.control import AgentState, MachineIdentity
from spotmesh.protocol.frames import Start
from spotmesh.protocol.ledger import CheckpointBackup

if TYPE_CHECKING:
    from spotmesh.agent.session import WorkerSession

MEMORY_POLL_INTERVAL_S = 0.25


class Replica:
    def __init__(
        self,
        config: FleetConfig,
        identity: MachineIdentity,
        engine: Engine,
        slot_credential: str = "",
        prefill: PrefillQueue | None = None,
    ) -> None:
        self.identity = identity
        self.slot_credential = slot_credential
        self.engine = engine
        self.token_counter = TokenCounter(engine) if isinstance(engine, CountingEngine) else None
        self.monitored_engine = engine if isinstance(engine, MonitoredEngine) else None
        self.capacity = Capacity(config, prefill)
        self.bounds = self.capacity.bounds
        self.meter = ProgressMeter(config.replica, self.capacity.prefill, time.monotonic())
        self.sessions: list[WorkerSession] = []
        self.answers = AnswerStore(
            engine, lambda: self.stream_count >= self.bounds.rated_streams, time.monotonic
        )
        self.checkpoint_backups: dict[tuple[int, int], CheckpointBackup] = {}
        self.start_counts: Counter[str] = Counter()
        self.is_engine_ready = False
        self.is_draining = False
        self.has_handed_over = False
        self.handover_at: float | None = None
        self.streams_lost_at = -math.inf
        """When a link that had streams last closed."""
        self.tokens_per_s = config.replica.tokens_per_s
        self._start_timer: asyncio.TimerHandle | None = None

    @property
    def state(self) -> AgentState:
        if self.is_draining:
            return "draining"
        return "ready" if self.is_engine_ready else "loading"

    @property
    def stream_count(self) -> int:
        return self.capacity.stream_count

    @property
    def is_full_of_silent_streams(self) -> bool:
        silent_count = sum(
            generation.request.workload.stream_count
            for session in self.sessions
            for generation in session.generations.values()
            if self.meter.is_silent(generation)
        )
        return silent_count >= self.bounds.rated_streams and not self.meter.are_replies_overdue(
            time.monotonic()
        )

    @property
    def has_backlog(self) -> bool:
        return any(session.outbox.backlog.queues for session in self.sessions)

    def has_time_for(self, request: Start) -> bool:
        """Return False for a stream that the end of a notice could cut, and no replica could then resume.

        Routers check the same, but do not know the engine's traits.
        """
        can_refuse = request.is_streaming and request.workload.kind in ("balanced", "conversation")
        if self.handover_at is None or self.monitored_engine is None or not can_refuse:
            return True
        try:
            token_count = self.monitored_engine.count_unresumable_tokens(request)
        except Exception:
            # The engine's adapter meets the same error, and reports it to the client.
            return True
        return not token_count or token_count / self.tokens_per_s < self.handover_at - time.monotonic()

    def cut_streams(self, cause: Literal["handover", "engine_failure"]) -> None:
        for generations in [self.answers.generations, *(session.generations for session in self.sessions)]:
            for generation in list(generations.values()):
                with generation.isolate_errors():
                    self.engine.cancel(generation)
                    generation.cut(cause)
        if cause == "engine_failure":
            self.capacity.index.clear()
            self.capacity.conversations.clear()

    def keep_checkpoint_backup(self, backup: CheckpointBackup) -> None:
        shard = (backup.shard_index, backup.shard_count)
        if backup.checkpoint >= self.checkpoint_backups.get(shard, backup).checkpoint:
            self.checkpoint_backups[shard] = backup

    def schedule_statuses(self) -> None:
        for session in self.sessions:
            session.outbox.schedule_status()

    def report_blocked_streams(self, now: float) -> None:
        """Their workers move them if another replica has room."""
        for generation in self.capacity.list_blocked_streams(now):
            with (blocked := cast(ForwardedGeneration, generation)).isolate_errors():
                if not self.meter.may_be_silent(blocked):
                    blocked.report_stall(0.0)

    async def watch_memory(self) -> None:
        engine, memory = self.engine, self.capacity.memory
        while isinstance(engine, MemoryLimitedEngine):
            used_share = await engine.fetch_kv_share() if memory.used_tokens else None
            if used_share or engine.kv_capacity_tokens:
                memory.update_outputs(self.meter.get_token_count)
                memory.update_capacity(engine.kv_capacity_tokens, used_share)
                self.capacity.queue_waiting_streams(time.monotonic())
                self.start_queued_streams()
            await asyncio.sleep(MEMORY_POLL_INTERVAL_S)

    def _start_generation(self, generation: ForwardedGeneration, now: float) -> None:
        """Give an admitted stream to the engine.

        now must be the time that the prefill queue has for it. A later one would make the stream overtake
        itself, and its first token would then correct no estimate.
        """
        request, monitored = generation.request, self.monitored_engine
        max_prompt_tokens = monitored.estimate_max_prompt_tokens(request) if monitored else 0
        generation.record_start(now, max_prompt_tokens)
        self.evict_flex_streams()
        self.engine.start(generation)

    def start_queued_streams(self) -> None:
        now = time.monotonic()
        while generation := cast(ForwardedGeneration | None, self.capacity.take_next_stream(now)):
            with generation.isolate_errors():
                self._start_generation(generation, now)
        self.schedule_starts(now)

    def schedule_starts(self, now: float) -> None:
        """Call when the engine's queue has changed. The engine may be in the middle of a call."""
        if self._start_timer is not None:
            self._start_timer.cancel()
            self._start_timer = None
        if (start_at := self.capacity.scheduler.get_next_start_time(now)) is not None:
            delay_s = max(0.0, start_at - now)
            self._start_timer = asyncio.get_running_loop().call_later(delay_s, self.start_queued_streams)

    def evict_flex_streams(self) -> None:
        while generation := cast(ForwardedGeneration | None, self.capacity.choose_eviction()):
            self.start_counts["evicted"] += 1
            with generation.isolate_errors():
                self.engine.cancel(generation)
                generation.cut("evicted")
