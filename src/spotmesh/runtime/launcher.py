"""Runs a program that the kernel kills when its parent dies, even by SIGKILL.

A program that leads its process group takes the group with it, so that its children do not outlive it.
This is a separate program because Popen's preexec_fn can deadlock in a process with threads.
"""

import ctypes
import os
import shutil
import signal
import sys
from collections.abc import Sequence

PR_SET_PDEATHSIG = 1


def bind_command_to_parent(command: Sequence[str], ignored_signals: Sequence[int] = ()) -> list[str]:
    """Return the arguments that run command, or raise FileNotFoundError. The child keeps its process ID."""
    executable = shutil.which(command[0])
    if executable is None:
        raise FileNotFoundError(f"{command[0]} is not an executable")
    signal_numbers = " ".join(f"{number:d}" for number in ignored_signals)
    return [sys.executable, "-I", "-S", __file__, str(os.getpid()), signal_numbers, executable, *command[1:]]


def _set_parent_death_signal(signal_number: int) -> None:
    if ctypes.CDLL(None).prctl(PR_SET_PDEATHSIG, ctypes.c_ulong(signal_number)) != 0:
        sys.exit("prctl(PR_SET_PDEATHSIG) failed")


def _kill_group_after_leader() -> None:
    """Run in a member of the group. It outlasts the signals that ask the group to stop."""
    signal.pthread_sigmask(signal.SIG_BLOCK, {signal.SIGHUP, signal.SIGINT, signal.SIGTERM})
    _set_parent_death_signal(signal.SIGHUP)
    while os.getppid() == os.getpgrp():
        signal.sigwait({signal.SIGHUP})
    os.killpg(0, signal.SIGKILL)


if __name__ == "__main__":
    _set_parent_death_signal(signal.SIGKILL)
    if os.getpid() == os.getpgrp() and os.fork() == 0:
        _kill_group_after_leader()
    if os.getppid() == int(sys.argv[1]):
        for signal_number in sys.argv[2].split():
            signal.signal(int(signal_number), signal.SIG_IGN)
        os.execv(sys.argv[3], sys.argv[3:])
