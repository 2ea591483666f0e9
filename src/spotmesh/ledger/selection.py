"""A worker's links to the servers of one shard, and its choice among them.

A worker links to every server of a shard and sends its attempts to one of them, the *selected* server. All
workers select by the same rule, and a standby takes over once most of its workers have selected it, or else
forwards their commits. Delays are counted in timer ticks, so that a paused worker does not blame the servers.
"""

import abc
import logging
import math
import time
from collections.abc import Callable

import msgspec

from spotmesh.config.ledger import LedgerConfig
from spotmesh.ledger.timing import LINK_TIMEOUT_TICKS, MIN_REQUEST_INTERVAL_MS, SUSPICION_TICKS, TICK_S
from spotmesh.protocol.ledger import (
    PROTOCOL_VERSION,
    Checkpoint,
    ClockState,
    Request,
    ServerState,
    Status,
    Verdicts,
    is_compatible_layout,
)
from spotmesh.runtime.link import Link

UNAVAILABLE_AFTER_TICKS = round(5 / TICK_S)
STALL_TOLERANCE_TICKS = 4
"""When etcd elects a leader, all servers stall and recover together, and a takeover would only add delay. So
a worker leaves a stalled server only after a standby has been healthy for this long."""
PAUSE_S = SUSPICION_TICKS * TICK_S
"""A longer interval between two ticks is a pause of the worker."""
CLOCK_REPORT_TICKS = round(1 / TICK_S)

logger = logging.getLogger(__name__)


class ServerLink(Link[Status | Verdicts]):
    decoder = msgspec.msgpack.Decoder(Status | Verdicts)
    protocol_version = PROTOCOL_VERSION
    heartbeat_interval_s = TICK_S
    max_silent_intervals = LINK_TIMEOUT_TICKS

    def __init__(self, shard: "ServerSelection", server_name: str) -> None:
        super().__init__()
        self._shard = shard
        self.server_name = server_name
        self.state = ServerState.LOADING
        self.reason = "not answering"
        self.is_blocked = False
        self.clock_state = ClockState.CURRENT
        self.checkpoint = Checkpoint()
        self.has_matching_layout = False
        self.stores_confirmations = False
        self.is_forwarding = False
        self.request_interval_ms = MIN_REQUEST_INTERVAL_MS

    def send_request(self, request: Request) -> None:
        shard = self._shard
        if not self.has_matching_layout:
            # A server of another shard would take this shard's checkpoint for a lost commit, and halt.
            request.checkpoint = Checkpoint()
        elif request.checkpoint == self._shard.checkpoint:
            request.stalled_ms = int(self._shard.stalled_s * 1000)
        request.wall_time_ms = int(time.time() * 1000)
        request.router_name, request.is_cold = shard.router_name, shard.is_cold
        request.sends_confirmations, request.configured_shard_count = True, shard.configured_shard_count
        request.witnessed_checkpoint = (
            shard.witnessed_checkpoint if self.has_matching_layout else Checkpoint()
        )
        request.is_awaiting_agents = shard.is_awaiting_agents and shard.is_cold
        self.send(request)

    def describe_state(self) -> str:
        if self.silent_interval_count >= SUSPICION_TICKS:
            return "not answering"
        return self.reason or self.state.value

    def handle_open(self) -> None:
        self._shard.links[self.server_name] = self
        self.send_request(Request(self._shard.checkpoint, is_selected=False))

    def handle_message(self, message: Status | Verdicts) -> None:
        if isinstance(message, Status):
            self._shard.handle_status(self, message)
        else:
            self._shard.handle_verdicts(self, message)

    def handle_close(self) -> None:
        self._shard.links[self.server_name] = None
        self._shard.select_server()


