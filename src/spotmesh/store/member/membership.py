"""What the leader's supervisor does to bring the stopped members back."""

import collections
import logging
from collections.abc import Collection

from spotmesh.store.base import StoreUnavailableError
from spotmesh.store.member import decision
from spotmesh.store.member.messages import ClusterMember, EtcdStatus, Invitation
from spotmesh.store.member.node import Node

logger = logging.getLogger(__name__)

LEARNER_STALL_TIMEOUT_S = 15.0
"""Doubles with each stall of the same member, up to MAX_STALL_DOUBLINGS times, in case it is only slow."""
MAX_STALL_DOUBLINGS = 4


class UnfitLeaderError(Exception):
    """The leader must stop, so that another member takes over. The message says why."""


class Membership:
    def __init__(self, name: str, names: Collection[str], node: Node) -> None:
        self.invitation: Invitation | None = None
        self._name = name
        self._names = names
        self._node = node
        self._invited_names: list[str] = []
        self._stall_counts: collections.Counter[str] = collections.Counter()
        self._stalled_names: set[str] = set()
        self._learner_progress: tuple[int, int | None] | None = None
        self._learner_stall_s = 0.0

    def handle_stop(self) -> None:
        self.invitation = None
        self._stalled_names.clear()

    async def apply_next_change(
        self, status: EtcdStatus, reports: decision.Reports, failed_names: Collection[str], waited_s: float
    ) -> bool:
        """Make at most one change. Return whether another is likely to follow.

        waited_s is how long the caller meant to sleep since its last call, so a pause does not count.
        """
        for voter in decision.get_running_voters(status.view, reports):
            if voter.name in self._invited_names:
                self._invited_names.remove(voter.name)
                del self._stall_counts[voter.name]
        learner = next((member for member in status.view.members if member.is_learner), None)
        if not learner and status.is_gated and len(status.view.voters) == 1:
            self._check_reachability(reports)
        action = decision.plan_membership(
            self._names, status, reports, self.invitation, failed_names, self._invited_names
        )
        if learner and self._detect_stall(learner, reports, waited_s):
            action = decision.Remove(learner.member_id)
        try:
            if isinstance(action, decision.Invite):
                action = await self._compare_databases(status, reports) or action
            match action:
                case None:
                    return learner is not None
                case decision.OpenGate():
                    await self._node.open_gate()
                case decision.AddPlaceholder():
                    await self._node.add_placeholder()
                case decision.Remove(member_id):
                    await self._node.remove_member(member_id)
                case decision.Promote(member_id):
                    await self._node.promote_learner(member_id)
                case decision.Invite(name):
                    self._invited_names = [*(key for key in self._invited_names if key != name), name]
                    member_id = await self._node.add_learner(name)
                    view = (await self._node.get_status()).view
                    self.invitation = Invitation(reports[name].incarnation, member_id, view)
        except StoreUnavailableError as error:
            logger.warning("%s: %s failed: %s", self._name, action, error)
            return False
        logger.info("%s: applied %s", self._name, action)
        return True

    def _detect_stall(self, learner: ClusterMember, reports: decision.Reports, waited_s: float) -> bool:
        if learner.name is None:
            return False
        report = reports.get(learner.name)
        progress = (learner.member_id, report.progress if report else None)
        self._learner_stall_s = self._learner_stall_s + waited_s if progress == self._learner_progress else 0
        self._learner_progress = progress
        timeout_s = LEARNER_STALL_TIMEOUT_S * 2 ** min(self._stall_counts[learner.name], MAX_STALL_DOUBLINGS)
        if self._learner_stall_s < timeout_s:
            return False
        logger.warning(
            "%s: %s received nothing for %d s; check its peer_address", self._name, learner.name, timeout_s
        )
        self._stall_counts[learner.name] += 1
        self._stalled_names.add(learner.name)
        return True

    def _check_reachability(self, reports: decision.Reports) -> None:
        unwritable_names = {name for name, disk in decision.get_disks(reports).items() if disk.write_error}
        if self._stalled_names and self._stalled_names >= reports.keys() - unwritable_names - {self._name}:
            raise UnfitLeaderError("no other member could copy its log; check each peer_address")

    async def _compare_databases(
        self, status: EtcdStatus, reports: decision.Reports
    ) -> decision.AddPlaceholder | decision.Remove | None:
        """An invited member replaces its database with the leader's, so most voters must agree with that."""
        voter_ids = {
            voter.name: voter.member_id
            for voter in decision.get_running_voters(status.view, reports)
            if voter.name and voter.name != self._name and reports[voter.name].status
        }
        matches = await self._node.compare_databases(voter_ids, status) if voter_ids else {}
        different_names = sorted(name for name, is_equal in matches.items() if not is_equal)
        if not different_names:
            return None
        cause = f"its database differs from that of {', '.join(different_names)}"
        if 2 * len(different_names) > len(matches):
            raise UnfitLeaderError(cause)
        logger.error("%s: %s", self._name, cause)
        return decision.plan_removal(self._names, status.view, voter_ids[different_names[0]])
