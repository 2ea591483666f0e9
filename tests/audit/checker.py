"""Checks a Record against the promises. Each check yields one message per violation."""

import math
from bisect import bisect_left, bisect_right
from collections import Counter

from tests.audit.record import COMPLETION_KINDS

REFUSAL_TIMEOUT_S = 0.2
MAX_TOKEN_GAP_S = 0.25
DEGRADED_TIMEOUT_S = 5
MAX_SCHEDULING_DELAY_S = 3
"""A longer delay is not blamed on the machine's load."""
FAULT_MARGIN_S = 2
"""A fault's effects may last this much longer than the fault."""
RECOVERY_TIMEOUT_S = 60
RELINK_TIMEOUT_S = 10
REPLICA_ROLES = ("replica", "hang")
ROUTER_ROLES = ("router", "worker", "throttle")
DATA_PLANE_ROLES = (*REPLICA_ROLES, *ROUTER_ROLES, "network", "ledger", "ledger_store")
CONTROL_ROLES = ("controller", "store", "market")
CAPACITY_CODES = ("over_capacity", "over_fair_share", "router_overloaded", "no_replicas")


def describe_attempt(record, attempt):
    return (
        f"ID {attempt.request.request_id} to {attempt.router} "
        f"at {attempt.sent_at - record.start_time:.2f} s, "
        f"{attempt.request.kind} of {attempt.request.count_prompt_tokens()} prompt tokens, "
        f"stream={attempt.request.is_streaming}: status {attempt.status}, error {attempt.error_code}, "
        f"{attempt.token_count} of {attempt.request.max_tokens} tokens, "
        f"{attempt.ending} after {attempt.ended_at - attempt.sent_at:.3f} s"
    )


def list_faults(record, attempt, roles):
    return [
        fault
        for fault in record.faults
        if fault.role in roles
        and fault.started_at <= attempt.ended_at
        and attempt.sent_at <= fault.ended_at + FAULT_MARGIN_S
    ]


def has_router_fault(record, attempt):
    """A stopped worker's siblings take its new connections, so it excuses only those that it already had."""
    return any(
        fault.router == attempt.router
        and (fault.role == "router" or attempt.sent_at <= fault.started_at + FAULT_MARGIN_S)
        for fault in list_faults(record, attempt, ["router", "worker"])
    )


def is_refused_by_isolated_router(record, attempt):
    """A router that is cut off from the replicas closes its listener and its idle connections."""
    is_refused = attempt.status is None and attempt.ending in ("connect_failed", "broken")
    return is_refused and any(
        attempt.router in fault.cut_routers and fault.cut_from in (None, "replica")
        for fault in list_faults(record, attempt, ["network"])
    )


def can_have_reached(attempt, fault):
    """A replica that has just fallen silent still gets requests, which its engine cannot log."""
    is_sent_at_onset = -REFUSAL_TIMEOUT_S <= attempt.sent_at - fault.started_at <= FAULT_MARGIN_S
    return bool(fault.machine_ids) and (is_sent_at_onset or set(fault.machine_ids) & set(attempt.machine_ids))


def list_request_faults(record, attempt, roles):
    """Return the faults of the attempt's own router or replica. Requests need none of CONTROL_ROLES."""
    return [
        fault
        for fault in list_faults(record, attempt, roles)
        if fault.cut_from not in CONTROL_ROLES
        and (attempt.router in (fault.router, *fault.cut_routers) or can_have_reached(attempt, fault))
    ]


def is_exempt_from_timing(record, attempt, until=math.inf):
    """Only a fault that began before until counts."""
    faults = list_request_faults(record, attempt, [*ROUTER_ROLES, *REPLICA_ROLES, "network"])
    return any(fault.started_at <= until for fault in faults)


def compute_prefill_s(record, attempt):
    uncached_count = attempt.request.count_prompt_tokens() - attempt.cached_token_count
    return uncached_count / record.replica["prefill_tokens_per_s"]


def list_running_machines(record, time):
    events = [event for event in record.market_events if event["time"] <= time]
    terminated_ids = {event["machine_id"] for event in events if event["event"] == "terminate"}
    return [each for each in events if each["event"] == "launch" and each["machine_id"] not in terminated_ids]


