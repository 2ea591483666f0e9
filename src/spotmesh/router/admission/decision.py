"""The decision on a new request: this worker's own capacity, then fairness, then a replica with room."""

import math
import time
from functools import partial

from spotmesh.config.service import ServiceConfig
from spotmesh.protocol.bounds import REFUSAL_DEADLINE_S, ReplicaBounds
from spotmesh.protocol.ledger import RequestKey
from spotmesh.protocol.load import Tenant
from spotmesh.protocol.openai import ApiError, CompletionRequest
from spotmesh.router import errors
from spotmesh.router.admission.cost_meter import TICK_INTERVAL_S, WINDOW_TICK_COUNT, CostMeter
from spotmesh.router.admission.fair_share import HISTORY_WINDOW_S, LoadShedder
from spotmesh.router.admission.load_history import LoadHistory
from spotmesh.router.admission.refusal_history import RefusalHistory
from spotmesh.router.admission.slowness import SlownessDetector
from spotmesh.router.admission.token_bucket import AdmissionCredit
from spotmesh.router.admission.worker_capacity import BUSY_LOAD, MAX_FLUSH_INTERVAL_S, CapacityModel
from spotmesh.router.balancing.balancer import Balancer
from spotmesh.router.balancing.capacity_rules import Client
from spotmesh.router.balancing.overflow import OverflowLinks
from spotmesh.router.replicas.link import ReplicaLink
from spotmesh.router.scheduling.client_poller import ClientPoller
from spotmesh.router.scheduling.send_queue import SendQueue

MAX_BACKLOG_TTFT_SHARE = 0.5
"""Of the TTFT target, for the wait before a request is read. The rest is for the replica and the link."""


