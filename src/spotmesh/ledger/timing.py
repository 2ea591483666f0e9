"""Timing that the ledger's client and server share."""

import asyncio
import math
import time
from collections.abc import Callable

TICK_S = 0.1
"""The heartbeat interval. A live link is silent for at most 2 ticks."""
SUSPICION_TICKS = 6
"""After this much silence a worker selects another server, and a server stops counting the worker."""
LINK_TIMEOUT_TICKS = 20
"""After this much silence a link closes, which ends the worker's soft claims."""

# Frames and transactions cost far more than the IDs in them, so a busy sender spaces them out.
REQUEST_INTERVAL_S = 0.04
CLAIM_REPLY_INTERVAL_S = 0.02
APPEND_INTERVAL_S = 0.05


class Throttle:
    """Runs a function soon after schedule(), and at most once per interval_s."""

    def __init__(self, function: Callable[[], None], interval_s: float) -> None:
        self._interval_s = interval_s
        self._function = function
        self._is_scheduled = False
        self._last_run_time = -math.inf

    def schedule(self) -> None:
        if not self._is_scheduled:
            self._is_scheduled = True
            delay_s = max(0.0, self._last_run_time + self._interval_s - time.monotonic())
            asyncio.get_running_loop().call_later(delay_s, self._run)

    def _run(self) -> None:
        self._is_scheduled = False
        self._last_run_time = time.monotonic()
        self._function()
