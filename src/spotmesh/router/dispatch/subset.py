"""Keeps a worker linked to a subset of the replicas, whose size follows the worker's load.

Every worker ranks the replicas in its own random order, weighted toward nearby ones, and links to the first
few. Sized in proportion to load, the subsets give each replica the same few links however many workers
there are. They overlap at random, so load that moves along them reaches free capacity anywhere. Chance alone
would leave some replicas without a link, so each also has one home worker nearby, which ranks it first.

While the traffic has conversations, the replicas of the worker's cell rank first too, and carry the load.
"""

import asyncio
import bisect
import math
import random
import time
import zlib
from collections import Counter, OrderedDict
from dataclasses import dataclass
from operator import attrgetter

from spotmesh.config.base import ConfigError
from spotmesh.config.service import ServiceConfig
from spotmesh.protocol.control import MIN_LINK_COUNT
from spotmesh.router.admission.fair_share import normalize_to_range
from spotmesh.router.balancing.cells import compute_link_budget
from spotmesh.router.directory import CellPlan, DirectoryUpdate, ReplicaEntry
from spotmesh.router.dispatch.dispatcher import Dispatcher
from spotmesh.router.dispatch.resident_streams import count_resident_streams
from spotmesh.router.replicas.link import ReplicaLink
from spotmesh.router.replicas.load import NO_NOTICE
from spotmesh.runtime.credentials import Credentials
from spotmesh.runtime.link import open_link
from spotmesh.runtime.tasks import start_logged_task

MIN_LINKS_PER_REPLICA = 3
MAX_LINKS_PER_REPLICA = 5
MIN_SAMPLE_COUNT = MIN_LINK_COUNT / 2
"""The fleet's size is extrapolated only from this many ready replicas that were chosen at random."""
SHORTAGE_UTILIZATION_RANGE = (0.91, 0.99)
"""More links spread load more evenly, which matters only as the fleet fills. Fewer have fuller frames."""
SIZE_DECAY_PER_UPDATE = 0.998
RETIREMENT_MARGIN = 1.25
MAX_PENDING_DIALS = 12
"""A TLS handshake stops the worker for a few milliseconds, and when a partition heals, all pending ones
finish together. First dials and retries have this many each, so that dead replicas delay no new one."""
HALF_WEIGHT_ROUND_TRIP_S = 0.1
RETRY_DELAY_RANGE_S = (0.25, 4.0)
RECONNECT_DIAL_TIMEOUT_S = 1.0
"""Beyond the handshakes' round trips. Afterwards, the client's text continues on another replica."""
HANDSHAKE_ROUND_TRIPS = 3
MAX_REMOVED_ENTRIES = 1024
DIALS_PER_MISSING_REVISION = 4
"""In each update. Most removed replicas are dead, and their dials fail."""


@dataclass(eq=False, slots=True)
class _Candidate:
    entry: ReplicaEntry
    round_trip_s: float
    rank: float
    is_assigned: bool
    is_pinned: bool = False
    """Linked whatever its rank."""
    in_cell_at: float = 0.0
    """Infinite while it is in the cell. Afterwards it keeps its conversations, so it ranks before others."""
    sort_key: tuple[bool, float, float] = (True, 0.0, 0.0)
    is_listed: bool = True
    link: ReplicaLink | None = None
    failure_count: int = 0
    retry_at: float = 0.0
    dialed_at: float = 0.0
    needed_until: float = 0.0
    """A draining replica is not listed, but the streams that lost it may have nowhere else to resume.
    Nor is one that only a cursor names."""

    def set_cell_time(self, in_cell_at: float) -> None:
        self.in_cell_at, self.is_pinned = in_cell_at, self.is_assigned or in_cell_at == math.inf
        self.sort_key = not self.is_pinned, -in_cell_at, self.rank

    def is_eligible(self) -> bool:
        """Return whether the replica takes new requests, or is expected to once it is linked."""
        link = self.link
        if link is None or not link.revision:
            return self.failure_count == 0
        return link.is_ready and not link.is_ejected and link.load.remaining_s == NO_NOTICE


def _list_nearest_workers(config: ServiceConfig, region: str) -> list[tuple[str, int]]:
    geography = config.regions[region].geography
    round_trips_s = {
        name: config.get_round_trip_s(geography, config.regions[router.region].geography)
        for name, router in config.routers.items()
    }
    return sorted(
        (name, index)
        for name, router in config.routers.items()
        if round_trips_s[name] == min(round_trips_s.values())
        for index in range(router.worker_count)
    )


