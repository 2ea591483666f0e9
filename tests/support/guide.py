"""Runs the shell blocks of a guide in docs/."""

import contextlib
import os
import re
import signal
import subprocess
import sys
from pathlib import Path

REPOSITORY_DIRECTORY = Path(__file__).parents[2]


def read_commands(file_name, heading):
    guide = (REPOSITORY_DIRECTORY / "docs" / file_name).read_text()
    section = guide.split(f"# {heading}\n")[1].split("\n##")[0]
    return "".join(re.findall(r"```sh\n(.*?)```", section, re.DOTALL))


def run_script(script, directory):
    environment = os.environ | {"PATH": f"{Path(sys.executable).parent}:{os.environ['PATH']}"}
    with open(directory / "output", "w") as output:
        command = ["bash", "-e", "-c", script]
        shell = subprocess.Popen(
            command, cwd=directory, env=environment, stdout=output, stderr=output, process_group=0
        )
    try:
        shell.wait(240)
    finally:
        with contextlib.suppress(ProcessLookupError):
            os.killpg(shell.pid, signal.SIGTERM)
    text = (directory / "output").read_text()
    assert shell.returncode == 0, text
    return text
