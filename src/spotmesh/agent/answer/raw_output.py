"""Output that the caller has encoded itself."""

from spotmesh.agent.answer.transcript import SEAL_ENTRY
from spotmesh.agent.engine import Generation


class RawOutput:
    def __init__(self, generation: Generation) -> None:
        self.is_sealed = False
        self._generation = generation
        self._events: list[bytes] = []
        self._entries: list[bytes] = []

    def add_events(self, events: bytes, token_count: int, entry: bytes = b"") -> None:
        """Deliver whole events. entry is what they add to the transcript."""
        self._events.append(events)
        self._entries.append(entry)
        self._generation.record_tokens(token_count, self)

    def seal(self, *, may_replay: bool = False) -> None:
        """Call before the first event that no engine can continue."""
        if not self.is_sealed:
            self.is_sealed = True
            self._entries.append(SEAL_ENTRY)
            self._generation.seal(may_resume=may_replay, needs_replay=may_replay)

    def take_output(self) -> tuple[bytes, bytes]:
        output = b"".join(self._events), b"".join(self._entries)
        self._events, self._entries = [], []
        return output
