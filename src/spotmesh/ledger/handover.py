"""Moves the writer's role from a server that is short of CPU time to a standby that is not.

1. The slow writer stores a request, and each standby that could append answers with an offer.
2. The writer names the best offer's server as its successor, and suspends its own appends, which would make
   the successor's compare fail.
3. The successor appends, as in any takeover. Workers of every release follow the latest head.

These messages only decide when a server tries to append. So a lost, late or repeated one may cost time, but
the log's compare-and-set alone decides which append succeeds.
"""

import asyncio
import contextlib
import logging
import math
import secrets
import time
from collections.abc import Callable, Collection

import msgspec

from spotmesh.ledger.format import HANDOVER_KEY, OFFER_KEY_PREFIX
from spotmesh.ledger.log import RequestLog
from spotmesh.ledger.loop_delay import LoopDelay
from spotmesh.ledger.session import Session
from spotmesh.ledger.store_health import StoreHealth
from spotmesh.ledger.timing import APPEND_INTERVAL_S
from spotmesh.store.base import Put, Store, StoreUnavailableError, get_prefix_end, read_value

MAX_WRITER_DELAY_S = APPEND_INTERVAL_S / 2
"""An append takes four loop iterations, so a longer delay at least halves the rate of appends."""
MIN_DELAY_RATIO = 3
"""Of the writer's delay to the successor's. Servers that are about equally slow do not exchange the role."""
POLL_INTERVAL_S = 0.2
OFFER_TIMEOUT_S = 1.0
TAKEOVER_TIMEOUT_S = 1.0
TAKEOVER_STORE_CALL_COUNT = 4
"""The successor reads the request, loses one compare, reads the log, and appends."""

logger = logging.getLogger(__name__)


class HandoverRequest(msgspec.Struct, array_like=True, frozen=True):
    nonce: int
    writer_id: int
    delay_s: float
    successor_name: str | None = None
    """None while the writer collects offers."""


class Offer(msgspec.Struct, array_like=True, frozen=True):
    request_nonce: int
    delay_s: float
    """Of the event loop, if this server were the writer."""
    store_latency_s: float
    worker_count: int


def select_successor(writer: Offer, offers: dict[str, Offer]) -> str | None:
    """Return the name of the best offer, if it is far better than the writer's own values.

    A standby that is further from the store, or that fewer workers reach, would be slower for other reasons.
    The writer's store_latency_s includes its loop's delay.
    """
    delays_s = {
        name: offer.delay_s
        for name, offer in offers.items()
        if offer.request_nonce == writer.request_nonce
        and offer.delay_s * MIN_DELAY_RATIO <= writer.delay_s
        and offer.store_latency_s <= writer.store_latency_s
        and offer.worker_count >= writer.worker_count
    }
    return min(delays_s, key=delays_s.__getitem__, default=None)


class Handover:
    def __init__(
        self, store: Store, name: str, log: RequestLog, health: StoreHealth, sessions: Collection[Session]
    ) -> None:
        self.loop_delay = LoopDelay()
        self._store = store
        self._name = name
        self._log = log
        self._health = health
        self._sessions = sessions
        self._offered_nonce: int | None = None
        self._predecessor_id: int | None = None
        self._takeover_deadline = self._suspension_deadline = -math.inf

    @property
    def is_suspended(self) -> bool:
        """This writer waits for its successor's append."""
        return time.monotonic() < self._suspension_deadline

    @property
    def is_successor(self) -> bool:
        """The writer has named this standby, and waits for its append."""
        return self._log.head.writer_id == self._predecessor_id and time.monotonic() < self._takeover_deadline

    async def run(self, can_take_over: Callable[[], bool], on_succession: Callable[[], None]) -> None:
        while True:
            await asyncio.sleep(POLL_INTERVAL_S)
            with contextlib.suppress(StoreUnavailableError, msgspec.DecodeError):
                if self._is_slow_writer() and not self.is_suspended:
                    await self._request_successor()
                elif can_take_over():
                    await self._answer_request(on_succession)

    def _is_slow_writer(self) -> bool:
        return self._log.is_writer and self.loop_delay.writer_s > MAX_WRITER_DELAY_S

    def _build_offer(self, request_nonce: int, delay_s: float) -> Offer:
        return Offer(request_nonce, delay_s, self._health.latency_s, len(self._sessions))

    async def _request_successor(self) -> None:
        request = HandoverRequest(secrets.randbits(63), self._log.head.writer_id, self.loop_delay.writer_s)
        await self._store.commit([], [Put(HANDOVER_KEY, msgspec.msgpack.encode(request))])
        await asyncio.sleep(OFFER_TIMEOUT_S)
        offers = await self._read_offers()
        writer = self._build_offer(request.nonce, self.loop_delay.writer_s)
        if not self._is_slow_writer() or (name := select_successor(writer, offers)) is None:
            return
        logger.warning(
            "handing over to %s: this server is short of CPU time, with an event loop delay of %.0f ms",
            name,
            writer.delay_s * 1000,
        )
        request = HandoverRequest(request.nonce, request.writer_id, writer.delay_s, name)
        await self._store.commit([], [Put(HANDOVER_KEY, msgspec.msgpack.encode(request))])
        self._suspension_deadline = _compute_deadline(offers[name].store_latency_s)

    async def _read_offers(self) -> dict[str, Offer]:
        result = await self._store.read_range(OFFER_KEY_PREFIX, get_prefix_end(OFFER_KEY_PREFIX))
        offers = {}
        for entry in result.entries:
            with contextlib.suppress(msgspec.DecodeError):
                name = entry.key.removeprefix(OFFER_KEY_PREFIX)
                offers[name] = msgspec.msgpack.decode(entry.value, type=Offer)
        return offers

    async def _answer_request(self, on_succession: Callable[[], None]) -> None:
        if (value := await read_value(self._store, HANDOVER_KEY)) is None:
            return
        request = msgspec.msgpack.decode(value, type=HandoverRequest)
        if request.writer_id != self._log.head.writer_id:
            return
        if request.successor_name is None and request.nonce != self._offered_nonce:
            self._offered_nonce = request.nonce
            offer = self._build_offer(request.nonce, self.loop_delay.expected_writer_s)
            await self._store.commit([], [Put(OFFER_KEY_PREFIX + self._name, msgspec.msgpack.encode(offer))])
        elif request.successor_name == self._name and request.nonce == self._offered_nonce:
            self._offered_nonce, self._predecessor_id = None, request.writer_id
            self._takeover_deadline = _compute_deadline(self._health.latency_s)
            # If the takeover fails, or the workers soon return, the writer must not name this server again.
            self.loop_delay.assume_writer_delay(request.delay_s)
            on_succession()


def _compute_deadline(store_latency_s: float) -> float:
    return time.monotonic() + TAKEOVER_TIMEOUT_S + TAKEOVER_STORE_CALL_COUNT * store_latency_s
