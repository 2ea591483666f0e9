"""Spot prices from the Retail Prices API, which needs no credentials."""

from datetime import UTC, datetime

import aiohttp
import msgspec

from spotmesh.providers.azure.options import AzureOptions
from spotmesh.providers.base import ThrottledError, UnknownOutcomeError


class _Meter(msgspec.Struct, rename="camel"):
    retail_price: float
    sku_name: str
    product_name: str
    effective_start_date: datetime
    effective_end_date: datetime | None = None

    def is_linux_spot_price(self, now: datetime) -> bool:
        product_name = self.product_name.replace(" ", "")
        return (
            self.sku_name.endswith(" Spot")
            and not any(word in product_name for word in ("Windows", "CloudServices"))
            and self.effective_start_date <= now <= (self.effective_end_date or now)
        )


class _PricePage(msgspec.Struct, rename="pascal"):
    items: list[_Meter]
    next_page_link: str | None = None


async def fetch_spot_price(options: AzureOptions) -> float | None:
    """Return the price of options.vm_size in USD per hour."""
    values = {
        "serviceName": "Virtual Machines",
        "priceType": "Consumption",
        "armRegionName": options.location,
        "armSkuName": options.vm_size,
    }
    query = {"$filter": " and ".join(f"{name} eq '{value}'" for name, value in values.items())}
    url: str | None = options.prices_url
    meters: list[_Meter] = []
    timeout = aiohttp.ClientTimeout(total=options.timeout_s)
    try:
        async with aiohttp.ClientSession(timeout=timeout, raise_for_status=True, trust_env=True) as session:
            while url:
                async with session.get(url, params=query) as response:
                    page = msgspec.json.decode(await response.read(), type=_PricePage)
                meters += page.items
                url, query = page.next_page_link, {}
    except (aiohttp.ClientError, TimeoutError, msgspec.DecodeError) as error:
        is_throttled = isinstance(error, aiohttp.ClientResponseError) and error.status == 429
        error_type = ThrottledError if is_throttled else UnknownOutcomeError
        raise error_type(f"cannot read {options.prices_url}: {str(error) or 'timeout'}") from None
    now = datetime.now(UTC)
    meters = [meter for meter in meters if meter.is_linux_spot_price(now)]
    return max(meters, key=lambda meter: meter.effective_start_date).retail_price if meters else None
