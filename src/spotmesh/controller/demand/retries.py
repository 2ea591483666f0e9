"""Tells first attempts from retries, across routers. No I/O.

A retry may go to another router, so only a controller can recognize it. A request with an ID is a retry if
that ID was seen before. A request without one is a retry if the same key and body were last refused.
"""

import math
from typing import NamedTuple

from spotmesh.protocol.control import DemandReport

RETENTION_S = 60.0
"""An ID or a refused body is remembered for one to two of these periods."""


class FirstAttempts(NamedTuple):
    sampled_id_count: int
    anonymous_count: int
    """An estimate from the report's sample, which is exact only on average and may be negative."""


class RetryDetector:
    def __init__(self) -> None:
        self._recent_ids: set[int] = set()
        self._older_ids: set[int] = set()
        self._recent_refusals: dict[int, int] = {}
        """By body hash, the number of refused requests that the hash stands for in its sample."""
        self._older_refusals: dict[int, int] = {}
        self._rotated_at = -math.inf

    def count_first_attempts(self, report: DemandReport, now: float) -> FirstAttempts:
        if now - self._rotated_at > RETENTION_S:
            self._older_ids, self._recent_ids = self._recent_ids, set()
            self._older_refusals, self._recent_refusals = self._recent_refusals, {}
            self._rotated_at = now
        id_count = len(set(report.sampled_ids) - self._recent_ids - self._older_ids)
        self._recent_ids.update(report.sampled_ids)
        admitted_count = report.anonymous_attempt_count - report.anonymous_refusal_count
        return FirstAttempts(id_count, admitted_count + self._update_refusals(report))

    def _update_refusals(self, report: DemandReport) -> int:
        """Return the change in the number of requests whose last attempt was refused.

        A body changes that number by at most one, however often it is retried. So the sample's error does
        not grow with the number of retries.
        """
        change = 0
        for event in report.body_events:
            is_refusal = event < 0
            body_hash = ~event if is_refusal else event
            if weight := self._recent_refusals.pop(body_hash, 0) or self._older_refusals.pop(body_hash, 0):
                change -= max(weight, report.body_sample_period)
            if is_refusal:
                self._recent_refusals[body_hash] = report.body_sample_period
                change += report.body_sample_period
        return change
