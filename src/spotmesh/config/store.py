"""Store backends."""

from typing import Annotated

import msgspec

from spotmesh.config.base import Address, Name, Section


class SqliteConfig(Section, frozen=True, tag="sqlite", tag_field="kind"):
    database_file: str


class EtcdMemberConfig(Section, frozen=True):
    client_address: Address
    peer_address: Address
    supervisor_address: Address
    """The other members' supervisors call this one here."""
    admin_address: Address
    data_directory: str
    client_listen_address: Address | None = None
    """Set when a proxy or NAT forwards client_address to another address."""
    peer_listen_address: Address | None = None
    """Set when a proxy or NAT forwards peer_address to another address."""


class EtcdConfig(Section, frozen=True, tag="etcd", tag_field="kind"):
    members: dict[Name, EtcdMemberConfig]
    """Member names are unique across all stores of a service."""
    executable: str = "etcd"
    election_timeout_s: Annotated[float, msgspec.Meta(ge=0.25, le=10)] = 0.65
    """At least 2.5 times the longest round trip between members. Above 0.65, leases last 2 s or more."""
    quota_bytes: Annotated[int, msgspec.Meta(ge=1 << 20)] = 8 << 30
    """The database's size limit. A ledger needs about 100 MB per 1,000 IDs/s and hour of retention."""
    history_retention_s: Annotated[int, msgspec.Meta(ge=1)] = 30
    """Overwritten and deleted values are compacted after one to two of these periods."""


StoreConfig = SqliteConfig | EtcdConfig
