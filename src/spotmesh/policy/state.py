"""What a policy has learned, as it is stored for the next leader."""

import msgspec

from spotmesh.policy.forecast import ForecastState
from spotmesh.policy.hazard import HazardState, Ratio
from spotmesh.policy.prices import AcceptedPrice
from spotmesh.policy.storm import StormState
from spotmesh.protocol.slots import Offering


class PolicyState(msgspec.Struct):
    forecast: ForecastState
    refusing_offerings: list[Offering]
    hazard: HazardState | None = None
    shortfall_share: Ratio | None = None
    storm: StormState | None = None
    reserves_region_slots: bool = False
    prices: list[AcceptedPrice] = []
    resident_shares: dict[str, float] | None = None
