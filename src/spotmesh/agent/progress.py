"""Measures an engine by its tokens, because health checks slow down under load and pass during a hang.

The speed is the tokens generated over the tokens that the rated figures predict. Time in which the engine has
a reason to generate less does not count: a long prefill, which may block or slow the other streams, or signs
of work such as SSE comments. Short prefills are part of the rated figures.
"""

import math
from collections import deque
from collections.abc import Hashable
from dataclasses import dataclass

from spotmesh.agent.admission.prefill_queue import PrefillQueue
from spotmesh.config.service import ReplicaConfig
from spotmesh.protocol.control import HUNG_SPEED

SAMPLE_INTERVAL_S = 0.125
SPEED_SAMPLE_COUNT = 3
SPEED_WINDOW_S = SPEED_SAMPLE_COUNT * SAMPLE_INTERVAL_S
MIN_EXPECTED_TOKENS = 6.0
"""Fewer expected tokens than this say more about the phase of the engine's steps than about its speed."""
DURATION_TOLERANCE = 2.0
"""A prefill, or the interval between two signs of work, may take this many times as long as predicted."""
MIN_ACTIVITY_INTERVAL_S = 0.6
MAX_DECODE_SILENCE_S = 1.5
MAX_PREFILL_SILENCE_S = 60.0
"""A server's HTTP layer may send comments while its model hangs. So they explain only this long without a
token for anyone, probes included: the first during an answer, and the second otherwise."""


