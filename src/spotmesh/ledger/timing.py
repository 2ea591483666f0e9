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
MIN_REQUEST_INTERVAL_MS = 40
MAX_REQUEST_INTERVAL_MS = 100
"""A longer one saves little, because the heartbeats then resume."""
INTERVAL_STEP_MS = 20
WORKERS_PER_INTERVAL_STEP = 32
CLAIM_REPLY_SHARE = 0.7
"""Of the request interval. Once that exceeds an append, claims are answered in the frames of the commits."""
APPEND_INTERVAL_S = 0.05
IDLE_APPEND_INTERVAL_S = 2.0
"""An idle writer appends empty batches, to trim and to notice a store that refuses writes."""


def compute_request_interval_ms(worker_count: int) -> int:
    """Keep a server at about 1,600 requests/s, up to MAX_REQUEST_INTERVAL_MS."""
    interval_ms = worker_count // WORKERS_PER_INTERVAL_STEP * INTERVAL_STEP_MS
    return min(max(interval_ms, MIN_REQUEST_INTERVAL_MS), MAX_REQUEST_INTERVAL_MS)


class Throttle:
    """Runs a function soon after schedule(), and at most once per interval_s."""

    def __init__(self, function: Callable[[], None], interval_s: float) -> None:
        self.interval_s = interval_s
        self._function = function
        self._timer: asyncio.Handle | None = None
        self._last_run_time = -math.inf

    def schedule(self) -> None:
        if self._timer is None:
            delay_s = max(0.0, self._last_run_time + self.interval_s - time.monotonic())
            self._timer = asyncio.get_running_loop().call_later(delay_s, self.run_now)

    def run_now(self) -> None:
        if self._timer is not None:
            self._timer.cancel()
        self._timer, self._last_run_time = None, time.monotonic()
        self._function()
