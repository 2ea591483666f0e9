"""Timed events that several processes append to files in the working directory."""

import json
import time
from pathlib import Path


def append_event(file, kind, value=0.0):
    file.write(json.dumps([time.time(), kind, value]) + "\n")


def read_events(pattern, kind, start_time=0.0, end_time=float("inf")):
    lines = [line for path in Path().glob(pattern) for line in path.read_text().split("\n")[:-1]]
    events = map(json.loads, lines)
    return sorted((at, value) for at, name, value in events if name == kind and start_time <= at < end_time)
