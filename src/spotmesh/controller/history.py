"""The last hour of this controller's status, for the dashboard's charts."""

from collections import deque

import msgspec

from spotmesh.protocol.status import ServiceStatus

SAMPLE_INTERVAL_S = 2.0
RETENTION_S = 3600.0


class Sample(msgspec.Struct, frozen=True, gc=False):
    time: float
    capacity_streams: int
    offered_streams: float | None
    ready_replicas: int
    starting_replicas: int
    replicas_under_notice: int
    on_demand_replicas: int
    refusals_per_s: float
    failures_per_s: float
    ttft_p99_s: float | None
    ttft_target_s: float | None


class StatusHistory:
    def __init__(self) -> None:
        self._samples: deque[Sample] = deque(maxlen=round(RETENTION_S / SAMPLE_INTERVAL_S))

    def add_status(self, status: ServiceStatus) -> None:
        self._samples.append(_create_sample(status))

    def list_samples(self, after_time: float) -> list[Sample]:
        return [sample for sample in self._samples if sample.time > after_time]


def _create_sample(status: ServiceStatus) -> Sample:
    traffic, regions = status.traffic, status.regions.values()
    return Sample(
        time=status.time,
        capacity_streams=traffic.capacity_streams,
        offered_streams=traffic.offered_streams,
        ready_replicas=status.ready_replicas,
        starting_replicas=status.replicas.get("launching", 0) + status.replicas.get("loading", 0),
        replicas_under_notice=sum(region.replicas_under_notice for region in regions),
        on_demand_replicas=sum(region.on_demand_replicas for region in regions),
        refusals_per_s=traffic.refusals_per_s,
        failures_per_s=sum(traffic.failures_by_cause.values()),
        ttft_p99_s=traffic.ttft_p99_s,
        ttft_target_s=status.ttft_target_s,
    )
