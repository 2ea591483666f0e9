"""The operating system processes of one host. Each instance leads a process group with its children."""

import asyncio
import contextlib
import os
import signal
import subprocess
import sys
import time
from collections.abc import Iterable, Mapping, Sequence
from pathlib import Path

import psutil

from spotmesh.sim.cluster import reaper

STOP_TIMEOUT_S = 3.0
LOG_TAIL_LENGTH = 3000


class ClusterError(Exception):
    """The run cannot continue. The message names the process or the condition that failed."""


class ProcessTable:
    def __init__(self, logs_directory: Path, environment: Mapping[str, str]) -> None:
        logs_directory.mkdir(exist_ok=True)
        self._logs_directory = logs_directory
        self._environment = environment
        self._commands: dict[str, tuple[Sequence[str], Sequence[int], int]] = {}
        self._running: dict[str, subprocess.Popen[bytes]] = {}
        self._killed: list[subprocess.Popen[bytes]] = []
        self._reaper = subprocess.Popen(
            [sys.executable, "-I", "-S", reaper.__file__],
            stdin=subprocess.PIPE,
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
            bufsize=0,
            start_new_session=True,
        )

    def get_pids(self) -> dict[str, int]:
        return {name: process.pid for name, process in self._running.items()}

    def start_process(
        self, name: str, command: Sequence[str], cpus: Sequence[int] = (), niceness: int = 0
    ) -> None:
        """The process's children inherit cpus and niceness. The defaults leave those of this process."""
        self._commands[name] = (command, cpus, niceness)
        with self._get_log_file(name).open("ab") as log_file:
            self._running[name] = subprocess.Popen(
                command,
                stdin=subprocess.DEVNULL,
                stdout=log_file,
                stderr=subprocess.STDOUT,
                env=self._environment,
                process_group=0,
            )
        self._update_reaper()
        if cpus:
            os.sched_setaffinity(self._running[name].pid, cpus)
        if niceness:
            os.setpriority(os.PRIO_PROCESS, self._running[name].pid, niceness)

    def restart_process(self, name: str) -> None:
        self.start_process(name, *self._commands[name])

    def send_signal(self, name: str, signal_number: int) -> None:
        """Signal the instance and its children, if it is running."""
        if name in self._running:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(self._running[name].pid, signal_number)

    def kill_process(self, name: str) -> None:
        if name in self._running:
            self.send_signal(name, signal.SIGKILL)
            self._killed.append(self._running.pop(name))
            self._update_reaper()

    def collect_exits(self) -> dict[str, int]:
        """Return the exit codes of instances that ended without kill_process() since the last call."""
        self._killed = [process for process in self._killed if process.poll() is None]
        exit_codes = {
            name: process.returncode for name, process in self._running.items() if process.poll() is not None
        }
        for name in exit_codes:
            self.kill_process(name)
        return exit_codes

    def describe_exit(self, name: str, exit_code: int) -> str:
        log_file = self._get_log_file(name)
        log_tail = log_file.read_bytes()[-LOG_TAIL_LENGTH:].decode(errors="replace").rstrip()
        return f"{name} exited unexpectedly with code {exit_code}. {log_file} ends with:\n{log_tail}"

    async def stop_processes(self, names: Iterable[str]) -> None:
        """Send SIGTERM to each instance, and SIGKILL to its group after STOP_TIMEOUT_S at most."""
        processes = {name: self._running[name] for name in names if name in self._running}
        for name, process in processes.items():
            process.terminate()
            self.send_signal(name, signal.SIGCONT)
        deadline = time.monotonic() + STOP_TIMEOUT_S
        while time.monotonic() < deadline and any(process.poll() is None for process in processes.values()):
            await asyncio.sleep(0.02)
        for name in processes:
            self.kill_process(name)

    def close(self) -> None:
        """Kill what is left, and return once it is gone."""
        for name in list(self._running):
            self.kill_process(name)
        for process in self._killed:
            process.wait()
        group_ids = [process.pid for process in self._killed]
        deadline = time.monotonic() + STOP_TIMEOUT_S
        while time.monotonic() < deadline and any(list_group_members(group_ids).values()):
            time.sleep(0.02)
        self._reaper.communicate()

    def _get_log_file(self, name: str) -> Path:
        return self._logs_directory / f"{name}.log"

    def _update_reaper(self) -> None:
        assert self._reaper.stdin is not None
        self._reaper.stdin.write(" ".join(map(str, self.get_pids().values())).encode() + b"\n")


def list_group_members(group_ids: Iterable[int]) -> dict[int, list[int]]:
    members: dict[int, list[int]] = {group_id: [] for group_id in group_ids}
    for pid in psutil.pids():
        with contextlib.suppress(ProcessLookupError, KeyError):
            members[os.getpgid(pid)].append(pid)
    return members
