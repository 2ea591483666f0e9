"""The state that a server reports to its workers and to operators."""

import logging
from collections.abc import Callable, Collection, Iterable

from spotmesh.ledger.log import RequestLog
from spotmesh.ledger.recovery import can_reset_watermark
from spotmesh.ledger.session import Session
from spotmesh.ledger.store_health import StoreHealth
from spotmesh.ledger.timing import MIN_REQUEST_INTERVAL_MS, compute_request_interval_ms
from spotmesh.protocol.ledger import (
    MAX_ID_LEAD_MS,
    RECOVERY_COMMAND,
    ClockState,
    ServerState,
    Status,
)

logger = logging.getLogger(__name__)


def find_append_obstacle(log: RequestLog, lacks_witness: bool, lacks_cloud_time: bool) -> str | None:
    """Return why this server must not append, even if the store would accept it."""
    if log.halt_reason:
        return log.halt_reason
    if log.is_awaiting_expiry():
        return (
            f"the batches before {log.batches.first_position} are missing; this server resumes once "
            f"ledger.retention_s has passed for them, or after `{RECOVERY_COMMAND} --discard-log`"
        )
    if log.is_awaiting_clocks():
        return (
            f"the server's clock and that of the routers differ by over {MAX_ID_LEAD_MS // 1000} s; "
            "a recovered shard resumes once they agree"
        )
    if lacks_witness:
        return (
            "the control store is unavailable, and too few processes stayed up, so a rollback could "
            f"go unnoticed; this server resumes with the control store, or after `{RECOVERY_COMMAND}`"
        )
    if lacks_cloud_time:
        return (
            "no controller reports the time by a cloud's API, which a recovered shard needs; start a "
            f"controller, or check the clocks and run `{RECOVERY_COMMAND} --trust-clocks`"
        )
    return None


class StatusReporter:
    def __init__(self, log: RequestLog, health: StoreHealth, sessions: Collection[Session]) -> None:
        self.state = ServerState.LOADING
        self.get_import_reason: Callable[[], str] | None = None
        """Set until the log is known to own IDs."""
        self._log = log
        self._health = health
        self._sessions = sessions
        self._reason = "loading the log"
        self._is_blocked = self._is_in_use = self._is_forwarding = False
        self._shard_count = log.configured_shard_count
        self._clock_state = ClockState.CURRENT
        self.request_interval_ms = MIN_REQUEST_INTERVAL_MS

    def get_unready_reason(self) -> str | None:
        if not self._reason and self._log.is_watermark_ahead():
            now_ms = self._log.wall_clocks.get_median_ms()
            advice = (
                f"run `{RECOVERY_COMMAND}`"
                if can_reset_watermark(self._log.head, now_ms)
                else "wait that long"
            )
            return (
                f"the watermark is {(self._log.get_watermark_ms() - now_ms) // 1000} s ahead of the clocks, "
                f"so current UUIDv7 IDs are refused; correct the clocks, or {advice} if they are right"
            )
        if not self._reason and self._clock_state is ClockState.DISPUTED:
            return (
                f"routers and a client's UUIDv7 are {self._log.wall_clocks.get_lag_ms() // 1000} s ahead "
                "of this server, which refuses such IDs; correct the server's clock or the routers'"
            )
        return self._reason or None

    def get_warning(self) -> str | None:
        clocks = self._log.wall_clocks
        lag_ms = clocks.get_times_ms()[0] - clocks.get_earliest_ms()
        if lag_ms <= MAX_ID_LEAD_MS:
            return None
        return (
            f"half or more of the routers are {lag_ms // 1000} s behind this server, so it keeps "
            "UUIDv7 IDs that much longer; correct the routers' clocks or the server's"
        )

    def list_outdated_routers(self) -> list[str]:
        """Return the linked routers that would not follow a change to the configured shards."""
        count = self._log.configured_shard_count
        sessions = [item for item in self._sessions if item.request_count]
        return sorted({item.router_name for item in sessions if item.configured_shard_count != count})

    def update_state(
        self, obstacle: str | None, is_trusted: bool, is_forwarding: bool, is_in_use: bool
    ) -> None:
        """Send a Status to every worker if a field has changed. obstacle is what prevents an append."""
        state, reason, is_blocked = self._compute_state(obstacle, is_trusted)
        if is_changed := (state, reason) != (self.state, self._reason):
            message = f"the ledger is {state.value} at position {self._log.head.position}"
            logger.info("%s", f"{message}: {reason}" if reason else message)
            self.state, self._reason, self._is_blocked = state, reason, is_blocked
        interval_ms = compute_request_interval_ms(len(self._sessions))
        flags = (self._log.get_clock_state(), is_in_use, is_forwarding, interval_ms)
        shard_count = self._log.head.shard_count or self._log.configured_shard_count
        if shard_count != self._shard_count and self._log.is_loaded:
            is_changed, self._shard_count = True, shard_count
        if is_changed or flags != (
            self._clock_state,
            self._is_in_use,
            self._is_forwarding,
            self.request_interval_ms,
        ):
            self._clock_state, self._is_in_use, self._is_forwarding, self.request_interval_ms = flags
            self.send_status(self._sessions)

    def send_status(self, sessions: Iterable[Session]) -> None:
        head = self._log.head
        status = Status(
            self.state,
            head.get_checkpoint(),
            head.shard_index,
            self._shard_count,
            self._reason,
            self._is_blocked,
            self._clock_state,
            self._is_in_use,
            stores_confirmations=True,
            is_forwarding=self._is_forwarding,
            request_interval_ms=self.request_interval_ms,
        )
        for session in sessions:
            session.send(status)

    def _compute_state(self, obstacle: str | None, is_trusted: bool) -> tuple[ServerState, str, bool]:
        """Return the state, Status.reason and Status.is_blocked."""
        log, health = self._log, self._health
        if log.halt_reason:
            return ServerState.HALTED, log.halt_reason, True
        if self.get_import_reason:
            return ServerState.LOADING, health.last_error or self.get_import_reason(), False
        if not log.is_loaded:
            return ServerState.LOADING, health.last_error or "loading the log", False
        if obstacle:
            return ServerState.STALLED, obstacle, True
        if health.is_full:
            return ServerState.STALLED, health.last_error, True
        if health.is_stalled():
            return ServerState.STALLED, health.last_error or "the store is not answering", False
        return ServerState.ACTIVE if log.is_writer and is_trusted else ServerState.STANDBY, "", False
