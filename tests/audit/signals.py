"""Faults that the audit injects itself, with signals to the processes of the cluster that it started."""

import asyncio
import contextlib
import itertools
import os
import signal
import subprocess
import time
from pathlib import Path

from tests.audit.record import Fault
from tests.support.cluster import build_command

RESTART_S = 8
"""Allowed for a killed process to serve again."""


def read_command_line(pid):
    """Return b"" if the process has exited."""
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        return Path(f"/proc/{pid}/cmdline").read_bytes()
    return b""


def list_children(parent_pid, command_part):
    paths = Path(f"/proc/{parent_pid}/task").glob("*/children")
    pids = [int(pid) for path in paths for pid in path.read_text().split()]
    return [pid for pid in pids if command_part in read_command_line(pid)]


def send_signal(pids, signal_number):
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, signal_number)


class SignalInjector:
    """A router's index refers to cluster.json's `routers`; other indexes to the processes of that role."""

    def __init__(self, cluster):
        self.faults = []
        self.planned_exits = []
        self._cluster = cluster
        self._started_processes = []
        """Each with its name."""
        self._pids = {process["name"]: process["pid"] for process in cluster.manifest["processes"]}

    def close(self):
        for _, process in self._started_processes:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)
            process.wait()

    def list_exits(self):
        """Of the processes that this injector has started, which the harness does not watch."""
        return [name for name, process in self._started_processes if process.poll() is not None]

    async def kill_replicas(self, count):
        self._kill_machines(self._list_machines()[:count])

    async def kill_regions(self, *regions):
        self._kill_machines([machine for machine in self._list_machines() if machine["region"] in regions])

    async def pause_replicas(self, count, for_s):
        machines = self._list_machines()[-count:]
        await self._pause_processes([each["pid"] for each in machines], for_s, "replica", machines=machines)

    async def kill_worker(self, index):
        name = self._get_name("router", index)
        self._record_fault("router", RESTART_S, name)
        self.planned_exits.append(f"{name} worker")
        send_signal(list_children(self._pids[name], b"spawn_main")[:1], signal.SIGKILL)

    async def pause_worker(self, index, for_s):
        name = self._get_name("router", index)
        await self._pause_processes(list_children(self._pids[name], b"spawn_main")[:1], for_s, "worker", name)

    async def stall_router(self, index, for_s):
        """Pause every worker for less than any timeout, which excuses no failure."""
        name = self._get_name("router", index)
        await self._pause_processes(list_children(self._pids[name], b"spawn_main"), for_s, "throttle", name)

    async def kill_etcd(self, role, index):
        """Its supervisor stays alive."""
        self._record_fault(role, RESTART_S)
        send_signal(list_children(self._pids[self._get_name(role, index)], b"etcd"), signal.SIGKILL)

    async def pause_etcd(self, role, index, for_s):
        await self._pause_processes(
            list_children(self._pids[self._get_name(role, index)], b"etcd"), for_s, role
        )

    async def pause_process(self, role, index, for_s):
        """A router's workers keep running, so none of its requests is excused."""
        await self._pause_processes([self._pids[self._get_name(role, index)]], for_s, role)

    async def kill_and_restart(self, role, index, for_s):
        name = self._get_name(role, index)
        self._record_fault(role, for_s + RESTART_S, name if role == "router" else None)
        self.planned_exits.append(name)
        send_signal([self._pids[name]], signal.SIGKILL)
        await asyncio.sleep(for_s)
        self._start_process(role, name)

    async def replace_router(self, index):
        """Start a successor, then SIGTERM the old router. This is no fault, and excuses nothing."""
        name = self._get_name("router", index)
        old_pid = self._pids[name]
        self.planned_exits.append(name)
        self._start_process("router", name)
        async with asyncio.timeout(60):
            while not await asyncio.to_thread(has_listening_worker, self._pids[name]):
                await asyncio.sleep(0.2)
            send_signal([old_pid], signal.SIGTERM)
            while read_command_line(old_pid):
                await asyncio.sleep(0.2)

    def _get_name(self, role, index):
        return self._cluster.list_processes(role)[index]["name"]

    def _list_machines(self):
        machines = sorted(self._cluster.list_running_machines(), key=lambda machine: machine["time"])
        return [machine for machine in machines if read_command_line(machine["pid"])]

    def _kill_machines(self, machines):
        self._record_fault("replica", 0, machines=machines)
        self.planned_exits += [machine["machine_id"] for machine in machines]
        send_signal([machine["pid"] for machine in machines], signal.SIGKILL)

    def _record_fault(self, role, for_s, router=None, machines=()):
        machine_ids = [machine["machine_id"] for machine in machines]
        self.faults.append(Fault(role, time.time(), time.time() + for_s, router, machine_ids=machine_ids))

    async def _pause_processes(self, pids, for_s, role, router=None, machines=()):
        assert pids, f"no process of role {role} to pause"
        self._record_fault(role, for_s, router, machines)
        send_signal(pids, signal.SIGSTOP)
        try:
            await asyncio.sleep(for_s)
        finally:
            send_signal(pids, signal.SIGCONT)

    def _start_process(self, role, name):
        command = build_command(role, "--config", self._cluster.config_file, "--name", name)
        with (self._cluster.run_directory / "logs" / f"{name}-restarted.log").open("a") as log:
            process = subprocess.Popen(command, stdout=log, stderr=log, start_new_session=True)
        self._started_processes.append((name, process))
        self._pids[name] = process.pid


def has_listening_worker(supervisor_pid):
    """/proc/net/tcp lists listening sockets first. Parsing all its rows would hold the clients' GIL."""
    with open("/proc/net/tcp") as table:
        rows = map(str.split, itertools.islice(table, 1, None))
        listening_rows = itertools.takewhile(lambda row: row[3] == "0A", rows)
        listening_sockets = {f"socket:[{row[9]}]" for row in listening_rows}
    for pid in list_children(supervisor_pid, b"spawn_main"):
        with contextlib.suppress(FileNotFoundError):
            if any(os.readlink(path) in listening_sockets for path in Path(f"/proc/{pid}/fd").iterdir()):
                return True
    return False
