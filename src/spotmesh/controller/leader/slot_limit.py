"""How many more machines max_replicas allows, including the launches that a lost store hides. No I/O."""

from collections.abc import Iterable, Set

from spotmesh.config.service import FleetConfig
from spotmesh.controller.actuation.sweep import Sweeper
from spotmesh.controller.health.boot_failures import has_never_loaded
from spotmesh.controller.observation.markets import LISTING_INTERVAL_S, MAX_LISTING_DELAY_S
from spotmesh.controller.observation.observer import Observer
from spotmesh.controller.state.table import SlotTable
from spotmesh.policy.base import Plan, Replica
from spotmesh.protocol.slots import Offering, SlotRecord


def count_free_reserved_slots(
    config: FleetConfig, records: Iterable[SlotRecord | Replica]
) -> dict[Offering, int]:
    """Return, for each reservation, how many more machines fit beside `records`."""
    counts = {
        Offering(name, item.zone, "on-demand", item.machine_type, item.reservation_id): item.replica_count
        for name, region in config.regions.items()
        for item in region.reservations
    }
    for record in records if counts else ():
        if record.offering in counts:
            counts[record.offering] -= 1
    return counts


class SlotLimit:
    def __init__(
        self, observer: Observer, table: SlotTable, sweeper: Sweeper, *, is_store_unverified: bool
    ) -> None:
        self.is_store_unverified = is_store_unverified
        """The store was found empty, and no listing can have shown its last launches yet."""
        self._observer = observer
        self._config = observer.config
        self._table = table
        self._sweeper = sweeper
        self._lost_slot_ids = observer.record_times.observations.keys() - table.records.keys()
        """Slots that the store had, and lost before this term."""

    def count_free_slots(self, now: float) -> int:
        """A silent machine in an unconfigured region takes no slot, because nothing could free that slot."""
        used_count = 0
        for record in self._table.records.values():
            if record.offering.region in self._config.regions:
                used_count += 1
            elif agent := self._observer.registry.get_agent(record):
                used_count += agent.is_reporting(now)
        return max(self._config.max_replicas - used_count, 0)

    def has_unknown_launches(self, plan: Plan | None, now: float) -> bool:
        """Whether the store may have lost launches from before this process that max_replicas cannot absorb.

        They are at most what the fleet lacks of its target, and a listing soon shows them. A new service's
        store cannot be told from one that has lost every record, so a new service waits too.
        """
        visible_at = self._observer.started_at + MAX_LISTING_DELAY_S
        markets = self._observer.markets.values()
        pending_markets = [
            market
            for market in markets
            if not (
                market.has_complete_listing and market.listing and market.listing.requested_at >= visible_at
            )
        ]
        if now >= visible_at + LISTING_INTERVAL_S or not pending_markets:
            self.is_store_unverified = False
            return False
        if not (self.is_store_unverified or self._sweeper.has_found_lost_record):
            return False
        # The markets' listings arrive one by one, and the last ones are a moment away.
        is_arriving = len(pending_markets) < len(markets) and all(
            item.is_reachable for item in pending_markets
        )
        if plan is None or (is_arriving and self._sweeper.has_found_lost_record):
            return True
        return 2 * (plan.target_replicas - len(self._table.records)) > self.count_free_slots(now)

    def list_lost_launches(self, offerings: Set[Offering]) -> list[Replica]:
        """Return the launches that the store lost, and that no listing can have shown yet."""
        observations = self._observer.record_times.observations
        self._lost_slot_ids = {
            key for key in self._lost_slot_ids if key in observations and key not in self._table.records
        }
        replicas = []
        for slot_id in sorted(self._lost_slot_ids):
            record, observed_at, _ = observations[slot_id]
            if record.offering in offerings and has_never_loaded(record):
                listing = self._observer.markets[record.offering.region].listing
                if listing is None or listing.requested_at <= observed_at + MAX_LISTING_DELAY_S:
                    replicas.append(Replica(slot_id, record.offering, "launching", observed_at))
        return replicas
