"""Plays a scenario's faults of processes and links. Markets play the others.

A lost region's processes must close no connection. So they are stopped and cut off, and killed only at the
end of the outage. Its market ends its machines.
"""

import asyncio
import logging
import random
import signal
import time
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field

from spotmesh.protocol.slots import SlotRecord
from spotmesh.sim.cluster.disks import DISKS_BY_SEVERITY, Disk, replace_disk, save_disk
from spotmesh.sim.cluster.host import HostProcesses
from spotmesh.sim.cluster.layout import SHARDED_ROLES
from spotmesh.sim.cluster.plan import STORE_ROLES
from spotmesh.sim.cluster.selection import (
    LEADER_TIMEOUT_S,
    ROLES_WITH_LEADER,
    find_leader,
    list_ready_replicas,
    order_targets,
    take_targets,
)
from spotmesh.sim.cluster.worker_faults import WorkerFaults, list_workers, select_workers
from spotmesh.sim.network.topology import Partition
from spotmesh.sim.records import FaultRecord, JsonLinesWriter
from spotmesh.sim.scenario import resolve_targets
from spotmesh.sim.scenario.events import (
    KillEvent,
    PartitionEvent,
    PauseEvent,
    RegionOutageEvent,
    SlowReplicasEvent,
    ThrottleEvent,
)
from spotmesh.sim.scenario.scaling import scale_count
from spotmesh.sim.scenario.targets import list_regions, resolve_whole_regions

SELECTION_LEAD_S = LEADER_TIMEOUT_S + 0.5
"""Targets are chosen this early, so that no host kills the leader before another has asked who leads."""
WORKER_POLL_INTERVAL_S = 1.0
"""A throttle passes to a worker's replacement within this time."""
REBOOT_LEAD_S = 0.25
"""A lost region's processes are killed this long before the outage ends, so that no later request breaks."""

FaultEvent = KillEvent | PauseEvent | ThrottleEvent | PartitionEvent | SlowReplicasEvent | RegionOutageEvent
logger = logging.getLogger(__name__)


@dataclass(frozen=True, eq=False)
class Fault:
    event: FaultEvent
    names: list[str]
    """Instance names, or machine IDs."""
    partition: Partition | None = None
    worker_pids: dict[str, list[int]] = field(default_factory=dict)
    """By router name, for a throttle or a pause."""
    killed_names: list[str] = field(default_factory=list)
    """For a region_outage that is about to end."""


async def sleep_until(unix_time: float) -> None:
    await asyncio.sleep(unix_time - time.time())


