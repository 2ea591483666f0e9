import subprocess
import sys
import time

import psutil
import pytest

from spotmesh.sim.cluster.worker_faults import WorkerFaults, list_workers, select_workers
from tests.support.cluster import read_json_lines, start_cluster, wait_until


def measure_stopped_share(pid, duration_s=1.0):
    process, samples = psutil.Process(pid), []
    deadline = time.monotonic() + duration_s
    while time.monotonic() < deadline:
        samples.append(process.status() == psutil.STATUS_STOPPED)
        time.sleep(0.001)
    return sum(samples) / len(samples)


@pytest.fixture
def pid():
    with subprocess.Popen([sys.executable, "-c", "import time; time.sleep(100)"]) as process:
        yield process.pid
        process.kill()


def test_throttle_stops_a_process_part_of_the_time_unless_it_is_paused(pid):
    faults = WorkerFaults()
    try:
        faults.apply(set(), {pid: 0.2})
        wait_until(lambda: 0.5 < measure_stopped_share(pid, 0.5) < 0.95, "a stopped share near 0.8", 20)
        faults.apply({pid}, {pid: 0.2})
        wait_until(lambda: measure_stopped_share(pid, 0.3) == 1, "a continuous stop", 20)
    finally:
        faults.apply(set(), {})
    assert measure_stopped_share(pid, 0.1) == 0


def test_throttle_keeps_its_workers_and_passes_to_a_replacement():
    assert select_workers([30, 20, 10], 1, [20]) == [20]
    assert select_workers([40, 30, 10], 1, [20]) == [40]
    assert select_workers([30, 20, 10], None, []) == [30, 20, 10]


def test_events_pause_one_worker_and_throttle_the_other(tmp_path):
    events = [
        {"at_s": 1, "type": "pause", "role": "router", "count": "all", "workers": 1, "for_s": 100},
        {"at_s": 1, "type": "throttle", "role": "router", "count": "all", "cpu_share": 0.3, "for_s": 100},
    ]
    with start_cluster(tmp_path, {"events": events}, "--set", "routers.*.worker_count=2") as cluster:
        supervisor_pid = cluster.manifest["routers"][0]["pids"][0]
        paused_pid, throttled_pid = list_workers(supervisor_pid)
        wait_until(lambda: len(read_json_lines(cluster.run_directory / "faults.jsonl")) == 2, "both events")
        wait_until(lambda: measure_stopped_share(paused_pid, 0.3) == 1, "the pause", 20)
        wait_until(lambda: 0.3 < measure_stopped_share(throttled_pid, 0.5) < 0.95, "the throttle", 20)
        assert measure_stopped_share(supervisor_pid, 0.2) == 0
    assert not psutil.pid_exists(paused_pid)
