"""Start-up and shutdown of one role's process."""

import asyncio
import contextlib
import gc
import json
import logging
import resource
import signal
from collections.abc import Callable, Coroutine
from typing import Any

import uvloop

from spotmesh.runtime.log_output import replace_standard_error
from spotmesh.runtime.memory import release_free_pages
from spotmesh.runtime.reload import reload_certificates
from spotmesh.runtime.server_log import install_server_log_filter
from spotmesh.runtime.tasks import restart_on_error, start_logged_task

LoopFactory = Callable[[], asyncio.AbstractEventLoop]
_STANDARD_RECORD_FIELDS = frozenset(vars(logging.makeLogRecord({}))) | {"message", "asctime"}


class JsonFormatter(logging.Formatter):
    """Writes one JSON object per line, with the fields of the call's `extra` argument."""

    def format(self, record: logging.LogRecord) -> str:
        fields = {
            "time": round(record.created, 3),
            "level": record.levelname.lower(),
            "logger": record.name,
            "pid": record.process,
            "message": record.getMessage(),
        }
        fields.update(item for item in vars(record).items() if item[0] not in _STANDARD_RECORD_FIELDS)
        if record.exc_info:
            fields["exception"] = self.formatException(record.exc_info)
        return json.dumps(fields, default=str)


def run_process(
    serve: Callable[[], Coroutine[Any, Any, None]],
    loop_factory: LoopFactory = uvloop.new_event_loop,
    reload: Callable[[], None] = reload_certificates,
) -> None:
    """Run serve() until it returns. SIGTERM and SIGINT cancel it; it shuts down in its `finally` blocks.

    SIGHUP calls reload().
    """
    replace_standard_error()
    handler = logging.StreamHandler()
    handler.setFormatter(JsonFormatter())
    logging.basicConfig(level=logging.INFO, handlers=[handler], force=True)
    install_server_log_filter()
    _, descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
    gc.freeze()

    async def serve_until_signal() -> None:
        task = asyncio.create_task(serve())
        releaser = start_logged_task(restart_on_error(release_free_pages))
        is_stopping = False

        def cancel_once() -> None:
            # A service manager signals a whole process group while a parent also signals its children.
            # task.cancelling() cannot replace the flag: an expiring asyncio.timeout sets it too.
            nonlocal is_stopping
            if not is_stopping:
                is_stopping = True
                task.cancel()

        for signal_number in (signal.SIGTERM, signal.SIGINT):
            asyncio.get_running_loop().add_signal_handler(signal_number, cancel_once)
        asyncio.get_running_loop().add_signal_handler(signal.SIGHUP, reload)
        signal.pthread_sigmask(signal.SIG_UNBLOCK, {signal.SIGHUP, signal.SIGINT})
        with contextlib.suppress(asyncio.CancelledError):
            await task
        releaser.cancel()

    with asyncio.Runner(loop_factory=loop_factory) as runner:
        runner.run(serve_until_signal())
