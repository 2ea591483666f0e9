"""Separates a market's reclaims from the failures of single machines."""

from collections.abc import Iterable, Sequence

from spotmesh.policy.base import MarketEvent
from spotmesh.policy.hazard import DROP_GAP_S, MIN_INFORMATIVE_COUNT
from spotmesh.policy.topology import Topology


class LossFilter:
    """A crash or a closed link looks like a reclaim without a notice, but says nothing about its pool.

    Such a loss is withheld until the pool has another within DROP_GAP_S, unless few replicas are left there.
    """

    def __init__(self, topology: Topology) -> None:
        self._topology = topology
        self._last_losses: dict[int, tuple[MarketEvent, bool]] = {}
        """By pool, with whether the event is withheld."""

    def select_events(self, events: Iterable[MarketEvent], held_counts: Sequence[int]) -> list[MarketEvent]:
        selected = []
        for event in events:
            is_withheld = False
            if event.kind == "preempted":
                pool = self._topology.pool_by_offering[event.offering]
                previous, was_withheld = self._last_losses.get(pool, (None, False))
                if previous is None or event.time - previous.time > DROP_GAP_S:
                    is_withheld = not event.has_notice and held_counts[pool] >= MIN_INFORMATIVE_COUNT
                elif was_withheld:
                    selected.append(previous)
                self._last_losses[pool] = event, is_withheld
            if not is_withheld:
                selected.append(event)
        return selected
