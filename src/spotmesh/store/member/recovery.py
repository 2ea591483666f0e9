"""The operator's recovery of a store whose supervisors refuse to start it."""

import asyncio
from collections.abc import Collection

from spotmesh.store.member import decision
from spotmesh.store.member.lifecycle import POLL_INTERVAL_S, collect_promises
from spotmesh.store.member.messages import Proposal
from spotmesh.store.member.peers import Peers

RECOVERY_TIMEOUT_S = 30.0


class RecoveryError(Exception):
    """The recovery did not start. The message names the cause."""


def describe_reports(names: Collection[str], reports: decision.Reports) -> list[str]:
    return [f"{name}: {_describe_member(name, reports)}" for name in names]


def _describe_member(name: str, reports: decision.Reports) -> str:
    if name not in reports:
        return "unreachable"
    disk = reports[name].disk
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
        async with asyncio.timeout(RECOVERY_TIMEOUT_S):
            while True:
                reports = await peers.collect_reports(names)
                check_recovery_is_possible(names, reports)
                # Stopped members too: one whose etcd fails to start keeps seeding by itself.
                is_stop_confirmed = all(await asyncio.gather(*map(peers.request_stop, reports)))
                if is_stop_confirmed and len(decision.get_disks(reports)) == len(reports):
                    seed = _select_source(reports, source_name)
                    if await collect_promises(peers, reports, seed.generation):
                        proposal = Proposal(reports[seed.name].incarnation, seed.generation)
                        if await peers.request_seed(seed.name, proposal):
                            return seed
                await asyncio.sleep(POLL_INTERVAL_S)
    except TimeoutError:
        raise RecoveryError(
            f"the members did not confirm the stop request and stay stopped within {RECOVERY_TIMEOUT_S} s"
        ) from None


def check_recovery_is_possible(names: Collection[str], reports: decision.Reports) -> None:
    for name, report in reports.items():
        if report.is_leader:
            raise RecoveryError(f"{name} leads a quorum, so the store needs no recovery")
    required_count = min(decision.MIN_VOTER_COUNT, len(names))
    if len(reports) < required_count:
        raise RecoveryError(
            f"{len(reports)} supervisors are reachable and {required_count} are required; "
            "start `spotmesh store` for another member, with an empty disk if necessary"
        )


def _select_source(reports: decision.Reports, source_name: str | None) -> decision.Seed:
    disks = decision.get_disks(reports)
    seed = decision.select_seed(disks)
    if source_name is None:
        if len({disk.cluster_id for disk in disks.values() if disk.position}) > 1:
            raise RecoveryError("the disks belong to different clusters; select one with --source")
        return seed
    if source_name not in disks:
        raise RecoveryError(f"source {source_name!r} is not a reachable member of this store")
    return decision.Seed(source_name, seed.generation)
