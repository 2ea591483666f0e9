"""A worker process's entry point, and what it exchanges with the supervisor outside its link."""

import os
import pickle
import socket
from dataclasses import dataclass, field
from multiprocessing.reduction import DupFd
from typing import Any

from spotmesh.config.base import ConfigError
from spotmesh.config.service import ServiceConfig
from spotmesh.router.process.siblings import SiblingGroup
from spotmesh.router.process.worker import Worker, collect_garbage
from spotmesh.router.scheduling.poll_pacer import PollPacer
from spotmesh.runtime.credentials import loaded_secrets
from spotmesh.runtime.loaded_certificate import CertificateFiles, adopt_certificate
from spotmesh.runtime.memory_file import MemoryFile
from spotmesh.runtime.process import LoopFactory, run_process
from spotmesh.runtime.watchdog import start_watchdog


@dataclass
class WorkerArguments:
    config: ServiceConfig
    name: str
    index: int
    secrets: dict[str, list[str]] = field(repr=False)
    certificates: list[CertificateFiles]
    """The supervisor's copies, like secrets, so that a worker starts whatever the disk holds."""
    loop_factory: LoopFactory
    watchdog_timeout_s: int


class InheritedFile(MemoryFile):
    """As an argument of a multiprocessing.Process, it reaches the child as its descriptor."""

    def __reduce__(self) -> tuple[Any, ...]:
        return _detach_descriptor, (DupFd(self.descriptor),)


def _detach_descriptor(duplicate: Any) -> int:
    return int(duplicate.detach())


def run_worker(
    arguments_descriptor: int, failure_descriptor: int, group: SiblingGroup, supervisor_socket: socket.socket
) -> None:
    """The first file holds the pickled WorkerArguments. The second gets the cause of a failure.

    Process.start() would block for good on arguments above a pipe's capacity if the child died in an import.
    """
    with open(arguments_descriptor, "rb") as file:
        file.seek(0)
        arguments: WorkerArguments = pickle.load(file)
    loaded_secrets.update(arguments.secrets)
    for files in arguments.certificates:
        adopt_certificate(files)

    async def serve_worker() -> None:
        try:
            worker = Worker(arguments.config, arguments.name, arguments.index, group)
            # It blocks the event loop, so it is only for a worker that has the process to itself.
            PollPacer(worker.dispatcher.admission.poller, worker.dispatcher.send_queue)
            collect_garbage()
            start_watchdog(arguments.watchdog_timeout_s)
            await worker.run(supervisor_socket)
        except Exception as error:
            # The message of another exception could quote a request.
            cause = str(error) if isinstance(error, ConfigError | OSError) else type(error).__name__
            os.write(failure_descriptor, cause.encode(errors="replace"))
            raise

    # A SIGHUP for the whole process group must not load files that the supervisor has not checked.
    run_process(serve_worker, arguments.loop_factory, reload=lambda: None)
