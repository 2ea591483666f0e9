"""What a member knows and reports, whether its etcd is stopped or running."""

import logging
import secrets
from collections.abc import Sequence
from typing import NamedTuple

from msgspec.structs import replace

from spotmesh.store.member import decision
from spotmesh.store.member.messages import (
    LogEntry,
    Report,
)
from spotmesh.store.member.peers import Peers

logger = logging.getLogger(__name__)

FAST_INTERVAL_S = 0.05
POLL_INTERVAL_S = 0.25
RECOVERY_ADVICE = "if that is permanent, run `spotmesh recover-store --config FILE --name {name}`"


class SeedOrder(NamedTuple):
    generation: int
    copied_entries: Sequence[LogEntry] = ()
    is_forced: bool = False


class MemberState:
    def __init__(self, name: str, addresses: dict[str, str], peers: Peers) -> None:
        self.report = Report(secrets.token_hex(8), member_addresses=addresses)
        self.name = name
        self.names = list(addresses)
        self.peer_names = [key for key in addresses if key != name]
        self.wait_reason = "reading the disk"
        self.start_error: str | None = None
        self.failure_rank = 0
        self.max_failure_rank = 0
        self.running_ids: set[int | None] = set()
        self._peers = peers

    def update_report(self, **fields: object) -> None:
        self.report = replace(self.report, **fields)

    def update_disk_report(self, **fields: object) -> None:
        if self.report.disk:
            self.report = replace(self.report, disk=replace(self.report.disk, **fields))

    def set_wait_reason(self, reason: str, level: int = logging.INFO) -> None:
        if reason != self.wait_reason:
            logger.log(level, "%s: %s", self.name, reason)
        self.wait_reason = reason

    async def collect_reports(self) -> decision.Reports:
        reports = {**await self._peers.collect_reports(self.peer_names), self.name: self.report}
        self.running_ids = {report.member_id for report in reports.values()}
        for disk in decision.get_disks(reports).values():
            self.max_failure_rank = max(self.max_failure_rank, disk.failure_rank)
        return reports
