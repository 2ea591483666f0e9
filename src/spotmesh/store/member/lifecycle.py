"""One member's cycle: stopped, then seeded or invited, then running, then stopped again.

This module observes, calls decision.py and acts. All of its I/O goes through Node and Peers.
"""

import asyncio
import collections
import contextlib
import logging
import secrets
from collections.abc import Collection

from msgspec.structs import replace

from spotmesh.store.base import StoreUnavailableError
from spotmesh.store.member import decision
from spotmesh.store.member.messages import ClusterView, EtcdStatus, Invitation, Proposal, Report
from spotmesh.store.member.node import Node
from spotmesh.store.member.peers import Peers

logger = logging.getLogger(__name__)

FAST_INTERVAL_S = 0.05
POLL_INTERVAL_S = 0.25
RESTART_DELAY_S = 1.0
SHUTDOWN_GRACE_PERIOD_S = 3.0
# Limits count passes instead of seconds, so that a paused supervisor does not blame its peers.
MAX_UNREACHABLE_PASSES = 8
MAX_LEADERLESS_PASSES = 60
OPERATOR_HOLD_PASSES = 100
"""After an operator's stop request, a member does not seed by itself for this long, at least 5 s."""

RECOVERY_ADVICE = "if that is permanent, run `spotmesh recover-store --config FILE --name {name}`"


async def collect_promises(
    peers: Peers, reports: decision.Reports, generation: int, is_first_start: bool = False
) -> bool:
    """Return whether every member promised the generation, and so has stayed stopped since its report."""
    proposals = {
        name: Proposal(report.incarnation, generation, is_first_start) for name, report in reports.items()
    }
    return all(await asyncio.gather(*(peers.request_promise(*item) for item in proposals.items())))


