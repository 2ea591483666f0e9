"""Withholds CPU time from one hop after another, and prints what clients saw in each phase.

A scenario's own faults exempt the streams that they touch. These stops do not, like a hypervisor's.
`--replicas 200 --conversations-file FILE` gives the worker the links and requests of coding agents' traffic.
Needs `ss`, 4 idle cores and two per worker. docs/reference/performance.md has the results.
"""

import argparse
import contextlib
import json
import os
import random
import signal
import subprocess
import sys
import time
from collections import Counter
from pathlib import Path
from typing import NamedTuple

import numpy as np
import psutil

from benchmarks.slow_worker import BASE_SCENARIO_FILE, REPLICAS_PER_WORKER
from spotmesh.sim.cluster.throttler import send_signal
from spotmesh.sim.cluster.worker_faults import list_workers
from spotmesh.sim.records.history import RECORD_FIELDS

PHASE_S = 12
MAX_GAP_S = 0.25
AGENT_TRAFFIC = {
    "lengths": None,
    "prompt_scale": 1 / 128,
    "kinds": {"tools": 0.55, "reasoning": 0.35, "text": 0.1},
    "max_output_tokens": 3000,
    "answer_limit": 32000,
    "resuming_share": 1,
}
SEGMENT_COUNTERS = ("segs_in", "segs_out", "data_segs_in", "data_segs_out")


class Phase(NamedTuple):
    role: str = ""
    stop_s: float = 0.0
    run_s: float = PHASE_S
    """The mean of an exponential distribution, after min_run_s."""
    min_run_s: float = 0.0
    is_stop_fixed: bool = False


PHASES = {
    "cold": Phase(),
    "quiet": Phase(),
    "worker-150ms": Phase("worker", 0.15, 0.3, 1.0, is_stop_fixed=True),
    "agent-150ms": Phase("replica", 0.15, 0.3, 1.0, is_stop_fixed=True),
    "half-in-bursts": Phase("worker", 0.05, 0.05, is_stop_fixed=True),
    "half": Phase("worker", 0.005, 0.005),
    "third": Phase("worker", 0.005, 0.0025),
    "fifth": Phase("worker", 0.005, 0.00125),
}


def parse_arguments():
    parser = argparse.ArgumentParser(prog="python -m benchmarks.stalls", description=__doc__)
    parser.add_argument("run_directory", type=Path, help="must not exist")
    parser.add_argument("--phases", nargs="+", choices=PHASES, default=list(PHASES)[:-1])
    parser.add_argument("--workers", type=int, default=1, help="per router")
    parser.add_argument("--routers", type=int, choices=(1, 2, 3), default=1, help="only the first is stopped")
    parser.add_argument("--requests-per-s", type=float, default=200, help="per worker")
    parser.add_argument("--replicas", type=int, default=REPLICAS_PER_WORKER)
    parser.add_argument("--traffic", type=json.loads, default={}, help="JSON with keys of `traffic`")
    parser.add_argument("--conversations-file", type=Path, help="play it as coding agents' traffic")
    parser.add_argument("--source", type=Path, help="the src directory of another commit")
    return parser.parse_args()


def build_scenario(arguments):
    rate = arguments.routers * arguments.workers * arguments.requests_per_s
    traffic = {"requests_per_s": [[0, rate]], "max_output_tokens": 600}
    if arguments.conversations_file:
        traffic |= AGENT_TRAFFIC | {"conversations": str(arguments.conversations_file.resolve(strict=True))}
    return {
        "extends": str(BASE_SCENARIO_FILE),
        "name": "stalls",
        "duration_s": PHASE_S * len(arguments.phases),
        "service": {"max_replicas": arguments.replicas, "min_regions": 1},
        "clouds": {"aws": {"on_demand_capacity": 1000, "api_burst": 1000}},
        "regions": dict.fromkeys(["gcp-virginia", "azure-virginia"][arguments.routers - 1 :]),
        "traffic": traffic | arguments.traffic,
    }


def start_run(arguments, output_directory):
    scenario_file = arguments.run_directory / "scenario.yaml"
    scenario_file.write_text(json.dumps(build_scenario(arguments)))
    command = [
        *(sys.executable, "-m", "spotmesh", "run", scenario_file, "--run-dir", output_directory),
        *("--policy", "on-demand", "--set", "policy.extra_replicas=10000", "--set", "harness.pin_cpus=true"),
        *("--set", "harness.tls=true", "--set", f"routers.*.worker_count={arguments.workers}"),
    ]
    environment = os.environ | ({"PYTHONPATH": str(arguments.source)} if arguments.source else {})
    return subprocess.Popen(command, env=environment, stdout=sys.stderr)


def list_pids(manifest, run_pid):
    markets = [psutil.Process(each["pid"]) for each in manifest["processes"] if each["role"] == "market"]
    children = psutil.Process(run_pid).children(recursive=True)
    return {
        "worker": list_workers(manifest["routers"][0]["pids"][0]),
        "replica": [child.pid for market in markets for child in market.children(recursive=True)],
        "generator": [each.pid for each in children if "spotmesh.sim.traffic" in each.cmdline()],
    }


def read_cpu_s(pids):
    return Counter(
        {role: sum(sum(psutil.Process(pid).cpu_times()[:2]) for pid in pids[role]) for role in pids}
    )


