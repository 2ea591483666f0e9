"""The fleet as it will be once the decisions taken so far in one planning pass are carried out."""

import heapq
import itertools
import math
from collections import Counter
from collections.abc import Callable, Iterable, Iterator, Set

from spotmesh.policy.base import Launch, Replica, Retire, Snapshot
from spotmesh.policy.counts import Counts
from spotmesh.policy.precedence import Guarantee
from spotmesh.policy.topology import Topology

LAUNCH_TIMEOUT_S = 60.0
"""A launch that is unresolved for this long no longer counts as capacity."""
MAX_SURGE_SHARE = 0.25
"""At most this share of the fleet has a successor loading beside it."""
BUDGET_SURGE_SHARE = 0.1
"""Base replicas that replace costlier fallback replicas may exceed the budget by this share as they load."""

PoolRank = Callable[[int], float]
"""Orders pools for the next launch: the lowest value is the best."""


class FleetDraft:
    """`held` counts the replicas expected to be ready one load time from now, and `ready` those ready now.

    Neither counts a replica under notice. A launch in a pool whose last answer was a refusal is a probe:
    there is one at a time, and it is not counted until it succeeds.
    """

    def __init__(self, topology: Topology, snapshot: Snapshot, refusing_pools: Set[int]) -> None:
        self.topology = topology
        self.now = snapshot.now
        self.retirements: list[Retire] = []
        self.ready_replicas: list[list[Replica]] = [[] for _ in topology.offerings]
        self.starting_replicas: list[tuple[int, Replica]] = []
        self.outdated_replicas: list[tuple[int, Replica]] = []
        """Ready and in need of replacement. They count in `ready`, and beyond the surge in `held`."""
        self.missing_capacity = 0.0
        """In units: what the replicas in `held` lack of their pools' rated load, being slow or smaller."""
        self.unanswered_counts: Counter[int] = Counter()
        """By pool: the launches in `held`, of this pass or earlier ones, that no market has accepted yet."""
        self._refusing_pools = refusing_pools
        self._launch_limit = snapshot.launch_limit
        self._launch_counts: dict[tuple[int, str], int] = {}
        pools = topology.pool_by_offering
        self._closed_pools = {pools[item] for item in snapshot.unavailable_offerings if item in pools}
        self.avoided_pools: Set[int] = frozenset()
        """Pools that may sell, but that the policy has closed."""
        self.budget = math.inf
        """Limits `held.cost` in the launches that follow."""
        self.has_removable_fallback = False
        """The floor could spare a fallback replica, so a base replica may exceed the budget to replace it."""
        self._probe_cost = 0.0
        self._required_units = self._largest_units = 0.0
        self._free_reserved_counts = dict(topology.reserved_counts)
        self._group_replicas(snapshot.replicas)

        ready_counts = [len(replicas) for replicas in self.ready_replicas]
        held_counts = ready_counts.copy()
        for pool, _ in self.starting_replicas:
            held_counts[pool] += 1
        self.surge = math.ceil(MAX_SURGE_SHARE * (sum(ready_counts) + len(self.outdated_replicas)))
        self.outdated_replicas.sort(key=lambda item: not item[1].is_reclaim_likely)
        self.surge = max(self.surge, sum(replica.is_reclaim_likely for _, replica in self.outdated_replicas))
        for index, (pool, replica) in enumerate(self.outdated_replicas):
            ready_counts[pool] += 1
            if index >= self.surge:
                held_counts[pool] += 1
                self.missing_capacity += (1 - replica.capacity) * topology.units[pool]
        self.ready = Counts(topology, ready_counts)
        self.held = Counts(topology, held_counts)
        for pool, replica in self.outdated_replicas[self.surge :]:
            self.held.add_cost(pool, (replica.price_share - 1) * topology.prices[pool])

    @property
    def has_unanswered_launches(self) -> bool:
        return bool(self.unanswered_counts)

    @property
    def has_free_slot(self) -> bool:
        return self._launch_limit > 0

    def _group_replicas(self, replicas: Iterable[Replica]) -> None:
        pools, ready_replicas = self.topology.pool_by_offering, self.ready_replicas
        probed_pools = set()
        slow_replicas: list[tuple[int, Replica]] = []
        for replica in replicas:
            pool = pools[replica.offering]
            if pool in self._free_reserved_counts:
                self._free_reserved_counts[pool] -= 1
            if replica.notice_deadline is not None:
                ready_at = replica.created_at + self.topology.load_times_s[pool]
                if replica.state == "loading" and replica.notice_deadline < ready_at:
                    self.retirements.append(Retire(replica.slot_id, "will be reclaimed before it is ready"))
                continue
            if replica.state == "ready":
                if replica.needs_replacement:
                    self.outdated_replicas.append((pool, replica))
                elif replica.capacity < 1:
                    self.missing_capacity += (1 - replica.capacity) * self.topology.units[pool]
                    slow_replicas.append((pool, replica))
                else:
                    ready_replicas[pool].append(replica)
            elif replica.needs_replacement:
                self.retirements.append(Retire(replica.slot_id, "needs replacement and is not serving yet"))
            elif replica.state == "loading":
                self.starting_replicas.append((pool, replica))
                self.missing_capacity += (1 - replica.size_share) * self.topology.units[pool]
            elif pool in self._refusing_pools:
                probed_pools.add(pool)
                self._probe_cost += self.topology.prices[pool]
            elif pool not in self._closed_pools and self.now - replica.created_at < LAUNCH_TIMEOUT_S:
                self.starting_replicas.append((pool, replica))
                self.unanswered_counts[pool] += 1
        self._closed_pools |= probed_pools
        self._closed_pools.update(pool for pool, count in self._free_reserved_counts.items() if count <= 0)
        # retire_ready() takes the last replica of a pool.
        for pool, replica in sorted(slow_replicas, key=lambda item: -item[1].capacity):
            ready_replicas[pool].append(replica)

    def reserve_slots(self, count: int) -> None:
        """Keep `count` slots from the later launches of this pass."""
        self._launch_limit -= count

    def is_available(self, pool: int) -> bool:
        """Whether the pool could be called, given a free slot."""
        return pool not in self._closed_pools

    def is_open(self, pool: int) -> bool:
        return (
            self._launch_limit > 0
            and pool not in self._closed_pools
            and pool not in self.avoided_pools
            and (self.topology.units[pool] >= self._largest_units or self._leaves_enough_slots(pool))
            and (self.budget == math.inf or self.is_affordable(pool))
        )

    def keep_slots_for(self, units: float) -> None:
        """From now on, launch a smaller machine only if the largest on sale can still reach `units`."""
        self._required_units, self._largest_units = units, self.get_largest_units()

    def get_largest_units(self) -> float:
        """Return the capacity of the largest machine on sale."""
        return max(
            (units for pool, units in enumerate(self.topology.units) if self.is_selling(pool)), default=0.0
        )

    def is_selling(self, pool: int) -> bool:
        return pool not in self._closed_pools and pool not in self._refusing_pools

    def _leaves_enough_slots(self, pool: int) -> bool:
        later_units = (self._launch_limit - 1) * self._largest_units
        return self.held.units + self.topology.units[pool] + later_units >= self._required_units

    def is_affordable(self, pool: int) -> bool:
        held, price = self.held, self.topology.prices[pool]
        cost = held.cost + self._probe_cost
        if cost + price <= self.budget or not price:
            return True
        return (
            self.has_removable_fallback
            and self.topology.is_base[pool]
            and held.base_cost + self._probe_cost + price <= self.budget
            and cost <= (1 + BUDGET_SURGE_SHARE) * self.budget
        )

    def may_sell(self, pool: int) -> bool:
        """Whether the pool could be called now, or after its backoff."""
        return self.is_available(pool) or self.is_refusing(pool)

    def is_refusing(self, pool: int) -> bool:
        return pool in self._refusing_pools

    def launch_replica(self, pool: int, reason: str) -> bool:
        """Launch in an open pool. Return False if the launch is only a probe."""
        self._launch_limit -= 1
        self._launch_counts[pool, reason] = self._launch_counts.get((pool, reason), 0) + 1
        if pool in self._free_reserved_counts:
            self._free_reserved_counts[pool] -= 1
            if not self._free_reserved_counts[pool]:
                self._closed_pools.add(pool)
        if pool in self._refusing_pools:
            self._closed_pools.add(pool)
            self._probe_cost += self.topology.prices[pool]
            return False
        self.held.add_replicas(pool, 1)
        self.unanswered_counts[pool] += 1
        return True

    def launch_replicas(self, count: int, pools: Iterable[int], rank: PoolRank, reason: str) -> None:
        """Launch up to `count` machines, each in the best open pool."""
        for _ in itertools.islice(self._iterate_launches(pools, rank, reason), max(count, 0)):
            pass

    def launch_capacity(self, units: float, pools: Iterable[int], rank: PoolRank, reason: str) -> float:
        """Launch until `units` are covered or no pool is open, and return the units launched."""
        launched_units, launches = 0.0, self._iterate_launches(pools, rank, reason)
        while launched_units < units and (pool := next(launches, None)) is not None:
            launched_units += self.topology.units[pool]
        return launched_units

    def _iterate_launches(self, pools: Iterable[int], rank: PoolRank, reason: str) -> Iterator[int]:
        """Launch in the best open pool at each step, and yield it. A launch must not lower any `rank`."""
        heap = [(rank(pool), pool) for pool in pools if self.is_open(pool)]
        heapq.heapify(heap)
        while heap:
            previous_rank, pool = heap[0]
            if not self.is_open(pool):
                heapq.heappop(heap)
            elif (current_rank := rank(pool)) > previous_rank:
                heapq.heapreplace(heap, (current_rank, pool))
            elif self.launch_replica(pool, reason):
                yield pool

    def retire_ready(self, pool: int, reason: str, guarantee: Guarantee = Guarantee.TARGET) -> None:
        self.retirements.append(Retire(self.ready_replicas[pool].pop().slot_id, reason, guarantee))
        self.ready.add_replicas(pool, -1)
        self.held.add_replicas(pool, -1)

    def cancel_starting(
        self, pool: int, replica: Replica, reason: str, guarantee: Guarantee = Guarantee.TARGET
    ) -> None:
        self.retirements.append(Retire(replica.slot_id, reason, guarantee))
        self.starting_replicas.remove((pool, replica))
        self.held.add_replicas(pool, -1)

    def get_launches(self) -> list[Launch]:
        offerings = self.topology.offerings
        return [
            Launch(offerings[pool], count, reason) for (pool, reason), count in self._launch_counts.items()
        ]