class Lifecycle:
    def __init__(self, name: str, names: Collection[str], node: Node, peers: Peers) -> None:
        self.report = Report(secrets.token_hex(8))
        self.start_counts = {"seed": 0, "learner": 0}
        self._name = name
        self._names = names
        self._peer_names = [key for key in names if key != name]
        self._node = node
        self._peers = peers
        self._wait_reason = "reading the disk"
        self._start_order: Proposal | Invitation | None = None
        self._is_stop_requested = False
        self._remaining_hold_passes = 0
        self._stopped_lock = asyncio.Lock()
        """Orders promises and the transition out of the stopped state."""

    async def run(self) -> None:
        try:
            while True:
                self.report = replace(self.report, disk=await self._node.read_disk())
                reason = await self._supervise_etcd(
                    await self._start_etcd(await self._wait_for_start_order())
                )
                has_failed_to_start = self._node.get_exit_code() is not None and self.report.status is None
                self._set_wait_reason(f"etcd stopped: {reason}", logging.WARNING)
                await self._node.stop()
                self.report = Report(secrets.token_hex(8))
                if has_failed_to_start:
                    advice = RECOVERY_ADVICE.format(name=self._name)
                    self._set_wait_reason(f"etcd failed to start ({reason}); {advice}", logging.ERROR)
                    await asyncio.sleep(RESTART_DELAY_S)
        finally:
            await self._node.stop(SHUTDOWN_GRACE_PERIOD_S)

    def get_unready_reason(self) -> str | None:
        status = self.report.status
        if self.report.member_id is None:
            return self._wait_reason
        if status is None:
            return "etcd is starting, catching up or unresponsive"
        if status.is_learner:
            return "etcd is a learner"
        if not status.has_leader:
            return "etcd has no leader; " + RECOVERY_ADVICE.format(name=self._name)
        if status.is_gated:
            return "the store refuses clients until a second member has joined"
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
            if proposal.generation <= disk.generation:
                return False
            if proposal.is_first_start:
                await self._node.set_original(True)
                disk = replace(disk, is_original=True)
            await self._node.save_generation(proposal.generation)
            self.report = replace(self.report, disk=replace(disk, generation=proposal.generation))
            return True

    async def handle_seed(self, proposal: Proposal) -> bool:
        """Accept the order to seed a generation that the other members have promised."""
        async with self._stopped_lock:
            disk = self.report.disk
            if not disk or proposal != Proposal(self.report.incarnation, disk.generation):
                return False
            self._leave_stopped_state(proposal)
            return True

    async def handle_stop(self, _: None) -> bool:
        self._remaining_hold_passes = OPERATOR_HOLD_PASSES
        self._is_stop_requested = self.report.member_id is not None
        return self._is_stop_requested

    def _leave_stopped_state(self, order: Proposal | Invitation) -> None:
        self._start_order, self._remaining_hold_passes = order, 0
        self.report = replace(self.report, disk=None)

    def _set_wait_reason(self, reason: str, level: int = logging.INFO) -> None:
        if reason != self._wait_reason:
            logger.log(level, "%s: %s", self._name, reason)
        self._wait_reason = reason

    async def _collect_reports(self) -> decision.Reports:
        return {**await self._peers.collect_reports(self._peer_names), self._name: self.report}

    async def _wait_for_start_order(self) -> Proposal | Invitation:
        while self._start_order is None:
            reports = await self._collect_reports()
            interval_s = FAST_INTERVAL_S
            match decision.plan_start(self._name, self._names, reports):
                case Invitation() as invitation:
                    async with self._stopped_lock:
                        self._leave_stopped_state(self._start_order or invitation)
                case decision.Seed() if self._remaining_hold_passes:
                    self._remaining_hold_passes -= 1
                    self._set_wait_reason("an operator is recovering the store")
                case decision.Seed(generation=generation):
                    is_first_start = decision.is_first_start(decision.get_disks(reports))
                    if await collect_promises(self._peers, reports, generation, is_first_start):
                        await self.handle_seed(Proposal(self.report.incarnation, generation))
                case decision.Wait(reason, may_need_operator=True):
                    self._set_wait_reason(
                        f"{reason}; {RECOVERY_ADVICE.format(name=self._name)}", logging.WARNING
                    )
                    interval_s = POLL_INTERVAL_S
                case decision.Wait(reason):
                    self._set_wait_reason(reason)
            if self._start_order is None:
                await asyncio.sleep(interval_s)
        order, self._start_order = self._start_order, None
        return order

    async def _start_etcd(self, order: Proposal | Invitation) -> ClusterView:
        self._is_stop_requested = False
        if isinstance(order, Invitation):
            self._set_wait_reason(f"joining as learner {order.member_id:x}")
            self.start_counts["learner"] += 1
            await self._node.start_learner(order)
            member_id, view = order.member_id, order.view
        else:
            self._set_wait_reason(f"starting generation {order.generation} as its first voter")
            self.start_counts["seed"] += 1
            view = await self._node.start_seed(order.generation)
            member_id = view.members[0].member_id
        self.report = replace(self.report, member_id=member_id)
        return view

    async def _supervise_etcd(self, view: ClusterView) -> str:
        """Return the reason to stop etcd."""
        member_id = self.report.member_id
        assert member_id is not None
        async with asyncio.TaskGroup() as group:
            maintenance = group.create_task(self._maintain_etcd(member_id, view.applied_index))
            reason = await self._coordinate_members(member_id, view)
            maintenance.cancel()
        return reason

    async def _refresh_status(self) -> EtcdStatus | None:
        try:
            status = await self._node.get_status()
        except StoreUnavailableError:
            status = None
        self.report = replace(self.report, status=status)
        return status

    async def _maintain_etcd(self, member_id: int, start_index: int) -> None:
        """Keep the report current, also while _coordinate_members waits for a slow peer."""
        # The disk is read because a learner that catches up from a snapshot answers no call for over 6 s:
        # it waits to apply its own first proposal, which that snapshot already contains.
        while await self._node.read_last_index(member_id) < start_index:
            await asyncio.sleep(FAST_INTERVAL_S)
        self.report = replace(self.report, is_caught_up=True)
        has_old_logs = True
        while True:
            status = await self._refresh_status()
            if status and not status.is_learner and not status.is_gated:
                if has_old_logs:
                    logger.info("%s: voting as member %x", self._name, member_id)
                    await self._node.set_original(False)
                    await self._node.delete_old_logs(member_id)
                    has_old_logs = False
                if status.has_space_alarm:
                    with contextlib.suppress(StoreUnavailableError):
                        await self._node.reclaim_space(member_id, status)
            await asyncio.sleep(FAST_INTERVAL_S if has_old_logs else POLL_INTERVAL_S)

    async def _coordinate_members(self, member_id: int, view: ClusterView) -> str:
        unreachable_passes: collections.Counter[str] = collections.Counter()
        leaderless_passes = 0
        has_voted = False
        while (exit_code := self._node.get_exit_code()) is None:
            if self._is_stop_requested:
                return "an operator is recovering the store"
            status = self.report.status
            if status and status.is_leader:
                status = await self._refresh_status()
            if status and not status.is_learner:
                view, has_voted = status.view, True
                if status.has_leader and not status.is_leader:
                    leaderless_passes = 0
                    await asyncio.sleep(POLL_INTERVAL_S)
                    continue
            reports = await self._collect_reports()
            for name in self._peer_names:
                unreachable_passes[name] = 0 if name in reports else unreachable_passes[name] + 1
            if reason := decision.find_stop_reason(
                member_id, view, bool(status and status.has_leader), reports
            ):
                return reason
            is_stuck = len(reports) == len(self._names) and not any(
                item.is_leader for item in reports.values()
            )
            # A seed may replay its log for minutes before it first answers.
            is_seeding = not has_voted and len(view.members) == 1
            leaderless_passes = leaderless_passes + 1 if is_stuck and not is_seeding else 0
            if leaderless_passes > MAX_LEADERLESS_PASSES:
                return "all supervisors are reachable, but no leader was elected"
            is_changing = is_seeding
            if status and status.is_leader:
                failed = [
                    name for name, count in unreachable_passes.items() if count > MAX_UNREACHABLE_PASSES
                ]
                is_changing = await self._change_membership(status, reports, failed)
            await asyncio.sleep(FAST_INTERVAL_S if is_changing else POLL_INTERVAL_S)
        return f"exit code {exit_code}"

    async def _change_membership(
        self, status: EtcdStatus, reports: decision.Reports, failed_names: Collection[str]
    ) -> bool:
        """Make at most one change. Return whether another is likely to follow."""
        action = decision.plan_membership(self._names, status, reports, self.report.invitation, failed_names)
        if action is None:
            return len(status.view.voters) < len(status.view.members)
        try:
            match action:
                case decision.OpenGate():
                    await self._node.open_gate()
                case decision.Remove(member_id):
                    await self._node.remove_member(member_id)
                case decision.Promote(member_id):
                    await self._node.promote_learner(member_id)
                case decision.Invite(name):
                    member_id = await self._node.add_learner(name)
                    view = (await self._node.get_status()).view
                    invitation = Invitation(reports[name].incarnation, member_id, view)
                    self.report = replace(self.report, invitation=invitation)
        except StoreUnavailableError as error:
            logger.warning("%s: %s failed: %s", self._name, action, error)
            return False
        logger.info("%s: applied %s", self._name, action)
        return True
