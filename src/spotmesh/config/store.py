"""Store backends."""

from spotmesh.config.base import Address, Name, Section


class SqliteConfig(Section, frozen=True, tag="sqlite", tag_field="kind"):
    database_file: str


class EtcdMemberConfig(Section, frozen=True):
    client_address: Address
    peer_address: Address
    supervisor_address: Address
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


StoreConfig = SqliteConfig | EtcdConfig
