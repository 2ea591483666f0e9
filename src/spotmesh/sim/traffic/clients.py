"""The clients of one generator: attempts, retries, failover, duplicates and timeouts."""

import asyncio
import random
from collections.abc import Callable, Iterator, Sequence
from functools import partial
from ipaddress import IPv4Address
from time import monotonic

from spotmesh.client.call import Exchange as ExchangePlan
from spotmesh.sim.records import RouterEndpoint, RunMetadata
from spotmesh.sim.records.history import (
    WRONG_FLAGS,
    ExchangeRecord,
    Flag,
    HistoryWriter,
    Outcome,
)
from spotmesh.sim.scenario import Scenario
from spotmesh.sim.traffic.arrival_watcher import ArrivalWatcher
from spotmesh.sim.traffic.arrivals import Arrival
from spotmesh.sim.traffic.attempts import Attempt, Request, create_attempt_record
from spotmesh.sim.traffic.deadlines import check_deadlines
from spotmesh.sim.traffic.deferred import DeferredQueue
from spotmesh.sim.traffic.exchange import Exchange
from spotmesh.sim.traffic.pacer import Pacer
from spotmesh.sim.traffic.pool import ConnectionPool
from spotmesh.sim.traffic.record_merging import merge_records
from spotmesh.sim.traffic.requests import RequestEncoder, create_request_id
from spotmesh.sim.traffic.resumption import ResumingClient, has_end_comment, has_receipt
from spotmesh.sim.traffic.retries import compute_retry_delay
from spotmesh.sim.traffic.routing import RouterSelector

