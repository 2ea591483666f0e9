"""The operator's recovery of a store whose supervisors refuse to start it."""

import asyncio
from collections.abc import Collection

from spotmesh.store.member import decision
from spotmesh.store.member.messages import GENERATIONS_PER_RECOVERY, ClusterView, Proposal
from spotmesh.store.member.peers import Peers
from spotmesh.store.member.state import POLL_INTERVAL_S
from spotmesh.store.member.stopped import list_missing_promises
from spotmesh.store.member.verification import describe_disk_faults, find_suspect_databases

RECOVERY_TIMEOUT_S = 30.0
START_TIMEOUT_S = 600.0
"""The second member copies the whole database before the store accepts writes."""


class RecoveryError(Exception):
    """The store does not accept writes yet. The message names the cause."""


class _HungDiskError(RecoveryError):
    def __init__(self, names: Collection[str]) -> None:
        super().__init__(
            f"the disk of {', '.join(names)} did not answer within {RECOVERY_TIMEOUT_S} s, and may hold "
            "writes that the others lack; repeat the command later, or stop that member to recover without it"
        )
        self.names = names


def describe_reports(names: Collection[str], reports: decision.Reports) -> list[str]:
    faults = {name: f"; {fault}" for name, fault in describe_disk_faults(decision.get_disks(reports)).items()}
    return [f"{name}: {_describe_member(name, reports)}{faults.get(name, '')}" for name in names]


def _describe_member(name: str, reports: decision.Reports) -> str:
    if name not in reports:
        return "unreachable"
    disk = reports[name].disk
    if reports[name].is_accessing_disk:
        return "starting or reading its disk; if that hangs, stop it"
    if disk is None:
        return "running as the leader" if reports[name].is_leader else "running"
    if disk.position is None:
        return "stopped, damaged log" if disk.is_damaged else "stopped, no log"
    return f"stopped, cluster {disk.cluster_id:x}, term {disk.position.term}, index {disk.position.index}"


async def recover_store(peers: Peers, names: Collection[str], source_name: str | None) -> decision.Seed:
    """Start a new generation from the reachable members, although the others may hold newer writes.

    The log comes from source_name, by default from the most advanced member. The caller must ensure that
    the unreachable members are not serving clients.
    """
    try:
        return await _order_seed(peers, names, source_name, ())
    except _HungDiskError as error:
        reports = await peers.collect_reports([name for name in names if name not in error.names])
        # Such a member may only be slow, so it is left out only if each write also reached another disk.
        disks = decision.get_disks(reports)
        log_count = sum(disk.position is not None and not disk.is_damaged for disk in disks.values())
        if source_name in error.names or log_count < decision.get_quorum_size(len(names)):
            raise
        return await _order_seed(peers, names, source_name, error.names)


async def _order_seed(
    peers: Peers, names: Collection[str], source_name: str | None, excluded_names: Collection[str]
) -> decision.Seed:
    hung_names: list[str] = []
    try:
        async with asyncio.timeout(RECOVERY_TIMEOUT_S):
            while True:
                reports = await peers.collect_reports([name for name in names if name not in excluded_names])
                check_recovery_is_possible(names, reports)
                # Stopped members too: one whose etcd fails to start keeps seeding by itself.
                is_stop_confirmed = all(await asyncio.gather(*map(peers.request_stop, reports)))
                if is_stop_confirmed and len(decision.get_disks(reports)) == len(reports):
                    seed = _select_source(reports, source_name)
                    hung_names = await list_missing_promises(
                        peers, reports, seed.generation, source_name=source_name
                    )
                    proposal = Proposal(reports[seed.name].incarnation, seed.generation)
                    if not hung_names and await peers.request_seed(seed.name, proposal):
                        return seed
                else:
                    hung_names = [name for name, report in reports.items() if report.is_accessing_disk]
                await asyncio.sleep(POLL_INTERVAL_S)
    except TimeoutError:
        if hung_names:
            raise _HungDiskError(hung_names) from None
        raise RecoveryError(
            f"the members did not confirm the stop request and stay stopped within {RECOVERY_TIMEOUT_S} s"
        ) from None


async def wait_for_seed(peers: Peers, seed: decision.Seed) -> None:
    """Return once the seed and a second voter have committed the entry that admits clients."""
    try:
        async with asyncio.timeout(START_TIMEOUT_S):
            while True:
                report = (await peers.collect_reports([seed.name])).get(seed.name)
                if report and (status := report.status) and status.has_leader and not status.is_gated:
                    return
                if report and report.failed_generation >= seed.generation:
                    raise RecoveryError(
                        f"etcd failed to start on {seed.name}; read its log, or try another --source"
                    )
                await asyncio.sleep(POLL_INTERVAL_S)
    except TimeoutError:
        raise RecoveryError(
            f"the store accepts no writes after {START_TIMEOUT_S} s; each member's /readyz gives the cause"
        ) from None


def check_recovery_is_possible(names: Collection[str], reports: decision.Reports) -> None:
    for name, report in reports.items():
        status = report.status
        if status and status.is_leader and not status.is_gated and _may_have_quorum(status.view, reports):
            if report.is_stalled:
                raise RecoveryError(
                    f"{name} claims to lead, but serves no reads; if its disk hangs, stop that member and "
                    "repeat the command"
                )
            raise RecoveryError(f"{name} leads a quorum, so the store needs no recovery")
    required_count = min(decision.MIN_VOTER_COUNT, len(names))
    usable_count = sum(not (report.disk and report.disk.write_error) for report in reports.values())
    if usable_count < required_count:
        raise RecoveryError(
            f"{usable_count} reachable members have a writable disk, and {required_count} are required; "
            "start `spotmesh store` for another member, with an empty disk if necessary"
        )


def _may_have_quorum(view: ClusterView, reports: decision.Reports) -> bool:
    """A leader that is blocked in a write never steps down, so the reports of its voters count too."""
    leaderless_names = {
        name
        for name, report in reports.items()
        if not (report.is_starting or (report.status and report.status.has_leader))
    }
    possible_follower_count = sum(voter.name not in leaderless_names for voter in view.voters)
    return possible_follower_count >= decision.get_quorum_size(len(view.voters))


def _select_source(reports: decision.Reports, source_name: str | None) -> decision.Seed:
    disks = decision.get_disks(reports)
    generation = (
        decision.get_last_generation(disks) // GENERATIONS_PER_RECOVERY + 1
    ) * GENERATIONS_PER_RECOVERY
    unusable_names = {name for name, disk in disks.items() if disk.write_error or disk.database_error}
    if source_name is not None:
        if source_name not in disks:
            raise RecoveryError(f"source {source_name!r} is not a reachable member of this store")
        if source_name in unusable_names:
            raise RecoveryError(
                f"source {source_name!r} cannot start: {describe_disk_faults(disks)[source_name]}"
            )
        names_with_log = [name for name, disk in disks.items() if disk.position]
        if names_with_log and source_name not in names_with_log:
            raise RecoveryError(
                f"source {source_name!r} has no log, unlike {', '.join(sorted(names_with_log))}; "
                "to start an empty store, empty each data_directory"
            )
        return decision.Seed(source_name, generation)
    if conflict := decision.find_history_conflict(disks):
        raise RecoveryError(f"{conflict}; select one with --source")
    unusable_names.update(find_suspect_databases(disks))
    if not (candidates := decision.find_candidates(disks, unusable_names)):
        raise RecoveryError("no member with the current log has a sound disk; select one with --source")
    return decision.Seed(decision.find_most_advanced(candidates), generation)
