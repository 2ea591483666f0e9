"""The ledger's client, which runs in every router worker.

A worker links to every server of a shard and sends its attempts to one of them, the *selected* server. All
workers select by the same rule, and a standby takes over once most of its workers have selected it, or else
forwards their commits. Delays are counted in timer ticks, so that a paused worker does not blame the servers.
"""

import asyncio
import functools
import itertools
import logging
import math
import secrets
import time
from collections.abc import Callable

import msgspec

from spotmesh.config.ledger import LedgerConfig
from spotmesh.ledger.delivery import VerdictCallback, VerdictQueue
from spotmesh.ledger.timing import LINK_TIMEOUT_TICKS, REQUEST_INTERVAL_S, SUSPICION_TICKS, TICK_S, Throttle
from spotmesh.protocol.ledger import (
    DIGEST_BYTES,
    PROTOCOL_VERSION,
    Checkpoint,
    ClockState,
    Request,
    RequestKey,
    ServerState,
    Status,
    Verdict,
    Verdicts,
    make_revocation,
)
from spotmesh.runtime.credentials import Credentials
from spotmesh.runtime.link import Link, maintain_link

UNAVAILABLE_AFTER_TICKS = round(5 / TICK_S)
COMMIT_TIMEOUT_TICKS = round(8 / TICK_S)
STALL_TOLERANCE_TICKS = 4
"""When etcd elects a leader, all servers stall and recover together, and a takeover would only add delay. So
a worker leaves a stalled server only after a standby has been healthy for this long."""
PAUSE_S = SUSPICION_TICKS * TICK_S
"""A longer interval between two ticks is a pause of the worker."""
RECONNECT_INTERVAL_S = 0.3
CLOCK_REPORT_TICKS = round(1 / TICK_S)

_VERDICTS = tuple(Verdict)
_CONCLUSIVE_REFUSALS = (Verdict.COMPLETED, Verdict.EXPIRED)
logger = logging.getLogger(__name__)


class _ServerLink(Link[Status | Verdicts]):
    decoder = msgspec.msgpack.Decoder(Status | Verdicts)
    protocol_version = PROTOCOL_VERSION
    heartbeat_interval_s = TICK_S
    max_silent_intervals = LINK_TIMEOUT_TICKS

    def __init__(self, shard: "_ShardClient", server_name: str) -> None:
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

    def send_request(self, request: Request) -> None:
        shard = self._shard
        if not self.has_matching_layout:
            # A server of another shard would take this shard's checkpoint for a lost commit, and halt.
            request.checkpoint = Checkpoint()
        elif request.checkpoint == self._shard.checkpoint:
            request.stalled_ms = int(self._shard.stalled_s * 1000)
        request.wall_time_ms = int(time.time() * 1000)
        request.router_name, request.is_cold = shard.router_name, shard.is_cold
        request.sends_confirmations = True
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


