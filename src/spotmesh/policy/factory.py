"""Builds the policy that the configuration names."""

from spotmesh.config.service import FleetConfig
from spotmesh.policy.base import Policy
from spotmesh.policy.baselines import EvenSpreadPolicy, OnDemandPolicy
from spotmesh.policy.risk import RiskPolicy
from spotmesh.policy.spothedge import SpotHedgePolicy
from spotmesh.policy.topology import can_buy_machines


def create_policy(config: FleetConfig, seed: int) -> Policy:
    if not can_buy_machines(config):
        # Reservations are never reclaimed, so every policy would do the same.
        return OnDemandPolicy(config)
    match config.policy.name:
        case "risk":
            return RiskPolicy(config)
        case "spothedge":
            return SpotHedgePolicy(config, seed)
        case "even-spread":
            return EvenSpreadPolicy(config)
        case "on-demand":
            return OnDemandPolicy(config)
