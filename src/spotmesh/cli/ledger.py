"""The command that resumes a halted ledger."""

import time
from typing import TYPE_CHECKING, Annotated

import typer

from spotmesh.cli.exits import exit_with_error
from spotmesh.cli.options import ConfigOption, read_config
from spotmesh.config.base import ConfigError

if TYPE_CHECKING:
    from spotmesh.config.service import ServiceConfig
    from spotmesh.ledger.format import Header
    from spotmesh.ledger.shard_recovery import ShardRecovery
    from spotmesh.ledger.witness import WitnessRecords

COMPACTION_TIMEOUT_S = 600


async def _read_records(config: "ServiceConfig", is_required: bool) -> "WitnessRecords":
    from spotmesh.ledger.witness import open_existing_witness_store, read_records
    from spotmesh.store.base import StoreUnavailableError

    try:
        async with open_existing_witness_store(config) as store:
            return await read_records(store) if store else {}
    except StoreUnavailableError as error:
        if is_required:
            exit_with_error(f"--discard-checkpoint needs the control store, which is unavailable: {error}")
        typer.echo(f"Warning: the control store is unavailable, so only the clocks protect lost IDs: {error}")
        return {}


async def _discard_checkpoints(config: "ServiceConfig", recovery: "ShardRecovery", shard_index: int) -> None:
    from spotmesh.ledger.witness import delete_records, open_existing_witness_store
    from spotmesh.store.base import StoreUnavailableError

    discarded = recovery.select_records(shard_index)
    try:
        async with open_existing_witness_store(config) as store:
            if store:
                await delete_records(store, discarded)
    except StoreUnavailableError as error:
        exit_with_error(f"--discard-checkpoint needs the control store, which is unavailable: {error}")
    recovery.records = {key: record for key, record in recovery.records.items() if key not in discarded}


async def _run_recovery(recovery: "ShardRecovery") -> dict[int, "Header"]:
    """Wait for a full store whose log is discarded, to free the space of the deleted batches."""
    import asyncio

    from spotmesh.ledger.recovery_plan import UnreachableShardError
    from spotmesh.store.base import StoreFullError, StoreUnavailableError

    deadline, is_waiting = time.monotonic() + COMPACTION_TIMEOUT_S, False
    while True:
        try:
            if is_waiting:
                await recovery.prepare()
            await recovery.halt_shards()
            return await recovery.apply_plan()
        except (StoreUnavailableError, UnreachableShardError) as error:
            # The store blocks every call while it defragments.
            is_full = isinstance(error, StoreFullError) and recovery.is_discarded(recovery.current_index)
            if not (is_full or is_waiting) or time.monotonic() > deadline:
                raise
            if not is_waiting:
                typer.echo("The store is full; waiting for it to free the space of the discarded log.")
            is_waiting = True
            await asyncio.sleep(1)


def _print_outcome(recovery: "ShardRecovery", headers: dict[int, "Header"]) -> None:
    from spotmesh.ledger.ownership import find_owner
    from spotmesh.protocol.ledger import MAX_ID_LEAD_MS, RECOVERY_COMMAND, RESHARD_COMMAND

    layout, plan = recovery.layout, recovery.plan
    for index, shard in sorted(layout.shards.items()):
        owner_index = find_owner(plan.owners, index)
        if owner_index is None:
            owner_index = layout.find_final_import(index)
        if header := headers.get(index):
            if shard.log_head is None and not recovery.is_discarded(index):
                typer.echo(f"Warning: the store of shard {index} held no log, so no earlier ID is known.")
            if layout.list_conflicts(index):
                typer.echo(f"Warning: shard {index} owned IDs that another shard owned too.")
            typer.echo(
                f"Shard {index} resumes in epoch {header.epoch}. "
                f"It refuses UUIDv7 IDs dated up to {MAX_ID_LEAD_MS // 1000} s after a server resumes it."
            )
        elif index in plan.incompatible_indexes:
            typer.echo(f"Next, run `{RECOVERY_COMMAND} --discard-log --shard {index}`.")
        elif owner_index not in (None, index):
            typer.echo(
                f"Shard {owner_index} has the IDs of shard {index}. To move them, run `{RESHARD_COMMAND}`."
            )
        elif shard.log_head is None or shard.log_head.is_halted:
            typer.echo(f"Shard {index} needs a recovery too: run `{RECOVERY_COMMAND} --shard {index}`.")


async def recover_shard(
    config: "ServiceConfig",
    shard_index: int,
    discards_log: bool,
    discards_checkpoint: bool = False,
    trusts_clocks: bool = False,
) -> None:
    import asyncio

    from spotmesh.ledger.format import LogFormatError
    from spotmesh.ledger.recovery_plan import RecoveryError
    from spotmesh.ledger.shard_recovery import ShardRecovery
    from spotmesh.store.base import StoreFullError, StoreUnavailableError
    from spotmesh.store.factory import open_store

    records = await _read_records(config, is_required=discards_checkpoint)
    stores = [open_store(shard.store, config.security) for shard in config.ledger.shards]
    recovery = ShardRecovery(
        stores, records, shard_index, discards_log=discards_log, trusts_clocks=trusts_clocks
    )
    try:
        await recovery.prepare()
        if discards_checkpoint:
            await _discard_checkpoints(config, recovery, shard_index)
        headers = await _run_recovery(recovery)
    except RecoveryError as error:
        exit_with_error(str(error))
    except LogFormatError as error:
        raise ConfigError(f"a ledger shard's store: {error}") from None
    except StoreFullError as error:
        index = recovery.current_index
        can_discard = index == shard_index and not discards_log
        advice = "free disk space or raise quota_bytes" + (", or add --discard-log" if can_discard else "")
        exit_with_error(f"the store of ledger shard {index} is full ({error}); {advice}")
    except StoreUnavailableError as error:
        exit_with_error(f"the store of ledger shard {recovery.current_index} is unavailable: {error}")
    finally:
        await asyncio.gather(*(store.close() for store in stores))
    _print_outcome(recovery, headers)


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
