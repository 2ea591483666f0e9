"""One member's cycle: stopped, then seeded or invited, then running, then stopped again.

This module observes, calls decision.py and acts. All of its I/O goes through Node and Peers.
"""

import asyncio
import collections
import contextlib
import logging
import secrets
from collections.abc import Sequence
from typing import NamedTuple

from msgspec.structs import replace

from spotmesh.store.base import StoreUnavailableError
from spotmesh.store.member import decision
from spotmesh.store.member.membership import Membership, UnfitLeaderError
from spotmesh.store.member.messages import (
    ClusterView,
    EtcdStatus,
    Invitation,
    LogEntry,
    LogPosition,
    Proposal,
    Report,
)
from spotmesh.store.member.node import Node
from spotmesh.store.member.peers import Peers
from spotmesh.store.member.verification import describe_disk_faults

logger = logging.getLogger(__name__)

FAST_INTERVAL_S = 0.05
POLL_INTERVAL_S = 0.25
READ_CHECK_INTERVAL_S = 1.0
MAX_FAILED_READS = 2
RESTART_DELAY_S = 1.0
SHUTDOWN_GRACE_PERIOD_S = 3.0
# Limits count passes instead of seconds, so that a paused supervisor does not blame its peers.
MAX_UNREACHABLE_PASSES = 8
MAX_LEADERLESS_PASSES = 60
MIN_LOADED_BYTES_PER_PASS = 10e6 * POLL_INTERVAL_S
"""While a member loads its database, MAX_LEADERLESS_PASSES is extended by the time that takes at 10 MB/s."""
OPERATOR_HOLD_PASSES = 100
"""After an operator's stop request, a member does not seed by itself for this long, at least 5 s."""

RECOVERY_ADVICE = "if that is permanent, run `spotmesh recover-store --config FILE --name {name}`"


async def list_missing_promises(
    peers: Peers,
    reports: decision.Reports,
    generation: int,
    is_first_start: bool = False,
    source_name: str | None = None,
) -> list[str]:
    """Ask for the generation. A member that promises it has stayed stopped since its report."""
    proposals = {
        name: Proposal(report.incarnation, generation, is_first_start, source_name)
        for name, report in reports.items()
    }
    promises = await asyncio.gather(*(peers.request_promise(*item) for item in proposals.items()))
    return [name for name, has_promised in zip(proposals, promises, strict=True) if not has_promised]


class _SeedOrder(NamedTuple):
    generation: int
    copied_entries: Sequence[LogEntry] = ()
    is_forced: bool = False