class Admission:
    def __init__(
        self,
        config: ServiceConfig,
        bounds: ReplicaBounds,
        balancer: Balancer,
        overflow: OverflowLinks,
        send_queue: SendQueue,
    ) -> None:
        self.shedder = LoadShedder(balancer.list_client_shares)
        self.capacity = CapacityModel(1 / config.replica.tokens_per_s)
        self.poller = ClientPoller()
        self.slowness = SlownessDetector()
        self.accepts_handoffs = True
        self.prefers_sibling = False
        """Clients should reconnect, since their TLS connections cannot be passed to a sibling with room."""
        self.mean_stream_count = math.inf
        """Of the router's workers, without the streams that have moved here from slower routers."""
        self.backlog_s = 0.0
        self.committing_count = 0
        """The streams that only wait for the ledger."""
        self._ttft_target_s = config.ttft_target_s
        self._credit = AdmissionCredit(TICK_INTERVAL_S)
        self._admitted_count = 0
        self._refusals = RefusalHistory()
        self._balancer = balancer
        self._overflow = overflow
        self._send_queue = send_queue
        self._meter = CostMeter()
        self._max_backlog_s = MAX_BACKLOG_TTFT_SHARE * config.ttft_target_s
        self._late_send_tick_count = 0
        self._history = LoadHistory()
        self._recent_read_wait_s = 0.0
        self._is_at_limit = False
        """The worker refuses requests, or is about to."""

    def is_overloaded(self) -> bool:
        """Return whether every new request must be refused. The caller need not parse it."""
        now = time.monotonic()
        return self._credit.get_pressure(now) == 1 or self._is_missing_deadlines(now)

    def should_allow_retries(self) -> bool:
        """Return False while even refusals miss the TTFT target. Retries would turn them into timeouts."""
        return self.poller.get_wait_s(time.monotonic()) < self._ttft_target_s

    def choose_link(
        self, request: CompletionRequest, tenant: Tenant, key: RequestKey | None
    ) -> ReplicaLink | ApiError:
        """Return the replica for a new request, or its refusal."""
        now = time.monotonic()
        self.slowness.record_delay(read_wait_s := self.poller.get_wait_s(now))
        request.read_wait_s = read_wait_s if self.slowness.is_slow else 0.0
        result = self._decide_admission(request, tenant, self._is_overdue(request, key, now), now)
        if not isinstance(result, ApiError):
            self._credit.borrow_token()
            self._admitted_count += 1
        elif key is not None:
            self._refusals.record_refusal(key.digest, now)
        return result

    def create_rejected_client(self, tenant: Tenant) -> Client:
        """A rejection was probably for the prompt, so a further attempt may have all the prefill time."""
        return Client(partial(self.shedder.get_stream_priority, tenant, False), lambda: 2.0)

    def get_weight(self) -> float:
        """A load balancer should prefer any router that reaches the replicas of this router's keys."""
        balancer = self._balancer
        return 0.0 if balancer.residency.has_unserved_keys(balancer.links) else self._history.get_weight()

    def get_handoff_load(self) -> float:
        """Return the load that siblings compare. It falls slowly, so one low sample attracts no handoffs."""
        return max(self.capacity.load, self._history.mean_load, self._is_at_limit / BUSY_LOAD**2)

    def get_pressure(self) -> float:
        """Return 0 while no client is limited, and 1 while every client is."""
        loads = [link.load for link in self._balancer.links]
        full_count = sum([0 < load.heavy_stream_limit <= load.running_stream_count for load in loads])
        return max(self._credit.get_pressure(time.monotonic()), full_count / max(1, len(loads)))

    def run_tick(self, generating_count: int, loop_lag_s: float) -> None:
        now = time.monotonic()
        self.committing_count = self.shedder.open_count - generating_count
        costs = self._meter.measure_costs(
            generating_count, self._admitted_count, self._send_queue.take_times()
        )
        self._admitted_count = 0
        send_wait_s = self._send_queue.get_longest_wait_s(now)
        read_wait_s = self.poller.get_wait_s(now)
        self._recent_read_wait_s = max(read_wait_s, self._recent_read_wait_s - costs.last_tick_s)
        self.backlog_s = max(loop_lag_s, send_wait_s, read_wait_s)
        demand_count = min(generating_count, self.mean_stream_count)
        self.capacity.update(costs, demand_count, self.backlog_s, self._is_at_limit)
        rate = self.capacity.max_admission_rate
        # Saved credit lets a surge overshoot. It covers what a stall or backlog delayed, and a rated burst.
        stall_s = max(self._recent_read_wait_s, costs.duration_s - WINDOW_TICK_COUNT * TICK_INTERVAL_S)
        burst_count = costs.duration_s * self.capacity.min_admission_rate
        self._credit.set_rate(rate, (2 * TICK_INTERVAL_S + stall_s) * rate + burst_count, now)
        self._send_queue.flush_interval_s = self.capacity.flush_interval_s

        self._late_send_tick_count = (
            self._late_send_tick_count + 1 if send_wait_s > 2 * MAX_FLUSH_INTERVAL_S else 0
        )
        # Siblings must take over before the first refusal, so half of the wait counts.
        is_late = read_wait_s > self._max_backlog_s / 2 or self._is_missing_deadlines(now)
        self._is_at_limit = is_late or self._credit.get_pressure(now) > 0
        self.accepts_handoffs = not self._is_at_limit and max(loop_lag_s, read_wait_s) < TICK_INTERVAL_S
        self._history.record_tick(self.capacity, self._is_at_limit, loop_lag_s)

        self._balancer.advance_lags(TICK_INTERVAL_S)
        self.shedder.run_tick(TICK_INTERVAL_S)
        self.slowness.run_tick(TICK_INTERVAL_S)

    def _is_overdue(self, request: CompletionRequest, key: RequestKey | None, now: float) -> bool:
        """A retry that has used half of the TTFT target would displace a request that can still meet it.

        Most retries reach another worker than the one that refused them, so the request must show its age.
        """
        if request.is_sdk_retry or key is None:
            return request.is_sdk_retry
        max_age_s, id_age_s = (
            self._ttft_target_s / 2,
            time.time() - self.poller.get_wait_s(now) - key.time_ms / 1000,
        )
        # An ID that is older than any retry says more about the client's clock.
        return max_age_s < id_age_s < HISTORY_WINDOW_S or max_age_s < self._refusals.get_age_s(
            key.digest, now
        )

    def _decide_admission(
        self, request: CompletionRequest, tenant: Tenant, is_overdue: bool, now: float
    ) -> ReplicaLink | ApiError:
        shedder, balancer = self.shedder, self._balancer
        worker_pressure = self._credit.get_pressure(now)
        if worker_pressure == 1 or self._is_missing_deadlines(now):
            return errors.ROUTER_OVERLOADED
        if request.is_flex and (worker_pressure or self._is_at_limit or self.capacity.load > BUSY_LOAD):
            return errors.ROUTER_OVERLOADED
        balancer.assign_key(request)
        # Fairness refuses no request that has waited too long for a refusal in time.
        if self.poller.get_wait_s(now) >= REFUSAL_DEADLINE_S:
            is_slow = self.slowness.is_slow
            client = Client(lambda: 2.0, lambda: 2.0, is_overdue and is_slow, may_use_slack=not is_slow)
        else:
            if worker_pressure and 1 + worker_pressure > shedder.get_worker_priority(tenant, is_overdue):
                return self._get_shedding_error(tenant)
            get_stream_priority = partial(shedder.get_stream_priority, tenant, is_overdue)
            get_prefill_priority = partial(shedder.get_prefill_priority, tenant)
            client = Client(get_stream_priority, get_prefill_priority, is_overdue)
        if link := balancer.choose_for_request(request, client) or self._overflow.choose_link(request):
            return link
        if not balancer.links:
            return errors.NO_REPLICAS
        if not balancer.list_permitted_links(request):
            return errors.NO_RESIDENT_REPLICAS
        is_heavy = not request.is_flex and client.stream_priority < 1.5
        return self._get_shedding_error(tenant) if is_heavy else errors.OVER_CAPACITY

    def _get_shedding_error(self, tenant: Tenant) -> ApiError:
        return errors.OVER_FAIR_SHARE if self.shedder.has_competitor(tenant) else errors.OVER_CAPACITY

    def _is_missing_deadlines(self, now: float) -> bool:
        """Only a backlog that lasts counts. After a single stall, the worker catches up."""
        return self.poller.get_wait_s(now) > self._max_backlog_s or self._late_send_tick_count > 1
