"""The machines that a service may buy: their types, rated figures, regions and prices."""

from typing import Annotated, Any

import msgspec

from spotmesh.config.base import Name, NonNegativeFloat, PositiveFloat, PositiveInt, Section

DEFAULT_MACHINE_TYPE = ""
"""The type that the top-level `replica` and each region's own prices describe."""


class ReplicaConfig(Section, frozen=True):
    """The rated figures of one replica."""

    load_time_s: PositiveFloat
    rated_streams: PositiveInt
    tokens_per_s: PositiveFloat
    first_token_s: NonNegativeFloat
    prefill_tokens_per_s: PositiveFloat


class MachineTypeConfig(Section, frozen=True):
    replica: ReplicaConfig
    engine_arguments: tuple[str, ...] = ()
    """Appended to engine.command on machines of this type."""


class RegionalTypeConfig(Section, frozen=True):
    """How one region sells one machine type."""

    spot_price: PositiveFloat
    on_demand_price: PositiveFloat
    zones: list[Name] | None = None
    """None: all zones of the region."""
    provider_options: dict[str, Any] = {}  # noqa: RUF012 (msgspec copies empty defaults)
    """Each key replaces the same key of the region's provider_options."""


class ReservationConfig(Section, frozen=True):
    """Capacity that is paid for whether or not it is used, and that is never reclaimed."""

    reservation_id: Annotated[str, msgspec.Meta(pattern=r"^\S+\Z", max_length=255)]
    zone: Name
    replica_count: PositiveInt
    price: NonNegativeFloat
    """Per machine-hour."""
    machine_type: str = DEFAULT_MACHINE_TYPE


class RegionConfig(Section, frozen=True):
    cloud: Name
    geography: Name
    zones: list[Name]
    spot_price: PositiveFloat | None
    on_demand_price: PositiveFloat | None
    """Both prices are None if the region does not sell the default type."""
    notice_s: NonNegativeFloat
    provider: str
    """The name of an entry point in the group `spotmesh.providers`."""
    provider_options: dict[str, Any] = {}  # noqa: RUF012
    machine_types: dict[Name, RegionalTypeConfig] = {}  # noqa: RUF012
    reservations: list[ReservationConfig] = []  # noqa: RUF012

    def __post_init__(self) -> None:
        if (self.spot_price is None) != (self.on_demand_price is None):
            raise ValueError("spot_price and on_demand_price must both be numbers, or both be null")

    def get_machine_types(self) -> dict[str, RegionalTypeConfig]:
        """Return every type that the region sells, the default type first."""
        if self.spot_price is None or self.on_demand_price is None:
            return self.machine_types
        default_type = RegionalTypeConfig(self.spot_price, self.on_demand_price)
        return {DEFAULT_MACHINE_TYPE: default_type} | self.machine_types

    def get_zones(self, machine_type: str) -> list[str]:
        return self.get_machine_types()[machine_type].zones or self.zones

    def get_price(self, machine_type: str, capacity_type: str) -> float:
        """Return the configured price per machine-hour, or 0 for a type that the region does not sell."""
        regional_type = self.get_machine_types().get(machine_type)
        if regional_type is None:
            return 0.0
        return regional_type.spot_price if capacity_type == "spot" else regional_type.on_demand_price

    def get_provider_options(self, machine_type: str) -> dict[str, Any]:
        regional_type = self.machine_types.get(machine_type)
        return self.provider_options | (regional_type.provider_options if regional_type else {})
