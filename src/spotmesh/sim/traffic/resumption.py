"""Drives the shipped transport's logic for one resuming client. No I/O.

A read only appends its bytes, as for any client. They reach the transport's parser when the exchange ends.
"""

import random
import zlib
from collections.abc import Sequence, Set

from spotmesh.client.call import Exchange as ExchangePlan
from spotmesh.client.call import ResumableCall
from spotmesh.client.response import Reply
from spotmesh.client.routers import RouterPool
from spotmesh.protocol.envelope import BLOCK_END, END_COMMENT, RECEIPT_PREFIX
from spotmesh.sim.records.history import ExchangeRecord, Outcome
from spotmesh.sim.traffic.attempts import Attempt, Request
from spotmesh.sim.traffic.exchange import RESUME_HEADER_NAME, Exchange, count_tokens
from spotmesh.sim.traffic.routing import RouterSelector

_MARKER_PARTS = (b'"finish_reason":"', b'"usage":{', b"data: [DONE]")
_BACKOFF_RANDOM = random.Random(0)


class _ScenarioRouters(RouterPool):
    """Lists every router, in the order of the scenario's balancing. A router's URL is its index."""

    def __init__(self, selector: RouterSelector, request: Request, router_index: int) -> None:
        super().__init__(())
        self._selector = selector
        self._request = request
        self._router_index = router_index
        self._is_first_exchange = True

    def __len__(self) -> int:
        return self._selector.router_count

    def choose_router(
        self, now: float, tried_urls: Sequence[str], excluded_urls: Set[str] = frozenset()
    ) -> str:
        if self._is_first_exchange:
            self._is_first_exchange = False
            return str(self._router_index)
        # Each round tries every router once.
        round_indexes = {int(url) for url in tried_urls[len(tried_urls) // len(self) * len(self) :]}
        excluded_indexes = round_indexes.union(self._request.failed_routers)
        if len(excluded_indexes) == len(self):
            excluded_indexes = round_indexes
        excluded_indexes.update(map(int, excluded_urls))
        if len(excluded_indexes) == len(self):
            excluded_indexes = set(map(int, excluded_urls))
        return str(self._selector.choose_router(self._request.arrival, self._router_index, excluded_indexes))

    def has_alternative(self, url: str, now: float) -> bool:
        return len({int(url), *self._request.failed_routers}) < len(self)

    def record_failure(self, url: str, now: float) -> None:
        self._request.record_router_failure(int(url))


class ResumingClient:
    """Makes one call. An exchange without a cursor begins an attempt, and one with a cursor continues it."""

    def __init__(
        self, selector: RouterSelector, request: Request, body: bytes, router_index: int, is_duplicate: bool
    ) -> None:
        self.request = request
        self.body = body
        self.is_duplicate = is_duplicate
        self.attempt: Attempt | None = None
        self._chain: list[tuple[Exchange, ExchangeRecord]] = []
        """The ended exchanges of the attempt."""
        routers = _ScenarioRouters(selector, request, router_index)
        self._call = ResumableCall(body, routers, _BACKOFF_RANDOM)
        self._events = bytearray()

    @property
    def router_index(self) -> int:
        return int(self._call.router_url)

    @property
    def has_cursor(self) -> bool:
        return bool(self._call.response.cursor)

    @property
    def last_exchange(self) -> Exchange | None:
        return self._chain[-1][0] if self._chain else None

    def list_reconnects(self) -> list[ExchangeRecord]:
        """Return the attempt's exchanges, or none if it had only the first and one for a receipt."""
        return [record for _, record in self._chain] if self._has_reconnected() else []

    def _has_reconnected(self) -> bool:
        return len(self._chain) > 1 + bool(self._call.response.receipt)

    def format_cancel_header(self) -> str:
        return self._call.response.format_cancel_header()

    def plan_exchange(self, now: float) -> ExchangePlan:
        if not (self.attempt and self.has_cursor):
            self.attempt, self._chain = None, []
        elif not self._call.response.receipt:
            self.attempt.resume_token_counts += (count_tokens(self._events),)
        return self._call.begin_exchange(now)

    def end_exchange(self, exchange: Exchange, send_time: float) -> bool:
        """Return whether the transport makes another exchange."""
        assert self.attempt is not None and exchange.ending is not None
        response, is_resumable = self._call.response, is_resumable_response(exchange)
        if is_resumable and exchange.body:
            self._events += self._call.feed_data(bytes(exchange.body), exchange.last_read_time)
        elif exchange.status not in (0, 200):
            headers = {name.decode(): value.decode("latin-1") for name, value in exchange.headers.items()}
            response.set_reply(Reply(exchange.status, headers, bytes(exchange.body)))
        has_marker_bytes = response.is_complete or (
            response.reply is None and any(part in exchange.body for part in _MARKER_PARTS)
        )
        self.attempt.has_marker_bytes |= has_marker_bytes
        record = ExchangeRecord(
            attempt_index=0,
            send_s=send_time - self.request.due_time,
            end_s=exchange.end_time - self.request.due_time,
            cursor_key=zlib.crc32(response.cursor.encode()),
            router_index=self.router_index,
            status=response.reply.status if response.reply else exchange.status,
            has_marker_bytes=has_marker_bytes,
        )
        self._chain.append((exchange, record))
        is_plain_answer = exchange.status == 200 and not is_resumable and len(self._chain) == 1
        if is_plain_answer or exchange.ending == Outcome.HANG_UP:
            return False
        return self._call.end_exchange(exchange.end_time)

    def join_response(self) -> Exchange:
        """Return the last exchange, changed into what the transport's caller saw of the whole attempt."""
        (first, _), (last, _), response = self._chain[0], self._chain[-1], self._call.response
        last.handshake_count = first.handshake_count
        if response.reply and not response.has_output:
            last.status, last.body, last.ending = (
                response.reply.status,
                bytearray(response.reply.body),
                Outcome.CLEAN_END,
            )
            last.headers = {name.encode(): value.encode() for name, value in response.reply.headers.items()}
        elif is_resumable_response(first):
            last.status, last.body = 200, self._events
            if response.is_complete or response.has_error_event:
                last.ending = Outcome.CLEAN_END
            elif (response.reply or len(self._chain) > 1) and last.ending != Outcome.HANG_UP:
                last.ending = Outcome.RECONNECT_FAILED
        return last


def is_resumable_response(exchange: Exchange) -> bool:
    return exchange.status == 200 and RESUME_HEADER_NAME in exchange.headers


def has_end_comment(exchange: Exchange) -> bool:
    """Tell without parsing whether no further exchange can follow."""
    return exchange.body.endswith(END_COMMENT + BLOCK_END)


def has_receipt(exchange: Exchange) -> bool:
    """Tell without parsing whether only exchanges for the commit follow. A receipt is one line."""
    body = exchange.body
    start = body.rfind(b"\n", 0, -len(BLOCK_END)) + 1
    return body.endswith(BLOCK_END) and body.startswith(RECEIPT_PREFIX, start)
