"""Runs one case in private user, network and PID namespaces."""

import json
import math
import os
import resource
import statistics
import subprocess
import sys
import tempfile
import threading
import time
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import msgspec
import numpy
import psutil

from benchmarks.router.alternating_router import SLICE_S, WASHOUT_S
from benchmarks.router.model import (
    DISTURBANCE_INTERVAL_S,
    TOKEN_BYTES,
    TOKENS_PER_S,
    Case,
    Result,
    Tools,
    compute_quantile_ms,
)
from benchmarks.router.proxies import FIRST_REPLICA_PORT, Deployment, fetch_json

REPOSITORY_ROOT = Path(__file__).parents[2]
UNSHARE_COMMAND = ("unshare", "--map-root-user", "--net", "--pid", "--mount-proc", "--kill-child")
STORM_DURATION_S = 1.0
# The router selects Reno for its own sockets, and this route gives every proxy the same.
NETWORK_SETUP = "ip link set lo up && ip route replace local 127.0.0.1 dev lo table local congctl reno"


def run_case(case, tools, cores):
    completed = subprocess.run(
        [*UNSHARE_COMMAND, sys.executable, "-m", "benchmarks.router.measure"],
        input=msgspec.json.encode((case, tools, cores)),
        capture_output=True,
        cwd=REPOSITORY_ROOT,
    )
    log = completed.stderr.decode(errors="replace")
    if completed.returncode:
        raise RuntimeError(f"{case} failed:\n{log[-3000:]}")
    result = msgspec.json.decode(completed.stdout, type=Result)
    if case.alternates_accounting:
        print(*(line for line in log.splitlines() if line.startswith("# accounting")), file=sys.stderr)
    if result.error_count:
        print(f"{case} had {result.error_count} errors:\n{log[-1000:]}", file=sys.stderr)
    return result


def read_cpu_s(processes):
    """Return user and system time, from the scheduler's exact count instead of the sampled one."""
    files = [file for process in processes for file in Path(f"/proc/{process.pid}/task").glob("*/schedstat")]
    return sum(int(file.read_text().split()[0]) for file in files) / 1e9


def read_resident_kib(processes):
    return sum(process.memory_info().rss for process in processes) / 1024


def sample_usage(case, proxy_processes, support_processes_by_core, sample_time):
    """Return the time, the proxy's CPU seconds, and those of each supporting core."""
    time.sleep(max(0.0, sample_time - time.monotonic()))
    if case.proxy == "floor":
        proxy_cpu_s = fetch_json(f"http://127.0.0.1:{FIRST_REPLICA_PORT}/")["send_cpu_ns"] / 1e9
    else:
        proxy_cpu_s = read_cpu_s(proxy_processes)
    return [time.monotonic(), proxy_cpu_s, *map(read_cpu_s, support_processes_by_core.values())]


def compare_slices(proxy_processes, end_time):
    """Compare each slice with accounting to the mean of its neighbours, so that the host's drift cancels."""

    def sample_cpu_s(at):
        """Without the supervisor's other threads, which poll SQLite, and write the records 0.5 s later."""
        time.sleep(max(0.0, at - time.monotonic()))
        main_s = int(Path(f"/proc/{proxy_processes[0].pid}/schedstat").read_text().split()[0]) / 1e9
        return time.monotonic(), read_cpu_s(proxy_processes[1:]), main_s

    first_index = 2 * math.ceil(time.monotonic() / SLICE_S / 2)
    indexes = range(first_index, int(end_time / SLICE_S))
    samples = numpy.array([[sample_cpu_s(i * SLICE_S + at) for at in (WASHOUT_S, SLICE_S)] for i in indexes])
    durations = samples[:, 1] - samples[:, 0]
    loads = durations[:, 1:] / durations[:, :1]
    costs = (loads[1:-1:2] - (loads[:-2:2] + loads[2::2]) / 2) / (base_load := loads[::2].sum(axis=1).mean())
    # Neighbouring differences share a slice, which adds a third to the variance of their mean.
    errors = 1.96 * costs.std(axis=0) * math.sqrt(4 / 3 / len(costs))
    print(
        f"# accounting, of a router at {base_load:.0%} of a core, 95% intervals over {len(costs)} slices:",
        *(
            f"{name} {cost:.2%} ± {error:.2%},"
            for name, cost, error in zip(("worker", "supervisor"), costs.mean(axis=0), errors, strict=True)
        ),
        file=sys.stderr,
    )


def start_generators(case, tools, deployment, window_start):
    cores, port_range = deployment.generator_cores, f"{deployment.ports[0]}-{deployment.ports[-1]}"
    command = [
        *(f"{tools.build_directory}/generator", port_range, "lengths", case.request_rate / len(cores)),
        *(int(time_s * 1e6) for time_s in (case.preload_s, window_start, window_start + case.window_s)),
        "X25519:P-256" if case.has_client_tls else "none",
        *map(int, (case.reconnects, case.is_streaming)),
        case.cancelled_share,
    ]
    return [deployment.start_process([core], *command, stdout=subprocess.PIPE) for core in cores]


