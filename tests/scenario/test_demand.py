import itertools
import json
import math
import statistics

import numpy as np
import pytest

from spotmesh.config.base import ConfigError
from spotmesh.sim.scenario import derive_fleet_config
from spotmesh.sim.scenario.demand import compute_offered_load, compute_reference_bill, compute_request_rates
from spotmesh.sim.scenario.lengths import Lengths, load_lengths
from spotmesh.sim.scenario.schema import TrafficSpec, ZoneSpec
from spotmesh.sim.scenario.traces import iterate_capacity_changes, load_trace
from tests.support.documents import load_test_scenario

HEADER = b"ContextTokens,GeneratedTokens\n"


def load_with_lengths(directory, content, changes=None, **flags):
    (directory / "lengths.csv").write_bytes(content)
    defaults = {"traffic.lengths": "lengths.csv", "traffic.mean_output_tokens": None}
    return load_test_scenario(directory, defaults | (changes or {}), **flags)


def test_rate_and_origins_follow_straight_lines_and_hold_their_last_value():
    traffic = TrafficSpec(requests_per_s=[(10, 100), (20, 200)], origins={"a": 1, "b": [(0, 0), (10, 3)]})
    assert [traffic.get_request_rate(time_s) for time_s in (0, 15, 99)] == [100, 150, 200]
    assert [traffic.get_origin_shares(time_s)["b"] for time_s in (0, 5, 99)] == [0, 0.6, 0.75]


def test_noise_has_its_deviation_and_depends_only_on_the_seed(tmp_path):
    def compute_rates(**flags):
        return compute_request_rates(load_test_scenario(tmp_path, {"traffic.rate_noise": 0.1}, **flags))

    rates = compute_rates(seed=1)
    assert (rates.mean(), rates.std()) == pytest.approx((100, 10), abs=1.5)
    assert np.allclose(compute_rates(seed=1, fleet_scale=2), 2 * rates)
    assert not np.allclose(compute_rates(seed=2), rates)


@pytest.mark.parametrize(
    ("row", "changes", "expected"),
    [
        (b"100,234", {}, 100 * 8 / 10),
        (b"100,234", {"traffic.disconnect_share": 0.5}, 100 * (0.2 + 7.8 * 0.75) / 10),
        (b"9000,234", {}, 100 * 9000 / 10000),
        (b"100,234", {"service.min_ready_replicas": 200}, 200),
    ],
)
def test_needed_replicas_is_the_largest_of_streams_prompts_and_the_floor(tmp_path, row, changes, expected):
    scenario = load_with_lengths(tmp_path, HEADER + row, changes | {"duration_s": 359.5})
    needed_replicas = compute_offered_load(scenario).needed_replicas
    assert np.allclose(needed_replicas, expected)
    assert compute_reference_bill(scenario, needed_replicas) == pytest.approx(expected * 30 * 359.5 / 3600)


def test_fitted_lengths_are_log_normal_with_the_requested_mean(tmp_path):
    lengths = load_lengths(load_test_scenario(tmp_path))
    logarithms = [math.log(count) for count in lengths.prompt_tokens]
    assert (statistics.mean(logarithms), statistics.stdev(logarithms)) == pytest.approx(
        (6.714, 0.967), abs=0.01
    )
    assert lengths.mean_output_tokens == pytest.approx(60, rel=0.01)


def test_lengths_are_scaled(tmp_path):
    changes = {"traffic.mean_output_tokens": 40}
    scenario = load_with_lengths(tmp_path, HEADER + b"100,10\n0,30\n", changes, stream_scale=0.07)
    assert load_lengths(scenario) == Lengths([7, 1], [20, 60])


@pytest.mark.parametrize(
    "content",
    [
        b'\xef\xbb\xbfGeneratedTokens,Note, ContextTokens\r\n"10","a,b", 100\r\n,,\r\n\r\n20,,200',
        b"contexttokens;generatedtokens\n100;10\n200;20\n",
        b"ContextTokens\tGeneratedTokens\n100.0\t10.0\n200.0\t20.0\n",
    ],
)
def test_lengths_saved_by_a_spreadsheet_are_read(tmp_path, content):
    assert load_lengths(load_with_lengths(tmp_path, content)) == Lengths([100, 200], [10, 20])


