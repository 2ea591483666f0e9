"""Current spot prices, which Compute Engine sets per region and machine type."""

from collections.abc import Mapping, Sequence
from datetime import UTC, datetime

from spotmesh.protocol.slots import Offering
from spotmesh.providers.gce.api import GoogleApi
from spotmesh.providers.gce.errors import ApiError
from spotmesh.providers.gce.insert_body import create_accelerators
from spotmesh.providers.gce.options import GceOptions
from spotmesh.providers.gce.resources import Resource


class _Money(Resource, frozen=True):
    currency_code: str = "USD"
    units: str = "0"
    nanos: int = 0


class _Interval(Resource, frozen=True):
    start_time: datetime


class _PriceRecord(Resource, frozen=True):
    interval: _Interval
    list_price: _Money = _Money()


class _History(Resource, frozen=True):
    price_history: tuple[_PriceRecord, ...] = ()


async def fetch_spot_prices(
    api: GoogleApi, options_by_type: Mapping[str, GceOptions], offerings: Sequence[Offering]
) -> dict[Offering, float]:
    prices: dict[Offering, float] = {}
    for machine_type, options in options_by_type.items():
        matches = [x for x in offerings if (x.machine_type, x.capacity_type) == (machine_type, "spot")]
        if matches and (price := await _fetch_price(api, options)):
            prices |= dict.fromkeys(matches, price)
    return prices


async def _fetch_price(api: GoogleApi, options: GceOptions) -> float | None:
    properties = {
        "machineType": options.machine_type,
        "guestAccelerators": create_accelerators(options),
        "scheduling": {"provisioningModel": "SPOT"},
    }
    path = f"projects/{options.project}/regions/{options.gce_region}/advice/capacityHistory"
    try:
        history = await api.call(
            "POST", path, _History, body={"instanceProperties": properties, "types": ["PRICE"]}
        )
    except ApiError as error:
        if error.http_status not in (400, 404):
            raise
        return None  # Some machine types have no history, and the others still need their prices.
    now = datetime.now(UTC)
    records = [item for item in history.price_history if item.interval.start_time <= now]
    price = max(records, key=lambda item: item.interval.start_time).list_price if records else _Money()
    return int(price.units) + price.nanos / 1e9 if price.currency_code == "USD" else None
