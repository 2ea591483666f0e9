"""Which router an attempt goes to. No I/O."""

import random
from collections.abc import Collection
from itertools import chain

from spotmesh.sim.records import RunMetadata
from spotmesh.sim.scenario import Scenario
from spotmesh.sim.traffic.arrivals import Arrival
from spotmesh.sim.traffic.load_balancer import LoadBalancer


def list_distant_routers(scenario: Scenario, metadata: RunMetadata) -> list[int]:
    """Return the indexes of the routers in geographies for which this host sends no request."""
    geographies = [scenario.regions[router.region].geography for router in metadata.routers]
    own_geographies = {
        geography
        for router, geography in zip(metadata.routers, geographies, strict=True)
        if router.host == metadata.host or router.host not in metadata.generator_hosts
    }
    return [index for index, geography in enumerate(geographies) if geography not in own_geographies]


class RouterSelector:
    """Without load_balancer, clients are static."""

    def __init__(self, scenario: Scenario, metadata: RunMetadata, load_balancer: LoadBalancer | None) -> None:
        self.router_count = len(metadata.routers)
        self._load_balancer = load_balancer
        self._is_single_host = len(metadata.hosts) == 1
        self._geographies = [scenario.regions[router.region].geography for router in metadata.routers]
        self._round_trips_s = {
            pair: round_trip_ms / 1000
            for first, row in scenario.round_trip_ms.items()
            for second, round_trip_ms in row.items()
            for pair in ((first, second), (second, first))
        }
        self._router_groups = {origin: self._group_routers(origin) for origin in scenario.traffic.origins}

    def get_round_trip_s(self, origin: str, router_index: int) -> float:
        return self._round_trips_s.get((origin, self._geographies[router_index]), 0.0)

    def choose_router(self, arrival: Arrival, previous_index: int, failed_indexes: Collection[int]) -> int:
        """Return a router that has not failed this request, if there is one.

        A static client keeps previous_index, and otherwise prefers its own geography. So does a weighted
        client while no router is ready. A client with a residency limit uses only its own geography.
        """
        groups = self._router_groups[arrival.geography]
        if arrival.is_resident:
            groups = groups[:1]
        if failed_indexes:
            groups = [[index for index in group if index not in failed_indexes] for group in groups]
        if self._load_balancer:
            # With several hosts, the arrival's router is the one on this generator's host.
            preferred_index = None if self._is_single_host else arrival.router_index
            for group in groups:
                if (index := self._load_balancer.choose_router(group, preferred_index)) is not None:
                    return index
        if previous_index not in failed_indexes:
            return previous_index
        candidates = groups[0] or sorted(chain(*groups)) or [arrival.router_index]
        return random.Random(arrival.seed + len(failed_indexes)).choice(candidates)

    def _group_routers(self, origin: str) -> list[list[int]]:
        """Return each geography's routers: origin's, and then the nearest first."""
        names = sorted(
            dict.fromkeys(self._geographies),
            key=lambda name: (name != origin, self._round_trips_s.get((origin, name), 0.0)),
        )
        return [[index for index, item in enumerate(self._geographies) if item == name] for name in names]
