"""Confirms that a machine is gone on a cloud whose reads may omit a new one."""

from collections.abc import Callable


class AbsenceTimer:
    def __init__(self, timeout_s: float, get_time: Callable[[], float]) -> None:
        self._timeout_s = timeout_s
        self._get_time = get_time
        self._absent_since: dict[str, float] = {}

    def confirm_absence(self, key: str) -> bool:
        """Record a read that omitted `key`. Return True, and reset, once such reads span timeout_s."""
        now = self._get_time()
        is_confirmed = now - self._absent_since.setdefault(key, now) >= self._timeout_s
        if is_confirmed:
            self.reset(key)
        return is_confirmed

    def reset(self, key: str) -> None:
        self._absent_since.pop(key, None)
