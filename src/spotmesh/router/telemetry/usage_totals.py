"""Sums usage files into a bill. Performs no I/O."""

from collections import Counter, defaultdict
from collections.abc import Iterable, Sequence

import msgspec

from spotmesh.protocol.usage import TokenUsage, UsageRecord, WorkerLosses

GROUP_FIELDS = ("key_name", "key_id", "tenant", "outcome", "region", "revision", "endpoint", "is_flex")
TOTAL_FIELDS = ("requests", *TokenUsage._fields)

_decode_line = msgspec.json.Decoder(UsageRecord | WorkerLosses).decode


def _rank_record(record: UsageRecord) -> tuple[bool, int, int]:
    """The client has the usage of the last completed exchange. Without one, the longest counts."""
    is_completed = record.outcome == "completed"
    token_count = record.prompt_tokens + record.completion_tokens
    return is_completed, record.reconnect_count if is_completed else 0, token_count


class UsageTotals:
    """Lines may come in any order, and more than once."""

    def __init__(self) -> None:
        self.records: dict[str, UsageRecord] = {}
        """By ID, the one record that counts."""
        self.losses: dict[str, WorkerLosses] = {}
        self.damaged_line_count = 0
        self._last_times: dict[str, float] = {}
        """By worker."""

    def add_lines(self, lines: Iterable[bytes]) -> None:
        for line in filter(bytes.strip, lines):
            try:
                item = _decode_line(line)
            except (msgspec.DecodeError, UnicodeDecodeError):
                self.damaged_line_count += 1
                continue
            self._last_times[item.worker] = max(item.time, self._last_times.get(item.worker, 0.0))
            if isinstance(item, UsageRecord):
                self.records[item.id] = max(self.records.get(item.id, item), item, key=_rank_record)
            else:
                earlier = self.losses.get(item.worker, item)
                self.losses[item.worker] = max(
                    earlier, item, key=lambda each: (each.has_ended, each.dropped_count)
                )

    def list_open_workers(self) -> dict[str, float]:
        """Return the time of the last line of each worker that still runs, or whose machine has failed."""
        ended_workers = {worker for worker, losses in self.losses.items() if losses.has_ended}
        return {worker: time for worker, time in self._last_times.items() if worker not in ended_workers}

    def sum_groups(
        self, fields: Sequence[str], start_time: float, end_time: float
    ) -> dict[tuple[object, ...], Counter[str]]:
        groups: dict[tuple[object, ...], Counter[str]] = defaultdict(Counter)
        for record in self.records.values():
            if start_time <= record.time < end_time:
                totals = groups[tuple(getattr(record, field) for field in fields)]
                totals.update({name: getattr(record, name) for name in TokenUsage._fields}, requests=1)
        return groups
