"""The request ID ledger."""

from spotmesh.config.base import Address, Name, PositiveFloat, Section
from spotmesh.config.store import StoreConfig


class LedgerServerConfig(Section, frozen=True):
    address: Address
    admin_address: Address


class LedgerShardConfig(Section, frozen=True):
    store: StoreConfig
    servers: dict[Name, LedgerServerConfig]
    """One server is active and the others are warm standbys. Names are unique across shards."""


class LedgerConfig(Section, frozen=True):
    shards: list[LedgerShardConfig]
    retention_s: PositiveFloat = 3600.0
