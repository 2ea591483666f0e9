"""The `spotmesh store` process."""

import asyncio
import contextlib
import ipaddress
import os
from collections.abc import Iterable
from pathlib import Path

import msgspec
from aiohttp import web
from prometheus_client import Metric
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily

from spotmesh.config.base import ConfigError, is_loopback, split_address
from spotmesh.config.security import SecurityConfig
from spotmesh.config.service import ServiceConfig
from spotmesh.config.store import EtcdConfig
from spotmesh.runtime.admin import serve_admin
from spotmesh.runtime.credentials import load_credentials
from spotmesh.runtime.link import require_tls_outside_loopback
from spotmesh.store.birth_time import read_birth_time_ns
from spotmesh.store.member.disk import DataDirectory
from spotmesh.store.member.lifecycle import Lifecycle
from spotmesh.store.member.node import Node
from spotmesh.store.member.peers import Handlers, Peers, serve_peers
from spotmesh.store.tls import get_store_tls

LOCK_TIMEOUT_S = 10.0
"""A killed etcd holds the data directory's lock until the kernel has released its memory."""


def find_store_config(config: ServiceConfig, name: str) -> EtcdConfig:
    for store in (config.control_store, *(shard.store for shard in config.ledger.shards)):
        if isinstance(store, EtcdConfig) and name in store.members:
            return store
    raise ConfigError(f"no etcd store has a member named {name!r}")


async def serve_store_member(config: ServiceConfig, name: str) -> None:
    await supervise_member(find_store_config(config, name), config.security, name)


async def supervise_member(config: EtcdConfig, security: SecurityConfig, name: str) -> None:
    member = config.members[name]
    # The local authority is only for one host.
    for address in (
        member.client_listen_address or member.client_address,
        member.peer_listen_address or member.peer_address,
        *(item.supervisor_address for item in config.members.values()),
    ):
        require_tls_outside_loopback(address, load_credentials(security))
    tls = get_store_tls(security, split_address(member.peer_address)[0])
    credentials = load_credentials(msgspec.structs.replace(security, tls=tls))
    if os.path.exists(Path(member.data_directory, "member")):
        raise ConfigError(
            f"data_directory {member.data_directory} holds member/, which `etcdctl snapshot restore` or "
            "a plain etcd wrote; only a copy of a whole data_directory can be restored"
        )
    async with contextlib.AsyncExitStack() as stack:
        try:
            disk = stack.enter_context(contextlib.closing(DataDirectory(Path(member.data_directory))))
        except OSError as error:
            raise ConfigError(f"data_directory {member.data_directory}: {error.strerror}") from None
        await _lock_disk(disk, member.data_directory)
        birth_time_ns = read_birth_time_ns(member.data_directory)
        peers = await stack.enter_async_context(contextlib.aclosing(Peers(config, credentials)))
        addresses = {key: item.supervisor_address for key, item in config.members.items()}
        lifecycle = Lifecycle(name, addresses, Node(config, name, tls, disk), peers)
        handlers: Handlers = {
            "report": lifecycle.handle_report,
            "promise": lifecycle.handle_promise,
            "seed": lifecycle.handle_seed,
            "stop": lifecycle.handle_stop,
            "entries": lifecycle.handle_entries,
        }

        hosts = await stack.enter_async_context(
            serve_peers(name, member.supervisor_address, credentials, handlers)
        )

        def get_unready_reason() -> str | None:
            reason = lifecycle.get_unready_reason()
            is_local = all(ipaddress.ip_address(host).is_loopback for host in hosts)
            if reason and is_local and not is_loopback(member.supervisor_address):
                return (
                    f"supervisor_address {member.supervisor_address} resolves to {hosts[0]} on this host, so "
                    f"no other host reaches it; correct /etc/hosts and restart this member; {reason}"
                )
            return reason

        async def get_status(_: web.Request) -> web.Response:
            fields = {
                "is_leader": lifecycle.report.is_leader,
                "unready_reason": get_unready_reason(),
                "birth_time_ns": birth_time_ns,
            }
            return web.json_response(fields | msgspec.to_builtins(lifecycle.report))

        await stack.enter_async_context(
            serve_admin(
                member.admin_address,
                security,
                get_unready_reason=get_unready_reason,
                collect_metrics=lambda: _collect_metrics(lifecycle, config),
                routes=[web.get("/status", get_status)],
            )
        )
        await lifecycle.run()


async def _lock_disk(disk: DataDirectory, data_directory: str) -> None:
    try:
        async with asyncio.timeout(LOCK_TIMEOUT_S):
            while not disk.try_lock():
                await asyncio.sleep(0.02)
    except TimeoutError:
        raise ConfigError(f"data_directory {data_directory} is in use by another process") from None


def _collect_metrics(lifecycle: Lifecycle, config: EtcdConfig) -> Iterable[Metric]:
    gauges: list[tuple[str, str, float]] = [
        ("ready", "1 if this member votes and the store accepts writes.", not lifecycle.get_unready_reason()),
        ("is_leader", "1 if this member is etcd's leader.", lifecycle.report.is_leader),
        ("configured_members", "Members in the configuration.", len(config.members)),
        ("quota_bytes", "The database size at which etcd refuses writes.", config.quota_bytes),
    ]
    if (status := lifecycle.report.status) and not status.is_learner:
        gauges += [
            ("voters", "Voting members, running or not.", len(status.view.voters)),
            ("generation", "Rises with each recovery from a lost quorum.", status.view.generation),
            ("database_bytes", "The size of the database file.", status.database_bytes),
            ("database_used_bytes", "The part of the database file in use.", status.used_database_bytes),
        ]
    for suffix, description, value in gauges:
        yield GaugeMetricFamily(f"spotmesh_store_{suffix}", description, value)
    starts = CounterMetricFamily("spotmesh_store_etcd_starts", "Starts of the etcd process.", labels=["mode"])
    for mode, count in lifecycle.start_counts.items():
        starts.add_metric([mode], count)
    yield starts
