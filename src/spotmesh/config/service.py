"""The root of the service configuration."""

from typing import Any

from spotmesh.config.base import Name, NonNegativeFloat, NonNegativeInt, PositiveFloat, PositiveInt, Section
from spotmesh.config.controller import ControllerConfig
from spotmesh.config.engine import EngineConfig
from spotmesh.config.ledger import LedgerConfig
from spotmesh.config.policy import PolicyConfig
from spotmesh.config.router import LimitsConfig, RouterConfig
from spotmesh.config.security import SecurityConfig
from spotmesh.config.store import StoreConfig

SAME_GEOGRAPHY_ROUND_TRIP_S = 0.002


class ReplicaConfig(Section, frozen=True):
    """The rated figures of one replica."""

    load_time_s: PositiveFloat
    rated_streams: PositiveInt
    tokens_per_s: PositiveFloat
    first_token_s: NonNegativeFloat
    prefill_tokens_per_s: PositiveFloat


class RegionConfig(Section, frozen=True):
    cloud: Name
    geography: Name
    zones: list[Name]
    spot_price: PositiveFloat
    on_demand_price: PositiveFloat
    notice_s: NonNegativeFloat
    provider: str
    """The name of an entry point in the group `spotmesh.providers`."""
    provider_options: dict[str, Any] = {}  # noqa: RUF012 (msgspec copies empty defaults)


class FleetConfig(Section, frozen=True, kw_only=True):
    """The part of the configuration that a placement policy sees."""

    ttft_target_s: PositiveFloat = 1.5
    min_ready_replicas: NonNegativeInt
    min_regions: PositiveInt = 1
    max_replicas: PositiveInt
    initial_replicas: NonNegativeFloat = 0.0
    """Demand, in replicas at rated load, that is assumed until routers have measured it."""
    silent_replica_timeout_s: PositiveFloat = 300.0
    """A machine whose agent stays silent for this long is terminated. Its successor starts at once."""
    replica: ReplicaConfig
    regions: dict[Name, RegionConfig]
    round_trip_ms: dict[Name, dict[Name, NonNegativeFloat]] = {}  # noqa: RUF012
    """Between geographies; each pair is given once, in either order."""
    policy: PolicyConfig = PolicyConfig()

    def get_round_trip_s(self, first_geography: str, second_geography: str) -> float:
        for source, destination in ((first_geography, second_geography), (second_geography, first_geography)):
            if destination in self.round_trip_ms.get(source, {}):
                return self.round_trip_ms[source][destination] / 1000
        return SAME_GEOGRAPHY_ROUND_TRIP_S


class ServiceConfig(FleetConfig, frozen=True, kw_only=True):
    name: Name
    """Tags every machine of this service."""
    model: str
    revision: Name = "1"
    """The model revision of new replicas, until a rollout names another."""
    security: SecurityConfig
    control_store: StoreConfig
    ledger: LedgerConfig
    controllers: dict[Name, ControllerConfig]
    routers: dict[Name, RouterConfig]
    limits: LimitsConfig = LimitsConfig()
    engine: EngineConfig = EngineConfig()
    agent_admin_port: PositiveInt | None = None
    """If set, every agent serves metrics and probes on this port of its machine."""
