"""Learns from hits and misses up to which age an engine keeps a prefix. No I/O.

Either kind of evidence can mislead. A hit may be younger than its age: a prefix that is shorter than a block,
or one that a queued or cancelled request restored. A miss may come from a changed template or a cache reset.
A wrongly predicted hit delays every prompt behind it, so one miss counts at once, and only several hits
refute it.
"""

import bisect
import math

RETENTION_MARGIN = 0.9
"""Of the age of a miss, or of a single hit."""
REFUTING_HIT_COUNT = 4
MAX_MISS_COUNT = 32


class RetentionEstimate:
    def __init__(self) -> None:
        self.max_age = -math.inf
        """No cache is assumed until the engine has shown one."""
        self._has_missed = False
        self._hit_ages: list[float] = []
        """Sorted: the oldest hits that no later miss has contradicted."""
        self._miss_ages: list[float] = []
        """Sorted: the youngest misses that later hits have not refuted."""

    def is_certain_miss(self, age: float) -> bool:
        miss_age = self._get_miss_age()
        return age >= miss_age > max(self._hit_ages, default=-math.inf)

    def record_hit(self, age: float, byte_count: int) -> None:
        """byte_count is the prompt's size. Conversations that take turns grow by about that per round."""
        if not self._has_missed:
            self.max_age = max(self.max_age, age + byte_count)
            return
        bisect.insort(self._hit_ages, age)
        del self._hit_ages[:-REFUTING_HIT_COUNT]
        if len(self._hit_ages) == REFUTING_HIT_COUNT:
            confirmed_age = self._hit_ages[0]
            del self._miss_ages[: bisect.bisect_right(self._miss_ages, confirmed_age)]
            max_age = min(confirmed_age + byte_count, RETENTION_MARGIN * self._get_miss_age())
            self.max_age = max(self.max_age, max_age)
        if self._miss_ages:
            self.max_age = max(self.max_age, min(RETENTION_MARGIN * age, self._miss_ages[0]))

    def record_miss(self, age: float) -> None:
        if not self._has_missed:
            self._has_missed, self.max_age = True, RETENTION_MARGIN * self.max_age
        del self._hit_ages[bisect.bisect_left(self._hit_ages, age) :]
        bisect.insort(self._miss_ages, age)
        del self._miss_ages[MAX_MISS_COUNT:]
        self.max_age = min(self.max_age, RETENTION_MARGIN * age - 1)

    def _get_miss_age(self) -> float:
        return self._miss_ages[0] if self._miss_ages else math.inf
