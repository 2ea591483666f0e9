"""A member whose etcd is stopped: it promises generations, and waits until it may seed or is invited."""

import asyncio
import logging
import secrets

from spotmesh.store.member import decision
from spotmesh.store.member.messages import (
    Invitation,
    LogEntry,
    LogPosition,
    Proposal,
)
from spotmesh.store.member.node import Node
from spotmesh.store.member.peers import Peers
from spotmesh.store.member.state import (
    FAST_INTERVAL_S,
    POLL_INTERVAL_S,
    RECOVERY_ADVICE,
    MemberState,
    SeedOrder,
)
from spotmesh.store.member.verification import describe_disk_faults

logger = logging.getLogger(__name__)

RESTART_DELAY_S = 1.0
OPERATOR_HOLD_PASSES = 100
"""After an operator's stop request, a member does not seed by itself for this long, at least 5 s."""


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


class StoppedMember:
    def __init__(self, state: MemberState, node: Node, peers: Peers) -> None:
        self._state = state
        self._node = node
        self._peers = peers
        self._start_order: SeedOrder | Invitation | None = None
        self._remaining_hold_passes = 0
        self._stopped_lock = asyncio.Lock()
        """Orders promises and the transition out of the stopped state."""

    def hold_seeding(self) -> None:
        self._remaining_hold_passes = OPERATOR_HOLD_PASSES

    async def handle_promise(self, proposal: Proposal) -> bool:
        """Record the generation, which also cancels any lower one that this member is about to seed."""
        async with self._stopped_lock:
            disk = self._state.report.disk
            if not disk or proposal.incarnation != self._state.report.incarnation:
                return False
            if proposal.generation <= disk.generation or await self._node.has_unread_files():
                return False
            try:
                if proposal.is_first_start:
                    await self._node.set_original(True)
                    self._state.update_disk_report(is_original=True)
                await self._node.save_generation(proposal.generation, proposal.source_name)
            except OSError as error:
                # The promise then lasts as long as this process, like that of a disk that is later lost.
                self._state.update_disk_report(write_error=error.strerror)
            self._state.update_disk_report(generation=proposal.generation, source_name=proposal.source_name)
            return True

    async def handle_seed(self, proposal: Proposal) -> bool:
        """Accept an operator's order to seed a generation that the reachable members have promised."""
        return await self._accept_seed_order(
            proposal.incarnation, SeedOrder(proposal.generation, is_forced=True)
        )

    async def handle_entries(self, position: LogPosition) -> list[LogEntry]:
        return await self._node.read_entries(position) if self._state.report.disk else []

    async def wait_for_start_order(self) -> SeedOrder | Invitation:
        while self._start_order is None:
            if self._state.report.disk and self._state.report.disk.write_error:
                self._state.update_disk_report(write_error=await self._node.find_write_error())
            await self._read_new_files()
            reports = await self._state.collect_reports()
            if await self._adopt_recovery_ids(reports):
                continue
            self._remaining_hold_passes = max(0, self._remaining_hold_passes - 1)
            interval_s = FAST_INTERVAL_S
            match decision.plan_start(self._state.name, self._state.names, reports):
                case Invitation() as invitation:
                    async with self._stopped_lock:
                        self._leave_stopped_state(self._start_order or invitation)
                case decision.Seed() if self._remaining_hold_passes:
                    self._state.set_wait_reason("an operator is recovering the store")
                case decision.Seed() as seed:
                    await self._propose_seed(seed, reports)
                case decision.Wait(reason, may_need_operator):
                    for name, fault in describe_disk_faults(decision.get_disks(reports)).items():
                        reason += f"; {name}: {fault}"
                    if names := sorted(self._peers.names_with_other_token):
                        reason += f"; restart {', '.join(names)} with this member's cluster token"
                        interval_s = POLL_INTERVAL_S
                    elif may_need_operator:
                        reason += f"; {RECOVERY_ADVICE.format(name=self._state.name)}"
                        interval_s = POLL_INTERVAL_S
                    self._state.set_wait_reason(
                        reason, logging.WARNING if may_need_operator else logging.INFO
                    )
            if self._start_order is None:
                await asyncio.sleep(interval_s)
        order, self._start_order = self._start_order, None
        return order

    async def record_failed_start(self, reason: str, is_seed: bool) -> None:
        self._state.start_error = f"etcd failed to start ({reason})"
        advice = RECOVERY_ADVICE.format(name=self._state.name)
        self._state.set_wait_reason(f"{self._state.start_error}; {advice}", logging.ERROR)
        await asyncio.sleep(RESTART_DELAY_S)
        if is_seed:
            self._state.failure_rank = self._state.max_failure_rank + 1
        self._state.update_disk_report(
            start_error=self._state.start_error, failure_rank=self._state.failure_rank
        )

    async def _accept_seed_order(self, incarnation: str, order: SeedOrder) -> bool:
        async with self._stopped_lock:
            disk = self._state.report.disk
            if not disk or (incarnation, order.generation) != (
                self._state.report.incarnation,
                disk.generation,
            ):
                return False
            self._leave_stopped_state(order)
            return True

    def _leave_stopped_state(self, order: SeedOrder | Invitation) -> None:
        self._start_order, self._remaining_hold_passes = order, 0
        self._state.update_report(disk=None)

    async def _read_new_files(self) -> None:
        async with self._stopped_lock:
            if self._state.report.disk and await self._node.has_unread_files():
                disk = await self._node.read_disk()
                self._state.update_report(incarnation=secrets.token_hex(8), disk=disk)

    async def _adopt_recovery_ids(self, reports: decision.Reports) -> bool:
        async with self._stopped_lock:
            disk = self._state.report.disk
            if not disk or not (recovery_ids := decision.find_missing_recovery_ids(disk, reports)):
                return False
            try:
                await self._node.save_recovery_ids(recovery_ids)
            except OSError as error:
                self._state.update_disk_report(write_error=error.strerror)
            self._state.update_disk_report(recovery_ids=recovery_ids)
            return True

    async def _propose_seed(self, seed: decision.Seed, reports: decision.Reports) -> None:
        """The promises also show that the log's source has stayed stopped during the copy."""
        disks = decision.get_disks(reports)
        entries: list[LogEntry] = []
        position = decision.get_position(disks[self._state.name])
        while seed.log_source and position != disks[seed.log_source].position:
            if not (page := await self._peers.request_entries(seed.log_source, position)):
                await self.record_failed_start(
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
            await self._accept_seed_order(self._state.report.incarnation, SeedOrder(seed.generation, entries))
