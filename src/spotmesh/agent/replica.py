"""The state of one replica, and the bounds that it keeps whatever routers send."""

import time
from collections import Counter
from collections.abc import Callable
from typing import Literal

from spotmesh.agent.credit import CreditAccount, CreditPool
from spotmesh.agent.engine import Engine
from spotmesh.agent.generation import ForwardedGeneration, NonStreamingGeneration
from spotmesh.agent.outbox import Outbox
from spotmesh.agent.progress import ProgressMeter
from spotmesh.config.service import FleetConfig
from spotmesh.protocol.bounds import derive_replica_bounds
from spotmesh.protocol.control import AgentState, MachineIdentity
from spotmesh.protocol.frames import AgentFrame, Cut, Start, Status


class Replica:
    def __init__(self, config: FleetConfig, identity: MachineIdentity, engine: Engine) -> None:
        self.identity = identity
        self.engine = engine
        self.bounds = derive_replica_bounds(config)
        self.meter = ProgressMeter(config.replica, time.monotonic())
        self.stream_credit = CreditPool()
        self.prompt_credit = CreditPool()
        self.sessions: list[WorkerSession] = []
        self.stream_count = 0
        self.start_counts: Counter[str] = Counter()
        self.is_engine_ready = False
        self.is_draining = False
        self.has_handed_over = False
        self.handover_at: float | None = None

    @property
    def state(self) -> AgentState:
        if self.is_draining:
            return "draining"
        return "ready" if self.is_engine_ready else "loading"

    def cut_streams(self, cause: Literal["handover", "engine_failure"]) -> None:
        for session in self.sessions:
            for generation in list(session.generations.values()):
                self.engine.cancel(generation)
                generation.cut(cause)


class WorkerSession:
    """The streams and the credit of one router worker."""

    def __init__(self, replica: Replica, send: Callable[[AgentFrame], None]) -> None:
        self.outbox = Outbox(send, self._build_status)
        self.generations: dict[int, ForwardedGeneration] = {}
        self._replica = replica
        self._stream_account: CreditAccount = replica.stream_credit.open_account()
        self._prompt_account: CreditAccount = replica.prompt_credit.open_account()
        self._refill_start_count = 0
        self._refill_prompt_token_count = 0
        replica.sessions.append(self)
        self.outbox.schedule_status()

    def start_stream(self, request: Start) -> None:
        replica, now = self._replica, time.monotonic()
        self.cancel_stream(request.stream_id)
        has_room = self._has_room(request, now)
        self._stream_account.used += 1
        self._prompt_account.used += request.prompt_token_count
        if replica.has_handed_over or not replica.is_engine_ready:
            self.outbox.add_message(Cut(request.stream_id, "handover"), is_urgent=True)
            return
        if not has_room:
            replica.start_counts["rejected"] += 1
            self.outbox.add_message(Cut(request.stream_id, "rejected"), is_urgent=True)
            return
        replica.start_counts["resumed" if request.is_resume else "new"] += 1
        replica.stream_count += 1
        generation_type = ForwardedGeneration if request.is_streaming else NonStreamingGeneration
        generation = generation_type(request, self.outbox, replica.meter, self._remove_generation)
        self.generations[request.stream_id] = generation
        is_metered = request.is_plain_text and (request.is_streaming or replica.engine.streams_every_answer)
        replica.meter.record_start(generation, request.prompt_token_count, is_metered, now)
        replica.engine.start(generation)
        if replica.meter.get_prefill_wait_s(now) > replica.bounds.credit_prefill_wait_s:
            # A prompt that an idle queue took may exceed every bound, which voids the others' credit.
            for session in replica.sessions:
                session.outbox.schedule_status()
        elif (
            self._stream_account.used >= self._refill_start_count
            or self._prompt_account.used >= self._refill_prompt_token_count
        ):
            self.outbox.schedule_status()

    def cancel_stream(self, stream_id: int) -> None:
        if generation := self.generations.get(stream_id):
            self._replica.engine.cancel(generation)
            self._remove_generation(generation)

    def close(self) -> None:
        for stream_id in list(self.generations):
            self.cancel_stream(stream_id)
        self._replica.sessions.remove(self)
        self._replica.stream_credit.close_account(self._stream_account)
        self._replica.prompt_credit.close_account(self._prompt_account)

    def _has_room(self, request: Start, now: float) -> bool:
        replica, bounds = self._replica, self._replica.bounds
        wait_s = replica.meter.get_prefill_wait_s(now)
        if replica.stream_count >= bounds.max_streams or wait_s > bounds.max_prefill_wait_s:
            return False
        # What credit does not cover must leave room for what other workers' credit does.
        if not self._stream_account.get_reserved():
            reserved_count = replica.stream_credit.get_reserved_by_others(self._stream_account)
            if replica.stream_count + reserved_count >= bounds.max_streams:
                return False
        has_credit = request.prompt_token_count <= self._prompt_account.get_reserved()
        if has_credit or wait_s <= bounds.idle_prefill_wait_s:
            return True
        token_count = request.prompt_token_count
        token_count += replica.prompt_credit.get_reserved_by_others(self._prompt_account)
        return wait_s + token_count / bounds.prefill_tokens_per_s <= bounds.max_prefill_wait_s

    def _remove_generation(self, generation: ForwardedGeneration) -> None:
        del self.generations[generation.request.stream_id]
        self._replica.stream_count -= 1
        self._replica.meter.record_end(generation, time.monotonic())

    def _build_status(self) -> Status:
        replica, bounds, now = self._replica, self._replica.bounds, time.monotonic()
        streams, prompts = self._stream_account, self._prompt_account
        wait_s = replica.meter.get_prefill_wait_s(now)
        free_token_count = int((bounds.credit_prefill_wait_s - wait_s) * bounds.prefill_tokens_per_s)
        start_limit = replica.stream_credit.grant_credit(
            streams, bounds.credit_streams - replica.stream_count
        )
        prompt_token_limit = replica.prompt_credit.grant_credit(prompts, free_token_count)
        self._refill_start_count = (streams.used + start_limit) // 2
        self._refill_prompt_token_count = (prompts.used + prompt_token_limit) // 2
        return Status(
            slot_id=replica.identity.slot_id,
            revision=replica.identity.revision,
            state=replica.state,
            stream_count=replica.stream_count,
            prefill_wait_s=wait_s,
            speed=replica.meter.speed,
            remaining_s=None if replica.handover_at is None else replica.handover_at - now,
            link_count=len(replica.sessions),
            received_start_count=streams.used,
            received_prompt_token_count=prompts.used,
            start_limit=start_limit,
            prompt_token_limit=prompt_token_limit,
        )
