"""Samples status, the slot records and the processes' resources for the checker."""

import asyncio
import contextlib
import time
from collections.abc import Awaitable, Callable, Iterator
from pathlib import Path

import psutil

from spotmesh.controller.admin.client import fetch_status
from spotmesh.protocol.slots import SLOT_PREFIX, SlotRecord, decode_slot
from spotmesh.protocol.status import ServiceStatus
from spotmesh.sim.cluster.faults import SELECTION_LEAD_S, sleep_until
from spotmesh.sim.cluster.host import HostProcesses
from spotmesh.sim.cluster.plan import STORE_ROLES
from spotmesh.sim.cluster.processes import list_group_members
from spotmesh.sim.cluster.worker_faults import list_workers
from spotmesh.sim.records import HostSample, JsonLinesWriter, ProcessSample, StatusSample, StoreSampler
from spotmesh.sim.scenario import Scenario
from spotmesh.sim.scenario.events import SlowReplicasEvent
from spotmesh.store.base import Store, StoreUnavailableError, get_prefix_end
from spotmesh.store.factory import open_store

SAMPLE_INTERVAL_S = 1.0
PROCESS_SAMPLE_INTERVAL_S = 5.0
SAMPLED_REPLICAS_PER_MARKET = 2
SLOT_READ_LEADS_S = (60, 30, 10, 4, 2, 1)
"""Before an event's targets are chosen. The earlier reads serve if the store is unavailable by then."""


def list_slot_read_times_s(scenario: Scenario, now_s: float) -> list[float]:
    """Return when a host other than the observer reads the slot records. Reads that are overdue become one.

    A read per second from each of 100 hosts would take a core of the store that the run measures.
    """
    return sorted(
        {
            max(now_s, event.at_s - SELECTION_LEAD_S - lead_s)
            for event in scenario.events
            if isinstance(event, SlowReplicasEvent) or getattr(event, "role", None) == "replica"
            for lead_s in SLOT_READ_LEADS_S
        }
    )


