"""A request, its attempts, and the record of each. No I/O."""

import math
from dataclasses import dataclass, field

from spotmesh.sim.records.engine_log import compute_request_key
from spotmesh.sim.records.history import AttemptRecord, Flag
from spotmesh.sim.traffic.arrivals import Arrival
from spotmesh.sim.traffic.exchange import Exchange
from spotmesh.sim.traffic.judge import ExpectedAnswer, judge_response
from spotmesh.sim.traffic.retries import parse_retry_after


@dataclass(slots=True)
class Request:
    arrival: Arrival
    request_id: str
    answer: ExpectedAnswer
    due_time: float
    """On the monotonic clock."""
    open_count: int
    """The chain of retries and the duplicate, while they have not ended."""
    retry_count: int = 0
    marked_count: int = 0
    has_good_response: bool = False
    failed_routers: list[int] = field(default_factory=list)

    def record_router_failure(self, router_index: int) -> None:
        if router_index not in self.failed_routers:
            self.failed_routers.append(router_index)


@dataclass(slots=True)
class Attempt:
    """One response. For a resuming client, the fields describe its first exchange."""

    request: Request
    router_index: int
    is_duplicate: bool
    send_time: float
    round_trip_s: float
    has_marker_bytes: bool = False
    """Part of a marker arrived, whether or not the transport passed it on."""
    resume_token_counts: tuple[int, ...] = ()
    """The tokens that the client held at each reconnect."""


def create_attempt_record(
    attempt: Attempt, exchange: Exchange, *, has_emulated_delays: bool, origin_index: int = 0
) -> AttemptRecord:
    assert exchange.ending is not None
    request, arrival = attempt.request, attempt.request.arrival
    outcome, flags, received_tokens, cached_tokens = judge_response(
        exchange.status, bytes(exchange.body), exchange.ending, request.answer, attempt.resume_token_counts
    )
    if attempt.is_duplicate:
        flags |= Flag.DUPLICATE
    if attempt.has_marker_bytes:
        flags |= Flag.MARKED_COMPLETE
    if arrival.is_flex:
        flags |= Flag.FLEX
    if arrival.pause_tokens:
        flags |= Flag.SLOW_READER
    if arrival.resumes:
        flags |= Flag.RESUMING
    if arrival.is_resident:
        flags |= Flag.RESIDENT
    if exchange.status != 200 and parse_retry_after(exchange.headers) is not None:
        flags |= Flag.HAS_RETRY_AFTER
    first_content_time = exchange.first_token_time if received_tokens else math.nan
    if received_tokens and math.isnan(first_content_time):
        first_content_time = exchange.end_time
    # An emulated delay is paid once per attempt. A real one is also paid for each handshake.
    round_trip_count = 1 if has_emulated_delays else 1 + exchange.handshake_count
    return AttemptRecord(
        request_key=compute_request_key(request.request_id),
        due_s=arrival.due_s,
        send_s=attempt.send_time - request.due_time,
        first_content_s=first_content_time - request.due_time,
        end_s=exchange.end_time - request.due_time,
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
        max_gap_end_s=exchange.max_gap_end_time - request.due_time,
        origin_index=origin_index,
    )
