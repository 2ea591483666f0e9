"""Assigns a link's outputs to the flushes at which the worker sends them to clients. Performs no I/O.

A frame costs two packets, and a system call at both ends. So a link with few streams sends one frame for
several flushes, and the worker plays it out (journal/decisions/link-playout.md). A stream's *lead* is the
number of flushes for which it has output in advance. It starts at 0, and grows while each token gets a flush
of its own. Clients get output at every flush either way, so a stall causes no longer gap than without a lead.
"""

from collections import defaultdict
from collections.abc import Mapping
from typing import Protocol

from spotmesh.protocol.frames import AgentFrame, encode_entries, merge_outputs


class ChunkSource(Protocol):
    output_size: int
    transcript_size: int
    """The totals of take_chunk(), for AgentFrame.output_sizes and transcript_sizes."""

    def take_chunk(self) -> tuple[bytes, bytes]:
        """Return an HTTP chunk or nothing, and its transcript entry. Never raises."""


Output = tuple[int, bytes, bytes, ChunkSource]
"""A stream ID, its chunks, their transcript entries, and their source."""


class PlayoutSchedule:
    """Flushes are numbered by time. A stream's outputs never get decreasing numbers."""

    def __init__(self) -> None:
        self.ramping_ids: set[int] = set()
        """The streams whose lead is below the maximum. Their outputs should be added token by token."""
        self.size = 0
        """Of the unsent chunks and entries, in bytes."""
        self._entries: defaultdict[int, bytes] = defaultdict(bytes)
        self._sources: dict[int, ChunkSource] = {}
        """Both have every stream with unsent output, in the same order."""
        self._outputs: defaultdict[int, dict[int, bytes]] = defaultdict(dict)
        """Unsent, by flush number and stream ID."""
        self._last_numbers: dict[int, int] = {}
        self._last_sent_number = 0

    def add_outputs(self, sources: Mapping[int, ChunkSource], number: int, max_lead: int) -> None:
        """number is that of the earliest flush that can take them. This is the hot path."""
        entries, last_numbers, max_number = self._entries, self._last_numbers, number + max_lead
        self._sources.update(sources)
        for stream_id, source in sources.items():
            chunk, entry = source.take_chunk()
            entries[stream_id] += entry
            self.size += len(chunk) + len(entry)
            if not chunk:
                continue
            due_number = last_numbers.get(stream_id, 0) + 1
            if due_number == max_number:
                last_numbers[stream_id] = due_number
                self._outputs[due_number][stream_id] = chunk
            elif due_number < max_number:
                last_numbers[stream_id] = due_number = max(due_number, number)
                self._outputs[due_number][stream_id] = chunk
            else:
                outputs = self._outputs[due_number - 1]
                outputs[stream_id] = outputs.get(stream_id, b"") + chunk
            if due_number < max_number:
                self.ramping_ids.add(stream_id)
            elif self.ramping_ids:
                self.ramping_ids.discard(stream_id)

    def can_skip_flush(self, number: int) -> bool:
        """Return whether outputs wait, and all of them for later flushes."""
        return bool(self._outputs) and min(self._outputs) > number

    def is_idle(self, number: int) -> bool:
        """Return whether neither this schedule nor the worker holds output after flush `number`."""
        return not self._entries and self._last_sent_number <= number

    def fill_frame(self, frame: AgentFrame, number: int) -> None:
        """Move all unsent outputs into a frame that has none."""
        outputs, last_number = self._outputs, max(self._outputs) if self._outputs else 0
        frame.later_outputs = [outputs.pop(each, {}) for each in range(number + 1, last_number + 1)]
        if self._last_sent_number > number:
            frame.held_count = self._last_sent_number - number
        if last_number > self._last_sent_number:
            self._last_sent_number = last_number
        get_output, entries = self._take_merged_outputs().get, self._entries
        frame.stream_ids, frame.transcript = list(entries), encode_entries(list(entries.values()))
        frame.outputs = [get_output(stream_id, b"") for stream_id in entries]
        frame.output_sizes = [source.output_size for source in self._sources.values()]
        frame.transcript_sizes = [source.transcript_size for source in self._sources.values()]
        if len(self._last_numbers) > 2 * len(entries):
            self._last_numbers = {key: last for key, last in self._last_numbers.items() if last >= number}
            self.ramping_ids.intersection_update(self._last_numbers)
        entries.clear()
        self._sources.clear()

    def take_all_outputs(self) -> list[Output]:
        """End every lead. The caller must send the result with a held_count of 0."""
        self._last_sent_number = 0
        self._last_numbers.clear()
        self.ramping_ids.clear()
        outputs, entries, self._entries = self._take_merged_outputs(), self._entries, defaultdict(bytes)
        return [(key, outputs.get(key, b""), entry, self._sources.pop(key)) for key, entry in entries.items()]

    def discard_stream(self, stream_id: int) -> None:
        self._entries.pop(stream_id, None)
        self._sources.pop(stream_id, None)
        self.ramping_ids.discard(stream_id)
        for outputs in self._outputs.values():
            outputs.pop(stream_id, None)

    def _take_merged_outputs(self) -> dict[int, bytes]:
        merged: dict[int, bytes] = {}
        for number in sorted(self._outputs):
            merged = merge_outputs(merged, self._outputs.pop(number))
        self.size = 0
        return merged
