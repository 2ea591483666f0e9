"""Starts a router's worker processes, restarts those that die or hang, and collects their reports."""

import asyncio
import contextlib
import logging
import math
import multiprocessing
import os
import socket
from collections.abc import Callable, Iterable
from multiprocessing.process import BaseProcess

import msgspec

from spotmesh.config.service import ServiceConfig
from spotmesh.protocol.key_usage import KeyUsage, KeyUsages
from spotmesh.router.process.peer_weights import RouterLoad
from spotmesh.router.process.siblings import SiblingGroup
from spotmesh.router.process.worker import run_worker
from spotmesh.router.telemetry.messages import SupervisorMessage, WorkerMessage, WorkerReport
from spotmesh.router.telemetry.summary import DRAINING_REASON
from spotmesh.runtime.credentials import Credentials, FileContents
from spotmesh.runtime.link import Link, attach_link
from spotmesh.runtime.process import LoopFactory

RESTART_DELAY_S = 0.5
MAX_SILENT_S = 8
"""A worker that has started, and is then silent for this long, is killed so that its clients get an error."""
WATCHDOG_TIMEOUT_S = 30
"""The kernel kills a worker that is stopped for this long together with the main process. That limit is
longer, because no sibling could serve in its place."""

logger = logging.getLogger(__name__)


class _WorkerLink(Link[WorkerMessage]):
    decoder = msgspec.msgpack.Decoder(WorkerMessage)
    max_silent_intervals = 60
    max_write_buffer_bytes = math.inf
    """A new worker gets all API keys at once. One that stops reading is silent too."""

    def __init__(self, pool: "WorkerPool", index: int) -> None:
        super().__init__()
        self._pool = pool
        self._index = index
        self.stream_count = 0
        self.retired = asyncio.Event()
        """The worker drains or has ended, so its index and sockets are free for a replacement."""

    def handle_open(self) -> None:
        for message in self._pool.get_initial_messages():
            self.send(message)

    def handle_message(self, message: WorkerMessage) -> None:
        if isinstance(message, KeyUsages):
            self._pool.on_usages(message.usages)
            return
        self.max_silent_intervals = round(MAX_SILENT_S / self.heartbeat_interval_s)
        self.stream_count = message.stream_count
        self._pool.on_report(message)
        if message.unready_reason == DRAINING_REASON and not self._pool.is_stopping:
            self._retire()
        elif not self.retired.is_set():
            self._pool.reports[self._index] = message

    def close(self) -> None:
        super().close()
        self._retire()

    def _retire(self) -> None:
        if not self.retired.is_set():
            self.retired.set()
            self._pool.reports.pop(self._index, None)


class WorkerPool:
    def __init__(
        self,
        config: ServiceConfig,
        name: str,
        credentials: Credentials,
        files: FileContents,
        loop_factory: LoopFactory,
        get_initial_messages: Callable[[], Iterable[SupervisorMessage]],
        on_report: Callable[[WorkerReport], None],
    ) -> None:
        self.reports: dict[int, WorkerReport] = {}
        """The latest report of each live worker."""
        self.get_initial_messages = get_initial_messages
        self.on_report = on_report
        self.on_usages: Callable[[dict[int, KeyUsage]], None] = lambda usages: None
        self._config = config
        self._name = name
        self._credentials = credentials
        self._files = files
        self._loop_factory = loop_factory
        self._workers: dict[_WorkerLink, BaseProcess] = {}
        self._group: SiblingGroup | None = None
        self.is_stopping = False

    def get_weight(self) -> float:
        """Return this router's weight for a load balancer: 1 while every worker has room, down to 0."""
        return self._group.get_weight() if self._group else 0.0

    def get_load(self) -> RouterLoad:
        stream_count = sum(report.stream_count - report.committing_count for report in self.reports.values())
        return RouterLoad(self.get_weight(), stream_count, len(self.reports))

    def get_pids(self) -> list[int | None]:
        return [process.pid for link, process in self._workers.items() if not link.retired.is_set()]

    def count_retired_streams(self) -> int:
        return sum(link.stream_count for link in self._workers if link.retired.is_set())

    def broadcast(self, message: SupervisorMessage) -> None:
        for link in self._workers:
            link.send(message)

    async def run(self) -> None:
        """Return once all workers have drained after stop(). Cancellation kills them."""
        router = self._config.routers[self._name]
        with contextlib.closing(SiblingGroup(router.address, router.worker_count)) as group:
            self._group = group
            async with asyncio.TaskGroup() as tasks:
                for index in range(router.worker_count):
                    tasks.create_task(self._supervise_worker(tasks, group, index))

    def stop(self, delay_s: float) -> None:
        """Replace no worker from now on, and drain all after delay_s."""
        self.is_stopping = True
        asyncio.get_running_loop().call_later(delay_s, self._terminate_workers)

    def _terminate_workers(self) -> None:
        for process in self._workers.values():
            process.terminate()

    async def _supervise_worker(self, tasks: asyncio.TaskGroup, group: SiblingGroup, index: int) -> None:
        """A worker that got its own SIGTERM is replaced at once, since its drain may take minutes."""
        while not self.is_stopping:
            own_socket, worker_socket = socket.socketpair()
            process = multiprocessing.get_context("spawn").Process(
                target=run_worker,
                args=(
                    self._config,
                    self._name,
                    index,
                    group,
                    self._files,
                    worker_socket,
                    self._loop_factory,
                    WATCHDOG_TIMEOUT_S,
                ),
                name=f"worker-{index}",
            )
            with worker_socket:
                process.start()
            link = _WorkerLink(self, index)
            self._workers[link] = process
            watcher = tasks.create_task(self._watch_worker(link, own_socket, index))
            await link.retired.wait()
            if link.closed.is_set():
                await watcher
            group.clear_state(index)
            # Siblings serve this socket until the replacement does. Leaving the port resets its queue.
            if not self.reports:
                group.siblings[index].stop_listening()
            if not self.is_stopping:
                if link.closed.is_set():
                    logger.error("worker %d ended with exit code %s; restarting it", index, process.exitcode)
                    await asyncio.sleep(RESTART_DELAY_S)
                else:
                    logger.warning("worker %d drains after a signal; replacing it", index)
        group.siblings[index].stop_listening()

    async def _watch_worker(self, link: _WorkerLink, own_socket: socket.socket, index: int) -> None:
        process = self._workers[link]
        try:
            if cpus := self._config.routers[self._name].worker_cpus:
                assert process.pid is not None
                os.sched_setaffinity(process.pid, {cpus[index]})
            await attach_link(own_socket, self._credentials, link, is_dialer=False)
            await link.closed.wait()
        finally:
            process.kill()
            process.join()
            del self._workers[link]