MAX_SCAN_INTERVAL_S = 0.1
"""Any longer time between two calls of expire_timeouts() is a stall of the generator."""
TIMEOUT_LOOKAHEAD_S = 0.5
"""Below every timeout, so that no exchange can time out before the next listing without being in this one."""
EXACT_END_S = 0.1
"""For this long before its last token, hang-up or pause is due, each piece of an answer is read at once."""
FIRST_SOURCE_ADDRESS = IPv4Address("127.255.0.1")
_ROUTER_FAILURES = (Outcome.BROKEN, Outcome.TIMEOUT, Outcome.CONNECT_FAILED)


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
        forward_arrival: Callable[[Arrival], bool],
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
        self._origin_indexes = {name: index for index, name in enumerate(scenario.geographies)}
        self._forward_arrival = forward_arrival
        self._watcher = ArrivalWatcher()
        self._exchanges: set[Exchange] = set()
        self._unverified_answers = DeferredQueue()
        speeds = [item.tokens_per_s or 0.0 for item in scenario.machine_types.values()]
        self._max_tokens_per_s = max([scenario.replica.tokens_per_s, *speeds])
        self._is_closed = False
        self._scan_time = self._listing_time = monotonic()
        self._silent_exchanges: list[Exchange] = []
        """Those that may time out within TIMEOUT_LOOKAHEAD_S of _listing_time."""
        self.request_count = 0
        self.open_request_count = 0
        self.good_count = 0
        self.bad_count = 0
        self.pacer = Pacer(arrivals, zero_time, self._route_arrival)

    @property
    def open_stream_count(self) -> int:
        return len(self._exchanges)

    @property
    def is_idle(self) -> bool:
        """A cancellation's exchange outlasts its request."""
        return not (self.open_request_count or self._exchanges)

    @property
    def local_error_count(self) -> int:
        return sum(pool.local_error_count for pool in self._pools)

    def expire_timeouts(self) -> None:
        """Call several times a second: one scan is far cheaper than a timer reset on each read.

        Time in which this process read no socket is no silence of a router. Otherwise a stall would make all
        resuming clients reconnect at once, and that work would prolong the stall.
        """
        self._watcher.read_silent_sockets()
        now = monotonic()
        stalled_s, self._scan_time = now - self._scan_time - MAX_SCAN_INTERVAL_S, now
        if stalled_s > 0:
            for exchange in self._exchanges:
                exchange.last_read_time += max(0.0, min(stalled_s, now - exchange.last_read_time))
        if now >= self._listing_time + TIMEOUT_LOOKAHEAD_S:
            self._listing_time, end_time = now, now + TIMEOUT_LOOKAHEAD_S
            self._silent_exchanges = [
                item for item in self._exchanges if end_time - item.last_read_time > item.timeout_s
            ]
        for exchange in self._silent_exchanges:
            if now - exchange.last_read_time > exchange.timeout_s:
                exchange.end(Outcome.TIMEOUT)

    def close_idle_connections(self) -> None:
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
        self._watcher.close()

    def start_request(self, arrival: Arrival) -> None:
        """The first attempt goes to the arrival's router."""
        has_duplicate = arrival.duplicate_delay_s >= 0
        request = Request(
            arrival,
            create_request_id(self._metadata.start_time + arrival.due_s, arrival.seed),
            self._encoder.create_expected_answer(arrival),
            due_time=self._zero_time + arrival.due_s,
            open_count=1 + has_duplicate,
        )
        self.request_count += 1
        self.open_request_count += 1
        self._start_attempt(request, arrival.router_index, False)
        if has_duplicate:
            router_index = random.Random(arrival.seed).randrange(len(self._pools))
            self._schedule_attempt(request, router_index, request.due_time + arrival.duplicate_delay_s, True)

    def _route_arrival(self, arrival: Arrival) -> None:
        router_index = self._routers.choose_router(arrival, arrival.router_index, ())
        if router_index != arrival.router_index:
            arrival = arrival._replace(router_index=router_index)
        if not self._forward_arrival(arrival):
            self.start_request(arrival)

    def _schedule_attempt(self, request: Request, router_index: int, time: float, is_duplicate: bool) -> None:
        self._loop.call_later(
            max(0.0, time - monotonic()), self._start_attempt, request, router_index, is_duplicate
        )

    def _start_attempt(self, request: Request, router_index: int, is_duplicate: bool) -> None:
        if self._is_closed:
            return
        if not is_duplicate and (request.retry_count or request.failed_routers):
            router_index = self._routers.choose_router(request.arrival, router_index, request.failed_routers)
        body = self._encoder.encode_body(request.arrival, request.answer.prompt)
        if request.arrival.resumes:
            self._plan_exchange(ResumingClient(self._routers, request, body, router_index, is_duplicate))
            return
        attempt = self._create_attempt(request, router_index, is_duplicate)
        exchange = self._create_exchange(request, router_index, body, "", partial(self._end_attempt, attempt))
        if not self._metadata.is_streaming:
            exchange.last_read_time += request.arrival.output_tokens / self._scenario.replica.tokens_per_s
        self._send_exchange(request, router_index, exchange)

    def _create_attempt(self, request: Request, router_index: int, is_duplicate: bool) -> Attempt:
        round_trip_s = self._routers.get_round_trip_s(request.arrival.geography, router_index)
        return Attempt(request, router_index, is_duplicate, monotonic(), round_trip_s)

    def _create_exchange(
        self,
        request: Request,
        router_index: int,
        body: bytes,
        resume_header: str,
        on_end: Callable[[Exchange], None],
    ) -> Exchange:
        arrival, pool = request.arrival, self._pools[router_index]

        def release_exchange(exchange: Exchange) -> None:
            self._exchanges.remove(exchange)
            pool.release(exchange)
            on_end(exchange)

        # A router may withhold a tool call, so a position inside one is reached by time.
        visible_count = max(1, request.answer.visible_token_count)
        withheld_count = max(0, arrival.hang_up_tokens + arrival.pause_tokens - visible_count)
        unread_count = min(visible_count, arrival.hang_up_tokens + arrival.pause_tokens or visible_count)
        unread_duration_s = unread_count / self._max_tokens_per_s - EXACT_END_S
        return Exchange(
            self._encoder.encode_request(pool.authority, request, body, resume_header),
            release_exchange,
            self.pacer,
            self._watcher,
            unread_duration_s=0.0 if pool.has_tls else unread_duration_s,
            hang_up_tokens=min(arrival.hang_up_tokens, visible_count),
            pause_tokens=min(arrival.pause_tokens, visible_count),
            trigger_delay_s=withheld_count / self._scenario.replica.tokens_per_s,
        )

    def _send_exchange(self, request: Request, router_index: int, exchange: Exchange) -> None:
        self._exchanges.add(exchange)
        round_trip_s = self._routers.get_round_trip_s(request.arrival.geography, router_index)
        if round_trip_s and self._metadata.has_emulated_delays:
            # Delaying the request by both directions gives the same times on the client's clock.
            self._loop.call_later(round_trip_s, self._pools[router_index].send, exchange)
        else:
            self._pools[router_index].send(exchange)

    def _end_attempt(self, attempt: Attempt, exchange: Exchange) -> None:
        if exchange.status == 200 and exchange.ending == Outcome.CLEAN_END:
            self._unverified_answers.add_callback(partial(self._finish_attempt, attempt, exchange))
        else:
            # Deferring a failure would delay its retry.
            self._finish_attempt(attempt, exchange)

    def _plan_exchange(self, client: ResumingClient) -> None:
        plan = client.plan_exchange(monotonic())
        if plan.delay_s:
            self._loop.call_later(plan.delay_s, self._start_exchange, client, plan)
        else:
            self._start_exchange(client, plan)

    def _start_exchange(self, client: ResumingClient, plan: ExchangePlan) -> None:
        if self._is_closed:
            return
        request, router_index = client.request, client.router_index
        client.attempt = client.attempt or self._create_attempt(request, router_index, client.is_duplicate)
        on_end = partial(self._end_exchange, client, monotonic())
        exchange = self._create_exchange(request, router_index, plan.body, plan.resume_header, on_end)
        exchange.timeout_s = plan.read_timeout_s
        exchange.last_read_time += plan.head_timeout_s - plan.read_timeout_s
        if client.last_exchange:
            exchange.continue_from(client.last_exchange)
        self._send_exchange(request, router_index, exchange)

    def _end_exchange(self, client: ResumingClient, send_time: float, exchange: Exchange) -> None:
        if has_end_comment(exchange):
            self._unverified_answers.add_callback(partial(self._complete_call, client, send_time, exchange))
        elif has_receipt(exchange):
            # Deferring it would delay the commit.
            self._complete_call(client, send_time, exchange)
        else:
            self._continue_call(client, send_time, exchange)

    def _complete_call(self, client: ResumingClient, send_time: float, exchange: Exchange) -> None:
        exchange.body = bytearray(merge_records(bytes(exchange.body)))
        self._continue_call(client, send_time, exchange)

    def _continue_call(self, client: ResumingClient, send_time: float, exchange: Exchange) -> None:
        assert client.attempt is not None
        has_next = client.end_exchange(exchange, send_time)
        if exchange.ending == Outcome.HANG_UP and client.has_cursor and not self._is_closed:
            request, router_index, header = client.request, client.router_index, client.format_cancel_header()
            cancellation = self._create_exchange(request, router_index, client.body, header, lambda _: None)
            self._send_exchange(request, router_index, cancellation)
        if not has_next:
            self._finish_attempt(client.attempt, client.join_response(), client.list_reconnects())
            return
        if not client.has_cursor:
            self._record_attempt(client.attempt, client.join_response(), client.list_reconnects())
        self._plan_exchange(client)

    def _finish_attempt(
        self, attempt: Attempt, exchange: Exchange, chain: Sequence[ExchangeRecord] = ()
    ) -> None:
        outcome = self._record_attempt(attempt, exchange, chain)
        is_final = attempt.is_duplicate or outcome in (Outcome.COMPLETE, Outcome.HANG_UP)
        if is_final or not self._retry(attempt, exchange, outcome):
            self._close_request(attempt.request)

    def _record_attempt(self, attempt: Attempt, exchange: Exchange, chain: Sequence[ExchangeRecord]) -> int:
        """Return the outcome."""
        record = create_attempt_record(
            attempt,
            exchange,
            has_emulated_delays=self._metadata.has_emulated_delays,
            origin_index=self._origin_indexes[attempt.request.arrival.geography],
        )
        self._history.write(record, chain)
        request = attempt.request
        if record.flag_bits & Flag.MARKED_COMPLETE:
            request.marked_count += 1
        if record.outcome == Outcome.COMPLETE and not record.flag_bits & WRONG_FLAGS:
            deadlines = check_deadlines(record, self._scenario, is_streaming=self._metadata.is_streaming)
            request.has_good_response = all(deadlines)
        return record.outcome

    def _retry(self, attempt: Attempt, exchange: Exchange, outcome: int) -> bool:
        """Schedule the request's next attempt, if its client makes one."""
        request = attempt.request
        if outcome in _ROUTER_FAILURES:
            request.record_router_failure(attempt.router_index)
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

    def _close_request(self, request: Request) -> None:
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
