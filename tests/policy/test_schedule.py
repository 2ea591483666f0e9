import re
from datetime import datetime

import pytest

from spotmesh.config.base import ConfigError
from spotmesh.config.loader import load_config, write_config
from spotmesh.policy.schedule import ScheduledDemand
from tests.support.documents import load_test_config

MORNING = {"cron": "30 7 * * MON-FRI", "time_zone": "Europe/Berlin", "duration_s": 3600, "replicas": 300}


def create_demand(directory, **schedules):
    """The lead time is 145 s."""
    config = load_test_config(directory, {"schedules": schedules, "replica.load_time_s": 100})
    write_config(config, directory / "copy.yaml")
    assert load_config(directory / "copy.yaml") == config
    demand = ScheduledDemand(config)
    return lambda text: demand.get_replicas(datetime.fromisoformat(text).timestamp())


def test_window_opens_a_lead_time_early_in_its_time_zone(tmp_path):
    get_replicas = create_demand(tmp_path, morning=MORNING)
    expected = {
        "2027-03-26T06:27:30Z": 0,
        "2027-03-26T06:27:40Z": 300,
        "2027-03-26T07:29:59Z": 300,
        "2027-03-26T07:30:01Z": 0,
        "2027-03-27T07:00:00Z": 0,  # Saturday
        "2027-03-29T05:31:00Z": 300,  # Summer time has begun.
        "2027-03-29T06:31:00Z": 0,
        "2027-03-26T07:00:00Z": 300,  # The clock steps back.
    }
    assert {text: get_replicas(text) for text in expected} == expected


def test_time_that_daylight_saving_skips_or_repeats_starts_once(tmp_path):
    get_replicas = create_demand(tmp_path, night=MORNING | {"cron": "30 2 * * *", "duration_s": 600})
    times = "2027-03-28T01:05:00Z", "2027-10-31T00:35:00Z", "2027-10-31T01:35:00Z"
    assert list(map(get_replicas, times)) == [300, 300, 0]


def test_largest_of_overlapping_windows_applies(tmp_path):
    release = {"start_time": "2027-03-26T03:00:00", "time_zone": "America/New_York", "duration_s": 600}
    get_replicas = create_demand(tmp_path, morning=MORNING, release=release | {"replicas": 800})
    assert [get_replicas(f"2027-03-26T{time}Z") for time in ("06:40", "07:05", "07:11")] == [300, 800, 300]


@pytest.mark.parametrize(
    ("changes", "message"),
    [
        ({"cron": "61 * * * *"}, "cron '61 * * * *' is invalid"),
        ({"cron": ""}, "cron '' is invalid"),
        ({"cron": "0 0 31 2 *"}, "is invalid"),
        ({"cron": None}, "either cron or start_time"),
        ({"start_time": "2027-01-01T00:00:00"}, "either cron or start_time"),
        ({"time_zone": "Berlin"}, "time_zone 'Berlin'"),
        ({"time_zone": "../zone"}, "time_zone '../zone'"),
        ({"time_zone": "Europe"}, "time_zone 'Europe'"),
    ],
)
def test_invalid_schedule_is_refused(tmp_path, changes, message):
    with pytest.raises(ConfigError, match=re.escape(message)):
        load_test_config(tmp_path, {"schedules": {"morning": MORNING | changes}})
