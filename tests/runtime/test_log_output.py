"""A log reader that stalls stops neither a role nor its children."""

import json
import os
import subprocess
import sys

import pytest

from spotmesh.runtime.log_output import LogQueue

TIMEOUT_S = 60
FLOOD_COMMAND = [
    sys.executable,
    "-c",
    "import os\nfor _ in range(2000): [os.write(n, b'x' * 4000) for n in (1, 2)]",
]
ROLE_TEMPLATE = """
import asyncio, logging, sys
from spotmesh.runtime.process import run_process

async def wait_for_exit(child):
    while child.get_exit_code() is None:
        await asyncio.sleep(0.01)
    sys.exit(child.get_exit_code())

async def serve():
    {statements}

run_process(serve)
"""
FLOOD = "[logging.warning('x' * 1000) for _ in range(6000)]"
ENGINE = (
    "from spotmesh.agent.http_engine.server_process import ServerProcess; "
    "child = ServerProcess({!r}); await child.restart(); await wait_for_exit(child)"
)
ETCD = "from spotmesh.store.member.process import EtcdProcess; await wait_for_exit(EtcdProcess({!r}, 0, []))"


def start_role(statements):
    command = [sys.executable, "-c", ROLE_TEMPLATE.format(statements=statements)]
    return subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.PIPE)


@pytest.mark.parametrize(
    ("statements", "expected_exit_code"),
    [
        pytest.param(FLOOD, 0, id="role"),
        pytest.param(f"{FLOOD}; raise RuntimeError", 1, id="crash"),
        pytest.param(ENGINE.format(FLOOD_COMMAND), 0, id="engine"),
        pytest.param(ETCD.format(FLOOD_COMMAND), 0, id="etcd"),
    ],
)
def test_process_finishes_while_nobody_reads_its_output(statements, expected_exit_code):
    with start_role(statements) as process:
        try:
            assert process.wait(TIMEOUT_S) == expected_exit_code
        finally:
            process.kill()


def test_last_lines_and_the_traceback_are_written_before_the_exit():
    with start_role("logging.warning('last line'); raise RuntimeError('cause')") as process:
        lines = process.communicate(timeout=TIMEOUT_S)[1].decode().splitlines()
    assert (json.loads(lines[0])["message"], lines[-1]) == ("last line", "RuntimeError: cause")


def test_output_of_a_child_reaches_the_reader():
    command = [sys.executable, "-c", "import time; print('from the engine', flush=True); time.sleep(600)"]
    with start_role(ENGINE.format(command)) as process:
        try:
            assert process.stderr.readline() == b"from the engine\n"
        finally:
            process.kill()


@pytest.mark.parametrize("is_blocking", [True, False])
def test_each_line_arrives_in_order_or_is_counted_as_dropped(is_blocking):
    read_descriptor, write_descriptor = os.pipe()
    os.set_blocking(write_descriptor, is_blocking)
    queue, line_count, indexes, dropped_count = LogQueue(write_descriptor, max_bytes=10_000), 5000, [], 0
    for index in range(line_count):
        queue.write(json.dumps({"index": index, "padding": "x" * 100}) + "\n")
    with open(read_descriptor, "rb") as pipe:
        while len(indexes) + dropped_count < line_count:
            fields = json.loads(pipe.readline())
            dropped_count += fields.get("dropped_count", 0)
            indexes += [fields["index"]] if "index" in fields else []
    os.close(write_descriptor)
    assert dropped_count and len(indexes) + dropped_count == line_count
    assert indexes == sorted(set(indexes))
