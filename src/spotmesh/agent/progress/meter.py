"""Derives an engine's speed, and its stalled generations, from their states and deadlines.

The speed is the tokens generated over the tokens that the rated figures predict. Without any token, each
second past a generation's deadline counts as missed tokens. Nothing is measured during a long prefill, which
may block or slow the other streams, or while comments extend a deadline. Short prefills are part of the
rated figures.
"""

import math
from collections import deque
from collections.abc import Hashable

from spotmesh.agent.admission.prefill_queue import PrefillQueue
from spotmesh.agent.progress.batch_timer import BatchTimer
from spotmesh.agent.progress.generation import (
    DURATION_TOLERANCE,
    PROMPT_STATES,
    SAMPLE_INTERVAL_S,
    Progress,
    State,
    get_evidence_timeout_s,
)
from spotmesh.config.service import ReplicaConfig
from spotmesh.protocol.control import HUNG_SPEED

SPEED_SAMPLE_COUNT = 3
SPEED_WINDOW_S = SPEED_SAMPLE_COUNT * SAMPLE_INTERVAL_S
MIN_EXPECTED_TOKENS = 6.0
"""Fewer expected tokens than this say more about the phase of the engine's steps than about its speed."""
MAX_DECODE_SILENCE_S = 1.5
MAX_PREFILL_SILENCE_S = 60.0
"""A server's HTTP layer may send comments while its model hangs. So they extend deadlines only this long
without a token for anyone, probes included: the first during an answer, and the second otherwise."""
MAX_CANCEL_DELAY_S = 1.5
"""llama.cpp looks for closed connections once a second. Until then, it may begin a batch for one."""


