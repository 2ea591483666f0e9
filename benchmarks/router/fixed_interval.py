"""Runs any checkout's replicas.py, optionally with agents that ignore the router's flush interval.

Usage: fixed_interval.py INTERVAL_S|adaptive SCRIPT [ARGUMENT...]
"""

import runpy
import sys

from spotmesh.agent.streams.outbox import Outbox

if __name__ == "__main__":
    _, interval, *sys.argv = sys.argv
    if interval != "adaptive":
        interval_s = float(interval)
        Outbox.flush_interval_s = property(lambda _: interval_s, lambda *_: None)
    runpy.run_path(sys.argv[0], run_name="__main__")
