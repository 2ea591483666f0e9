"""Pauses and throttles single workers of this host's routers."""

import contextlib
import signal
import subprocess
import sys
from collections.abc import Mapping, Sequence, Set

import psutil

from spotmesh.sim.cluster import throttler


def list_workers(supervisor_pid: int) -> list[int]:
    """Return the pids of a router's workers, newest first."""
    workers = []
    with contextlib.suppress(psutil.NoSuchProcess):
        for child in psutil.Process(supervisor_pid).children():
            with contextlib.suppress(psutil.NoSuchProcess):
                if "--multiprocessing-fork" in child.cmdline():
                    workers.append((child.create_time(), child.pid))
    return [pid for _, pid in sorted(workers, reverse=True)]


def select_workers(workers: Sequence[int], count: int | None, previous: Sequence[int]) -> list[int]:
    """Return count workers (None: all): those of previous that remain, then the first of the others."""
    return sorted(workers, key=lambda pid: pid not in previous)[:count]


class WorkerFaults:
    def __init__(self, cpus: Sequence[int] = (), niceness: int = 0) -> None:
        """The throttler gets cpus and niceness. The defaults leave those of this process."""
        self._niceness = niceness
        self._cpus = cpus
        self._paused_pids: Set[int] = frozenset()
        self._cpu_shares: dict[int, float] = {}
        self._throttler: subprocess.Popen[bytes] | None = None

    def apply(self, paused_pids: Set[int], cpu_shares: Mapping[int, float]) -> None:
        """A pause overrides a throttle."""
        shares = {pid: share for pid, share in cpu_shares.items() if pid not in paused_pids and share < 1}
        if shares != self._cpu_shares:
            self._restart_throttler(shares)
        for pid in paused_pids | self._paused_pids:
            throttler.send_signal(pid, signal.SIGSTOP if pid in paused_pids else signal.SIGCONT)
        self._paused_pids = paused_pids

    def _restart_throttler(self, cpu_shares: dict[int, float]) -> None:
        if self._throttler is not None:
            self._throttler.communicate()
        self._cpu_shares, self._throttler = cpu_shares, None
        if cpu_shares:
            arguments = [f"{pid}={share}" for pid, share in cpu_shares.items()]
            self._throttler = subprocess.Popen(
                [sys.executable, "-I", "-S", throttler.__file__, *arguments],
                stdin=subprocess.PIPE,
                start_new_session=True,
            )
            if self._cpus:
                psutil.Process(self._throttler.pid).cpu_affinity(list(self._cpus))
            if self._niceness:
                psutil.Process(self._throttler.pid).nice(self._niceness)
