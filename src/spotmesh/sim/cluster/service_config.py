"""Derives the operator's service configuration from a scenario and a layout."""

from pathlib import Path

from msgspec.structs import asdict, replace

from spotmesh.config.base import is_loopback
from spotmesh.config.controller import ControllerConfig
from spotmesh.config.ledger import LedgerConfig, LedgerServerConfig, LedgerShardConfig
from spotmesh.config.overflow import OverflowAgentConfig, OverflowConfig
from spotmesh.config.policy import PolicyConfig, PolicyName
from spotmesh.config.router import RouterConfig
from spotmesh.config.service import ServiceConfig
from spotmesh.config.store import EtcdConfig, EtcdMemberConfig, SqliteConfig, StoreConfig
from spotmesh.sim.cluster.layout import Layout, count_router_workers
from spotmesh.sim.cluster.secrets import RunSecrets
from spotmesh.sim.network.topology import Endpoint, Role
from spotmesh.sim.scenario import Scenario, derive_fleet_config

SERVICE_NAME = "spotmesh"
MODEL_NAME = "sleeping-model"


def derive_service_config(
    scenario: Scenario,
    layout: Layout,
    secrets: RunSecrets,
    data_directory: Path,
    *,
    policy: PolicyName,
    has_client_tls: bool,
) -> ServiceConfig:
    markets = {market.endpoint.region: market.get_address() for market in layout.list_instances("market")}
    fleet = replace(derive_fleet_config(scenario, markets), policy=PolicyConfig(name=policy))
    worker_counts = count_router_workers(scenario, layout)
    shards = [
        LedgerShardConfig(
            _derive_store_config(layout, "ledger_store", data_directory, shard_index),
            {
                server.name: LedgerServerConfig(server.get_address(), server.get_address("admin"))
                for server in layout.list_instances("ledger", shard_index)
            },
        )
        for shard_index in range(layout.shard_count)
    ]
    return ServiceConfig(
        **asdict(fleet),
        name=SERVICE_NAME,
        model=MODEL_NAME,
        security=secrets.security,
        control_store=_derive_store_config(layout, "store", data_directory),
        overflow=_derive_overflow_config(scenario, layout),
        ledger=LedgerConfig(shards),
        controllers={
            controller.name: ControllerConfig(controller.get_address(), controller.get_address("admin"))
            for controller in layout.list_instances("controller")
        },
        routers={
            router.name: RouterConfig(
                region=router.endpoint.region,
                address=router.get_address(),
                admin_address=router.get_address("admin"),
                weight_port=router.get_port("weight") if scenario.traffic.balancing == "weighted" else None,
                worker_count=worker_counts[router.name],
                tls=secrets.client_certificate if has_client_tls else None,
                allow_plaintext=not has_client_tls and not is_loopback(router.get_address()),
            )
            for router in layout.list_instances("router")
        },
    )


def _derive_overflow_config(scenario: Scenario, layout: Layout) -> OverflowConfig | None:
    if scenario.overflow is None:
        return None
    return OverflowConfig(
        url="http://127.0.0.1:9",  # Unused: the simulated endpoint runs inside its agents.
        geography=scenario.overflow_geography,
        max_streams=scenario.overflow.max_streams,
        price_ratio=scenario.overflow.price_ratio,
        agents={
            item.name: OverflowAgentConfig(
                item.endpoint.region, item.get_address(), item.get_address("admin")
            )
            for item in layout.list_instances("overflow")
        },
    )


def _derive_store_config(
    layout: Layout, role: Role, data_directory: Path, shard_index: int = 0
) -> StoreConfig:
    members = layout.list_instances(role, shard_index)
    if not members:
        name = f"{role}_{shard_index}" if shard_index else role
        return SqliteConfig(str(data_directory / f"{name}.sqlite"))
    return EtcdConfig(
        {
            member.name: EtcdMemberConfig(
                client_address=member.get_address(),
                peer_address=member.get_address("peer_proxy" if layout.routes else "peer"),
                peer_listen_address=member.get_address("peer") if layout.routes else None,
                supervisor_address=member.get_address("supervisor"),
                admin_address=member.get_address("admin"),
                data_directory=str(data_directory / member.name),
            )
            for member in members
        }
    )


def route_through_proxies(config: ServiceConfig, layout: Layout, source: Endpoint) -> ServiceConfig:
    """Return the configuration of one process, in which etcd's client addresses are its own proxy ports."""
    proxy_addresses = {
        route.destination.name: route.listen_address
        for routes in layout.routes.values()
        for route in routes
        if route.source == source
    }

    def route_store(store: StoreConfig) -> StoreConfig:
        if isinstance(store, SqliteConfig):
            return store
        members = {
            name: replace(member, client_address=proxy_addresses.get(name, member.client_address))
            for name, member in store.members.items()
        }
        return replace(store, members=members)

    shards = [replace(shard, store=route_store(shard.store)) for shard in config.ledger.shards]
    return replace(
        config, control_store=route_store(config.control_store), ledger=replace(config.ledger, shards=shards)
    )
