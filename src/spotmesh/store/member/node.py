"""The supervisor's operations on its own machine: the disk, the etcd process and its API."""

import asyncio
import contextlib
import logging
import secrets
import time
from collections.abc import Callable, Collection, Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import Any, TypeVar

import grpc
from aetcd import rpc
from msgspec.structs import replace

from spotmesh.config.base import split_address
from spotmesh.config.security import MutualTlsConfig
from spotmesh.config.store import EtcdConfig
from spotmesh.runtime.loaded_certificate import load_certificate
from spotmesh.store.base import StoreUnavailableError
from spotmesh.store.etcd_endpoint import (
    GATE_ALARM_ID,
    Endpoint,
    has_gate_alarm,
    load_channel_credentials,
)
from spotmesh.store.member.certificate_copies import CertificateCopies
from spotmesh.store.member.disk import DataDirectory
from spotmesh.store.member.messages import (
    TERMS_PER_GENERATION,
    ClusterMember,
    ClusterView,
    DiskReport,
    EtcdStatus,
    Invitation,
    LogEntry,
    LogPosition,
)
from spotmesh.store.member.process import EtcdProcess, build_command, get_url, read_etcd_series

logger = logging.getLogger(__name__)

T = TypeVar("T")

CALL_TIMEOUT_S = 2.0
DEFRAGMENT_TIMEOUT_S = 300.0
MIN_DEFRAGMENT_INTERVAL_S = 5.0
MIN_HASHED_BYTES_PER_S = 20e6
HASH_ATTEMPT_COUNT = 4
HASH_RETRY_INTERVAL_S = 0.15
MAX_QUOTA_SHARE = 0.9
"""A NOSPACE alarm is cleared once the database file is below this share of the quota."""


async def _call(method: Any, request: Any, timeout_s: float = CALL_TIMEOUT_S) -> Any:
    try:
        return await method(request, timeout=timeout_s)
    except grpc.aio.AioRpcError as error:
        raise StoreUnavailableError(error.details()) from None


def _get_hash_revision(response: Any) -> int:
    """For a compacted revision etcd returns a hash from before the compaction, so ask for the latest, 0."""
    return int(response.header.revision) if response.header.revision > response.compact_revision else 0


