"""Reads the generators' histories one at a time, and verifies that they are whole."""

from collections.abc import Iterator
from dataclasses import dataclass
from functools import cached_property

import numpy as np
from numpy.typing import NDArray

from spotmesh.sim.check.exposure import Mask
from spotmesh.sim.check.report import MAX_EXAMPLES
from spotmesh.sim.check.run import RecordArray, Run, parse_binary_records
from spotmesh.sim.records import RecordError, RunDirectory, read_json
from spotmesh.sim.records.files import read_bytes
from spotmesh.sim.records.history import (
    EXCHANGE_FIELDS,
    RECORD,
    RECORD_FIELDS,
    AttemptRecord,
    Flag,
    Outcome,
    TrafficProgress,
    get_exchanges_file,
)

REFUSAL_STATUSES = (429, 503)
MAX_STALLED_SHARE = 0.05


@dataclass(frozen=True)
class History:
    generator_index: int
    attempts: RecordArray
    exchanges: RecordArray
    """Of the attempts that reconnected, in the order of the attempts and then of time."""
    request_keys: NDArray[np.uint64]
    """Sorted, each once."""
    request_indexes: NDArray[np.intp]
    """For each attempt, the index of its request in request_keys."""
    progress: TrafficProgress

    @property
    def is_sent(self) -> Mask:
        """Whether each attempt is the client's own, and reached a router."""
        return ~self.has_flag(Flag.DUPLICATE) & ~self.has_outcome(Outcome.CONNECT_FAILED)

    @property
    def is_refusal(self) -> Mask:
        is_error_before_content = self.has_outcome(Outcome.ERROR_EVENT) & np.isnan(
            self.attempts.first_content_s
        )
        return np.asarray(np.isin(self.attempts.status, REFUSAL_STATUSES) | is_error_before_content)

    @cached_property
    def first_indexes(self) -> NDArray[np.int64]:
        """For each request, the index of the first attempt that was sent, or of another if none was."""
        return self.choose_first_attempts(self.is_sent)

    def has_flag(self, flag: int) -> Mask:
        return np.asarray(self.attempts.flag_bits & int(flag) != 0)

    def has_outcome(self, *outcomes: Outcome) -> Mask:
        return np.isin(self.attempts.outcome, outcomes)

    def has_exchange(self, mask: Mask) -> Mask:
        """Return whether each attempt has one of the exchanges in mask."""
        return np.bincount(self.exchanges.attempt_index[mask], minlength=len(self.attempts)) > 0

    def count_by_request(self, mask: Mask) -> NDArray[np.intp]:
        return np.bincount(self.request_indexes[mask], minlength=len(self.request_keys))

    def choose_attempts(self, ranks: NDArray[np.int64]) -> NDArray[np.int64]:
        """Return, for each request, the index of its attempt with the highest rank, the last among equals."""
        count = len(self.attempts)
        scores = np.full(len(self.request_keys), np.iinfo(np.int64).min)
        np.maximum.at(scores, self.request_indexes, ranks * count + np.arange(count))
        return np.asarray(scores % max(count, 1))

    def choose_first_attempts(self, mask: Mask) -> NDArray[np.int64]:
        """Return, for each request, the index of its first attempt in mask, or of another if none is."""
        return self.choose_attempts(mask * np.arange(len(mask), 0, -1))


def describe_attempts(run: Run, history: History, mask: Mask) -> list[str]:
    rows = history.attempts[np.flatnonzero(mask)[:MAX_EXAMPLES]].tolist()
    return [
        f"request {attempt.request_key:016x}, sent at {attempt.due_s + attempt.send_s:.3f} s to "
        f"{run.metadata.routers[attempt.router_index].name}: status {attempt.status}, "
        f"{Outcome(attempt.outcome).name.lower()} after {attempt.end_s - attempt.send_s:.3f} s, "
        f"{attempt.received_tokens} of {attempt.output_tokens} tokens"
        + (_describe_tokens(attempt) if attempt.received_tokens else "")
        for attempt in map(AttemptRecord._make, rows)
    ]


def _describe_tokens(attempt: AttemptRecord) -> str:
    first_content_s = attempt.first_content_s - attempt.send_s
    return f", first after {first_content_s:.3f} s, longest gap {attempt.max_gap_s:.3f} s"


def read_histories(run: Run) -> Iterator[History]:
    request_keys = [np.zeros(0, np.uint64)]
    lost_count = 0
    for index in range(len(run.metadata.generator_hosts)):
        directories = [item for item in run.directories if item.get_history_file(index).exists()]
        if len(directories) != 1:
            run.problems.append(f"generator {index} has {len(directories)} histories; expected 1")
        for directory in directories:
            history = _read_history(run, directory, index)
            request_keys.append(history.request_keys)
            lost_count += history.progress.forwarded_count
            yield history
    if lost_count:
        run.problems.append(f"{lost_count} requests were forwarded to a generator that did not take them")
    keys = np.sort(np.concatenate(request_keys))
    if shared_count := np.count_nonzero(keys[1:] == keys[:-1]):
        run.problems.append(f"{shared_count} request IDs are in more than one history")
    if run.metadata.generator_hosts and not len(keys):
        run.problems.append("the histories have no request")


def _read_history(run: Run, directory: RunDirectory, index: int) -> History:
    path = directory.get_history_file(index)
    data = read_bytes(path)
    attempts = parse_binary_records(data, RECORD_FIELDS)
    exchanges_file = get_exchanges_file(path)
    exchanges = parse_binary_records(
        read_bytes(exchanges_file) if exchanges_file.exists() else b"", EXCHANGE_FIELDS
    )
    exchanges = exchanges[exchanges.attempt_index < len(attempts)]
    request_keys, request_indexes = np.unique(attempts.request_key, return_inverse=True)
    try:
        progress = read_json(directory.get_progress_file(index), TrafficProgress)
    except RecordError as error:
        run.problems.append(str(error))
        return History(index, attempts, exchanges, request_keys, request_indexes, TrafficProgress())
    if not progress.is_finished:
        run.problems.append(f"generator {index} did not finish")
    elif (len(data), len(request_keys)) != (progress.attempt_count * RECORD.size, progress.request_count):
        run.problems.append(
            f"{path} has {len(data) / RECORD.size:g} attempts of {len(request_keys)} requests; "
            f"the generator made {progress.attempt_count} of {progress.request_count}"
        )
    elif len(exchanges) != progress.exchange_count:
        run.problems.append(f"{exchanges_file} has {len(exchanges)} of {progress.exchange_count} exchanges")
    if progress.stalled_s > MAX_STALLED_SHARE * run.scenario.duration_s:
        run.problems.append(
            f"generator {index} was overloaded: its loop stalled for {progress.stalled_s:.1f} s"
        )
    if progress.local_error_count:
        run.problems.append(
            f"generator {index} lacked descriptors, ports or memory {progress.local_error_count} times"
        )
    return History(index, attempts, exchanges, request_keys, request_indexes, progress)
