"""Reads the errors and the exits of a cluster's processes from their logs."""

import json
import re

MAX_LINE_LENGTH = 300
PLAIN_ERROR_PARTS = ("Traceback (most recent", "Exception ignored", "Fatal Python error", "was never awaited")
HARNESS_EXIT = re.compile(r"([\w.-]+) exited unexpectedly with code")
WORKER_EXIT = re.compile(r'"message": "worker \d+ ended with exit code')


def read_log_lines(directory):
    for path in sorted([*directory.glob("*.log"), *directory.glob("run/logs/*.log")]):
        for line in path.read_text(errors="replace").splitlines():
            yield path, line


def is_internal_error(line):
    try:
        fields = dict(json.loads(line))
    except (ValueError, TypeError):
        return any(part in line for part in PLAIN_ERROR_PARTS)
    return "exception" in fields or (fields.get("logger"), fields.get("level")) == ("asyncio", "error")


def list_logged_errors(directory):
    lines = read_log_lines(directory)
    return [f"{path}: {line[:MAX_LINE_LENGTH]}" for path, line in lines if is_internal_error(line)]


def list_exits(directory):
    """The harness logs the exits of instances and replicas, and a router those of its workers."""
    names = []
    for path, line in read_log_lines(directory):
        if match := HARNESS_EXIT.search(line):
            names.append(match[1])
        elif WORKER_EXIT.search(line) and path.parent != directory:
            names.append(f"{path.stem.removesuffix('-restarted')} worker")
    return names


def list_stalled_workers(faults):
    """A router may replace a worker that a fault has paused. The audit pauses one at a time."""
    return [f"{fault.router} worker" for fault in faults if fault.role == "worker"]
