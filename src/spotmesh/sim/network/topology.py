"""Which process listens where, how far apart processes are, and what a partition cuts. No I/O."""

from typing import Literal

import msgspec

Role = Literal[
    "controller",
    "router",
    "replica",
    "store",
    "ledger",
    "ledger_store",
    "market",
    "generator",
    "proxy",
    "overflow",
]


class Endpoint(msgspec.Struct, frozen=True):
    role: Role
    name: str
    """Unique in a run. A replica's name is its HOST:PORT."""
    region: str
    shard_index: int = 0
    """Of a ledger server, or a member of its store."""


class Listener(msgspec.Struct, frozen=True):
    """Consecutive ports that belong to one process, or to the replicas of one region."""

    endpoint: Endpoint
    host: str
    first_port: int
    port_count: int


class Route(msgspec.Struct, frozen=True, kw_only=True):
    """One port of a TCP proxy."""

    listen_address: str
    target_address: str
    destination: Endpoint
    source: Endpoint | None
    """None for an etcd peer address, which all members of a cluster share."""


class Partition(msgspec.Struct, frozen=True, kw_only=True):
    """Cuts the endpoints that names or regions select from all others, or only from the given peers."""

    names: frozenset[str] = frozenset()
    regions: frozenset[str] = frozenset()
    peer_role: Role | None = None
    peer_regions: frozenset[str] = frozenset()
    is_one_way: bool = False
    """The selected endpoints still receive; only what they send is held."""

    def is_cut(self, sender: Endpoint, receiver: Endpoint) -> bool:
        return self._separates(sender, receiver) or (
            not self.is_one_way and self._separates(receiver, sender)
        )

    def _selects(self, endpoint: Endpoint) -> bool:
        return endpoint.name in self.names or endpoint.region in self.regions

    def _separates(self, inside: Endpoint, outside: Endpoint) -> bool:
        if not self._selects(inside) or inside == outside:
            return False
        # A selected endpoint also loses the given peers that are selected themselves.
        if self.peer_regions:
            return outside.region in self.peer_regions
        return outside.role == self.peer_role if self.peer_role else not self._selects(outside)


class Topology(msgspec.Struct, frozen=True, kw_only=True):
    listeners: list[Listener]
    geographies: dict[str, str]
    """By region."""
    round_trips_s: dict[str, dict[str, float]]
    """By both geographies. Empty if the network has delays of its own."""
    has_partitions: bool
    captures_requests: bool = False
    """Whether routers' connections to replicas have a RequestCapture."""

    @property
    def is_emulated(self) -> bool:
        return bool(self.round_trips_s) or self.has_partitions

    def find_endpoint(self, host: str, port: int) -> Endpoint | None:
        for listener in self.listeners:
            if 0 <= port - listener.first_port < listener.port_count and listener.host == host:
                if listener.endpoint.role == "replica":
                    return Endpoint("replica", f"{host}:{port}", listener.endpoint.region)
                return listener.endpoint
        return None

    def get_one_way_delay_s(self, source: Endpoint, destination: Endpoint) -> float:
        if not self.round_trips_s or source.region == destination.region:
            return 0.0
        return self.round_trips_s[self.geographies[source.region]][self.geographies[destination.region]] / 2
