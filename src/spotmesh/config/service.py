"""The root of the service configuration."""

from typing import Annotated, Self

from msgspec import Meta
from msgspec.structs import replace

from spotmesh.config.base import (
    ConfigError,
    Name,
    NonNegativeFloat,
    NonNegativeInt,
    PositiveFloat,
    PositiveInt,
    Section,
)
from spotmesh.config.controller import ControllerConfig
from spotmesh.config.engine import EngineConfig
from spotmesh.config.ledger import LedgerConfig
from spotmesh.config.machines import MachineTypeConfig, RegionConfig, ReplicaConfig
from spotmesh.config.overflow import OverflowConfig
from spotmesh.config.policy import PolicyConfig
from spotmesh.config.router import LimitsConfig, RouterConfig
from spotmesh.config.schedule import ScheduleConfig
from spotmesh.config.security import SecurityConfig
from spotmesh.config.store import StoreConfig
from spotmesh.config.usage_records import UsageRecordsConfig

__all__ = ["SAME_GEOGRAPHY_ROUND_TRIP_S", "FleetConfig", "RegionConfig", "ReplicaConfig", "ServiceConfig"]

SAME_GEOGRAPHY_ROUND_TRIP_S = 0.002


class FleetConfig(Section, frozen=True, kw_only=True):
    """The part of the configuration that a placement policy sees."""

    ttft_target_s: PositiveFloat = 1.5
    min_ready_replicas: NonNegativeInt
    min_regions: PositiveInt = 1
    max_replicas: PositiveInt
    initial_replicas: NonNegativeFloat = 0.0
    """Demand, in replicas at rated load, that is the minimum until a load time after it is measured."""
    initial_resident_shares: dict[Name, Annotated[float, Meta(ge=0, le=1)]] = {}  # noqa: RUF012
    """By geography, the share of the demand whose API keys are limited to it, until that is measured."""
    silent_replica_timeout_s: PositiveFloat = 300.0
    """A machine whose agent stays silent for this long is terminated. Its successor starts at once."""
    replica: ReplicaConfig
    """The default machine type. One such replica at rated load is the unit of capacity and of demand."""
    machine_types: dict[Name, MachineTypeConfig] = {}  # noqa: RUF012 (msgspec copies empty defaults)
    regions: dict[Name, RegionConfig]
    round_trip_ms: dict[Name, dict[Name, NonNegativeFloat]] = {}  # noqa: RUF012
    """Between geographies; each pair is given once, in either order."""
    policy: PolicyConfig = PolicyConfig()
    schedules: dict[Name, ScheduleConfig] = {}  # noqa: RUF012
    max_hourly_cost: PositiveFloat | None = None
    """Limits the machines and reservations. The floor is bought whatever it costs."""

    @property
    def max_load_time_s(self) -> float:
        return max(self.get_replica_config(name).load_time_s for name in ("", *self.machine_types))

    @property
    def reserved_hourly_cost(self) -> float:
        reservations = (item for region in self.regions.values() for item in region.reservations)
        return sum(item.replica_count * item.price for item in reservations)

    def get_replica_config(self, machine_type: str) -> ReplicaConfig:
        """Return the rated figures of a type. One that is no longer configured has those of the default."""
        return (
            self.machine_types[machine_type].replica if machine_type in self.machine_types else self.replica
        )

    def get_capacity_units(self, machine_type: str) -> float:
        """Return how many replicas of the default type one machine replaces, whatever the workload."""
        return self.convert_to_units(self.get_replica_config(machine_type))

    def convert_to_units(self, replica: ReplicaConfig) -> float:
        unit = self.replica
        return min(
            replica.rated_streams * replica.tokens_per_s / (unit.rated_streams * unit.tokens_per_s),
            replica.prefill_tokens_per_s / unit.prefill_tokens_per_s,
        )

    def get_round_trip_s(self, first_geography: str, second_geography: str) -> float:
        for source, destination in ((first_geography, second_geography), (second_geography, first_geography)):
            if destination in self.round_trip_ms.get(source, {}):
                return self.round_trip_ms[source][destination] / 1000
        return SAME_GEOGRAPHY_ROUND_TRIP_S


class ServiceConfig(FleetConfig, frozen=True, kw_only=True):
    name: Name
    """Tags every machine of this service."""
    model: str
    model_aliases: tuple[str, ...] = ()
    """Other names that clients may send. Agents send `model` to the engine."""
    revision: Name = "1"
    """The model revision of new replicas, until a rollout names another."""
    security: SecurityConfig
    control_store: StoreConfig
    ledger: LedgerConfig
    controllers: dict[Name, ControllerConfig]
    routers: dict[Name, RouterConfig]
    limits: LimitsConfig = LimitsConfig()
    engine: EngineConfig = EngineConfig()
    overflow: OverflowConfig | None = None
    usage_records: UsageRecordsConfig | None = None
    agent_admin_port: PositiveInt | None = None
    """If set, every agent serves metrics and probes on this port of its machine."""

    def select_machine_type(self, machine_type: str) -> Self:
        """Return the configuration for an agent on that type: with its `replica` and engine arguments."""
        if not machine_type:
            return self
        if machine_type not in self.machine_types:
            raise ConfigError(
                f"this machine has type {machine_type!r}; machine_types has {sorted(self.machine_types)}"
            )
        selected = self.machine_types[machine_type]
        engine = replace(self.engine, command=self.engine.command + selected.engine_arguments)
        return replace(self, replica=selected.replica, engine=engine)