def run_storm(case, tools, deployment, start_time):
    """Return the generators' results. Their clients prefer the most expensive of the common curves."""
    Path("storm-lengths").write_text("100 1\n")
    cores = deployment.storm_cores
    time.sleep(max(0.0, start_time - time.monotonic()))
    start_us, port = int(time.monotonic() * 1e6), deployment.ports[0]
    command = [
        *(f"{tools.build_directory}/generator", f"{port}-{port}", "storm-lengths"),
        *(
            case.storm_count / STORM_DURATION_S / len(cores),
            0,
            start_us,
            start_us + int(STORM_DURATION_S * 1e6),
        ),
        *("P-384:X25519:P-256" if case.has_client_tls else "none", 1, 1, 0),
    ]
    generators = [deployment.start_process([core], *command, stdout=subprocess.PIPE) for core in cores]
    return collect_totals(generators)


def collect_totals(generators):
    totals = defaultdict(Counter)
    for generator in generators:
        for name, values in json.loads(generator.communicate()[0]).items():
            totals[name].update(values)
    return totals


def stop_processes(processes, duration_s):
    for process in processes:
        process.suspend()
    try:
        time.sleep(duration_s)
    finally:
        for process in processes:
            process.resume()


def disturb_proxy(case, deployment, proxy_processes, window_start):
    for index in range(1, int(case.window_s / DISTURBANCE_INTERVAL_S)):
        time.sleep(max(0.0, window_start + index * DISTURBANCE_INTERVAL_S - time.monotonic()))
        if case.contention_s:
            for core in deployment.proxy_cores:
                deployment.start_process(
                    [core], "timeout", case.contention_s, "sh", "-c", "while :; do :; done"
                )
        if case.stall_s:
            stop_processes(proxy_processes, case.stall_s)


def measure_case(case, tools, cores):
    lengths = case.list_lengths(tools)
    Path("lengths").write_text("".join(f"{size} {count}\n" for size, count in lengths))
    deployment = Deployment(case, tools, cores)
    proxy = psutil.Process(deployment.start_proxy().pid)
    proxy_processes = [proxy, *proxy.children(recursive=True)]
    idle_kib = read_resident_kib(proxy_processes)

    window_start = time.monotonic() + case.warmup_s
    generators = start_generators(case, tools, deployment, window_start)
    time.sleep(0.1)
    support_processes = defaultdict(list)
    for process in psutil.Process().children(recursive=True):
        if process not in proxy_processes and len(affinity := process.cpu_affinity()) == 1:
            support_processes[affinity[0]].append(process)
    threading.Thread(target=disturb_proxy, args=(case, deployment, proxy_processes, window_start)).start()
    storm = case.storm_count and ThreadPoolExecutor().submit(
        run_storm, case, tools, deployment, window_start + 1
    )
    before = sample_usage(case, proxy_processes, support_processes, window_start)
    if case.alternates_accounting:
        compare_slices(proxy_processes, window_start + case.window_s - 1)
    after = sample_usage(case, proxy_processes, support_processes, window_start + case.window_s)
    grown_kib = read_resident_kib(proxy_processes) - idle_kib
    elapsed_s, proxy_cpu_s, *support_cpu_s = (end - start for start, end in zip(before, after, strict=True))

    totals = collect_totals(generators)
    counts = totals["counts"]
    cpu_us = proxy_cpu_s / elapsed_s * case.window_s * 1e6
    prompt_bytes, token_count = map(statistics.fmean, zip(*lengths, strict=True))
    # The router keeps the prompt and the text in order to resume a stream. The peers keep neither.
    kept_kib = (
        (prompt_bytes + TOKEN_BYTES * token_count / 2) / 1024 if case.proxy in tools.source_trees else 0
    )
    return Result(
        stream_count=round(case.request_rate * token_count / TOKENS_PER_S),
        utilization=proxy_cpu_s / elapsed_s / case.worker_count,
        cpu_us_per_token=cpu_us / max(1, counts["tokens"]),
        cpu_us_per_request=cpu_us / max(1, counts["requests"]),
        events_per_read=counts["tokens"] / max(1, counts["reads"]),
        event_bytes=counts["event_bytes"] / max(1, counts["tokens"]),
        delay_p99_ms=compute_quantile_ms(totals["delays_us"], 0.99),
        ttft_p99_ms=compute_quantile_ms(totals["ttfts_us"], 0.99),
        gap_p99_ms=compute_quantile_ms(totals["gaps_us"], 0.99),
        refusal_max_ms=compute_quantile_ms(totals["refusal_times_us"], 1),
        refused_share=counts["refusals"] / counts["all_requests"],
        storm_ttft_p99_ms=compute_quantile_ms(storm.result()["ttfts_us"], 0.99) if storm else 0.0,
        error_count=counts["errors"] + (storm.result()["counts"]["errors"] if storm else 0),
        memory_kib_per_stream=grown_kib / max(1, counts["open_streams"]) - kept_kib,
        support_utilization=max(support_cpu_s) / elapsed_s,
    )


if __name__ == "__main__":
    case, tools, cores = msgspec.json.decode(sys.stdin.read(), type=tuple[Case, Tools, list[int]])
    os.sched_setaffinity(0, cores[case.worker_count :])
    _, descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
    subprocess.run(NETWORK_SETUP, shell=True, check=True)
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as directory:
        os.chdir(directory)
        sys.stdout.buffer.write(msgspec.json.encode(measure_case(case, tools, cores)))
