"""A supervisor's sum of all routers' usage of the keys that have limits per minute. No I/O."""

from spotmesh.protocol.key_usage import KeyLevel, KeyLevels, KeyUsage, KeyUsages
from spotmesh.router.auth.allowance import Allowance


class LimitTotals:
    def __init__(self) -> None:
        self._allowances: dict[int, Allowance] = {}
        self._changed_key_ids: set[int] = set()
        self._local_usages: dict[int, KeyUsage] = {}

    def add_local_usages(self, usages: dict[int, KeyUsage], now: float) -> None:
        """Add a worker's usage, which the other routers do not know yet."""
        self.add_usages(usages, now)
        for key_id, usage in usages.items():
            if earlier := self._local_usages.get(key_id):
                usage.attempt_count += earlier.attempt_count
                usage.request_count += earlier.request_count
                usage.token_count += earlier.token_count
        self._local_usages |= usages

    def add_usages(self, usages: dict[int, KeyUsage], now: float) -> None:
        for key_id, usage in usages.items():
            allowance = self._get_allowance(key_id, usage, now)
            allowance.add_attempts(usage.attempt_count, now)
            allowance.requests.borrow_tokens(usage.request_count, now)
            allowance.tokens.borrow_tokens(usage.token_count, now)

    def merge_levels(self, levels: dict[int, KeyLevel], now: float) -> None:
        """Take the lower of this router's and a peer's levels. Either may have missed usage."""
        for key_id, level in levels.items():
            allowance = self._get_allowance(key_id, level, now)
            for bucket, count in (
                (allowance.requests, level.remaining_requests),
                (allowance.tokens, level.remaining_tokens),
            ):
                bucket.set_rate(bucket.tokens_per_s, count, now)

    def take_changes(self, now: float) -> tuple[KeyLevels, KeyUsages]:
        """Return the messages for the workers and for the peers."""
        levels = {key_id: self._measure_level(key_id, now) for key_id in self._changed_key_ids}
        usages, self._local_usages, self._changed_key_ids = self._local_usages, {}, set()
        return KeyLevels(levels), KeyUsages(usages)

    def build_snapshot(self, now: float) -> KeyLevels:
        """Also forget the keys that have their whole limits again."""
        self._allowances = {
            key_id: allowance
            for key_id, allowance in self._allowances.items()
            if key_id in self._changed_key_ids or not allowance.is_full(now)
        }
        return KeyLevels({key_id: self._measure_level(key_id, now) for key_id in self._allowances}, True)

    def _get_allowance(self, key_id: int, message: KeyUsage | KeyLevel, now: float) -> Allowance:
        limits = message.requests_per_minute, message.tokens_per_minute
        if (allowance := self._allowances.get(key_id)) is None:
            allowance = self._allowances[key_id] = Allowance(*limits)
        elif allowance.limits != limits:
            allowance.set_limits(*limits, now)
        self._changed_key_ids.add(key_id)
        return allowance

    def _measure_level(self, key_id: int, now: float) -> KeyLevel:
        allowance = self._allowances[key_id]
        counts = allowance.requests.get_token_count(now), allowance.tokens.get_token_count(now)
        return KeyLevel(*allowance.limits, *counts, allowance.add_attempts(0, now), now)
