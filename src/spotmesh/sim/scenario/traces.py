"""Spot capacity traces."""

import itertools
import math
from collections.abc import Iterator
from pathlib import Path
from typing import Annotated

import msgspec

from spotmesh.config.base import NonNegativeFloat
from spotmesh.config.document import convert_document, read_document
from spotmesh.sim.scenario.schema import PoolSpec


class TraceMetadata(msgspec.Struct, frozen=True):
    gap_seconds: Annotated[float, msgspec.Meta(ge=0.1, le=1e9)]


class Trace(msgspec.Struct, frozen=True):
    metadata: TraceMetadata
    data: Annotated[list[NonNegativeFloat], msgspec.Meta(min_length=1)]


def load_trace(path: str) -> Trace:
    return convert_document(read_document(Path(path), is_json=True), Trace, path)


def iterate_capacity_changes(zone: PoolSpec) -> Iterator[tuple[float, int]]:
    """Yield (time_s, spot capacity) at time 0 and at each change. A trace wraps, so this may not end."""
    if zone.trace is None:
        yield 0.0, zone.spot_capacity
        return
    trace = load_trace(zone.trace)
    gap_s, maximum = trace.metadata.gap_seconds, max(trace.data) or 1.0
    capacities = [math.floor(round(zone.spot_capacity * value / maximum, 9)) for value in trace.data]
    offset_s = zone.trace_offset_s % (gap_s * len(capacities))
    first_index = int(offset_s // gap_s)
    capacity = capacities[first_index % len(capacities)]
    yield 0.0, capacity
    if len(set(capacities)) == 1:
        return
    for index in itertools.count(first_index + 1):
        if capacities[index % len(capacities)] != capacity:
            capacity = capacities[index % len(capacities)]
            yield index * gap_s - offset_s, capacity
