"""The files of a run directory, which are all that the checker reads. Importing this package is cheap.

| file                      | writer    | format                                 |
| ------------------------- | --------- | -------------------------------------- |
| scenario.json             | harness   | spotmesh.sim.scenario.Scenario         |
| run.json                  | harness   | RunMetadata, at time 0                 |
| end.json                  | harness   | RunEnd, after the last other record    |
| faults.jsonl              | harness   | FaultRecord                            |
| status.jsonl              | harness   | StatusSample                           |
| store.jsonl               | harness   | StoreSample                            |
| processes.jsonl           | harness   | ProcessSample                          |
| hosts.jsonl               | harness   | HostSample                             |
| stalls/NAME.PID.bin       | process   | spotmesh.sim.records.stall_log         |
| addresses.jsonl           | market    | ReplicaAddress                         |
| unanswered.jsonl          | network   | UnansweredRequest                      |
| markets/REGION.jsonl      | market    | AuditEvent                             |
| engines/MACHINE.PID.bin   | engine    | spotmesh.sim.records.engine_log        |
| clients/INDEX.*           | generator | spotmesh.sim.records.history           |
"""

from spotmesh.sim.records.files import (
    JsonLinesWriter,
    RecordError,
    RunDirectory,
    read_json,
    write_json,
)
from spotmesh.sim.records.types import (
    AuditEvent,
    FaultRecord,
    HostSample,
    ProcessSample,
    ReplicaAddress,
    RouterEndpoint,
    RunEnd,
    RunMetadata,
    StatusSample,
    StoreSample,
    StoreSampler,
    UnansweredRequest,
)

__all__ = [
    "AuditEvent",
    "FaultRecord",
    "HostSample",
    "JsonLinesWriter",
    "ProcessSample",
    "RecordError",
    "ReplicaAddress",
    "RouterEndpoint",
    "RunDirectory",
    "RunEnd",
    "RunMetadata",
    "StatusSample",
    "StoreSample",
    "StoreSampler",
    "UnansweredRequest",
    "read_json",
    "write_json",
]
