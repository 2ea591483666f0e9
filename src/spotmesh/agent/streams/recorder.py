"""Frames an answer's output as records (docs/reference/resume-protocol.md), and keeps a copy. No I/O."""

import re

import msgspec

from spotmesh.agent.engine import OutputSource
from spotmesh.protocol.envelope import BLOCK_END, CHECKPOINT_PREFIX, ENTRY_SEPARATOR
from spotmesh.protocol.frames import (
    Attached,
    Finish,
    MarkNonResumable,
    PromptDetails,
    Start,
    StreamMessage,
    format_chunk,
)
from spotmesh.protocol.hidden_entries import EntryCipher

_RECORD_FORMAT = b"%b" + CHECKPOINT_PREFIX + b"%b" + BLOCK_END
_find_entries = re.compile(rb"^%b(.*)" % re.escape(CHECKPOINT_PREFIX), re.MULTILINE).findall


class FinalOutput:
    """Replaces the engine's source at the end of an answer, because that source refers to the prompt."""

    def __init__(self, output: tuple[bytes, bytes]) -> None:
        self._output = output

    def take_output(self) -> tuple[bytes, bytes]:
        output, self._output = self._output, (b"", b"")
        return output


NO_OUTPUT = FinalOutput((b"", b""))


class Recorder:
    """Implements OutputSource in front of `source`. The transcript travels in the records."""

    __slots__ = (
        "_client_transcript_size",
        "_parts",
        "_recent",
        "_seals",
        "_size",
        "_transcript",
        "finish",
        "prompt_details",
        "source",
    )

    def __init__(self, request: Start) -> None:
        self.source: OutputSource = NO_OUTPUT
        self.finish: Finish | None = None
        self.prompt_details = request.first_prompt_details
        self._recent: list[bytes] = []
        """A list takes a record without a copy. measure_size() joins them into one of _parts."""
        self._parts: list[bytes] = []
        self._size = 0
        self._transcript = bytearray(request.transcript)
        """The entries that the records lack."""
        self._client_transcript_size = request.client_transcript_size
        self._seals: list[MarkNonResumable] = []

    def take_output(self) -> tuple[bytes, bytes]:
        """This is the hot path."""
        events, entries = self.source.take_output()
        if events or entries:
            events = _RECORD_FORMAT % (events, entries.replace(b"\n", ENTRY_SEPARATOR))
            self._recent.append(events)
        return events, entries

    def measure_size(self) -> int:
        if self._recent:
            self._parts.append(b"".join(self._recent))
            self._size += len(self._parts[-1])
            self._recent.clear()
        finish_size = len(self.finish.end) + len(self.finish.last_output) if self.finish else 0
        return self._size + len(self._transcript) + finish_size

    @property
    def is_continuable(self) -> bool:
        """Another replica can continue the records from their own entries."""
        return not self._seals

    def record_seal(self, seal: MarkNonResumable) -> None:
        self._seals.append(seal)

    def record_finish(self, finish: Finish) -> None:
        """Call after the last take_output()."""
        self.finish, self.source = finish, NO_OUTPUT

    def clear(self) -> None:
        """No replay is possible afterwards."""
        self._recent, self._parts, self._size, self._transcript = [], [], 0, bytearray()

    def has_offset(self, offset: int) -> bool:
        self.measure_size()
        return offset <= self._size

    def get_transcript(self) -> bytes:
        """Return the entries of the output that flushes have taken."""
        return self._build_transcript(b"".join(self._parts + self._recent))

    def build_replay(self, stream_id: int, offset: int) -> tuple[Attached, list[StreamMessage]]:
        """Return all that follows offset bytes of records, including the output that no flush has taken."""
        self.take_output()
        records = b"".join(self._parts + self._recent)
        output = format_chunk(records[offset:]) if offset < len(records) else b""
        attached = Attached(stream_id, output, self._build_transcript(records), self._client_transcript_size)
        messages: list[StreamMessage] = [
            msgspec.structs.replace(seal, stream_id=stream_id) for seal in self._seals
        ]
        if self.prompt_details:
            messages.append(PromptDetails(stream_id, self.prompt_details))
        if self.finish:
            messages.append(
                msgspec.structs.replace(self.finish, stream_id=stream_id, output_size=len(output))
            )
        return attached, messages

    def _build_transcript(self, records: bytes) -> bytes:
        return bytes(self._transcript) + b"".join(_find_entries(records)).replace(ENTRY_SEPARATOR, b"\n")


class _PrivateRecorder(Recorder):
    """For a transcript with text that the client must not see yet, or at all. Its own copy is encrypted."""

    __slots__ = ("_cipher", "_recorded_size", "_unrecorded_entries")

    def __init__(self, request: Start, cluster_token: bytes) -> None:
        super().__init__(request)
        self._cipher = EntryCipher(cluster_token, request.completion_id)
        self._recorded_size = 0
        self._unrecorded_entries = bytearray(request.transcript) if request.is_streaming else None
        """The client lacks an earlier replica's entries after its last event, so all are recorded again."""

    def take_output(self) -> tuple[bytes, bytes]:
        events, entries = self.source.take_output()
        self._transcript += entries
        if (unrecorded := self._unrecorded_entries) is not None:
            unrecorded += entries
            if events:
                hidden_entry = self._cipher.encrypt_entries(self._recorded_size, bytes(unrecorded))
                self._recorded_size += len(unrecorded)
                unrecorded.clear()
                events = _RECORD_FORMAT % (events, hidden_entry.replace(b"\n", ENTRY_SEPARATOR))
                self._recent.append(events)
        return events, entries

    def _build_transcript(self, records: bytes) -> bytes:
        return bytes(self._transcript)


class _ReasoningOption(msgspec.Struct):
    include_reasoning: object = None


def create_recorder(request: Start, cluster_token: bytes) -> Recorder:
    hides_reasoning = (
        b"include_reasoning" in request.body
        and msgspec.json.decode(request.body, type=_ReasoningOption).include_reasoning is False
    )
    if request.is_streaming and not hides_reasoning:
        return Recorder(request)
    return _PrivateRecorder(request, cluster_token)
