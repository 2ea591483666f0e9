"""Carries out a policy's plans against the market rules, as the live controller does."""

import heapq
import itertools
import math
from collections import Counter, deque

from spotmesh.policy.backoff import OfferingBackoff
from spotmesh.policy.base import MarketEvent, Plan, Replica
from spotmesh.policy.prices import PRICE_INTERVAL_S
from spotmesh.protocol.slots import Offering, get_capacity_source
from spotmesh.sim.market.model import RegionMarket
from spotmesh.sim.market.types import MarketMachine, RateLimitError, StockoutError, Transition
from spotmesh.sim.scenario import Scenario

NOTICE_CUTOFF_S = 8.0
"""A replica under notice stops counting as ready this long before its death."""
LOAD_TIMEOUT_FACTOR = 1.5
"""A machine that is not ready after this many load times is terminated."""


class SimulatedFleet:
    def __init__(self, scenario: Scenario, drain_s: float) -> None:
        self.markets = {name: RegionMarket(scenario, name) for name in scenario.regions}
        for market in self.markets.values():
            market.start(0.0)
        self.backoff = OfferingBackoff()
        self.replicas: dict[str, Replica] = {}
        """By slot ID: what the controller would show to the policy."""
        self.events: list[MarketEvent] = []
        self.counters: Counter[str] = Counter()
        self.ready_count = 0
        self.machine_count = 0
        """Open slots, draining ones included."""
        self.spare_budgets: list[tuple[float, float]] = []
        """(time, Plan.spare_budget) for each pass."""
        self.has_news = False
        """True if something happened after which the controller would plan at once."""
        self._drain_s = drain_s
        self._prices_polled_at = -math.inf
        self._load_timeout_s = LOAD_TIMEOUT_FACTOR * scenario.replica.load_time_s
        self._slot_ids = map(str, itertools.count())
        self._launch_queues: dict[str, deque[Replica]] = {}
        self._machines: dict[str, MarketMachine] = {}
        self._retirement_times: dict[str, float] = {}
        self._terminations: list[tuple[float, str]] = []

    def advance_markets(self, now: float) -> None:
        """Apply what happened up to `now`, and repeat throttled launch calls."""
        while self._terminations and self._terminations[0][0] <= now:
            machine = self._machines[heapq.heappop(self._terminations)[1]]
            self._retirement_times.setdefault(machine.token, now)
            market = self.markets[machine.offering.region]
            market.end_machine(now, machine.machine_id, "api")
            self._apply_transitions(market.advance(now))
        for market in self.markets.values():
            if market.next_event_time <= now:
                self._apply_transitions(market.advance(now))
        self._send_launch_calls(now)

    def poll_prices(self, now: float) -> dict[Offering, float]:
        """Return the current prices as often as the controller fetches them, and otherwise none."""
        if now - self._prices_polled_at < PRICE_INTERVAL_S:
            return {}
        self._prices_polled_at = now
        return {
            key: price for market in self.markets.values() for key, price in market.get_prices(now).items()
        }

    def apply_plan(self, plan: Plan, now: float) -> None:
        self.spare_budgets.append((now, plan.spare_budget))
        for retirement in plan.retirements:
            replica = self.replicas.pop(retirement.slot_id)
            self.counters["retirements"] += 1
            if replica.state == "launching":
                self._launch_queues[replica.offering.region].remove(replica)
                self.machine_count -= 1
                continue
            self.ready_count -= replica.state == "ready"
            self._retirement_times[replica.slot_id] = now
            drain_s = self._drain_s if replica.state == "ready" else 0.0
            heapq.heappush(self._terminations, (now + drain_s, replica.slot_id))
        for launch in plan.launches:
            queue = self._launch_queues.setdefault(launch.offering.region, deque())
            self.machine_count += launch.count
            for slot_id in itertools.islice(self._slot_ids, launch.count):
                self.replicas[slot_id] = Replica(slot_id, launch.offering, "launching", now)
                queue.append(self.replicas[slot_id])
        self._send_launch_calls(now)

    def list_ready_intervals(self) -> list[tuple[float, float, MarketMachine]]:
        """Return (start, end, machine) for each time span in which a machine took requests."""
        intervals = []
        for slot_id, machine in self._machines.items():
            cutoff_s = NOTICE_CUTOFF_S if machine.noticed_at is not None else 0.0
            end = min(self._retirement_times.get(slot_id, math.inf), machine.reclaim_at - cutoff_s)
            if machine.ready_at < end:
                intervals.append((machine.ready_at, end, machine))
        return intervals

    def _send_launch_calls(self, now: float) -> None:
        for region, queue in list(self._launch_queues.items()):
            market = self.markets[region]
            while queue:
                replica = queue[0]
                try:
                    machine = market.launch_machine(now, replica.slot_id, replica.offering)
                except RateLimitError:
                    self.counters["throttled_calls"] += 1
                    break
                except StockoutError:
                    self._record_refusal(queue, now)
                else:
                    self._record_launch(queue.popleft(), machine, now)
            self._apply_transitions(market.advance(now))
            if not queue:
                del self._launch_queues[region]

    def _record_launch(self, replica: Replica, machine: MarketMachine, now: float) -> None:
        self.has_news |= self.backoff.is_probing(replica.offering)
        self.backoff.record_success(replica.offering)
        replica.state = "loading"
        self._machines[replica.slot_id] = machine
        self.events.append(MarketEvent(now, replica.offering, "launched"))
        self.counters[f"{get_capacity_source(replica.offering)}_launches"] += 1
        if machine.load_time_s > self._load_timeout_s:
            heapq.heappush(self._terminations, (now + self._load_timeout_s, replica.slot_id))

    def _record_refusal(self, queue: deque[Replica], now: float) -> None:
        """Close every slot that is queued for the offering at the head of `queue`."""
        offering = queue[0].offering
        self.has_news |= not self.backoff.is_probing(offering)
        self.backoff.record_refusal(offering, now)
        self.events.append(MarketEvent(now, offering, "refused"))
        self.counters["refused_calls"] += 1
        for replica in [item for item in queue if item.offering == offering]:
            queue.remove(replica)
            del self.replicas[replica.slot_id]
            self.machine_count -= 1

    def _apply_transitions(self, transitions: list[Transition]) -> None:
        for time, kind, machine in transitions:
            self.machine_count -= kind == "terminate"
            replica = self.replicas.get(machine.token)
            if replica is None or kind == "launch":
                continue
            if kind == "ready":
                replica.state = "ready"
                self.ready_count += 1
                continue
            is_reclaim = kind == "notice" or machine.termination_cause == "reclaim"
            if is_reclaim and replica.notice_deadline is None:
                self.events.append(MarketEvent(time, replica.offering, "preempted", kind == "notice"))
                self.counters["preemptions"] += 1
                self.has_news = True
            if kind == "notice":
                replica.notice_deadline = machine.reclaim_at
            else:
                self.ready_count -= replica.state == "ready"
                del self.replicas[machine.token]