class ProgressMeter:
    def __init__(self, replica: ReplicaConfig, prefill: PrefillQueue, now: float) -> None:
        self.speed = 1.0
        self.token_count = 0
        """Up to the last sample."""
        self.probed_prefill_tokens_per_s = math.inf
        """The engine's rate on a cold prompt at its start, since the rated figure may be far too high."""
        self.has_work_reports = False
        """The engine reports its work, so comments alone explain only a short silence."""
        self.needs_work_report = False
        """The last sample had no token, although a generation awaited its first or was silent by design."""
        self.needs_probe = False
        """The generations do not show whether the engine works."""
        self._replica = replica
        self._prefill = prefill
        self._batch_timer = BatchTimer()
        self._progresses: dict[Hashable, Progress] = {}
        self._ended: list[tuple[Progress, float]] = []
        self._cancelled_prompts: dict[Progress, float] = {}
        """When each was cancelled. The engine may still be reading them, since it finishes its batch."""
        self._samples: deque[tuple[int, float]] = deque()
        self._sampled_at = self._measurement_paused_at = now
        self._worked_at = self._token_at = self._replied_at = -math.inf
        self._work_deadline = -math.inf
        """Until then, the engine's last report of work explains why a prompt has no token."""
        self._silent_since = now
        """When the engine last had a token, a report of work, a long prefill or nothing to do."""
        self._max_silence_s = MAX_PREFILL_SILENCE_S

    @property
    def is_measuring(self) -> bool:
        return any(progress.state is not State.WITHHELD for progress in self._progresses.values())

    def record_start(self, key: Hashable, prompt_token_count: int, now: float) -> Progress:
        """Call after the prompt has joined the prefill queue. prompt_token_count includes cached tokens."""
        tokens_per_s = min(self._prefill.tokens_per_s, self.probed_prefill_tokens_per_s)
        cold_s = DURATION_TOLERANCE * prompt_token_count / tokens_per_s
        queue_s = self._prefill.get_wait_s(now) * self._prefill.tokens_per_s / tokens_per_s
        if self._has_silence_timed_out():
            # The estimate grows for as long as a prompt is overdue, so a probe would never be due.
            queue_s = 0.0
        deadline = now + queue_s + cold_s + DURATION_TOLERANCE * self._replica.first_token_s
        progress = Progress(prompt_token_count, cold_s, queue_s, now, now, deadline, deadline)
        self._progresses[key] = progress
        return progress

    def record_first_token(self, key: Hashable, now: float) -> None:
        if (progress := self._progresses[key]).state is not State.DECODING:
            progress.record_tokens(self._replica.tokens_per_s, now)
            self._prefill.remove_overtaken_prompts(progress.started_at, now)

    def record_activity(self, key: Hashable, now: float) -> None:
        """The engine sent something other than a token. This module calls all of that a comment."""
        if not self._has_silence_timed_out():
            self._progresses[key].record_comment(now)
            if self.speed < HUNG_SPEED:
                self.reset_speed()

    def record_work(self, now: float) -> None:
        """The engine's model has advanced, so the prompts without a token are being read or are queued."""
        oldest = self._find_oldest_prompt()
        interval_s = now - max(self._worked_at, oldest.started_at) if oldest else 0.0
        self._work_deadline = max(self._work_deadline, now + get_evidence_timeout_s(interval_s))
        self._worked_at = self._silent_since = now
        if oldest and self.speed < HUNG_SPEED:
            self.reset_speed()

    def record_prefill_step(self, key: Hashable, read_token_count: int, now: float) -> None:
        self._batch_timer.record_step(self._progresses[key], read_token_count, now)

    def is_silent(self, key: Hashable) -> bool:
        return key in self._progresses and self._progresses[key].state is State.WITHHELD

    def get_token_count(self, key: Hashable) -> int:
        return self._progresses[key].token_count if key in self._progresses else 0

    def may_be_silent(self, key: Hashable) -> bool:
        return self._progresses[key].may_be_silent

    def are_replies_overdue(self, now: float) -> bool:
        """Return whether an engine at HUNG_SPEED would have finished any one of its silent answers by now."""
        silent = [each for each in self._progresses.values() if each.state is State.WITHHELD]
        # The engine reads their prompts one after another, and decodes them together.
        prefill_s = sum(each.cold_prefill_s for each in silent) / DURATION_TOLERANCE
        share = min(1.0, self._replica.rated_streams / max(1, len(silent)))
        return all(
            (now - max(each.started_at, self._replied_at, self._token_at)) * HUNG_SPEED
            > prefill_s + each.token_limit / (self._replica.tokens_per_s * share)
            for each in silent
        )

    def expect_silence(self, key: Hashable, token_limit: float = math.inf) -> None:
        """The engine will send nothing before its whole reply."""
        progress = self._progresses[key]
        progress.token_limit = token_limit
        progress.state, progress.may_be_silent = State.WITHHELD, True
        self._prefill.expect_silence(key)

    def record_reply(self, key: Hashable) -> None:
        """Call before record_end() if the engine has ended the generation. Any other end is a cancel."""
        if (progress := self._progresses.get(key)) and not progress.token_count:
            progress.state = State.ANSWERED

    def record_end(self, key: Hashable, now: float) -> None:
        if (progress := self._progresses.pop(key, None)) is None:
            return
        self._ended.append((progress, now))
        if progress.state is State.ANSWERED:
            self._replied_at = now
        if progress.token_count or progress.state is State.ANSWERED or progress.started_at == now:
            self._batch_timer.remove_prompt(progress)
        else:
            progress.predicted_at = max(progress.predicted_at, self._work_deadline)
            self._cancelled_prompts[progress] = now

    def reset_speed(self) -> None:
        self.speed = 1.0
        self._samples.clear()

    def update_speed(self, stream_count: int, now: float) -> None:
        """Take one sample. The speed keeps its value while there is nothing to measure."""
        token_count, stream_s, waiting = self._collect_tokens(now)
        self.token_count += token_count
        self._remove_finished_prompts(token_count, now)
        is_prefilling = self._is_in_long_prefill([*self._cancelled_prompts, *waiting], token_count, now)
        if token_count:
            self._token_at = now
        if token_count or is_prefilling or (not self.is_measuring and self.speed >= HUNG_SPEED):
            self._silent_since = now
        measured = [progress for progress in waiting if progress.state is not State.WITHHELD]
        self._expire_comments(measured, now)
        is_extended = self._silent_since < now and any(progress.is_extended(now) for progress in measured)
        if is_prefilling or is_extended:
            self._measurement_paused_at = now
        if not token_count:
            # While others get tokens, a late prompt is queued in a working engine.
            stream_s = sum(self._get_overdue_s(progress, now) for progress in measured)
        share = min(1.0, self._replica.rated_streams / max(1, stream_count))
        expected_count = stream_s * share * self._replica.tokens_per_s
        # A paused sample is a lower bound of the speed, so it may raise a low reading.
        if self._measurement_paused_at < self._sampled_at or (
            self.speed < 1 and token_count > self.speed * expected_count
        ):
            self._add_sample(token_count, expected_count)
        self._sampled_at = now
        self.needs_work_report = not token_count and any(
            progress.may_be_silent or not progress.token_count for progress in waiting
        )
        self.needs_probe = self._is_inconclusive(measured, is_extended, now)

    def list_stalls(
        self, min_duration_s: float, max_silence_s: float, now: float
    ) -> list[tuple[Hashable, float]]:
        """Return the generations that a working engine leaves without tokens, and for how long it has.

        One that has a reason to be silent is listed only after max_silence_s. A prompt that is late because
        of a prefill of over min_duration_s is listed with 0: it should move, but never fail.
        """
        stalls = []
        is_blocked = (
            self._measurement_paused_at == self._sampled_at and self._prefill.get_wait_s(now) > min_duration_s
        )
        for key, progress in self._progresses.items():
            duration_s = now - max(progress.deadline, self._measurement_paused_at)
            has_long_prompt = progress.cold_prefill_s > SPEED_WINDOW_S and not progress.token_count
            is_lost = progress.state is State.WITHHELD and not (progress.may_be_silent or has_long_prompt)
            if now - progress.predicted_at >= max_silence_s:
                stalls.append((key, now - progress.predicted_at))
            elif progress.state is State.QUEUED and is_blocked:
                stalls.append((key, 0.0))
            elif is_lost and duration_s >= min_duration_s:
                # A working engine may still be reading the prompt, and its first sign of work may come late.
                stalls.append((key, duration_s if progress.token_count else 0.0))
        return stalls

    def _find_oldest_prompt(self) -> Progress | None:
        return next((each for each in self._progresses.values() if each.state in PROMPT_STATES), None)

    def _collect_tokens(self, now: float) -> tuple[int, float, list[Progress]]:
        """Return the new tokens, the stream-seconds that should have had some, and who had none."""
        token_count, stream_s, largest_count, waiting = 0, 0.0, 0, []
        ended, self._ended = self._ended, []
        for progress, end_at in [(each, now) for each in self._progresses.values()] + ended:
            count = progress.token_count - progress.sampled_token_count
            if count or progress.state is State.DECODING:
                # In the sample of its first token, evidence_at is the time of that token.
                is_first = count and not progress.sampled_token_count
                stream_s += end_at - max(self._sampled_at, progress.evidence_at if is_first else -math.inf)
            if count:
                token_count += count
                largest_count = max(largest_count, count)
                progress.sampled_token_count = progress.token_count
                progress.record_tokens(self._replica.tokens_per_s, now)
            elif end_at == now:
                waiting.append(progress)
        oldest = self._find_oldest_prompt()
        if oldest is None:
            # The interval between the reports on one prompt says nothing about the next prompt.
            self._work_deadline = self._worked_at + get_evidence_timeout_s(0.0)
        for progress in waiting:
            progress.record_silence(largest_count, progress is oldest and now <= self._work_deadline, now)
        return token_count, stream_s, waiting

    def _remove_finished_prompts(self, token_count: int, now: float) -> None:
        """A token shows that the engine has finished the step in which it read a cancelled prompt."""
        for prompt, cancelled_at in list(self._cancelled_prompts.items()):
            if now > prompt.predicted_at or (token_count and now > cancelled_at + MAX_CANCEL_DELAY_S):
                del self._cancelled_prompts[prompt]
                self._batch_timer.remove_prompt(prompt)

    def _is_in_long_prefill(self, waiting: list[Progress], token_count: int, now: float) -> bool:
        prompts = [progress for progress in waiting if not progress.token_count]
        if prompts and self.has_work_reports and not token_count:
            step_started_at = max(self._worked_at, self._token_at, prompts[0].started_at)
            if now - step_started_at > max(map(self._batch_timer.get_max_step_s, prompts)):
                return False
        # A prompt that was predicted to be cached may not be, so it explains silence, but not slowness.
        return any(
            now <= max(prompt.predicted_at, self._work_deadline)
            and prompt.cold_prefill_s > SPEED_WINDOW_S
            and (prompt.queue_s > SPEED_WINDOW_S or not token_count)
            for prompt in prompts
        )

    def _has_silence_timed_out(self) -> bool:
        return self._sampled_at - self._silent_since >= self._max_silence_s

    def _expire_comments(self, measured: list[Progress], now: float) -> None:
        is_strict = self.has_work_reports or any(progress.state is State.DECODING for progress in measured)
        decode_silence_s = MAX_DECODE_SILENCE_S + self._replica.first_token_s
        self._max_silence_s = decode_silence_s if is_strict else MAX_PREFILL_SILENCE_S
        if now - self._silent_since >= self._max_silence_s:
            for progress in measured:
                progress.revoke_comments()

    def _get_overdue_s(self, progress: Progress, now: float) -> float:
        """Return the part of this sample after its deadline. If it may be silent, a probe decides instead."""
        work_deadline = self._work_deadline if progress.state in PROMPT_STATES else -math.inf
        deadline = math.inf if progress.may_be_silent else max(progress.deadline, work_deadline)
        return max(0.0, now - max(self._sampled_at, deadline))

    def _is_inconclusive(self, measured: list[Progress], is_extended: bool, now: float) -> bool:
        """Return whether tokens are late, or only comments or a parser explain the engine's silence."""
        recent = list(self._samples)[-2:]
        silence_s = now - self._silent_since
        may_withhold = any(progress.may_be_silent and now > progress.deadline for progress in measured)
        return (
            (len(recent) == 2 and all(expected and not count for count, expected in recent))
            or (may_withhold and silence_s > 1.5 * SAMPLE_INTERVAL_S)
            or (is_extended and silence_s > SPEED_WINDOW_S + self._replica.first_token_s)
        )

    def _add_sample(self, token_count: int, expected_count: float) -> None:
        samples = self._samples
        samples.append((token_count, expected_count))
        expected_count = sum(expected for _, expected in samples)
        while len(samples) > SPEED_SAMPLE_COUNT and (
            expected_count - samples[0][1] >= MIN_EXPECTED_TOKENS or not samples[0][1]
        ):
            expected_count -= samples.popleft()[1]
        if expected_count >= MIN_EXPECTED_TOKENS:
            self.speed = sum(count for count, _ in samples) / expected_count
        if not self.is_measuring:
            samples.clear()
