import re

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from spotmesh.config.base import ConfigError
from spotmesh.sim.scenario import (
    derive_fleet_config,
    load_scenario,
    read_scenario,
    resolve_targets,
    write_scenario,
)
from tests.support.documents import EXAMPLES_DIRECTORY, load_test_scenario

SMALL = EXAMPLES_DIRECTORY / "small.yaml"
STOCKOUT = {"at_s": 1, "type": "stockout", "targets": ["east"], "for_s": 1}
KILL = {"at_s": 1, "type": "kill", "role": "replica", "count": 100, "for_s": 1}


@pytest.mark.parametrize("path", sorted(EXAMPLES_DIRECTORY.glob("*.yaml")), ids=lambda path: path.name)
def test_example_loads_and_survives_the_copy_for_other_processes(tmp_path, path):
    scenario = load_scenario(path, fleet_scale=0.5)
    write_scenario(scenario, tmp_path / "scenario.json")
    assert read_scenario(tmp_path / "scenario.json") == scenario


def test_extends_merges_mappings_replaces_lists_and_removes_nulls(tmp_path):
    (tmp_path / "child.yaml").write_text(
        f"extends: {EXAMPLES_DIRECTORY / 'reclaim-wave.yaml'}\n"
        "clouds: {gcp: {notice_s: 7}}\n"
        "regions: {aws-eu-west: null, gcp-us-east: {spot_price: 4, zones: {b: null}}}\n"
        "events: [{at_s: 9, type: partition, role: controller, count: all, from: market, for_s: 1}]\n"
    )
    scenario = load_scenario(tmp_path / "child.yaml")
    region = scenario.regions["gcp-us-east"]
    assert (region.notice_s, region.spot_price, region.on_demand_price, list(region.zones)) == (
        7,
        4,
        30,
        ["a"],
    )
    assert scenario.regions["gcp-eu-west"].spot_price == 10
    assert "aws-eu-west" not in scenario.regions
    assert [(event.type, event.from_role) for event in scenario.events] == [("partition", "market")]


def test_paths_are_relative_to_the_file_that_names_them(tmp_path, monkeypatch):
    (tmp_path / "base").mkdir()
    (tmp_path / "base" / "trace.json").write_text('{"metadata": {"gap_seconds": 1}, "data": [1]}')
    (tmp_path / "base" / "base.yaml").write_text(
        f"extends: {SMALL}\nregions: {{aws-us-east: {{zones: {{a: &zone {{trace: trace.json}}, b: *zone}}}}}}"
    )
    (tmp_path / "child.yaml").write_text("extends: base/base.yaml")
    monkeypatch.chdir(tmp_path)
    zones = load_scenario("child.yaml").regions["aws-us-east"].zones
    assert {zone.trace for zone in zones.values()} == {str(tmp_path / "base" / "trace.json")}


def test_extends_cycle_is_reported(tmp_path):
    (tmp_path / "a.yaml").write_text("extends: b.yaml")
    (tmp_path / "b.yaml").write_text("extends: ./a.yaml")
    with pytest.raises(ConfigError, match=r"cycle: .*a\.yaml -> .*b\.yaml -> .*a\.yaml"):
        load_scenario(tmp_path / "a.yaml")


def test_misspelled_key_with_a_null_value_is_not_ignored(tmp_path):
    (tmp_path / "child.yaml").write_text(f"extends: {SMALL}\nregions: {{aws-eu-wset: null}}")
    with pytest.raises(ConfigError, match=r"regions\.aws-eu-wset"):
        load_scenario(tmp_path / "child.yaml")


def test_scaling_flags_multiply_what_they_name_and_round_counts_up(tmp_path):
    events = [KILL, KILL | {"role": "router"}, KILL | {"count": "all"}]
    scenario = load_test_scenario(tmp_path, {"events": events}, fleet_scale=0.07, stream_scale=0.25, seed=9)
    region = scenario.regions["east"]
    assert (region.zones["a"].spot_capacity, region.on_demand_capacity, region.api_burst) == (7, 1, 1000)
    assert (scenario.service.min_ready_replicas, scenario.service.max_replicas) == (1, 21)
    assert (scenario.replica.rated_streams, scenario.replica.prefill_tokens_per_s) == (3, 2500)
    assert scenario.traffic.get_request_rate(0) == pytest.approx(1.75)
    assert [event.count for event in scenario.events] == [7, 100, "all"]
    assert (scenario.seed, scenario.duration_s, scenario.replica.load_time_s) == (9, 600, 100)


def test_api_limits_only_grow_and_the_floor_stays_at_min_regions():
    assert load_scenario(SMALL, fleet_scale=4).regions["aws-us-east"].api_calls_per_s == 8
    assert load_scenario(SMALL, fleet_scale=0.01).service.min_ready_replicas == 2


