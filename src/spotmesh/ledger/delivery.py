"""Delivers the verdicts of commits, in time slices.

When an outage ends, a worker gets thousands of verdicts at once, and each sends a completion marker. Without
pauses, that would delay the tokens of every open stream, and every refusal.
"""

import asyncio
import time
from collections import OrderedDict
from collections.abc import Callable

from spotmesh.protocol.ledger import Verdict

VerdictCallback = Callable[[Verdict], None]

MIN_BATCH_SIZE = 256
"""A starved worker's event loop iterates a few times a second, and must still finish its streams."""
SLICE_S = 0.01
PAUSE_S = 0.02
"""So verdicts take about a third of the CPU time, which a worker at its usual load has free."""


class VerdictQueue:
    def __init__(self) -> None:
        self._entries: OrderedDict[int, tuple[VerdictCallback, Verdict]] = OrderedDict()
        self._is_paused = False

    def add_verdict(self, token: int, callback: VerdictCallback, verdict: Verdict) -> None:
        self._entries[token] = (callback, verdict)

    def discard_verdict(self, token: int) -> Verdict | None:
        """Return the verdict, if it was still queued."""
        entry = self._entries.pop(token, None)
        return entry[1] if entry else None

    def deliver_verdicts(self) -> None:
        """Run the callbacks in order: one slice now, unless a pause is in progress, and the rest later."""
        if self._is_paused:
            return
        deadline, delivered_count = time.monotonic() + SLICE_S, 0
        try:
            while self._entries and (delivered_count < MIN_BATCH_SIZE or time.monotonic() < deadline):
                _, (callback, verdict) = self._entries.popitem(last=False)
                delivered_count += 1
                callback(verdict)
        finally:
            if self._entries:
                self._is_paused = True
                asyncio.get_running_loop().call_later(PAUSE_S, self._end_pause)

    def deliver_all_verdicts(self) -> None:
        while self._entries:
            _, (callback, verdict) = self._entries.popitem(last=False)
            callback(verdict)

    def _end_pause(self) -> None:
        self._is_paused = False
        self.deliver_verdicts()
