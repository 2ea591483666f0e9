"""Runs the shell blocks of docs/tutorial.md as written, except for the ports.

A mock stands in for llama.cpp. With SPOTMESH_TEST_REAL_ENGINE=1, the step that downloads it runs too.
"""

import contextlib
import os
import re
import shlex
import sys

import pytest

from spotmesh.sim.cluster.ports import PortReservation
from tests.support.guide import REPOSITORY_DIRECTORY, read_commands, run_script
from tests.support.llama_server import LONG_ANSWER

TUTORIAL = (REPOSITORY_DIRECTORY / "docs/tutorial.md").read_text()
EXAMPLE_DIRECTORY = REPOSITORY_DIRECTORY / "examples/tutorial"
PORT_COUNT = 10
USES_REAL_ENGINE = os.environ.get("SPOTMESH_TEST_REAL_ENGINE") == "1"
SKIPPED_STEPS = {"1. Install spotmesh"} | (
    set() if USES_REAL_ENGINE else {"3. Install the engine and a model"}
)


def replace_ports(text, first_port):
    return re.sub(r"(?<=127\.0\.0\.1:)840(\d)", lambda match: str(first_port + int(match[1])), text)


def copy_examples(directory, first_port):
    (directory / "examples/tutorial").mkdir(parents=True)
    (directory / "examples/real_engine").symlink_to(REPOSITORY_DIRECTORY / "examples/real_engine")
    for path in EXAMPLE_DIRECTORY.iterdir():
        (directory / "examples/tutorial" / path.name).write_text(replace_ports(path.read_text(), first_port))


def install_mock_engine(directory):
    executable = directory / "tutorial/llama/bin/llama-server"
    executable.parent.mkdir(parents=True)
    executable.write_text(
        f"#!/bin/sh\ncd {shlex.quote(str(REPOSITORY_DIRECTORY))}\n"
        f'exec {shlex.quote(sys.executable)} -m tests.support.llama_server "$@"\n'
    )
    executable.chmod(0o755)


@pytest.mark.external
def test_answer_survives_a_reclaim_and_a_router_kill(tmp_path):
    steps = [step for step in re.findall(r"^## (\d\. .+)$", TUTORIAL, re.M) if step not in SKIPPED_STEPS]
    script = "".join(read_commands("tutorial.md", step) for step in steps)
    if not USES_REAL_ENGINE:
        install_mock_engine(tmp_path)
    with contextlib.closing(PortReservation()) as ports:
        first_port = ports.allocate_ports(PORT_COUNT)
        copy_examples(tmp_path, first_port)
        output = run_script("set -o pipefail\n" + replace_ports(script, first_port), tmp_path)
    assert "[running: python reclaim.py" in output and "The answer survived its replica." in output
    assert "[running: kill -KILL" in output and "The answer survived its router." in output
    expected_text = "class Stack:" if USES_REAL_ENGINE else LONG_ANSWER
    assert expected_text in (tmp_path / "tutorial/expected.txt").read_text()


@pytest.mark.parametrize(("language", "file_name"), [("yaml", "spotmesh.yaml"), ("python", "ask.py")])
def test_excerpts_are_those_of_the_example_files(language, file_name):
    (excerpt,) = re.findall(rf"```{language}\n(.*?)```", TUTORIAL, re.DOTALL)
    assert set(excerpt.splitlines()) <= set((EXAMPLE_DIRECTORY / file_name).read_text().splitlines())
