"""Recognizes a store whose files were replaced by copies.

The writer records the birth time of the SQLite file, or of each etcd member's data_directory, in the store
itself. A copy carries the record along, but gets a new birth time. A file that is overwritten, and a restored
block device, keep theirs.
"""

import asyncio
import contextlib

import msgspec

from spotmesh.config.security import SecurityConfig
from spotmesh.config.store import EtcdMemberConfig, SqliteConfig, StoreConfig
from spotmesh.ledger.format import BIRTH_TIMES_KEY
from spotmesh.ledger.log import RequestLog
from spotmesh.runtime.admin import AdminError, call_admin
from spotmesh.store.base import Put, Store, StoreUnavailableError, read_value
from spotmesh.store.birth_time import read_birth_time_ns

RECORD_INTERVAL_S = 30.0
WRITER_POLL_INTERVAL_S = 0.1


class _MemberStatus(msgspec.Struct):
    birth_time_ns: int | None = None


class DiskRecord:
    def __init__(self, store: Store, config: StoreConfig, security: SecurityConfig) -> None:
        self._store = store
        self._config = config
        self._security = security

    async def has_only_copies(self) -> bool:
        """One original disk suffices, because the members start from the most advanced log."""
        recorded, current = await self._read_record(), await self._read_birth_times()
        names = recorded.keys() & current.keys()
        return bool(names) and all(recorded[name] != current[name] for name in names)

    async def run(self, log: RequestLog) -> None:
        """Keep the record current while log is the writer, until cancelled."""
        while True:
            await asyncio.sleep(WRITER_POLL_INTERVAL_S)
            if log.is_writer and not log.halt_reason:
                with contextlib.suppress(StoreUnavailableError):
                    recorded = await self._read_record()
                    if (updated := recorded | await self._read_birth_times()) != recorded:
                        await self._store.commit([], [Put(BIRTH_TIMES_KEY, msgspec.json.encode(updated))])
                await asyncio.sleep(RECORD_INTERVAL_S)

    async def _read_record(self) -> dict[str, int]:
        value = await read_value(self._store, BIRTH_TIMES_KEY)
        return msgspec.json.decode(value, type=dict[str, int]) if value else {}

    async def _read_birth_times(self) -> dict[str, int]:
        """By member name, or under "" for SQLite. Unknown ones are omitted."""
        if isinstance(self._config, SqliteConfig):
            times_ns = {"": read_birth_time_ns(self._config.database_file)}
        else:
            members = self._config.members
            replies = await asyncio.gather(*map(self._fetch_birth_time, members.values()))
            times_ns = dict(zip(members, replies, strict=True))
        return {name: time_ns for name, time_ns in times_ns.items() if time_ns is not None}

    async def _fetch_birth_time(self, member: EtcdMemberConfig) -> int | None:
        try:
            reply = await call_admin(member.admin_address, self._security, "/status")
        except AdminError:
            return None
        return msgspec.json.decode(reply, type=_MemberStatus).birth_time_ns
