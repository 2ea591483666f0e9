"""Selects the backend that a configuration names."""

from spotmesh.config.security import SecurityConfig
from spotmesh.config.store import SqliteConfig, StoreConfig
from spotmesh.store.base import Store
from spotmesh.store.sqlite import SqliteStore
from spotmesh.store.tls import get_store_tls


def open_store(store_config: StoreConfig, security: SecurityConfig, burst_bytes: int = 0) -> Store:
    """Return a store that connects on its first call.

    burst_bytes prepares each etcd connection for a write of that size. It saves the ledger over 1 s after
    a failover (journal/decisions/store-client.md), and is off by default because other clients write little.
    """
    if isinstance(store_config, SqliteConfig):
        return SqliteStore(store_config.database_file)
    # grpc starts threads and is slow to import, so SQLite deployments do not load it.
    from spotmesh.store.etcd import EtcdStore

    addresses = [member.client_address for member in store_config.members.values()]
    return EtcdStore(addresses, get_store_tls(security), burst_bytes)
