"""Runs a program that the kernel kills when its parent dies, even by SIGKILL.

This is a separate program because Popen's preexec_fn can deadlock in a process with threads.
"""

import ctypes
import os
import shutil
import signal
import sys
from collections.abc import Sequence

PR_SET_PDEATHSIG = 1


def bind_command_to_parent(command: Sequence[str]) -> list[str]:
    """Return the arguments that run command, or raise FileNotFoundError. The child keeps its process ID."""
    executable = shutil.which(command[0])
    if executable is None:
        raise FileNotFoundError(f"{command[0]} is not an executable")
    return [sys.executable, "-I", "-S", __file__, str(os.getpid()), executable, *command[1:]]


if __name__ == "__main__":
    if ctypes.CDLL(None).prctl(PR_SET_PDEATHSIG, ctypes.c_ulong(signal.SIGKILL)) != 0:
        sys.exit("prctl(PR_SET_PDEATHSIG) failed")
    if os.getppid() == int(sys.argv[1]):
        os.execv(sys.argv[2], sys.argv[2:])
