import re

import pytest

from spotmesh.config.base import ConfigError
from spotmesh.config.loader import load_config, write_config
from tests.support.documents import create_config_document, load_test_config

WEST = create_config_document()["regions"]["east"] | {"geography": "europe"}


@pytest.mark.parametrize("name", ["copy.yaml", "copy.json"])
def test_written_configuration_reads_back_unchanged(tmp_path, name):
    config = load_test_config(tmp_path, {"revision": "1e3", "regions.east.zones": ["1", "09", "no"]})
    write_config(config, tmp_path / name)
    assert load_config(tmp_path / name) == config


def test_paths_are_relative_to_the_file(tmp_path):
    config = load_test_config(tmp_path, {"security.api_keys_file": "/etc/spotmesh/keys"})
    assert config.ledger.shards[0].store.database_file == str(tmp_path / "ledger.db")
    assert config.security.cluster_token_file == str(tmp_path / "token")
    assert config.security.api_keys_file == "/etc/spotmesh/keys"


def test_max_replicas_may_equal_the_controllers_limit(tmp_path):
    assert load_test_config(tmp_path, {"max_replicas": 5000}).max_replicas == 5000


def test_missing_file_is_named(tmp_path):
    with pytest.raises(ConfigError, match=r"absent\.yaml: No such file"):
        load_config(tmp_path / "absent.yaml")


@pytest.mark.parametrize(
    ("changes", "message"),
    [
        ({"max_replica": 3}, "unknown field `max_replica`"),
        ({"regions.west": WEST | {"spot_price": -1}}, "$.regions.west.spot_price"),
        ({"ledger.shards.0.servers.one.address": "7001"}, "$.ledger.shards[0].servers.one.address"),
        ({"regions.bad name": WEST}, "'bad name'"),
        ({"regions.west": WEST}, "no value between the geographies america and europe"),
        ({"round_trip_ms": {"a": {"b": 1}, "b": {"a": 2}}}, "two values between"),
        ({"regions.east.zones": ["a", "a"]}, "zone 'a' appears twice"),
        ({"min_regions": 2}, "min_regions (2) exceeds the number of regions (1)"),
        ({"min_ready_replicas": 11}, "min_ready_replicas (11) exceeds max_replicas (10)"),
        ({"max_replicas": 5001}, "max_replicas (5001) exceeds the 5000 replicas that a controller"),
        ({"ttft_target_s": 0.1}, "first_token_s (0.2) must be below"),
        ({"controllers": {}}, "controllers is empty"),
        ({"routers.one.region": "west"}, "routers.one.region is 'west'"),
        ({"routers.one.worker_cpus": [0, 1]}, "worker_cpus has 2 entries; expected worker_count (1)"),
        ({"control_store.database_file": "./ledger.db"}, "ledger.db' appears twice"),
        ({"controllers.one.address": "127.0.0.1:7001"}, "are both 127.0.0.1:7001"),
        ({"controllers.one.address": "127.0.0.1:70000"}, "has port 70000"),
        ({"controllers.one.address": "192.0.2.1:7003"}, "requires security.tls"),
        ({"routers.one.admin_address": "0.0.0.0:7006"}, "requires security.tls"),
        ({"routers.one.address": "0.0.0.0:443"}, "requires the router's tls or allow_plaintext"),
    ],
)
def test_invalid_configuration_names_the_file_and_the_cause(tmp_path, changes, message):
    with pytest.raises(ConfigError, match=rf"service\.json: .*{re.escape(message)}"):
        load_test_config(tmp_path, changes)


def test_tls_allows_addresses_outside_loopback(tmp_path):
    changes = {
        "controllers.one.address": "192.0.2.1:7003",
        "routers.one.address": "0.0.0.0:80",
        "routers.one.allow_plaintext": True,
    }
    assert load_test_config(tmp_path, changes, has_tls=True).controllers["one"].address == "192.0.2.1:7003"


def test_address_that_peers_dial_cannot_be_a_wildcard(tmp_path):
    with pytest.raises(ConfigError, match="is a wildcard"):
        load_test_config(tmp_path, {"controllers.one.address": "0.0.0.0:7003"}, has_tls=True)
