"""Measures an engine by its tokens, because health probes slow down under load and pass during a hang."""

from collections import deque
from collections.abc import Hashable

from spotmesh.config.service import ReplicaConfig

SPEED_SAMPLE_COUNT = 3
MIN_EXPECTED_TOKENS = 6.0
"""Fewer expected tokens than this say more about the phase of the engine's steps than about its speed."""


class ProgressMeter:
    """Tracks the prefill queue and the token rate. Only generations that emit every token are metered."""

    def __init__(self, replica: ReplicaConfig, now: float) -> None:
        self.speed = 1.0
        self.token_count = 0
        self._replica = replica
        self._prefill_ends_at = now
        self._prefilling: dict[Hashable, tuple[int, float]] = {}
        """Prompt tokens and expected time of the first token, in order of arrival."""
        self._prefilling_token_count = 0
        self._decoding: set[Hashable] = set()
        self._decoding_s = 0.0
        """Stream-seconds since the last sample, less the current generations times the sample interval."""
        self._sampled_at = now
        self._sampled_token_count = 0
        self._samples: deque[tuple[int, float]] = deque()

    @property
    def is_measuring(self) -> bool:
        return bool(self._prefilling or self._decoding)

    def get_prefill_wait_s(self, now: float) -> float:
        """Return the wait that the rated figures predict, or the observed backlog if that is longer."""
        wait_s = max(0.0, self._prefill_ends_at - now)
        if not self._prefilling:
            return wait_s
        # The oldest prompt may be almost done, and so may those that only await their first token.
        oldest_token_count, _ = next(iter(self._prefilling.values()))
        backlog_s = (self._prefilling_token_count - oldest_token_count) / self._replica.prefill_tokens_per_s
        return max(wait_s, backlog_s - self._replica.first_token_s)

    def record_start(self, key: Hashable, prompt_token_count: int, is_metered: bool, now: float) -> None:
        prefill_s = prompt_token_count / self._replica.prefill_tokens_per_s
        self._prefill_ends_at = max(now, self._prefill_ends_at) + prefill_s
        if is_metered:
            self._prefilling[key] = (prompt_token_count, self._prefill_ends_at + self._replica.first_token_s)
            self._prefilling_token_count += prompt_token_count

    def record_first_token(self, key: Hashable, now: float) -> None:
        if self._remove_prefilling(key):
            self._decoding.add(key)
            self._decoding_s -= now - self._sampled_at

    def record_end(self, key: Hashable, now: float) -> None:
        self._remove_prefilling(key)
        if key in self._decoding:
            self._decoding.remove(key)
            self._decoding_s += now - self._sampled_at

    def update_speed(self, stream_count: int, now: float) -> None:
        """Take one sample. The speed keeps its value while there is nothing to measure."""
        interval_s = now - self._sampled_at
        stream_s = self._decoding_s + len(self._decoding) * interval_s
        for _, expected_at in self._prefilling.values():
            overdue_s = now - expected_at - self._replica.first_token_s
            if overdue_s <= 0:
                break
            stream_s += min(overdue_s, interval_s)
        share = min(1.0, self._replica.rated_streams / max(1, stream_count))
        self._samples.append(
            (self.token_count - self._sampled_token_count, stream_s * share * self._replica.tokens_per_s)
        )
        self._decoding_s, self._sampled_at, self._sampled_token_count = 0.0, now, self.token_count

        expected_count = sum(expected for _, expected in self._samples)
        while len(self._samples) > SPEED_SAMPLE_COUNT and (
            expected_count - self._samples[0][1] >= MIN_EXPECTED_TOKENS or not self._samples[0][1]
        ):
            expected_count -= self._samples.popleft()[1]
        if expected_count >= MIN_EXPECTED_TOKENS:
            self.speed = sum(count for count, _ in self._samples) / expected_count
        if not self.is_measuring:
            self._samples.clear()

    def _remove_prefilling(self, key: Hashable) -> bool:
        entry = self._prefilling.pop(key, None)
        if entry is not None:
            self._prefilling_token_count -= entry[0]
        return entry is not None
