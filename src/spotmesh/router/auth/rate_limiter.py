"""A worker's decision whether a request is within its key's limits per minute. It waits for nothing."""

import math
from collections.abc import Callable

from spotmesh.protocol.key_usage import KeyLevel, KeyLevels, KeyUsage
from spotmesh.protocol.openai import ApiError, ApiKey
from spotmesh.router.auth.allowance import ATTEMPT_MEMORY_S, SYNC_INTERVAL_S, Allowance

SYNC_DELAY_S = 0.15
"""About the time until usage at one router is known at the workers of a distant one."""
INITIAL_OUTPUT_TOKENS = 256
MEAN_WEIGHT = 0.1
RATE_LIMIT_CODE = "rate_limit_exceeded"

_HEADER_FORMATS = [
    b"x-ratelimit-limit-%b: %%d\r\nx-ratelimit-remaining-%b: %%d\r\nx-ratelimit-reset-%b: %%.3fs\r\n"
    % ((name,) * 3)
    for name in (b"requests", b"tokens")
]


class _WorkerAllowance(Allowance):
    other_attempts_per_s = measured_at = 0.0
    mean_prompt_tokens = 0.0
    mean_output_tokens: float = INITIAL_OUTPUT_TOKENS


class RateLimiter:
    def __init__(self, get_random: Callable[[], float]) -> None:
        self.schedule_report: Callable[[float], object] = lambda delay_s: None
        """Asks for one call of take_usages() after delay_s."""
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

    def take_usages(self) -> dict[int, KeyUsage]:
        usages, self._usages = self._usages, {}
        return usages

    def admit_request(self, key: ApiKey, now: float) -> ApiError | None:
        """Count the request, or return its refusal.

        Other workers may be spending the same remainder. If their attempts within SYNC_DELAY_S exceed it,
        each is admitted with the probability at which they would not.
        """
        allowance, usage = self._get_state(key, now)
        usage.attempt_count += 1
        allowance.add_attempts(1, now)
        request_count, token_count = (
            allowance.requests.get_token_count(now),
            allowance.tokens.get_token_count(now),
        )
        mean_token_count = max(allowance.mean_prompt_tokens + allowance.mean_output_tokens, 1.0)
        fitting_count = min(request_count, token_count / mean_token_count + 1)
        if request_count >= 1 and token_count > 0:
            decay = math.exp((allowance.measured_at - now) / ATTEMPT_MEMORY_S)
            other_count = SYNC_DELAY_S * allowance.other_attempts_per_s * decay
            if fitting_count >= other_count or self._get_random() * other_count < fitting_count:
                allowance.requests.borrow_tokens(1, now)
                usage.request_count += 1
                return None
        name, limit = (
            ("requests", key.requests_per_minute)
            if request_count == fitting_count
            else ("tokens", key.tokens_per_minute)
        )
        error = ApiError(
            429, RATE_LIMIT_CODE, f"This API key has reached its limit of {limit} {name} per minute."
        )
        # The retry may go to a worker that learned of the usage later.
        error.retry_delay_s = SYNC_DELAY_S + max(
            (1 - min(request_count, 1)) / allowance.requests.tokens_per_s,
            -min(token_count, 0) / allowance.tokens.tokens_per_s,
        )
        return error

    def reserve_tokens(
        self, key: ApiKey, prompt_token_count: int, max_output_count: float, now: float
    ) -> float:
        """Charge the prompt and an answer of the key's usual length. Return that charge."""
        allowance, usage = self._get_state(key, now)
        allowance.mean_prompt_tokens += MEAN_WEIGHT * (prompt_token_count - allowance.mean_prompt_tokens)
        token_count = prompt_token_count + min(max_output_count, allowance.mean_output_tokens)
        allowance.tokens.borrow_tokens(token_count, now)
        usage.token_count += token_count
        return token_count

    def settle_tokens(self, key: ApiKey, token_count: float, output_count: int, now: float) -> None:
        """Charge token_count, the difference from the reservation, for an answer of output_count tokens."""
        if current := self._allowances.get(key.id):
            # The limits may have changed since the request was admitted with key.
            key = ApiKey(key.id, requests_per_minute=current.limits[0], tokens_per_minute=current.limits[1])
        allowance, usage = self._get_state(key, now)
        if output_count:
            allowance.mean_output_tokens += MEAN_WEIGHT * (output_count - allowance.mean_output_tokens)
        allowance.tokens.borrow_tokens(token_count, now)
        usage.token_count += token_count

    def get_mean_output_tokens(self, key: ApiKey) -> float:
        allowance = self._allowances.get(key.id)
        return allowance.mean_output_tokens if allowance else INITIAL_OUTPUT_TOKENS

    def format_headers(self, key: ApiKey, now: float) -> bytes:
        """Call after admit_request()."""
        allowance, headers = self._allowances[key.id], b""
        for template, limit, bucket in zip(
            _HEADER_FORMATS, allowance.limits, (allowance.requests, allowance.tokens), strict=True
        ):
            if limit:
                count = bucket.get_token_count(now)
                headers += template % (limit, max(count, 0), (limit - count) * 60 / limit)
        return headers

    def _get_state(self, key: ApiKey, now: float) -> tuple[_WorkerAllowance, KeyUsage]:
        limits = key.requests_per_minute, key.tokens_per_minute
        if (allowance := self._allowances.get(key.id)) is None:
            allowance = self._allowances[key.id] = _WorkerAllowance(*limits)
        if (usage := self._usages.get(key.id)) is None:
            if not self._usages:
                self.schedule_report(SYNC_INTERVAL_S)
            usage = self._usages[key.id] = KeyUsage(*limits)
        if level := self._levels.pop(key.id, None):
            _apply_level(allowance, level, usage, now)
        if allowance.limits != limits:
            allowance.set_limits(*limits, now)
            usage.requests_per_minute, usage.tokens_per_minute = limits
        return allowance, usage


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