def is_disabled(machine, fault, time):
    if machine["region"] not in fault.regions:
        return False
    if fault.role == "boot":
        return fault.started_at < machine["time"] < fault.ended_at
    return machine["time"] < fault.started_at <= time < fault.ended_at


def is_below_floor(record, time):
    """Machines that have had time to load, and whose engines can generate, bound the ready replicas."""
    fleet = [
        machine
        for machine in list_running_machines(record, time)
        if not any(is_disabled(machine, fault, time) for fault in record.faults)
        and machine["time"] <= max(record.start_time, time - record.replica["load_time_s"])
    ]
    return (
        len(fleet) < record.service["min_ready_replicas"]
        or len({machine["region"] for machine in fleet}) < record.service["min_regions"]
    )


def is_fleet_converged(record):
    """Whether the last status is healthy and has one open slot record per running machine."""
    sample = record.samples[-1]
    slot_counts = {name: sum(each["replicas"].values()) for name, each in sample.status["regions"].items()}
    machine_counts = Counter(each["region"] for each in list_running_machines(record, sample.answered_at))
    return sample.status["health"] == "healthy" and Counter(slot_counts) == machine_counts


def check_one_completion(record):
    counts = Counter(each.request.request_id for each in record.attempts if each.is_marked_complete)
    for request_id, count in counts.items():
        if request_id and count > 1:
            yield f"ID {request_id} completed {count} times"


def check_exact_text(record):
    """Each label has its whole text, except the last one of an answer that is not complete."""
    for attempt in record.attempts:
        texts, expected = list(attempt.texts.items()), list(attempt.request.compute_expected_texts().items())
        if not attempt.is_marked_complete:
            expected = expected[: len(texts)]
            if texts:
                expected[-1] = expected[-1][0], expected[-1][1][: len(texts[-1][1])]
        if texts != expected:
            yield describe_attempt(record, attempt)


def check_exact_metadata(record):
    for attempt in record.attempts:
        request = attempt.request
        is_exact = (
            attempt.token_counts in (None, [request.count_prompt_tokens(), request.max_tokens])
            and attempt.finish_reason in (None, "tool_calls" if request.kind == "tools" else "length")
            and attempt.role
            == ("assistant" if attempt.texts and request.kind not in COMPLETION_KINDS else "")
            and len(attempt.completion_ids) <= 1
        )
        if not is_exact:
            yield (
                f"usage {attempt.token_counts}, finish_reason {attempt.finish_reason}, "
                f"role {attempt.role!r}, IDs {attempt.completion_ids}: {describe_attempt(record, attempt)}"
            )


def check_explicit_error(record):
    for attempt in record.attempts:
        if attempt.ending == "hang_up":
            continue
        if attempt.ending == "clean":
            marker = ["call"] * (attempt.request.kind == "tools") + ["finish_reason", "usage"]
            marker += ["done"] * attempt.request.is_streaming
            is_success = attempt.marker_parts == marker and not attempt.error_code
            is_explicit = is_success if attempt.status == 200 else attempt.error_code
        else:
            has_error_event = attempt.ending == "broken" and attempt.error_code
            is_explicit = (has_error_event and not attempt.marker_parts) or has_router_fault(record, attempt)
        if not (is_explicit or is_refused_by_isolated_router(record, attempt)):
            yield describe_attempt(record, attempt)


def check_headers(record):
    for attempt in record.attempts:
        request_id = attempt.request.request_id
        if attempt.status and request_id and attempt.headers.get("x-request-id") != request_id:
            yield f"x-request-id is not echoed: {describe_attempt(record, attempt)}"
        if attempt.status in (429, 503) and not {"retry-after", "retry-after-ms"} <= set(attempt.headers):
            yield f"Retry-After is missing: {describe_attempt(record, attempt)}"


def had_time_to_finish(record, attempt):
    """A commit follows the whole answer. The first two tokens can fall into one step of the engine."""
    return (
        attempt.ended_at - attempt.sent_at
        >= (attempt.request.max_tokens - 2) / record.replica["tokens_per_s"]
    )


