"""What happened to each machine, from the markets' audit logs, the engines' logs and the injected faults."""

import math
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path
from typing import Literal, NamedTuple

import numpy as np
from numpy.typing import NDArray

from spotmesh.protocol.slots import CapacityType
from spotmesh.sim.check.intervals import Interval, find_gaps, merge_intervals
from spotmesh.sim.check.run import RecordArray, Run, parse_binary_records
from spotmesh.sim.records import FaultRecord, ReplicaAddress, UnansweredRequest
from spotmesh.sim.records.engine_log import HEADER, RECORD_FIELDS, EngineEvent
from spotmesh.sim.records.files import read_bytes
from spotmesh.sim.scenario import derive_fleet_config, resolve_targets
from spotmesh.sim.scenario.events import PEER_ROLES

MAX_BOOT_S = 30.0
"""A machine that ran longer than this must have an engine log."""
RECORD_DELAY_S = 1.0

FaultKind = Literal["killed", "hung", "slow", "handover"]


class ReplicaFault(NamedTuple):
    kind: FaultKind
    start_s: float
    end_s: float
    speed: float = 1.0
    """Of the engine meanwhile, if it is alive."""
    affects_requests: bool = True
    """False for a partition that leaves the replica its routers."""


@dataclass
class Machine:
    machine_id: str
    slot_id: str
    region: str
    zone: str
    capacity_type: CapacityType
    launch_s: float
    machine_type: str = ""
    is_reserved: bool = False
    units: float = 1.0
    """Its capacity, in replicas of the default type."""
    notice_s: float = math.inf
    end_s: float = math.inf
    is_reclaimed: bool = False
    """It got a notice, or the market took it without one."""
    faults: list[ReplicaFault] = field(default_factory=list)
    unanswered_requests: list[UnansweredRequest] = field(default_factory=list)
    host: str = ""
    ready_intervals: list[Interval] = field(default_factory=list)
    """While its engine could generate: loaded, and neither hung nor paused."""

    def exclude_hangs(self, start_s: float, end_s: float) -> list[Interval]:
        """Return the parts of an interval in which the engine was neither hung nor paused."""
        return find_gaps(
            [(item.start_s, item.end_s) for item in self.faults if item.speed == 0], start_s, end_s
        )

    def is_faulted_at(self, time_s: float) -> bool:
        is_taken = self.is_reclaimed and time_s >= min(self.notice_s, self.end_s)
        return is_taken or any(fault.start_s <= time_s <= fault.end_s for fault in self.faults)


class EngineLog(NamedTuple):
    machine: Machine
    token_count: int
    prompt_tokens: int
    cached_tokens: int
    records: RecordArray
    """Its times count from time 0."""


def build_machines(run: Run) -> list[Machine]:
    """Return the service's machines, without ready_intervals, which read_engine_logs() adds."""
    machines: dict[tuple[str, str | None], Machine] = {}
    config = derive_fleet_config(run.scenario)
    for region, events in run.audit_logs.items():
        for event in events:
            machine = machines.get((region, event.machine_id))
            if event.event not in ("launch", "notice", "terminate") or event.slot_id is None:
                continue
            if event.event == "launch" and event.machine_id and event.zone and event.capacity_type:
                machine = Machine(
                    event.machine_id,
                    event.slot_id,
                    region,
                    event.zone,
                    event.capacity_type,
                    event.time,
                    event.machine_type,
                    bool(event.reservation_id),
                    config.get_capacity_units(event.machine_type),
                )
                machines.setdefault((region, event.machine_id), machine)
            elif machine is None:
                run.problems.append(f"the audit log of {region} has no launch of {event.machine_id}")
            elif event.event == "notice":
                machine.notice_s = min(machine.notice_s, event.time)
                machine.is_reclaimed = True
            elif event.event == "terminate":
                machine.end_s = min(machine.end_s, event.time)
                machine.is_reclaimed |= event.cause == "reclaim"
    for machine in machines.values():
        if machine.is_reclaimed and machine.end_s < math.inf:
            machine.faults.append(ReplicaFault("killed", machine.end_s, machine.end_s))
    for fault in run.faults:
        zones = resolve_targets(run.scenario, fault.targets)
        names = set(fault.names) if fault.role == "replica" else set()
        for machine in machines.values():
            # The market ends the machines of a lost region just before the harness records the fault.
            start_s = fault.time - (RECORD_DELAY_S if fault.type == "region_outage" else 0.0)
            is_running = machine.launch_s <= fault.end_time and start_s <= machine.end_s
            if is_running and (machine.machine_id in names or (machine.region, machine.zone) in zones):
                machine.faults.append(_create_replica_fault(fault))
    _assign_unanswered_requests(run, {machine.machine_id: machine for machine in machines.values()})
    return list(machines.values())


