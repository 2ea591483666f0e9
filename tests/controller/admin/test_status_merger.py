"""When a controller reuses its own view."""

from types import SimpleNamespace

import pytest

from spotmesh.controller.admin.status_merger import MAX_VIEW_AGE_S, MIN_REUSED_VIEW_SLOTS, StatusMerger


@pytest.mark.parametrize(
    ("slot_count", "age_s", "settings", "is_reused"),
    [
        (MIN_REUSED_VIEW_SLOTS, MAX_VIEW_AGE_S / 2, "old", True),
        (MIN_REUSED_VIEW_SLOTS - 1, 0, "old", False),
        (MIN_REUSED_VIEW_SLOTS, MAX_VIEW_AGE_S + 0.01, "old", False),
        (MIN_REUSED_VIEW_SLOTS, 0, "new", False),
    ],
)
def test_only_a_large_fleet_reuses_a_recent_view(slot_count, age_s, settings, is_reused):
    mirror = SimpleNamespace(records=range(slot_count), settings="old")
    observer = SimpleNamespace(mirror=mirror, get_time=lambda: age_s)
    merger = StatusMerger(observer, lambda: SimpleNamespace(time=0.0, settings=mirror.settings))
    first_view, mirror.settings = merger.get_own_view(), settings
    assert (merger.get_own_view() is first_view) == is_reused
