"""The ledger process."""

import contextlib
import functools
from collections.abc import Callable

from aiohttp import web

from spotmesh.config.base import ConfigError
from spotmesh.config.ledger import LedgerConfig
from spotmesh.config.security import SecurityConfig
from spotmesh.config.service import ServiceConfig
from spotmesh.config.store import EtcdConfig, StoreConfig
from spotmesh.ledger.cloud_clock import CloudClock
from spotmesh.ledger.cold_start import ColdStartCheck
from spotmesh.ledger.disks import DiskRecord
from spotmesh.ledger.format import MAX_BATCH_RECORDS, RECORD_BYTES, LogFormatError
from spotmesh.ledger.host_checkpoints import HostCheckpoints
from spotmesh.ledger.importer import Importer
from spotmesh.ledger.log import RequestLog
from spotmesh.ledger.metrics import collect_metrics
from spotmesh.ledger.ownership_check import OwnershipCheck
from spotmesh.ledger.service import LedgerService
from spotmesh.ledger.witness import Witness, open_witness_store
from spotmesh.protocol.ledger import SEAL_PATH, ServerState
from spotmesh.runtime.admin import serve_admin
from spotmesh.runtime.credentials import load_credentials
from spotmesh.runtime.link import accept_links
from spotmesh.runtime.memory import collect_cycles
from spotmesh.runtime.tasks import restart_on_error, start_logged_task
from spotmesh.store.base import Store
from spotmesh.store.factory import open_store
from spotmesh.store.reopening import ReopeningStore

StoreFactory = Callable[[StoreConfig, SecurityConfig, int], Store]


def find_shard_index(config: LedgerConfig, name: str) -> int:
    for shard_index, shard in enumerate(config.shards):
        if name in shard.servers:
            return shard_index
    names = ", ".join(name for shard in config.shards for name in shard.servers)
    raise ConfigError(f"ledger.shards has no server named {name!r}; the names are {names}")


def _open_other_store(config: StoreConfig, security: SecurityConfig, create_store: StoreFactory) -> Store:
    """An etcd client is created once, because it reads the certificate files. It connects when used."""
    open_client = functools.partial(create_store, config, security, 0)
    return open_client() if isinstance(config, EtcdConfig) else ReopeningStore(open_client)


async def serve_ledger(config: ServiceConfig, name: str, create_store: StoreFactory = open_store) -> None:
    """Run the named server until cancelled. It keeps nothing on its own disk."""
    shard_index = find_shard_index(config.ledger, name)
    shard = config.ledger.shards[shard_index]
    credentials = load_credentials(config.security)
    stores = [
        create_store(item.store, config.security, MAX_BATCH_RECORDS * RECORD_BYTES)
        if item is shard
        else _open_other_store(item.store, config.security, create_store)
        for item in config.ledger.shards
    ]
    store = stores[shard_index]
    log = RequestLog(store, shard_index, len(config.ledger.shards), config.ledger.retention_s)
    witness_store = open_witness_store(config)
    witness = Witness(witness_store, log, is_required=isinstance(config.control_store, EtcdConfig))
    disks, cloud_clock = DiskRecord(store, shard.store, config.security), CloudClock(config, store, log)
    worker_counts = {router_name: router.worker_count for router_name, router in config.routers.items()}
    host = HostCheckpoints(shard, name, credentials.cluster_token)

    async def find_restore() -> str | None:
        return "the store's files are copies" if await disks.has_only_copies() else None

    cold_start = ColdStartCheck(store, log, name, shard.servers, worker_counts, host, find_restore)
    ownership = OwnershipCheck(stores, log, witness.read_latest_records)
    service = LedgerService(
        store, name, log, witness, cold_start, ownership, cloud_clock, sum(worker_counts.values())
    )

    async def request_seal(request: web.Request) -> web.Response:
        if request.match_info["shard_count"] != str(len(stores)):
            raise web.HTTPConflict(text=f"this server's ledger.shards has {len(stores)} shards\n")
        service.request_seal()
        return web.Response(status=204)

    async def get_status(_: web.Request) -> web.Response:
        return web.json_response(
            {
                "state": service.status.state.value,
                "is_leader": service.status.state is ServerState.ACTIVE,
                "is_forwarding": service.forwarder.is_served,
                "reason": service.get_unready_reason(),
                "warning": service.status.get_warning(),
                "shard_index": shard_index,
                "shard_count": log.head.shard_count,
                "configured_shard_count": len(stores),
                "outdated_routers": service.status.list_outdated_routers(),
                "epoch": log.head.epoch,
                "position": log.head.position,
                "watermark_ms": log.head.watermark_ms,
                "id_count": len(log.index),
                "unconfirmed_id_count": len(log.unconfirmed),
                "worker_count": len(service.sessions),
            }
        )

    async with contextlib.AsyncExitStack() as stack:
        stack.callback(host.close)
        for item in stores:
            stack.push_async_callback(item.close)
        stack.push_async_callback(witness_store.close)
        await stack.enter_async_context(
            serve_admin(
                shard.servers[name].admin_address,
                config.security,
                get_unready_reason=service.get_unready_reason,
                collect_metrics=functools.partial(collect_metrics, service),
                routes=[web.get("/status", get_status), web.post(SEAL_PATH, request_seal)],
            )
        )
        stack.push_async_callback(witness.flush)
        listener = await accept_links(shard.servers[name].address, credentials, service.create_session)
        stack.callback(listener.close)
        for run in (collect_cycles, witness.run, functools.partial(disks.run, log), cloud_clock.run):
            stack.callback(start_logged_task(restart_on_error(run)).cancel)
        try:
            rank = list(shard.servers).index(name)
            await service.run(Importer(stores, log, rank, cold_start.update_import) if shard_index else None)
        except LogFormatError as error:
            raise ConfigError(f"the store of ledger shard {shard_index}: {error}") from None