class Lifecycle:
    def __init__(self, name: str, addresses: dict[str, str], node: Node, peers: Peers) -> None:
        self.report = Report(secrets.token_hex(8), member_addresses=addresses)
        self.start_counts = {"seed": 0, "learner": 0}
        self._name = name
        self._names = list(addresses)
        self._peer_names = [key for key in addresses if key != name]
        self._node = node
        self._peers = peers
        self._wait_reason = "reading the disk"
        self._membership = Membership(name, self._names, node)
        self._start_order: _SeedOrder | Invitation | None = None
        self._has_joined = False
        self._start_error: str | None = None
        self._failure_rank = 0
        self._max_failure_rank = 0
        self._running_ids: set[int | None] = set()
        self._leader_term = 0
        """The term of the latest leader that has reported since etcd started."""
        self._is_stop_requested = False
        self._remaining_hold_passes = 0
        self._stopped_lock = asyncio.Lock()
        """Orders promises and the transition out of the stopped state."""

    async def run(self) -> None:
        try:
            while True:
                self.report = replace(self.report, disk=await self._node.read_disk())
                self._update_disk_report(start_error=self._start_error, failure_rank=self._failure_rank)
                await self._run_etcd(await self._wait_for_start_order())
        finally:
            await self._node.stop(SHUTDOWN_GRACE_PERIOD_S)

    async def _run_etcd(self, order: _SeedOrder | Invitation) -> None:
        try:
            view = await self._start_etcd(order)
        except OSError as error:
            reason, has_failed = str(error), True
        else:
            reason, has_failed = await self._supervise_etcd(view)
        self._set_wait_reason(f"etcd stopped: {reason}", logging.WARNING)
        self._membership.handle_stop()
        self.report = Report(
            secrets.token_hex(8),
            failed_generation=self.report.failed_generation,
            member_addresses=self.report.member_addresses,
        )
        # The kill is sent before another task runs, but on a hung disk the exit never follows.
        await self._node.stop()
        if has_failed and not self._has_joined:
            if isinstance(order, _SeedOrder):
                self.report = replace(self.report, failed_generation=order.generation)
            await self._record_failed_start(reason, is_seed=isinstance(order, _SeedOrder))

    async def _record_failed_start(self, reason: str, is_seed: bool) -> None:
        self._start_error = f"etcd failed to start ({reason})"
        advice = RECOVERY_ADVICE.format(name=self._name)
        self._set_wait_reason(f"{self._start_error}; {advice}", logging.ERROR)
        await asyncio.sleep(RESTART_DELAY_S)
        if is_seed:
            self._failure_rank = self._max_failure_rank + 1
        self._update_disk_report(start_error=self._start_error, failure_rank=self._failure_rank)

    def _update_disk_report(self, **fields: object) -> None:
        if self.report.disk:
            self.report = replace(self.report, disk=replace(self.report.disk, **fields))

    def get_unready_reason(self) -> str | None:
        status = self.report.status
        if self.report.member_id is None:
            return self._wait_reason
        if status is None:
            return "etcd is starting, catching up or unresponsive"
        if status.is_learner:
            return "etcd is a learner"
        if status.view.term < self._leader_term:
            return "etcd has not noticed that another member leads; check this member's disk and network"
        if not status.has_leader:
            return "etcd has no leader; " + RECOVERY_ADVICE.format(name=self._name)
        if status.is_gated:
            return "the store refuses clients until more members have joined"
        if self.report.is_stalled:
            return "etcd does not keep up with the leader; check this member's disk and network"
        if status.has_space_alarm:
            return "the store refuses writes because its database reached quota_bytes"
        return None

    async def handle_report(self, _: None) -> Report:
        return self.report

    async def handle_promise(self, proposal: Proposal) -> bool:
        """Record the generation, which also cancels any lower one that this member is about to seed."""
        async with self._stopped_lock:
            disk = self.report.disk
            if not disk or proposal.incarnation != self.report.incarnation:
                return False
            if proposal.generation <= disk.generation or await self._node.has_unread_files():
                return False
            try:
                if proposal.is_first_start:
                    await self._node.set_original(True)
                    self._update_disk_report(is_original=True)
                await self._node.save_generation(proposal.generation, proposal.source_name)
            except OSError as error:
                # The promise then lasts as long as this process, like that of a disk that is later lost.
                self._update_disk_report(write_error=error.strerror)
            self._update_disk_report(generation=proposal.generation, source_name=proposal.source_name)
            return True

    async def handle_seed(self, proposal: Proposal) -> bool:
        """Accept an operator's order to seed a generation that the reachable members have promised."""
        return await self._accept_seed_order(
            proposal.incarnation, _SeedOrder(proposal.generation, is_forced=True)
        )

    async def handle_entries(self, position: LogPosition) -> list[LogEntry]:
        return await self._node.read_entries(position) if self.report.disk else []

    async def handle_stop(self, _: None) -> bool:
        self._remaining_hold_passes = OPERATOR_HOLD_PASSES
        self._is_stop_requested = self.report.member_id is not None
        return self._is_stop_requested

    async def _accept_seed_order(self, incarnation: str, order: _SeedOrder) -> bool:
        async with self._stopped_lock:
            disk = self.report.disk
            if not disk or (incarnation, order.generation) != (self.report.incarnation, disk.generation):
                return False
            self._leave_stopped_state(order)
            return True

    def _leave_stopped_state(self, order: _SeedOrder | Invitation) -> None:
        self._start_order, self._remaining_hold_passes = order, 0
        self.report = replace(self.report, disk=None)

    def _set_wait_reason(self, reason: str, level: int = logging.INFO) -> None:
        if reason != self._wait_reason:
            logger.log(level, "%s: %s", self._name, reason)
        self._wait_reason = reason

    async def _collect_reports(self) -> decision.Reports:
        reports = {**await self._peers.collect_reports(self._peer_names), self._name: self.report}
        self._running_ids = {report.member_id for report in reports.values()}
        for disk in decision.get_disks(reports).values():
            self._max_failure_rank = max(self._max_failure_rank, disk.failure_rank)
        return reports

    async def _wait_for_start_order(self) -> _SeedOrder | Invitation:
        while self._start_order is None:
            if self.report.disk and self.report.disk.write_error:
                self._update_disk_report(write_error=await self._node.find_write_error())
            await self._read_new_files()
            reports = await self._collect_reports()
            if await self._adopt_recovery_ids(reports):
                continue
            self._remaining_hold_passes = max(0, self._remaining_hold_passes - 1)
            interval_s = FAST_INTERVAL_S
            match decision.plan_start(self._name, self._names, reports):
                case Invitation() as invitation:
                    async with self._stopped_lock:
                        self._leave_stopped_state(self._start_order or invitation)
                case decision.Seed() if self._remaining_hold_passes:
                    self._set_wait_reason("an operator is recovering the store")
                case decision.Seed() as seed:
                    await self._propose_seed(seed, reports)
                case decision.Wait(reason, may_need_operator):
                    for name, fault in describe_disk_faults(decision.get_disks(reports)).items():
                        reason += f"; {name}: {fault}"
                    if may_need_operator:
                        reason += f"; {RECOVERY_ADVICE.format(name=self._name)}"
                        interval_s = POLL_INTERVAL_S
                    self._set_wait_reason(reason, logging.WARNING if may_need_operator else logging.INFO)
            if self._start_order is None:
                await asyncio.sleep(interval_s)
        order, self._start_order = self._start_order, None
        return order

    async def _read_new_files(self) -> None:
        async with self._stopped_lock:
            if self.report.disk and await self._node.has_unread_files():
                disk = await self._node.read_disk()
                self.report = replace(self.report, incarnation=secrets.token_hex(8), disk=disk)

    async def _adopt_recovery_ids(self, reports: decision.Reports) -> bool:
        async with self._stopped_lock:
            disk = self.report.disk
            if not disk or not (recovery_ids := decision.find_missing_recovery_ids(disk, reports)):
                return False
            try:
                await self._node.save_recovery_ids(recovery_ids)
            except OSError as error:
                self._update_disk_report(write_error=error.strerror)
            self._update_disk_report(recovery_ids=recovery_ids)
            return True

    async def _propose_seed(self, seed: decision.Seed, reports: decision.Reports) -> None:
        """The promises also show that the log's source has stayed stopped during the copy."""
        disks = decision.get_disks(reports)
        entries: list[LogEntry] = []
        position = decision.get_position(disks[self._name])
        while seed.log_source and position != disks[seed.log_source].position:
            if not (page := await self._peers.request_entries(seed.log_source, position)):
                await self._record_failed_start(
                    f"cannot copy the later log entries of {seed.log_source}", is_seed=True
                )
                return
            entries += page
            position = page[-1].position
        if not await list_missing_promises(
            self._peers, reports, seed.generation, decision.is_first_start(disks)
        ):
            for name, fault in describe_disk_faults(disks).items():
                logger.warning("%s: %s", name, fault)
            await self._accept_seed_order(self.report.incarnation, _SeedOrder(seed.generation, entries))

    async def _start_etcd(self, order: _SeedOrder | Invitation) -> ClusterView:
        self._is_stop_requested = self._has_joined = False
        self._leader_term = 0
        if isinstance(order, Invitation):
            self._set_wait_reason(f"joining as learner {order.member_id:x}")
            self.start_counts["learner"] += 1
            await self._node.start_learner(order)
            member_id, view = order.member_id, order.view
        else:
            self._set_wait_reason(f"starting generation {order.generation} as its first voter")
            self.start_counts["seed"] += 1
            view = await self._node.start_seed(*order)
            member_id = view.members[0].member_id
        self.report = replace(self.report, member_id=member_id)
        return view

    async def _supervise_etcd(self, view: ClusterView) -> tuple[str, bool]:
        """Return the reason to stop etcd, and whether that is this member's failure."""
        member_id = self.report.member_id
        assert member_id is not None
        async with asyncio.TaskGroup() as group:
            maintenance = group.create_task(self._maintain_etcd(member_id, view.applied_index))
            replacement = group.create_task(self._wait_for_replaced_disk())
            read_checks = group.create_task(self._check_reads())
            try:
                result = (
                    await self._coordinate_members(member_id, view, replacement),
                    self._node.get_exit_code() is not None,
                )
            except UnfitLeaderError as error:
                result = str(error), True
            maintenance.cancel()
            read_checks.cancel()
            replacement.cancel()
        return result

    async def _wait_for_replaced_disk(self) -> None:
        while True:
            if await self._node.is_disk_replaced():
                return
            await asyncio.sleep(POLL_INTERVAL_S)

    async def _check_reads(self) -> None:
        failed_read_count = 0
        while True:
            await asyncio.sleep(READ_CHECK_INTERVAL_S)
            status = self.report.status
            is_serving = status and status.has_leader and not (status.is_learner or status.is_gated)
            has_failed = is_serving and not await self._node.is_progressing()
            failed_read_count = failed_read_count + 1 if has_failed else 0
            self.report = replace(self.report, is_stalled=failed_read_count > MAX_FAILED_READS)

    async def _refresh_status(self) -> EtcdStatus | None:
        try:
            status = await self._node.get_status()
        except StoreUnavailableError:
            if self._node.is_defragmenting:
                return None
            status = None
        if status and status.is_leader and status.view.term < self._leader_term:
            # A leader that is blocked in a write never steps down.
            status = replace(status, is_leader=False, has_leader=False)
        self.report = replace(
            self.report, status=status, loading_bytes=0 if status else self.report.loading_bytes
        )
        return status

    async def _maintain_etcd(self, member_id: int, start_index: int) -> None:
        """Keep the report current, also while _coordinate_members waits for a slow peer."""
        # The disk is read because a learner that catches up from a snapshot answers no call for over 6 s:
        # it waits to apply its own first proposal, which that snapshot already contains.
        byte_count = 0
        while (index := await self._node.read_last_index(member_id)) < start_index:
            byte_count = await self._node.count_snapshot_bytes(member_id)
            self.report = replace(self.report, progress=index + byte_count)
            await asyncio.sleep(FAST_INTERVAL_S)
        # A count is 0 if etcd renames the file meanwhile.
        byte_count = max(byte_count, await self._node.count_snapshot_bytes(member_id))
        self.report = replace(self.report, is_caught_up=True, loading_bytes=byte_count)
        while True:
            status = await self._refresh_status()
            if status and not status.is_learner and not status.is_gated:
                if not self._has_joined:
                    logger.info("%s: voting as member %x", self._name, member_id)
                    await self._node.set_original(False)
                    await self._node.delete_old_logs(member_id)
                    self._has_joined, self._start_error, self._failure_rank = True, None, 0
                if status.has_space_alarm:
                    other_ids = {member.member_id for member in status.view.members} - {member_id}
                    # A member that is down cannot clear its alarm, and rejoins with a new database.
                    if status.is_leader:
                        other_ids &= self._running_ids
                    with contextlib.suppress(StoreUnavailableError):
                        await self._node.reclaim_space(status, other_ids)
            await asyncio.sleep(POLL_INTERVAL_S if self._has_joined else FAST_INTERVAL_S)

    async def _coordinate_members(
        self, member_id: int, view: ClusterView, replacement: asyncio.Task[None]
    ) -> str:
        unreachable_passes: collections.Counter[str] = collections.Counter()
        leaderless_passes = 0.0
        has_voted = False
        interval_s = 0.0
        while (exit_code := self._node.get_exit_code()) is None:
            if self._is_stop_requested:
                return "an operator is recovering the store"
            if replacement.done():
                return "data_directory was replaced, so no restart would find what etcd writes"
            status = self.report.status
            if status and status.is_leader:
                status = await self._refresh_status()
            if self._node.is_defragmenting:
                # etcd answers no call until it ends, but still leads. The report keeps the last status.
                await asyncio.sleep(POLL_INTERVAL_S)
                continue
            if status and not status.is_learner:
                view, has_voted = status.view, True
                if status.has_leader and not status.is_leader:
                    leaderless_passes = 0
                    await asyncio.sleep(POLL_INTERVAL_S)
                    continue
            reports = await self._collect_reports()
            self._leader_term = max(self._leader_term, decision.find_leader_term(view, reports))
            for name in self._peer_names:
                unreachable_passes[name] = 0 if name in reports else unreachable_passes[name] + 1
            if reason := decision.find_stop_reason(
                member_id, view, bool(status and status.has_leader), reports
            ):
                return reason
            is_stuck = not any(item.is_leader for item in reports.values()) and all(
                name in reports or decision.has_left_configuration(name, reports) for name in self._names
            )
            # A seed may replay its log for minutes before it first answers.
            is_seeding = not has_voted and len(view.members) == 1
            loading_passes = decision.get_loading_bytes(member_id, view, reports) / MIN_LOADED_BYTES_PER_PASS
            weight = MAX_LEADERLESS_PASSES / (MAX_LEADERLESS_PASSES + loading_passes)
            leaderless_passes = leaderless_passes + weight if is_stuck and not is_seeding else 0
            if leaderless_passes > MAX_LEADERLESS_PASSES:
                return "all supervisors are reachable, but no leader was elected"
            is_changing = is_seeding
            if status and status.is_leader:
                failed = [
                    name for name, count in unreachable_passes.items() if count > MAX_UNREACHABLE_PASSES
                ]
                is_changing = await self._membership.apply_next_change(status, reports, failed, interval_s)
                self.report = replace(self.report, invitation=self._membership.invitation)
            interval_s = FAST_INTERVAL_S if is_changing else POLL_INTERVAL_S
            await asyncio.sleep(interval_s)
        return f"exit code {exit_code}"
