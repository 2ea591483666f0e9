"""The recent decisions that status shows, with repeats merged."""

import logging
import re
from collections import Counter, deque
from collections.abc import Callable, Iterable

import msgspec

from spotmesh.protocol.slots import Offering
from spotmesh.protocol.status import Decision, DecisionAction

MAX_DECISIONS = 200
MERGE_WINDOW_S = 60.0
"""From the first of a group of equal decisions. Reasons are equal if they differ only in numbers."""
MERGE_GAP_S = 5.0
"""From the last decision of the group, so that separate events keep their own times."""
REFUSAL_MERGE_GAP_S = 300.0
"""From the last refusal of an offering, so that a stockout of any length takes one entry."""
NUMBER_PATTERN = re.compile(r"[0-9][0-9.,]*")

logger = logging.getLogger(__name__)


class DecisionLog:
    def __init__(
        self, get_time: Callable[[], float], inherited: Iterable[Decision], totals: Counter[DecisionAction]
    ) -> None:
        self.decisions = deque(inherited, maxlen=MAX_DECISIONS)
        self._get_time = get_time
        self._totals = totals

    def record(
        self,
        action: DecisionAction,
        reason: str,
        offering: Offering | None = None,
        *,
        count: int = 1,
        slot_id: str | None = None,
    ) -> None:
        now = self._get_time()
        self._totals[action] += count
        fields = msgspec.structs.asdict(offering) if offering else {}
        logger.info(
            "%s: %s", action, reason, extra={"action": action, "count": count, "slot_id": slot_id, **fields}
        )
        for index, decision in enumerate(self.decisions):
            if (decision.action, decision.offering) == (action, offering) and _is_repeat(
                decision, reason, now
            ):
                merged = Decision(decision.time, action, reason, offering, decision.count + count, now)
                if now - (decision.repeated_at or decision.time) > MERGE_GAP_S:
                    # A refusal that returns after a while is news, so it joins the latest decisions.
                    del self.decisions[index]
                    self.decisions.append(merged)
                else:
                    self.decisions[index] = merged
                return
        self.decisions.append(Decision(now, action, reason, offering, count))


def _is_repeat(decision: Decision, reason: str, now: float) -> bool:
    gap_s = now - (decision.repeated_at or decision.time)
    if decision.action == "refused":
        return gap_s <= REFUSAL_MERGE_GAP_S
    return (
        decision.offering is not None
        and gap_s <= MERGE_GAP_S
        and now - decision.time <= MERGE_WINDOW_S
        and NUMBER_PATTERN.sub("", decision.reason) == NUMBER_PATTERN.sub("", reason)
    )
