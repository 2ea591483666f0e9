"""Spreads work on thousands of streams over iterations of the event loop, so that clients are read between.

Moving all streams of a worker takes over 200 ms, which would make every refusal in that time late.
"""

import asyncio
from collections import deque
from collections.abc import Iterator

from spotmesh.router.scheduling.client_poller import ClientPoller

BATCH_SIZE = 200
"""Steps per iteration. That many resumes take about 15 ms."""


class BatchQueue:
    def __init__(self, poller: ClientPoller) -> None:
        self._poller = poller
        self._jobs: deque[Iterator[None]] = deque()
        self._step_count = 0
        """In the current batch. While it is positive, the next batch is scheduled."""
        self._loop = asyncio.get_running_loop()

    @property
    def is_idle(self) -> bool:
        return not self._jobs

    def add_job(self, steps: Iterator[None]) -> None:
        """Jobs run in order, and during this call as far as the current batch has room."""
        self._jobs.append(steps)
        if len(self._jobs) == 1:
            self._run_steps()

    def _run_steps(self) -> None:
        while self._jobs and self._step_count < BATCH_SIZE:
            if not self._step_count:
                self._loop.call_soon(self._start_batch)
            self._step_count += 1
            try:
                next(self._jobs[0])
            except StopIteration:
                self._jobs.popleft()

    def _start_batch(self) -> None:
        self._step_count = 0
        # PollPacer would otherwise sleep between the batches.
        self._poller.batch_count += bool(self._jobs)
        self._run_steps()
