"""The largest examples fit the harness's ports and rules."""

import re
import time
from pathlib import Path

from spotmesh.sim.cluster.plan import HostOptions, RunOptions, prepare_run
from spotmesh.sim.cluster.secrets import create_shared_secrets
from spotmesh.sim.scenario import load_scenario

EXAMPLES = Path(__file__).parents[2] / "examples"


def test_hosts_file_for_four_times_the_fleet_has_256_workers_and_four_shards(tmp_path):
    text = (EXAMPLES / "hosts" / "four-times.yaml").read_text()
    (tmp_path / "hosts.yaml").write_text(re.sub(r"host-(\d+)", r"127.0.1.\1", text))
    create_shared_secrets(tmp_path / "secrets")
    scenario = load_scenario(EXAMPLES / "global-four-times.yaml", fleet_scale=4, stream_scale=0.05)
    hosts = HostOptions(tmp_path / "hosts.yaml", "replicas-16", time.time() + 100, tmp_path / "secrets")
    options = RunOptions(tmp_path / "run", store="etcd", hosts=hosts, settings={"harness.ledger_shards": 4})
    with prepare_run(scenario, options) as plan:
        assert sum(router.worker_count for router in plan.config.routers.values()) == 256
        assert len(plan.config.ledger.shards) == 4
        assert len(plan.layout.replica_listeners) == 40 * len(scenario.regions)


def test_hosts_file_for_twelve_regions_has_three_generators_per_router(tmp_path):
    text = (EXAMPLES / "hosts" / "twelve-regions.yaml").read_text()
    (tmp_path / "hosts.yaml").write_text(re.sub(r"host-(\d+)", r"127.0.1.\1", text))
    create_shared_secrets(tmp_path / "secrets")
    hosts = HostOptions(tmp_path / "hosts.yaml", "routers-asia-1", time.time() + 100, tmp_path / "secrets")
    settings = {key: int(value) for key, value in re.findall(r"--set (harness\.\w+)=(\d+)", text)}
    options = RunOptions(tmp_path / "run", store="etcd", hosts=hosts, settings=settings)
    with prepare_run(load_scenario(EXAMPLES / "global-agents.yaml"), options) as plan:
        assert len(plan.generator_hosts) == 3 * len(set(plan.generator_hosts)) == 3 * len(plan.config.routers)
