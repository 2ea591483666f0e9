"""Current prices. A missing or implausible one leaves the last accepted price in force."""

from collections.abc import Mapping

import msgspec

from spotmesh.policy.topology import Topology
from spotmesh.protocol.slots import Offering

PRICE_INTERVAL_S = 60.0
"""How often the controller and the offline simulator fetch prices."""
MAX_PRICE_FACTOR = 10.0
"""Between a current and a configured price, either way. Two years of GCE's GPU prices stay within 5."""


def is_plausible_price(price: float, configured_price: float) -> bool:
    return configured_price / MAX_PRICE_FACTOR <= price <= configured_price * MAX_PRICE_FACTOR


class AcceptedPrice(msgspec.Struct, frozen=True, array_like=True):
    offering: Offering
    configured_price: float
    price: float


class PriceTracker:
    """Keeps `topology.prices` current."""

    def __init__(self, topology: Topology) -> None:
        self._topology = topology
        self._configured_prices = list(topology.prices)

    def apply_prices(self, prices: Mapping[Offering, float]) -> None:
        topology = self._topology
        for offering, price in prices.items():
            pool = topology.pool_by_offering.get(offering)
            if pool is not None and is_plausible_price(price, self._configured_prices[pool]):
                topology.prices[pool] = price

    def export_prices(self) -> list[AcceptedPrice]:
        rows = zip(self._topology.offerings, self._configured_prices, self._topology.prices, strict=True)
        return [AcceptedPrice(*row) for row in rows if row[1] != row[2]]

    def restore_prices(self, prices: list[AcceptedPrice]) -> None:
        """A price that the operator has edited since replaces the stored one."""
        configured = dict(zip(self._topology.offerings, self._configured_prices, strict=True))
        self.apply_prices(
            {
                item.offering: item.price
                for item in prices
                if configured.get(item.offering) == item.configured_price
            }
        )
