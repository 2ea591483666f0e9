"""The keys of the conversations that a replica has served, and each worker's unsent changes. No I/O."""

from collections import OrderedDict
from collections.abc import Hashable

KEYS_PER_RATED_STREAM = 10
"""A conversation streams for about a sixth of its time, so this covers all that can be active."""
MIN_KEY_COUNT = 1024


class HeldConversations:
    def __init__(self, rated_streams: int) -> None:
        self._max_count = max(MIN_KEY_COUNT, KEYS_PER_RATED_STREAM * rated_streams)
        self._keys: OrderedDict[int, None] = OrderedDict()
        """Least recently used first."""
        self._changes: dict[Hashable, dict[int, bool]] = {}

    def add_subscriber(self, subscriber: Hashable) -> None:
        self._changes[subscriber] = dict.fromkeys(self._keys, True)

    def remove_subscriber(self, subscriber: Hashable) -> None:
        del self._changes[subscriber]

    def take_changes(self, subscriber: Hashable) -> dict[int, bool] | None:
        """Return, for each key that has changed since the previous call, whether it is held."""
        if changes := self._changes[subscriber]:
            self._changes[subscriber] = {}
        return changes or None

    def record_use(self, key: int, *, is_known: bool) -> None:
        """is_known is False if the worker did not expect the key here, as when a conversation returns."""
        if not is_known or key not in self._keys:
            self._keys[key] = None
            self._publish_change(key, is_held=True)
        self._keys.move_to_end(key)
        if len(self._keys) > self._max_count:
            self._publish_change(self._keys.popitem(last=False)[0], is_held=False)

    def clear(self) -> None:
        """Call when the engine restarts."""
        while self._keys:
            self._publish_change(self._keys.popitem()[0], is_held=False)

    def _publish_change(self, key: int, *, is_held: bool) -> None:
        for changes in self._changes.values():
            changes[key] = is_held
