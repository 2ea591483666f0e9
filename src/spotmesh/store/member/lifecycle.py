"""One member's cycle: stopped, then seeded or invited, then running, then stopped again.

stopped.py and running.py observe, call decision.py and act. All of their I/O goes through Node and Peers.
"""

import logging
import secrets

from spotmesh.store.member.messages import (
    Invitation,
    Report,
)
from spotmesh.store.member.node import Node
from spotmesh.store.member.peers import Peers
from spotmesh.store.member.running import RunningMember
from spotmesh.store.member.state import RECOVERY_ADVICE, MemberState, SeedOrder
from spotmesh.store.member.stopped import StoppedMember

SHUTDOWN_GRACE_PERIOD_S = 3.0


class Lifecycle:
    def __init__(self, name: str, addresses: dict[str, str], node: Node, peers: Peers) -> None:
        self._node = node
        self._state = MemberState(name, addresses, peers)
        self._stopped = StoppedMember(self._state, node, peers)
        self._running = RunningMember(self._state, node)
        self.start_counts = self._running.start_counts
        self.handle_promise = self._stopped.handle_promise
        self.handle_seed = self._stopped.handle_seed
        self.handle_entries = self._stopped.handle_entries

    @property
    def report(self) -> Report:
        return self._state.report

    async def run(self) -> None:
        try:
            while True:
                self._state.update_report(disk=await self._node.read_disk())
                self._state.update_disk_report(
                    start_error=self._state.start_error, failure_rank=self._state.failure_rank
                )
                await self._run_etcd(await self._stopped.wait_for_start_order())
        finally:
            await self._node.stop(SHUTDOWN_GRACE_PERIOD_S)

    async def _run_etcd(self, order: SeedOrder | Invitation) -> None:
        reason, has_failed = await self._running.run_etcd(order)
        self._state.set_wait_reason(f"etcd stopped: {reason}", logging.WARNING)
        self._state.report = Report(
            secrets.token_hex(8),
            failed_generation=self.report.failed_generation,
            member_addresses=self.report.member_addresses,
        )
        # The kill is sent before another task runs, but on a hung disk the exit never follows.
        await self._node.stop()
        if has_failed and not self._running.has_joined:
            if isinstance(order, SeedOrder):
                self._state.update_report(failed_generation=order.generation)
            await self._stopped.record_failed_start(reason, is_seed=isinstance(order, SeedOrder))

    def get_unready_reason(self) -> str | None:
        status = self.report.status
        if self.report.member_id is None:
            return self._state.wait_reason
        if status is None:
            return "etcd is starting, catching up or unresponsive"
        if status.is_learner:
            return "etcd is a learner"
        if status.view.term < self._running.leader_term:
            return "etcd has not noticed that another member leads; check this member's disk and network"
        if not status.has_leader:
            return "etcd has no leader; " + RECOVERY_ADVICE.format(name=self._state.name)
        if status.is_gated:
            return "the store refuses clients until more members have joined"
        if self.report.is_stalled:
            return "etcd does not keep up with the leader; check this member's disk and network"
        if status.has_space_alarm:
            return "the store refuses writes because its database reached quota_bytes"
        return None

    async def handle_report(self, _: None) -> Report:
        return self._state.report

    async def handle_stop(self, _: None) -> bool:
        self._stopped.hold_seeding()
        self._running.is_stop_requested = self.report.member_id is not None
        return self._running.is_stop_requested
