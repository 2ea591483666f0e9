"""Which offerings refuse launches, which others probably share the cause, and their backoff. No I/O."""

import math
from collections.abc import Iterable, Sequence, Set
from dataclasses import dataclass

import msgspec

from spotmesh.policy.backoff import OfferingBackoff
from spotmesh.protocol.slots import Offering
from spotmesh.providers.base import (
    InsufficientCapacityError,
    ProviderError,
    QuotaExceededError,
    RequestDeniedError,
    ThrottledError,
    UnknownOutcomeError,
)

FAILURE_RETENTION_S = 1800.0


@dataclass(slots=True)
class _Failure:
    """An offering's consecutive refusals for another cause than a stockout, which needs an operator."""

    started_at: float
    failed_at: float
    error: ProviderError


class OfferingRefusals:
    """`pending_offerings` are those with a launch whose outcome is not yet known."""

    def __init__(
        self, offerings: Sequence[Offering], times: Iterable[tuple[Offering, float]], now: float
    ) -> None:
        self.backoff = OfferingBackoff()
        self.times: dict[Offering, float] = {}
        """The offerings whose last launch was refused."""
        self._offerings = offerings
        self._failures: dict[Offering, _Failure] = {}
        self._success_times: dict[Offering, float] = {}
        for offering, refused_at in times:
            self._start_backoff(offering, min(refused_at, now))

    def was_refused_since(self, offering: Offering, time: float) -> bool:
        return self.times.get(offering, -math.inf) >= time

    def has_failure(self, region: str) -> bool:
        return any(offering.region == region for offering in self._failures)

    def has_selling_offering(self, regions: Set[str]) -> bool:
        return any(item.region in regions and item not in self.times for item in self._offerings)

    def get_recent_errors(self, now: float) -> dict[Offering, ProviderError]:
        return {
            offering: failure.error
            for offering, failure in self._failures.items()
            if now - failure.failed_at < FAILURE_RETENTION_S
        }

    def record_success(self, offering: Offering, started_at: float, now: float) -> None:
        """A success also ends the throttling of the region's other offerings."""
        if self.was_refused_since(offering, started_at):
            return
        self.times.pop(offering, None)
        self._success_times[offering] = now
        self.backoff.record_success(offering)
        for other, failure in list(self._failures.items()):
            if other == offering or (
                other.region == offering.region and isinstance(failure.error, ThrottledError)
            ):
                del self._failures[other]

    def record_refusal(
        self,
        offering: Offering,
        error: ProviderError,
        sent_at: float,
        now: float,
        pending_offerings: Set[Offering],
    ) -> None:
        affected_offerings = [offering]
        previous = self._failures.pop(offering, None)
        if not isinstance(error, InsufficientCapacityError):
            self._failures[offering] = _Failure(previous.started_at if previous else sent_at, now, error)
            affected_offerings = self._list_affected_offerings(offering, pending_offerings)
        for affected_offering in affected_offerings:
            # Concurrent calls that meet one stockout lengthen the backoff once.
            if not self.was_refused_since(affected_offering, sent_at):
                self._start_backoff(affected_offering, now)

    def renew_unresolved_backoffs(self, now: float, pending_offerings: Set[Offering]) -> None:
        """Restart the backoff of every offering whose launches lately had an unknown outcome."""
        for offering, error in self.get_recent_errors(now).items():
            if isinstance(error, UnknownOutcomeError):
                for affected_offering in self._list_affected_offerings(offering, pending_offerings):
                    self._start_backoff(affected_offering, now)

    def _list_affected_offerings(
        self, offering: Offering, pending_offerings: Set[Offering]
    ) -> list[Offering]:
        """Return `offering`, which may be unconfigured, and those that probably share its failure."""
        failure = self._failures[offering]
        siblings = [item for item in self._offerings if item.region == offering.region]
        if isinstance(failure.error, ThrottledError):
            return [offering, *siblings]
        if not isinstance(failure.error, QuotaExceededError | RequestDeniedError | UnknownOutcomeError):
            return [offering]
        # A zone's own answer, received since the failure began or still pending, overrides the inference.
        return [offering] + [
            sibling
            for sibling in siblings
            if msgspec.structs.replace(sibling, zone=offering.zone) == offering
            and sibling not in pending_offerings
            and self._success_times.get(sibling, -math.inf) < failure.started_at
        ]

    def _start_backoff(self, offering: Offering, refused_at: float) -> None:
        self.times[offering] = refused_at
        self.backoff.record_refusal(offering, refused_at)
