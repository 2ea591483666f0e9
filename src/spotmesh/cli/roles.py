"""The commands that each run one production process."""

import socket
from collections.abc import Collection
from functools import partial
from typing import TYPE_CHECKING, Annotated

import typer

from spotmesh.cli.options import ConfigOption, read_config
from spotmesh.config.base import ConfigError
from spotmesh.config.store import EtcdConfig
from spotmesh.runtime.signals import defer_reload_signal

if TYPE_CHECKING:
    from spotmesh.config.service import ServiceConfig

NameOption = Annotated[
    str | None,
    typer.Option("--name", help="The entry to run. Default: the only entry, or else the host name."),
]
RegionOption = Annotated[
    str | None, typer.Option("--region", help="This machine's region. Default: the only region.")
]


def select_name(name: str | None, names: Collection[str], kind: str, option: str = "--name") -> str:
    """Return name, or else the only entry of names, or else the host name."""
    if not names:
        raise ConfigError(f"the configuration has no {kind}")
    host_name = socket.gethostname()
    if name is None and len(names) == 1:
        return next(iter(names))
    for candidate in (host_name, host_name.partition(".")[0]) if name is None else (name,):
        if candidate in names:
            return candidate
    problem = f"{option} is required" if name is None else f"there is no {kind} {name!r}"
    raise ConfigError(f"{problem}; choose from {', '.join(sorted(names))}")


@defer_reload_signal()
def run_controller(config_file: ConfigOption, name: NameOption = None) -> None:
    """Run a controller, which launches and retires replicas while it is the leader."""
    from spotmesh.controller.service import serve_controller
    from spotmesh.runtime.process import run_process

    config = read_config(config_file)
    run_process(partial(serve_controller, config, select_name(name, config.controllers, "controller")))


@defer_reload_signal()
def run_router(config_file: ConfigOption, name: NameOption = None) -> None:
    """Run a router, which serves the OpenAI API to clients."""
    from spotmesh.router.process.supervisor import serve_router
    from spotmesh.runtime.process import run_process

    config = read_config(config_file)
    run_process(partial(serve_router, config, select_name(name, config.routers, "router")))


@defer_reload_signal()
def run_ledger(config_file: ConfigOption, name: NameOption = None) -> None:
    """Run a ledger server, which lets each request ID complete at most once."""
    from spotmesh.ledger.server import serve_ledger
    from spotmesh.runtime.process import run_process

    config = read_config(config_file)
    names = [server for shard in config.ledger.shards for server in shard.servers]
    run_process(partial(serve_ledger, config, select_name(name, names, "ledger server")))


@defer_reload_signal()
def run_store(config_file: ConfigOption, name: NameOption = None) -> None:
    """Run and supervise one etcd member."""
    from spotmesh.runtime.process import run_process
    from spotmesh.store.member.supervisor import serve_store_member

    config = read_config(config_file)
    stores = [config.control_store, *(shard.store for shard in config.ledger.shards)]
    names = {member for store in stores if isinstance(store, EtcdConfig) for member in store.members}
    run_process(partial(serve_store_member, config, select_name(name, names, "etcd member")))


async def serve_replica(config: "ServiceConfig", region: str) -> None:
    from spotmesh.agent.http_engine.engine import HttpEngine
    from spotmesh.agent.service import serve_agent
    from spotmesh.providers.base import load_provider_module

    provider_module = load_provider_module(config.regions[region].provider)
    machine = await provider_module.discover_local_machine(config, region)
    config = config.select_machine_type(machine.identity.offering.machine_type)
    engine = HttpEngine(config.engine, config.model, machine.identity.revision, config.limits.max_tokens)
    await serve_agent(config, machine, engine)


@defer_reload_signal()
def run_agent(config_file: ConfigOption, region: RegionOption = None) -> None:
    """Run a replica's agent in front of an OpenAI-compatible server."""
    from spotmesh.runtime.process import run_process

    config = read_config(config_file)
    run_process(partial(serve_replica, config, select_name(region, config.regions, "region", "--region")))


@defer_reload_signal()
def run_overflow_agent(config_file: ConfigOption, name: NameOption = None) -> None:
    """Run an overflow agent, which passes the requests that the fleet lacks room for to a hosted endpoint."""
    from spotmesh.agent.overflow.service import serve_overflow_agent
    from spotmesh.runtime.process import run_process

    config = read_config(config_file)
    names = config.overflow.agents if config.overflow else {}
    run_process(partial(serve_overflow_agent, config, select_name(name, names, "overflow agent")))


def register_commands(app: typer.Typer) -> None:
    app.command("controller")(run_controller)
    app.command("router")(run_router)
    app.command("ledger")(run_ledger)
    app.command("store")(run_store)
    app.command("agent")(run_agent)
    app.command("overflow")(run_overflow_agent)