class LinkSubset:
    def __init__(
        self,
        config: ServiceConfig,
        worker: tuple[str, int],
        credentials: Credentials,
        dispatcher: Dispatcher,
    ) -> None:
        """worker is the router's name and the worker's index."""
        worker_index = worker[1]
        self._worker = worker
        self._credentials = credentials
        self._dispatcher = dispatcher
        self._stall_timeout_s = config.limits.stall_timeout_s
        self._verifies_floor = worker_index == 0
        """One worker of each router tells, without a controller, whether the floor holds.

        It links into every region, and has no link budget. The controller relies on its dials too."""
        self._link_budget = math.inf
        self._sampled_replica_count = 0
        """The ready replicas in the whole directory, extrapolated from the candidates that were dialed."""
        self._size = self._local_size = 0.0
        self._plan = CellPlan(frozenset(), 1, frozenset())
        self._cell_members: set[_Candidate] = set()
        self._has_joined_conversations: bool | None = None
        """Whether the first replicas that this worker reached already held conversations."""
        self._ranked_for_reuse: bool | None = None
        """None if the directory has changed since the ranking."""
        self._pinned_count = self._unpinned_count = 0
        """The second counts only listed candidates."""
        self._candidates: dict[str, _Candidate] = {}
        self._ranking: list[_Candidate] = []
        self._removed_entries: OrderedDict[str, ReplicaEntry] = OrderedDict()
        """Oldest first. The directory omits draining replicas, which may be the last of their revision."""
        self._tasks: set[asyncio.Task[None]] = set()
        dispatcher.reconnector.dial_replica = self.dial_replica
        self.set_config(config)

    def set_config(self, config: ServiceConfig) -> None:
        geography = config.regions[config.routers[self._worker[0]].region].geography
        self._config, self._floor = config, config.min_ready_replicas
        self._nearest_workers = {name: _list_nearest_workers(config, name) for name in config.regions}
        self._round_trips_s = {
            name: config.get_round_trip_s(geography, other.geography)
            for name, other in config.regions.items()
        }
        for candidate in self._candidates.values():
            # The store may deliver a new region's first replica before the region.
            candidate.round_trip_s = self._round_trips_s.get(candidate.entry.region, candidate.round_trip_s)
        self._ranked_for_reuse = None

    def dial_replica(self, entry: ReplicaEntry) -> float:
        """Link to the replica that a cursor names, and return the time until which that is worth a wait."""
        candidate = self._get_candidate(entry)
        # One failure may be this worker's own pause.
        if candidate.failure_count > 1:
            return -math.inf
        if candidate.link is None:
            self._dial_candidate(candidate)
        deadline = (
            candidate.dialed_at + RECONNECT_DIAL_TIMEOUT_S + HANDSHAKE_ROUND_TRIPS * candidate.round_trip_s
        )
        candidate.needed_until = max(candidate.needed_until, deadline)
        return deadline

    def apply_update(self, update: DirectoryUpdate) -> None:
        # A missing record closes no link: the store may have been lost, and the agent states its own state.
        for slot_id in update.removed_slot_ids:
            if candidate := self._candidates.get(slot_id):
                candidate.is_listed = False
                self._removed_entries[slot_id] = candidate.entry
        while len(self._removed_entries) > MAX_REMOVED_ENTRIES:
            self._removed_entries.popitem(last=False)
        for entry in update.added:
            self._removed_entries.pop(entry.slot_id, None)
            if candidate := self._candidates.get(entry.slot_id):
                candidate.entry, candidate.is_listed = entry, True
            else:
                self._add_candidate(entry)
        self._dispatcher.overflow.is_fleet_empty = not any(
            each.is_listed for each in self._candidates.values()
        )
        if update.overflow_share is not None:
            self._dispatcher.overflow.affordable_share = update.overflow_share
        if update.split is not None:
            self._dispatcher.balancer.set_split(update.split)
        if update.cell is not None:
            self._plan = update.cell
        self._ranked_for_reuse = None

    def update_links(self) -> None:
        missing_revisions = self._dispatcher.resumer.targets.missing_revisions
        while missing_revisions:
            self._dial_revision(*missing_revisions.pop())
        has_reuse = self._detect_conversations()
        if self._ranked_for_reuse is not has_reuse:
            self._rank_candidates(has_reuse)
        # Its pinned replicas must not crowd out the random ones, which connect this worker to the others.
        min_count = min(MIN_LINK_COUNT, self._link_budget)
        size = max(self._update_size(min_count), self._pinned_count + min_count / 2)
        if self._verifies_floor and self._is_near_floor():
            size = max(size, self._floor * 9 / 8)
        now, eligible_count, pinned_ready_count = time.monotonic(), 0, 0
        due_candidates: list[_Candidate] = []
        sample: list[bool] = []
        regions: set[str] = set()
        residency, local_count = self._dispatcher.residency, 0
        local_size = self._update_local_size(min_count)
        canary = self._dispatcher.balancer.groups.split.canary
        missing_canary_count = canary.get_replica_count(size) if canary else 0
        for candidate in self._ranking:
            link = candidate.link
            # One link into every region lets the router verify the floor's regions.
            is_required = self._verifies_floor and candidate.entry.region not in regions
            is_local = local_count < local_size and residency.is_local_region(candidate.entry.region)
            # A random subset could lack the canary's few replicas.
            is_canary = canary is not None and candidate.entry.revision == canary.revision
            is_required |= is_local or (is_canary and missing_canary_count > 0)
            if link is None and (
                (eligible_count >= size and not is_required)
                or (not candidate.is_listed and candidate.needed_until < now)
            ):
                continue
            is_eligible = candidate.is_eligible()
            if candidate.is_pinned:
                pinned_ready_count += is_eligible
            elif eligible_count < size:
                sample.append(is_eligible)
            if link is not None:
                link.is_retiring = eligible_count >= size * RETIREMENT_MARGIN and not is_required
                if link.is_retiring and link.is_open and not link.streams and candidate.needed_until < now:
                    link.close()
            elif now >= candidate.retry_at:
                due_candidates.append(candidate)
            if is_eligible:
                eligible_count += 1
                local_count += is_local
                missing_canary_count -= is_canary
                regions.add(candidate.entry.region)
        if due_candidates:
            self._dial_candidates(due_candidates)
        ready_count = sum(sample)
        if ready_count >= MIN_SAMPLE_COUNT:
            ready_count = self._unpinned_count * ready_count // len(sample)
        self._sampled_replica_count = pinned_ready_count + ready_count

    def estimate_ready_replicas(self, ready_link_count: int) -> int:
        """Return a count that is exact near the floor, for a worker that verifies the floor."""
        if self._is_near_floor() or ready_link_count < MIN_SAMPLE_COUNT:
            return ready_link_count
        return self._sampled_replica_count

    async def close(self) -> None:
        for task in self._tasks:
            task.cancel()
        await asyncio.gather(*self._tasks, return_exceptions=True)

    def _detect_conversations(self) -> bool:
        """Assumed reuse does not suffice, since every new worker would then dial hundreds of replicas."""
        balancer = self._dispatcher.balancer
        if self._has_joined_conversations is None and balancer.links:
            self._has_joined_conversations = not balancer.placements.is_empty()
        return balancer.keys.has_reuse and (
            balancer.keys.has_seen_follow_up or bool(self._has_joined_conversations)
        )

    def _dial_revision(self, revision: str, api_key_id: int) -> None:
        """Link to replicas outside the subset, for streams that no linked replica can continue."""
        listed_entries = (each.entry for each in self._ranking if each.is_listed)
        residency, now = self._dispatcher.residency, time.monotonic()
        pending_count = sum(bool(each.link and not each.link.revision) for each in self._ranking)
        free_count = min(DIALS_PER_MISSING_REVISION, 3 * MAX_PENDING_DIALS - pending_count)
        for entry in [*listed_entries, *reversed(self._removed_entries.values())]:
            if free_count <= 0:
                return
            if entry.revision != revision or not residency.permits_region(api_key_id, entry.region):
                continue
            candidate = self._get_candidate(entry)
            if candidate.link is None and not candidate.failure_count:
                candidate.needed_until = now + self._stall_timeout_s
                self._dial_candidate(candidate)
                free_count -= 1

    def _get_candidate(self, entry: ReplicaEntry) -> _Candidate:
        """Add an unlisted one if necessary."""
        if (candidate := self._candidates.get(entry.slot_id)) is None:
            candidate = self._add_candidate(entry)
            candidate.is_listed, self._ranked_for_reuse = False, None
        return candidate

    def _add_candidate(self, entry: ReplicaEntry) -> _Candidate:
        round_trip_s = self._round_trips_s.get(entry.region, max(self._round_trips_s.values()))
        rank = random.expovariate(1 / (1 + round_trip_s / HALF_WEIGHT_ROUND_TRIP_S))
        candidate = self._candidates[entry.slot_id] = _Candidate(
            entry, round_trip_s, rank, self._is_home(entry)
        )
        candidate.set_cell_time(0.0)
        self._ranking.append(candidate)
        return candidate

    def _rank_candidates(self, has_reuse: bool) -> None:
        """Few sort keys change between two calls, so the sort takes linear time."""
        now, candidates = time.monotonic(), self._candidates
        unlisted = [each for each in self._ranking if not each.is_listed]
        if not self._verifies_floor:
            self._link_budget = compute_link_budget(self._config, len(candidates) - len(unlisted))
        if expired := {each for each in unlisted if not each.link and each.needed_until <= now}:
            self._ranking = [each for each in self._ranking if each not in expired]
            for candidate in expired:
                del candidates[candidate.entry.slot_id]
        self._dispatcher.balancer.set_cell(self._plan)
        members = {candidates[slot_id] for slot_id in candidates.keys() & self._plan.slot_ids if has_reuse}
        for candidate in members ^ self._cell_members:
            candidate.set_cell_time(math.inf if candidate in members else now)
        if self._cell_members and not has_reuse:
            for candidate in self._ranking:
                candidate.set_cell_time(0.0)
        self._cell_members = members
        self._ranking.sort(key=attrgetter("sort_key"))
        self._pinned_count = bisect.bisect(self._ranking, (True,), key=attrgetter("sort_key"))
        unlisted_count = sum(not (each.is_pinned or each in expired) for each in unlisted)
        self._unpinned_count = len(self._ranking) - self._pinned_count - unlisted_count
        self._ranked_for_reuse = has_reuse

    def _is_home(self, entry: ReplicaEntry) -> bool:
        workers = self._nearest_workers.get(entry.region)
        return (
            workers is not None and workers[zlib.crc32(entry.slot_id.encode()) % len(workers)] == self._worker
        )

    def _is_near_floor(self) -> bool:
        # The margin covers the sample's error and its bias toward nearby replicas.
        return self._sampled_replica_count < 3 * self._floor

    def _update_size(self, min_count: float) -> float:
        dispatcher = self._dispatcher
        stream_utilization, prefill_utilization = dispatcher.balancer.get_utilization()
        shortage = normalize_to_range(stream_utilization, SHORTAGE_UTILIZATION_RANGE)
        links_per_replica = MIN_LINKS_PER_REPLICA + shortage * (MAX_LINKS_PER_REPLICA - MIN_LINKS_PER_REPLICA)
        load_in_replicas = len(dispatcher.streams) / dispatcher.balancer.mean_rated_streams
        size = links_per_replica * max(load_in_replicas, min_count / MIN_LINKS_PER_REPLICA)
        if prefill_utilization > 0.25:
            # Short answers to long prompts fill replicas without holding many streams.
            size = max(size, min(1.1 * len(dispatcher.balancer.links), 8 * MIN_LINK_COUNT, self._link_budget))
        self._size = max(size, self._size * SIZE_DECAY_PER_UPDATE)
        return self._size

    def _update_local_size(self, min_count: float) -> float:
        """Return the links into this router's geography that keys with a residency limit need."""
        if not self._dispatcher.residency.geographies_by_key_id:
            return 0.0
        stream_count = sum(count_resident_streams(self._dispatcher).values())
        size = MAX_LINKS_PER_REPLICA * stream_count / self._dispatcher.balancer.mean_rated_streams
        self._local_size = max(size, min_count / 2, self._local_size * SIZE_DECAY_PER_UPDATE)
        return self._local_size

    def _dial_candidates(self, due: list[_Candidate]) -> None:
        """Regions share the retries, and replicas take turns, since a dial to a silent one takes seconds."""
        pending = [each for each in self._ranking if each.link and not each.link.revision]
        retry_counts = Counter(each.entry.region for each in pending if each.failure_count)
        free_count = max(0, MAX_PENDING_DIALS - len(pending) + retry_counts.total())
        for candidate in [each for each in due if not each.failure_count][:free_count]:
            self._dial_candidate(candidate)
        retries = {each for each in due if each.failure_count}
        while retries and retry_counts.total() < MAX_PENDING_DIALS:
            candidate = min(retries, key=lambda each: (retry_counts[each.entry.region], each.retry_at))
            retries.remove(candidate)
            retry_counts[candidate.entry.region] += 1
            self._dial_candidate(candidate)

    def _dial_candidate(self, candidate: _Candidate) -> None:
        candidate.dialed_at = time.monotonic()
        candidate.link = ReplicaLink(self._dispatcher, candidate.entry, candidate.round_trip_s)
        task = start_logged_task(self._hold_link(candidate, candidate.link))
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)

    async def _hold_link(self, candidate: _Candidate, link: ReplicaLink) -> None:
        try:
            await open_link(candidate.entry.address, self._credentials, link)
            await link.closed.wait()
        except (OSError, ConfigError):
            link.is_retiring = False
            self._removed_entries.pop(candidate.entry.slot_id, None)
        finally:
            if link.is_open:
                link.close()
            candidate.link = None
        if link.is_retiring:
            candidate.failure_count = 0
        else:
            candidate.failure_count = 1 if link.revision else min(candidate.failure_count + 1, 10)
            if link.is_draining:
                candidate.needed_until = time.monotonic() + self._stall_timeout_s
            shortest_s, longest_s = RETRY_DELAY_RANGE_S
            delay_s = min(longest_s, shortest_s * 2 ** (candidate.failure_count - 1))
            candidate.retry_at = time.monotonic() + delay_s * random.uniform(0.5, 1.0)
        self._dispatcher.reconnector.handle_dial_result(candidate.entry.slot_id, None)
