"""The `proxy` command."""

from pathlib import Path
from typing import Annotated

import typer

from spotmesh.config.base import ConfigError, is_loopback


def run_proxy(
    router_urls: Annotated[
        list[str], typer.Argument(metavar="ROUTER_URL...", help="The routers, in order of preference.")
    ],
    address: Annotated[str, typer.Option("--listen", help="A loopback address.")] = "127.0.0.1:8900",
    ca_file: Annotated[
        Path | None,
        typer.Option("--ca-file", help="Verifies the routers. Default: the system's authorities."),
    ] = None,
) -> None:
    """Give any tool on this machine answers that survive the loss of a router."""
    import asyncio
    import ssl

    from spotmesh.client.driver import check_router_urls
    from spotmesh.client.proxy import open_proxy
    from spotmesh.runtime.process import run_process
    from spotmesh.runtime.sockets import explain_listen_error, list_listen_hosts

    try:
        check_router_urls(router_urls)
    except ValueError as error:
        raise ConfigError(str(error)) from None
    if not (port := address.rpartition(":")[2]).isdecimal() or not 0 < int(port) < 1 << 16:
        raise ConfigError(f"--listen must be HOST:PORT, not {address!r}")
    if not is_loopback(address):
        raise ConfigError(f"--listen {address} is outside loopback, where API keys would travel without TLS")
    try:
        tls = ssl.create_default_context(cafile=ca_file) if ca_file else None
    except OSError as error:
        raise ConfigError(f"cannot load --ca-file {ca_file}: {error.strerror}") from None

    async def serve_proxy() -> None:
        with explain_listen_error(address):
            async with open_proxy(address, router_urls, tls, list_listen_hosts(address)):
                typer.echo(
                    f"Point OpenAI clients at http://{address}/v1, and Anthropic clients at http://{address}"
                )
                await asyncio.Future()

    run_process(serve_proxy)


def register_commands(app: typer.Typer) -> None:
    app.command("proxy")(run_proxy)
