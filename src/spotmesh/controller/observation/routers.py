"""What clients got from each router in the last few seconds, by the routers' own reports. No I/O."""

from collections.abc import Set

from spotmesh.config.service import ServiceConfig
from spotmesh.protocol.control import DemandReport
from spotmesh.protocol.status import RouterStatus, TrafficStatus
from spotmesh.protocol.traffic import TrafficWindow, build_router_status, summarize_traffic

REPORT_TIMEOUT_S = 4.0
UNCONFIGURED_RETENTION_S = 120.0
"""A router that this controller's configuration lacks is forgotten after this much silence."""


class RouterRegistry:
    def __init__(self, config: ServiceConfig) -> None:
        self.stopped_names: Set[str] = frozenset()
        """The silent routers whose hosts refused this controller's last connection."""
        self._config = config
        self._windows: dict[tuple[str, str], TrafficWindow] = {}
        """By router name and instance ID."""

    def record_report(self, report: DemandReport, now: float) -> None:
        if report.interval_s <= 0:
            return
        key = (report.router_name, report.instance_id)
        if key not in self._windows:
            self._windows = self._get_windows(now, UNCONFIGURED_RETENTION_S) | {key: TrafficWindow()}
        self._windows[key].add_report(report, now)

    def list_latest_reports(self, now: float) -> list[DemandReport]:
        """Return one report per reporting router process."""
        return [window.reports[-1] for window in self._get_windows(now).values()]

    def count_reached_replicas(self, now: float) -> int:
        """Return the highest count of ready replicas that a router reports."""
        return max((report.ready_replica_count or 0 for report in self.list_latest_reports(now)), default=0)

    def has_router_fallen_silent(self, region: str, start_time: float, end_time: float) -> bool:
        """Whether the last report of a router in region arrived between the two times."""
        reported_at = {
            name: window.reported_at
            for (name, _), window in sorted(self._windows.items(), key=lambda item: item[1].reported_at)
            if window.reports[-1].region == region
        }
        return any(start_time <= time <= end_time for time in reported_at.values())

    def get_controller_silence_s(self, name: str) -> float:
        """Return for how long no router had heard the controller, as of the latest report."""
        times = [
            (window.reported_at, window.reported_at - silence_s)
            for window in self._windows.values()
            if (silence_s := window.reports[-1].controller_silences_s.get(name)) is not None
        ]
        return max(item[0] for item in times) - max(item[1] for item in times) if times else 0.0

    def build_service_traffic(self, now: float) -> TrafficStatus:
        return summarize_traffic(self._get_windows(now).values())

    def build_router_statuses(self, now: float) -> dict[str, RouterStatus]:
        regions = {name: router.region for name, router in self._config.routers.items()}
        for (name, _), window in self._get_windows(now, UNCONFIGURED_RETENTION_S).items():
            regions[name] = window.reports[-1].region
        windows: dict[str, list[TrafficWindow]] = {name: [] for name in regions}
        for (name, _), window in self._get_windows(now).items():
            windows[name].append(window)
        return {
            name: build_router_status(region, windows[name])
            if windows[name]
            else RouterStatus(region=region, state="silent", is_stopped=name in self.stopped_names)
            for name, region in regions.items()
        }

    def _get_windows(
        self, now: float, max_age_s: float = REPORT_TIMEOUT_S
    ) -> dict[tuple[str, str], TrafficWindow]:
        return {key: item for key, item in self._windows.items() if now - item.reported_at <= max_age_s}
