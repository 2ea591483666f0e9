"""A server's link to one router worker, with that worker's open attempts."""

import time
from collections.abc import Callable

import msgspec

from spotmesh.ledger.claims import ClaimHolder, ClaimTable
from spotmesh.ledger.timing import LINK_TIMEOUT_TICKS, TICK_S
from spotmesh.protocol.ledger import PROTOCOL_VERSION, Checkpoint, Request, Verdict, Verdicts
from spotmesh.runtime.link import Link

_WIRE_CODES = bytes.maketrans(bytes([Verdict.DISPUTED, Verdict.MOVED]), bytes([Verdict.UNAVAILABLE] * 2))
_CODES_WITHOUT_UNCONFIRMED = _WIRE_CODES.replace(bytes([Verdict.UNCONFIRMED]), bytes([Verdict.IN_PROGRESS]))


class Session(Link[Request]):
    """Attempts are dictionaries from token to encoded key."""

    decoder = msgspec.msgpack.Decoder(Request)
    protocol_version = PROTOCOL_VERSION
    heartbeat_interval_s = TICK_S
    max_silent_intervals = LINK_TIMEOUT_TICKS

    def __init__(self, claims: ClaimTable, on_change: Callable[["Session"], None]) -> None:
        super().__init__()
        self.checkpoints: list[Checkpoint] = []
        """The worker's first and latest. It may adopt this server's head before the first is verified."""
        self.witnessed_checkpoint = Checkpoint()
        self.is_awaiting_agents = False
        self.is_verified = False
        """The log is known to contain list_checkpoints()."""
        self.stall: tuple[Checkpoint, int] | None = None
        """The last Request.checkpoint and Request.stalled_ms, unless that is 0."""
        self.request_count = 0
        self.is_selected = False
        self.is_cold = True
        self.router_name = ""
        self.configured_shard_count = 0
        self.clock_offset_s: float | None = None
        """The worker's wall clock less this process's monotonic clock. A delayed message lowers it."""
        self.unanswered_claims: dict[int, bytes] = {}
        self.unanswered_commits: dict[int, bytes] = {}
        self.withheld_tokens: frozenset[int] = frozenset()
        """The commits whose last verdict was PENDING. They need no append."""
        self.sends_confirmations = False
        self.confirmations: list[int] = []
        """Those that the log may lack, oldest first."""
        self._confirmation_count = self._acknowledged_count = 0
        self._verdicts: list[tuple[bool, list[int], bytes]] = []
        self.holder = ClaimHolder(claims)
        self._on_change = on_change

    def handle_open(self) -> None:
        self._on_change(self)

    def handle_message(self, message: Request) -> None:
        if message.checkpoint.position:
            self.checkpoints[1:] = [message.checkpoint]
        if message.witnessed_checkpoint is not None:
            self.witnessed_checkpoint = message.witnessed_checkpoint
        elif self.checkpoints and not message.is_cold:
            self.witnessed_checkpoint = message.checkpoint
        self.is_awaiting_agents = message.is_awaiting_agents
        self.is_verified = False
        self.stall = (message.checkpoint, message.stalled_ms) if message.stalled_ms else None
        self.request_count += 1
        self.is_selected = message.is_selected
        self.router_name, self.is_cold = message.router_name, message.is_cold
        self.configured_shard_count = message.configured_shard_count
        self.sends_confirmations = message.sends_confirmations
        self.clock_offset_s = message.wall_time_ms / 1000 - time.monotonic()
        if message.is_selected:
            self.end_attempts(message.releases)
            self.unanswered_claims.update(message.claims)
            self.unanswered_commits.update(message.commits)
            if message.confirmations:
                self.confirmations += message.confirmations
                self._confirmation_count = message.confirmation_count
        else:
            self._end_all_attempts()
        self._on_change(self)

    def handle_close(self) -> None:
        self._end_all_attempts()
        self._on_change(self)

    @property
    def has_unreported_checkpoint(self) -> bool:
        """An agent has given the worker a later checkpoint than any server has."""
        return bool(self.checkpoints) and self.witnessed_checkpoint > self.checkpoints[-1]

    def list_checkpoints(self) -> list[Checkpoint]:
        """Return the heads that the log must contain before this worker gets a verdict."""
        return [*self.checkpoints, self.witnessed_checkpoint]

    def queue_verdicts(self, is_commit: bool, tokens: list[int], codes: bytes) -> None:
        codes = codes.translate(_WIRE_CODES if self.sends_confirmations else _CODES_WITHOUT_UNCONFIRMED)
        self._verdicts.append((is_commit, tokens, codes))

    def send_verdicts(self, checkpoint: Checkpoint) -> None:
        """Send the queued verdicts, which also acknowledge the stored confirmations."""
        stored_count = max(0, self._confirmation_count - len(self.confirmations))
        if not self._verdicts:
            is_busy = self.confirmations or self.unanswered_commits or self.unanswered_claims
            if is_busy or stored_count <= self._acknowledged_count:
                return
            self._verdicts.append((True, [], b""))
        self._acknowledged_count, verdicts, self._verdicts = stored_count, self._verdicts, []
        self.send_together([Verdicts(checkpoint, *item, stored_count) for item in verdicts])

    def end_attempts(self, tokens: list[int]) -> None:
        for token in tokens:
            self.unanswered_claims.pop(token, None)
            self.unanswered_commits.pop(token, None)
        self.holder.release_claims(tokens)

    def _end_all_attempts(self) -> None:
        self.unanswered_claims.clear()
        self.unanswered_commits.clear()
        self.confirmations.clear()
        self._confirmation_count = 0
        self.holder.release_all_claims()
