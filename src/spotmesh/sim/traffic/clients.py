"""The clients of one generator: attempts, retries, failover, duplicates and timeouts."""

import asyncio
import math
import random
from collections.abc import Iterator
from dataclasses import dataclass, field
from functools import partial
from ipaddress import IPv4Address
from time import monotonic

from spotmesh.sim.records import RouterEndpoint, RunMetadata
from spotmesh.sim.records.engine_log import compute_request_key
from spotmesh.sim.records.history import WRONG_FLAGS, AttemptRecord, Flag, HistoryWriter, Outcome
from spotmesh.sim.scenario import Scenario
from spotmesh.sim.traffic.arrivals import Arrival
from spotmesh.sim.traffic.deadlines import check_deadlines
from spotmesh.sim.traffic.deferred import DeferredQueue
from spotmesh.sim.traffic.exchange import Exchange
from spotmesh.sim.traffic.judge import ExpectedAnswer, judge_response
from spotmesh.sim.traffic.pacer import Pacer
from spotmesh.sim.traffic.pool import ConnectionPool
from spotmesh.sim.traffic.requests import RequestEncoder, create_request_id
from spotmesh.sim.traffic.retries import compute_retry_delay, parse_retry_after
from spotmesh.sim.traffic.routing import RouterSelector

READ_TIMEOUT_S = 10.0
FIRST_SOURCE_ADDRESS = IPv4Address("127.255.0.1")
_ROUTER_FAILURES = (Outcome.BROKEN, Outcome.TIMEOUT, Outcome.CONNECT_FAILED)


@dataclass(slots=True)
class _Request:
    arrival: Arrival
    request_id: str
    answer: ExpectedAnswer
    open_count: int
    """The chain of retries and the duplicate, while they have not ended."""
    retry_count: int = 0
    marked_count: int = 0
    has_good_response: bool = False
    failed_routers: list[int] = field(default_factory=list)


@dataclass(slots=True)
class _Attempt:
    request: _Request
    router_index: int
    is_duplicate: bool
    send_time: float
    round_trip_s: float


def _select_source_address(metadata: RunMetadata, router: RouterEndpoint, generator_index: int) -> str:
    """One address has too few ephemeral ports for all the clients that a stalled router keeps waiting."""
    if metadata.has_client_addresses and router.host == metadata.host:
        return str(FIRST_SOURCE_ADDRESS + generator_index)
    return ""