def read_engine_logs(run: Run, machines: list[Machine]) -> Iterator[EngineLog]:
    """Yield the logs one at a time, since they are large, and fill in each machine's host and readiness."""
    paths: defaultdict[str, list[Path]] = defaultdict(list)
    hosts = {}
    for directory, host in zip(run.directories, run.host_names, strict=True):
        for path in sorted(directory.engines_directory.glob("*.*.bin")):
            machine_id = path.name.rsplit(".", 2)[0]
            paths[machine_id].append(path)
            hosts[machine_id] = host
    for machine in machines:
        machine.host = hosts.get(machine.machine_id, "")
        machine_paths = paths.pop(machine.machine_id, [])
        if not machine_paths and min(machine.end_s, run.end_s) - machine.launch_s > MAX_BOOT_S:
            run.problems.append(f"machine {machine.machine_id} has no engine log")
        logs = [read_engine_log(run, machine, path) for path in machine_paths]
        machine.ready_intervals = _find_ready_intervals(machine, logs)
        yield from logs
    run.problems += [f"{extra_paths[0]}: no audit log has this machine" for extra_paths in paths.values()]


def count_by_second(intervals: list[Interval], end_s: float) -> NDArray[np.int64]:
    """Return how many of the half-open intervals contain each whole second from 0 to end_s."""
    seconds = np.arange(math.floor(end_s) + 1)
    starts, ends = np.sort(np.array(intervals, dtype=np.float64).reshape(-1, 2), axis=0).T
    return np.searchsorted(starts, seconds, side="right") - np.searchsorted(ends, seconds, side="right")


def count_ready(machines: list[Machine], end_s: float) -> NDArray[np.int64]:
    return count_by_second([interval for item in machines for interval in item.ready_intervals], end_s)


def sum_ready_units(machines: list[Machine], end_s: float) -> NDArray[np.float64]:
    total = np.zeros(math.floor(end_s) + 1)
    for units in {machine.units for machine in machines}:
        total += units * count_ready([item for item in machines if item.units == units], end_s)
    return total


def cuts_off_role(partition: FaultRecord, role: str) -> bool:
    """Return whether the partition can separate its targets from a process of that role."""
    return partition.peer == role or partition.peer not in PEER_ROLES


def _create_replica_fault(fault: FaultRecord) -> ReplicaFault:
    if fault.type in ("kill", "region_outage"):
        return ReplicaFault("killed", fault.time, fault.end_time)
    if fault.type == "partition":
        return ReplicaFault(
            "hung", fault.time, fault.end_time, affects_requests=cuts_off_role(fault, "router")
        )
    return ReplicaFault("slow" if fault.speed else "hung", fault.time, fault.end_time, fault.speed or 0.0)


def _assign_unanswered_requests(run: Run, machines: dict[str, Machine]) -> None:
    by_address: dict[str, Machine | None] = {}
    records: list[ReplicaAddress | UnansweredRequest] = [*run.addresses, *run.unanswered_requests]
    for record in sorted(records, key=lambda record: record.time):
        if isinstance(record, ReplicaAddress):
            by_address[record.address] = machines.get(record.machine_id)
        elif machine := by_address.get(record.address):
            machine.unanswered_requests.append(record)


def read_engine_log(run: Run, machine: Machine, path: Path) -> EngineLog:
    data = read_bytes(path)
    # An empty file is a process that was killed before it could write the header.
    if 0 < len(data) < HEADER.size:
        run.problems.append(f"{path} is truncated inside its header")
    data = data.ljust(HEADER.size, b"\0")
    token_count, record_count, prompt_tokens, cached_tokens = HEADER.unpack_from(data)
    records = parse_binary_records(data, RECORD_FIELDS, HEADER.size).copy()
    if len(records) < record_count:
        run.problems.append(f"{path} is truncated: it has {len(records)} of {record_count} records")
    records["time"] -= run.metadata.start_time
    return EngineLog(machine, token_count, prompt_tokens, cached_tokens, records)


def _find_ready_intervals(machine: Machine, logs: list[EngineLog]) -> list[Interval]:
    ready_times_s: list[float] = []
    end_times_s = [machine.end_s, *(fault.start_s for fault in machine.faults if fault.kind == "killed")]
    for log in logs:
        kinds, times_s = log.records.kind, log.records.time
        ready_times_s += times_s[kinds == EngineEvent.READY].tolist()
        end_times_s += times_s[
            np.isin(kinds, [EngineEvent.LOAD, EngineEvent.CRASH, EngineEvent.STOP])
        ].tolist()
    return merge_intervals(
        interval
        for start_s in ready_times_s
        for interval in machine.exclude_hangs(
            start_s, min([machine.end_s, *(end_s for end_s in end_times_s if end_s > start_s)])
        )
    )
