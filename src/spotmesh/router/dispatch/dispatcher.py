"""Tracks a worker's links and open streams, and connects admission, balancing and resumption."""

import math
import random
import time
from collections import OrderedDict
from collections.abc import Callable

from spotmesh.config.service import ServiceConfig
from spotmesh.ledger.client import LedgerClient
from spotmesh.protocol.bounds import derive_replica_bounds
from spotmesh.protocol.frames import Cut, SetFlushInterval
from spotmesh.protocol.ledger import RequestKey
from spotmesh.router import errors
from spotmesh.router.admission.decision import Admission
from spotmesh.router.auth.rate_limiter import RateLimiter
from spotmesh.router.balancing.balancer import Balancer
from spotmesh.router.balancing.overflow import OverflowLinks
from spotmesh.router.dispatch.evacuation import Evacuator
from spotmesh.router.dispatch.heartbeats import Heartbeats
from spotmesh.router.dispatch.key_limits import KeyLimits
from spotmesh.router.dispatch.reconnection import Reconnector
from spotmesh.router.dispatch.resumption import Resumer
from spotmesh.router.replicas import health
from spotmesh.router.replicas.link import ReplicaLink
from spotmesh.router.scheduling.batch_queue import BatchQueue
from spotmesh.router.scheduling.send_queue import SendQueue
from spotmesh.router.streams.stream import State, Stream
from spotmesh.router.streams.usage_recorder import UsageRecorder
from spotmesh.router.telemetry.counters import Counters

AGENT_LINK_TIMEOUT_S = ReplicaLink.heartbeat_interval_s * (ReplicaLink.max_silent_intervals + 1)
"""By this time an agent has closed the link of a silent worker."""
MIN_PAUSE_S = 1.0
"""A worker that is merely short of CPU time handles a frame or a tick more often than this."""
BALANCED_LINKS_PER_TICK = 64
"""The balancer's figures for the whole fleet take a pass over all links. With more links they change more
slowly, and are computed less often. A link that comes or goes counts at once."""
KEEP_ALIVE_INTERVAL_S = 1.5
"""A silent stream gets a comment after one to three of these intervals, and then after each."""


def _count_standard_sequences(stream: Stream) -> int:
    return 0 if stream.request.is_flex else stream.request.choice_count


