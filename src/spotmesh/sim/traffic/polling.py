"""Makes a loaded generator poll its sockets in batches, and notices when its loop falls behind."""

import asyncio
import time
from collections.abc import Callable

MIN_BATCHED_STREAMS = 300
BATCH_INTERVAL_S = 0.005
IDLE_INTERVAL_S = 0.05
STALL_S = 0.2


class LoopPoller:
    """A send() to a process that waits in epoll also pays for waking it, which a router would not pay for a
    remote client. So a loaded generator sleeps outside epoll, and then takes whatever has arrived.
    """

    def __init__(self, count_streams: Callable[[], int]) -> None:
        self._count_streams = count_streams
        self.stalled_s = 0.0
        """Total time in iterations longer than STALL_S, which delay connections, retries and timeouts."""

    async def run(self) -> None:
        while True:
            start_time = time.monotonic()
            is_loaded = self._count_streams() >= MIN_BATCHED_STREAMS
            await asyncio.sleep(0 if is_loaded else IDLE_INTERVAL_S)
            elapsed_s = time.monotonic() - start_time
            if elapsed_s > STALL_S:
                self.stalled_s += elapsed_s
            elif elapsed_s < BATCH_INTERVAL_S:
                time.sleep(BATCH_INTERVAL_S - elapsed_s)
