"""Decides which IDs each shard owns after a recovery. Performs no I/O. See ownership.py.

A recovery keeps the layout that the stores show. A shard that gains IDs, or that shared some with another, is
recovered too, after every earlier owner has stopped. Its watermark then covers what those had granted.
"""

from collections.abc import Collection

import msgspec

from spotmesh.ledger.layout import IMPORTING, check_layout, is_compatible_head
from spotmesh.ledger.ownership import Layout, Ownership, find_owner, list_overlaps
from spotmesh.protocol.ledger import RECOVERY_COMMAND


class RecoveryError(Exception):
    """The recovery could give an ID two owners."""


class UnreachableShardError(RecoveryError):
    """The recovery needs a store that does not answer."""


class Resume(msgspec.Struct, frozen=True):
    """The log starts a new epoch."""

    shard_count: int


class RestartImport(msgspec.Struct, frozen=True):
    """The parent owns the shard's IDs, so the shard's log is replaced by a new import."""

    parent_index: int


class RecoveryPlan(msgspec.Struct, frozen=True):
    steps: dict[int, Resume | RestartImport]
    """By shard index, in the order of execution."""
    owners: dict[int, Ownership]
    """After the last step."""
    incompatible_indexes: list[int] = []
    """The other shards whose logs must be discarded too."""

    def list_shards_to_halt(self) -> list[int]:
        """Return those that must halt before any step. A log that resumes first needs no halt."""
        steps = enumerate(self.steps.items())
        indexes = [index for number, (index, step) in steps if number or isinstance(step, RestartImport)]
        return indexes + self.incompatible_indexes


def plan_recovery(
    layout: Layout,
    shard_index: int,
    discards_log: bool,
    halted_indexes: Collection[int] = (),
) -> RecoveryPlan:
    """halted_indexes are those that this recovery has already halted."""
    count = layout.shard_count
    _require_stores(layout, layout.errors.keys() & {shard_index, *halted_indexes})
    # The count of an obsolete log does not matter if an import will replace it.
    heads = {
        index: shard.log_head
        for index, shard in layout.shards.items()
        if shard.log_head and not (index in layout.obsolete_logs and _has_compatible_owner(layout, index))
    }
    if incompatible := [index for index, head in heads.items() if not is_compatible_head(head, index, count)]:
        if not discards_log:
            check_layout(heads[incompatible[0]], incompatible[0], count)
        _require_stores(layout, layout.errors)
        others = [index for index in incompatible if index != shard_index]
        owners = {index: Ownership(index, count) for index in range(count) if index not in others}
        return RecoveryPlan(dict.fromkeys(owners, Resume(count)), owners, others)
    record, epoch = layout.records.get(shard_index), heads[shard_index].epoch if shard_index in heads else 0
    if record and record.shard_count > count and record.epoch >= epoch and not discards_log:
        raise RecoveryError(
            f"ledger.shards has {count} shard(s), but shard {shard_index} was last one of "
            f"{record.shard_count}. Correct ledger.shards, or stop all ledger servers and routers and "
            f"run `{RECOVERY_COMMAND} --discard-log` for each shard"
        )
    affected = {shard_index, *halted_indexes, *_list_affected_owners(layout, shard_index)}
    plan = RecoveryPlan({}, dict(layout.owners))
    for index in sorted(layout.shards):
        if step := _plan_step(layout, plan, index, is_affected=index in affected):
            plan.steps[index] = step
            if isinstance(step, Resume) and step.shard_count != IMPORTING:
                plan.owners[index] = Ownership(index, step.shard_count)
    return plan


def _has_compatible_owner(layout: Layout, index: int) -> bool:
    owner_index = find_owner(layout.owners, index)
    return owner_index is not None and layout.shard_count % layout.owners[owner_index].shard_count == 0


def _require_stores(layout: Layout, unreachable_indexes: Collection[int]) -> None:
    if unreachable_indexes:
        raise UnreachableShardError(layout.describe_error(min(unreachable_indexes)))


def _list_affected_owners(layout: Layout, shard_index: int) -> list[int]:
    """Return the owners that may lack a record of an ID that another shard has granted."""
    indexes = [index for index in layout.owners if layout.list_conflicts(index)]
    last_ownership = layout.get_recorded_ownership(shard_index)
    # Its lost commits may have included a recovery that gave it the IDs of a removed shard.
    indexes += [
        index
        for index, item in layout.owners.items()
        if index > shard_index
        and (
            item.overlaps(last_ownership)
            if last_ownership
            else item.can_overlap(shard_index, layout.shard_count)
        )
    ]
    shard = layout.shards[shard_index]
    if shard.log_head is None or shard.is_unused:
        # Their servers may have taken the loss of this shard's store for a new service.
        indexes += [index for index in layout.owners if layout.shards[index].is_unused]
    return indexes


def _plan_step(
    layout: Layout, plan: RecoveryPlan, index: int, is_affected: bool
) -> Resume | RestartImport | None:
    """plan has the steps of all lower indexes."""
    shard = layout.shards[index]
    if ownership := plan.owners.get(index):
        return _choose_count(layout, plan, ownership) if is_affected else None
    owner_index, import_record = find_owner(plan.owners, index), shard.unfinished_import
    if owner_index is not None:
        # An importer may have read a seal that the owner's store has lost. A new head fails its append.
        is_due = is_affected or (import_record is not None and owner_index in plan.steps)
        return RestartImport(owner_index) if is_due and shard.head else None
    if (importer_index := layout.find_final_import(index)) not in (None, index):
        if is_affected:
            raise RecoveryError(
                f"shard {importer_index} is still copying the IDs of shard {index}. "
                "Run the command again once that shard is ready"
            )
        return None
    if import_record:
        parent_index = index % import_record.parent_shard_count
        parent = plan.owners.get(parent_index, Ownership(parent_index, layout.shard_count))
        is_continued = importer_index == index or import_record.shard_count == layout.shard_count
        if is_continued and parent.shard_count == import_record.shard_count:
            return Resume(IMPORTING) if is_affected else None
        is_affected |= parent_index in plan.steps
    if not is_affected:
        return None
    for other_index, other in layout.shards.items():
        if (record := other.unfinished_import) and Ownership(other_index, record.shard_count).includes(index):
            # The parent may have sealed, and then this import still brings the IDs.
            _require_stores(layout, layout.errors.keys() & {other_index % record.parent_shard_count})
    # Without a record of its own, the shard leaves the other recorded shards their IDs.
    records = layout.records
    last_records = [records[index]] if index in records else records.values()
    last_count = max((record.shard_count for record in last_records), default=0)
    is_usable = last_count > index and layout.shard_count % last_count == 0
    return _choose_count(layout, plan, Ownership(index, last_count if is_usable else 1))


def _choose_count(layout: Layout, plan: RecoveryPlan, widest: Ownership) -> Resume:
    """Keep the IDs of widest that no other shard owns. A seal always gives a parent its child's count."""
    index = widest.shard_index
    counts = {widest.shard_count, layout.shard_count, *(item.shard_count for item in plan.owners.values())}
    shard_count = min(
        count
        for count in counts
        if count > index
        and count % widest.shard_count == 0
        and not list_overlaps(plan.owners, Ownership(index, count))
    )
    if unverified := layout.list_unverified(Ownership(index, shard_count), layout.errors):
        raise UnreachableShardError(
            f"shard {unverified[0]} may own IDs of shard {index}, and "
            f"{layout.describe_error(unverified[0])}. "
            "Start that store first, with empty disks if they are lost"
        )
    return Resume(shard_count)
