"""Paths in a run directory, and its JSON files."""

from dataclasses import dataclass
from pathlib import Path
from typing import TypeVar

import msgspec

T = TypeVar("T")


class RecordError(Exception):
    """A file of a run directory is missing, truncated or malformed. The message names the file."""


@dataclass(frozen=True)
class RunDirectory:
    path: Path

    @property
    def scenario_file(self) -> Path:
        return self.path / "scenario.json"

    @property
    def metadata_file(self) -> Path:
        return self.path / "run.json"

    @property
    def end_file(self) -> Path:
        return self.path / "end.json"

    @property
    def faults_file(self) -> Path:
        return self.path / "faults.jsonl"

    @property
    def status_file(self) -> Path:
        return self.path / "status.jsonl"

    @property
    def store_file(self) -> Path:
        return self.path / "store.jsonl"

    @property
    def processes_file(self) -> Path:
        return self.path / "processes.jsonl"

    @property
    def hosts_file(self) -> Path:
        return self.path / "hosts.jsonl"

    @property
    def addresses_file(self) -> Path:
        return self.path / "addresses.jsonl"

    @property
    def unanswered_file(self) -> Path:
        return self.path / "unanswered.jsonl"

    @property
    def logs_directory(self) -> Path:
        return self.path / "logs"

    @property
    def report_file(self) -> Path:
        return self.path / "report.json"

    @property
    def timeline_file(self) -> Path:
        return self.path / "timeline.png"

    @property
    def overflow_directory(self) -> Path:
        return self.engines_directory / "overflow"

    @property
    def engines_directory(self) -> Path:
        return self.path / "engines"

    @property
    def stalls_directory(self) -> Path:
        return self.path / "stalls"

    @property
    def clients_directory(self) -> Path:
        return self.path / "clients"

    @property
    def lengths_file(self) -> Path:
        """A copy of traffic.lengths or traffic.conversations, so that another machine can check the run."""
        return self.clients_directory / "lengths.csv"

    def get_audit_file(self, region: str) -> Path:
        return self.path / "markets" / f"{region}.jsonl"

    def get_engine_file(self, machine_id: str, pid: int) -> Path:
        return self.engines_directory / f"{machine_id}.{pid}.bin"

    def get_stall_file(self, instance_name: str, pid: int) -> Path:
        return self.stalls_directory / f"{instance_name}.{pid}.bin"

    def get_history_file(self, generator_index: int) -> Path:
        return self.clients_directory / f"{generator_index}.bin"

    def get_progress_file(self, generator_index: int) -> Path:
        return self.clients_directory / f"{generator_index}.json"


class JsonLinesWriter:
    """Appends each record with one system call, so that SIGKILL loses none."""

    def __init__(self, path: Path) -> None:
        path.parent.mkdir(parents=True, exist_ok=True)
        self._file = path.open("ab", buffering=0)

    def write(self, record: object) -> None:
        self._file.write(msgspec.json.encode(record) + b"\n")

    def close(self) -> None:
        self._file.close()


def write_json(path: Path, record: object) -> None:
    """Replace the file atomically."""
    path.parent.mkdir(parents=True, exist_ok=True)
    temporary_path = path.with_name(path.name + ".tmp")
    temporary_path.write_bytes(msgspec.json.format(msgspec.json.encode(record)) + b"\n")
    temporary_path.replace(path)


def read_bytes(path: Path) -> bytes:
    try:
        return path.read_bytes()
    except OSError as error:
        raise RecordError(f"{path}: {error.strerror}") from None


def read_json(path: Path, record_type: type[T]) -> T:
    try:
        return msgspec.json.decode(read_bytes(path), type=record_type)
    except msgspec.DecodeError as error:
        raise RecordError(f"{path}: {error}") from None
