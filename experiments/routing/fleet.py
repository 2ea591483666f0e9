"""The product's balancers and admission around modeled engines, in virtual time and without tokens."""

import heapq
import itertools
import math
from collections import Counter
from functools import partial

from spotmesh.agent.admission.capacity import Capacity
from spotmesh.protocol.bounds import REFUSAL_DEADLINE_S, derive_replica_bounds
from spotmesh.protocol.load import Status, Tenant
from spotmesh.router.admission.fair_share import LoadShedder
from spotmesh.router.balancing.balancer import Balancer
from spotmesh.router.balancing.capacity_rules import ADMITTED_CLIENT, Client
from spotmesh.router.balancing.cells import Cell
from spotmesh.router.dispatch.subset import RETIREMENT_MARGIN
from spotmesh.router.replicas.load import ReplicaLoad
from spotmesh.router.streams.failure_history import FailureHistory
from spotmesh.sim.prefill_queue import PrefixCache

REPORT_INTERVAL_S = 0.125


class Clock:
    """Stands in for the module `time`."""

    def __init__(self):
        self.now = 0.0
        self._events = []
        self._serial_numbers = itertools.count()

    def monotonic(self):
        return self.now

    def call_later(self, delay_s, function, *arguments):
        heapq.heappush(self._events, (self.now + delay_s, next(self._serial_numbers), function, arguments))

    def run_until(self, end_s):
        while self._events and self._events[0][0] <= end_s:
            self.now, _, function, arguments = heapq.heappop(self._events)
            function(*arguments)
        self.now = end_s


class Stream:
    def __init__(self, worker, request, now):
        self.worker, self.request, self.admitted_at = worker, request, now
        self.prompt = b"".join(request.segments)
        self.is_resume, self.is_resumable, self.is_evictable = False, True, False
        self.token_count = 0
        self.lost_region = self.failed_link = self.failures = self.link = self.first_token_at = None
        self.revision = "1"

    @property
    def has_first_token(self):
        return self.first_token_at is not None

    def has_left(self, link):
        return link is self.failed_link


class Replica:
    """Streams share the engine, so one counter of generated tokens serves them all."""

    def __init__(self, fleet, entry):
        self.entry, self.links, self.streams = entry, [], {}
        self.capacity = Capacity(fleet.config)
        self.handover_at = math.inf
        self._fleet, self._clock, self._spec = fleet, fleet.clock, fleet.scenario.replica
        self._cache = PrefixCache(self._spec.cache_tokens)
        self._prefill_ends_at = self._position = 0.0
        self._ends = []

    def start_stream(self, link, stream, workload):
        now, totals = self._clock.now, self._fleet.totals
        link.account.add_workload(workload)
        if now >= self.handover_at or not self.capacity.admit_stream(
            stream, workload, stream.prompt, link.account, now
        ):
            if workload.kind != "warm":
                self._clock.call_later(
                    link.round_trip_s / 2, link.handle_rejection, stream, self.build_status(link)
                )
            return
        # This model's engine has the whole queue, in order of arrival.
        self.capacity.take_next_stream(now)
        cached_count, _ = self._cache.add_prompt(stream.prompt)
        uncached_count = workload.prompt_token_count - cached_count
        starts_at = max(now, self._prefill_ends_at)
        self._prefill_ends_at = starts_at + uncached_count / self._spec.prefill_tokens_per_s
        if workload.kind != "warm" and not stream.is_resume:
            self._fleet.record_wait(starts_at + link.round_trip_s / 2 - stream.admitted_at)
        totals.update({"prefilled_tokens": uncached_count, workload.kind: 1})
        if workload.kind != "warm":
            totals.update({"prompt_tokens": workload.prompt_token_count, "cached_tokens": cached_count})
        self.streams[stream] = None
        delay_s = self._prefill_ends_at + self._spec.first_token_s - now
        self._clock.call_later(delay_s, self._emit_first_token, link, stream, workload, cached_count)

    def build_status(self, link):
        now = self._clock.now
        remaining_s = None if self.handover_at == math.inf else self.handover_at - now
        load = self.capacity.report_load(link.account, now)
        changes = self.capacity.conversations.take_changes(link.account)
        return Status(self.entry.slot_id, "1", "ready", 1.0, remaining_s, load, conversation_changes=changes)

    def run_step(self):
        share = min(1.0, self._spec.rated_streams / max(1, len(self.streams)))
        self._position += REPORT_INTERVAL_S * self._spec.tokens_per_s * share
        while self._ends and self._ends[0][0] <= self._position:
            _, _, stream, cached_count = heapq.heappop(self._ends)
            if stream in self.streams:
                self.capacity.record_usage(stream, stream.request.prompt_token_count, cached_count)
                self._release_stream(stream)
                stream.worker.finish_stream(stream)
        for link in self.links:
            self._clock.call_later(link.round_trip_s / 2, link.apply_status, self.build_status(link))

    def hand_over_streams(self):
        for stream in list(self.streams):
            if stream.worker is not None:
                self.hand_over_stream(stream)

    def hand_over_stream(self, stream):
        if (end_position := self.streams[stream]) is not None:
            stream.token_count = int(stream.request.max_tokens - (end_position - self._position))
        self._release_stream(stream)
        self._fleet.totals["handovers"] += 1
        stream.is_resume, stream.failed_link = True, stream.link
        stream.worker.resume_stream(stream)

    def _emit_first_token(self, link, stream, workload, cached_count):
        if stream not in self.streams:
            return
        self.capacity.record_first_token(stream, self._clock.now)
        if workload.kind == "warm":
            self._release_stream(stream)
            return
        stream.first_token_at = stream.first_token_at or self._clock.now + link.round_trip_s / 2
        self.streams[stream] = self._position + stream.request.max_tokens - stream.token_count
        heapq.heappush(self._ends, (self.streams[stream], id(stream), stream, cached_count))

    def _release_stream(self, stream):
        del self.streams[stream]
        self.capacity.release_stream(stream, self._clock.now)


