"""The recent decisions that status shows, with repeats merged."""

import logging
from collections import Counter, deque
from collections.abc import Callable, Iterable

import msgspec

from spotmesh.protocol.slots import Offering
from spotmesh.protocol.status import Decision, DecisionAction

MAX_DECISIONS = 60
MERGE_WINDOW_S = 5.0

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
            is_repeat = (decision.action, decision.reason, decision.offering) == (action, reason, offering)
            if is_repeat and now - decision.time <= MERGE_WINDOW_S:
                self.decisions[index] = msgspec.structs.replace(decision, count=decision.count + count)
                return
        self.decisions.append(Decision(now, action, reason, offering, count))
