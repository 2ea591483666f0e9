"""The last hour of the merged status, for the dashboard's charts.

The leader stores its samples, one minute per key, and a controller that starts loads them.
"""

import asyncio
import contextlib
from collections import deque
from collections.abc import Awaitable, Callable

import msgspec

from spotmesh.controller.observation.observer import CONNECT_PERIOD_S, Observer
from spotmesh.controller.state.keys import HISTORY_KEY_PREFIX, decode_value
from spotmesh.protocol.status import FigureGroup, ServiceStatus
from spotmesh.store.base import Put, Store, StoreUnavailableError, get_prefix_end

SAMPLE_INTERVAL_S = 2.0
RETENTION_S = 3600.0
CHUNK_DURATION_S = 60.0
CHUNK_COUNT = round(RETENTION_S / CHUNK_DURATION_S) + 1
"""Keys are reused in rotation, so none has to be deleted."""
STORE_INTERVAL_S = 10.0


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
    is_degraded: bool = False
    unknown_figures: tuple[FigureGroup, ...] = ()


class _Chunk(msgspec.Struct, frozen=True):
    samples: list[Sample] = []


class StatusHistory:
    def __init__(self) -> None:
        self._samples: deque[Sample] = deque(maxlen=round(RETENTION_S / SAMPLE_INTERVAL_S))

    def add_status(self, status: ServiceStatus) -> None:
        self._samples.append(_create_sample(status))

    def list_samples(self, after_time: float) -> list[Sample]:
        return [sample for sample in self._samples if sample.time > after_time]

    async def sample_periodically(
        self, observer: Observer, fetch_status: Callable[[], Awaitable[ServiceStatus]]
    ) -> None:
        while True:
            await asyncio.sleep(SAMPLE_INTERVAL_S)
            started_at = observer.get_time()
            status = await fetch_status()
            # After a start or a stall, the status lacks the reports that have not arrived yet.
            if started_at - observer.get_observation_start() >= CONNECT_PERIOD_S:
                # A merged status may have another process's time, and samples must stay in order.
                self.add_status(msgspec.structs.replace(status, time=started_at))

    async def store_periodically(self, store: Store, is_leader: Callable[[], bool]) -> None:
        is_loaded, stored_time = False, 0.0
        while True:
            with contextlib.suppress(StoreUnavailableError):
                if not is_loaded:
                    await self._load_samples(store)
                    is_loaded = True
                elif is_leader():
                    stored_time = await self._store_samples(store, stored_time)
            await asyncio.sleep(STORE_INTERVAL_S)

    async def _load_samples(self, store: Store) -> None:
        result = await store.read_range(HISTORY_KEY_PREFIX, get_prefix_end(HISTORY_KEY_PREFIX))
        stored = [
            sample for entry in result.entries for sample in decode_value(entry.value, _Chunk()).samples
        ]
        earlier = [sample for sample in stored if not self._samples or sample.time < self._samples[0].time]
        earlier.sort(key=lambda sample: sample.time)
        self._samples = deque([*earlier, *self._samples], maxlen=self._samples.maxlen)

    async def _store_samples(self, store: Store, after_time: float) -> float:
        """Write each chunk that has a sample after after_time, and return the time of the last sample."""
        chunks: dict[int, _Chunk] = {}
        for sample in self._samples:
            chunks.setdefault(int(sample.time // CHUNK_DURATION_S), _Chunk()).samples.append(sample)
        for index, chunk in chunks.items():
            if chunk.samples[-1].time > after_time:
                await store.commit(
                    [], [Put(f"{HISTORY_KEY_PREFIX}{index % CHUNK_COUNT}", msgspec.json.encode(chunk))]
                )
                after_time = chunk.samples[-1].time
        return after_time


def _create_sample(status: ServiceStatus) -> Sample:
    traffic, regions = status.traffic, status.regions.values()
    return Sample(
        time=status.time,
        capacity_streams=traffic.capacity_streams,
        offered_streams=traffic.offered_streams,
        ready_replicas=status.ready_replicas,
        starting_replicas=status.replicas.get("launching", 0) + status.replicas.get("loading", 0),
        replicas_under_notice=sum(region.replicas_under_notice for region in regions),
        on_demand_replicas=sum(region.on_demand_replicas - region.reserved_replicas for region in regions),
        refusals_per_s=traffic.refusals_per_s,
        failures_per_s=sum(traffic.failures_by_cause.values()),
        ttft_p99_s=traffic.ttft_p99_s,
        ttft_target_s=status.ttft_target_s,
        is_degraded=status.health == "degraded",
        unknown_figures=tuple(status.unknown_figures),
    )
