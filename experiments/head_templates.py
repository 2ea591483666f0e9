"""Skips the HTTP parser for a head that differs from an earlier one only in its length and ID.

Compares that with the product, drawing the variant for each request (journal/decisions/http-front-end.md):

    python -m experiments.head_templates [BATCH_SIZE]
"""

import asyncio
import random
import re
import sys
import tempfile
import time
from collections import defaultdict
from pathlib import Path

import uvloop

from benchmarks import request_path
from spotmesh.router.http.request_reader import HttpRequest, RequestReader

split_head = re.compile(rb"\r\n(?:Idempotency-Key: ([!-~]+)|Content-Length: ([0-9]{1,8}))(?=\r\n)").split
parse_data = RequestReader.parse_data
templates = {}
durations_us = defaultdict(list)


def parse_with_templates(reader, data):
    body_offset = data.find(b"\r\n\r\n") + 4
    parts = split_head(data[:body_offset])
    template = templates.get(key := (parts[0], parts[3], parts[6]))
    if template is None or reader._target_parts or len(data) != body_offset + int(parts[5]):
        parse_data(reader, data)
        templates[key] = reader._queue[-1]
        return
    headers = template.headers | {b"idempotency-key": parts[1]}
    request = HttpRequest(
        template.method, template.target, headers, "1.1", True, template.budget, data[body_offset:]
    )
    reader.check_head(request)
    reader._queue.append(request)


def time_random_variant(reader, data):
    variant = random.choice((parse_data, parse_with_templates))
    started_ns = time.perf_counter_ns()
    variant(reader, data)
    durations_us[variant.__name__].append((time.perf_counter_ns() - started_ns) / 1000)


if __name__ == "__main__":
    RequestReader.parse_data = time_random_variant
    batch_size = int(sys.argv[1]) if sys.argv[1:] else 1
    with (
        tempfile.TemporaryDirectory() as directory,
        asyncio.Runner(loop_factory=uvloop.new_event_loop) as runner,
    ):
        runner.run(request_path.measure_requests(Path(directory), batch_size))
    for name, values in sorted(durations_us.items()):
        print(f"{name} {request_path.compute_mean(values):.0f} µs")