def read_link_segments(output_directory):
    """Return the TCP segments of all links to replicas. `ss -p` would take a CPU for over a second."""
    records = (output_directory / "addresses.jsonl").read_text().splitlines()
    replica_addresses = {json.loads(record)["address"] for record in records}
    output = subprocess.run(["ss", "-tinOH"], capture_output=True, text=True, check=True).stdout
    counts = Counter()
    for words in map(str.split, output.splitlines()):
        if words[4] in replica_addresses:
            fields = dict(word.split(":", 1) for word in words if ":" in word)
            counts.update({name: int(fields.get(name, 0)) for name in SEGMENT_COUNTERS}, links=1)
    return counts


def summarize_costs(cpu_s, segments, request_count):
    """The figures per request assume one router."""
    return {
        "cores": {role: round(value / PHASE_S, 2) for role, value in cpu_s.items()},
        "worker_ms_per_request": round(1000 * cpu_s["worker"] / request_count, 2),
        "link_packets_per_request": round((segments["segs_in"] + segments["segs_out"]) / request_count, 1),
        "frames_in_out": [round(segments[name] / request_count, 1) for name in SEGMENT_COUNTERS[2:]],
    }


def play_phase(phase, pids, end_time, rng):
    """Times are absolute, so that late wake-ups do not add up."""
    due_time = time.time()
    while (due_time := due_time + phase.min_run_s + rng.expovariate(1 / phase.run_s)) < end_time - 0.3:
        stop_s = phase.stop_s * (1 if phase.is_stop_fixed else rng.expovariate(1))
        for signal_number, signal_time in (signal.SIGSTOP, due_time), (signal.SIGCONT, due_time + stop_s):
            time.sleep(max(0.0, signal_time - time.time()))
            for pid in pids:
                send_signal(pid, signal_number)
        due_time += stop_s
    time.sleep(max(0.0, end_time - time.time()))


def summarize_phase(attempts, start_s):
    """A stream's longest gap counts in the phase in which it ended."""

    def is_in_phase(times_s):
        return (start_s <= times_s) & (times_s < start_s + PHASE_S)

    def format_ms(values_s):
        return [round(1000 * each) for each in np.nanpercentile(values_s, [50, 99, 100]).tolist()]

    due = attempts[is_in_phase(attempts["due_s"])]
    # Slow readers, whose gaps are their own, pause for 5 s.
    is_measured = is_in_phase(attempts["due_s"] + attempts["max_gap_end_s"]) & (attempts["max_gap_s"] < 4)
    gaps_s = attempts["max_gap_s"][is_measured & (attempts["received_tokens"] > 0)]
    is_first_router = due["router_index"] == 0
    is_served = due["status"] == 200
    seconds = (due["due_s"] - start_s).astype(int)
    return {
        "long_gap_share": round(float(np.mean(gaps_s > MAX_GAP_S)), 4),
        "gap_ms": format_ms(gaps_s),
        "ttft_ms": format_ms(due["first_content_s"]),
        "served_count": max(1, int((is_served & is_first_router).sum())),
        "refusals": int(np.isin(due["status"], (429, 503)).sum()),
        "first_router_percent": [
            round(100 * float(is_first_router[is_served & (seconds == each)].mean())) for each in (0, 1, 2, 9)
        ],
    }


def main():
    arguments = parse_arguments()
    arguments.run_directory.mkdir(parents=True)
    output_directory, rng = arguments.run_directory / "run", random.Random(1)
    with start_run(arguments, output_directory) as process:
        while not (manifest_file := output_directory / "cluster.json").exists():
            if process.poll() is not None:
                sys.exit(f"spotmesh run exited with code {process.returncode} before time 0")
            time.sleep(0.1)
        manifest = json.loads(manifest_file.read_text())
        pids = list_pids(manifest, process.pid)
        os.sched_setaffinity(
            0, os.sched_getaffinity(0).difference(*map(os.sched_getaffinity, pids["worker"]))
        )
        with contextlib.suppress(PermissionError):
            # Otherwise a wait for a CPU would lengthen the stops.
            os.sched_setscheduler(0, os.SCHED_FIFO | os.SCHED_RESET_ON_FORK, os.sched_param(1))
        samples = [(read_cpu_s(pids), read_link_segments(output_directory))]
        for index, phase in enumerate(map(PHASES.get, arguments.phases), 1):
            play_phase(phase, pids.get(phase.role, []), manifest["start_time"] + index * PHASE_S, rng)
            samples.append((read_cpu_s(pids), read_link_segments(output_directory)))
    paths = (output_directory / "clients").glob("*.bin")
    attempts = np.concatenate([np.fromfile(path, RECORD_FIELDS) for path in paths])
    for index, name in enumerate(arguments.phases):
        figures = summarize_phase(attempts, index * PHASE_S)
        cpu_s, segments = (after - before for before, after in zip(*samples[index : index + 2], strict=True))
        costs = summarize_costs(cpu_s, segments, figures.pop("served_count"))
        print(json.dumps({"phase": name, **figures, **costs, "links": samples[index + 1][1]["links"]}))
    report = json.loads((output_directory / "report.json").read_text())
    print(json.dumps({field: report[field] for field in ("valid", "requests", "bad_by_cause")}))


if __name__ == "__main__":
    main()