class FaultInjector:
    def __init__(self, host: HostProcesses, get_slots: Callable[[], Iterable[SlotRecord]]) -> None:
        self._host = host
        self._plan = host.plan
        self._scenario = host.plan.scenario
        self._get_slots = get_slots
        self._faults: list[Fault] = []
        self._killed_disks: dict[str, Disk] = {}
        self._paused_names: set[str] = set()
        self._worker_faults = WorkerFaults(
            host.plan.cpus.shared_cpus if host.plan.cpus else (), min(0, host.plan.settings.router_niceness)
        )
        self._apply_lock = asyncio.Lock()

    async def save_disks(self) -> None:
        """Copy the data directories that an event will restore."""
        events = self._scenario.events
        roles = {event.role for event in events if isinstance(event, KillEvent) and event.disk == "old"}
        for instance in self._plan.local_instances:
            if instance.endpoint.role in roles and instance.endpoint.role in STORE_ROLES:
                self._host.table.send_signal(instance.name, signal.SIGSTOP)
                await asyncio.to_thread(save_disk, self._plan.data_directory / instance.name)
                self._host.table.send_signal(instance.name, signal.SIGCONT)

    async def play_events(self, time_zero: float) -> None:
        writer = JsonLinesWriter(self._plan.directory.faults_file)
        try:
            async with asyncio.TaskGroup() as tasks:
                for index, event in enumerate(self._scenario.events):
                    if isinstance(event, FaultEvent):
                        tasks.create_task(
                            self._play_event(event, f"{self._scenario.seed}/{index}", time_zero, writer)
                        )
        finally:
            self._worker_faults.apply(frozenset(), {})
            writer.close()

    async def _play_event(
        self, event: FaultEvent, salt: str, time_zero: float, writer: JsonLinesWriter
    ) -> None:
        start_time, end_time = time_zero + event.at_s, time_zero + event.end_s
        # A host that rejoins cannot learn which targets the others chose, but it knows a partition's targets.
        has_fixed_targets = (
            isinstance(event, PartitionEvent | RegionOutageEvent) and event.targets is not None
        )
        if self._plan.is_rejoining and time.time() > (end_time if has_fixed_targets else start_time):
            return
        await sleep_until(start_time - SELECTION_LEAD_S)
        fault = await self._create_fault(event, salt)
        await sleep_until(start_time)
        logger.info(
            "at %g s: %s %s",
            event.at_s,
            event.type,
            ", ".join(getattr(event, "targets", None) or fault.names),
        )
        writer.write(self._create_record(fault, end_time))
        self._faults.append(fault)
        await self._apply_faults()
        while isinstance(event, ThrottleEvent) and time.time() + WORKER_POLL_INTERVAL_S < end_time:
            await asyncio.sleep(WORKER_POLL_INTERVAL_S)
            self._apply_worker_faults()
        if isinstance(event, RegionOutageEvent):
            await sleep_until(end_time - REBOOT_LEAD_S)
            fault.killed_names.extend(fault.names)
            await self._apply_faults()
        await sleep_until(end_time)
        self._faults.remove(fault)
        await self._apply_faults()

    async def _create_fault(self, event: FaultEvent, salt: str) -> Fault:
        if isinstance(event, RegionOutageEvent):
            regions = resolve_whole_regions(self._scenario, event.targets)
            endpoints = [instance.endpoint for instance in self._plan.layout.instances]
            names = [item.name for item in endpoints if item.region in regions and item.role != "market"]
            return Fault(event, names, Partition(regions=regions))
        zones = resolve_targets(self._scenario, getattr(event, "targets", None) or ["all"])
        replicas = list_ready_replicas(self._get_slots(), zones)
        if isinstance(event, SlowReplicasEvent):
            return Fault(event, order_targets(replicas, salt)[: scale_count(len(replicas), event.fraction)])
        if event.role is None or event.count is None:
            assert isinstance(event, PartitionEvent)
            return Fault(event, [], self._create_zone_partition(event, zones))
        faulted_names = {name for fault in self._faults for name in fault.names}
        if event.role == "replica":
            names = take_targets(order_targets(replicas, salt, last_names=faulted_names), event.count)
            endpoint_names = [replicas[name].address or "" for name in names]
        else:
            instances = self._plan.layout.list_instances(event.role)
            leader = None
            if event.role in ROLES_WITH_LEADER and event.count != "all":
                # Every shard has a leader, and all hosts must choose the same one.
                shard_count = self._plan.layout.shard_count if event.role in SHARDED_ROLES else 1
                shard_index = random.Random(salt).randrange(shard_count)
                candidates = self._plan.layout.list_instances(event.role, shard_index)
                leader = await find_leader(candidates, self._plan.config.security)
                if leader is None:
                    logger.warning("the event at %g s found no leader of role %s", event.at_s, event.role)
            names = order_targets(
                (item.name for item in instances), salt, leader=leader, last_names=faulted_names
            )
            names = endpoint_names = take_targets(names, event.count)
        if not isinstance(event, PartitionEvent):
            return Fault(event, names)
        return Fault(event, names, self._create_partition(event, frozenset(endpoint_names)))

    def _create_partition(
        self, event: PartitionEvent, names: frozenset[str], regions: frozenset[str] = frozenset()
    ) -> Partition:
        return Partition(
            names=names,
            regions=regions,
            peer_role=event.from_role,
            peer_regions=frozenset(list_regions(self._scenario, event.from_geography)),
            is_one_way=event.one_way,
        )

    def _create_zone_partition(self, event: PartitionEvent, zones: set[tuple[str, str]]) -> Partition:
        """Select every process of a region whose zones are all targets, and otherwise only the replicas."""
        addresses = frozenset(
            slot.address
            for slot in self._get_slots()
            if slot.address and (slot.offering.region, slot.offering.zone) in zones
        )
        regions = resolve_whole_regions(self._scenario, event.targets or [])
        return self._create_partition(event, addresses, regions)

    def _create_record(self, fault: Fault, end_time: float) -> FaultRecord:
        event = fault.event
        targets = set()
        if isinstance(event, PartitionEvent | RegionOutageEvent) and fault.partition:
            for region, zone in resolve_targets(self._scenario, event.targets or []):
                targets.add(region if region in fault.partition.regions else f"{region}/{zone}")
        return FaultRecord(
            type=event.type,  # type: ignore[arg-type]
            time=time.time(),
            end_time=end_time,
            role="replica" if isinstance(event, SlowReplicasEvent) else getattr(event, "role", None),
            names=fault.names,
            targets=sorted(targets),
            peer=getattr(event, "peer", None),
            speed=getattr(event, "speed", None),
        )

    async def _apply_faults(self) -> None:
        """Bring the processes to the harshest state that any fault in force requires."""
        async with self._apply_lock:
            disks: dict[str, Disk] = {}
            paused_names: set[str] = set()
            speeds: dict[str, float] = {}
            for fault in self._faults:
                for name in fault.names:
                    if isinstance(fault.event, KillEvent) or name in fault.killed_names:
                        candidates: tuple[Disk, ...] = (
                            getattr(fault.event, "disk", "keep"),
                            disks.get(name, "keep"),
                            self._killed_disks.get(name, "keep"),
                        )
                        disks[name] = max(candidates, key=DISKS_BY_SEVERITY.index)
                    elif isinstance(fault.event, RegionOutageEvent) or (
                        isinstance(fault.event, PauseEvent) and fault.event.workers is None
                    ):
                        paused_names.add(name)
                    elif isinstance(fault.event, SlowReplicasEvent):
                        speeds[name] = min(fault.event.speed, speeds.get(name, fault.event.speed))
            self._host.update_state(
                partitions=tuple(fault.partition for fault in self._faults if fault.partition),
                killed_machines=frozenset(disks),
                paused_machines=frozenset(paused_names),
                machine_speeds=speeds,
            )
            await self._apply_instance_faults(disks, paused_names)

    async def _apply_instance_faults(self, disks: dict[str, Disk], paused_names: set[str]) -> None:
        table = self._host.table
        local_names = {instance.name for instance in self._plan.local_instances}
        for name in disks:
            table.kill_process(name)
        for name in (self._killed_disks.keys() - disks.keys()) & local_names:
            await asyncio.to_thread(replace_disk, self._plan.data_directory / name, self._killed_disks[name])
            self._host.restart_instance(name)
        for name in paused_names | self._paused_names:
            table.send_signal(name, signal.SIGSTOP if name in paused_names else signal.SIGCONT)
        self._killed_disks, self._paused_names = disks, paused_names
        self._apply_worker_faults()

    def _apply_worker_faults(self) -> None:
        pids = self._host.table.get_pids()
        paused_pids: set[int] = set()
        cpu_shares: dict[int, float] = {}
        for fault in self._faults:
            event = fault.event
            for name in pids.keys() & fault.names:
                if isinstance(event, ThrottleEvent):
                    workers = fault.worker_pids[name] = select_workers(
                        list_workers(pids[name]), event.workers, fault.worker_pids.get(name, [])
                    )
                    cpu_shares |= {pid: min(event.cpu_share, cpu_shares.get(pid, 1.0)) for pid in workers}
                elif isinstance(event, PauseEvent) and event.role == "router":
                    # The replacement of a paused worker runs.
                    workers = list_workers(pids[name])
                    selected = fault.worker_pids.setdefault(name, select_workers(workers, event.workers, []))
                    paused_pids.update(set(selected) & set(workers))
        self._host.faulted_worker_pids |= paused_pids | cpu_shares.keys()
        self._worker_faults.apply(paused_pids, cpu_shares)
