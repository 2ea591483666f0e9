import re

import pytest

from spotmesh.config.base import ConfigError
from tests.support.documents import create_config_document, load_test_config

REPLICA = create_config_document()["replica"]
SLOW_REPLICA = REPLICA | {"tokens_per_s": REPLICA["tokens_per_s"] / 2}
PRICES = {"spot_price": 1, "on_demand_price": 4}
SLOW_TYPE = {"machine_types": {"slow": {"replica": SLOW_REPLICA}}}


def test_agent_configuration_has_the_figures_and_engine_arguments_of_its_type(tmp_path):
    slow = {"replica": SLOW_REPLICA, "engine_arguments": ["--tensor-parallel-size", "4"]}
    config = load_test_config(tmp_path, {"machine_types": {"slow": slow}, "engine": {"command": ["serve"]}})
    selected = config.select_machine_type("slow")
    assert selected.replica.tokens_per_s == SLOW_REPLICA["tokens_per_s"]
    assert selected.engine.command == ("serve", "--tensor-parallel-size", "4")
    assert config.select_machine_type("") == config
    assert config.get_capacity_units("slow") == 0.5
    with pytest.raises(ConfigError, match="type 'fast'"):
        config.select_machine_type("fast")


def test_options_of_a_type_replace_those_of_its_region_by_key(tmp_path):
    changes = SLOW_TYPE | {
        "regions.east.provider_options": {"instance_type": "p5", "image": "one"},
        "regions.east.machine_types": {"slow": PRICES | {"provider_options": {"instance_type": "g6"}}},
    }
    region = load_test_config(tmp_path, changes).regions["east"]
    assert region.get_provider_options("slow") == {"instance_type": "g6", "image": "one"}
    assert region.get_provider_options("") == {"instance_type": "p5", "image": "one"}
    assert region.get_price("slow", "on-demand") == 4


@pytest.mark.parametrize(
    ("changes", "message"),
    [
        ({"regions.east.machine_types": {"slow": PRICES}}, "slow is not in machine_types"),
        (SLOW_TYPE | {"regions.east.machine_types": {"slow": PRICES | {"zones": ["z"]}}}, "zones is ['z']"),
        (SLOW_TYPE | {"regions.east.machine_types": {"slow": PRICES | {"zones": []}}}, "zones is []"),
        ({"machine_types": {"a": {"replica": REPLICA | {"first_token_s": 9}}}}, "a.replica.first_token_s"),
        ({"machine_types": {"a": {"replica": REPLICA, "engine_arguments": ["-x"]}}}, "engine.command"),
    ],
)
def test_inconsistent_machine_types_are_refused(tmp_path, changes, message):
    with pytest.raises(ConfigError, match=re.escape(message)):
        load_test_config(tmp_path, changes)
