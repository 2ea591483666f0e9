"""`spotmesh recover-store`."""

from typing import Annotated

import typer

from spotmesh.cli.exits import FAILURE_EXIT_CODE
from spotmesh.cli.options import ConfigOption, read_config

LOSS_WARNING = (
    "Writes that only unreachable or lost disks hold will be dropped, and a ledger may then complete their "
    "request IDs again. Make sure that the unreachable members are stopped, then add --accept-data-loss."
)


def run_recovery(
    config_file: ConfigOption,
    name: Annotated[str, typer.Option(metavar="MEMBER", help="Any member of the store to recover.")],
    source: Annotated[
        str | None,
        typer.Option(metavar="MEMBER", help="The member whose log is kept. Default: the most advanced."),
    ] = None,
    accept_data_loss: Annotated[
        bool, typer.Option("--accept-data-loss", help="Without this, only print the members' states.")
    ] = False,
) -> None:
    """Restart an etcd store that has lost its quorum and cannot recover unattended."""
    import asyncio
    import contextlib

    from spotmesh.runtime.credentials import load_credentials
    from spotmesh.store.member.peers import Peers
    from spotmesh.store.member.recovery import (
        RecoveryError,
        check_recovery_is_possible,
        describe_reports,
        recover_store,
        wait_for_seed,
    )
    from spotmesh.store.member.supervisor import find_store_config
    from spotmesh.store.tls import get_store_security

    config = read_config(config_file)
    store_config = find_store_config(config, name)
    names = list(store_config.members)

    async def report_and_recover() -> None:
        credentials = load_credentials(get_store_security(config.security))
        async with contextlib.aclosing(Peers(store_config, credentials)) as peers:
            reports = await peers.collect_reports(names)
            typer.echo("\n".join(describe_reports(names, reports)))
            check_recovery_is_possible(names, reports)
            if not accept_data_loss:
                raise RecoveryError(LOSS_WARNING)
            seed = await recover_store(peers, names, source)
            typer.echo(
                f"{seed.name} is starting generation {seed.generation}; the other members will join it."
            )
            await wait_for_seed(peers, seed)
            typer.echo("The store has a quorum.")

    try:
        asyncio.run(report_and_recover())
    except RecoveryError as error:
        typer.echo(f"Not recovered: {error}", err=True)
        raise typer.Exit(FAILURE_EXIT_CODE) from None


def register_commands(app: typer.Typer) -> None:
    app.command("recover-store")(run_recovery)
