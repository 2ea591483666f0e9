import contextlib
import json
import socket
import stat
import time
from pathlib import Path

import pytest

from spotmesh.config.base import ConfigError, split_address
from spotmesh.config.loader import load_config
from spotmesh.sim.check.run import load_run
from spotmesh.sim.cluster.manifest import write_run_metadata
from spotmesh.sim.cluster.plan import HostOptions, RunOptions, prepare_run
from spotmesh.sim.cluster.ports import PortReservation
from spotmesh.sim.cluster.secrets import create_shared_secrets
from spotmesh.sim.cluster.service_config import route_through_proxies
from spotmesh.sim.cluster.settings import parse_assignments
from spotmesh.sim.scenario import load_scenario
from spotmesh.sim.scenario.lengths import load_lengths
from tests.support.cluster import write_scenario_file

EXAMPLES = Path(__file__).parents[2] / "examples"
HOSTS = {
    "first": {"address": "127.0.0.2", "markets": ["aws-us"], "routers": ["aws-us"]},
    "second": {"address": "127.0.0.3", "markets": ["gcp-eu"], "routers": ["gcp-eu"], "workers_per_router": 3},
    "control": {
        "address": "127.0.0.4",
        **{key: ["aws-us"] for key in ("controllers", "ledgers", "store_members", "ledger_store_members")},
    },
}


def prepare_tiny_run(directory, overrides=None, **options):
    scenario = load_scenario(write_scenario_file(directory, overrides))
    return prepare_run(scenario, RunOptions(options.pop("run_directory", directory / "run"), **options))


def prepare_host(directory, host_name, start_time, hosts=HOSTS, **options):
    if not (directory / "secrets").exists():
        create_shared_secrets(directory / "secrets")
    (directory / "hosts.yaml").write_text(json.dumps({"hosts": hosts}))
    host_options = HostOptions(directory / "hosts.yaml", host_name, start_time, directory / "secrets")
    return prepare_tiny_run(
        directory, run_directory=directory / host_name, store="etcd", hosts=host_options, **options
    )


def test_recorded_scenario_has_the_overridden_promises(tmp_path):
    settings = {"min_ready_replicas": 4, "min_regions": 1, "ttft_target_s": 0.7}
    with prepare_tiny_run(tmp_path, settings=settings) as plan:
        write_run_metadata(plan, time.time())
        service = load_run([plan.directory.path]).scenario.service
    assert {name: getattr(service, name) for name in settings} == settings


def test_written_configuration_loads_and_reveals_no_capacity_or_event(tmp_path):
    event = {"at_s": 1, "type": "stockout", "targets": ["all"], "for_s": 1}
    with prepare_tiny_run(tmp_path, {"events": [event]}, store="etcd") as plan:
        assert load_config(plan.config_file) == plan.config
        assert "capacity" not in plan.config_file.read_text().replace(str(tmp_path), "")
        assert "stockout" not in plan.config_file.read_text()


def test_run_is_checked_with_its_own_copy_of_the_lengths_file(tmp_path):
    lengths_file = tmp_path / "lengths.csv"
    lengths_file.write_text("ContextTokens,GeneratedTokens\n123,45\n")
    with prepare_tiny_run(tmp_path, {"traffic": {"lengths": str(lengths_file)}}) as plan:
        write_run_metadata(plan, time_zero=1000.0)
    lengths_file.unlink()
    run = load_run([plan.directory.path.rename(tmp_path / "moved")])
    assert load_lengths(run.scenario).prompt_tokens == [123]


def test_secrets_are_readable_only_by_their_owner(tmp_path):
    with prepare_tiny_run(tmp_path, settings={"harness.tls": True}) as plan:
        security = plan.config.security
        for path in (security.cluster_token_file, security.api_keys_file, security.tls.key_file):
            assert stat.S_IMODE(Path(path).stat().st_mode) == 0o600


def test_large_fleet_gets_quorums_across_clouds_and_workers_for_its_load(tmp_path):
    scenario = load_scenario(EXAMPLES / "small.yaml", fleet_scale=10, stream_scale=10)
    with prepare_run(scenario, RunOptions(tmp_path, store="etcd")) as plan:
        regions = [
            scenario.regions[item.endpoint.region] for item in plan.layout.list_instances("ledger_store")
        ]
        assert {region.cloud for region in regions} == {"aws", "gcp", "azure"}
        assert {region.geography for region in regions} == {"america"}
        assert len(plan.config.control_store.members) == 5
        # 6,000 requests/s at 400 per worker: 1,200 on each American router and 800 on each European one.
        assert sorted(router.worker_count for router in plan.config.routers.values()) == [2, 2, 2, 3, 3, 3]


