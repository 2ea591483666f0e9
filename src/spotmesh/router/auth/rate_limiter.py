"""A worker's decision whether a request is within its key's limits per minute. It waits for nothing."""

import math
from collections.abc import Callable

from spotmesh.protocol.key_usage import KeyLevel, KeyLevels, KeyUsage
from spotmesh.protocol.openai import ApiError, ApiKey
from spotmesh.router.auth.allowance import (
    ATTEMPT_MEMORY_S,
    SYNC_INTERVAL_S,
    URGENT_SYNC_INTERVAL_S,
    Allowance,
    is_urgent,
)

SYNC_DELAY_S = 0.25
"""About the time until usage at one router is known at the workers of a distant one."""
INITIAL_OUTPUT_TOKENS = 256
MEAN_WEIGHT = 0.1
RATE_LIMIT_CODE = "rate_limit_exceeded"

_REQUEST_HEADERS = (
    b"x-ratelimit-limit-requests: %d\r\nx-ratelimit-remaining-requests: %d\r\n"
    b"x-ratelimit-reset-requests: %dms\r\n"
)
_TOKEN_HEADERS = _REQUEST_HEADERS.replace(b"requests", b"tokens")


class _WorkerAllowance(Allowance):
    other_attempts_per_s = measured_at = 0.0
    request_count = token_count = 0.0
    """The buckets' levels after the latest request, for its headers."""
    mean_prompt_tokens = 0.0
    mean_output_tokens: float = INITIAL_OUTPUT_TOKENS


class RateLimiter:
    def __init__(self, get_random: Callable[[], float]) -> None:
        self.schedule_report: Callable[[float], object] = lambda delay_s: None
        """Asks for a call of take_usages() within delay_s."""
        self._get_random = get_random
        self._allowances: dict[int, _WorkerAllowance] = {}
        self._levels: dict[int, KeyLevel] = {}
        """Applied when their key is next used, since most are of keys that this worker never sees."""
        self._usages: dict[int, KeyUsage] = {}

    def set_levels(self, message: KeyLevels) -> None:
        if message.is_snapshot:
            self._levels.clear()
            key_ids = self._allowances.keys() & (message.levels.keys() | self._usages.keys())
            self._allowances = {key_id: self._allowances[key_id] for key_id in key_ids}
        self._levels.update(message.levels)

    def take_usages(self, now: float) -> dict[int, KeyUsage]:
        usages, self._usages = self._usages, {}
        for key_id, usage in usages.items():
            self._allowances[key_id].add_attempts(usage.attempt_count, now)
        return usages

    def admit_request(self, key: ApiKey, now: float) -> ApiError | None:
        """Count the request, or return its refusal.

        Other workers may be spending the same remainder. If their attempts within SYNC_DELAY_S exceed it,
        each is admitted with the probability at which they would not.
        """
        allowance, usage = self._get_state(key, now)
        if allowance.limits != (limits := (key.requests_per_minute, key.tokens_per_minute)):
            allowance.set_limits(*limits, now)
        usage.requests_per_minute, usage.tokens_per_minute = limits
        usage.attempt_count += 1
        allowance.request_count = request_count = allowance.requests.borrow_tokens(0, now)
        allowance.token_count = token_count = allowance.tokens.borrow_tokens(0, now)
        fitting_count = token_count / (allowance.mean_prompt_tokens + allowance.mean_output_tokens) + 1
        is_token_bound = fitting_count < request_count
        if request_count >= 1 and token_count > 0:
            fitting_count = fitting_count if is_token_bound else request_count
            if (other_count := SYNC_DELAY_S * allowance.other_attempts_per_s) > fitting_count:
                other_count *= self._get_random() * math.exp((allowance.measured_at - now) / ATTEMPT_MEMORY_S)
            if other_count <= fitting_count:
                allowance.requests.borrow_token()
                allowance.request_count -= 1
                usage.request_count += 1
                if is_urgent(usage):
                    self.schedule_report(URGENT_SYNC_INTERVAL_S)
                return None
        return _create_refusal(allowance, request_count, token_count, is_token_bound=is_token_bound)

    def find_debt_error(self, key: ApiKey, now: float) -> ApiError | None:
        """Return the refusal if the key has no token left. Count nothing."""
        allowance, _ = self._get_state(key, now)
        token_count = allowance.tokens.get_token_count(now)
        return None if token_count > 0 else _create_refusal(allowance, 1, token_count, is_token_bound=True)

    def reserve_tokens(self, key: ApiKey, prompt_token_count: int, max_output_count: float) -> float:
        """Charge the prompt and an answer of the key's usual length, and return that charge.

        Call directly after admit_request().
        """
        allowance, usage = self._allowances[key.id], self._usages[key.id]
        allowance.mean_prompt_tokens += MEAN_WEIGHT * (prompt_token_count - allowance.mean_prompt_tokens)
        token_count = prompt_token_count + min(max_output_count, allowance.mean_output_tokens)
        allowance.tokens.borrow_token(token_count)
        allowance.token_count -= token_count
        usage.token_count += token_count
        if is_urgent(usage):
            self.schedule_report(URGENT_SYNC_INTERVAL_S)
        return token_count

    def settle_tokens(self, key: ApiKey, token_count: float, output_count: int, now: float) -> None:
        """Charge token_count, the difference from the reservation, for an answer of output_count tokens."""
        allowance, usage = self._get_state(key, now)
        if output_count:
            allowance.mean_output_tokens += MEAN_WEIGHT * (output_count - allowance.mean_output_tokens)
        allowance.tokens.borrow_tokens(token_count, now)
        usage.token_count += token_count

    def format_headers(self, key: ApiKey) -> bytes:
        """Call directly after admit_request() or reserve_tokens()."""
        allowance, headers = self._allowances[key.id], b""
        if limit := key.requests_per_minute:
            count = allowance.request_count
            headers = _REQUEST_HEADERS % (limit, count * (count > 0), (limit - count) * 60_000 / limit)
        if limit := key.tokens_per_minute:
            count = allowance.token_count
            headers += _TOKEN_HEADERS % (limit, count * (count > 0), (limit - count) * 60_000 / limit)
        return headers

    def _get_state(self, key: ApiKey, now: float) -> tuple[_WorkerAllowance, KeyUsage]:
        """Known limits stay, because key may be that of a request that was admitted before a change."""
        if (allowance := self._allowances.get(key_id := key.id)) is None:
            allowance = self._allowances[key_id] = _WorkerAllowance(
                key.requests_per_minute, key.tokens_per_minute
            )
        if (usage := self._usages.get(key_id)) is None:
            if not self._usages:
                self.schedule_report(SYNC_INTERVAL_S)
            usage = self._usages[key_id] = KeyUsage(*allowance.limits)
        if key_id in self._levels:
            _apply_level(allowance, self._levels.pop(key_id), usage, now)
        return allowance, usage