def check_no_false_conflict(record):
    """`request_completed` needs an attempt that completed, or whose commit a fault or hang-up cut."""
    committed_ids = {
        attempt.request.request_id
        for attempt in record.attempts
        if attempt.is_marked_complete
        or (
            attempt.error_code in ("ledger_unavailable", "commit_timeout")
            and had_time_to_finish(record, attempt)
        )
        or (attempt.ending != "clean" and not attempt.error_code)
    }
    for attempt in record.attempts:
        if attempt.error_code == "request_completed" and attempt.request.request_id not in committed_ids:
            yield describe_attempt(record, attempt)


def check_recovery(record):
    for attempt in record.final_attempts:
        if not attempt.is_marked_complete:
            yield describe_attempt(record, attempt)


def check_no_double_launch(record):
    counts = Counter(event["slot_id"] for event in record.market_events if event["event"] == "launch")
    yield from (f"slot {slot_id} has {count} machines" for slot_id, count in counts.items() if count > 1)


def check_no_untracked(record):
    unrecorded_since = {}
    for sample in record.samples:
        machine_counts = Counter(
            each["region"] for each in list_running_machines(record, sample.requested_at)
        )
        for name, region in sample.status["regions"].items():
            if machine_counts[name] <= sum(region["replicas"].values()):
                unrecorded_since.pop(name, None)
            elif (
                sample.requested_at - unrecorded_since.setdefault(name, sample.answered_at)
                > RECOVERY_TIMEOUT_S
            ):
                since_s = unrecorded_since[name] - record.start_time
                yield f"{name} had more machines than slots for over 60 s from {since_s:.1f} s"
    if not is_fleet_converged(record):
        status = record.samples[-1].status
        machine_count = len(list_running_machines(record, record.samples[-1].answered_at))
        yield f"{machine_count} machines, but slots {status['replicas']} and reasons {status['reasons']}"
    yield from (f"replica process {pid} outlived the cluster" for pid in record.leaked_pids)


def check_degraded_status(record):
    for sample in record.samples:
        times = (sample.requested_at - DEGRADED_TIMEOUT_S, sample.requested_at, sample.answered_at)
        if all(is_below_floor(record, time) for time in times) and sample.status["health"] != "degraded":
            yield f"healthy below the floor at {sample.requested_at - record.start_time:.1f} s"


def check_floor_restored(record):
    """Engines that hang or never boot must be replaced elsewhere while that fault lasts."""
    last_change_at = max(
        (fault.started_at if fault.regions else fault.ended_at for fault in record.faults), default=0
    )
    for sample in record.samples:
        is_due = sample.requested_at > last_change_at + record.replica["load_time_s"] + RECOVERY_TIMEOUT_S
        if is_due and is_below_floor(record, sample.requested_at):
            yield f"below the floor at {sample.requested_at - record.start_time:.1f} s"


def check_no_internal_error(record):
    yield from record.logged_errors
    for name, count in (Counter(record.exits) - Counter(record.planned_exits)).items():
        yield f"{name} had {count} unplanned exits"


def create_overlap_counter(attempts):
    """Return a function that counts those of attempts that were open at some time during another."""
    starts, ends = sorted(each.sent_at for each in attempts), sorted(each.ended_at for each in attempts)
    return lambda other: bisect_right(starts, other.ended_at) - bisect_left(ends, other.sent_at)


def has_recovered(record, attempt):
    """Whether no fault of the data plane was recent, and the floor held for long enough to be linked."""
    since = attempt.sent_at - RELINK_TIMEOUT_S
    return not any(
        fault.role in DATA_PLANE_ROLES and fault.started_at <= attempt.ended_at and since <= fault.ended_at
        for fault in record.faults
    ) and not any(is_below_floor(record, time) for time in (since, attempt.ended_at))