class Clients:
    """zero_time is time 0 on the monotonic clock."""

    def __init__(
        self,
        scenario: Scenario,
        metadata: RunMetadata,
        routers: RouterSelector,
        arrivals: Iterator[Arrival],
        history: HistoryWriter,
        zero_time: float,
        generator_index: int,
    ) -> None:
        self._scenario = scenario
        self._metadata = metadata
        self._history = history
        self._zero_time = zero_time
        self._loop = asyncio.get_running_loop()
        self._encoder = RequestEncoder(scenario, metadata)
        self._pools = [
            ConnectionPool(
                router.url,
                metadata.ca_file,
                reuses_connections=metadata.reuses_connections,
                source_address=_select_source_address(metadata, router, generator_index),
            )
            for router in metadata.routers
        ]
        self._routers = routers
        self._exchanges: set[Exchange] = set()
        self._unverified_answers = DeferredQueue()
        self._is_closed = False
        self.request_count = 0
        self.open_request_count = 0
        self.good_count = 0
        self.bad_count = 0
        self.pacer = Pacer(arrivals, zero_time, self._start_request)

    @property
    def open_stream_count(self) -> int:
        return len(self._exchanges)

    @property
    def local_error_count(self) -> int:
        return sum(pool.local_error_count for pool in self._pools)

    def expire_timeouts(self) -> None:
        """Call several times a second: one scan is far cheaper than a timer reset on each read."""
        oldest_time = monotonic() - READ_TIMEOUT_S
        for exchange in [exchange for exchange in self._exchanges if exchange.last_read_time < oldest_time]:
            exchange.end(Outcome.TIMEOUT)
        for pool in self._pools:
            pool.close_idle()

    def close(self) -> None:
        """Record the open attempts as hang-ups, and start no more."""
        self._is_closed = True
        for exchange in list(self._exchanges):
            exchange.end(Outcome.HANG_UP)
        self._unverified_answers.run_all()
        for pool in self._pools:
            pool.close_idle(0)

    def _start_request(self, arrival: Arrival) -> None:
        has_duplicate = arrival.duplicate_delay_s >= 0
        request = _Request(
            arrival,
            create_request_id(self._metadata.start_time + arrival.due_s, arrival.seed),
            self._encoder.create_expected_answer(arrival),
            open_count=1 + has_duplicate,
        )
        self.request_count += 1
        self.open_request_count += 1
        due_time = self._zero_time + arrival.due_s
        self._start_attempt(request, arrival.router_index, False)
        if has_duplicate:
            router_index = random.Random(arrival.seed).randrange(len(self._pools))
            self._schedule_attempt(request, router_index, due_time + arrival.duplicate_delay_s, True)

    def _schedule_attempt(
        self, request: _Request, router_index: int, time: float, is_duplicate: bool
    ) -> None:
        self._loop.call_later(
            max(0.0, time - monotonic()), self._start_attempt, request, router_index, is_duplicate
        )

    def _start_attempt(self, request: _Request, router_index: int, is_duplicate: bool) -> None:
        if self._is_closed:
            return
        if not is_duplicate:
            router_index = self._routers.choose_router(request.arrival, router_index, request.failed_routers)
        arrival, pool, now = request.arrival, self._pools[router_index], monotonic()
        round_trip_s = self._routers.get_round_trip_s(arrival.geography, router_index)
        attempt = _Attempt(request, router_index, is_duplicate, now, round_trip_s)
        # A router may withhold a tool call, so a position inside one is reached by time.
        visible_count = max(1, request.answer.visible_token_count)
        withheld_count = max(0, arrival.hang_up_tokens + arrival.pause_tokens - visible_count)
        exchange = Exchange(
            self._encoder.encode_request(pool.authority, request.request_id, arrival, request.answer.prompt),
            partial(self._end_attempt, attempt),
            self.pacer,
            hang_up_tokens=min(arrival.hang_up_tokens, visible_count),
            pause_tokens=min(arrival.pause_tokens, visible_count),
            trigger_delay_s=withheld_count / self._scenario.replica.tokens_per_s,
        )
        if not self._metadata.is_streaming:
            exchange.last_read_time += arrival.output_tokens / self._scenario.replica.tokens_per_s
        self._exchanges.add(exchange)
        if round_trip_s and self._metadata.has_emulated_delays:
            # Delaying the request by both directions gives the same times on the client's clock.
            self._loop.call_later(round_trip_s, pool.send, exchange)
        else:
            pool.send(exchange)

    def _end_attempt(self, attempt: _Attempt, exchange: Exchange) -> None:
        self._exchanges.remove(exchange)
        self._pools[attempt.router_index].release(exchange)
        if exchange.status == 200 and exchange.ending == Outcome.CLEAN_END:
            self._unverified_answers.add_callback(partial(self._record_attempt, attempt, exchange))
        else:
            # Deferring a failure would delay its retry.
            self._record_attempt(attempt, exchange)

    def _record_attempt(self, attempt: _Attempt, exchange: Exchange) -> None:
        record = self._create_record(attempt, exchange)
        self._history.write(record)
        request = attempt.request
        if record.flag_bits & Flag.MARKED_COMPLETE:
            request.marked_count += 1
        if record.outcome == Outcome.COMPLETE and not record.flag_bits & WRONG_FLAGS:
            deadlines = check_deadlines(record, self._scenario, is_streaming=self._metadata.is_streaming)
            request.has_good_response = all(deadlines)
        is_final = attempt.is_duplicate or record.outcome in (Outcome.COMPLETE, Outcome.HANG_UP)
        if is_final or not self._retry(attempt, exchange, record.outcome):
            self._close_request(request)

    def _create_record(self, attempt: _Attempt, exchange: Exchange) -> AttemptRecord:
        assert exchange.ending is not None
        request, arrival = attempt.request, attempt.request.arrival
        outcome, flags, received_tokens, cached_tokens = judge_response(
            exchange.status, bytes(exchange.body), exchange.ending, request.answer
        )
        if attempt.is_duplicate:
            flags |= Flag.DUPLICATE
        if arrival.is_flex:
            flags |= Flag.FLEX
        if arrival.pause_tokens:
            flags |= Flag.SLOW_READER
        if exchange.status != 200 and parse_retry_after(exchange.headers) is not None:
            flags |= Flag.HAS_RETRY_AFTER
        first_content_time = exchange.first_token_time if received_tokens else math.nan
        if received_tokens and math.isnan(first_content_time):
            first_content_time = exchange.end_time
        due_time = self._zero_time + arrival.due_s
        # An emulated delay is paid once per attempt. A real one is also paid for each handshake.
        round_trip_count = 1 if self._metadata.has_emulated_delays else 1 + exchange.handshake_count
        return AttemptRecord(
            request_key=compute_request_key(request.request_id),
            due_s=arrival.due_s,
            send_s=attempt.send_time - due_time,
            first_content_s=first_content_time - due_time,
            end_s=exchange.end_time - due_time,
            max_gap_s=exchange.max_gap_s,
            round_trip_s=attempt.round_trip_s * round_trip_count,
            prompt_tokens=arrival.prompt_tokens,
            output_tokens=arrival.output_tokens,
            hang_up_tokens=arrival.hang_up_tokens,
            received_tokens=received_tokens,
            tenant=arrival.tenant,
            router_index=attempt.router_index,
            status=exchange.status,
            outcome=outcome,
            flag_bits=flags,
            kind=arrival.kind,
            cached_tokens=cached_tokens,
        )

    def _retry(self, attempt: _Attempt, exchange: Exchange, outcome: int) -> bool:
        """Schedule the request's next attempt, if its client makes one."""
        request = attempt.request
        if outcome in _ROUTER_FAILURES and attempt.router_index not in request.failed_routers:
            request.failed_routers.append(attempt.router_index)
        delay_s: float | None = 0.0
        # A connection that was never made sent nothing, so trying the next router is not a retry.
        if outcome != Outcome.CONNECT_FAILED or len(request.failed_routers) == len(self._pools):
            if not request.arrival.retries_blindly:
                delay_s = compute_retry_delay(exchange.status, exchange.headers, request.retry_count)
            request.retry_count += 1
        max_retries = 0 if request.arrival.is_flex else self._scenario.traffic.max_retries
        if delay_s is None or request.retry_count > max_retries:
            return False
        self._schedule_attempt(request, attempt.router_index, exchange.end_time + delay_s, False)
        return True

    def _close_request(self, request: _Request) -> None:
        request.open_count -= 1
        if request.open_count:
            return
        self.open_request_count -= 1
        if request.arrival.hang_up_tokens or request.arrival.is_flex:
            return
        if request.has_good_response and request.marked_count == 1:
            self.good_count += 1
        else:
            self.bad_count += 1