@pytest.mark.parametrize(
    ("content", "message"),
    [
        (b"", "column named ContextTokens"),
        (b"TIMESTAMP," + HEADER + b"2024-01-01,1,2\nTotal,1,2", "line 3: TIMESTAMP is 'Total'"),
        (HEADER, "no data rows"),
        (HEADER + b"1,2\n1,234,5", "line 3: the row has 3 fields"),
        (HEADER + b"1.000,5", "line 2: ContextTokens is '1.000'"),
        (HEADER + b"1,-5", "GeneratedTokens is '-5'"),
        (HEADER + b'1,"5', "unexpected end of data"),
    ],
)
def test_invalid_lengths_are_named(tmp_path, content, message):
    with pytest.raises(ConfigError, match=rf"lengths\.csv.*{message}"):
        load_with_lengths(tmp_path, content)


@pytest.mark.parametrize(
    ("data", "offset_s", "expected"),
    [
        ([3, 3, 1, 0], 0, [(0, 10), (20, 3), (30, 0), (40, 10)]),
        ([3, 3, 1, 0], 425, [(0, 3), (5, 0), (15, 10), (35, 3)]),
        ([0, 0], 0, [(0, 0)]),
        ([5], 7, [(0, 10)]),
    ],
)
def test_trace_is_scaled_to_its_maximum_from_its_offset(tmp_path, data, offset_s, expected):
    (tmp_path / "trace.json").write_text(json.dumps({"metadata": {"gap_seconds": 10}, "data": data}))
    zone = ZoneSpec(spot_capacity=10, trace=str(tmp_path / "trace.json"), trace_offset_s=offset_s)
    assert list(itertools.islice(iterate_capacity_changes(zone), 4)) == expected


@pytest.mark.parametrize(
    ("gap_s", "data", "message"),
    [(0, [1], "gap_seconds"), (1, [], "length >= 1"), (1, [1, -1], r"data\[1\]"), (1, [math.nan], "NaN")],
)
def test_invalid_trace_is_named(tmp_path, gap_s, data, message):
    (tmp_path / "trace.json").write_text(json.dumps({"metadata": {"gap_seconds": gap_s}, "data": data}))
    with pytest.raises(ConfigError, match=rf"trace\.json: .*{message}"):
        load_trace(str(tmp_path / "trace.json"))


@pytest.mark.parametrize(
    ("changes", "expected"),
    [
        ({"traffic.max_output_tokens": 100}, [20, 40, 100, 100]),
        ({"traffic.max_output_tokens": 65}, [65, 65, 65, 65]),
        ({"traffic.max_output_tokens": 1000}, [10, 20, 60, 170]),
        ({"traffic.answer_limit": 100}, [10, 20, 60, 100]),
    ],
)
def test_max_output_tokens_keeps_the_mean_and_answer_limit_only_cuts(tmp_path, changes, expected):
    scenario = load_with_lengths(tmp_path, HEADER + b"1,10\n1,20\n1,60\n1,170\n", changes)
    assert load_lengths(scenario).output_tokens == expected


def test_max_output_tokens_below_the_mean_is_refused(tmp_path):
    with pytest.raises(ConfigError, match="max_output_tokens is 19; expected at least the mean length, 20"):
        load_with_lengths(tmp_path, HEADER + b"1,10\n1,30\n", {"traffic.max_output_tokens": 19})


def test_kv_memory_counts_in_the_need_and_in_the_initial_fleet(tmp_path):
    scenario = load_with_lengths(tmp_path, HEADER + b"100,234", {"replica.kv_tokens": 1000})
    expected = 100 * (100 * 8 + 234 / 2 * 7.8) / 1000
    assert np.allclose(compute_offered_load(scenario).needed_replicas, expected)
    assert derive_fleet_config(scenario).initial_replicas == pytest.approx(expected)


@pytest.mark.parametrize(("flags", "expected"), [({"fleet_scale": 0.1}, 2), ({"stream_scale": 0.1}, 15)])
def test_initial_replicas_replaces_the_load_at_time_0(tmp_path, flags, expected):
    scenario = load_test_scenario(tmp_path, {"service.initial_replicas": 15}, **flags)
    assert derive_fleet_config(scenario).initial_replicas == expected


def test_score_from_s_must_precede_the_end(tmp_path):
    with pytest.raises(ConfigError, match="score_from_s is 60; expected less than duration_s"):
        load_test_scenario(tmp_path, {"score_from_s": 60, "duration_s": 60})
