"""The JSON records of a run directory. Every time is in Unix seconds."""

from collections.abc import Iterable
from typing import Literal

import msgspec

from spotmesh.protocol.slots import CapacityType, SlotRecord, SlotState


class Record(msgspec.Struct, frozen=True, omit_defaults=True):
    pass


class RouterEndpoint(Record, frozen=True, kw_only=True):
    name: str
    url: str
    region: str
    host: str = "local"
    worker_count: int = 1
    """Clients of a geography choose among its routers in proportion to this."""
    weight_port: int | None = None
    forwarding_port: int | None = None
    """With several hosts, the generators on its host take other generators' requests for it here."""


class RunMetadata(Record, frozen=True, kw_only=True):
    """The same on every host, except for `host`."""

    start_time: float
    """Time 0. Write the file at least 1 s earlier, with the generators already started."""
    api_key: str
    model: str
    routers: list[RouterEndpoint]
    generator_hosts: list[str]
    """The host of each generator, by index. Empty if the run sends no traffic."""
    control_regions: dict[str, dict[str, str]] = {}
    """For the controllers, the ledgers and their stores: by role, the region of each instance by its name."""
    host: str = "local"
    hosts: list[str] = msgspec.field(default_factory=lambda: ["local"])
    policy: str = ""
    store: str = ""
    ca_file: str | None = None
    """Verifies routers whose url is https."""
    has_emulated_delays: bool = True
    """False if the network itself has the round trips, so that clients add none."""
    has_client_addresses: bool = False
    """Whether each generator connects to its own host's routers from a loopback address of its own."""
    is_streaming: bool = True
    """False, for benchmarks: clients make non-streaming calls, which have only the end deadline."""
    reuses_connections: bool = True
    """False, for benchmarks: clients open a connection per attempt."""


def derive_resident_key(api_key: str, geography: str) -> str:
    """Return the API key of the clients that are limited to geography."""
    return f"{api_key}-{geography}"


class RunEnd(Record, frozen=True):
    time: float
    """Faults, samples and audit logs are whole up to this time."""


class FaultRecord(Record, frozen=True, kw_only=True):
    """Written by each host when an event starts, except for the events that markets play."""

    type: Literal["kill", "pause", "throttle", "partition", "slow_replicas", "region_outage"]
    time: float
    end_time: float
    role: str | None = None
    names: list[str] = []
    """The affected instances' names, or machine IDs if role is `replica`."""
    targets: list[str] = []
    """Of a region_outage, or a partition by targets: the regions or REGION/ZONE names."""
    peer: str | None = None
    """A partition's `from`."""
    speed: float | None = None


class ReplicaAddress(Record, frozen=True):
    """From this time on, address is the machine's."""

    time: float
    address: str
    machine_id: str


class UnansweredRequest(Record, frozen=True):
    """A router wrote the request to a replica's address, which then fell silent or closed the connection."""

    time: float
    address: str
    request_key: int


class StatusSample(Record, frozen=True, kw_only=True):
    """What `spotmesh status` said. At least one host samples it about once a second."""

    time: float
    """When the query began."""
    end_time: float
    health: str
    """`healthy`, `degraded`, or `unknown` if nothing answered."""


class SlotSummary(Record, frozen=True, array_like=True):
    state: SlotState
    machine_id: str | None


class StoreSample(Record, frozen=True, kw_only=True):
    """One read of the control store's slot records. One host reads them about once a second."""

    time: float
    is_reachable: bool = True
    changes: dict[str, SlotSummary | None] = {}
    """By slot ID, against the last successful read. None: the record has closed."""


class StoreSampler:
    """Turns successive reads of all slot records into StoreSamples."""

    def __init__(self) -> None:
        self._slots: dict[str, SlotSummary] = {}

    def create_sample(self, time: float, records: Iterable[SlotRecord] | None) -> StoreSample:
        """records is None if the read failed."""
        if records is None:
            return StoreSample(time=time, is_reachable=False)
        slots = {record.slot_id: SlotSummary(record.state, record.machine_id) for record in records}
        changes: dict[str, SlotSummary | None] = dict.fromkeys(self._slots.keys() - slots.keys())
        changes.update(item for item in slots.items() if self._slots.get(item[0]) != item[1])
        self._slots = slots
        return StoreSample(time=time, changes=changes)


class ProcessSample(Record, frozen=True, kw_only=True):
    """One process. Sampled at time 0, every few seconds, and at the end. A few replicas suffice."""

    time: float
    role: str
    name: str
    """The instance. A router's supervisor and workers share it, and differ in pid."""
    pid: int
    cpu_s: float
    """User and system time since the process started."""
    memory_bytes: int
    descriptor_count: int
    disk_bytes: int = 0
    """The size of a store member's data directory."""
    kernel_s: float = 0.0
    """The system time in cpu_s."""
    run_queue_s: float = 0.0
    """The time for which its threads could run, but waited for a CPU."""
    is_helper: bool = False
    """It supervises, and another process of the instance does the work."""


class HostSample(Record, frozen=True, kw_only=True):
    """The times of all of a host's CPUs since it started."""

    time: float
    host: str
    total_s: float
    busy_s: float
    disk_wait_s: float
    steal_s: float
    """The hypervisor ran another machine."""
    packet_count: int = 0
    """Sent and received on its busiest interface other than loopback."""


class AuditEvent(Record, frozen=True, kw_only=True):
    """The fields of a market's audit log that the checker reads. A line may have others."""

    time: float
    event: str
    """`launch`, `notice`, `terminate`, `call` or `supply`."""
    machine_id: str | None = None
    slot_id: str | None = None
    zone: str | None = None
    capacity_type: CapacityType | None = None
    machine_type: str = ""
    reservation_id: str = ""
    pid: int | None = None
    cause: str | None = None
    """Of `terminate`: `reclaim` if the market took the machine."""
    operation: str | None = None
    """Of `call`: `launch` (with zone and capacity_type), or another operation."""
    result: str | None = None
    """Of `call`: `ok`, `stockout`, or another error."""
    sellable_count: int | None = None
    """Of `supply`, logged at the start and on every change: spot and on-demand machines on sale now."""
