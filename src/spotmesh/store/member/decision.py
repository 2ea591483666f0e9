"""The supervisor's decisions, as pure functions of the members' reports.

A stale disk looks valid, so no etcd process ever votes under an ID that an earlier process used in the
same generation. There are two ways to start etcd:

- Join: the leader's supervisor removes the old ID and invites the member as a learner with a new ID.
- Seed: all members are stopped, and the one with the most advanced log starts the next generation as
  its only voter. Clients are kept out until a majority holds that log. If that member's disk has a
  fault, another member seeds after it has copied the entries that it lacks.

There are always enough voters that their quorum is a majority of the configured members; a *placeholder*, a
voter that never runs, fills in where necessary. So every acknowledged entry is on a majority of the disks,
and Raft's election restriction shows that the most advanced of all logs contains it as long as one of those
disks is intact. No decision reads a clock; timeouts only stop a process, which is always safe.
"""

from collections.abc import Collection, Mapping, Sequence
from dataclasses import dataclass

from msgspec.structs import replace

from spotmesh.store.member.messages import (
    GENERATIONS_PER_RECOVERY,
    TERMS_PER_GENERATION,
    TERMS_PER_RECOVERY,
    ClusterMember,
    ClusterView,
    DiskReport,
    EtcdStatus,
    Invitation,
    LogPosition,
    Report,
    get_first_term,
)
from spotmesh.store.member.verification import check_applied_index, find_disk_faults

MIN_VOTER_COUNT = 2

Reports = Mapping[str, Report]
"""By member name, nearest first. Unreachable supervisors are absent."""


@dataclass(frozen=True)
class Wait:
    reason: str
    may_need_operator: bool = False


@dataclass(frozen=True)
class Seed:
    name: str
    generation: int
    log_source: str | None = None
    """The member whose further log entries the seed must copy first."""


@dataclass(frozen=True)
class Remove:
    member_id: int


@dataclass(frozen=True)
class Invite:
    name: str


@dataclass(frozen=True)
class Promote:
    member_id: int


@dataclass(frozen=True)
class OpenGate:
    pass


@dataclass(frozen=True)
class AddPlaceholder:
    pass


def get_quorum_size(voter_count: int) -> int:
    return voter_count // 2 + 1


def get_min_voter_count(member_count: int) -> int:
    """Return the fewest voters whose quorum is a majority of member_count."""
    return max(1, 2 * get_quorum_size(member_count) - 2)


def get_disks(reports: Reports) -> dict[str, DiskReport]:
    disks = {name: report.disk for name, report in reports.items() if report.disk is not None}
    return {name: check_applied_index(disk, disks.values()) for name, disk in disks.items()}


def is_first_start(disks: Mapping[str, DiskReport]) -> bool:
    return not any(disk.position or disk.is_damaged for disk in disks.values())


def get_position(disk: DiskReport) -> LogPosition:
    return disk.position or LogPosition(0, 0)


def find_most_advanced(disks: Mapping[str, DiskReport]) -> str:
    return max(sorted(disks), key=lambda name: (get_position(disks[name]), not disks[name].is_damaged))


def get_last_generation(disks: Mapping[str, DiskReport]) -> int:
    return max(max(disk.generation, get_position(disk).generation) for disk in disks.values())


def find_history_conflict(disks: Mapping[str, DiskReport]) -> str | None:
    """Return why positions do not show which log holds the acknowledged writes."""
    if len({disk.cluster_id for disk in disks.values() if disk.position}) > 1:
        return "the members' disks belong to different clusters"
    newest_name = find_most_advanced(disks)
    newest = disks[newest_name]
    for name, disk in sorted(disks.items()):
        if newest.recovery_ids[: len(disk.recovery_ids)] != disk.recovery_ids or (
            _share_recovery_generation(disk, newest) and merge_recovery_ids(disk, newest) is None
        ):
            return f"the disks of {name} and {newest_name} come from different recoveries"
    return None


