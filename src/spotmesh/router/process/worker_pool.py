"""Starts a router's worker processes, restarts those that die or hang, and collects their reports."""

import asyncio
import contextlib
import logging
import math
import multiprocessing
import os
import pickle
import signal
import socket
from collections.abc import Callable, Iterable
from multiprocessing import resource_tracker
from multiprocessing.process import BaseProcess

import msgspec

from spotmesh.config.service import ServiceConfig
from spotmesh.protocol.key_usage import KeyUsage, KeyUsages
from spotmesh.router.process.peer_weights import RouterLoad
from spotmesh.router.process.siblings import SiblingGroup
from spotmesh.router.process.worker_entry import InheritedFile, WorkerArguments, run_worker
from spotmesh.router.telemetry.messages import SupervisorMessage, WorkerMessage, WorkerReport
from spotmesh.router.telemetry.summary import DRAINING_REASON
from spotmesh.runtime.credentials import Credentials, loaded_secrets
from spotmesh.runtime.link import Link, attach_link
from spotmesh.runtime.loaded_certificate import loaded_certificates
from spotmesh.runtime.process import LoopFactory
from spotmesh.runtime.signals import defer_reload_signal
from spotmesh.runtime.tasks import Backoff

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
        self.has_listened = False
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
        if message.is_listening and not self.has_listened:
            self.has_listened = True
            self._pool.start_errors.pop(self._index, None)
        self._pool.on_report(message)
        if message.unready_reason == DRAINING_REASON and not self._pool.is_stopping:
            self._retire()
        elif not self.retired.is_set():
            self._pool.reports[self._index] = message

    def close(self) -> None:
        super().close()
        self._retire()

    def abandon(self) -> None:
        """End a link that may never have been attached."""
        self.closed.set()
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
        loop_factory: LoopFactory,
        get_initial_messages: Callable[[], Iterable[SupervisorMessage]],
        on_report: Callable[[WorkerReport], None],
    ) -> None:
        self.reports: dict[int, WorkerReport] = {}
        """The latest report of each live worker."""
        self.start_errors: dict[int, str] = {}
        """Why the last worker of an index never listened, until one does."""
        self.get_initial_messages = get_initial_messages
        self.on_report = on_report
        self.on_usages: Callable[[dict[int, KeyUsage]], None] = lambda usages: None
        self._config = config
        self._name = name
        self._credentials = credentials
        self._loop_factory = loop_factory
        self._workers: dict[_WorkerLink, BaseProcess] = {}
        self._group: SiblingGroup | None = None
        self._stopping = asyncio.Event()

    @property
    def is_stopping(self) -> bool:
        return self._stopping.is_set()

    def get_weight(self) -> float:
        """Return this router's weight for a load balancer: 1 while every worker has room, down to 0."""
        return self._group.get_weight() if self._group else 0.0

    def has_successor(self) -> bool:
        return self._group is not None and self._group.has_foreign_listener()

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
        self._stopping.set()
        asyncio.get_running_loop().call_later(delay_s, self._terminate_workers)

    def _terminate_workers(self) -> None:
        for process in self._workers.values():
            process.terminate()

    async def _supervise_worker(self, tasks: asyncio.TaskGroup, group: SiblingGroup, index: int) -> None:
        """A worker that got its own SIGTERM is replaced at once, since its drain may take minutes."""
        backoff = Backoff()
        while not self.is_stopping:
            link = _WorkerLink(self, index)
            watcher = tasks.create_task(self._run_worker(link, group, index))
            await link.retired.wait()
            outcome = await watcher if link.closed.is_set() else None
            group.clear_state(index)
            # Siblings serve this socket until the replacement does. Leaving the port resets its queue.
            if not self.reports:
                group.siblings[index].stop_listening()
            if self.is_stopping:
                break
            if outcome is None:
                logger.warning("worker %d drains after a signal; replacing it", index)
                continue
            logger.error("worker %d %s; restarting it", index, outcome)
            if not link.has_listened:
                self.start_errors[index] = f"worker {index} {outcome}"
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(
                    RESTART_DELAY_S if link.has_listened else backoff.record_failure()
                ):
                    await self._stopping.wait()
        group.siblings[index].stop_listening()

    async def _run_worker(self, link: _WorkerLink, group: SiblingGroup, index: int) -> str:
        """Return how the worker ended. No failure reaches the TaskGroup, which would kill its siblings."""
        if self.is_stopping:
            link.abandon()
            return "is not needed"
        try:
            with contextlib.ExitStack() as stack:
                failure_file = stack.enter_context(contextlib.closing(InheritedFile(b"")))
                own_socket, worker_socket = map(stack.enter_context, socket.socketpair())
                with worker_socket:
                    process = self._start_process(group, index, failure_file, worker_socket)
                await self._watch_worker(link, process, own_socket.detach(), index)
                cause = failure_file.read_content().decode()
                return f"ended with exit code {process.exitcode}" + (f" ({cause})" if cause else "")
        except Exception as error:
            return f"cannot start ({error!r})"
        finally:
            link.abandon()

    def _start_process(
        self, group: SiblingGroup, index: int, failure_file: InheritedFile, worker_socket: socket.socket
    ) -> BaseProcess:
        certificates = [loaded.files for loaded in loaded_certificates.values()]
        arguments = WorkerArguments(
            self._config,
            self._name,
            index,
            loaded_secrets,
            certificates,
            self._loop_factory,
            WATCHDOG_TIMEOUT_S,
        )
        try:
            os.getcwd()
        except FileNotFoundError:
            # multiprocessing passes it to the child. The configuration's paths are absolute.
            os.chdir("/")
        # The first start of the tracker unblocks SIGINT.
        resource_tracker.ensure_running()
        with (
            contextlib.closing(InheritedFile(pickle.dumps(arguments))) as arguments_file,
            defer_reload_signal(signal.SIGINT),
        ):
            process = multiprocessing.get_context("spawn").Process(
                target=run_worker,
                args=(arguments_file, failure_file, group, worker_socket),
                name=f"worker-{index}",
            )
            process.start()
        return process

    async def _watch_worker(
        self, link: _WorkerLink, process: BaseProcess, descriptor: int, index: int
    ) -> None:
        self._workers[link] = process
        try:
            await attach_link(socket.socket(fileno=descriptor), self._credentials, link, is_dialer=False)
            with contextlib.closing(link):
                self._pin_worker(process, index)
                await link.closed.wait()
        finally:
            process.kill()
            process.join()
            del self._workers[link]

    def _pin_worker(self, process: BaseProcess, index: int) -> None:
        if cpus := self._config.routers[self._name].worker_cpus:
            assert process.pid is not None
            try:
                os.sched_setaffinity(process.pid, {cpus[index]})
            except OSError as error:
                logger.warning("worker %d cannot be pinned to CPU %d: %s", index, cpus[index], error.strerror)