class Link:
    is_ready, revision = True, "1"

    def __init__(self, worker, replica, round_trip_s):
        self.entry, self.round_trip_s, self.replica, self._worker = (
            replica.entry,
            round_trip_s,
            replica,
            worker,
        )
        self.account = replica.capacity.open_account()
        self.load = ReplicaLoad(replica.capacity.bounds, round_trip_s)
        replica.links.append(self)

    @property
    def streams(self):
        return {
            id(stream): stream for stream in self.replica.streams if stream.worker and stream.link is self
        }

    def close(self):
        self.replica.links.remove(self)
        self._worker.clock.call_later(1, self.replica.capacity.close_account, self.account)

    def start_stream(self, stream):
        stream.link = self
        holder = self._worker.balancer.placements.get_holder(stream.request.affinity_key)
        workload = self.load.record_start(stream, holder is self)
        self._worker.fleet.totals["moved"] += holder not in (None, self)
        self._worker.clock.call_later(
            self.round_trip_s / 2, self.replica.start_stream, self, stream, workload
        )
        self._worker.balancer.handle_start(stream, self)

    def send(self, warm):
        """Requests here have their prompt's text as their body."""
        stream = Stream.__new__(Stream)
        stream.worker, stream.prompt = None, warm.body
        self._worker.clock.call_later(
            self.round_trip_s / 2, self.replica.start_stream, self, stream, warm.workload
        )

    def apply_status(self, status):
        self.load.apply_status(status)
        self._worker.balancer.placements.apply_changes(self, status.conversation_changes or {})

    def handle_rejection(self, stream, status):
        self.apply_status(status)
        self._worker.fleet.totals["rejections"] += 1
        stream.failed_link = self
        if stream.is_resume:
            self._worker.clock.call_later(0.05, self._worker.resume_stream, stream)
            return
        elapsed_s = self._worker.clock.now - stream.admitted_at
        stream.failures = stream.failures or FailureHistory()
        may_retry = stream.failures.add_rejection(is_refusal_late=elapsed_s > REFUSAL_DEADLINE_S)
        balancer = self._worker.balancer
        link = (
            balancer.choose_after_rejection(stream, ADMITTED_CLIENT, is_delayed=False) if may_retry else None
        )
        if link is None:
            self._worker.remove_stream(stream)
            self._worker.fleet.totals["late_refusals" if elapsed_s > 0.2 else "refused"] += 1
        else:
            link.start_stream(stream)