@pytest.mark.parametrize("factor", [0, -1, float("nan"), float("inf")])
def test_invalid_scale_is_rejected(factor):
    with pytest.raises(ConfigError, match="stream_scale is"):
        load_scenario(SMALL, stream_scale=factor)


def test_targets_name_clouds_regions_and_zones():
    scenario = load_scenario(SMALL)
    expected = {("azure-us-east", "a"), ("azure-eu-west", "a"), ("gcp-eu-west", "a"), ("aws-us-east", "b")}
    assert resolve_targets(scenario, ["azure", "gcp-eu-west", "aws-us-east/b"]) == expected
    assert len(resolve_targets(scenario, ["all"])) == 8


def test_fleet_config_reveals_neither_capacity_nor_events(tmp_path):
    changes = {"events": [STOCKOUT], "regions.east.zones.a.spot_capacity": 1, "traffic.rate_noise": 0.5}
    fleet = derive_fleet_config(load_test_scenario(tmp_path, changes))
    assert fleet == derive_fleet_config(load_test_scenario(tmp_path))
    assert fleet.initial_replicas == pytest.approx(100 * 2.2 / 10, rel=0.01)


@pytest.mark.parametrize(
    ("changes", "message"),
    [
        ({"duration": 5}, "unknown field `duration`"),
        ({"fleet_scale": 2}, "it is a command-line flag"),
        ({"extends": ["a", "b"]}, "expected one file name"),
        ({"regions.east.zones.b.spot_capacity": -1}, "$.regions.east.zones.b.spot_capacity"),
        ({"regions.east.cloud": "gcp"}, "regions.east.cloud is 'gcp'"),
        ({"regions.east.zones": {}}, "regions.east.zones is empty"),
        ({"regions.east.zones.a.trace": "absent.json"}, "absent.json: No such file"),
        ({"traffic.origins.asia": 1}, "traffic.origins has 'asia'"),
        ({"traffic.origins.america": [[0, 1], [50, 0]]}, "no positive weight at time 50"),
        ({"traffic.requests_per_s": [[9, 1], [3, 1]]}, "requests_per_s has time 3 after time 9"),
        ({"events": [STOCKOUT, STOCKOUT | {"targets": ["east/z"]}]}, "events[1]: target 'east/z'"),
        ({"events": [STOCKOUT | {"type": "flood"}]}, "'flood'"),
        ({"events": [STOCKOUT | {"fraction": 0.5}]}, "unknown field `fraction`"),
        ({"events": [KILL | {"count": 0}]}, "$.events[0].count"),
        ({"events": [KILL | {"type": "partition", "targets": ["east"]}]}, "either `targets`, or `role`"),
        ({"events": [KILL | {"type": "partition", "from": "mars"}]}, "`from` is 'mars'; expected one of"),
        (
            {"events": [{"type": "region_outage", "at_s": 1, "for_s": 1, "targets": ["east/a"]}]},
            "only some zones of east",
        ),
    ],
)
def test_invalid_scenario_names_the_file_and_the_cause(tmp_path, changes, message):
    with pytest.raises(ConfigError, match=rf"world\.json: .*{re.escape(message)}"):
        load_test_scenario(tmp_path, changes)


PATHS = ["extends", "seed", "clouds", "clouds.aws", "clouds.aws.api_burst", "regions", "regions.east"]
PATHS += ["regions.east.zones", "regions.east.zones.a", "regions.east.zones.a.trace", "events", "traffic"]
PATHS += [
    "regions.east.zones.a.spot_capacity",
    "traffic.origins",
    "traffic.origins.america",
    "traffic.lengths",
]
PATHS += ["round_trip_ms", "replica.rated_streams", "replica.tokens_per_s", "service.max_replicas"]
VALUES = st.recursive(
    st.sampled_from([None, True, 0, -1, 0.5, 5e-324, 1e308, 10**400, "", "all", "\0", "a\n", "\ud800"]),
    lambda values: st.lists(values, max_size=2) | st.dictionaries(st.sampled_from(["a", "", "`$"]), values),
    max_leaves=4,
)


@settings(max_examples=400)
@given(path=st.sampled_from(PATHS), value=VALUES)
def test_any_value_gives_a_usable_scenario_or_a_config_error(tmp_path_factory, path, value):
    directory = tmp_path_factory.getbasetemp()
    try:
        scenario = load_test_scenario(directory, {path: value}, fleet_scale=0.5)
    except ConfigError:
        return
    write_scenario(scenario, directory / "copy.json")
    assert read_scenario(directory / "copy.json") == scenario
