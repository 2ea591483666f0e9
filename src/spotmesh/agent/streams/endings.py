"""Decides whether a client may continue an answer that this replica no longer retains. Performs no I/O.

Only an answer that the service has lost may be continued. A cursor's first continuation bypasses admission,
so the replica tells it from later ones.
"""

from collections import OrderedDict

from spotmesh.protocol.frames import Attach, CutCause

ENDING_RETENTION_S = 120.0
"""Covers a client's silence timeout and reconnect timeout, and the delays of a congested network."""


class Endings:
    def __init__(self) -> None:
        self._entries: OrderedDict[bytes, tuple[float, CutCause]] = OrderedDict()
        """By handle, in order of expiry: the deadline, and the reply to the next Attach."""

    def record_ending(self, handle: bytes, now: float, cause: CutCause) -> None:
        self._remove_expired(now)
        self._entries.pop(handle, None)
        self._entries[handle] = (now + ENDING_RETENTION_S, cause)

    def take_cause(self, attach: Attach, now: float) -> CutCause:
        self._remove_expired(now)
        # An unknown handle of a recent cursor belongs to a Start that was rejected, or never arrived.
        unknown_cause: CutCause = "not_retained" if attach.is_recent else "expired"
        _, cause = self._entries.get(attach.handle, (now, unknown_cause))
        if cause == "not_retained":
            self.record_ending(attach.handle, now, "continued")
        return cause

    def _remove_expired(self, now: float) -> None:
        while self._entries and next(iter(self._entries.values()))[0] <= now:
            self._entries.popitem(last=False)
