"""Sums usage files into a bill. Performs no I/O."""

import sys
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


def _rank_losses(losses: WorkerLosses) -> tuple[int, bool]:
    return losses.dropped_count + losses.interrupted_count, losses.has_ended


class _Exchanges:
    """What the records of one response prove about its usage, whatever a client wrote into a transcript."""

    __slots__ = ("_first_record", "_max_cached_tokens", "_min_completion_tokens", "_sent_counts")

    def __init__(self) -> None:
        self._first_record: UsageRecord | None = None
        """One with output and without a continuation, so that no transcript has affected its prompt."""
        self._min_completion_tokens = 0
        self._max_cached_tokens = sys.maxsize
        self._sent_counts: dict[str, int] = {}
        """By continuation_id."""

    def add_record(self, record: UsageRecord) -> None:
        if record.sent_tokens and not record.continuation_id:
            records = self._first_record or record, record
            self._first_record = max(
                records, key=lambda each: (not each.is_prompt_estimate, each.prompt_tokens)
            )
        if record.outcome == "completed":
            self._max_cached_tokens = min(self._max_cached_tokens, record.cached_tokens)
        if record.sent_tokens or record.outcome == "completed":
            self._min_completion_tokens = max(self._min_completion_tokens, record.completion_tokens)
        if record.prompt_tokens:
            earlier_count = self._sent_counts.get(record.continuation_id, 0)
            self._sent_counts[record.continuation_id] = max(earlier_count, record.sent_tokens)

    def correct_usage(self, usage: TokenUsage) -> TokenUsage:
        """A failure can lose what one answer had sent, so the longest is left out of the sum."""
        if not any(self._sent_counts):
            return usage
        sent_count = sum(self._sent_counts.values()) - max(self._sent_counts.values())
        completion_tokens = max(usage.completion_tokens, self._min_completion_tokens, sent_count)
        prompt_tokens = usage.prompt_tokens
        if first := self._first_record:
            # Output that the usage lacks may be in its prompt, as with agents of 0.4.0.
            min_count = (
                min(first.prompt_tokens, prompt_tokens) if first.is_prompt_estimate else first.prompt_tokens
            )
            prompt_tokens = max(prompt_tokens + usage.completion_tokens - completion_tokens, min_count)
        cached_tokens = min(usage.cached_tokens, self._max_cached_tokens, prompt_tokens)
        return TokenUsage(prompt_tokens, completion_tokens, cached_tokens)


class UsageTotals:
    """Lines may come in any order, and more than once."""

    def __init__(self) -> None:
        self.records: dict[str, UsageRecord] = {}
        """By ID, the one record that counts. get_usage() has its counts."""
        self._exchanges: dict[str, _Exchanges] = {}
        """By ID, if it has several records."""
        self.losses: dict[str, WorkerLosses] = {}
        self._last_times: dict[str, float] = {}
        """By worker."""

    def add_lines(self, lines: Iterable[bytes]) -> int:
        """Return the number of damaged lines. Raise ValueError if the lines are not those of a usage file."""
        damaged_count, is_usage_file = 0, False
        for line in filter(bytes.strip, lines):
            try:
                item = _decode_line(line)
            except (msgspec.DecodeError, UnicodeDecodeError):
                # A power loss can cut a file's only line.
                is_usage_file |= line.startswith(b'{"type":"') and not line.rstrip().endswith(b"}")
                damaged_count += 1
                continue
            is_usage_file = True
            self._last_times[item.worker] = max(item.time, self._last_times.get(item.worker, 0.0))
            if isinstance(item, UsageRecord):
                self._add_record(item)
            else:
                earlier = self.losses.get(item.worker, item)
                self.losses[item.worker] = max(earlier, item, key=_rank_losses)
        if damaged_count and not is_usage_file:
            raise ValueError(
                "expected usage records, as JSON lines in UTF-8, or compressed with gzip, bzip2 or xz"
            )
        return damaged_count

    def _add_record(self, record: UsageRecord) -> None:
        if (earlier := self.records.setdefault(record.id, record)) != record:
            exchanges = self._exchanges.setdefault(record.id, _Exchanges())
            exchanges.add_record(earlier)
            exchanges.add_record(record)
            self.records[record.id] = max(earlier, record, key=_rank_record)

    def get_usage(self, record: UsageRecord) -> TokenUsage:
        usage = TokenUsage(record.prompt_tokens, record.completion_tokens, record.cached_tokens)
        return exchanges.correct_usage(usage) if (exchanges := self._exchanges.get(record.id)) else usage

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
                totals.update(self.get_usage(record)._asdict(), requests=1)
        for dropped in (each for losses in self.losses.values() for each in losses.dropped_totals):
            if start_time <= dropped.time < end_time and not dropped.may_repeat:
                totals = groups[tuple(getattr(dropped, field, "") for field in fields)]
                totals.update({name: getattr(dropped, name) for name in TOTAL_FIELDS})
        return groups
