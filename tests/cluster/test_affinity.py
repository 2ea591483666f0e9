import os

import psutil
import pytest

from spotmesh.config.base import ConfigError
from spotmesh.sim.cluster.affinity import assign_cpus
from tests.support.cluster import start_cluster

CPUS = sorted(os.sched_getaffinity(0))


def test_host_without_a_cpu_to_share_is_refused():
    with pytest.raises(ConfigError, match=f"more CPUs than this host's {len(CPUS)} router workers"):
        assign_cpus({"router": len(CPUS)})


@pytest.mark.skipif(len(CPUS) < 3, reason="requires a CPU for each of 2 workers, and one to share")
def test_only_workers_run_on_their_cpus(tmp_path):
    options = ("--set", "harness.pin_cpus=true", "--set", "harness.router_niceness=1")
    with start_cluster(tmp_path, {"duration_s": 600}, *options, command="run") as cluster:
        processes = psutil.Process(cluster.process.pid).children(recursive=True)
        affinities = {process.pid: process.cpu_affinity() for process in processes}
        router_pids = [pid for router in cluster.manifest["routers"] for pid in router["pids"]]
        for cpu in CPUS[:2]:
            (worker_pid,) = [pid for pid, cpus in affinities.items() if cpus == [cpu]]
            assert worker_pid in router_pids
            assert psutil.Process(worker_pid).nice() == 1
        replica_pids = [machine["pid"] for machine in cluster.list_running_machines()]
        assert replica_pids
        assert all(affinities[pid] == list(CPUS[2:]) for pid in replica_pids)
        for controller in cluster.list_processes("controller"):
            assert affinities[controller["pid"]] == CPUS[2:]
        generator_pids = [each.pid for each in processes if "spotmesh.sim.traffic" in each.cmdline()]
        assert generator_pids
        assert all(affinities[pid] == CPUS[2:] for pid in generator_pids)
