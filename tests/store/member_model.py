"""A seeded model of disks, the network and Raft, on which the real Lifecycle runs in virtual time."""

import asyncio
import copy
import errno
import random
import selectors
from dataclasses import dataclass, field

from msgspec.structs import replace

from spotmesh.store.base import StoreUnavailableError
from spotmesh.store.member.lifecycle import Lifecycle
from spotmesh.store.member.messages import (
    ClusterMember,
    ClusterView,
    DiskReport,
    EtcdStatus,
    LogEntry,
    LogPosition,
    get_first_term,
)
from spotmesh.store.member.peers import CALL_TIMEOUT_S

SETTLE_DURATION_S = 60


class VirtualTimeLoop(asyncio.SelectorEventLoop):
    def __init__(self):
        self._now = 0.0
        selector = selectors.SelectSelector()
        selector.select = self._advance_time
        super().__init__(selector)

    def time(self):
        return self._now

    def _advance_time(self, timeout):
        self._now += timeout
        return []


@dataclass
class Log:
    cluster_id: int
    entries: list = field(default_factory=list)
    """(term, operation, argument)"""
    recovery_ids: tuple = ()

    @property
    def position(self):
        return LogPosition(self.entries[-1][0] if self.entries else 0, len(self.entries))


@dataclass
class Disk:
    generation: int = 0
    logs: dict = field(default_factory=dict)
    is_original: bool = False
    source_name: str | None = None
    write_error: str | None = None


class Etcd:
    """One process. As in etcd, a membership change takes effect when it is applied."""

    def __init__(self, name, member_id, log):
        self.name, self.member_id, self.log = name, member_id, log
        self.term = log.position.term
        self.commit_index = 0
        self.leader = None
        self.match_indexes = {}
        self.members = {}
        self.is_gated = self.is_removed = False

    @property
    def voter_ids(self):
        return [member.member_id for member in self.members.values() if not member.is_learner]

    def apply_entries(self, commit_index):
        for _, operation, argument in self.log.entries[self.commit_index : commit_index]:
            if operation == "seed":
                self.members, self.is_gated = {argument.member_id: argument}, True
            elif operation == "add" and len(self.voter_ids) == len(self.members):
                self.members[argument.member_id] = argument
            elif operation == "promote" and argument in self.members:
                self.members[argument] = ClusterMember(argument, self.members[argument].name, False)
            elif operation == "remove":
                self.members.pop(argument, None)
                self.is_removed |= argument == self.member_id
            elif operation == "open":
                self.is_gated = False
        self.commit_index = max(self.commit_index, commit_index)

    def get_view(self):
        return ClusterView(
            self.log.cluster_id,
            self.term,
            self.commit_index,
            tuple(self.members.values()),
            self.log.recovery_ids,
        )