class _ShardClient:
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
        self.links: dict[str, _ServerLink | None] = dict.fromkeys(self.servers)
        self.checkpoint = Checkpoint()
        self.witnessed_checkpoint = Checkpoint()
        self.is_awaiting_agents = False
        self.on_commit: Callable[[Checkpoint], None] = lambda _: None
        self.is_available = self.is_responsive = False
        self.is_cold = True
        self.is_layout_confirmed = False
        """A server with this worker's layout has found that layout in its store."""
        self.is_in_use = False
        """A server has reported Status.is_in_use."""
        self.stalled_s = 0.0
        self._last_tick_time = self._checkpoint_time = time.monotonic()
        self._last_pause_tick = -math.inf
        self._layout = (shard_index, len(config.shards))
        self._selected: _ServerLink | None = None
        self._tick_count = 0
        self._last_active_tick = 0
        self._last_tick_without_alternative = 0
        self._claims: dict[int, bytes] = {}
        self._claim_callbacks: dict[int, VerdictCallback] = {}
        self._commits: dict[int, tuple[bytes, VerdictCallback, int]] = {}
        """The key, the callback and the tick of the call, oldest first."""
        self._commit_verdicts = VerdictQueue()
        self.revocations: dict[int, bytes] = {}
        """Commits without a callback or a deadline. They are sent to each selected server until answered."""
        self._revocation_callbacks: dict[int, Callable[[], None]] = {}
        """For the commits that another worker may deliver, which this one must not revoke by itself."""
        self.confirmations: list[int] = []
        """Oldest first. They are sent to each selected server until one has stored them."""
        self._confirmation_count = 0
        self._delivering_token = 0
        """The attempt whose grant is confirmed when its callback returns."""
        self._unsent = Request(self.checkpoint, is_selected=True)
        self._flush_throttle = Throttle(self._flush, REQUEST_INTERVAL_S)

    def claim(self, key: bytes, token: int, on_verdict: VerdictCallback) -> None:
        self._claims[token] = self._unsent.claims[token] = key
        self._claim_callbacks[token] = on_verdict
        self._flush_throttle.schedule()

    def commit(
        self,
        key: bytes,
        token: int,
        on_verdict: VerdictCallback,
        request_revocation: Callable[[], None] | None = None,
    ) -> None:
        self._claim_callbacks.pop(token, None)
        if request_revocation:
            self._revocation_callbacks[token] = request_revocation
        self._commits[token] = (key, on_verdict, self._tick_count)
        self._unsent.commits[token] = key
        self._flush_throttle.schedule()

    def release(self, key: bytes, token: int) -> None:
        self._claim_callbacks.pop(token, None)
        is_granted = self._commit_verdicts.discard_verdict(token) is Verdict.GRANTED
        claim, commit = self._claims.pop(token, None), self._commits.pop(token, None)
        if is_granted or (commit and token not in self._unsent.commits):
            self._abandon_commit(key, token)
        self._revocation_callbacks.pop(token, None)
        if claim or commit:
            self._unsent.claims.pop(token, None)
            self._unsent.commits.pop(token, None)
            self._unsent.releases.append(token)
            self._flush_throttle.schedule()

    def confirm(self, token: int) -> None:
        self._confirmation_count += 1
        self.confirmations.append(token)
        self._unsent.confirmations.append(token)
        self._flush_throttle.schedule()

    def defer_confirmation(self, token: int) -> None:
        if token == self._delivering_token:
            self._delivering_token = 0

    def _deliver_grant(self, token: int, on_verdict: VerdictCallback, verdict: Verdict) -> None:
        self._revocation_callbacks.pop(token, None)
        self._delivering_token = token
        on_verdict(verdict)
        if self._delivering_token == token:
            self.confirm(token)

    def _abandon_commit(self, key: bytes, token: int) -> None:
        if request_revocation := self._revocation_callbacks.pop(token, None):
            request_revocation()
        else:
            self.revoke(key, token)

    def revoke(self, key: bytes, token: int) -> None:
        self.defer_confirmation(token)
        revocation_key, revocation_token = make_revocation(key[:DIGEST_BYTES], token)
        self.revocations[revocation_token] = self._unsent.commits[revocation_token] = revocation_key
        self._flush_throttle.schedule()

    def handle_status(self, link: _ServerLink, status: Status) -> None:
        if (status.shard_index, status.shard_count) != self._layout:
            link.reason = (
                f"it serves shard {status.shard_index} of {status.shard_count}, "
                f"but the router's ledger.shards makes it {self._layout[0]} of {self._layout[1]}"
            )
            logger.error("ignoring ledger %s: %s", link.server_name, link.reason)
            return
        if not link.has_matching_layout:
            link.has_matching_layout = True
            link.send_request(Request(self.checkpoint, is_selected=False))
        self.is_layout_confirmed |= status.state is not ServerState.LOADING
        self.is_in_use |= status.is_in_use
        if status.is_blocked:
            logger.error("ledger %s cannot commit: %s", link.server_name, status.reason)
        link.state, link.reason, link.is_blocked = status.state, status.reason, status.is_blocked
        link.clock_state, link.stores_confirmations = status.clock_state, status.stores_confirmations
        link.is_forwarding = status.is_forwarding
        self._record_checkpoint(link, status.checkpoint)
        if status.state is ServerState.ACTIVE:
            self.witnessed_checkpoint = max(self.witnessed_checkpoint, status.checkpoint)
        self.select_server()

    def handle_verdicts(self, link: _ServerLink, message: Verdicts) -> None:
        self._record_checkpoint(link, message.checkpoint)
        if message.is_commit and message.tokens:
            self.witnessed_checkpoint = max(self.witnessed_checkpoint, message.checkpoint)
            self.on_commit(self.witnessed_checkpoint)
        unstored_count = self._confirmation_count - message.stored_confirmation_count
        del self.confirmations[: max(0, len(self.confirmations) - unstored_count)]
        for token, code in zip(message.tokens, message.verdicts, strict=True):
            if code == Verdict.UNAVAILABLE and link is not self._selected:
                continue
            # A claim's verdict needs no append, so it refuses a short answer before its output is sent.
            if token in self._commits and (message.is_commit or code in _CONCLUSIVE_REFUSALS):
                self._end_commit(token, _VERDICTS[code], is_pending=not message.is_commit)
            elif message.is_commit:
                self.revocations.pop(token, None)
            elif callback := self._claim_callbacks.pop(token, None):
                if code != Verdict.GRANTED:
                    del self._claims[token]
                callback(_VERDICTS[code])
        self._commit_verdicts.deliver_verdicts()
        if self._unsent.confirmations and not self._commits:
            # A confirmation is lost with its worker, so only a busy one waits to fill the frame.
            self._flush()

    def _end_commit(self, token: int, verdict: Verdict, is_pending: bool) -> None:
        """is_pending: the selected server has not answered the commit, and must forget it."""
        key, callback, _ = self._commits[token]
        if is_pending:
            self.release(key, token)
        else:
            del self._commits[token]
            self._claims.pop(token, None)
            if verdict is Verdict.GRANTED:
                callback = functools.partial(self._deliver_grant, token, callback)
            else:
                # A copy that was sent before a change of server may still be appended.
                self._abandon_commit(key, token)
        self._commit_verdicts.add_verdict(token, callback, verdict)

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
        commits = self.revocations | {token: commit[0] for token, commit in self._commits.items()}
        self._unsent = Request(
            self.checkpoint, True, claims=self._claims, commits=commits, confirmations=self.confirmations
        )
        self._flush()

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
        # In an outage, all commits share the timeout of its start.
        expired_tick: float = self._tick_count - COMMIT_TIMEOUT_TICKS
        if self._outage_tick is not None and self._outage_tick <= expired_tick:
            expired_tick = math.inf
        expired = itertools.takewhile(lambda item: item[1][2] <= expired_tick, self._commits.items())
        for token, (key, callback, _) in list(expired):
            if token in self._commits:  # An earlier callback may have released it.
                self.release(key, token)
                callback(Verdict.UNAVAILABLE)

    def report_to_servers(self) -> None:
        for link in filter(None, self.links.values()):
            link.send_request(Request(self.checkpoint, is_selected=link is self._selected))

    def describe_servers(self) -> str:
        """Return each server's state, with equal states merged."""
        names_by_state: dict[str, list[str]] = {}
        for name, link in self.links.items():
            names_by_state.setdefault(link.describe_state() if link else "unreachable", []).append(name)
        return "; ".join(f"{', '.join(names)}: {state}" for state, names in names_by_state.items())

    def _record_checkpoint(self, link: _ServerLink, checkpoint: Checkpoint) -> None:
        link.checkpoint = checkpoint
        if checkpoint > self.checkpoint:
            self.checkpoint, self.stalled_s, self._checkpoint_time = checkpoint, 0.0, time.monotonic()

    def _flush(self) -> None:
        # Without a link the message is dropped: the next selection sends every open attempt.
        message, self._unsent = self._unsent, Request(self.checkpoint, is_selected=True)
        if self._selected:
            message.checkpoint, message.confirmation_count = self.checkpoint, self._confirmation_count
            self._selected.send_request(message)
            if not self._selected.stores_confirmations:
                self.confirmations.clear()


