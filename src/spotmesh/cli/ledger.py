"""The command that resumes a halted ledger."""

import time
from typing import TYPE_CHECKING, Annotated

import typer

from spotmesh.cli.exits import exit_with_error
from spotmesh.cli.options import ConfigOption, read_config
from spotmesh.config.base import ConfigError

if TYPE_CHECKING:
    from spotmesh.config.service import ServiceConfig

COMPACTION_TIMEOUT_S = 600


async def recover_shard(
    config: "ServiceConfig",
    shard_index: int,
    discards_log: bool,
    discards_checkpoint: bool = False,
    trusts_clocks: bool = False,
) -> None:
    import asyncio

    from spotmesh.ledger.format import LogFormatError
    from spotmesh.ledger.layout import has_lost_seal, read_head
    from spotmesh.ledger.recovery import recover_added_shards, recover_log
    from spotmesh.ledger.witness import delete_records, read_max_id_time_ms
    from spotmesh.protocol.ledger import MAX_ID_LEAD_MS
    from spotmesh.store.base import StoreFullError, StoreUnavailableError
    from spotmesh.store.factory import open_store

    shards = config.ledger.shards
    try:
        if discards_checkpoint:
            await delete_records(config, shard_index)
        max_id_time_ms = await read_max_id_time_ms(config, shard_index)
    except StoreUnavailableError as error:
        if discards_checkpoint:
            exit_with_error(f"--discard-checkpoint needs the control store, which is unavailable: {error}")
        typer.echo(f"Warning: the control store is unavailable, so only the clocks protect lost IDs: {error}")
        max_id_time_ms = 0
    stores = [open_store(shard.store, config.security) for shard in shards]
    deadline, is_waiting = time.monotonic() + COMPACTION_TIMEOUT_S, False
    try:
        for index in (
            await recover_added_shards(stores, shard_index, int(time.time() * 1000)) if discards_log else ()
        ):
            typer.echo(
                f"Shard {index} takes over IDs of shard {shard_index}, and refuses earlier UUIDv7 IDs too."
            )
        head = None if discards_log else await read_head(stores[shard_index])
        seals = head is not None and await has_lost_seal(stores, head)
        while True:
            try:
                header = await recover_log(
                    stores[shard_index],
                    shard_index,
                    len(shards),
                    int(time.time() * 1000),
                    discards_log=discards_log,
                    max_id_time_ms=max_id_time_ms,
                    trusts_clocks=trusts_clocks,
                    seals=seals,
                )
                break
            except StoreUnavailableError as error:
                # The store blocks every call while it defragments.
                is_full = isinstance(error, StoreFullError)
                if not (discards_log and (is_full or is_waiting)) or time.monotonic() > deadline:
                    raise
                if not is_waiting:
                    typer.echo("The store is full; waiting for it to free the space of the discarded log.")
                is_waiting = True
                await asyncio.sleep(1)
    except LogFormatError as error:
        raise ConfigError(f"the store of ledger shard {shard_index}: {error}") from None
    except StoreFullError as error:
        advice = "free disk space or raise quota_bytes" + ("" if discards_log else ", or add --discard-log")
        exit_with_error(f"the store of ledger shard {shard_index} is full ({error}); {advice}")
    except StoreUnavailableError as error:
        exit_with_error(f"the store of ledger shard {shard_index} is unavailable: {error}")
    finally:
        await asyncio.gather(*(store.close() for store in stores))
    if header.position == 1 and not discards_log:
        typer.echo(f"Warning: the store of shard {shard_index} held no log, so no earlier ID is known.")
    typer.echo(
        f"Shard {shard_index} resumes in epoch {header.epoch}. "
        f"It refuses UUIDv7 IDs dated up to {MAX_ID_LEAD_MS // 1000} s after a server resumes it."
    )


def recover_ledger(
    config_file: ConfigOption,
    shard_index: Annotated[
        int | None,
        typer.Option("--shard", min=0, help="The index in ledger.shards. Default: the only shard."),
    ] = None,
    discards_log: Annotated[
        bool,
        typer.Option("--discard-log", help="Forget every ID: for a gap, a full store or fewer shards."),
    ] = False,
    discards_checkpoint: Annotated[
        bool,
        typer.Option(
            "--discard-checkpoint",
            help="Forget the latest UUIDv7 time in the control store: for IDs that were dated far ahead.",
        ),
    ] = False,
    trusts_clocks: Annotated[
        bool,
        typer.Option(
            "--trust-clocks", help="Resume without a cloud's time: for when no controller reaches a cloud."
        ),
    ] = False,
    is_confirmed: Annotated[bool, typer.Option("--yes", help="Do not ask for confirmation.")] = False,
) -> None:
    """Resume a ledger whose store has lost commits."""
    import asyncio

    config = read_config(config_file)
    shard_count = len(config.ledger.shards)
    if shard_index is None and shard_count == 1:
        shard_index = 0
    if shard_index is None or shard_index >= shard_count:
        raise ConfigError(f"--shard must be given, from 0 to {shard_count - 1}")
    if not is_confirmed:
        lost_ids = "Every ID" if discards_log else "An ID in a lost commit"
        exception = (
            "even a UUIDv7 that is ahead of the clocks" if discards_checkpoint else "unless it is a UUIDv7"
        )
        typer.confirm(f"{lost_ids} can complete a second time, {exception}. Continue?", abort=True)
    asyncio.run(recover_shard(config, shard_index, discards_log, discards_checkpoint, trusts_clocks))


def register_commands(app: typer.Typer) -> None:
    app.command("recover-ledger")(recover_ledger)
