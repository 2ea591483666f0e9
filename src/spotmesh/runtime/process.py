"""Start-up and shutdown of one role's process."""

import asyncio
import contextlib
import ctypes
import gc
import json
import logging
import resource
import signal
from collections.abc import Callable, Coroutine
from typing import Any

import uvloop

MMAP_THRESHOLD_BYTES = 256 << 10
TRIM_THRESHOLD_BYTES = 2 << 20
_M_TRIM_THRESHOLD, _M_MMAP_THRESHOLD = -1, -3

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


def configure_allocator() -> None:
    """Keep blocks of MMAP_THRESHOLD_BYTES or more out of glibc's heap, so that free() returns their pages.

    By default the threshold rises to the largest block freed so far. The heap then receives the read buffer
    of each TLS link, which is almost unused, and every page of it becomes resident in time (journal/soak.md).
    """
    if mallopt := getattr(ctypes.CDLL(None), "mallopt", None):
        mallopt(_M_MMAP_THRESHOLD, MMAP_THRESHOLD_BYTES)
        mallopt(_M_TRIM_THRESHOLD, TRIM_THRESHOLD_BYTES)


def run_process(
    serve: Callable[[], Coroutine[Any, Any, None]],
    loop_factory: LoopFactory = uvloop.new_event_loop,
    *,
    reads_https_streams: bool = False,
) -> None:
    """Run serve() until it returns. SIGTERM and SIGINT cancel it; it shuts down in its `finally` blocks.

    reads_https_streams keeps the default allocator settings: a TLS read for a plain asyncio.Protocol
    allocates MMAP_THRESHOLD_BYTES, and an mmap() for each token would cost about 20 µs.
    """
    handler = logging.StreamHandler()
    handler.setFormatter(JsonFormatter())
    logging.basicConfig(level=logging.INFO, handlers=[handler], force=True)
    _, descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
    if not reads_https_streams:
        configure_allocator()
    gc.freeze()

    async def serve_until_signal() -> None:
        task = asyncio.create_task(serve())

        def cancel_once() -> None:
            # A service manager signals a whole process group while a parent also signals its children.
            if not task.cancelling():
                task.cancel()

        for signal_number in (signal.SIGTERM, signal.SIGINT):
            asyncio.get_running_loop().add_signal_handler(signal_number, cancel_once)
        with contextlib.suppress(asyncio.CancelledError):
            await task

    with asyncio.Runner(loop_factory=loop_factory) as runner:
        runner.run(serve_until_signal())