def check_no_refusal_while_idle(record):
    """With half of the floor's streams free, and no long prompt for half of its replicas, there is room."""
    admitted = [attempt for attempt in record.attempts if attempt.status != 429]
    count_open = create_overlap_counter(admitted)
    count_long = create_overlap_counter(
        [attempt for attempt in admitted if compute_prefill_s(record, attempt) > REFUSAL_TIMEOUT_S]
    )
    replica_count = record.service["min_ready_replicas"] / 2
    first_fault_at = min(
        [fault.started_at for fault in record.faults if fault.role in DATA_PLANE_ROLES], default=math.inf
    )
    for attempt in record.attempts:
        if (
            attempt.error_code in CAPACITY_CODES
            and not attempt.request.is_flex
            and (attempt.ended_at < first_fault_at or has_recovered(record, attempt))
            and count_open(attempt) < replica_count * record.replica["rated_streams"]
            and count_long(attempt) < replica_count
        ):
            yield f"{count_open(attempt)} open requests: {describe_attempt(record, attempt)}"


def check_resumption(record):
    """With spare capacity that the router can reach, no replica's failure reaches a client."""
    count_heavy = create_overlap_counter([each for each in record.attempts if each.request.tenant == "heavy"])
    for attempt in record.attempts:
        if attempt.error_code in ("replica_failed", "engine_failed") and not (
            has_router_fault(record, attempt)
            or list_request_faults(record, attempt, ["network"])
            or (count_heavy(attempt) and is_below_floor(record, attempt.ended_at))
        ):
            yield describe_attempt(record, attempt)


def check_no_delayed_refusal(record):
    return check_fast_refusal(record, MAX_SCHEDULING_DELAY_S)


def check_fast_refusal(record, timeout_s=REFUSAL_TIMEOUT_S):
    for attempt in record.attempts:
        is_refusal = attempt.status in (429, 503) or attempt.error_code in CAPACITY_CODES
        is_late = is_refusal and attempt.ended_at - attempt.sent_at > timeout_s
        if is_late and not is_exempt_from_timing(record, attempt):
            yield describe_attempt(record, attempt)


def check_no_queueing(record):
    for attempt in record.attempts:
        ttft_s = (attempt.first_content_at or 0) - attempt.sent_at
        wait_s = ttft_s - compute_prefill_s(record, attempt)
        if wait_s > record.service["ttft_target_s"] and not is_exempt_from_timing(
            record, attempt, attempt.first_content_at
        ):
            yield f"TTFT of {ttft_s:.2f} s: {describe_attempt(record, attempt)}"


def check_smooth_streams(record):
    gaps = [
        attempt.longest_gap_s
        for attempt in record.attempts
        if attempt.first_content_at and not (attempt.is_slow_reader or is_exempt_from_timing(record, attempt))
    ]
    long_gap_count = sum(gap_s > MAX_TOKEN_GAP_S for gap_s in gaps)
    if long_gap_count > len(gaps) / 100:
        yield f"{long_gap_count} of {len(gaps)} streams have a gap over {MAX_TOKEN_GAP_S} s"


def check_fair_shedding(record):
    """Beside a heavy tenant, and without faults, the others are refused under half as often as it is."""
    refusals = {True: [], False: []}
    for attempt in record.attempts:
        is_scored = attempt.request.prompt != "replay" and not attempt.request.is_flex
        if is_scored and not list_faults(record, attempt, DATA_PLANE_ROLES):
            refusals[attempt.request.tenant == "heavy"].append(attempt.status == 429)
    if refusals[True] and refusals[False]:
        heavy_share, light_share = (sum(each) / len(each) for each in refusals.values())
        if light_share > heavy_share / 2:
            yield f"refused: {light_share:.0%} for light tenants, {heavy_share:.0%} for the heavy one"


LOGIC_CHECKS = (
    check_one_completion,
    check_exact_text,
    check_exact_metadata,
    check_explicit_error,
    check_headers,
    check_no_false_conflict,
    check_recovery,
    check_no_double_launch,
    check_no_untracked,
    check_degraded_status,
    check_floor_restored,
    check_fair_shedding,
    check_resumption,
    check_no_delayed_refusal,
    check_no_internal_error,
)
TIMING_CHECKS = (check_fast_refusal, check_no_queueing, check_smooth_streams, check_no_refusal_while_idle)


def find_violations(record, checks):
    """Return the messages of each check that has any, by its name."""
    messages = {check.__name__.removeprefix("check_"): list(check(record)) for check in checks}
    return {name: each for name, each in messages.items() if each}
