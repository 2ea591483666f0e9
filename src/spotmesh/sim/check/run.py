"""Loads a run's records from the directories of all its hosts, and notes what is missing from them."""

import math
from collections.abc import Sequence
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, TypeVar

import msgspec
import numpy as np

from spotmesh.config.base import ConfigError
from spotmesh.sim.check.intervals import find_gaps
from spotmesh.sim.records import (
    AuditEvent,
    FaultRecord,
    HostSample,
    ProcessSample,
    RecordError,
    ReplicaAddress,
    RunDirectory,
    RunEnd,
    RunMetadata,
    StatusSample,
    StoreSample,
    UnansweredRequest,
    read_json,
)
from spotmesh.sim.records.files import read_bytes
from spotmesh.sim.scenario import Scenario, read_scenario

MAX_SAMPLE_GAP_S = 15.0

RecordArray = Any
"""A numpy.recarray. Its type stubs lose the fields on indexing."""
_Timed = TypeVar(
    "_Timed",
    AuditEvent,
    FaultRecord,
    HostSample,
    ProcessSample,
    ReplicaAddress,
    StatusSample,
    StoreSample,
    UnansweredRequest,
)


@dataclass
class Run:
    """Every time in these records has been changed to count from time 0. Each list is in order of time."""

    directories: list[RunDirectory]
    scenario: Scenario
    metadata: RunMetadata
    end_s: float = 0.0
    """duration_s, or less if the run was stopped early."""
    problems: list[str] = field(default_factory=list)
    """Why the run is not valid."""
    audit_logs: dict[str, list[AuditEvent]] = field(default_factory=dict)
    faults: list[FaultRecord] = field(default_factory=list)
    status_samples: list[StatusSample] = field(default_factory=list)
    store_samples: list[StoreSample] = field(default_factory=list)
    process_samples: list[ProcessSample] = field(default_factory=list)
    host_samples: list[HostSample] = field(default_factory=list)
    host_names: list[str] = field(default_factory=list)
    """Of each of directories."""
    addresses: list[ReplicaAddress] = field(default_factory=list)
    unanswered_requests: list[UnansweredRequest] = field(default_factory=list)


def load_run(paths: Sequence[Path]) -> Run:
    """Raise ConfigError if paths are not the directories of one run. Lesser defects go to Run.problems."""
    directories = [RunDirectory(path) for path in dict.fromkeys(Path(path).resolve() for path in paths)]
    if not directories:
        raise ConfigError("no run directory was given")
    try:
        host_metadata = [read_json(directory.metadata_file, RunMetadata) for directory in directories]
    except RecordError as error:
        raise ConfigError(f"{error}; expected the directory of a run that reached time 0") from None
    run = Run(directories, _read_recorded_scenario(directories[0]), host_metadata[0])
    for directory, metadata in zip(directories, host_metadata, strict=True):
        if metadata.start_time != run.metadata.start_time:
            raise ConfigError(
                f"{directory.path} and {directories[0].path} have different values of start_time"
            )
    hosts = sorted(metadata.host for metadata in host_metadata)
    if hosts != sorted(run.metadata.hosts):
        run.problems.append(f"the directories are of hosts {hosts}; the run had {sorted(run.metadata.hosts)}")

    for region in run.scenario.regions:
        files = [directory.get_audit_file(region) for directory in directories]
        run.audit_logs[region] = _read_records(run, files, AuditEvent)
        if not any(event.event == "supply" for event in run.audit_logs[region]):
            run.problems.append(f"the audit log of {region} is missing, or has no supply event")
    fault_files = [directory.faults_file for directory in directories]
    run.problems += [f"{path} is missing" for path in fault_files if not path.exists()]
    run.faults = _read_records(run, fault_files, FaultRecord)
    run.status_samples = _read_records(run, [item.status_file for item in directories], StatusSample)
    run.store_samples = _read_records(run, [item.store_file for item in directories], StoreSample)
    run.process_samples = _read_records(run, [item.processes_file for item in directories], ProcessSample)
    run.host_names = [metadata.host for metadata in host_metadata]
    run.host_samples = _read_records(run, [item.hosts_file for item in directories], HostSample)
    run.addresses = _read_records(run, [item.addresses_file for item in directories], ReplicaAddress)
    unanswered_files = [item.unanswered_file for item in directories]
    run.unanswered_requests = _read_records(run, unanswered_files, UnansweredRequest)
    run.end_s = _find_end(run)
    _check_coverage(run)
    return run


def parse_binary_records(data: bytes, fields: list[tuple[str, str]], offset: int = 0) -> RecordArray:
    """Return the whole records in data, from offset."""
    record_type = np.dtype(fields)
    count = (len(data) - offset) // record_type.itemsize
    return np.frombuffer(data, record_type, count, offset).view(np.recarray)


def _read_recorded_scenario(directory: RunDirectory) -> Scenario:
    scenario = read_scenario(directory.scenario_file)
    if not directory.lengths_file.exists():
        return scenario
    key = "conversations" if scenario.traffic.conversations else "lengths"
    traffic = msgspec.structs.replace(scenario.traffic, **{key: str(directory.lengths_file)})
    return msgspec.structs.replace(scenario, traffic=traffic)


def _read_records(run: Run, paths: list[Path], record_type: type[_Timed]) -> list[_Timed]:
    decoder = msgspec.json.Decoder(record_type)
    time_fields = [name for name in ("time", "end_time") if name in record_type.__struct_fields__]
    records = []
    for path in filter(Path.exists, paths):
        errors = []
        for line_number, line in enumerate(read_bytes(path).splitlines(), start=1):
            try:
                record = decoder.decode(line)
            except ValueError as error:
                errors.append(f"{path}, line {line_number}: {error}")
                continue
            times = {name: getattr(record, name) - run.metadata.start_time for name in time_fields}
            records.append(msgspec.structs.replace(record, **times))
        run.problems += errors[:1]
    return sorted(records, key=lambda record: record.time)


def _find_end(run: Run) -> float:
    end_times_s = []
    for directory in run.directories:
        try:
            end_times_s.append(read_json(directory.end_file, RunEnd).time - run.metadata.start_time)
        except RecordError as error:
            run.problems.append(f"the run did not end in order: {error}")
    last_sample_s = run.status_samples[-1].time if run.status_samples else 0.0
    end_s = max(0.0, min(max(end_times_s, default=last_sample_s), run.scenario.duration_s))
    if run.metadata.generator_hosts and min(end_times_s, default=math.inf) < run.scenario.duration_s:
        run.problems.append(f"the run stopped at {min(end_times_s):.1f} s of {run.scenario.duration_s:g} s")
    return end_s


def _check_coverage(run: Run) -> None:
    sample_times_s = {
        "status": [sample.time for sample in run.status_samples],
        "the store": [sample.time for sample in run.store_samples],
    }
    for subject, times_s in sample_times_s.items():
        covered = [(time_s - MAX_SAMPLE_GAP_S / 2, time_s + MAX_SAMPLE_GAP_S / 2) for time_s in times_s]
        for start_s, end_s in find_gaps(covered, 0.0, run.end_s)[:1]:
            run.problems.append(f"{subject} was not sampled near {start_s:.0f} to {end_s:.0f} s")
    if not any(sample.is_reachable for sample in run.store_samples):
        run.problems.append("the store was never read")
    sampled_routers = {sample.name for sample in run.process_samples if sample.role == "router"}
    if missing_routers := sorted({router.name for router in run.metadata.routers} - sampled_routers):
        run.problems.append(f"the CPU time of routers {missing_routers} was not sampled")