def test_hosts_file_of_one_machine_moves_only_the_routers(tmp_path):
    scenario = load_scenario(EXAMPLES / "global-slow-routers.yaml", fleet_scale=0.1)
    options = RunOptions(tmp_path, local_hosts_file=EXAMPLES / "hosts" / "one-machine.yaml")
    with prepare_run(scenario, options) as plan:
        routers = plan.config.routers.values()
        assert sorted(scenario.regions[router.region].geography for router in routers) == scenario.geographies
        assert {router.worker_count for router in routers} == {2}
        assert (len(plan.layout.list_instances("market")), plan.layout.list_instances("store")) == (12, [])
    options = RunOptions(tmp_path, local_hosts_file=EXAMPLES / "hosts" / "twelve-regions.yaml")
    with pytest.raises(ConfigError, match="without --host"), prepare_run(scenario, options):
        pass


def test_each_store_client_gets_proxy_ports_of_its_own(tmp_path):
    with prepare_tiny_run(tmp_path, store="etcd") as plan:
        addresses = [
            member.client_address
            for item in (*plan.layout.list_instances("controller"), *plan.layout.list_instances("router"))
            for member in route_through_proxies(
                plan.config, plan.layout, item.endpoint
            ).control_store.members.values()
        ]
        assert len(set(addresses)) == 5 * 3


def test_real_delays_need_neither_emulation_nor_proxies(tmp_path):
    with prepare_tiny_run(tmp_path, store="etcd", settings={"harness.emulate_delays": False}) as plan:
        assert not plan.layout.topology.is_emulated
        assert not plan.layout.routes


def test_settings_override_the_service_configuration(tmp_path):
    settings = parse_assignments(["ledger.retention_s=90", "routers.*.worker_count=3", "limits.max_tokens=7"])
    with prepare_tiny_run(tmp_path, settings=settings) as plan:
        assert plan.config.ledger.retention_s == 90
        assert plan.config.limits.max_tokens == 7
        assert [router.worker_count for router in plan.config.routers.values()] == [3, 3]


@pytest.mark.parametrize(
    ("assignment", "expected_message"),
    [
        ("ledger.retention_s", "expected KEY=VALUE"),
        ("ledger.retention_s=[", "not valid YAML"),
        ("ledger.retension_s=5", "unknown field `retension_s`"),
        ("routers.*.worker_count=0", "Expected `int` >= 1"),
        ("model.name=x", "not a mapping"),
        ("harness.tsl=true", "unknown field `tsl`"),
    ],
)
def test_bad_setting_is_named(tmp_path, assignment, expected_message):
    with (
        pytest.raises(ConfigError, match=expected_message),
        prepare_tiny_run(tmp_path, settings=parse_assignments([assignment])),
    ):
        pass


def test_store_faults_are_refused_on_sqlite(tmp_path):
    event = {"at_s": 4, "type": "partition", "role": "controller", "count": 1, "from": "store", "for_s": 1}
    with (
        pytest.raises(ConfigError, match=r"event at 4 s .* requires --store etcd"),
        prepare_tiny_run(tmp_path, {"events": [event]}),
    ):
        pass


def test_second_run_replaces_the_first_runs_output_and_keeps_other_files(tmp_path):
    with prepare_tiny_run(tmp_path) as plan:
        plan.directory.status_file.touch()
        (plan.directory.path / "notes.txt").touch()
        with pytest.raises(ConfigError, match="another run is using"), prepare_tiny_run(tmp_path):
            pass
    with prepare_tiny_run(tmp_path) as plan:
        assert not plan.directory.status_file.exists()
        assert (plan.directory.path / "notes.txt").exists()


def test_directory_with_foreign_data_is_refused(tmp_path):
    (tmp_path / "run" / "data").mkdir(parents=True)
    for _ in range(2):
        with pytest.raises(ConfigError, match="not from an earlier run"), prepare_tiny_run(tmp_path):
            pass
    assert (tmp_path / "run" / "data").exists()


def test_concurrent_reservations_are_disjoint_and_skip_ports_in_use():
    with socket.socket() as listener:
        with contextlib.closing(PortReservation()) as reservation:
            used_port = reservation.allocate_ports(10) + 5
            # An earlier cluster may have left connections to used_port in TIME_WAIT.
            listener.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            listener.bind(("127.0.0.1", used_port))
            listener.listen()
        with contextlib.closing(PortReservation()) as first, contextlib.closing(PortReservation()) as second:
            starts = [reservation.allocate_ports(100) for reservation in (first, second, first, second)]
    ports = {port for start in starts for port in range(start, start + 100)}
    assert len(ports) == 400
    assert used_port not in ports


