"""Builds the policy that the configuration names."""

from spotmesh.config.service import FleetConfig
from spotmesh.policy.base import Policy
from spotmesh.policy.baselines import EvenSpreadPolicy, OnDemandPolicy
from spotmesh.policy.risk import RiskPolicy
from spotmesh.policy.spothedge import SpotHedgePolicy


def create_policy(config: FleetConfig, seed: int) -> Policy:
    if not any(region.get_machine_types() for region in config.regions.values()):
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
