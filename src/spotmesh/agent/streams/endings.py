"""Decides whether a client may continue an answer that this replica no longer retains. Performs no I/O.

A continuation bypasses admission. So while its replica runs, a cursor yields at most one, and only for an
answer that the service has lost.
"""

from collections import OrderedDict

from spotmesh.protocol.frames import RETENTION_S, Attach


class Endings:
    def __init__(self) -> None:
        self._entries: OrderedDict[bytes, tuple[float, bool]] = OrderedDict()
        """By handle, in order of expiry: the deadline, and whether the client may continue."""

    def record_ending(self, handle: bytes, now: float, *, may_continue: bool) -> None:
        self._remove_expired(now)
        self._entries.pop(handle, None)
        self._entries[handle] = (now + RETENTION_S, may_continue)

    def take_permission(self, attach: Attach, now: float) -> bool:
        self._remove_expired(now)
        # An unknown handle of a recent cursor belongs to a Start that was rejected, or never arrived.
        _, may_continue = self._entries.get(attach.handle, (now, attach.is_recent))
        if may_continue:
            self.record_ending(attach.handle, now, may_continue=False)
        return may_continue

    def _remove_expired(self, now: float) -> None:
        while self._entries and next(iter(self._entries.values()))[0] <= now:
            self._entries.popitem(last=False)
