"""How far a cordon, a rollout or a teardown has come, judged from the leader's status."""

import math
from collections import Counter
from typing import NamedTuple

from spotmesh.controller.health.boot_failures import SUSPENSION_WARNING
from spotmesh.controller.observation.markets import MAX_LISTING_DELAY_S
from spotmesh.controller.status.diagnosis import list_floor_reasons
from spotmesh.protocol.canary import Canary
from spotmesh.protocol.status import ServiceStatus


class Progress(NamedTuple):
    is_complete: bool
    text: str


def get_cordon_progress(status: ServiceStatus, region: str) -> Progress:
    if region_status := status.regions.get(region):
        # After a loss of the store, replicas serve without records.
        slot_count = max(sum(region_status.replicas.values()), region_status.ready_replicas)
    else:
        slot_count = status.replicas_by_region.get(region, 0)
    return Progress(slot_count == 0, f"{slot_count} replicas remain in {region}.")


def get_rollout_progress(status: ServiceStatus, revision: str) -> Progress:
    """Complete once no other revision remains, and the new one serves."""
    # A stopped host keeps its record, but never serves from it again.
    counts = Counter(status.replicas_by_revision) - Counter(status.overdue_terminations_by_revision)
    slot_count, current_count = max(counts.total(), status.ready_replicas), counts[revision]
    # Demand that no launched machine will cover, as at max_replicas, is not the rollout's concern.
    launched_count = status.ready_replicas + status.replicas.get("loading", 0)
    needed_count = min(math.ceil(status.needed_replicas or 0), launched_count)
    reasons = list_floor_reasons(status)
    if not reasons and status.ready_replicas < needed_count:
        reasons = [f"{status.ready_replicas} replicas are ready, and the demand needs {needed_count}"]
    text = f"{current_count} of {slot_count} replicas have revision {revision}."
    notes = (f"[{item}]" for item in reasons + status.warnings)
    return Progress(current_count == slot_count and not reasons, " ".join([text, *notes]))


def find_suspension(status: ServiceStatus, revision: str) -> str | None:
    """Return the warning that the rollout of revision is suspended."""
    warnings = (item for item in status.warnings if item.startswith(SUSPENSION_WARNING))
    return next((item for item in warnings if f"of revision {revision} " in item), None)


def get_canary_progress(status: ServiceStatus, canary: Canary) -> Progress:
    ready_count = status.ready_replicas_by_revision.get(canary.revision, 0)
    size = canary.get_replica_count(status.target_replicas or 0)
    text = f"{ready_count} of {size} replicas of revision {canary.revision} are ready."
    return Progress(ready_count >= size, " ".join([text, *(f"[{item}]" for item in status.warnings)]))


class TeardownVerifier:
    """Accepts only listings requested MAX_LISTING_DELAY_S after the last record closed."""

    def __init__(self) -> None:
        self._empty_since: tuple[str | None, float] | None = None
        """The leader's name and a time on its clock."""

    def get_progress(self, status: ServiceStatus) -> Progress:
        if slot_count := sum(status.replicas.values()):
            self._empty_since = None
            return Progress(False, f"{slot_count} machines remain.")
        if status.unconfigured_agents:
            self._empty_since, names = None, ", ".join(status.unconfigured_agents)
            return Progress(
                False, f"Machines run in unconfigured regions: {names}. Terminate them in the cloud."
            )
        if self._empty_since is None or self._empty_since[0] != status.source_name:
            self._empty_since = (status.source_name, status.time)
        earliest_listing_time = self._empty_since[1] + MAX_LISTING_DELAY_S
        unverified_regions = [
            name
            for name, region in status.regions.items()
            if region.listed_at is None or region.listed_at < earliest_listing_time or region.listed_machines
        ]
        if unverified_regions:
            return Progress(False, f"Waiting for an empty listing from {', '.join(unverified_regions)}.")
        return Progress(True, f"The listings of all {len(status.regions)} regions show no machine.")