class Worker:
    def __init__(self, fleet, router_name):
        self.fleet, self.clock = fleet, fleet.clock
        self.geography = fleet.config.regions[fleet.config.routers[router_name].region].geography
        self.balancer = Balancer(fleet.config, derive_replica_bounds(fleet.config))
        self._cell = Cell(fleet.config, router_name)
        self._links, self._shedder = {}, LoadShedder(self.balancer.list_client_shares)
        self._pinned_at = {}

    def update_links(self, demand):
        fleet, config = self.fleet, self.fleet.config
        plan = self._cell.compute_plan([each.entry for each in fleet.replicas], demand)
        self.balancer.set_cell(plan)
        self._pinned_at |= dict.fromkeys(plan.slot_ids, self.clock.now)
        replicas = [each for each in fleet.replicas if each.entry.slot_id in self._pinned_at]
        replicas.sort(key=lambda each: -self._pinned_at[each.entry.slot_id])
        notice_count = sum(each.entry.has_notice for each in replicas)
        del replicas[int(len(plan.slot_ids) * RETIREMENT_MARGIN) + notice_count :]
        for replica in self._links.keys() - set(replicas):
            self._links.pop(replica).close()
        for replica in set(replicas) - self._links.keys():
            geography = config.regions[replica.entry.region].geography
            self._links[replica] = Link(self, replica, config.get_round_trip_s(self.geography, geography))
        self.run_tick()

    def run_tick(self):
        self.balancer.set_links(list(self._links.values()))
        self.balancer.advance_lags(REPORT_INTERVAL_S)
        self._shedder.run_tick(REPORT_INTERVAL_S)
        for stream in self.balancer.list_early_handovers(REPORT_INTERVAL_S):
            stream.link.replica.hand_over_stream(stream)

    def handle_request(self, request):
        stream = Stream(self, request, self.clock.now)
        self.fleet.totals["requests"] += 1
        tenant = Tenant(0, request.user)
        shedder = self._shedder
        self.balancer.assign_key(request)
        client = Client(
            partial(shedder.get_stream_priority, tenant, False), partial(shedder.get_prefill_priority, tenant)
        )
        if link := self.balancer.choose_for_request(request, client):
            self._shedder.add_stream(tenant)
            self.balancer.handle_admission(stream)
            link.start_stream(stream)
        else:
            self.fleet.totals["refused"] += 1

    def remove_stream(self, stream):
        self._shedder.remove_stream(Tenant(0, stream.request.user))
        self.balancer.handle_end(stream)

    def resume_stream(self, stream):
        if link := self.balancer.choose_for_resume(stream):
            link.start_stream(stream)
        else:
            self.clock.call_later(0.1, self.resume_stream, stream)

    def finish_stream(self, stream):
        self.remove_stream(stream)
        target_s = self.fleet.config.ttft_target_s
        deadline_s = target_s + stream.request.max_tokens / self.fleet.config.replica.tokens_per_s + 2
        if stream.first_token_at - stream.admitted_at > target_s:
            self.fleet.totals["late_first"] += 1
        elif self.clock.now - stream.admitted_at > deadline_s:
            self.fleet.totals["late_end"] += 1


class Fleet:
    def __init__(self, scenario, config, clock):
        self.scenario, self.config, self.clock = scenario, config, clock
        self.totals = Counter()
        self.max_wait_s = 0.0
        self.replicas = []
        self.workers = [
            Worker(self, name) for name, router in config.routers.items() for _ in range(router.worker_count)
        ]

    def record_wait(self, wait_s):
        """wait_s is what `fast_refusal` limits: round trips and queueing, without its own prefill."""
        self.max_wait_s = max(self.max_wait_s, wait_s)
        self.totals["overdue"] += wait_s > self.config.ttft_target_s

    def run_steps(self):
        for replica in self.replicas:
            replica.run_step()
        for worker in self.workers:
            worker.run_tick()
        self.clock.call_later(REPORT_INTERVAL_S, self.run_steps)
