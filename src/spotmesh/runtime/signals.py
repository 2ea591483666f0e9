"""Signals at a process's start. The command line imports this module, so it has no dependency."""

import contextlib
import os
import signal
from collections.abc import Iterator

_FORWARDED_SIGNALS = {signal.SIGHUP, signal.SIGINT, signal.SIGQUIT, signal.SIGTERM}
_SI_KERNEL = 0x80
"""The si_code of a terminal's signal, which the whole foreground process group gets."""


@contextlib.contextmanager
def defer_reload_signal(*other_signals: int) -> Iterator[None]:
    """Keep SIGHUP and other_signals pending until run_process() handles them, also in a new child."""
    earlier_mask = signal.pthread_sigmask(signal.SIG_BLOCK, {signal.SIGHUP, *other_signals})
    try:
        yield
    finally:
        signal.pthread_sigmask(signal.SIG_SETMASK, earlier_mask)


def fork_below_init() -> None:
    """As PID 1, return in a child, whose parent reaps orphans, forwards signals and copies its exit code.

    One process cannot do both: its waitpid(-1) would take the exit codes of its own children.
    """
    if os.getpid() != 1:
        return
    signal_numbers = _FORWARDED_SIGNALS | {signal.SIGCHLD}
    earlier_mask = signal.pthread_sigmask(signal.SIG_BLOCK, signal_numbers)
    if (child_pid := os.fork()) == 0:
        signal.pthread_sigmask(signal.SIG_SETMASK, earlier_mask)
        return
    while True:
        received = signal.sigwaitinfo(signal_numbers)
        if received.si_signo in _FORWARDED_SIGNALS and received.si_code != _SI_KERNEL:
            os.kill(child_pid, received.si_signo)
        while ended := os.waitid(os.P_ALL, 0, os.WEXITED | os.WNOHANG):
            if ended.si_pid == child_pid:
                os._exit(ended.si_status if ended.si_code == os.CLD_EXITED else 128 + ended.si_status)
