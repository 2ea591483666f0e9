"""Lets a standby serve the workers that cannot reach the writer.

The store is the one thing that both are known to reach. So the standby keeps all its open commits under its
own key there, the writer appends them, and the standby reads the verdicts from the log. A lost, repeated or
late message is as harmless as a worker's own repeated commit. Each message also holds a *probe*, which is the
revocation of an attempt that never existed. When that appears in the log, a writer serves this standby.
"""

import asyncio
import contextlib
import logging
import math
import secrets
import time
from collections.abc import Awaitable, Callable

import msgspec
import numpy as np

from spotmesh.ledger.attempts import OpenAttempts
from spotmesh.ledger.claims import ClaimTable
from spotmesh.ledger.format import (
    CLAIM_REPLY_KEY_PREFIX,
    COLUMNS,
    FORWARDED_KEY_PREFIX,
    MAX_BATCH_RECORDS,
    Records,
    build_records,
)
from spotmesh.ledger.forwarded_claims import ClaimChanges, ClaimReply, ClaimSender, StandbyClaims
from spotmesh.ledger.log import RequestLog
from spotmesh.protocol.ledger import DIGEST_BYTES, Token, make_revocation
from spotmesh.store.base import Compare, Delete, Put, Store, StoreUnavailableError, get_prefix_end

INTERVAL_S = 0.1
PROBE_INTERVAL_S = 0.5
PROBE_TIMEOUT_S = 2.0
PROBE_STORE_CALL_COUNT = 4
"""A probe takes the writer's read and append, and up to two reads of the standby."""
MAX_MESSAGE_AGE_MS = 10_000
"""In log time. By then the commits in a message have timed out."""
MAX_FORWARDED_RECORDS = MAX_BATCH_RECORDS // 2

_WORD = np.dtype("<u8")
logger = logging.getLogger(__name__)


class _Message(msgspec.Struct, array_like=True):
    log_time_ms: int
    records: bytes
    confirmations: list[Token]
    claim_changes: ClaimChanges


_decode_message = msgspec.msgpack.Decoder(_Message).decode
_decode_reply = msgspec.msgpack.Decoder(ClaimReply).decode


async def _repeat_step(step: Callable[[], Awaitable[None]], interval_s: float) -> None:
    """The interval includes the step, whose store call may be longer. Requests wait for several in turn."""
    while True:
        start_time = time.monotonic()
        with contextlib.suppress(StoreUnavailableError):
            await step()
        await asyncio.sleep(start_time + interval_s - time.monotonic())


def _get_reply_key(message_key: str) -> str:
    return CLAIM_REPLY_KEY_PREFIX + message_key.removeprefix(FORWARDED_KEY_PREFIX)


class Forwarder:
    """The standby's side."""

    def __init__(self, store: Store, name: str, log: RequestLog, attempts: OpenAttempts) -> None:
        self.is_served = False
        """The last probe appeared in the log in time."""
        self.is_overdue = False
        """The store has accepted a probe, and no writer has appended it in time."""
        self.is_yielding = False
        """Another writer is known to be alive, so even a majority of workers is served by forwarding."""
        self._store = store
        self._key = FORWARDED_KEY_PREFIX + name
        self._reply_key = CLAIM_REPLY_KEY_PREFIX + name
        self.claims = ClaimSender(attempts.claims)
        self._log = log
        self._attempts = attempts
        self._probe: Records | None = None
        self._probe_time: float | None = None
        """When the store accepted the probe."""
        self._served_time = -math.inf

    def update(self, store_latency_s: float, was_stalled: bool) -> None:
        """Call after each successful store call of the log."""
        now, timeout_s = time.monotonic(), PROBE_TIMEOUT_S + PROBE_STORE_CALL_COUNT * store_latency_s
        if self._probe is not None and self._log.index.find_tokens(self._probe).any():
            self._served_time, self._probe, self._probe_time = now, None, None
        if was_stalled:  # The writer has probably waited for the store too.
            self._probe_time = None
        is_idle = self._log.is_writer or not any(self._attempts.list_votes())
        if is_idle or self._log.is_watermark_provisional:
            self._probe_time, self.is_yielding = None, False
        self.is_overdue = self._probe_time is not None and now - self._probe_time > timeout_s
        self.is_served = (
            not self._log.is_writer and now - self._served_time < PROBE_INTERVAL_S + 2 * timeout_s
        )

    async def run(self, is_needed: Callable[[], bool], on_reply: Callable[[], None]) -> None:
        async def send_if_needed() -> None:
            if self._probe is None and time.monotonic() - self._served_time > PROBE_INTERVAL_S:
                key, token = make_revocation(secrets.token_bytes(DIGEST_BYTES), 1 + secrets.randbits(61))
                self._probe = build_records([key], [token])
            if is_needed() and (
                self._probe is not None or self._attempts.has_writes() or self.claims.has_changes
            ):
                await self._send_message()

        async def follow_if_needed() -> None:
            if is_needed() and self.claims.is_awaiting_reply:
                await self._follow_replies(on_reply)

        await asyncio.gather(
            _repeat_step(send_if_needed, INTERVAL_S), _repeat_step(follow_if_needed, INTERVAL_S)
        )

    async def _follow_replies(self, on_reply: Callable[[], None]) -> None:
        """A watch delivers a reply after half a round trip, and reads in a loop after one and a half."""

        def apply_value(value: bytes | None) -> None:
            with contextlib.suppress(msgspec.DecodeError):
                self.claims.apply_reply(_decode_reply(value or b""))
                on_reply()

        key_range = (self._reply_key, self._reply_key + "\0")
        result = await self._store.read_range(*key_range)
        for entry in result.entries:
            apply_value(entry.value)
        async for changes in self._store.watch_range(*key_range, result.revision):
            apply_value(changes[-1].value)

    async def _send_message(self) -> None:
        probe, records = self._probe, self._attempts.select_commits(MAX_FORWARDED_RECORDS - 1).records
        confirmations = [token for tokens in self._attempts.list_confirmations() for token in tokens]
        message = _Message(
            self._log.get_log_time_ms(),
            (records if probe is None else np.concatenate([probe, records])).astype(_WORD).tobytes(),
            confirmations[:MAX_BATCH_RECORDS],
            self.claims.build_changes(),
        )
        try:
            await self._store.commit([], [Put(self._key, msgspec.msgpack.encode(message))])
        except StoreUnavailableError:
            # No writer is to blame. An append shows whether the store is full.
            self._probe_time, self.is_yielding = None, False
        else:
            if probe is not None and probe is self._probe and self._probe_time is None:
                self._probe_time = time.monotonic()