class Node:
    """Calls to etcd raise StoreUnavailableError."""

    def __init__(self, config: EtcdConfig, name: str, tls: MutualTlsConfig, disk: DataDirectory) -> None:
        self._config = config
        self._name = name
        self._disk = disk
        self._tls, certificate = tls, load_certificate(tls)
        if len(config.members) > 1:
            certificate.required_hosts.add(split_address(config.members[name].peer_address)[0])
        self._certificate_copies = CertificateCopies(certificate)
        self._command = build_command(config, name, self._certificate_copies)
        self._etcd_series = read_etcd_series(self._command[0])
        self._peer_urls = {key: get_url(member.peer_address) for key, member in config.members.items()}
        self._process: EtcdProcess | None = None
        self._member_id = 0
        self._recovery_ids: tuple[int, ...] = ()
        self._next_defragment_at = 0.0
        self.is_defragmenting = False
        # One thread, so that an operation whose caller was cancelled ends before the next one starts.
        self._disk_executor = ThreadPoolExecutor(1, thread_name_prefix="disk")

    async def read_disk(self) -> DiskReport:
        return replace(await self._access_disk(self._disk.read_report), etcd_series=self._etcd_series)

    async def read_last_index(self, member_id: int) -> int:
        return await self._access_disk(self._disk.read_last_index, member_id)

    async def count_snapshot_bytes(self, member_id: int) -> int:
        return await self._access_disk(self._disk.count_snapshot_bytes, member_id)

    async def read_entries(self, position: LogPosition) -> list[LogEntry]:
        return await self._access_disk(self._disk.read_entries, position)

    async def has_unread_files(self) -> bool:
        return await self._access_disk(self._disk.has_unread_files)

    async def is_disk_replaced(self) -> bool:
        return await self._access_disk(self._disk.is_replaced)

    async def find_write_error(self) -> str | None:
        return await self._access_disk(self._disk.find_write_error)

    async def save_generation(self, generation: int, source_name: str | None) -> None:
        await self._access_disk(self._disk.save_generation, generation, source_name)

    async def save_recovery_ids(self, recovery_ids: Sequence[int]) -> None:
        await self._access_disk(self._disk.save_recovery_ids, recovery_ids)

    async def set_original(self, is_original: bool) -> None:
        await self._access_disk(self._disk.set_original, is_original)

    async def delete_old_logs(self, member_id: int) -> None:
        await self._access_disk(self._disk.delete_other_members, member_id)

    async def start_learner(self, invitation: Invitation) -> None:
        await self._access_disk(self._disk.prepare_learner, invitation)
        self._recovery_ids = invitation.view.recovery_ids
        self._start_process(invitation.member_id)

    async def start_seed(
        self, generation: int, copied_entries: Sequence[LogEntry], is_forced: bool
    ) -> ClusterView:
        """Return the new cluster, whose only member is this one."""
        peer_url = self._peer_urls[self._name]
        log = await self._access_disk(
            self._disk.prepare_seed, generation, self._name, peer_url, copied_entries, is_forced
        )
        self._recovery_ids = await self._access_disk(self._disk.read_recovery_ids, log.member_id)
        self._start_process(log.member_id, "--force-new-cluster")
        member = ClusterMember(log.member_id, self._name, is_learner=False)
        return ClusterView(log.cluster_id, generation * TERMS_PER_GENERATION, log.position.index, (member,))

    def get_exit_code(self) -> int | None:
        return self._process.get_exit_code() if self._process else None

    async def stop(self, grace_period_s: float = 0) -> None:
        if self._process is not None:
            await self._process.stop(grace_period_s)
            self._process = None
            await self._endpoint.channel.close()

    async def get_status(self) -> EtcdStatus:
        status = await _call(self._endpoint.maintenance.Status, rpc.StatusRequest())
        members = []
        if not status.isLearner:  # A learner refuses MemberList.
            members = (await _call(self._endpoint.cluster.MemberList, rpc.MemberListRequest())).members
        view = ClusterView(
            status.header.cluster_id,
            status.raftTerm,
            status.raftAppliedIndex,
            tuple(map(self._decode_member, members)),
            self._recovery_ids,
        )
        return EtcdStatus(
            view,
            has_leader=status.leader != 0,
            is_leader=status.leader == status.header.member_id,
            is_learner=status.isLearner,
            is_gated=has_gate_alarm(status),
            has_space_alarm=any("NOSPACE" in error for error in status.errors),
            database_bytes=status.dbSize,
            used_database_bytes=status.dbSizeInUse,
        )

    async def is_progressing(self) -> bool:
        try:
            await self._endpoint.check_progress(CALL_TIMEOUT_S)
        except grpc.aio.AioRpcError:
            return False
        return True

    async def add_learner(self, name: str) -> int:
        await self._update_own_url()
        request = rpc.MemberAddRequest(peerURLs=[self._peer_urls[name]], isLearner=True)
        return int((await _call(self._endpoint.cluster.MemberAdd, request)).member.ID)

    async def add_placeholder(self) -> None:
        request = rpc.MemberAddRequest(peerURLs=[f"unix://placeholder-{secrets.token_hex(8)}:0"])
        await _call(self._endpoint.cluster.MemberAdd, request)

    async def promote_learner(self, member_id: int) -> None:
        await _call(self._endpoint.cluster.MemberPromote, rpc.MemberPromoteRequest(ID=member_id))

    async def remove_member(self, member_id: int) -> None:
        await _call(self._endpoint.cluster.MemberRemove, rpc.MemberRemoveRequest(ID=member_id))

    async def open_gate(self) -> None:
        """Also clear the NOSPACE alarms, which etcd raises again if they still apply.

        Clearing one type of alarm makes a running etcd stop enforcing the other type. A member that joined
        later would enforce it, and so reject writes that the others apply.
        """
        await self._clear_space_alarms()
        await self._clear_alarm(GATE_ALARM_ID, rpc.CORRUPT)
        await self._clear_space_alarms()  # A refused write can raise one between the two calls above.

    async def compare_databases(self, names: Collection[str], status: EtcdStatus) -> dict[str, bool]:
        """Return, for each named member that answers, whether it holds the same data as this one."""
        timeout_s = CALL_TIMEOUT_S + status.database_bytes / MIN_HASHED_BYTES_PER_S
        matches: dict[str, bool] = {}
        for _ in range(HASH_ATTEMPT_COUNT):
            expected = await _call(self._endpoint.maintenance.HashKV, rpc.HashKVRequest(), timeout_s)
            pending_names = [name for name in names if name not in matches]
            responses = await asyncio.gather(
                *(self._fetch_hash(name, expected, timeout_s) for name in pending_names)
            )
            names = [name for name, response in zip(pending_names, responses, strict=True) if response]
            for name, response in zip(names, filter(None, responses), strict=True):
                is_same_revision = (
                    _get_hash_revision(expected) or response.header.revision == expected.header.revision
                )
                if is_same_revision and response.compact_revision == expected.compact_revision:
                    matches[name] = response.hash == expected.hash
            if matches.keys() >= set(names):
                break
        return matches

    async def reclaim_space(self, status: EtcdStatus, other_ids: Collection[int]) -> None:
        """Handle a NOSPACE alarm, which outlasts its cause: compaction does not shrink the file.

        The members with other_ids clear their own alarms.
        """
        limit_bytes = MAX_QUOTA_SHARE * self._config.quota_bytes
        if status.database_bytes >= limit_bytes:
            # etcd updates used_database_bytes only when it writes, so a high value may be out of date.
            if status.used_database_bytes < limit_bytes or time.monotonic() > self._next_defragment_at:
                await self._defragment_database()
            return
        await self._clear_space_alarms(other_ids)

    async def _update_own_url(self) -> None:
        """A seed whose disk came from another member still has that member's URL.

        The update in its log failed, because the former members were removed only afterwards.
        """
        peer_urls = [self._peer_urls[self._name]]
        for member in (await _call(self._endpoint.cluster.MemberList, rpc.MemberListRequest())).members:
            if self._member_id == member.ID and list(member.peerURLs) != peer_urls:
                request = rpc.MemberUpdateRequest(ID=member.ID, peerURLs=peer_urls)
                await _call(self._endpoint.cluster.MemberUpdate, request)

    async def _fetch_hash(self, name: str, expected: Any, timeout_s: float) -> Any:
        """Return the member's hash for the revision of expected, or None if it does not reach that."""
        endpoint = Endpoint(self._config.members[name].client_address, load_channel_credentials(self._tls))
        request = rpc.HashKVRequest(revision=_get_hash_revision(expected))
        with contextlib.suppress(TimeoutError):
            async with endpoint.channel, asyncio.timeout(timeout_s):
                for _ in range(HASH_ATTEMPT_COUNT):
                    with contextlib.suppress(StoreUnavailableError):
                        return await _call(endpoint.maintenance.HashKV, request, timeout_s)
                    await asyncio.sleep(HASH_RETRY_INTERVAL_S)
        logger.warning("%s gave no hash of its database at revision %d", name, expected.header.revision)
        return None

    async def _clear_space_alarms(self, kept_ids: Collection[int] = ()) -> None:
        response = await _call(
            self._endpoint.maintenance.Alarm, rpc.AlarmRequest(action=rpc.AlarmRequest.GET)
        )
        for alarm in response.alarms:
            if alarm.alarm == rpc.NOSPACE and alarm.memberID not in kept_ids:
                await self._clear_alarm(alarm.memberID, rpc.NOSPACE)

    async def _access_disk(self, operation: Callable[..., T], *arguments: object) -> T:
        return await asyncio.wrap_future(self._disk_executor.submit(operation, *arguments))

    async def _defragment_database(self) -> None:
        logger.warning("defragmenting the database after a NOSPACE alarm")
        started_at, self.is_defragmenting = time.monotonic(), True
        try:
            await _call(self._endpoint.maintenance.Defragment, rpc.DefragmentRequest(), DEFRAGMENT_TIMEOUT_S)
        finally:
            self.is_defragmenting = False
            # Defragmentation blocks reads, so it takes at most a tenth of the time.
            now = time.monotonic()
            self._next_defragment_at = now + max(MIN_DEFRAGMENT_INTERVAL_S, 9 * (now - started_at))

    async def _clear_alarm(self, member_id: int, alarm_type: int) -> None:
        request = rpc.AlarmRequest(action=rpc.AlarmRequest.DEACTIVATE, memberID=member_id, alarm=alarm_type)
        await _call(self._endpoint.maintenance.Alarm, request)

    def _decode_member(self, member: Any) -> ClusterMember:
        if self._member_id == member.ID:
            return ClusterMember(member.ID, self._name, member.isLearner)
        # etcd learns a member's name only when that member has started.
        names = [
            name for name, url in self._peer_urls.items() if name == member.name or url in member.peerURLs
        ]
        return ClusterMember(member.ID, names[0] if names else None, member.isLearner)

    def _start_process(self, member_id: int, *flags: str) -> None:
        self._member_id = member_id
        command = [*self._command, f"--data-dir={self._disk.get_etcd_directory(member_id)}", *flags]
        member = self._config.members[self._name]
        addresses = [
            member.peer_listen_address,
            *(item.peer_address for item in self._config.members.values()),
        ]
        peer_ports = {split_address(address)[1] for address in addresses if address}
        self._process = EtcdProcess(
            command, self._disk.lock_descriptor, peer_ports, self._certificate_copies.list_descriptors()
        )
        # A channel per process: no call that was meant for one etcd process reaches its successor.
        self._endpoint = Endpoint(
            member.client_listen_address or member.client_address, load_channel_credentials(self._tls)
        )
