"""Checks transports, usage records and rate limits against the clients' record."""

from collections import defaultdict

from tests.audit.checker import LOGIC_CHECKS, describe_attempt, has_router_fault

LIMIT_EXCHANGE_S = 1
"""Allowed for every worker to learn of a charge."""
MAX_ESTIMATE_EXCESS_TOKENS = 100
"""A router estimates a prompt from the body's size, which includes the JSON around it."""


def check_transport_completion(record):
    """No cut and no router's fault costs a transport its answer. It may be refused before a token."""
    for attempt in record.attempts:
        is_refused = attempt.ending == "clean" and attempt.status in (429, 503) and not attempt.texts
        is_complete = attempt.ending == "clean" and attempt.is_marked_complete
        if attempt.has_transport and not (is_complete or is_refused):
            yield f"cuts {attempt.cuts}: {describe_attempt(record, attempt)}"


def check_commands(record):
    for command in record.commands:
        if command.exit_code:
            yield f"{command.name} exited with {command.exit_code}: {command.output}"


def check_feature_coverage(record):
    yield from (f"the run had no {name}" for name, count in record.feature_counts.items() if not count)


def is_outcome_unknown(attempt):
    """The router may have completed an answer whose end the client did not read."""
    return not attempt.is_marked_complete and attempt.ending not in ("clean", "connect_failed")


def list_token_counts(attempt):
    return [attempt.request.count_prompt_tokens(), attempt.request.max_tokens]


def check_usage_records(record):
    """A whole answer has a completed record with its exact counts. A partial one has the received tokens."""
    if record.usage_records is None:
        return
    lines_by_id = defaultdict(list)
    for line in record.usage_records:
        lines_by_id[line["id"]].append(line)
    for attempt in record.attempts:
        request = attempt.request
        lines = [line for each in attempt.completion_ids for line in lines_by_id[each]]
        completed_counts = [
            [line["prompt_tokens"], line["completion_tokens"]]
            for line in lines
            if line["outcome"] == "completed"
        ]
        if attempt.is_marked_complete:
            is_correct = completed_counts and all(
                each == list_token_counts(attempt) for each in completed_counts
            )
        elif lines:
            is_correct = (
                attempt.token_count <= max(each["completion_tokens"] for each in lines) <= request.max_tokens
            )
        else:
            is_correct = not attempt.token_count or has_router_fault(record, attempt)
        if not is_correct or any(line["key_name"] != request.key_name for line in lines):
            summary = [
                [line[name] for name in ("key_name", "outcome", "prompt_tokens", "completion_tokens")]
                for line in lines
            ]
            yield f"records {summary}: {describe_attempt(record, attempt)}"


def sum_bill_columns(attempts):
    counts = [list_token_counts(attempt) for attempt in attempts]
    return [len(counts), sum(each[0] for each in counts), sum(each[1] for each in counts)]


def check_bill(record):
    """`spotmesh usage` sums what clients completed, and at most the unknown outcomes in addition."""
    if record.usage_records is None:
        return
    rows = {(row["key_name"], row["outcome"]): row for row in record.bill_rows}
    for name in record.limits_by_key_name:
        attempts = [each for each in record.attempts if each.request.key_name == name]
        complete = [each for each in attempts if each.is_marked_complete]
        unknown = [each for each in attempts if is_outcome_unknown(each)]
        row = rows.get((name, "completed"), {})
        for column, minimum, maximum in zip(
            ("requests", "prompt_tokens", "completion_tokens"),
            sum_bill_columns(complete),
            sum_bill_columns(complete + unknown),
            strict=True,
        ):
            if not minimum <= (count := int(row.get(column, 0))) <= maximum:
                yield f"{name} is billed {count} completed {column}, expected {minimum} to {maximum}"
        limited_count = sum(each.is_rate_limited for each in attempts)
        count = int(rows.get((name, "limited"), {}).get("requests", 0))
        if not limited_count <= count <= limited_count + len(unknown):
            yield f"{name} has {count} limited requests in the bill, and {limited_count} at its clients"


def compute_charge_range(attempt, limit_name):
    """Return the least and the most that the limit may have charged for attempt at any time after its end."""
    if attempt.is_rate_limited:
        return 0, 0
    if limit_name == "requests_per_minute":
        return int(attempt.status == 200), 1
    token_count = sum(list_token_counts(attempt))
    if attempt.is_marked_complete:
        return token_count, token_count
    return 0, token_count + MAX_ESTIMATE_EXCESS_TOKENS


def compute_deficit(charges, limit, time):
    """Return how far the allowance is below whole at time. charges are (time, amount), none later."""
    deficit = total = 0
    for charged_at, amount in sorted(charges, reverse=True):
        total += amount
        deficit = max(deficit, total - (time - charged_at) * limit / 60)
    return deficit


def list_key_attempts(record, attempt):
    name = attempt.request.key_name
    return [each for each in record.attempts if each.request.key_name == name and each is not attempt]


def check_limit_enforced(record):
    """No request is admitted once the answers that had ended before it have exhausted the allowance."""
    for attempt in record.attempts:
        limits = record.limits_by_key_name.get(attempt.request.key_name, {}) if attempt.status == 200 else {}
        for limit_name, limit in limits.items():
            charges = [
                (each.sent_at, compute_charge_range(each, limit_name)[0])
                for each in list_key_attempts(record, attempt)
                if each.ended_at <= attempt.sent_at - LIMIT_EXCHANGE_S
            ]
            deficit = compute_deficit(charges, limit, attempt.first_content_at or attempt.ended_at)
            if deficit > limit:
                yield f"{deficit:.0f} used of {limit_name}={limit}: {describe_attempt(record, attempt)}"


def can_have_exhausted(record, attempt, limit_name, limit):
    """Each charge counts as late and as high as it can have been. An open request's is an estimate."""
    charges = []
    for each in list_key_attempts(record, attempt):
        if each.sent_at <= attempt.ended_at:
            amount = compute_charge_range(each, limit_name)[1]
            if (
                amount
                and limit_name == "tokens_per_minute"
                and each.ended_at > attempt.sent_at - LIMIT_EXCHANGE_S
            ):
                amount += MAX_ESTIMATE_EXCESS_TOKENS
            charges.append((min(each.ended_at + LIMIT_EXCHANGE_S, attempt.sent_at), amount))
    return compute_deficit(charges, limit, attempt.sent_at) > limit - 1


def check_no_false_limit(record):
    """Neither reconnects, nor refusals by the limit, nor other keys use up an allowance."""
    for attempt in record.attempts:
        limits = record.limits_by_key_name.get(attempt.request.key_name, {})
        if attempt.is_rate_limited and not any(
            can_have_exhausted(record, attempt, *each) for each in limits.items()
        ):
            yield f"key {attempt.request.key_name}: {describe_attempt(record, attempt)}"


ALL_LOGIC_CHECKS = (
    *LOGIC_CHECKS,
    check_transport_completion,
    check_commands,
    check_feature_coverage,
    check_usage_records,
    check_bill,
    check_limit_enforced,
    check_no_false_limit,
)
