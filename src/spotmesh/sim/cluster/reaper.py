"""Kills a run's process groups when the harness exits, however it exits.

The harness holds this process's standard input, and writes the list of live groups as a line on each change.
"""

import contextlib
import os
import signal
import sys
from collections import deque


def kill_groups_at_end_of_input() -> None:
    for last_line in deque(sys.stdin, maxlen=1):
        for group_id in last_line.split():
            with contextlib.suppress(ProcessLookupError):
                os.killpg(int(group_id), signal.SIGKILL)


if __name__ == "__main__":
    kill_groups_at_end_of_input()