class Dispatcher:
    def __init__(self, config: ServiceConfig, ledger: LedgerClient) -> None:
        self.ledger = ledger
        ledger.on_outage = self._handle_ledger_outage
        self.id_retention_s = config.ledger.retention_s
        self.bounds = derive_replica_bounds(config)
        self.counters = Counters()
        self.usage_recorder: UsageRecorder | None = None
        self.rate_limiter = RateLimiter(random.random)
        self.key_limits = KeyLimits(self.rate_limiter)
        self.send_queue = SendQueue(1 / config.replica.tokens_per_s)
        self.balancer = Balancer(config, self.bounds)
        self.placements = self.balancer.placements
        self.residency = self.balancer.residency
        self.overflow = OverflowLinks(self.residency)
        self.admission = Admission(config, self.bounds, self.balancer, self.overflow, self.send_queue)
        self.links: set[ReplicaLink] = set()
        self._batches = BatchQueue(self.admission.poller)
        self.resumer = Resumer(
            config, self.admission, self.balancer, self.overflow, self.counters, self.links, self._batches
        )
        self.evacuator = Evacuator(config, self.balancer, self.resumer, self.links, self._batches)
        self.reconnector = Reconnector(self.resumer, self.links, self.residency)
        self._heartbeats = Heartbeats(self.reconnector.streams, self.links)
        self.streams: set[Stream] = set()
        self.flex_stream_count = 0
        self.flush_interval_s = 0.0
        self.is_isolated_from_ledger = False
        """The ledger's silence is this router's own fault, so a wait for a failover would be in vain."""
        self.on_pause: Callable[[], object] = lambda: None
        """Called when this process continues after a pause that has cost it its links."""
        self.on_wake_up: Callable[[], object] = lambda: None
        """Called first, after any pause."""
        self.on_link_ready: Callable[[ReplicaLink], object] = lambda _: None
        self._checked_at = math.inf
        self._pause_deadline = math.inf
        self._keep_alive_at = 0.0
        self._balancer_tick_count = 0
        self._streams_before_keep_alive: OrderedDict[Stream, None] = OrderedDict()
        """Oldest first. They get no comment yet, so that an engine's error can become an HTTP status."""
        self._detached_streams: set[Stream] = set()
        """At the previous round of keep-alives. Most only waited for the ledger, for a few milliseconds."""

    def add_stream(self, stream: Stream, link: ReplicaLink | None, key: RequestKey | None) -> None:
        """Without a link, the caller attaches the stream."""
        self.streams.add(stream)
        if self.usage_recorder is not None:
            stream.start_usage_record(self.usage_recorder)
        self._streams_before_keep_alive[stream] = None
        self.flex_stream_count += stream.request.is_flex
        self.admission.shedder.add_stream(stream.tenant, _count_standard_sequences(stream))
        self.resumer.record_admission()
        self.balancer.handle_admission(stream)
        if link is not None:
            link.start_stream(stream)
            self.balancer.handle_start(stream, link)
        if key is not None:
            stream.claim(key)

    def remove_stream(self, stream: Stream) -> None:
        self.streams.remove(stream)
        self._streams_before_keep_alive.pop(stream, None)
        self.flex_stream_count -= stream.request.is_flex
        self.admission.shedder.remove_stream(stream.tenant, _count_standard_sequences(stream))
        self.resumer.discard_stream(stream)
        self.reconnector.discard_stream(stream)
        self.balancer.handle_end(stream)

    def can_commit(self, key: RequestKey) -> bool:
        is_cut_off = self.is_isolated_from_ledger and not self.ledger.is_responsive(key)
        return self.ledger.is_available_for(key) and not is_cut_off

    def end_streams_without_replica(self) -> None:
        """Call while no replica is reachable, and other routers would serve the clients."""
        for stream in [each for each in self.streams if each.state is not State.COMMITTING]:
            with stream.isolate_errors():
                if not stream.release_client():
                    stream.fail(errors.NO_REPLICAS)

    def count_generating_streams(self) -> int:
        return sum([len(link.streams) for link in self.links]) + self.resumer.queued_count

    def set_flush_interval(self, interval_s: float) -> None:
        if interval_s != self.flush_interval_s:
            self.flush_interval_s = interval_s
            for link in self.links:
                self._send_flush_interval(link)

    def _send_flush_interval(self, link: ReplicaLink) -> None:
        link.send(SetFlushInterval(self.flush_interval_s, self.admission.capacity.smooth_interval_s))

    def handle_link_ready(self, link: ReplicaLink) -> None:
        self.on_link_ready(link)
        self.links.add(link)
        self._send_flush_interval(link)
        self._update_balancer()
        self.reconnector.handle_dial_result(link.slot_id, link)

    def handle_link_closed(self, link: ReplicaLink) -> None:
        self.links.discard(link)
        self.placements.schedule_sweep()
        self._update_balancer()
        self.resumer.handle_link_loss(link)

    def handle_cut(self, stream: Stream, link: ReplicaLink, cut: Cut) -> None:
        self.resumer.handle_cut(stream, link, cut)

    def handle_stall(self, stream: Stream, link: ReplicaLink, duration_s: float) -> None:
        self.evacuator.handle_stall(stream, link, duration_s)

    def check_pause(self) -> None:
        """Close all links if this process was paused for so long that the agents have closed them.

        Their stale frames would delay new requests, and streams would move from one dead link to the next.
        """
        now = time.monotonic()
        if now - self._checked_at > MIN_PAUSE_S or now > self._pause_deadline:
            self.on_wake_up()
        self._checked_at = time.monotonic()
        if now > self._pause_deadline:
            self._pause_deadline = math.inf
            self.on_pause()
            for link in self.links:
                link.is_ready = False
            for link in list(self.links):
                link.close()

    def run_tick(self, interval_s: float, loop_lag_s: float) -> None:
        self.check_pause()
        now = time.monotonic()
        self._pause_deadline = now + interval_s + AGENT_LINK_TIMEOUT_S
        health.update_ejections([link.health for link in self.links], interval_s)
        self._balancer_tick_count += 1
        self._update_balancer()
        self.placements.sweep_shard()
        self.admission.run_tick(self.count_generating_streams(), loop_lag_s)
        # A stream that still waits for its batch may yet fail with an HTTP status.
        is_moving_streams = not self._batches.is_idle
        self.resumer.refill_budget(interval_s, len(self.streams))
        self.evacuator.run_tick(interval_s)
        self.reconnector.run_tick(now)
        self._heartbeats.run_tick(now, interval_s, self.send_queue.get_longest_wait_s(now))
        if self.reconnector.streams and not self.ledger.is_responsive():
            self._release_uncommittable_streams()
        if not is_moving_streams:
            self._send_overdue_heads(now + interval_s - 2 * KEEP_ALIVE_INTERVAL_S)
        if now >= self._keep_alive_at:
            self._keep_alive_at = now + KEEP_ALIVE_INTERVAL_S - interval_s / 2
            self._send_keep_alives()

    def _handle_ledger_outage(self) -> None:
        for stream in list(self.streams):
            with stream.isolate_errors():
                stream.handle_ledger_outage()

    def _release_uncommittable_streams(self) -> None:
        """Let resumable clients commit at another router, before the commit times out here.

        A client that still receives tokens stays, since the ledger may return before the answer ends.
        """
        for stream in list(self.reconnector.streams):
            is_waiting = stream.state is State.COMMITTING or (
                self.is_isolated_from_ledger and not stream.request.is_streaming
            )
            if is_waiting and (key := stream.key) is not None and not self.can_commit(key):
                with stream.isolate_errors():
                    stream.release_client()

    def _send_overdue_heads(self, admitted_before: float) -> None:
        while (
            self._streams_before_keep_alive
            and next(iter(self._streams_before_keep_alive)).admitted_at < admitted_before
        ):
            stream, _ = self._streams_before_keep_alive.popitem(last=False)
            with stream.isolate_errors():
                stream.send_overdue_head()

    def _send_keep_alives(self) -> None:
        streams = [stream for link in self.links for stream in link.take_silent_streams()]
        detached_streams = {stream for stream in self.streams if stream.link is None}
        streams += detached_streams & self._detached_streams
        self._detached_streams = detached_streams
        for stream in streams:
            if stream.request.is_streaming and stream not in self._streams_before_keep_alive:
                with stream.isolate_errors():
                    stream.send_keep_alive()

    def _update_balancer(self) -> None:
        self.resumer.targets.clear_cache()
        links = [link for link in self.links if link.is_ready and not link.health.is_ejected]
        self.overflow.links = [link for link in links if link.is_overflow]
        links = [link for link in links if not link.is_overflow]
        links = [link for link in links if not link.is_retiring] or links
        if links != self.balancer.links or self._balancer_tick_count * BALANCED_LINKS_PER_TICK >= len(links):
            self._balancer_tick_count = 0
            self.balancer.set_links(links)
