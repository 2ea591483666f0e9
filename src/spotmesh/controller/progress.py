"""How far a cordon, a rollout or a teardown has come, judged from the leader's status."""

from typing import NamedTuple

from spotmesh.controller.markets import MAX_LISTING_DELAY_S
from spotmesh.protocol.status import ServiceStatus


class Progress(NamedTuple):
    is_complete: bool
    text: str


def get_cordon_progress(status: ServiceStatus, region: str) -> Progress:
    slot_count = sum(status.regions[region].replicas.values())
    return Progress(slot_count == 0, f"{slot_count} replicas remain in {region}.")


def get_rollout_progress(status: ServiceStatus, revision: str) -> Progress:
    slot_count = sum(status.replicas_by_revision.values())
    current_count = status.replicas_by_revision.get(revision, 0)
    text = f"{current_count} of {slot_count} replicas have revision {revision}."
    return Progress(current_count == slot_count, " ".join([text, *(f"[{item}]" for item in status.warnings)]))


class TeardownVerifier:
    """Accepts only listings requested MAX_LISTING_DELAY_S after the last record closed."""

    def __init__(self) -> None:
        self._empty_since: tuple[str | None, float] | None = None
        """The leader's name and a time on its clock."""

    def get_progress(self, status: ServiceStatus) -> Progress:
        if slot_count := sum(status.replicas.values()):
            self._empty_since = None
            return Progress(False, f"{slot_count} machines remain.")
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