class LedgerClient:
    """Every claim() must be followed by commit() or release(), unless its verdict is a refusal."""

    def __init__(self, config: LedgerConfig, credentials: Credentials, router_name: str = "") -> None:
        self._credentials = credentials
        self.on_outage: Callable[[], None] = lambda: None
        """Called when all servers of a shard are lost."""
        self._shards = [
            _ShardClient(config, index, router_name, self._report_outage)
            for index in range(len(config.shards))
        ]
        self.on_commit: Callable[[int, Checkpoint], None] = lambda *_: None
        """Called with a shard's index and head, before the verdicts of the commits up to that head."""
        for index, shard in enumerate(self._shards):
            shard.on_commit = functools.partial(self._report_commit, index)
        self.shard_count = len(self._shards)
        # Two attempts of one ID share a token with probability 2**-62.
        self._tokens = itertools.count(1 + secrets.randbits(62))

    @property
    def is_available(self) -> bool:
        """False until every shard has had an active server, and while one has had none for 5 s.

        False at once if all servers of a shard are blocked, as by a full store, or all of several are lost.
        """
        return all(shard.is_available for shard in self._shards)

    def is_available_for(self, key: RequestKey) -> bool:
        """Like is_available, for the shard of key.

        An added shard is protected only by the old ones' recovery. So unless it is already in use, each other
        shard must have answered once.
        """
        shard = self._get_shard(key)
        return shard.is_available and (
            shard.is_in_use or all(other.is_layout_confirmed for other in self._shards)
        )

    def is_responsive(self, key: RequestKey | None = None) -> bool:
        """Whether a server commits for the shard of key, or for every shard. False during a failover."""
        return all(shard.is_responsive for shard in ([self._get_shard(key)] if key else self._shards))

    @property
    def has_pending_revocations(self) -> bool:
        """Whether an exit now could leave a commit neither revoked nor confirmed."""
        return any(shard.revocations or shard.confirmations for shard in self._shards)

    @property
    def unavailable_reason(self) -> str | None:
        """For operators: the state of each server of the unavailable shards. None if is_available."""
        return "; ".join(shard.describe_servers() for shard in self._shards if not shard.is_available) or None

    async def run(self) -> None:
        """Maintain the links until cancelled."""
        async with asyncio.TaskGroup() as tasks:
            for shard in self._shards:
                for name, server in shard.servers.items():
                    create_link = functools.partial(_ServerLink, shard, name)
                    tasks.create_task(
                        maintain_link(server.address, self._credentials, create_link, RECONNECT_INTERVAL_S)
                    )
            while True:
                await asyncio.sleep(TICK_S)
                for shard in self._shards:
                    shard.advance_tick()

    def claim(self, key: RequestKey, on_verdict: VerdictCallback, token: int = 0) -> int:
        """Start an attempt with a soft claim, and return its token, which is a new one by default.

        on_verdict is called at most once, never synchronously, and never after commit() or release().
        """
        token = token or next(self._tokens)
        self._get_shard(key).claim(key.encoded, token, on_verdict)
        return token

    def commit(
        self,
        key: RequestKey,
        token: int,
        on_verdict: VerdictCallback,
        request_revocation: Callable[[], None] | None = None,
    ) -> None:
        """Ask for the right to send the completion marker, which only GRANTED confers.

        on_verdict is called exactly once, unless release() comes first. It gets UNAVAILABLE after 8 s, or 8 s
        after all servers were lost.
        A grant is confirmed when on_verdict returns, unless that has called defer_confirmation() or revoke().
        If another worker may commit the same token, pass request_revocation. It is called wherever this
        client would revoke the attempt, and may call revoke() once no worker can send the marker.
        """
        self._get_shard(key).commit(key.encoded, token, on_verdict, request_revocation)

    def defer_confirmation(self, key: RequestKey, token: int) -> None:
        """Call from a grant's callback. Duplicates get UNCONFIRMED until confirm() or revoke()."""
        self._get_shard(key).defer_confirmation(token)

    def confirm(self, key: RequestKey, token: int) -> None:
        """Record that the completion marker of a granted attempt has left the router."""
        self._get_shard(key).confirm(token)

    def release(self, key: RequestKey, token: int) -> None:
        """End the attempt and drop its callbacks. Does nothing if the attempt has ended.

        A commit whose verdict was not yet delivered is revoked, as is one that is refused or times out.
        """
        self._get_shard(key).release(key.encoded, token)

    def revoke(self, key: RequestKey, token: int) -> None:
        """Free the ID of a granted attempt. Its completion marker must not have left, and never may."""
        self._get_shard(key).revoke(key.encoded, token)

    def list_witnessed_checkpoints(self) -> list[Checkpoint]:
        """Return each shard's Request.witnessed_checkpoint."""
        return [shard.witnessed_checkpoint for shard in self._shards]

    def add_witnessed_checkpoint(self, shard_index: int, checkpoint: Checkpoint) -> None:
        """Pass on an authentic checkpoint that an agent has kept. A server whose log lacks it halts."""
        if checkpoint > (shard := self._shards[shard_index]).witnessed_checkpoint:
            shard.witnessed_checkpoint = checkpoint
            shard.report_to_servers()

    def set_awaiting_agents(self, is_awaiting_agents: bool) -> None:
        for shard in self._shards:
            if is_awaiting_agents != shard.is_awaiting_agents:
                shard.is_awaiting_agents = is_awaiting_agents
                shard.report_to_servers()

    def _report_commit(self, shard_index: int, checkpoint: Checkpoint) -> None:
        self.on_commit(shard_index, checkpoint)

    def _report_outage(self) -> None:
        self.on_outage()

    def _get_shard(self, key: RequestKey) -> _ShardClient:
        shards = self._shards
        return shards[0] if len(shards) == 1 else shards[key.get_shard_index(len(shards))]
