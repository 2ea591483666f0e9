"""An internal error in any process's log fails the run, although no client noticed it."""

import json
import shutil
import subprocess
import sys

import pytest

from spotmesh.sim.check import check_run
from tests.support.recorded_run import assert_violated

PROGRAM = """
import asyncio, logging
from spotmesh.router.errors import log_internal_error
from spotmesh.runtime.process import run_process

async def fail():
    raise KeyError

class Finalized:
    def __del__(self):
        raise KeyError

async def serve():
    {}
    await asyncio.sleep(0.01)

run_process(serve)
"""


def check_program(run, statement):
    run.add_attempt()
    run.write()
    with (run.directory.logs_directory / "router-east.log").open("wb") as log_file:
        subprocess.run([sys.executable, "-c", PROGRAM.format(statement)], stderr=log_file)
    return check_run([run.directory.path], draws_timeline=False)


@pytest.mark.parametrize(
    "statement",
    [
        "raise KeyError",
        "raise ExceptionGroup('', [KeyError()])",
        "log_internal_error(KeyError())",
        "logging.warning('cutting a stream', exc_info=KeyError())",
        "asyncio.get_running_loop().call_soon(lambda: 1 / 0)",
        "asyncio.create_task(fail())",
        "asyncio.get_running_loop().call_exception_handler({'message': 'Task was destroyed'})",
        "fail()",
        "Finalized()",
    ],
)
def test_internal_error_fails_the_run(run, statement):
    assert_violated(check_program(run, statement), "no_internal_error", "logged an internal error")


def test_handled_failure_and_a_clients_text_do_not(run):
    text = json.dumps({"exception": "x"}) + "\nTraceback (most recent call last):"
    assert check_program(run, f"logging.error('ledger cannot commit', extra={{'tenant': {text!r}}})").passed


def test_run_without_its_logs_is_not_valid(run):
    run.add_attempt()
    run.write()
    shutil.rmtree(run.directory.logs_directory)
    (reason,) = check_run([run.directory.path], draws_timeline=False).invalid_reasons
    assert reason.endswith("logs is missing")
