import pytest
from msgspec.structs import replace

from spotmesh.config.base import ConfigError
from spotmesh.config.live import (
    convert_to_document,
    extract_live_settings,
    list_differences,
    merge_live_settings,
)
from spotmesh.config.policy import PolicyConfig
from spotmesh.config.router import LimitsConfig
from tests.support.data_plane import create_config

CONTROLLERS = {"c": {"address": "127.0.0.1:1", "admin_address": "127.0.0.1:2"}}


@pytest.fixture
def config(tmp_path):
    return create_config(tmp_path, controllers=CONTROLLERS, max_hourly_cost=9, limits={"idle_timeout_s": 5})


def test_merge_takes_live_settings_with_their_defaults_and_nothing_else(config):
    limits = LimitsConfig(max_body_bytes=1000)
    expected = replace(config, max_hourly_cost=None, policy=PolicyConfig("on-demand"), limits=limits)
    edited = replace(expected, model="other", limits=replace(limits, max_tokens=7))
    assert merge_live_settings(config, extract_live_settings(edited)) == expected
    differences = list_differences(convert_to_document(config), convert_to_document(edited))
    assert {".".join(each.path): (*each[1:], each.is_live) for each in differences} == {
        "max_hourly_cost": (9, None, True),
        "policy.name": ("risk", "on-demand", True),
        "limits.idle_timeout_s": (5, 120, True),
        "limits.max_body_bytes": (16 << 20, 1000, True),
        "limits.max_tokens": (32768, 7, False),
        "model": (config.model, "other", False),
    }


@pytest.mark.parametrize(
    ("change", "message"),
    [
        ({"model": "other"}, "only keys"),
        ({"limits": {"max_tokens": 1}}, "only keys"),
        ({"limits": 3}, "only keys"),
        ({"max_replicas": "many"}, "max_replicas"),
        ({"min_ready_replicas": 11}, "exceeds max_replicas"),
    ],
)
def test_invalid_settings_are_refused(config, change, message):
    with pytest.raises(ConfigError, match=message):
        merge_live_settings(config, extract_live_settings(config) | change)
