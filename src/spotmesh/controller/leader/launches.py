"""Chooses the revision of new machines, and starts the policy's launches and a failing rollout's own."""

from collections import Counter

from spotmesh.controller.actuation.launcher import Launcher
from spotmesh.controller.health.boot_failures import BootFailures, Restrictions, has_never_loaded
from spotmesh.controller.health.model import Assessment
from spotmesh.controller.leader.floor_counts import (
    count_durable_replicas,
    get_floor_deficit,
    get_region_deficit,
)
from spotmesh.controller.leader.slot_limit import SlotLimit, count_free_reserved_slots
from spotmesh.controller.observation.observer import Observer
from spotmesh.controller.state.table import SlotTable
from spotmesh.policy.base import Launch, Plan, Snapshot
from spotmesh.policy.planner import get_rollout_size
from spotmesh.policy.topology import list_offerings


class LaunchDispatcher:
    def __init__(
        self,
        observer: Observer,
        table: SlotTable,
        boot_failures: BootFailures,
        launcher: Launcher,
        slot_limit: SlotLimit,
    ) -> None:
        self.launch_revision = observer.revision
        """The operator's revision, or the last one that served while its rollout is suspended."""
        self._observer = observer
        self._config = observer.config
        self._table = table
        self._boot_failures = boot_failures
        self._launcher = launcher
        self._slot_limit = slot_limit
        self._offerings = set(list_offerings(self._config))

    def update_revision(
        self,
        assessment: Assessment,
        stable_slot_ids: set[str],
        plan: Plan | None,
        unplanned_revisions: set[str],
    ) -> None:
        """A canary is no fallback for the stable revision."""
        records = self._table.records
        if unplanned_revisions:
            records = {key: item for key, item in records.items() if item.revision not in unplanned_revisions}
        self.launch_revision = self._boot_failures.choose_revision(
            self._observer.revision,
            records,
            stable_slot_ids,
            self._has_shortage(assessment, plan),
        )

    def start_launches(
        self, plan: Plan, snapshot: Snapshot, restrictions: Restrictions, working_regions: set[str]
    ) -> None:
        """`working_regions` are those whose APIs answer, and whose agents have not all fallen silent."""
        self._launch_fallback_revision(snapshot, working_regions)
        self._apply_launches(plan, snapshot, restrictions)
        self._probe_failing_revision(snapshot)

    def _apply_launches(self, plan: Plan, snapshot: Snapshot, restrictions: Restrictions) -> None:
        free_count = self._slot_limit.count_free_slots(snapshot.now)
        if self.launch_revision != self._observer.revision:
            # Without a slot for its probes, a rollout stays suspended. Only the headroom gives one up.
            counts = count_durable_replicas(snapshot.replicas)
            has_shortage = (
                counts.total() < plan.needed_machines or get_floor_deficit(self._config, counts) > 0
            )
            free_count -= not has_shortage
        remaining_count = min(snapshot.launch_limit, free_count)
        closed_offerings = set(snapshot.unavailable_offerings)
        free_counts = count_free_reserved_slots(self._config, self._table.records.values())
        for launch in plan.launches:
            offering = launch.offering
            count = min(launch.count, remaining_count, free_counts.get(offering, launch.count))
            if count <= 0 or offering in closed_offerings:
                continue
            if offering.region in restrictions.probed_regions:
                closed_offerings.update(item for item in self._offerings if item.region == offering.region)
                count = 1
            elif offering in restrictions.probed_offerings:
                closed_offerings.add(offering)
                count = 1
            remaining_count -= count
            if offering in free_counts:
                free_counts[offering] -= count
            self._launcher.launch_replicas(Launch(offering, count, launch.reason), self.launch_revision)

    def _launch_fallback_revision(self, snapshot: Snapshot, reachable_regions: set[str]) -> None:
        """Restore a region that the floor lacks, and in which the rollout's revision does not boot."""
        revision, counts = self._boot_failures.fallback_revision, count_durable_replicas(snapshot.replicas)
        if revision is None or not snapshot.launch_limit or not get_region_deficit(self._config, counts):
            return
        regions = reachable_regions.difference(counts, self._observer.mirror.settings.cordoned_regions)
        # The snapshot omits probes and failed slots, so it may not show this method's own launches.
        regions -= {
            record.offering.region
            for record in self._table.records.values()
            if record.revision == revision and has_never_loaded(record)
        }
        closed_offerings = self._launcher.refusals.backoff.get_unavailable(snapshot.now, is_below_floor=True)
        for offering in self._boot_failures.list_fallback_offerings(self.launch_revision):
            if offering.region in regions and offering in self._offerings - closed_offerings:
                reason = f"floor: revision {self.launch_revision} does not boot in {offering.region}"
                self._launcher.launch_replicas(Launch(offering, 1, reason), revision)
                return

    def _probe_failing_revision(self, snapshot: Snapshot) -> None:
        """Keep trying a suspended rollout's revision, one machine at a time."""
        revision, records = self._observer.revision, self._table.records
        if (
            revision != self.launch_revision
            and snapshot.launch_limit
            and self._slot_limit.count_free_slots(snapshot.now)
        ):
            offerings = self._offerings - snapshot.unavailable_offerings
            if offering := self._boot_failures.choose_probe_offering(revision, offerings, records):
                reason = f"tests whether revision {revision} becomes ready"
                self._launcher.launch_replicas(Launch(offering, 1, reason), revision)

    def _has_shortage(self, assessment: Assessment, plan: Plan | None) -> bool:
        """Whether the floor, its reserve or the demand lacks more replicas than a rollout itself retires."""
        config, max_count = self._config, get_rollout_size(self._config)
        counts = Counter(
            config.regions[item.record.offering.region].cloud
            for item in assessment.slots.values()
            if item.availability and item.record.state == "ready" and item.record.notice_deadline is None
        )
        needed_count = plan.needed_machines if plan else 0
        cordoned_regions = self._observer.mirror.settings.cordoned_regions
        clouds = {name: item.cloud for name, item in config.regions.items() if name not in cordoned_regions}
        offerings = self._boot_failures.list_fallback_offerings(self._observer.revision)
        failing_clouds = {clouds[item.region] for item in offerings if item.region in clouds}
        # The fallback can add to the reserve for a cloud's loss only in another cloud.
        for cloud in set(clouds.values()):
            if failing_clouds - {cloud}:
                needed_count = max(needed_count, config.min_ready_replicas + counts[cloud])
        return counts.total() < max(min(needed_count, max_count), config.min_ready_replicas)
