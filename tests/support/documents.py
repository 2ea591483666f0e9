"""Minimal service configurations and scenarios, as documents that a test edits before loading."""

import json
from pathlib import Path

from spotmesh.config.loader import load_config
from spotmesh.runtime.certificates import create_authority
from spotmesh.sim.scenario import load_scenario

EXAMPLES_DIRECTORY = Path(__file__).parents[2] / "examples"
CLUSTER_TOKEN = "cluster-token-for-tests"


def create_config_document():
    return {
        "name": "chat",
        "model": "test-model",
        "min_ready_replicas": 1,
        "max_replicas": 10,
        "replica": {
            "load_time_s": 0.1,
            "rated_streams": 10,
            "tokens_per_s": 30,
            "first_token_s": 0.2,
            "prefill_tokens_per_s": 10000,
        },
        "regions": {
            "east": {
                "cloud": "aws",
                "geography": "america",
                "zones": ["a", "b"],
                "spot_price": 10,
                "on_demand_price": 30,
                "notice_s": 30,
                "provider": "market",
                "provider_options": {"address": "127.0.0.1:7000"},
            }
        },
        "security": {"cluster_token_file": "token", "admin_token_file": "token", "api_keys_file": "token"},
        "control_store": {"kind": "sqlite", "database_file": "control.db"},
        "ledger": {
            "shards": [
                {
                    "store": {"kind": "sqlite", "database_file": "ledger.db"},
                    "servers": {"one": {"address": "127.0.0.1:7001", "admin_address": "127.0.0.1:7002"}},
                }
            ]
        },
        "controllers": {"one": {"address": "127.0.0.1:7003", "admin_address": "127.0.0.1:7004"}},
        "routers": {
            "one": {"region": "east", "address": "127.0.0.1:7005", "admin_address": "127.0.0.1:7006"}
        },
    }


def set_value(document, path, value):
    *parents, key = [int(step) if step.isdigit() else step for step in path.split(".")]
    for parent in parents:
        document = document[parent]
    document[key] = value


def load_test_config(directory, changes=None, *, has_tls=False):
    """Write directory/service.json and its secrets. changes maps dotted key paths to values."""
    document = create_config_document()
    (directory / "token").write_text(CLUSTER_TOKEN)
    if has_tls:
        tls = create_authority(directory).issue_replica_certificate("replica")
        document["security"]["tls"] = {name: getattr(tls, name) for name in tls.__struct_fields__}
    for path, value in (changes or {}).items():
        set_value(document, path, value)
    (directory / "service.json").write_text(json.dumps(document))
    return load_config(directory / "service.json")


def load_test_scenario(directory, changes=None, **flags):
    """Return a world with the region `east`, whose zones `a` and `b` hold 100 spot machines each."""
    cloud = {
        "notice_s": 30,
        "reclaim_spread_s": 10,
        "spot_price": 10,
        "on_demand_price": 30,
        "on_demand_capacity": 5,
        "api_calls_per_s": 1000,
        "api_burst": 1000,
    }
    zones = {name: {"spot_capacity": 100} for name in "ab"}
    document = {
        "duration_s": 600,
        "service": {"ttft_target_s": 1.5, "min_ready_replicas": 2, "min_regions": 1, "max_replicas": 300},
        "replica": create_config_document()["replica"] | {"load_time_s": 100},
        "clouds": {"aws": cloud},
        "regions": {"east": {"cloud": "aws", "geography": "america", "zones": zones}},
        "traffic": {"requests_per_s": [[0, 100]], "origins": {"america": 1}, "mean_output_tokens": 60},
    }
    for path, value in (changes or {}).items():
        set_value(document, path, value)
    (directory / "world.json").write_text(json.dumps(document))
    return load_scenario(directory / "world.json", **flags)
