"""Has the kernel kill this process when its event loop stops, even if its parent is stopped too."""

import asyncio
import ctypes
import os
import signal
import struct
import time

_SIGEVENT = struct.Struct("Pii56x")
"""sigev_value, sigev_signo and sigev_notify of struct sigevent, in which 0 is SIGEV_SIGNAL."""
_ITIMERSPEC = struct.Struct("4l")


def start_watchdog(timeout_s: int) -> None:
    """Only SIGKILL acts on a stopped process, and Python's own timers cannot send it."""
    library, timer = ctypes.CDLL("librt.so.1", use_errno=True), ctypes.c_void_p()
    if library.timer_create(time.CLOCK_MONOTONIC, _SIGEVENT.pack(0, signal.SIGKILL, 0), ctypes.byref(timer)):
        raise OSError(ctypes.get_errno(), f"timer_create failed: {os.strerror(ctypes.get_errno())}")

    def reset_timer() -> None:
        library.timer_settime(timer, 0, _ITIMERSPEC.pack(0, 0, timeout_s, 0), None)
        asyncio.get_running_loop().call_later(timeout_s / 30, reset_timer)

    reset_timer()
