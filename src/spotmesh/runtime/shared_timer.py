"""Periodic callbacks that share timers. One timer per link took a sixth of a controller's CPU time."""

import asyncio
from collections.abc import Callable

MAX_ADVANCE_SHARE = 0.05
"""Of its interval, the most by which a callback's first call is early. It also bounds the calls at once."""

_latest_timers: dict[float, "SharedTimer"] = {}
"""By interval, the timer that was set last."""


class SharedTimer:
    """Calls are at least interval_s apart, so a pause of the process causes no burst of them."""

    def __init__(self, interval_s: float) -> None:
        self._loop = asyncio.get_running_loop()
        self._interval_s = interval_s
        self._callbacks: dict[Callable[[], None], None] = {}
        self._set_timer()

    @classmethod
    def add_callback(cls, interval_s: float, callback: Callable[[], None]) -> "SharedTimer":
        timer, loop = _latest_timers.get(interval_s), asyncio.get_running_loop()
        if not (timer and timer._loop is loop and timer._callbacks and loop.time() <= timer._open_until):
            timer = cls(interval_s)
        timer._callbacks[callback] = None
        return timer

    def remove_callback(self, callback: Callable[[], None]) -> None:
        del self._callbacks[callback]
        if not self._callbacks:
            self._handle.cancel()

    def _set_timer(self) -> None:
        self._handle = self._loop.call_later(self._interval_s, self._run_callbacks)
        self._open_until = self._loop.time() + MAX_ADVANCE_SHARE * self._interval_s
        _latest_timers[self._interval_s] = self

    def _run_callbacks(self) -> None:
        for callback in list(self._callbacks):
            try:
                if callback in self._callbacks:
                    callback()
            except Exception as error:
                self._loop.call_exception_handler(
                    {"message": "a timer's callback failed", "exception": error}
                )
        if self._callbacks:
            self._set_timer()
