"""Tells a loaded router's workers whether another router has room for the requests that they refuse.

If none has, a transport that asks the others only multiplies the work of refusing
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


def list_peer_addresses(config: ServiceConfig, name: str) -> list[str]:
    """Return the other routers of the geography, or all others if it has none."""
    geographies = {key: config.regions[router.region].geography for key, router in config.routers.items()}
    others = [key for key in config.routers if key != name]
    nearby = [key for key in others if geographies[key] == geographies[name]]
    return [config.routers[key].admin_address for key in nearby or others]


async def fetch_weight(security: SecurityConfig, address: str) -> float:
    """A router of 0.3.0 answers 404, and is assumed to have room. One that does not answer has none."""
    try:
        body = await call_admin(address, security, WEIGHT_PATH, timeout_s=PROBE_TIMEOUT_S)
        return msgspec.json.decode(body, type=float)
    except AdminError as error:
        return float(error.status == 404)
    except msgspec.DecodeError:
        return 0.0


class PeerWeights:
    def __init__(
        self,
        addresses: list[str],
        get_own_weight: Callable[[], float],
        fetch_peer_weight: Callable[[str], Awaitable[float]],
        on_change: Callable[[PeerRoom], None],
        rng: random.Random,
    ) -> None:
        self._addresses = addresses
        self._get_own_weight = get_own_weight
        self._fetch_peer_weight = fetch_peer_weight
        self._on_change = on_change
        self._rng = rng
        self._has_room = True
        self._best_addresses: list[str] = []
        """The best peer of the previous sample stays in the next, so that a rare good one is not lost."""

    async def run(self) -> None:
        while self._addresses:
            await asyncio.sleep(PROBE_INTERVAL_S)
            await self.compare_weights()

    async def compare_weights(self) -> None:
        """A router with room asks nobody. Its few refusals are by chance, so others would serve them."""
        has_room = True
        if (min_weight := self._get_own_weight() + MIN_WEIGHT_ADVANTAGE) <= 1:
            sample = self._rng.sample(self._addresses, min(SAMPLE_SIZE, len(self._addresses)))
            addresses = list(dict.fromkeys(self._best_addresses + sample))[:SAMPLE_SIZE]
            weights = await asyncio.gather(*map(self._fetch_peer_weight, addresses))
            weight, address = max(zip(weights, addresses, strict=True))
            has_room, self._best_addresses = weight >= min_weight, [address]
        if has_room != self._has_room:
            self._has_room = has_room
            self._on_change(PeerRoom(has_room))
