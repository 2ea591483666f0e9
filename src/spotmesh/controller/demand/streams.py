"""The streams that requests use, or would use if none were refused. No I/O.

There are three estimates. Each is wrong in a different case, so their median is used.

- The open streams, plus the refused requests times the mean duration. Too high while streams wait for
  something other than a replica.
- All requests times the mean duration of the last minutes, by Little's law. Wrong for that long after the mix
  of long and short requests has changed.
- The first estimate's median over the last minute. Late after any change.

Replicas that are slow or above their rated streams lengthen streams in proportion, so open streams are scaled
to their duration at rated speed.
"""

import itertools
import math
import statistics
from collections import deque
from typing import NamedTuple

STEADY_RATE_FACTOR = 2.0
STEADY_DURATION_COUNT = 3.5
"""Little's law holds once the admitted rate has stayed within that factor for this many mean durations.
Earlier samples are too low, and the forecast would extrapolate their rise as growth in demand."""
MIN_DURATION_SAMPLES = 10
DURATION_HISTORY_LENGTH = 180
USAGE_HISTORY_LENGTH = 60
"""Both in samples, which are about a second apart."""
INITIAL_STREAM_DURATION_S = 10.0
"""Assumed until a request has been admitted, unless a duration is inherited."""


class TrafficSample(NamedTuple):
    """The rates are means over the last few seconds."""

    open_stream_count: float
    admitted_per_s: float
    first_attempts_per_s: float


class StreamDemandModel:
    def __init__(self) -> None:
        self.inherited_duration_s: float | None = None
        """What an earlier leader measured. During an outage, this process can measure nothing."""
        self._admitted_rates: deque[float] = deque(maxlen=DURATION_HISTORY_LENGTH)
        self._durations_s: deque[float] = deque(maxlen=DURATION_HISTORY_LENGTH)
        self._measured_samples: deque[TrafficSample] = deque(maxlen=DURATION_HISTORY_LENGTH)
        """Those from which _durations_s were measured."""
        self._usages: deque[float] = deque(maxlen=USAGE_HISTORY_LENGTH)
        self._latest_duration_s = INITIAL_STREAM_DURATION_S
        self._slowdown = 1.0

    @property
    def is_steady(self) -> bool:
        """Until then, streams are still filling the fleet, and every estimate is too low."""
        return len(self._durations_s) >= MIN_DURATION_SAMPLES

    def add_sample(self, sample: TrafficSample, slowdown: float) -> None:
        """`slowdown` is how many times longer streams last than at rated speed."""
        self._slowdown = slowdown
        self._admitted_rates.appendleft(sample.admitted_per_s)
        if sample.admitted_per_s > 0:
            duration_s = sample.open_stream_count / sample.admitted_per_s / self._slowdown
            self._latest_duration_s = duration_s
            steady_count = min(math.ceil(STEADY_DURATION_COUNT * duration_s), DURATION_HISTORY_LENGTH)
            rates = list(itertools.islice(self._admitted_rates, steady_count))
            if len(rates) == steady_count and all(
                1 / STEADY_RATE_FACTOR <= rate / sample.admitted_per_s <= STEADY_RATE_FACTOR for rate in rates
            ):
                self._durations_s.append(duration_s)
                self._measured_samples.append(sample)
        else:
            self._latest_duration_s = self.get_median_duration_s()
        self._usages.append(self._compute_usage(sample))

    def estimate_stream_count(self, sample: TrafficSample) -> float:
        by_rate = sample.first_attempts_per_s * self._estimate_duration_s(sample)
        return statistics.median([self._compute_usage(sample), by_rate, statistics.median(self._usages)])

    def predict_open_streams(self, admitted_per_s: float) -> float:
        """Return the streams that this rate keeps open if they last as long as they did recently."""
        return admitted_per_s * self.get_median_duration_s() * self._slowdown

    def get_median_duration_s(self) -> float:
        if self.inherited_duration_s and not self.is_steady:
            return self.inherited_duration_s
        return statistics.median(self._durations_s or [self._latest_duration_s])

    def _estimate_duration_s(self, sample: TrafficSample) -> float:
        """The median describes only as much traffic as it was measured with. More has the latest duration.

        Both rates must have grown, because the admitted one also does when a shortage ends.
        """
        median_s = self.get_median_duration_s()
        if not (self._measured_samples and sample.admitted_per_s and sample.first_attempts_per_s):
            return median_s
        measured_share = STEADY_RATE_FACTOR * max(
            statistics.median(item.admitted_per_s for item in self._measured_samples) / sample.admitted_per_s,
            statistics.median(item.first_attempts_per_s for item in self._measured_samples)
            / sample.first_attempts_per_s,
        )
        return median_s + max(1 - measured_share, 0.0) * (self._latest_duration_s - median_s)

    def _compute_usage(self, sample: TrafficSample) -> float:
        # The latest duration follows a change in the mix, but is too long while the admitted rate falls.
        duration_s = min(self._latest_duration_s, self._estimate_duration_s(sample))
        unserved_per_s = sample.first_attempts_per_s - sample.admitted_per_s
        return max(sample.open_stream_count / self._slowdown + unserved_per_s * duration_s, 0.0)
