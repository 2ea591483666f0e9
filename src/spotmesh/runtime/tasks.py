"""Background tasks, none of which may end unseen.

An essential task runs in a TaskGroup, so that its exception ends the process. Any other is restarted.
"""

import asyncio
import contextlib
import logging
from collections.abc import AsyncIterator, Awaitable, Callable, Coroutine
from functools import partial
from typing import Any

MIN_RESTART_DELAY_S = 0.5
MAX_RESTART_DELAY_S = 10.0

logger = logging.getLogger(__name__)


class Backoff:
    """The delay doubles with each failure, and starts over after an attempt that outlasted its maximum."""

    def __init__(self) -> None:
        self._delay_s = 0.0
        self._attempt_started_at = asyncio.get_running_loop().time()

    def record_failure(self) -> float:
        """Return the delay before the next attempt."""
        now = asyncio.get_running_loop().time()
        if now - self._attempt_started_at > MAX_RESTART_DELAY_S:
            self._delay_s = 0.0
        self._delay_s = min(max(2 * self._delay_s, MIN_RESTART_DELAY_S), MAX_RESTART_DELAY_S)
        self._attempt_started_at = now + self._delay_s
        return self._delay_s


def _get_name(run: object) -> str:
    """The arguments of a partial may hold secrets."""
    return (
        _get_name(run.func) if isinstance(run, partial) else getattr(run, "__qualname__", type(run).__name__)
    )


async def restart_on_error(run: Callable[..., Awaitable[object]], *arguments: object) -> None:
    """Await run(*arguments) until it returns. Log each exception, and call it again after a backoff."""
    backoff, task = Backoff(), asyncio.current_task()
    assert task is not None
    while True:
        try:
            # In Python 3.11, a TaskGroup that fails leaves its own task's cancelling() raised.
            await asyncio.ensure_future(run(*arguments))
            return
        except Exception:
            name, delay_s = _get_name(run), backoff.record_failure()
            # An exception during the cancellation, such as a TaskGroup's, has replaced the CancelledError.
            if task.cancelling():
                logger.exception("task %s failed while it was cancelled", name)
                raise asyncio.CancelledError from None
            logger.exception("task %s failed; restarting it in %g s", name, delay_s)
        await asyncio.sleep(delay_s)


@contextlib.asynccontextmanager
async def run_essential_tasks(*coroutines: Coroutine[Any, Any, None]) -> AsyncIterator[None]:
    """Run the coroutines during the block. The exception of one cancels the block, and is raised."""
    try:
        async with asyncio.TaskGroup() as group:
            tasks = [group.create_task(coroutine) for coroutine in coroutines]
            yield
            for task in tasks:
                task.cancel()
    except ExceptionGroup as errors:
        error = errors.exceptions[0] if len(errors.exceptions) == 1 else errors
        raise error from error.__cause__


def _log_exception(name: str, task: asyncio.Task[None]) -> None:
    if not task.cancelled() and (error := task.exception()):
        logger.error("task %s failed", name, exc_info=error)


def start_logged_task(coroutine: Coroutine[Any, Any, None]) -> asyncio.Task[None]:
    """Start a task whose result nobody awaits, and log its exception. The caller keeps a reference."""
    task = asyncio.create_task(coroutine)
    task.add_done_callback(partial(_log_exception, _get_name(coroutine)))
    return task
