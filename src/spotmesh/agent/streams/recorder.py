"""Frames one answer's output as records (docs/resume-protocol.md), and keeps a copy. Performs no I/O."""

import msgspec

from spotmesh.agent.answer.transcript import SEAL_ENTRY
from spotmesh.agent.engine import OutputSource
from spotmesh.protocol.envelope import BLOCK_END, CHECKPOINT_PREFIX, ENTRY_SEPARATOR
from spotmesh.protocol.frames import Attached, Finish, MarkNonResumable, Start, StreamMessage, format_chunk

_RECORD_FORMAT = b"%b" + CHECKPOINT_PREFIX + b"%b" + BLOCK_END


class _FinalOutput:
    """Replaces the engine's source at the end of an answer, because that source refers to the prompt."""

    def __init__(self, output: tuple[bytes, bytes]) -> None:
        self._output = output

    def take_output(self) -> tuple[bytes, bytes]:
        output, self._output = self._output, (b"", b"")
        return output


_NO_OUTPUT = _FinalOutput((b"", b""))


class Recorder:
    """Implements OutputSource in front of `source`."""

    __slots__ = (
        "_client_transcript_size",
        "_records",
        "_seals",
        "_shares_transcript",
        "_transcript",
        "finish",
        "source",
    )

    def __init__(self, request: Start) -> None:
        self.source: OutputSource = _NO_OUTPUT
        self.finish: Finish | None = None
        self._records = bytearray()
        self._transcript = bytearray(request.transcript)
        self._client_transcript_size = request.client_transcript_size
        self._seals: list[MarkNonResumable] = []
        self._shares_transcript = request.is_streaming and not _hides_reasoning(request.body)

    @property
    def record_size(self) -> int:
        return len(self._records)

    @property
    def size(self) -> int:
        finish_size = len(self.finish.end) + len(self.finish.last_output) if self.finish else 0
        return len(self._records) + len(self._transcript) + finish_size

    def take_output(self) -> tuple[bytes, bytes]:
        """This is the hot path."""
        events, entries = self.source.take_output()
        if self._shares_transcript and (events or entries):
            events = _RECORD_FORMAT % (events, entries.replace(b"\n", ENTRY_SEPARATOR))
        elif events:
            events = _RECORD_FORMAT % (events, SEAL_ENTRY.replace(b"\n", ENTRY_SEPARATOR))
        self._records += events
        self._transcript += entries
        return events, entries

    def record_seal(self, seal: MarkNonResumable) -> None:
        self._seals.append(seal)

    def record_finish(self, finish: Finish) -> None:
        self.finish, self.source = finish, _FinalOutput(self.source.take_output())

    def clear(self) -> None:
        """No replay is possible afterwards."""
        self._records.clear()
        self._transcript.clear()

    def build_replay(self, stream_id: int, offset: int) -> list[StreamMessage]:
        """Return all that follows offset bytes of records, including the output that no flush has taken."""
        self.take_output()
        records = bytes(self._records[offset:])
        output = records and format_chunk(records)
        messages: list[StreamMessage] = [
            Attached(stream_id, output, bytes(self._transcript), self._client_transcript_size),
            *(MarkNonResumable(stream_id, seal.may_resume) for seal in self._seals),
        ]
        if self.finish:
            messages.append(msgspec.structs.replace(self.finish, stream_id=stream_id))
        return messages


class _ReasoningOption(msgspec.Struct):
    include_reasoning: object = None


def _hides_reasoning(body: bytes) -> bool:
    """The transcript of such an answer holds text that the client must not see."""
    return b"include_reasoning" in body and _decode_reasoning_option(body).include_reasoning is False


_decode_reasoning_option = msgspec.json.Decoder(_ReasoningOption).decode
