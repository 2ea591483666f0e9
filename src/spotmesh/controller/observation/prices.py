"""The current prices of one region, as its provider reports them."""

import asyncio
from collections.abc import Callable

from spotmesh.config.service import FleetConfig
from spotmesh.policy.prices import MAX_PRICE_FACTOR, PRICE_INTERVAL_S, is_plausible_price
from spotmesh.policy.topology import get_configured_price, list_offerings
from spotmesh.protocol.slots import Offering, describe_pool
from spotmesh.providers.base import ProviderError
from spotmesh.providers.guard import convert_errors
from spotmesh.providers.prices import PriceSource


class PriceFeed:
    def __init__(self, config: FleetConfig, region: str, get_time: Callable[[], float]) -> None:
        self.prices: dict[Offering, float] = {}
        """The last plausible price of each offering that has had one."""
        self.fetch_times: dict[Offering, float] = {}
        """When each of those was reported."""
        self.error: str | None = None
        """Why the last call failed, or why one of its prices was ignored."""
        self._config = config
        self._get_time = get_time
        self._offerings = [
            item for item in list_offerings(config) if item.region == region and not item.reservation_id
        ]

    def get_price(self, offering: Offering) -> float:
        return self.prices.get(offering) or get_configured_price(self._config, offering)

    async def run(self, source: PriceSource) -> None:
        while self._offerings:
            try:
                with convert_errors():
                    self._apply_prices(await source.fetch_prices(self._offerings))
            except ProviderError as error:
                self.error = str(error)
            await asyncio.sleep(PRICE_INTERVAL_S)

    def _apply_prices(self, prices: dict[Offering, float]) -> None:
        self.error = None
        for offering in filter(prices.__contains__, self._offerings):
            price, configured_price = prices[offering], get_configured_price(self._config, offering)
            if is_plausible_price(price, configured_price):
                self.prices[offering], self.fetch_times[offering] = price, self._get_time()
            else:
                self.error = (
                    f"the {offering.capacity_type} price {price:g} of {describe_pool(offering)} is not "
                    f"within a factor of {MAX_PRICE_FACTOR:g} of the configured {configured_price:g}"
                )
