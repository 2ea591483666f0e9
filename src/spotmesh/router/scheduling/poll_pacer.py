"""Makes a busy worker's event loop handle its events in batches.

A worker at peak load would wake 2,000 times a second, each time for one request or frame and with cold
caches. Batches save a tenth of its CPU time (journal/measurements/router-performance.md).
"""

import asyncio
import time

from spotmesh.router.scheduling.client_poller import ClientPoller
from spotmesh.router.scheduling.send_queue import SendQueue

POLL_INTERVAL_S = 0.015
"""It adds at most this to a gap or a refusal, and twice this to a first token."""


class PollPacer:
    """Blocks the thread between batches, since every wait inside the event loop ends at the next event."""

    def __init__(self, poller: ClientPoller, send_queue: SendQueue) -> None:
        self._poller = poller
        self._send_queue = send_queue
        self._loop = asyncio.get_running_loop()
        self._batch_count = 0
        self._woken_at = 0.0
        self._pace_iteration()

    def _pace_iteration(self) -> None:
        if not self._send_queue.flush_interval_s:
            self._loop.call_later(1.0, self._pace_iteration)
            return
        batch_count = self._poller.batch_count
        if batch_count == self._batch_count and not self._send_queue.is_scheduled:
            time.sleep(max(0.0, self._woken_at + POLL_INTERVAL_S - time.monotonic()))
            self._woken_at = time.monotonic()
            # The first poll after a sleep may schedule callbacks, which must run before the next.
            batch_count = -1
        self._batch_count = batch_count
        self._loop.call_soon(self._pace_iteration)