def _create_refusal(
    allowance: Allowance, request_count: float, token_count: float, *, is_token_bound: bool
) -> ApiError:
    name = "tokens" if is_token_bound else "requests"
    message = f"This API key has reached its limit of {allowance.limits[is_token_bound]} {name} per minute."
    error = ApiError(429, RATE_LIMIT_CODE, message)
    # The retry may go to a worker that learned of the usage later.
    error.retry_delay_s = SYNC_DELAY_S + max(
        (1 - min(request_count, 1)) / allowance.requests.tokens_per_s,
        -min(token_count, 0) / allowance.tokens.tokens_per_s,
    )
    return error


def _apply_level(allowance: _WorkerAllowance, level: KeyLevel, unsent: KeyUsage, now: float) -> None:
    """A level may lack this worker's latest report. Requests have no refunds, so the lower count holds."""
    if allowance.limits != (limits := (level.requests_per_minute, level.tokens_per_minute)):
        allowance.set_limits(*limits, now)
    age_s, requests, tokens = now - level.measured_at, allowance.requests, allowance.tokens
    service_rate = level.attempts_per_s * math.exp(-age_s / ATTEMPT_MEMORY_S)
    allowance.other_attempts_per_s, allowance.measured_at = service_rate - allowance.add_attempts(0, now), now
    if limits[0]:
        count = level.remaining_requests + age_s * requests.tokens_per_s - unsent.request_count
        requests.set_rate(requests.tokens_per_s, count, now)
    if limits[1]:
        count = min(level.remaining_tokens + age_s * tokens.tokens_per_s, limits[1]) - unsent.token_count
        tokens.borrow_tokens(tokens.get_token_count(now) - count, now)