class World:
    def __init__(self, seed, member_count):
        self.random = random.Random(seed)
        self.names = [f"member-{index}" for index in range(member_count)]
        self.disks = {name: Disk() for name in self.names}
        self.moved_addresses = {}
        """The address of each other member is its name."""
        self.processes = {}
        self.lifecycles = {}
        self.tasks = {}
        self.cuts = set()
        """(layer, source, destination); the layer is "raft" or "supervisor"."""
        self.pause_probability = 0.0
        self.acknowledged = []
        """(term, index, entry)"""
        self.violation = None

    def start_member(self, name):
        addresses = {key: self.moved_addresses.get(key, key) for key in self.names}
        self.lifecycles[name] = Lifecycle(name, addresses, FakeNode(self, name), FakePeers(self, name))
        self.tasks[name] = asyncio.create_task(self.lifecycles[name].run())

    async def kill_member(self, name):
        self.processes.pop(name, None)
        del self.lifecycles[name]
        task = self.tasks.pop(name)
        task.cancel()
        await asyncio.wait([task])
        assert task.cancelled(), task.exception()

    async def kill_all_members(self):
        await asyncio.gather(*map(self.kill_member, list(self.lifecycles)))

    async def start_and_settle(self, names):
        for name in names:
            self.start_member(name)
        await asyncio.sleep(SETTLE_DURATION_S)

    def holds_writes(self, name, writes):
        entries = self.processes[name].log.entries
        return bool(writes) and all(entries[index : index + 1] == [entry] for _, index, entry in writes)

    def copy_disk(self, name):
        return copy.deepcopy(self.disks[name])

    async def delay(self):
        is_paused = self.random.random() < self.pause_probability
        await asyncio.sleep(self.random.uniform(0, 4 if is_paused else 0.05))

    def is_serving(self, name):
        process = self.processes.get(name)
        return bool(
            process and process.leader and process.member_id in process.voter_ids and not process.is_gated
        )

    async def run_raft(self):
        while True:
            await asyncio.sleep(0.05)
            for process in list(self.processes.values()):
                if process.leader is process:
                    self._replicate_log(process)
                elif self.random.random() < 0.1:
                    self._check_election_timeout(process)

    def _find_peers(self, process):
        return [
            peer
            for peer in self.processes.values()
            if peer.member_id in process.members
            and not {("raft", process.name, peer.name), ("raft", peer.name, process.name)} & self.cuts
        ]

    def _has_quorum(self, process, peers):
        voter_ids = process.voter_ids
        return sum(peer.member_id in voter_ids for peer in peers) > len(voter_ids) // 2

    def _check_election_timeout(self, process):
        peers = self._find_peers(process)
        if process.leader in peers and process.leader.leader is process.leader:
            return
        process.leader = None
        voters = [
            peer
            for peer in peers
            if peer.leader is None and peer.log.position <= process.log.position and peer.term <= process.term
        ]
        process.term = max([process.term, *(peer.term for peer in peers)])
        if process.member_id in process.voter_ids and self._has_quorum(process, voters):
            term = process.term + 1
            for voter in voters:
                voter.term, voter.leader = term, process
            process.match_indexes = {}
            process.log.entries.append((term, "elected", None))

    def _replicate_log(self, leader):
        entries, peers = leader.log.entries, self._find_peers(leader)
        is_isolated = not self._has_quorum(leader, peers) and self.random.random() < 0.1
        if is_isolated or any(peer.term > leader.term for peer in peers):
            leader.leader = None
            return
        if not leader.is_gated and self.random.random() < 0.3:
            entries.append((leader.term, "write", self.random.getrandbits(64)))
        for peer in peers:
            if peer is leader or self.random.random() < 0.5:
                length = len(entries) if peer is leader else min(len(entries), len(peer.log.entries) + 40)
                if peer.log.entries[:length] != entries[:length]:
                    peer.log.entries[:] = entries[:length]
                peer.term, peer.leader = leader.term, leader
                peer.apply_entries(min(length, leader.commit_index))
                leader.match_indexes[peer.member_id] = length
        matches = sorted(leader.match_indexes.get(voter_id, 0) for voter_id in leader.voter_ids)
        commit_index = matches[(len(matches) - 1) // 2]
        if commit_index > leader.commit_index and entries[commit_index - 1][0] == leader.term:
            self._commit_entries(leader, commit_index)

    def _commit_entries(self, leader, commit_index):
        entries = leader.log.entries
        for index in range(leader.commit_index, commit_index):
            if entries[index][:2] == (leader.term, "write"):
                self.acknowledged.append((leader.term, index, entries[index]))
        leader.apply_entries(commit_index)
        # Leaders of later terms hold every acknowledged write. A log's entry identifies its whole prefix.
        for term, index, entry in self.acknowledged[-20:]:
            if term <= leader.term and entries[index : index + 1] != [entry]:
                self.violation = f"{leader.name} commits in term {leader.term} without the write at {index=}"


class FakeNode:
    def __init__(self, world, name):
        self._world, self._name = world, name
        self._configured_names = world.names
        self._disk = world.disks[name]
        self._process = None
        self.is_defragmenting = False

    async def read_disk(self):
        await self._world.delay()
        usable_ids = [
            member_id
            for member_id, log in self._disk.logs.items()
            if log.entries and all(entry[1:] != ("remove", member_id) for entry in log.entries)
        ]
        self._best_id = max(usable_ids, key=lambda key: self._disk.logs[key].position, default=None)
        log = self._disk.logs.get(self._best_id)
        return DiskReport(
            self._disk.generation,
            log and log.cluster_id,
            log and log.position,
            is_original=self._disk.is_original,
            write_error=self._disk.write_error,
            recovery_ids=log.recovery_ids if log else (),
            source_name=self._disk.source_name,
        )

    async def has_unread_files(self):
        return False

    async def is_disk_replaced(self):
        return False

    async def find_write_error(self):
        return self._disk.write_error

    async def count_snapshot_bytes(self, member_id):
        return 0

    async def compare_databases(self, names, status):
        return dict.fromkeys(names, True)

    async def read_entries(self, position):
        entries = self._disk.logs[self._best_id].entries
        if Log(0, entries[: position.index]).position != position:
            return []
        return [
            LogEntry(
                LogPosition(entry[0], index), entry if entry[1] == "write" else (entry[0], "empty", None)
            )
            for index, entry in enumerate(entries[position.index :], start=position.index + 1)
        ]

    async def read_last_index(self, member_id):
        return len(self._disk.logs[member_id].entries)

    async def save_generation(self, generation, source_name=None):
        await self._world.delay()
        if self._disk.write_error:
            raise OSError(errno.EROFS, self._disk.write_error)
        self._disk.source_name = source_name
        self._disk.generation = max(self._disk.generation, generation)
        await self._world.delay()

    async def save_recovery_ids(self, recovery_ids):
        await self._world.delay()
        self._disk.logs[self._best_id].recovery_ids = recovery_ids

    async def set_original(self, is_original):
        await self._world.delay()
        self._disk.is_original = is_original

    async def delete_old_logs(self, member_id):
        self._disk.logs = {key: log for key, log in self._disk.logs.items() if key == member_id}

    async def start_learner(self, invitation):
        await self.delete_old_logs(self._best_id)
        await self.save_generation(invitation.view.generation)
        self._disk.logs[invitation.member_id] = Log(
            invitation.view.cluster_id, [], invitation.view.recovery_ids
        )
        await self._start_process(invitation.member_id)

    async def start_seed(self, generation, copied_entries, is_forced):
        await self._world.delay()
        member_id = self._best_id or self._world.random.getrandbits(63)
        log = self._disk.logs.setdefault(member_id, Log(self._world.random.getrandbits(63)))
        if is_forced:
            log.recovery_ids += (self._world.random.getrandbits(63),)
        log.entries += [entry.data for entry in copied_entries]
        term = get_first_term(generation, log.recovery_ids[-1] if is_forced else None)
        log.entries.append((term, "seed", ClusterMember(member_id, self._name, False)))
        await self._start_process(member_id)
        self._process.apply_entries(len(log.entries))
        return self._process.get_view()

    async def _start_process(self, member_id):
        await self._world.delay()
        self._process = Etcd(self._name, member_id, self._disk.logs[member_id])
        self._world.processes[self._name] = self._process

    def get_exit_code(self):
        return None if self._name in self._world.processes and not self._process.is_removed else 1

    async def stop(self, grace_period_s=0):
        self._world.processes.pop(self._name, None)

    async def get_status(self):
        await self._world.delay()
        process = self._process
        if self.get_exit_code() or process.member_id not in process.members:
            raise StoreUnavailableError("etcd does not answer")
        is_learner = process.member_id not in process.voter_ids
        members = tuple(
            member if member.name in self._configured_names else replace(member, name=None)
            for member in process.members.values()
        )
        view = replace(process.get_view(), members=members)
        status = EtcdStatus(
            view, bool(process.leader), process.leader is process, is_learner, process.is_gated
        )
        await self._world.delay()
        return status

    async def is_progressing(self):
        return True

    async def add_learner(self, name):
        member = ClusterMember(self._world.random.getrandbits(63), name, is_learner=True)
        await self._propose_entry("add", member)
        if member.member_id not in self._process.members:
            raise StoreUnavailableError("too many learners")
        return member.member_id

    async def add_placeholder(self):
        await self._propose_entry("add", ClusterMember(self._world.random.getrandbits(63), None, False))

    async def promote_learner(self, member_id):
        await self._propose_entry("promote", member_id)

    async def remove_member(self, member_id):
        await self._propose_entry("remove", member_id)

    async def open_gate(self):
        await self._propose_entry("open", None)

    async def _propose_entry(self, operation, argument):
        """A follower forwards the proposal, so a decision of a former leader can still take effect."""
        await self._world.delay()
        leader = self._process.leader
        if self.get_exit_code() or not leader or self._world.processes.get(leader.name) is not leader:
            raise StoreUnavailableError("no leader")
        entries = leader.log.entries
        if leader.leader is not leader or any(
            entry[1] != "write" for entry in entries[leader.commit_index :]
        ):
            raise StoreUnavailableError("a change is pending")
        entries.append(entry := (leader.term, operation, argument))
        index = len(entries) - 1
        for _ in range(40):
            await asyncio.sleep(0.05)
            if self._process.commit_index > index and self._process.log.entries[index] == entry:
                return
        raise StoreUnavailableError("timeout")


class FakePeers:
    names_with_other_token = frozenset()

    def __init__(self, world, name):
        self._world, self._name = world, name
        self._moved_addresses = dict(world.moved_addresses)

    async def collect_reports(self, names):
        reports = await asyncio.gather(*(self._call(name, "handle_report", None) for name in names))
        return {name: report for name, report in zip(names, reports, strict=True) if report}

    async def request_promise(self, name, proposal):
        return bool(await self._call(name, "handle_promise", proposal))

    async def request_seed(self, name, proposal):
        return bool(await self._call(name, "handle_seed", proposal))

    async def request_entries(self, name, position):
        return await self._call(name, "handle_entries", position) or []

    async def request_stop(self, name):
        return await self._call(name, "handle_stop", None) is not None

    async def _call(self, name, handler_name, body):
        """The call still arrives after its sender has timed out or died."""
        call = asyncio.create_task(self._deliver_call(name, handler_name, body))
        await asyncio.wait([call], timeout=CALL_TIMEOUT_S)
        return call.result() if call.done() else None

    async def _deliver_call(self, name, handler_name, body):
        world = self._world
        await world.delay()
        lifecycle = world.lifecycles.get(name)
        if lifecycle is None or ("supervisor", self._name, name) in world.cuts:
            return None
        if self._moved_addresses.get(name) != world.moved_addresses.get(name):
            return None
        reply = await getattr(lifecycle, handler_name)(body)
        await world.delay()
        is_lost = (
            world.lifecycles.get(name) is not lifecycle or ("supervisor", name, self._name) in world.cuts
        )
        return None if is_lost else reply


def run_world(seed, operate, member_count=3):
    """Run the coroutine function operate on a serving store."""

    async def run():
        world = World(seed, member_count)
        raft = asyncio.create_task(world.run_raft())
        await world.start_and_settle(world.names)
        assert all(map(world.is_serving, world.names))
        await operate(world)
        assert not raft.done()

    with asyncio.Runner(loop_factory=VirtualTimeLoop) as runner:
        runner.run(run())
