"""When a controller reuses its own view."""

from types import SimpleNamespace

import pytest

from spotmesh.controller.admin.status_merger import MAX_VIEW_AGE_S, MIN_REUSED_VIEW_SLOTS, StatusMerger
from spotmesh.protocol.status import ServiceStatus


@pytest.mark.parametrize(
    ("slot_count", "age_s", "settings", "is_reused"),
    [
        (MIN_REUSED_VIEW_SLOTS, MAX_VIEW_AGE_S / 2, "old", True),
        (MIN_REUSED_VIEW_SLOTS - 1, 0, "old", False),
        (MIN_REUSED_VIEW_SLOTS, MAX_VIEW_AGE_S + 0.01, "old", False),
        (MIN_REUSED_VIEW_SLOTS, 0, "new", False),
    ],
)
def test_only_a_large_fleet_reuses_a_recent_view_and_never_its_agent_counts(
    slot_count, age_s, settings, is_reused
):
    mirror, agents, build_times = SimpleNamespace(records=range(slot_count), settings="old"), [1, 2], []
    observer = SimpleNamespace(mirror=mirror, get_time=lambda: age_s)
    observer.count_reporting_agents = observer.count_established_agents = lambda: len(agents)

    def build_view():
        build_times.append(age_s)
        counts = {"reporting_agents": len(agents), "established_agents": len(agents)}
        limits = {"min_ready_replicas": 1, "min_regions": 1, "max_replicas": 1}
        return ServiceStatus(
            time=0.0,
            service="s",
            source="standby",
            health="healthy",
            settings=mirror.settings,
            **counts,
            **limits,
        )

    merger = StatusMerger(observer, build_view)
    merger.get_own_view()
    mirror.settings, agents = settings, [1]
    view = merger.get_own_view()
    assert len(build_times) == 2 - is_reused
    assert (view.settings, view.reporting_agents, view.established_agents) == (settings, 1, 1)
