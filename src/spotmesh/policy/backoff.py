"""How long an offering is left alone after it refused a launch."""

from dataclasses import dataclass

from spotmesh.protocol.slots import Offering

MIN_DELAY_S = 20.0
"""Allows 3 launch calls a minute. Also the longest delay while the fleet is below its floor."""
MAX_DELAY_S = 60.0


@dataclass(slots=True)
class _Refusal:
    time: float
    delay_s: float


class OfferingBackoff:
    """Exponential backoff per offering. The controller and the offline simulator share it."""

    def __init__(self) -> None:
        self._refusals: dict[Offering, _Refusal] = {}

    def record_refusal(self, offering: Offering, now: float) -> None:
        refusal = self._refusals.get(offering)
        if refusal is None:
            self._refusals[offering] = _Refusal(now, MIN_DELAY_S)
            return
        # Calls that were in flight together count as one attempt.
        if now - refusal.time >= MIN_DELAY_S:
            refusal.delay_s = min(2 * refusal.delay_s, MAX_DELAY_S)
        refusal.time = now

    def record_success(self, offering: Offering) -> None:
        self._refusals.pop(offering, None)

    def get_unavailable(self, now: float, is_below_floor: bool) -> set[Offering]:
        """Return the offerings that must not be called at `now`."""
        return {
            offering
            for offering, refusal in self._refusals.items()
            if now - refusal.time <= (MIN_DELAY_S if is_below_floor else refusal.delay_s)
        }

    def is_probing(self, offering: Offering) -> bool:
        """Return True if the last outcome was a refusal, so that only one call may be in flight."""
        return offering in self._refusals
