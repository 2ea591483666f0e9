"""Tells a loaded router's workers whether another router has room for the requests that they refuse.

If none has, a transport that asks the others only multiplies the work of refusing. The workers also learn
how many of their streams have moved here from slower routers
(journal/decisions/slow-routers-and-transports.md).
"""

import asyncio
import random
from collections.abc import Awaitable, Callable

import msgspec

from spotmesh.config.security import SecurityConfig
from spotmesh.config.service import ServiceConfig
from spotmesh.router.telemetry.messages import PeerRoom
from spotmesh.runtime.admin import AdminError, call_admin

WEIGHT_PATH = "/weight"
MIN_WEIGHT_ADVANTAGE = 0.25
"""Equally loaded routers differ by less."""
SAMPLE_SIZE = 3
PROBE_INTERVAL_S = 0.5
PROBE_TIMEOUT_S = 1.0


class RouterLoad(msgspec.Struct, frozen=True):
    """The reply at WEIGHT_PATH."""

    weight: float
    stream_count: int = 0
    worker_count: int = 0
    """0 unless the router serves requests."""


def compute_demand_share(own: RouterLoad, peers: list[RouterLoad]) -> float:
    """Return the mean streams per worker of own and peers, over that of own, and at most 1.

    Moving requests between these routers leaves the mean unchanged, whereas a surge raises it.
    """
    if not (own.stream_count and own.worker_count):
        return 1.0
    stream_count = own.stream_count + sum(peer.stream_count for peer in peers)
    worker_count = own.worker_count + sum(peer.worker_count for peer in peers)
    return min(1.0, (stream_count * own.worker_count) / (worker_count * own.stream_count))


def list_peer_addresses(config: ServiceConfig, name: str) -> list[str]:
    """Return the other routers of the geography, or all others if it has none."""
    geographies = {key: config.regions[router.region].geography for key, router in config.routers.items()}
    others = [key for key in config.routers if key != name]
    nearby = [key for key in others if geographies[key] == geographies[name]]
    return [config.routers[key].admin_address for key in nearby or others]


async def fetch_load(security: SecurityConfig, address: str) -> RouterLoad:
    """A router of 0.3.0 answers 404, and is assumed to have room. One that does not answer has none."""
    try:
        body = await call_admin(address, security, WEIGHT_PATH, timeout_s=PROBE_TIMEOUT_S)
        return msgspec.json.decode(body, type=RouterLoad)
    except AdminError as error:
        return RouterLoad(float(error.status == 404))
    except msgspec.DecodeError:
        return RouterLoad(0.0)


class PeerWeights:
    def __init__(
        self,
        addresses: list[str],
        get_own_load: Callable[[], RouterLoad],
        fetch_peer_load: Callable[[str], Awaitable[RouterLoad]],
        on_change: Callable[[PeerRoom], None],
        rng: random.Random,
    ) -> None:
        self._addresses = addresses
        self._get_own_load = get_own_load
        self._fetch_peer_load = fetch_peer_load
        self._on_change = on_change
        self._rng = rng
        self._room = PeerRoom(True)
        self._best_addresses: list[str] = []
        """The best peer of the previous sample stays in the next, so that a rare good one is not lost."""

    async def run(self) -> None:
        while self._addresses:
            await asyncio.sleep(PROBE_INTERVAL_S)
            await self.compare_weights()

    async def compare_weights(self) -> None:
        """A router with room asks nobody. Its few refusals are by chance, so others would serve them."""
        room, own = PeerRoom(True), self._get_own_load()
        if (min_weight := own.weight + MIN_WEIGHT_ADVANTAGE) <= 1:
            sample = self._rng.sample(self._addresses, min(SAMPLE_SIZE, len(self._addresses)))
            addresses = list(dict.fromkeys(self._best_addresses + sample))[:SAMPLE_SIZE]
            peers = await asyncio.gather(*map(self._fetch_peer_load, addresses))
            weight, address = max(zip([peer.weight for peer in peers], addresses, strict=True))
            self._best_addresses = [address]
            # A peer with room has moved no requests away. Its clients may be others, or it is a backup.
            loaded_peers = [peer for peer in peers if peer.weight < min_weight]
            room = PeerRoom(weight >= min_weight, compute_demand_share(own, loaded_peers))
        if room != self._room:
            self._room = room
            self._on_change(room)