class ServerSelection(abc.ABC):
    def __init__(
        self,
        config: LedgerConfig,
        shard_index: int,
        router_name: str = "",
        on_outage: Callable[[], None] = lambda: None,
    ) -> None:
        self._on_outage = on_outage
        self._outage_tick: int | None = None
        """Since when all servers have been lost."""
        self.router_name = router_name
        self.servers = config.shards[shard_index].servers
        self.links: dict[str, ServerLink | None] = dict.fromkeys(self.servers)
        self.checkpoint = Checkpoint()
        self.witnessed_checkpoint = Checkpoint()
        self.is_awaiting_agents = False
        self.is_available = self.is_responsive = False
        self.is_cold = True
        self.is_layout_confirmed = False
        """A server with this worker's layout has found that layout in its store, and has not halted since."""
        self.is_in_use = False
        """A server has reported Status.is_in_use."""
        self.stalled_s = 0.0
        self._last_tick_time = self._checkpoint_time = time.monotonic()
        self._last_pause_tick = -math.inf
        self.shard_index = shard_index
        self.shard_count = self.configured_shard_count = len(config.shards)
        """The log's own count, which is lower until the configured shards are added."""
        self.on_layout_change: Callable[[], None] = lambda: None
        self._layout_checkpoint = Checkpoint()
        self._selected: ServerLink | None = None
        self._tick_count = 0
        self._last_active_tick = 0
        self._last_tick_without_alternative = 0

    @property
    def is_forwarded(self) -> bool:
        return self._selected is not None and self._selected.is_forwarding

    @property
    def is_layout_current(self) -> bool:
        """Whether the layout is confirmed, by a log that has reached what the agents know."""
        return self.is_layout_confirmed and self.checkpoint >= self.witnessed_checkpoint

    @abc.abstractmethod
    def handle_verdicts(self, link: ServerLink, message: Verdicts) -> None: ...

    @abc.abstractmethod
    def _send_open_attempts(self) -> None:
        """Called after another server was selected."""

    def handle_status(self, link: ServerLink, status: Status) -> None:
        layout = (self.shard_index, self.configured_shard_count)
        if not is_compatible_layout(status.shard_index, status.shard_count, *layout):
            link.state, link.is_blocked = ServerState.LOADING, status.state is not ServerState.LOADING
            link.reason = (
                f"it serves shard {status.shard_index} of {status.shard_count}, "
                f"but the router's ledger.shards makes it {layout[0]} of {layout[1]}"
            )
            if link.is_blocked:
                logger.error("ignoring ledger %s: %s", link.server_name, link.reason)
            self.select_server()
            return
        if not link.has_matching_layout:
            link.has_matching_layout = True
            link.send_request(Request(self.checkpoint, is_selected=False))
        if status.state is not ServerState.LOADING and status.checkpoint.position:
            self.is_layout_confirmed = status.state is not ServerState.HALTED
        if status.state is not ServerState.LOADING and status.checkpoint >= self._layout_checkpoint:
            self._layout_checkpoint = status.checkpoint
            if status.shard_count != self.shard_count:
                self.shard_count = status.shard_count
                self.on_layout_change()
        self.is_in_use |= status.is_in_use
        if status.is_blocked:
            logger.error("ledger %s cannot commit: %s", link.server_name, status.reason)
        link.state, link.reason, link.is_blocked = status.state, status.reason, status.is_blocked
        link.clock_state, link.stores_confirmations = status.clock_state, status.stores_confirmations
        link.is_forwarding = status.is_forwarding
        link.request_interval_ms = status.request_interval_ms or MIN_REQUEST_INTERVAL_MS
        self._record_checkpoint(link, status.checkpoint)
        if status.state is ServerState.ACTIVE:
            self.witnessed_checkpoint = max(self.witnessed_checkpoint, status.checkpoint)
        self.select_server()

    def select_server(self) -> None:
        """Prefer the active server with the latest head, then a forwarding standby, then the first one."""
        links = [
            link for link in self.links.values() if link and link.silent_interval_count < SUSPICION_TICKS
        ]
        if any(link.clock_state is ClockState.DISPUTED for link in links):
            current_links = [link for link in links if link.clock_state is ClockState.CURRENT]
            if any(link.state in (ServerState.ACTIVE, ServerState.STANDBY) for link in current_links):
                links = current_links
        standby_links = [link for link in links if link.state is ServerState.STANDBY]
        is_stalled = any(
            link is self._selected and link.state is ServerState.STALLED and not link.is_blocked
            for link in links
        )
        if not (is_stalled and standby_links):
            self._last_tick_without_alternative = self._tick_count
        may_leave = (
            not is_stalled or self._tick_count - self._last_tick_without_alternative > STALL_TOLERANCE_TICKS
        )
        active_links = [link for link in links if link.state is ServerState.ACTIVE]
        forwarding_links = [link for link in standby_links if link.is_forwarding]
        self.is_responsive = bool(active_links or forwarding_links)
        if self.is_responsive:
            self.is_available, self.is_cold = True, False
            self._last_active_tick = self._tick_count
        if active_links:
            selected = max(active_links, key=lambda link: link.checkpoint)
        elif forwarding_links:
            selected = max(forwarding_links, key=lambda link: link is self._selected)
        elif standby_links and may_leave:
            selected = standby_links[0]
        else:
            is_lost = self._are_all_servers_lost()
            if is_lost or (links and all(link.is_blocked for link in links)):
                self.is_available = False
            if not is_lost:
                self._outage_tick = None
            elif self._outage_tick is None:
                self._outage_tick = self._tick_count
                self._on_outage()
            return
        self._outage_tick = None
        if selected is self._selected:
            return
        if self._selected:
            self._selected.send_request(Request(self.checkpoint, is_selected=False))
        self._selected = selected
        self._send_open_attempts()

    def _are_all_servers_lost(self) -> bool:
        """A lone server may only be restarting, and every server closes the link of a worker that paused."""
        is_after_pause = time.monotonic() - self._last_tick_time > PAUSE_S or (
            self._tick_count - self._last_pause_tick <= LINK_TIMEOUT_TICKS
        )
        return len(self.links) > 1 and not any(self.links.values()) and not is_after_pause

    def advance_tick(self) -> None:
        self._tick_count += 1
        now = time.monotonic()
        if any(link and link.state is ServerState.STALLED for link in self.links.values()):
            self.stalled_s += min(now - max(self._last_tick_time, self._checkpoint_time), PAUSE_S)
        if now - self._last_tick_time > PAUSE_S:
            self._last_pause_tick = self._tick_count
        self._last_tick_time = now
        self.select_server()
        if self._tick_count - self._last_active_tick >= UNAVAILABLE_AFTER_TICKS:
            self.is_available = False
        if self._tick_count % CLOCK_REPORT_TICKS == 0:
            self.report_to_servers()

    def expect_server(self) -> None:
        """Count the shard as available for as long as during a failover. Its import is about to end."""
        self.is_available = self.is_layout_confirmed = True
        self._last_active_tick = self._tick_count

    def report_to_servers(self) -> None:
        for link in filter(None, self.links.values()):
            link.send_request(Request(self.checkpoint, is_selected=link is self._selected))

    def describe_servers(self) -> str:
        """Return each server's state, with equal states merged."""
        names_by_state: dict[str, list[str]] = {}
        for name, link in self.links.items():
            names_by_state.setdefault(link.describe_state() if link else "unreachable", []).append(name)
        return "; ".join(f"{', '.join(names)}: {state}" for state, names in names_by_state.items())

    def _record_checkpoint(self, link: ServerLink, checkpoint: Checkpoint) -> None:
        link.checkpoint = checkpoint
        if checkpoint > self.checkpoint:
            self.checkpoint, self.stalled_s, self._checkpoint_time = checkpoint, 0.0, time.monotonic()
