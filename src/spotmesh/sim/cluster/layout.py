"""Names and ports of all processes of a run. Every host computes the same layout from the same inputs."""

import itertools
import math
from collections import Counter, defaultdict
from collections.abc import Callable, Mapping
from dataclasses import dataclass
from typing import Literal

from spotmesh.config.router import SIZED_STREAMS_PER_WORKER
from spotmesh.config.service import FleetConfig
from spotmesh.sim.cluster.hosts import Host
from spotmesh.sim.network.topology import Endpoint, Listener, Role, Route, Topology
from spotmesh.sim.scenario import Scenario
from spotmesh.sim.scenario.events import Event, PartitionEvent, ReclaimEvent, RegionOutageEvent
from spotmesh.sim.scenario.fleet import compute_mean_stream_s
from spotmesh.sim.scenario.lengths import load_lengths
from spotmesh.sim.scenario.scaling import scale_count

REQUESTS_PER_S_PER_WORKER = 400
"""Sizes the routers for answers that are too short to reach SIZED_STREAMS_PER_WORKER."""
STREAMS_PER_OVERFLOW_AGENT = 2000
SPARE_REPLICA_PORTS = 16
"""For machines that outlive their zone's capacity while under notice."""

PortName = Literal["main", "admin", "peer", "peer_proxy", "supervisor", "weight"]
PORT_NAMES: tuple[PortName, ...] = ("main", "admin", "peer", "peer_proxy", "supervisor", "weight")
SHARDED_ROLES = ("ledger", "ledger_store")
STORE_CLIENT_ROLES: dict[Role, tuple[Role, ...]] = {
    "store": ("store", "controller", "router"),
    "ledger_store": ("ledger_store", "ledger"),
}


@dataclass(frozen=True)
class Instance:
    endpoint: Endpoint
    host_name: str
    host_address: str
    first_port: int

    @property
    def name(self) -> str:
        return self.endpoint.name

    def get_port(self, port_name: PortName) -> int:
        return self.first_port + PORT_NAMES.index(port_name)

    def get_address(self, port_name: PortName = "main") -> str:
        return f"{self.host_address}:{self.get_port(port_name)}"


@dataclass(frozen=True)
class Layout:
    hosts: Mapping[str, Host]
    instances: list[Instance]
    replica_listeners: dict[tuple[str, str], Listener]
    """By host name and region."""
    routes: dict[tuple[str, Role], list[Route]]
    """By host name and store role. Each entry is one proxy process."""
    topology: Topology

    @property
    def shard_count(self) -> int:
        return 1 + max(instance.endpoint.shard_index for instance in self.instances)

    def get_market(self, region: str) -> Instance:
        return next(item for item in self.list_instances("market") if item.endpoint.region == region)

    def list_instances(self, role: Role, shard_index: int | None = None) -> list[Instance]:
        return [
            item
            for item in self.instances
            if item.endpoint.role == role and shard_index in (None, item.endpoint.shard_index)
        ]


def create_layout(
    scenario: Scenario,
    fleet: FleetConfig,
    hosts: Mapping[str, Host],
    port_allocators: Mapping[str, Callable[[int], int]],
    *,
    emulate_delays: bool,
    shard_count: int = 1,
) -> Layout:
    instances = []
    replica_listeners = {}
    name_counts: Counter[str] = Counter()
    for host_name, host in hosts.items():
        allocate_ports = port_allocators[host_name]
        regions_by_role: dict[Role, tuple[str, ...]] = {
            "store": host.store_members,
            "ledger_store": host.ledger_store_members,
            "market": host.markets,
            "ledger": host.ledgers,
            "controller": host.controllers,
            "router": host.routers,
            "overflow": tuple(
                region for region in _list_overflow_regions(scenario) if region in host.markets
            ),
        }
        for role, regions in regions_by_role.items():
            shard_indexes = host.list_shards(shard_count) if role in SHARDED_ROLES else [0]
            for shard_index, region in itertools.product(shard_indexes, regions):
                prefix = f"{role}-{region}" if role in ("market", "router") else role.replace("_", "-")
                name_counts[prefix] += 1
                endpoint = Endpoint(
                    role,
                    prefix if role == "market" else f"{prefix}-{name_counts[prefix]}",
                    region,
                    shard_index,
                )
                instances.append(Instance(endpoint, host_name, host.address, allocate_ports(len(PORT_NAMES))))
        for region in host.markets + host.replicas:
            port_count = _count_replica_ports(scenario, region)
            endpoint = Endpoint("replica", "", region)
            replica_listeners[host_name, region] = Listener(
                endpoint, host.address, allocate_ports(port_count), port_count
            )

    listeners = [
        Listener(item.endpoint, item.host_address, item.first_port, len(PORT_NAMES)) for item in instances
    ]
    geographies = scenario.geographies if emulate_delays else []
    topology = Topology(
        listeners=[*replica_listeners.values(), *listeners],
        geographies={name: region.geography for name, region in fleet.regions.items()},
        round_trips_s={
            first: {second: fleet.get_round_trip_s(first, second) for second in geographies}
            for first in geographies
        },
        has_partitions=any(
            isinstance(event, PartitionEvent | RegionOutageEvent) for event in scenario.events
        ),
        captures_requests=any(map(_silences_replicas, scenario.events)),
    )
    routes = _create_routes(instances, port_allocators) if topology.is_emulated else {}
    return Layout(hosts, instances, replica_listeners, routes, topology)