def _get_term(history: DiskReport | ClusterView) -> int:
    return history.term if isinstance(history, ClusterView) else get_position(history).term


def _share_recovery_generation(disk: DiskReport, other: DiskReport | ClusterView) -> bool:
    generation = get_position(disk).generation
    return (
        (disk.cluster_id, generation) == (other.cluster_id, _get_term(other) // TERMS_PER_GENERATION)
        and generation > 0
        and generation % GENERATIONS_PER_RECOVERY == 0
    )


def merge_recovery_ids(disk: DiskReport, other: DiskReport | ClusterView) -> tuple[int, ...] | None:
    """Return the longer list if both are in the generation that one recovery started.

    A member that joined under ce442ee stores no IDs, so only its term shows which recovery it joined.
    """
    histories: list[DiskReport | ClusterView] = [disk, other]
    shorter, longer = sorted(histories, key=lambda history: len(history.recovery_ids))
    recovery_ids = longer.recovery_ids
    if not _share_recovery_generation(disk, other):
        return None
    if shorter.recovery_ids == recovery_ids:
        return recovery_ids
    is_prefix = recovery_ids[: len(shorter.recovery_ids)] == shorter.recovery_ids
    term_offset = _get_term(shorter) - get_first_term(get_position(disk).generation, recovery_ids[-1])
    return recovery_ids if is_prefix and 0 <= term_offset < TERMS_PER_RECOVERY else None


def find_missing_recovery_ids(disk: DiskReport, reports: Reports) -> tuple[int, ...] | None:
    """Return the list that disk must adopt, if the other disks agree on one."""
    lists = {merge_recovery_ids(disk, other) for other in get_disks(reports).values()}
    lists -= {None, disk.recovery_ids}
    return lists.pop() if len(lists) == 1 else None


def find_candidates(
    disks: Mapping[str, DiskReport], excluded_names: Collection[str]
) -> dict[str, DiskReport]:
    """Return the other disks whose logs have the history of the most advanced one."""
    newest = disks[find_most_advanced(disks)]
    return {
        name: disk
        for name, disk in disks.items()
        if name not in excluded_names
        and (disk.cluster_id, disk.recovery_ids) == (newest.cluster_id, newest.recovery_ids)
    }


def select_seed(disks: Mapping[str, DiskReport], outdated_names: Collection[str]) -> Seed | None:
    """Return the member that starts from the most advanced log, and a generation above all that were used.

    outdated_names would wait for a member that has left the configuration.
    """
    newest_name, candidates = find_most_advanced(disks), find_candidates(disks, find_disk_faults(disks))
    if not candidates:
        return None
    # A seed raises the cluster's version to its own, after which an older etcd cannot join.
    ranks = {
        name: (name in outdated_names, disk.failure_rank, disk.etcd_series)
        for name, disk in candidates.items()
    }
    name = find_most_advanced({key: disks[key] for key in ranks if ranks[key] == min(ranks.values())})
    log_source = None if disks[name].position == disks[newest_name].position else newest_name
    return Seed(name, get_last_generation(disks) + 1, log_source)


def find_join_obstacle(disk: DiskReport, view: ClusterView) -> str | None:
    """Return why the member must not replace its data with that of the running cluster."""
    if disk.write_error:
        return "it cannot write"
    is_same_history = (disk.cluster_id, disk.recovery_ids) == (
        view.cluster_id,
        view.recovery_ids[: len(disk.recovery_ids)],
    )
    is_abandoned = disk.source_name and get_position(disk).generation < disk.generation <= view.generation
    if disk.position and not (is_same_history or is_abandoned or merge_recovery_ids(disk, view)):
        return (
            "its disk comes from another cluster or recovery. Empty its data_directory and restart it, or "
            "restart the other members with their right disks"
        )
    return None


def plan_start(name: str, names: Collection[str], reports: Reports) -> Invitation | Seed | Wait:
    """Decide for the stopped member `name`. reports includes its own."""
    own_disk = reports[name].disk
    for key, report in reports.items():
        invitation = report.invitation
        if invitation and invitation.incarnation != reports[name].incarnation:
            invitation = None
        offer = invitation or (report.status if report.is_leader else None)
        if offer and own_disk and (obstacle := find_join_obstacle(own_disk, offer.view)):
            return Wait(f"this member does not join {key}, because {obstacle}")
        if invitation:
            recovery_ids = own_disk and merge_recovery_ids(own_disk, invitation.view)
            view = replace(invitation.view, recovery_ids=recovery_ids or invitation.view.recovery_ids)
            return replace(invitation, view=view)
    if leader_name := next((key for key, report in reports.items() if report.is_leader), None):
        return Wait(f"waiting for an invitation from the leader, {leader_name}")
    if unreachable := [key for key in names if key not in reports]:
        return Wait(f"no leader is reachable, and {', '.join(unreachable)} did not report", True)
    disks = get_disks(reports)
    if running := [key for key in names if key not in disks]:
        if any((status := report.status) and status.has_leader for report in reports.values()):
            return Wait(
                f"no leader reports; read the /readyz of {', '.join(running)}, and if their leader has "
                "left `members`, stop it"
            )
        if all(reports[key].is_accessing_disk for key in running):
            return Wait(
                f"waiting for the disk of {', '.join(running)}; if it hangs, run `spotmesh recover-store`"
            )
        return Wait(f"waiting for {', '.join(running)} to elect a leader or stop")
    if detached := [key for key in names if disks[key].is_detached]:
        return Wait(
            f"the data_directory of {', '.join(detached)} was unmounted or moved; put it back, or restart "
            "the member to count it as empty",
            True,
        )
    if conflict := find_history_conflict(disks):
        return Wait(conflict, True)
    started_generation = get_position(disks[find_most_advanced(disks)]).generation
    for disk in disks.values():
        if disk.source_name and disk.generation == get_last_generation(disks) > started_generation:
            return Wait(f"`recover-store --source {disk.source_name}` has not finished", True)
    lost = [
        key for key in names if disks[key].is_damaged or not (disks[key].position or disks[key].is_original)
    ]
    if len(lost) >= get_quorum_size(len(names)) and not is_first_start(disks):
        return Wait(f"the disks of {', '.join(lost)} are empty or damaged, so writes may be lost", True)
    seed = select_seed(disks, [key for key in names if _is_outdated(reports[key], reports)])
    if seed is None:
        return Wait("no member with the current log has a sound disk", True)
    return seed if seed.name == name else Wait(f"waiting for {seed.name} to start from the most advanced log")


def find_stop_reason(member_id: int, view: ClusterView, has_leader: bool, reports: Reports) -> str | None:
    """Return why a running member must stop, given the latest view that includes it."""
    leader_views = [report.status.view for report in reports.values() if report.status and report.is_leader]
    for leader_view in leader_views:
        is_current = (leader_view.generation, leader_view.applied_index) >= (
            view.generation,
            view.applied_index,
        )
        if is_current and all(member.member_id != member_id for member in leader_view.members):
            return "the leader's cluster does not include this member ID"
    if has_leader or leader_views:
        return None
    stopped_count = sum(_is_retired(voter, reports) for voter in view.voters)
    if len(view.voters) - stopped_count < get_quorum_size(len(view.voters)):
        return f"{stopped_count} of {len(view.voters)} voters have stopped, so no quorum can form"
    return None


def get_loading_bytes(member_id: int, view: ClusterView, reports: Reports) -> int:
    """Return the largest database that a voter loads. member_id may not know yet that it was promoted."""
    member_ids = {member_id, *(voter.member_id for voter in view.voters)}
    return max((item.loading_bytes for item in reports.values() if item.member_id in member_ids), default=0)


def find_leader_term(view: ClusterView, reports: Reports) -> int:
    """Return the latest term that has a leader, in the cluster and generation of view."""
    views = [report.status.view for report in reports.values() if report.status and report.is_leader]
    terms = [
        item.term
        for item in views
        if (item.cluster_id, item.generation) == (view.cluster_id, view.generation)
    ]
    return max(terms, default=0)


def plan_membership(
    names: Collection[str],
    status: EtcdStatus,
    reports: Reports,
    invitation: Invitation | None,
    failed_names: Collection[str],
    invited_names: Sequence[str],
) -> OpenGate | AddPlaceholder | Remove | Invite | Promote | None:
    """Decide the leader's next change. reports must have been requested after status was read.

    Members are replaced one at a time: etcd allows one learner, and each removal shrinks the quorum.
    failed_names are the supervisors that have been unreachable for some time. invited_names have not voted
    since their last invitation, earliest first; they wait for the other stopped members.
    """
    view = status.view
    min_voter_count = get_min_voter_count(len(names))
    # An operator's recovery serves from a minority.
    is_forced = view.generation % GENERATIONS_PER_RECOVERY == 0
    if status.is_gated and len(view.voters) >= (
        min(MIN_VOTER_COUNT, len(names)) if is_forced else min_voter_count
    ):
        return OpenGate()
    if learner := next((member for member in view.members if member.is_learner), None):
        if learner.name is None or learner.name in failed_names:
            return Remove(learner.member_id)
        report = reports.get(learner.name)
        if report is None:
            return None
        if report.member_id == learner.member_id:
            return Promote(learner.member_id) if report.is_caught_up else None
        is_invited = invitation is not None and (invitation.incarnation, invitation.member_id) == (
            report.incarnation,
            learner.member_id,
        )
        return None if is_invited else Remove(learner.member_id)
    running_count, majority_count = len(get_running_voters(view, reports)), get_quorum_size(len(names))
    if len(view.voters) < min_voter_count and running_count >= majority_count:
        return AddPlaceholder()
    voter_ids = {voter.name: voter.member_id for voter in view.voters}
    has_surplus_voter = None in voter_ids and get_quorum_size(len(view.voters)) > majority_count
    if has_surplus_voter and running_count >= get_quorum_size(len(view.voters) - 1):
        return Remove(voter_ids[None])
    stopped_names = [name for name, disk in get_disks(reports).items() if not find_join_obstacle(disk, view)]
    if not stopped_names:
        return None
    ranks = {name: rank for rank, name in enumerate(invited_names, start=1)}
    name = min(stopped_names, key=lambda key: (ranks.get(key, 0), key in voter_ids))
    return plan_removal(names, view, voter_ids[name]) if name in voter_ids else Invite(name)


def plan_removal(names: Collection[str], view: ClusterView, voter_id: int) -> AddPlaceholder | Remove:
    """The minimum is even, so one more voter leaves the quorum's size as it is."""
    return AddPlaceholder() if len(view.voters) == get_min_voter_count(len(names)) else Remove(voter_id)


def get_running_voters(view: ClusterView, reports: Reports) -> list[ClusterMember]:
    running_ids = {report.member_id for report in reports.values()}
    return [voter for voter in view.voters if voter.member_id in running_ids]


def _is_retired(member: ClusterMember, reports: Reports) -> bool:
    """Return whether the member's supervisor does not run this ID, or is unreachable and was replaced."""
    if member.name is None:
        return False
    if report := reports.get(member.name):
        return report.member_id != member.member_id
    return has_left_configuration(member.name, reports)


def has_left_configuration(name: str, reports: Reports) -> bool:
    """Return whether a supervisor's configuration omits the member, or two differ in its address."""
    addresses = {report.member_addresses.get(name) for report in reports.values() if report.member_addresses}
    return None in addresses or len(addresses) > 1


def _is_outdated(report: Report, reports: Reports) -> bool:
    """Return whether report lists a member that has left or moved. reports has every configured member."""
    return any(
        name not in reports or reports[name].member_addresses.get(name, address) != address
        for name, address in report.member_addresses.items()
    )