@dataclass(slots=True, eq=False)
class Progress:
    """One generation. Its owner adds to token_count, and may set may_be_silent."""

    due_at: float
    """By this time, a working engine has sent the first token or another sign of work."""
    active_at: float
    silent_since: float
    """The last token, or the time by which the first was due. Signs of work do not advance it."""
    prompt_token_count: int
    has_long_prompt: bool
    is_predicted_long: bool
    """The prompt is long even without the part that is probably cached."""
    worked_at: float
    """When the engine last reported work while this prompt waited."""
    grace_deadline: float = -math.inf
    """Until then, that report explains why the prompt has no token."""
    token_count: int = 0
    event_token_count: int = 0
    """Of its last event. The next may take as long to fill."""
    may_be_silent: bool = False
    """The engine may keep the answer to itself for any time, as some do with a tool call."""
    is_silent: bool = False
    """It is doing so, or has lost the request. The engine's speed is measured without this generation."""
    has_activity: bool = False
    first_token_at: float | None = None
    sampled_token_count: int = 0
    read_token_count: int = 0
    """Of the prompt, if the engine reports that."""
    step_token_count: int = 0
    stepped_at: float = math.inf
    max_step_s: float = math.inf
    """How long a step of the engine may take, once this prompt has shown the size of its batches."""
    missed_token_count: int = 0
    """How far the fastest generation has advanced since this one's last token."""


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
        self._worked_at = self._token_at = -math.inf
        self._longest_context_step = 1, math.inf
        """read_token_count and max_step_s of the full batch with the longest context."""
        self._replica = replica
        self._prefill = prefill
        self._progresses: dict[Hashable, Progress] = {}
        self._ended: list[tuple[Progress, float]] = []
        self._sampled_at = now
        self._measurement_paused_at = now
        """When the engine last had a reason to generate less."""
        self._generated_at = now
        """When the engine last had a token, a long prefill or nothing to do."""
        self._accepts_activity = True
        self._is_probe_required = False
        self._samples: deque[tuple[int, float]] = deque()

    @property
    def is_measuring(self) -> bool:
        return any(not progress.is_silent for progress in self._progresses.values())

    @property
    def needs_probe(self) -> bool:
        """Tokens were expected in the last two samples, and there were none or only signs of work."""
        recent = list(self._samples)[-2:]
        has_missed = len(recent) == 2 and all(expected and not count for count, expected in recent)
        return has_missed or self._is_probe_required

    def record_start(self, key: Hashable, prompt_token_count: int, now: float) -> Progress:
        """Call after the prompt has joined the prefill queue. prompt_token_count includes cached tokens."""
        tokens_per_s = min(self._prefill.tokens_per_s, self.probed_prefill_tokens_per_s)
        cold_s = DURATION_TOLERANCE * prompt_token_count / tokens_per_s
        wait_s = self._prefill.get_wait_s(now) * self._prefill.tokens_per_s / tokens_per_s
        if not self._accepts_activity:
            # The estimate grows for as long as a prompt is overdue, so a probe would never be due.
            wait_s = 0.0
        due_at = now + wait_s + cold_s + DURATION_TOLERANCE * self._replica.first_token_s
        progress = self._progresses[key] = Progress(
            due_at=due_at,
            silent_since=due_at,
            active_at=now,
            worked_at=now,
            grace_deadline=self._worked_at + DURATION_TOLERANCE * MIN_ACTIVITY_INTERVAL_S,
            prompt_token_count=prompt_token_count,
            has_long_prompt=cold_s > SPEED_WINDOW_S,
            is_predicted_long=min(cold_s, wait_s) > SPEED_WINDOW_S,
        )
        return progress

    def record_first_token(self, key: Hashable, now: float) -> None:
        progress = self._progresses[key]
        if progress.first_token_at is None:
            progress.first_token_at = now
            if not progress.has_activity:
                self._prefill.remove_overtaken_prompts(progress.active_at, now)

    def record_activity(self, key: Hashable, now: float) -> None:
        """The engine sent something other than a token."""
        progress = self._progresses[key]
        interval_s = max(now - progress.active_at, MIN_ACTIVITY_INTERVAL_S)
        progress.due_at = max(progress.due_at, now + DURATION_TOLERANCE * interval_s)
        progress.active_at, progress.has_activity = now, True
        if self.speed < HUNG_SPEED and self._accepts_activity:
            self.reset_speed()

    def record_work(self, now: float) -> None:
        """The engine's model has advanced, so the prompts without a token are being read or are queued."""
        self._worked_at = self._generated_at = now
        prompts = [
            each for each in self._progresses.values() if each.first_token_at is None and not each.is_silent
        ]
        for progress in prompts:
            interval_s = max(now - progress.worked_at, MIN_ACTIVITY_INTERVAL_S)
            progress.grace_deadline = max(progress.grace_deadline, now + DURATION_TOLERANCE * interval_s)
            progress.worked_at = now
        if prompts:
            # The others are queued behind this one, and may still move.
            prompts[0].due_at = max(prompts[0].due_at, prompts[0].grace_deadline)
            if self.speed < HUNG_SPEED:
                self.reset_speed()

    def record_prefill_step(self, key: Hashable, read_token_count: int, now: float) -> None:
        """Two equal steps of one prompt are full batches, so no later step takes much longer."""
        progress = self._progresses[key]
        token_count = read_token_count - progress.read_token_count
        if token_count > 0 and progress.stepped_at < now:
            step_s = DURATION_TOLERANCE * max(now - progress.stepped_at, MIN_ACTIVITY_INTERVAL_S)
            if progress.max_step_s < math.inf:
                progress.max_step_s = max(progress.max_step_s, step_s)
            elif token_count == progress.step_token_count:
                progress.max_step_s = step_s
            if token_count == progress.step_token_count:
                self._longest_context_step = max(
                    self._longest_context_step, (read_token_count, progress.max_step_s)
                )
            progress.step_token_count = token_count
        progress.read_token_count, progress.stepped_at = read_token_count, now

    def is_silent(self, key: Hashable) -> bool:
        return key in self._progresses and self._progresses[key].is_silent

    def get_token_count(self, key: Hashable) -> int:
        return self._progresses[key].token_count if key in self._progresses else 0

    def may_be_silent(self, key: Hashable) -> bool:
        return self._progresses[key].may_be_silent

    def expect_silence(self, key: Hashable) -> None:
        """The engine will send nothing before its whole reply."""
        progress = self._progresses[key]
        progress.is_silent = progress.may_be_silent = True
        self._prefill.expect_silence(key)

    def record_end(self, key: Hashable, now: float) -> None:
        if progress := self._progresses.pop(key, None):
            self._ended.append((progress, now))

    def reset_speed(self) -> None:
        self.speed = 1.0
        self._samples.clear()

    def update_speed(self, stream_count: int, now: float) -> None:
        """Take one sample. The speed keeps its value while there is nothing to measure."""
        token_count, stream_s, waiting = self._collect_tokens(now)
        self.token_count += token_count
        self.needs_work_report = not token_count and any(
            each.first_token_at is None or each.may_be_silent for each in waiting
        )
        if token_count:
            self._token_at = now
        is_prefilling = not self._is_step_overdue(waiting, now) and any(
            _is_long_prefill(progress, token_count, now) for progress in waiting
        )
        if token_count or is_prefilling or (not self.is_measuring and self.speed >= HUNG_SPEED):
            self._generated_at = now
        if self._has_recent_activity(waiting, now) or is_prefilling:
            self._measurement_paused_at = now
        if not token_count:
            # While others get tokens, a late prompt is queued in a working engine.
            stream_s = self._sum_silence_s(waiting, now)
        share = min(1.0, self._replica.rated_streams / max(1, stream_count))
        expected_count = stream_s * share * self._replica.tokens_per_s
        # A sample with an excuse is still a lower bound. Without it, one low reading could last indefinitely.
        if self._measurement_paused_at < self._sampled_at or (
            self.speed < 1 and token_count > self.speed * expected_count
        ):
            self._add_sample(token_count, expected_count)
        self._sampled_at = now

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
            is_queued = now > progress.due_at and progress.first_token_at is None and not progress.is_silent
            if is_blocked and is_queued:
                stalls.append((key, 0.0))
            duration_s = now - max(progress.active_at, progress.due_at, self._measurement_paused_at)
            has_reason = progress.may_be_silent or (
                progress.has_long_prompt and progress.first_token_at is None
            )
            if now - progress.silent_since >= max_silence_s:
                stalls.append((key, now - progress.silent_since))
            elif progress.is_silent and duration_s >= min_duration_s and not has_reason:
                # A working engine may still be reading the prompt, and its first sign of work may come late.
                stalls.append((key, 0.0 if progress.first_token_at is None else duration_s))
        return stalls

    def _is_step_overdue(self, waiting: list[Progress], now: float) -> bool:
        """The engine reports work between two batches. Their time grows at most linearly with the context."""
        prompts = [each for each in waiting if each.first_token_at is None]
        if not (prompts and self.has_work_reports):
            return False
        context_token_count, deepest_step_s = self._longest_context_step
        max_step_s = max(
            min(each.max_step_s, deepest_step_s * max(1.0, each.prompt_token_count / context_token_count))
            for each in prompts
        )
        started_at = max(self._worked_at, self._token_at, min(each.worked_at for each in prompts))
        return now - started_at > max_step_s

    def _has_recent_activity(self, waiting: list[Progress], now: float) -> bool:
        measured = [progress for progress in waiting if not progress.is_silent]
        is_decoding = any(progress.first_token_at is not None for progress in measured)
        silence_s = now - self._generated_at
        max_silence_s = (
            MAX_DECODE_SILENCE_S + self._replica.first_token_s
            if is_decoding or self.has_work_reports
            else MAX_PREFILL_SILENCE_S
        )
        self._accepts_activity = silence_s < max_silence_s
        has_activity = any(progress.has_activity and now <= progress.due_at for progress in measured)
        is_withholding = any(progress.may_be_silent and now > progress.due_at for progress in measured)
        self._is_probe_required = (is_withholding and silence_s > 1.5 * SAMPLE_INTERVAL_S) or (
            has_activity and silence_s > SPEED_WINDOW_S + self._replica.first_token_s
        )
        return has_activity and self._accepts_activity and silence_s > 0

    def _collect_tokens(self, now: float) -> tuple[int, float, list[Progress]]:
        """Return the new tokens, the stream-seconds that should have had some, and who had none."""
        token_count, stream_s, largest_count, waiting = 0, 0.0, 0, []
        ended, self._ended = self._ended, []
        for progress, end_at in [(each, now) for each in self._progresses.values()] + ended:
            if count := progress.token_count - progress.sampled_token_count:
                token_count += count
                largest_count = max(largest_count, count)
                progress.sampled_token_count, progress.missed_token_count = progress.token_count, 0
                progress.active_at = progress.due_at = progress.silent_since = now
                progress.is_silent = progress.has_activity = False
            elif end_at == now:
                waiting.append(progress)
            if progress.first_token_at is not None and not progress.is_silent:
                stream_s += end_at - max(self._sampled_at, progress.first_token_at)
        for progress in waiting:
            if now > progress.silent_since:
                progress.missed_token_count += largest_count
                progress.is_silent |= progress.missed_token_count > 2 * MIN_EXPECTED_TOKENS
        return token_count, stream_s, waiting

    def _sum_silence_s(self, waiting: list[Progress], now: float) -> float:
        """Where only generations that may be silent are, a probe decides."""
        return sum(
            max(0.0, now - max(self._sampled_at, self._get_token_due_time(progress)))
            for progress in waiting
            if not (progress.is_silent or progress.may_be_silent)
        )

    def _get_token_due_time(self, progress: Progress) -> float:
        if progress.first_token_at is None:
            return max(progress.due_at, progress.grace_deadline)
        event_s = (progress.event_token_count - 1) / self._replica.tokens_per_s
        return progress.silent_since + event_s if event_s > SAMPLE_INTERVAL_S else progress.first_token_at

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


def _is_long_prefill(progress: Progress, engine_token_count: int, now: float) -> bool:
    """A prompt that was predicted to be cached may not be, so it explains silence, but not slowness."""
    if now > max(progress.silent_since, progress.grace_deadline) or progress.first_token_at is not None:
        return False
    return progress.is_predicted_long if engine_token_count else progress.has_long_prompt
