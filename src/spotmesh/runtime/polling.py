"""Makes an event loop with hundreds of links handle their events in batches.

Each report would otherwise wake the process by itself, with cold caches
(journal/decisions/controller-limit.md).
"""

import asyncio
import time
from collections.abc import Callable

MIN_BATCHED_LINKS = 300
BATCH_INTERVAL_S = 0.02
"""An event waits at most this long for its batch."""
ITERATIONS_PER_BATCH = 8
"""A reply passes through several callbacks, and must not wait for a batch at each."""
IDLE_INTERVAL_S = 1.0


async def poll_in_batches(count_links: Callable[[], int]) -> None:
    """Run until cancelled. It blocks the thread, since a wait inside the loop would end at the next event."""
    while True:
        if count_links() < MIN_BATCHED_LINKS:
            await asyncio.sleep(IDLE_INTERVAL_S)
            continue
        started_at = time.monotonic()
        for _ in range(ITERATIONS_PER_BATCH):
            await asyncio.sleep(0)
        if (remaining_s := started_at + BATCH_INTERVAL_S - time.monotonic()) > 0:
            time.sleep(remaining_s)
