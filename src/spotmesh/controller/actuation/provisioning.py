"""Launches that a cloud has accepted and may still refuse. No I/O.

Such a refusal can take minutes, during which the policy counts the slot and buys no other. Backoffs expire
sooner, so the slot could alternate between exhausted offerings for ever. A launch that follows a late refusal
therefore probes an exhausted offering with one uncounted machine, and the policy buys elsewhere at once.
See journal/decisions/asynchronous-refusals.md.
"""

import math
from collections.abc import Mapping

from spotmesh.policy.backoff import MIN_DELAY_S
from spotmesh.protocol.slots import Offering, SlotRecord


class ProvisioningSlots:
    def __init__(self) -> None:
        self.start_times: dict[str, float] = {}
        """By slot ID. The records are `loading`, and a new leader finds these slots in the listings."""
        self.probes: dict[str, Offering] = {}
        """By slot ID, from the creation of the slot until its outcome."""
        self._exhausted_offerings: set[Offering] = set()
        """Those whose last outcome was a late refusal."""
        self._refused_at = -math.inf

    def needs_probe(self, offering: Offering, now: float) -> bool:
        return offering in self._exhausted_offerings and now - self._refused_at < MIN_DELAY_S

    def record_refusal(self, offering: Offering, now: float) -> None:
        self._exhausted_offerings.add(offering)
        self._refused_at = now

    def record_success(self, offering: Offering) -> None:
        self._exhausted_offerings.discard(offering)

    def remove_slot(self, slot_id: str) -> None:
        self.start_times.pop(slot_id, None)
        self.probes.pop(slot_id, None)

    def remove_ended_slots(self, records: Mapping[str, SlotRecord]) -> None:
        for slot_id in [*self.start_times, *self.probes]:
            if slot_id not in records or records[slot_id].state not in ("launching", "loading"):
                self.remove_slot(slot_id)
