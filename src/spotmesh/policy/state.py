"""What a policy has learned, as it is stored for the next leader."""

import contextlib
import math
from collections.abc import Mapping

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


def merge_states(values_by_policy: Mapping[str, bytes], policy_name: str) -> bytes | None:
    """Return the state for policy_name. What all policies learn comes from the one that measured last."""
    states: dict[str, PolicyState] = {}
    for name, value in values_by_policy.items():
        with contextlib.suppress(msgspec.DecodeError):
            states[name] = msgspec.json.decode(value, type=PolicyState)

    def get_rank(name: str) -> tuple[float, bool]:
        estimates = states[name].forecast.recent_estimates
        return estimates[-1][0] if estimates else -math.inf, name == policy_name

    newest_name = max(states, key=get_rank, default=policy_name)
    if newest_name == policy_name:
        return values_by_policy.get(policy_name)
    state = states[newest_name]
    if own := states.get(policy_name):
        state.hazard, state.shortfall_share, state.storm = own.hazard, own.shortfall_share, own.storm
    return msgspec.json.encode(state)
