"""A member whose etcd runs: it keeps the report current, changes the membership, and decides when to stop."""

import asyncio
import collections
import contextlib
import logging

from msgspec.structs import replace

from spotmesh.store.base import StoreUnavailableError
from spotmesh.store.member import decision
from spotmesh.store.member.membership import Membership, UnfitLeaderError
from spotmesh.store.member.messages import (
    ClusterView,
    EtcdStatus,
    Invitation,
)
from spotmesh.store.member.node import Node
from spotmesh.store.member.state import (
    FAST_INTERVAL_S,
    POLL_INTERVAL_S,
    MemberState,
    SeedOrder,
)

logger = logging.getLogger(__name__)

READ_CHECK_INTERVAL_S = 1.0
MAX_FAILED_READS = 2
# Limits count passes instead of seconds, so that a paused supervisor does not blame its peers.
MAX_UNREACHABLE_PASSES = 8
MAX_LEADERLESS_PASSES = 60
MIN_LOADED_BYTES_PER_PASS = 10e6 * POLL_INTERVAL_S
"""While a member loads its database, MAX_LEADERLESS_PASSES is extended by the time that takes at 10 MB/s."""


class RunningMember:
    def __init__(self, state: MemberState, node: Node) -> None:
        self.start_counts = {"seed": 0, "learner": 0}
        self.has_joined = False
        self.is_stop_requested = False
        self.leader_term = 0
        """The term of the latest leader that has reported since etcd started."""
        self._state = state
        self._node = node
        self._membership = Membership(state.name, state.names, node)

    async def run_etcd(self, order: SeedOrder | Invitation) -> tuple[str, bool]:
        """Return the reason to stop etcd, and whether that is this member's failure."""
        try:
            view = await self._start_etcd(order)
        except OSError as error:
            result = str(error), True
        else:
            result = await self._supervise_etcd(view)
        self._membership.handle_stop()
        return result

    async def _start_etcd(self, order: SeedOrder | Invitation) -> ClusterView:
        self.is_stop_requested = self.has_joined = False
        self.leader_term = 0
        if isinstance(order, Invitation):
            self._state.set_wait_reason(f"joining as learner {order.member_id:x}")
            self.start_counts["learner"] += 1
            await self._node.start_learner(order)
            member_id, view = order.member_id, order.view
        else:
            self._state.set_wait_reason(f"starting generation {order.generation} as its first voter")
            self.start_counts["seed"] += 1
            view = await self._node.start_seed(*order)
            member_id = view.members[0].member_id
        self._state.update_report(member_id=member_id, is_starting=True)
        return view

    async def _supervise_etcd(self, view: ClusterView) -> tuple[str, bool]:
        member_id = self._state.report.member_id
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
            status = self._state.report.status
            is_serving = status and status.has_leader and not (status.is_learner or status.is_gated)
            has_failed = is_serving and not await self._node.is_progressing()
            failed_read_count = failed_read_count + 1 if has_failed else 0
            self._state.update_report(is_stalled=failed_read_count > MAX_FAILED_READS)

    async def _refresh_status(self) -> EtcdStatus | None:
        try:
            status = await self._node.get_status()
        except StoreUnavailableError:
            if self._node.is_defragmenting:
                return None
            status = None
        if status and status.is_leader and status.view.term < self.leader_term:
            # A leader that is blocked in a write never steps down.
            status = replace(status, is_leader=False, has_leader=False)
        self._state.update_report(status=status)
        if status:
            self._state.update_report(loading_bytes=0, is_starting=False)
        return status

    async def _maintain_etcd(self, member_id: int, start_index: int) -> None:
        """Keep the report current, also while _coordinate_members waits for a slow peer."""
        # The disk is read because a learner that catches up from a snapshot answers no call for over 6 s:
        # it waits to apply its own first proposal, which that snapshot already contains.
        byte_count = 0
        while (index := await self._node.read_last_index(member_id)) < start_index:
            byte_count = await self._node.count_snapshot_bytes(member_id)
            self._state.update_report(progress=index + byte_count)
            await asyncio.sleep(FAST_INTERVAL_S)
        # A count is 0 if etcd renames the file meanwhile.
        byte_count = max(byte_count, await self._node.count_snapshot_bytes(member_id))
        self._state.update_report(is_caught_up=True, loading_bytes=byte_count)
        while True:
            status = await self._refresh_status()
            if status and not status.is_learner and not status.is_gated:
                if not self.has_joined:
                    logger.info("%s: voting as member %x", self._state.name, member_id)
                    await self._node.set_original(False)
                    await self._node.delete_old_logs(member_id)
                    self.has_joined, self._state.start_error, self._state.failure_rank = True, None, 0
                if status.has_space_alarm:
                    other_ids = {member.member_id for member in status.view.members} - {member_id}
                    # A member that is down cannot clear its alarm, and rejoins with a new database.
                    if status.is_leader:
                        other_ids &= self._state.running_ids
                    with contextlib.suppress(StoreUnavailableError):
                        await self._node.reclaim_space(status, other_ids)
            await asyncio.sleep(POLL_INTERVAL_S if self.has_joined else FAST_INTERVAL_S)

    async def _coordinate_members(
        self, member_id: int, view: ClusterView, replacement: asyncio.Task[None]
    ) -> str:
        unreachable_passes: collections.Counter[str] = collections.Counter()
        leaderless_passes = 0.0
        has_voted = False
        interval_s = 0.0
        while (exit_code := self._node.get_exit_code()) is None:
            if self.is_stop_requested:
                return "an operator is recovering the store"
            if replacement.done():
                return "data_directory was replaced, so no restart would find what etcd writes"
            status = self._state.report.status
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
            reports = await self._state.collect_reports()
            self.leader_term = max(self.leader_term, decision.find_leader_term(view, reports))
            for name in self._state.peer_names:
                unreachable_passes[name] = 0 if name in reports else unreachable_passes[name] + 1
            if reason := decision.find_stop_reason(
                member_id, view, bool(status and status.has_leader), reports
            ):
                return reason
            is_stuck = not any(item.is_leader for item in reports.values()) and all(
                name in reports or decision.has_left_configuration(name, reports)
                for name in self._state.names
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
                self._state.update_report(invitation=self._membership.invitation)
            interval_s = FAST_INTERVAL_S if is_changing else POLL_INTERVAL_S
            await asyncio.sleep(interval_s)
        return f"exit code {exit_code}"
