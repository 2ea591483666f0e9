"""Judges replicas by token progress. Times are sums of ticks, so a paused worker blames no replica."""

import math
from collections.abc import Collection

from spotmesh.protocol.bounds import MAX_SLOWDOWN_S
from spotmesh.protocol.control import HUNG_SPEED
from spotmesh.router.replicas.load import ReplicaLoad

SILENCE_TIMEOUT_S = 0.65
"""Two missed heartbeats."""
SILENCE_EVACUATION_S = 1.1
MAX_HEARTBEAT_GAP_S = 0.3
"""Of an idle agent, as ticks measure it. Only silence beyond this counts as a stall."""
RECURRING_SILENCE_S = 0.5
"""An agent that has recently recovered from this much silence is expected to recover from the next one."""
SILENCE_MEMORY_S = 20.0
LASTING_STALL_S = 2 * MAX_SLOWDOWN_S
EVACUATION_DELAY_S = 0.6
"""Streams move once their replica has delayed them this much. A shorter pause is not worth a prefill."""
MAX_EJECTED_SHARE = 1 / 3
"""For failing replicas, since requests may be the cause. Stalled ones are always ejected."""
MAX_CONSECUTIVE_FAILURES = 3
FAILURE_PENALTY_S = 2.0


class LinkHealth:
    def __init__(self, load: ReplicaLoad) -> None:
        self.is_ejected = False
        self.silent_s = 0.0
        self.recovered_silence_s = 0.0
        """The longest silence that has ended. It decays with the time constant SILENCE_MEMORY_S."""
        self._previous_silent_s = 0.0
        self.idle_s = math.inf
        """Since the last output for any stream."""
        self.stalled_s = 0.0
        self.accumulated_delay_s = 0.0
        self.slow_s = 0.0
        """The time during which that delay has accumulated."""
        self.outage_index: int | None = None
        """Numbers the current stall or loss among those that the worker has seen."""
        self.failure_count = 0
        self.penalty_s = 0.0
        self._load = load

    @property
    def requires_evacuation(self) -> bool:
        return self.accumulated_delay_s > EVACUATION_DELAY_S or self.silent_s > SILENCE_EVACUATION_S

    @property
    def is_recovery_expected(self) -> bool:
        """The agent is silent, but has been before, as on a host that is short of CPU time."""
        return (
            self.silent_s > SILENCE_TIMEOUT_S
            and self.recovered_silence_s > RECURRING_SILENCE_S
            and self.stalled_s <= LASTING_STALL_S
        )

    def record_success(self) -> None:
        self.failure_count = 0

    def record_failure(self) -> None:
        """Count an engine failure. After its penalty, a replica is tried again until the next failure."""
        self.failure_count += 1
        if self.failure_count >= MAX_CONSECUTIVE_FAILURES:
            self.penalty_s = FAILURE_PENALTY_S

    def advance(self, interval_s: float) -> None:
        self._advance_silence(interval_s)
        self.idle_s += interval_s
        if self.penalty_s > 0:
            self.penalty_s -= interval_s
        self.is_ejected = self.silent_s > SILENCE_TIMEOUT_S or self._load.speed < HUNG_SPEED
        self.stalled_s = self.stalled_s + interval_s if self.is_ejected else 0.0
        if not self.is_ejected:
            self.outage_index = None
        delay_share = 1.0 if self.is_ejected else 1 - self._load.relative_speed
        self.accumulated_delay_s = self.accumulated_delay_s + interval_s * delay_share if delay_share else 0.0
        self.slow_s = self.slow_s + interval_s if delay_share else 0.0

    def _advance_silence(self, interval_s: float) -> None:
        """A frame resets silent_s. Detecting that here keeps the bookkeeping off the token path."""
        if self.silent_s < self._previous_silent_s:
            ended_s = min(self._previous_silent_s, LASTING_STALL_S)
            self.recovered_silence_s = max(self.recovered_silence_s, ended_s)
        if self.silent_s <= SILENCE_TIMEOUT_S:
            self.recovered_silence_s -= self.recovered_silence_s * interval_s / SILENCE_MEMORY_S
        self._previous_silent_s = self.silent_s = self.silent_s + interval_s
        # The rounding error of a sum of ticks must not break a tie between the costs of healthy replicas.
        silence_s = round(max(self.recovered_silence_s, self.silent_s), 6)
        self._load.recent_silence_s = max(silence_s, MAX_HEARTBEAT_GAP_S)


def update_ejections(links: Collection[LinkHealth], interval_s: float) -> None:
    for link in links:
        link.advance(interval_s)
    failing = sorted([link for link in links if link.penalty_s > 0], key=lambda link: -link.failure_count)
    for link in failing[: min(len(links) - 1, max(1, int(len(links) * MAX_EJECTED_SHARE)))]:
        link.is_ejected = True