class Recorder:
    def __init__(self, host: HostProcesses) -> None:
        self.status: ServiceStatus | None = None
        """The last sample. Only the observer host has one."""
        self.slots: list[SlotRecord] = []
        """The last successful read."""
        self._host = host
        self._plan = host.plan
        self._store_sampler = StoreSampler()
        self._router_pids: dict[int, set[int]] = {}

    async def record_service(self, time_zero: float) -> None:
        """Sample status and slot records until cancelled. Other hosts read the records to choose targets."""
        config = self._plan.config
        store = open_store(config.control_store, config.security)
        try:
            if self._plan.is_observer:
                async with asyncio.TaskGroup() as tasks:
                    tasks.create_task(_repeat_call(lambda: self._sample_slots(store), SAMPLE_INTERVAL_S))
                    tasks.create_task(_repeat_call(self._sample_status, SAMPLE_INTERVAL_S))
            for time_s in list_slot_read_times_s(self._plan.scenario, time.time() - time_zero):
                await sleep_until(time_zero + time_s)
                await self._sample_slots(store)
        finally:
            await store.close()

    async def record_processes(self) -> None:
        await _repeat_call(self.sample_processes, PROCESS_SAMPLE_INTERVAL_S)

    async def sample_processes(self) -> None:
        pids = self._host.table.get_pids()
        samples = await asyncio.to_thread(lambda: list(self._measure_processes(pids)))
        _append_records(self._plan.directory.processes_file, *samples)
        _append_records(self._plan.directory.hosts_file, _measure_host(self._plan.host_name))
        for name, group_id in self._host.table.get_pids().items():
            if self._host.roles[name] == "router" and pids.get(name) == group_id:
                # A router replaces a dead worker, which would otherwise hide a crash.
                router_pids = {sample.pid for sample in samples if sample.name == name}
                lost_pids = self._router_pids.get(group_id, set()) - router_pids
                lost_pids -= self._host.faulted_worker_pids
                self._router_pids[group_id] = router_pids
                if lost_pids:
                    self._host.report_failure(
                        f"workers {sorted(lost_pids)} of {name} exited; see logs/{name}.log"
                    )

    async def _sample_status(self) -> None:
        start_time = time.time()
        self.status = await fetch_status(self._plan.config)
        health = "unknown" if self.status.source == "none" else self.status.health
        _append_records(
            self._plan.directory.status_file,
            StatusSample(time=start_time, end_time=time.time(), health=health),
        )

    async def _sample_slots(self, store: Store) -> None:
        slots = None
        with contextlib.suppress(StoreUnavailableError):
            result = await store.read_range(SLOT_PREFIX, get_prefix_end(SLOT_PREFIX))
            self.slots = slots = [decode_slot(entry.value) for entry in result.entries]
        if self._plan.is_observer:
            _append_records(
                self._plan.directory.store_file, self._store_sampler.create_sample(time.time(), slots)
            )

    def _measure_processes(self, pids: dict[str, int]) -> Iterator[ProcessSample]:
        groups = list_group_members(pids.values())
        for name, group_id in pids.items():
            replica_count = 0
            workers = list_workers(group_id) if self._host.roles[name] == "router" else []
            for pid in groups[group_id]:
                with contextlib.suppress(psutil.Error):
                    process, role = psutil.Process(pid), self._host.roles[name]
                    # A market's children are helpers of multiprocessing; its grandchildren are replicas.
                    if role == "market" and pid != group_id:
                        if process.ppid() == group_id:
                            continue
                        role, replica_count = "replica", replica_count + 1
                    cpu_times = process.cpu_times()
                    yield ProcessSample(
                        time=time.time(),
                        role=role,
                        name=name,
                        pid=pid,
                        cpu_s=round(cpu_times.user + cpu_times.system, 3),
                        memory_bytes=process.memory_info().rss,
                        descriptor_count=process.num_fds(),
                        disk_bytes=_measure_disk_usage(self._plan.data_directory / name)
                        if pid == group_id
                        else 0,
                        kernel_s=round(cpu_times.system, 3),
                        run_queue_s=_measure_run_queue_time(pid),
                        is_helper=pid not in workers
                        if role == "router"
                        else role in STORE_ROLES and pid == group_id,
                    )
                if replica_count == SAMPLED_REPLICAS_PER_MARKET:
                    break


async def _repeat_call(function: Callable[[], Awaitable[None]], interval_s: float) -> None:
    while True:
        next_time = time.monotonic() + interval_s
        await function()
        await asyncio.sleep(next_time - time.monotonic())


def _append_records(path: Path, *records: object) -> None:
    with contextlib.closing(JsonLinesWriter(path)) as writer:
        for record in records:
            writer.write(record)


def _measure_host(name: str) -> HostSample:
    times = psutil.cpu_times()
    busy_s = times.user + times.nice + times.system + times.irq + times.softirq
    return HostSample(
        time=time.time(),
        host=name,
        total_s=busy_s + times.idle + times.iowait + times.steal,
        busy_s=busy_s,
        disk_wait_s=times.iowait,
        steal_s=times.steal,
        packet_count=max(
            (
                counters.packets_sent + counters.packets_recv
                for interface, counters in psutil.net_io_counters(pernic=True).items()
                if interface != "lo"
            ),
            default=0,
        ),
    )


def _measure_run_queue_time(pid: int) -> float:
    """psutil does not read the scheduler's statistics."""
    nanoseconds = 0
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        for path in Path(f"/proc/{pid}/task").glob("*/schedstat"):
            nanoseconds += int(path.read_bytes().split()[1])
    return round(nanoseconds / 1e9, 3)


def _measure_disk_usage(directory: Path) -> int:
    byte_count = 0
    # etcd and `kill` events delete files during the scan.
    with contextlib.suppress(FileNotFoundError):
        for path in directory.rglob("*"):
            byte_count += path.stat().st_size
    return byte_count