class ForwardedCommits:
    """The writer's side."""

    def __init__(self, store: Store, log: RequestLog, claims: ClaimTable) -> None:
        self._store = store
        self._log = log
        self._claims = claims
        self._standbys: dict[str, StandbyClaims] = {}
        self._unsent_replies: dict[str, ClaimReply] = {}
        """Both are by the key of the standby's messages."""
        self._has_replies = asyncio.Event()
        self._values: dict[str, bytes] = {}
        self._messages: dict[str, _Message] = {}

    @property
    def has_messages(self) -> bool:
        return bool(self._messages)

    def take_messages(self) -> tuple[Records, list[list[int]]]:
        """Return the records and confirmations. Standbys repeat whatever is then not appended."""
        messages, self._messages = list(self._messages.values()), {}
        messages = [message for message in messages if self._is_current(message)]
        share = MAX_FORWARDED_RECORDS // max(1, len(messages))
        parts = [np.frombuffer(item.records, _WORD).reshape(-1, len(COLUMNS))[:share] for item in messages]
        return np.concatenate([build_records([], []), *parts]), [item.confirmations for item in messages]

    async def run(self, is_needed: Callable[[], bool], on_message: Callable[[], None]) -> None:
        async def read_if_needed() -> None:
            self._drop_standbys(time.monotonic() if is_needed() else math.inf)
            if is_needed():
                await self._read_messages(on_message)

        await asyncio.gather(_repeat_step(read_if_needed, INTERVAL_S), _repeat_step(self._send_replies, 0))

    def _drop_standbys(self, now: float) -> None:
        for key in [key for key, standby in self._standbys.items() if standby.deadline <= now]:
            self._standbys.pop(key).holder.release_all_claims()

    def _judge_claims(self, key: str, changes: ClaimChanges) -> None:
        if (standby := self._standbys.get(key)) is None or standby.sender_id != changes.sender_id:
            if standby:
                standby.holder.release_all_claims()
            standby = self._standbys[key] = StandbyClaims(self._claims, changes.sender_id)
        if reply := standby.apply_changes(changes, time.monotonic()):
            self._unsent_replies[key] = reply
            self._has_replies.set()

    async def _send_replies(self) -> None:
        """A standby repeats the changes whose reply is lost."""
        await self._has_replies.wait()
        self._has_replies.clear()
        replies, self._unsent_replies = self._unsent_replies, {}
        writes = [Put(_get_reply_key(key), msgspec.msgpack.encode(reply)) for key, reply in replies.items()]
        await self._store.commit([], writes)

    async def _read_messages(self, on_message: Callable[[], None]) -> None:
        result = await self._store.read_range(FORWARDED_KEY_PREFIX, get_prefix_end(FORWARDED_KEY_PREFIX))
        previous_values, self._values = self._values, {entry.key: entry.value for entry in result.entries}
        for key, value in self._values.items():
            try:
                message = _decode_message(value)
            except msgspec.DecodeError as error:
                logger.warning("deleting %s from the store: %s", key, error)
                message = None
            if message is None or not self._is_current(message):
                await self._store.commit([Compare(key, value)], [Delete(key), Delete(_get_reply_key(key))])
            elif value != previous_values.get(key):
                self._messages[key] = message
                self._judge_claims(key, message.claim_changes)
                on_message()

    def _is_current(self, message: _Message) -> bool:
        """Compare with the head, because an idle log's time is ahead of what a standby can know."""
        return message.log_time_ms + MAX_MESSAGE_AGE_MS > self._log.head.log_time_ms