def _list_overflow_regions(scenario: Scenario) -> list[str]:
    """Return the region of each overflow agent: the first of the endpoint's geography."""
    if (overflow := scenario.overflow) is None:
        return []
    region = next(
        name for name, item in scenario.regions.items() if overflow.geography in (None, item.geography)
    )
    return [region] * math.ceil(overflow.max_streams / STREAMS_PER_OVERFLOW_AGENT)


def _silences_replicas(event: Event) -> bool:
    """Return whether replicas may stop answering without a warning to routers."""
    if isinstance(event, ReclaimEvent):
        return event.notice_s == 0
    return isinstance(event, PartitionEvent | RegionOutageEvent) or getattr(event, "role", None) == "replica"


def _count_replica_ports(scenario: Scenario, region: str) -> int:
    spec = scenario.regions[region]
    pools = [pool for zone in spec.zones.values() for pool in zone.get_pools().values()]
    capacity = spec.on_demand_capacity + spec.reserved_capacity + sum(pool.spot_capacity for pool in pools)
    return min(capacity, scenario.service.max_replicas) + SPARE_REPLICA_PORTS


def _create_routes(
    instances: list[Instance], port_allocators: Mapping[str, Callable[[int], int]]
) -> dict[tuple[str, Role], list[Route]]:
    """Give each member a proxy for its peers, and each of its clients a proxy port of its own."""
    routes: dict[tuple[str, Role], list[Route]] = {}
    for member in instances:
        role = member.endpoint.role
        if role not in STORE_CLIENT_ROLES:
            continue
        routes.setdefault((member.host_name, role), []).append(
            Route(
                listen_address=member.get_address("peer_proxy"),
                target_address=member.get_address("peer"),
                destination=member.endpoint,
                source=None,
            )
        )
        for client in instances:
            is_same_shard = client.endpoint.shard_index == member.endpoint.shard_index
            if client.endpoint.role in STORE_CLIENT_ROLES[role] and is_same_shard and client != member:
                routes.setdefault((client.host_name, role), []).append(
                    Route(
                        listen_address=f"{client.host_address}:{port_allocators[client.host_name](1)}",
                        target_address=member.get_address(),
                        destination=member.endpoint,
                        source=client.endpoint,
                    )
                )
    return routes


def count_router_workers(scenario: Scenario, layout: Layout) -> dict[str, int]:
    """Size each router, by name, for its peak load."""
    stream_s = compute_mean_stream_s(scenario, load_lengths(scenario))
    workers_per_request_rate = max(stream_s / SIZED_STREAMS_PER_WORKER, 1 / REQUESTS_PER_S_PER_WORKER)
    return {
        router.name: layout.hosts[router.host_name].workers_per_router
        or max(1, math.ceil(rate * workers_per_request_rate))
        for router, rate in _compute_peak_rates(scenario, layout).items()
    }


def assign_generators(scenario: Scenario, layout: Layout, generator_count: int) -> list[str]:
    """Return the host of each traffic generator. Hosts get shares that follow their routers' load."""
    host_rates: defaultdict[str, float] = defaultdict(float)
    for router, rate in _compute_peak_rates(scenario, layout).items():
        host_rates[router.host_name] += rate
    total_rate = sum(host_rates.values())
    hosts = []
    for name, rate in host_rates.items():
        hosts += [name] * scale_count(generator_count, rate / total_rate if total_rate else 1)
    return hosts


def _compute_peak_rates(scenario: Scenario, layout: Layout) -> dict[Instance, float]:
    """Split each geography's peak request rate over its routers, by workers_per_router where it is given."""
    traffic = scenario.traffic
    times_s = traffic.list_breakpoints_s(scenario.duration_s)
    rates: dict[Instance, float] = {}
    for geography in scenario.geographies:
        peak_rate = max(
            traffic.get_total_rate(time_s) * traffic.get_origin_shares(time_s).get(geography, 0.0)
            for time_s in times_s
        )
        weights = {
            router: layout.hosts[router.host_name].workers_per_router or 1
            for router in layout.list_instances("router")
            if scenario.regions[router.endpoint.region].geography == geography
        }
        rates |= {router: peak_rate * weight / sum(weights.values()) for router, weight in weights.items()}
    return rates
