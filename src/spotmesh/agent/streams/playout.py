"""Assigns a link's outputs to the flushes at which the worker sends them to clients. Performs no I/O.

A frame costs as much as seven sends to clients, and two packets. So a link with few streams sends one frame
for several flushes, and the worker plays it out (journal/decisions/link-playout.md). A stream's *lead* is the
number of flushes for which it has output in advance. It starts at 0, and grows while each token gets a flush
of its own. Clients get output at every flush either way, so a stall causes no longer gap than without a lead.
"""

from collections import defaultdict
from collections.abc import Iterable

from spotmesh.protocol.frames import merge_outputs

Output = tuple[int, bytes, bytes]
"""A stream ID, an HTTP chunk or nothing, and its transcript entry."""


class PlayoutSchedule:
    """Flushes are numbered by time. A stream's outputs never get decreasing numbers."""

    def __init__(self) -> None:
        self.ramping_ids: set[int] = set()
        """The streams whose lead is below the maximum. Their outputs should be added token by token."""
        self.entries: dict[int, bytes] = {}
        """For every stream that has unsent output."""
        self.size = 0
        """Of the unsent outputs and entries, in bytes."""
        self._outputs: defaultdict[int, dict[int, bytes]] = defaultdict(dict)
        """Unsent, by flush number and stream ID."""
        self._last_numbers: dict[int, int] = {}
        self._last_sent_number = 0

    def add_outputs(self, outputs: Iterable[Output], number: int, max_lead: int) -> None:
        """number is that of the earliest flush that can take them."""
        entries, last_numbers, max_number = self.entries, self._last_numbers, number + max_lead
        for stream_id, output, entry in outputs:
            entries[stream_id] = entries.get(stream_id, b"") + entry
            self.size += len(output) + len(entry)
            if not output:
                continue
            due_number = last_numbers.get(stream_id, 0)
            if due_number < max_number:
                last_numbers[stream_id] = due_number = max(due_number + 1, number)
            if due_number < max_number:
                self.ramping_ids.add(stream_id)
            else:
                self.ramping_ids.discard(stream_id)
            due_outputs = self._outputs[due_number]
            due_outputs[stream_id] = due_outputs.get(stream_id, b"") + output

    def can_skip_flush(self, number: int) -> bool:
        """Return whether outputs wait, and all of them for later flushes."""
        return min(self._outputs, default=number) > number

    def is_idle(self, number: int) -> bool:
        """Return whether neither this schedule nor the worker holds output after flush `number`."""
        return not self.entries and self._last_sent_number <= number

    def take_frame(self, number: int) -> tuple[list[Output], int, list[dict[int, bytes]]]:
        """Return the outputs that are due, and AgentFrame's held_count and later_outputs."""
        held_count, last_number = max(0, self._last_sent_number - number), max(self._outputs, default=0)
        later_outputs = [self._outputs.pop(each, {}) for each in range(number + 1, last_number + 1)]
        self._last_sent_number = max(self._last_sent_number, last_number)
        self._last_numbers = {key: last for key, last in self._last_numbers.items() if last >= number}
        self.ramping_ids.intersection_update(self._last_numbers)
        return self._take_remaining_outputs(), held_count, later_outputs

    def take_all_outputs(self) -> list[Output]:
        """End every lead. The caller must send the result with a held_count of 0."""
        self._last_sent_number = 0
        self._last_numbers.clear()
        self.ramping_ids.clear()
        return self._take_remaining_outputs()

    def discard_stream(self, stream_id: int) -> None:
        self.entries.pop(stream_id, None)
        self.ramping_ids.discard(stream_id)
        for outputs in self._outputs.values():
            outputs.pop(stream_id, None)

    def _take_remaining_outputs(self) -> list[Output]:
        merged: dict[int, bytes] = {}
        for _, outputs in sorted(self._outputs.items()):
            merged = merge_outputs(merged, outputs)
        entries, self.entries, self.size = self.entries, {}, 0
        self._outputs.clear()
        return [(stream_id, merged.get(stream_id, b""), entry) for stream_id, entry in entries.items()]
