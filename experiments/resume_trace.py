"""Print the engine events of the streams with the longest pauses after a replica's fault.

Usage: python -m experiments.resume_trace RUN_DIRECTORY... [--count N]
report.json has the quantiles (`resume_gap_s`). This separates the time that the next engine needs to read
the answer so far, and shows which replicas the streams went through.
"""

import argparse
from collections import defaultdict
from pathlib import Path

import numpy as np

from spotmesh.sim.check.exposure import FaultIndex
from spotmesh.sim.check.fleet import EngineLog, Machine, build_machines, read_engine_logs
from spotmesh.sim.check.histories import read_histories
from spotmesh.sim.check.report import summarize_values
from spotmesh.sim.check.run import Run, load_run
from spotmesh.sim.records.engine_log import EngineEvent
from spotmesh.sim.records.history import AttemptRecord, Flag
from spotmesh.sim.tokens import PROMPT_BYTES_PER_TOKEN, TOKEN_BYTES

Event = tuple[float, str, Machine]


def describe_event(time_s: float, name: str, machine: Machine) -> str:
    faults = [
        f"{fault.kind} at {fault.start_s:.2f}"
        for fault in machine.faults
        if time_s <= fault.end_s + 1 and fault.start_s <= time_s + 10
    ]
    return f"    {time_s:8.2f} {name:10} {machine.region} {machine.machine_id} {', '.join(faults)}"


def list_events(attempt: AttemptRecord, logs: list[EngineLog], machines: list[Machine]) -> list[Event]:
    events = [
        (float(record.time), EngineEvent(record.kind).name.lower(), log.machine)
        for log in logs
        for record in log.records[log.records.request_key == attempt.request_key]
    ]
    events += [
        (request.time, "unanswered", machine)
        for machine in machines
        for request in machine.unanswered_requests
        if request.request_key == attempt.request_key
    ]
    return sorted(events, key=lambda event: event[0])


def estimate_prefill_s(run: Run, attempt: AttemptRecord, fault_s: float) -> float:
    """Return the time that an idle engine needs for the prompt and the answer up to fault_s."""
    replica = run.scenario.replica
    token_count = max(0.0, fault_s - attempt.due_s - attempt.first_content_s) * replica.tokens_per_s
    prompt_token_count = attempt.prompt_tokens + token_count * TOKEN_BYTES / PROMPT_BYTES_PER_TOKEN
    return prompt_token_count / replica.prefill_tokens_per_s


def print_traces(directories: list[Path], stream_count: int) -> None:
    run = load_run(directories)
    machines = build_machines(run)
    fault_index = FaultIndex(run, machines)
    logs = list(read_engine_logs(run, machines))
    resume_times_s: defaultdict[int, list[float]] = defaultdict(list)
    for log in logs:
        fault_index.add_engine_log(log)
        for record in log.records[log.records.kind == EngineEvent.RESUME]:
            resume_times_s[int(record.request_key)].append(float(record.time))
    streams_by_fault: defaultdict[str, list[tuple[AttemptRecord, float]]] = defaultdict(list)
    for history in read_histories(run):
        exposure = fault_index.find_exposure(history.attempts, history.exchanges)
        is_measured = (history.attempts.received_tokens > 0) & ~history.has_flag(Flag.SLOW_READER)
        is_measured &= np.isfinite(exposure.resume_delay_s) & ~exposure.is_call_regenerated
        for kind in ("killed", "hung"):
            for index in np.flatnonzero(is_measured & exposure.by_replica_fault[kind]):
                attempt = AttemptRecord._make(history.attempts[index].tolist())
                fault_s = min(resume_times_s[attempt.request_key]) - exposure.resume_delay_s[index]
                streams_by_fault[kind].append((attempt, estimate_prefill_s(run, attempt, fault_s)))
    for kind, streams in streams_by_fault.items():
        gaps_s, prefills_s = np.array([(attempt.max_gap_s, prefill_s) for attempt, prefill_s in streams]).T
        for name, values in {"gap": gaps_s, "prefill": prefills_s, "the rest": gaps_s - prefills_s}.items():
            print(f"{kind}, {name}: {summarize_values(values)}")
        for attempt, prefill_s in sorted(streams, key=lambda stream: -stream[0].max_gap_s)[:stream_count]:
            router = run.metadata.routers[attempt.router_index].name
            print(f"  gap {attempt.max_gap_s:.2f} s, prefill {prefill_s:.2f} s, {router}")
            for event in list_events(attempt, logs, machines):
                print(describe_event(*event))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("directories", type=Path, nargs="+")
    parser.add_argument("--count", type=int, default=10)
    options = parser.parse_args()
    print_traces(options.directories, options.count)
