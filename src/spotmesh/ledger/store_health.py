"""A server's record of its calls to the store: their latency, their errors, and whether they have stalled."""

import logging
import math
import time

from spotmesh.protocol.ledger import Checkpoint
from spotmesh.store.base import StoreFullError, StoreUnavailableError

STALL_MARGIN_S = 0.2
"""A server is stalled once the store is silent for this long, plus 1.5 times its usual latency."""
BURST_STALL_MARGIN_S = 1.5
"""The margin for a batch far above the previous one, which waits for the connection's window to grow."""
BURST_RECORD_COUNT = 2048
MAX_LATENCY_SAMPLE_S = 1.0
MAX_REPLY_AGE_S = 5.0
"""A server that was paused for longer may have missed a restore, so no new worker may take it for active."""

logger = logging.getLogger(__name__)


class StoreHealth:
    def __init__(self) -> None:
        self.error_count = 0
        self.latency_s = 0.0
        self.last_error = ""
        self.is_full = False
        self.failed_append_head: Checkpoint | None = None
        """Until an append extends this head, successful reads do not show that the store works."""
        self._call_start_time = self._success_start_time = -math.inf
        self._wait_start_time = math.inf
        self._stall_margin_s = STALL_MARGIN_S
        self._last_record_count = 0

    def start_call(self) -> None:
        self._call_start_time = time.monotonic()
        self._wait_start_time = min(self._wait_start_time, self._call_start_time)
        self._stall_margin_s = STALL_MARGIN_S

    def set_record_count(self, record_count: int) -> None:
        """Call with the size of the current call's batch, or with 0 for a read."""
        if record_count > 2 * self._last_record_count + BURST_RECORD_COUNT:
            self._stall_margin_s = BURST_STALL_MARGIN_S
        self._last_record_count = record_count

    def record_success(self) -> None:
        latency_s = min(time.monotonic() - self._call_start_time, MAX_LATENCY_SAMPLE_S)
        self.latency_s += (latency_s - self.latency_s) * 0.2
        self._success_start_time, self._wait_start_time = self._call_start_time, math.inf
        self.last_error, self.is_full, self.failed_append_head = "", False, None

    def record_error(self, error: StoreUnavailableError, append_head: Checkpoint | None) -> None:
        """append_head is the head that the call tried to extend, or None for a read."""
        self.error_count += 1
        self.failed_append_head = append_head or self.failed_append_head
        is_first = not self.last_error
        self.is_full = isinstance(error, StoreFullError)
        self.last_error = f"the store is {'full' if self.is_full else 'unavailable'}: {error}"
        if is_first:
            logger.warning("%s", self.last_error)

    def is_stalled(self) -> bool:
        now = time.monotonic()
        is_waiting = now - self._wait_start_time > self._stall_margin_s + 1.5 * self.latency_s
        return is_waiting or now - self._success_start_time > MAX_REPLY_AGE_S