def test_hosts_agree_on_the_layout_and_listen_on_their_own_addresses(tmp_path):
    start_time = time.time() + 600
    with (
        prepare_host(tmp_path, "first", start_time) as first,
        prepare_host(tmp_path, "second", start_time) as second,
    ):
        assert first.layout == second.layout
        assert first.generator_hosts == second.generator_hosts == ["first", "second"]
        assert (first.is_observer, second.is_observer) == (True, False)
        assert second.config.security.tls is not None
        router = second.config.routers["router-gcp-eu-1"]
        assert (split_address(router.address)[0], router.worker_count) == ("127.0.0.3", 3)
        assert all(item.first_port + item.port_count <= 16384 for item in first.layout.topology.listeners)
        assert not (first.directory.path / "secrets" / "ca.key").exists()


def test_host_rejoins_with_its_disks_unless_it_has_a_market(tmp_path):
    start_time = time.time() - 10
    with prepare_host(tmp_path, "control", start_time) as plan:
        (plan.data_directory / "wal").touch()
    with prepare_host(tmp_path, "control", start_time) as plan:
        assert plan.is_rejoining
        assert (plan.data_directory / "wal").exists()
    with pytest.raises(ConfigError, match="cannot join"), prepare_host(tmp_path, "first", start_time):
        pass


@pytest.mark.parametrize(
    ("change", "expected_message"),
    [
        ({"markets": []}, "region gcp-eu has 0 markets"),
        ({"routers": []}, "europe has clients but no router"),
        ({"ledgers": ["mars"]}, "hosts.second.ledgers: the scenario has no region 'mars'"),
        ({"address": "127.0.0.2"}, "2 hosts have the address 127.0.0.2"),
    ],
)
def test_bad_hosts_file_is_named(tmp_path, change, expected_message):
    hosts = HOSTS | {"second": HOSTS["second"] | change}
    with (
        pytest.raises(ConfigError, match=expected_message),
        prepare_host(tmp_path, "first", time.time() + 600, hosts),
    ):
        pass


def test_third_ledger_server_is_placed_where_both_ends_of_a_failing_link_reach_it(tmp_path):
    event = {"at_s": 1, "type": "partition", "targets": ["europe"], "from": "us-east", "for_s": 1}
    (tmp_path / "link.yaml").write_text(
        json.dumps({"extends": str(EXAMPLES / "global.yaml"), "events": [event]})
    )
    scenario = load_scenario(tmp_path / "link.yaml", fleet_scale=0.02)
    with prepare_run(scenario, RunOptions(tmp_path / "run")) as plan:
        regions = [scenario.regions[item.endpoint.region] for item in plan.layout.list_instances("ledger")]
    assert [region.geography for region in regions] == ["us-east", "us-east", "us-west"]


@pytest.mark.parametrize("store", ["sqlite", "etcd"])
def test_each_ledger_shard_has_its_own_servers_and_store(tmp_path, store):
    with prepare_tiny_run(tmp_path, store=store, settings={"harness.ledger_shards": 3}) as plan:
        shards = load_config(plan.config_file).ledger.shards
        routes = [route for routes in plan.layout.routes.values() for route in routes if route.source]
    assert [len(shard.servers) for shard in shards] == [2, 2, 2]
    assert len({repr(shard.store) for shard in shards}) == 3
    assert all(route.source.shard_index == route.destination.shard_index for route in routes)


@pytest.mark.parametrize(
    ("indexes", "message"),
    [
        ([1], None),
        ([0], "no host has ledgers for shard 1"),
        ([2], "ledger_shards has 2; harness.ledger_shards is 2"),
    ],
)
def test_hosts_may_divide_the_ledger_shards(tmp_path, indexes, message):
    other = {"address": "127.0.0.5", "ledgers": ["gcp-eu"], "ledger_store_members": ["gcp-eu"]}
    hosts = HOSTS | {
        "control": HOSTS["control"] | {"ledger_shards": [0]},
        "other": other | {"ledger_shards": indexes},
    }
    with (
        pytest.raises(ConfigError, match=message) if message else contextlib.nullcontext(),
        prepare_host(
            tmp_path, "other", time.time() + 100, hosts, settings={"harness.ledger_shards": 2}
        ) as plan,
    ):
        assert [item.endpoint.shard_index for item in plan.local_instances] == [1, 1]
        assert list(plan.config.ledger.shards[1].servers) == ["ledger-2"]


@pytest.mark.parametrize(
    ("region", "message"), [("aws-us", None), ("gcp-eu", "more than once"), ("mars", "no region 'mars'")]
)
def test_further_host_of_a_market_has_replica_ports_at_its_own_address(tmp_path, region, message):
    hosts = HOSTS | {"second": HOSTS["second"] | {"replicas": [region]}}
    with (
        pytest.raises(ConfigError, match=message) if message else contextlib.nullcontext(),
        prepare_host(tmp_path, "second", time.time() + 100, hosts) as plan,
    ):
        listener = plan.layout.replica_listeners["second", "aws-us"]
        assert plan.layout.topology.find_endpoint("127.0.0.3", listener.first_port).region == "aws-us"
