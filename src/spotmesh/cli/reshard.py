"""The command that adds ledger shards while the service runs."""

import asyncio
import contextlib
import time
from collections.abc import Sequence
from typing import TYPE_CHECKING, Annotated

import msgspec
import typer

from spotmesh.cli.exits import exit_with_error
from spotmesh.cli.options import ConfigOption, read_config

if TYPE_CHECKING:
    from spotmesh.config.service import ServiceConfig
    from spotmesh.ledger.resharding import Child
    from spotmesh.store.base import Store

POLL_INTERVAL_S = 0.5
REPORT_INTERVAL_S = 10.0


class _ServerStatus(msgspec.Struct):
    configured_shard_count: int = 0
    outdated_routers: list[str] = []


async def _find_server_obstacle(config: "ServiceConfig", name: str, address: str) -> str | None:
    from spotmesh.runtime.admin import AdminError, call_admin

    try:
        status = msgspec.json.decode(
            await call_admin(address, config.security, "/status"), type=_ServerStatus
        )
    except AdminError as error:
        return f"ledger server {name} does not answer ({error}): start it with this configuration"
    if status.configured_shard_count != len(config.ledger.shards):
        return f"ledger server {name} has another ledger.shards, or runs 0.3.0: restart it {_ADVICE}"
    if status.outdated_routers:
        names = ", ".join(status.outdated_routers)
        return f"router {names} has another ledger.shards, or runs 0.3.0: restart it {_ADVICE}"
    return None


_ADVICE = "with this release and configuration"


async def _list_obstacles(config: "ServiceConfig") -> list[str]:
    """Return the processes that would refuse IDs after the change. None of them could complete one twice."""
    servers = [item for shard in config.ledger.shards for item in shard.servers.items()]
    calls = (_find_server_obstacle(config, name, server.admin_address) for name, server in servers)
    return list(dict.fromkeys(filter(None, await asyncio.gather(*calls))))


async def _request_seal(config: "ServiceConfig", shard_index: int) -> None:
    from spotmesh.protocol.ledger import SEAL_PATH
    from spotmesh.runtime.admin import AdminError, call_admin

    path = SEAL_PATH.format(shard_count=len(config.ledger.shards))
    for server in config.ledger.shards[shard_index].servers.values():
        with contextlib.suppress(AdminError):
            await call_admin(server.admin_address, config.security, path, method="POST")


async def _record_children(config: "ServiceConfig", children: Sequence["Child"]) -> None:
    """A parent that lost its seal would take a child without a record for one that was never added."""
    from spotmesh.ledger.witness import create_record, open_existing_witness_store
    from spotmesh.store.base import StoreUnavailableError

    try:
        async with open_existing_witness_store(config) as store:
            if store:
                for child in children:
                    await create_record(store, child.shard_index, len(config.ledger.shards))
    except StoreUnavailableError as error:
        raise StoreUnavailableError(f"the control store: {error}") from None


def _describe_child(child: "Child") -> str:
    lag = "" if child.lag_ms is None else f", {child.lag_ms // 1000} s of its log to go"
    return f"shard {child.shard_index} copies from shard {child.parent.shard_index}{lag}"


async def _advance_change(config: "ServiceConfig", stores: Sequence["Store"]) -> list[str]:
    """Return what remains to be done."""
    from spotmesh.ledger.resharding import list_children, list_sealable_parents, start_import

    children = await list_children(stores)
    if all(child.parent.shard_count == len(stores) for child in children):
        return list(map(_describe_child, children))
    if obstacles := await _list_obstacles(config):
        if not any(child.record for child in children):
            exit_with_error("nothing was changed:\n" + "\n".join(f"- {item}" for item in obstacles))
        return obstacles
    for child in children:
        if child.record is None:
            await start_import(stores, child, int(time.time() * 1000))
    for shard_index in list_sealable_parents(children, len(stores)):
        await _record_children(config, [item for item in children if item.parent.shard_index == shard_index])
        await _request_seal(config, shard_index)
    return list(map(_describe_child, children))


async def add_shards(config: "ServiceConfig", timeout_s: float) -> None:
    from spotmesh.ledger.format import LogFormatError
    from spotmesh.ledger.resharding import ReshardError
    from spotmesh.store.base import StoreUnavailableError
    from spotmesh.store.factory import open_store

    stores = [open_store(shard.store, config.security) for shard in config.ledger.shards]
    deadline, report_time = time.monotonic() + timeout_s, 0.0
    try:
        while True:
            try:
                remaining = "; ".join(await _advance_change(config, stores))
            except StoreUnavailableError as error:
                remaining = f"a store is unavailable: {error}"
            if not remaining:
                break
            if (now := time.monotonic()) > deadline:
                exit_with_error(f"not finished after {timeout_s:g} s: {remaining}. Run the command again")
            if now >= report_time:
                report_time = now + REPORT_INTERVAL_S
                typer.echo(f"Waiting: {remaining}.")
            await asyncio.sleep(POLL_INTERVAL_S)
    except (ReshardError, LogFormatError) as error:
        exit_with_error(str(error))
    finally:
        await asyncio.gather(*(store.close() for store in stores))
    typer.echo(f"The ledger uses all {len(stores)} shard(s) of ledger.shards.")


def reshard_ledger(
    config_file: ConfigOption,
    timeout_s: Annotated[float, typer.Option("--timeout-s", min=0, help="Timeout in seconds.")] = 3600,
) -> None:
    """Move request IDs to the shards that were appended to ledger.shards, while serving."""
    asyncio.run(add_shards(read_config(config_file), timeout_s))


def register_commands(app: typer.Typer) -> None:
    app.command("reshard-ledger")(reshard_ledger)
