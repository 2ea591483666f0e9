"""Decides where and when one request is sent again. Performs no I/O.

A driver repeats begin_exchange(), the HTTP exchange and end_exchange(), until the last returns False.
"""

import math
import random
from typing import NamedTuple

from spotmesh.client.response import Reply, ResumableResponse
from spotmesh.client.routers import RouterPool
from spotmesh.protocol.envelope import MAX_LOST_REPLICAS, RECONNECT_TIMEOUT_S, SILENCE_TIMEOUT_S

MIN_BACKOFF_S = 0.05
MAX_BACKOFF_S = 1.0
MAX_SILENCE_FACTOR = 4
MAX_SILENCE_DOUBLINGS = 3
MIN_UPLOAD_BYTES_PER_S = 256 << 10
"""The kernel accepts a body long before the router has it, so the wait for the head grows with its size."""
ROUTER_FAULT_STATUSES = (502, 503)
CURSOR_REFUSAL_STATUSES = (409, 410)
MISDIRECTED_STATUS = 421
"""The router is outside the geographies of the API key."""
OVERLOAD_CODE = b'"router_overloaded"'
EXPIRED_ID_CODE = b'"request_id_expired"'
MAX_ASKED_ROUTERS = 3
"""A refusal by this many routers is the service's, and asking all would multiply its load."""


class Exchange(NamedTuple):
    delay_s: float
    router_url: str
    resume_header: str
    body: bytes
    connect_timeout_s: float
    head_timeout_s: float
    read_timeout_s: float


class ResumableCall:
    def __init__(
        self,
        body: bytes,
        routers: RouterPool,
        rng: random.Random,
        silence_timeout_s: float = SILENCE_TIMEOUT_S,
        reconnect_timeout_s: float = RECONNECT_TIMEOUT_S,
        *,
        owns_id: bool = False,
    ) -> None:
        """owns_id: the driver has created the request's ID, and can create another."""
        self.needs_new_id = False
        """For the next exchange."""
        self.needs_random_id = False
        """The ledger has refused a UUIDv7 for its time, as it does if the client's clock is wrong."""
        self.conflict: Reply | None = None
        """The last 409 that the call has waited out. It explains a failure better than a dead router does."""
        self._owns_id = owns_id
        self.response = ResumableResponse(body, is_id_replaceable=owns_id)
        self.router_url = ""
        self._routers = routers
        self._rng = rng
        self._silence_timeout_s = silence_timeout_s
        self._reconnect_timeout_s = reconnect_timeout_s
        self._tried_urls: list[str] = []
        """Of the exchanges since the last one that made progress."""
        self._misdirected_urls: set[str] = set()
        self._refusing_urls: set[str] = set()
        """They have replied to an exchange without a cursor."""
        self._deadline = math.inf
        self._started_at = self._read_at = 0.0
        self._silence_count = 0
        """The exchanges that began to respond, and then fell silent."""
        self._head_timeout_count = 0
        """The exchanges since the last progress that timed out without a response."""
        self._round_start_index = 0
        self._has_progress = self._was_cut = False
        self._source_url: str | None = None
        """The router that last reached the answer's replica, until it replies or fails a recheck."""
        self._was_source_silent = self._is_attach_only = False
        self._is_recheck = False
        """The exchange goes to _source_url, whose cursor another has refused."""
        self._skips_backoff = False
        self._can_fail_over: bool | None = None
        """The first exchange let its router refuse for mere slowness. None before that exchange."""
        self._refusal_count = 0
        """Of the cursor, since the last progress. Excludes attach-only exchanges."""

    def begin_exchange(self, now: float) -> Exchange:
        tried_urls, self.needs_new_id = self._tried_urls, False
        if self.response.has_new_receipt:
            factor = 1
        elif self._is_recheck and self._source_url is not None:
            self.router_url, factor = self._source_url, 1
        else:
            self.router_url = self._routers.choose_router(now, tried_urls, self._get_excluded_urls())
            # A router that is tried again may be slow rather than dead, and each reconnect adds to its load.
            factor = min(MAX_SILENCE_FACTOR, 1 + tried_urls.count(self.router_url))
        max_delay_s = min(MAX_BACKOFF_S, MIN_BACKOFF_S * 2 ** (len(tried_urls) // len(self._routers)))
        delay_s = self._rng.uniform(0, max_delay_s) if tried_urls and not self._skips_backoff else 0.0
        # A recheck of a silent router would cost a timeout, so only an otherwise lost answer waits for one.
        self._is_attach_only = self._source_url not in (None, self.router_url) and not self._was_source_silent
        if is_first := self._can_fail_over is None:
            self._can_fail_over = self._routers.has_alternative(self.router_url, now)
            if not self._can_fail_over and len(self._routers) > 1:
                # All other routers have failed recently, so leaving this one early would gain nothing.
                self._head_timeout_count = MAX_SILENCE_DOUBLINGS - 1
        header, body = self.response.begin_exchange(
            is_attach_only=self._is_attach_only,
            can_fail_over=is_first and bool(self._can_fail_over),
        )
        self._started_at, self._has_progress, self._read_at = now + delay_s, False, math.inf
        # If every router is slow, fixed timeouts would send each request to all of them, again and again.
        head_factor = 1 if self._is_recheck else max(factor, 2**self._head_timeout_count)
        head_timeout_s = head_factor * (self._silence_timeout_s + len(body) / MIN_UPLOAD_BYTES_PER_S)
        read_timeout_s = max(factor, 2**self._silence_count) * self._silence_timeout_s
        connect_timeout_s = head_factor * self._silence_timeout_s
        return Exchange(
            delay_s, self.router_url, header, body, connect_timeout_s, head_timeout_s, read_timeout_s
        )

    def feed_data(self, data: bytes, now: float) -> bytes:
        """Call for the body of a response with the Spotmesh-Resume header. Return the caller's events."""
        events, self._read_at = self.response.feed_data(data), now
        has_progress = events or now - self._started_at > self._silence_timeout_s
        # Heartbeats during a commit would otherwise renew the deadline for as long as commits time out.
        if has_progress and not (self._has_progress or self.response.receipt):
            self._has_progress = True
            self._routers.record_success(self.router_url)
        return events

    def end_exchange(self, now: float) -> bool:
        """Return whether another exchange follows. Pass any other response to response.set_reply() first."""
        response, reply = self.response, self.response.reply
        if response.has_new_receipt:
            self._prepare_commit()
            return True
        if reply and reply.status == MISDIRECTED_STATUS:
            return self._exclude_router()
        if not response.has_ended or (reply and reply.status in ROUTER_FAULT_STATUSES):
            self._routers.record_failure(self.router_url, now)
        else:
            self._routers.record_success(self.router_url)
        # The caller's clock and the HTTP library's timer may differ slightly.
        if is_silent := now - self._read_at > self._silence_timeout_s / 2:
            self._silence_count = min(self._silence_count + 1, MAX_SILENCE_DOUBLINGS)
        is_unanswered = self._read_at == math.inf and reply is None
        has_timed_out = is_unanswered and now - self._started_at > self._silence_timeout_s / 2
        if is_silent or has_timed_out:
            self._routers.unresponsive_urls.add(self.router_url)
        if has_timed_out and self._head_timeout_count < MAX_SILENCE_DOUBLINGS:
            # The caller's retry would start with the shortest timeout, so the longer one gets a round here.
            self._head_timeout_count += 1
            self._round_start_index = len(self._tried_urls)
        if self._has_progress and not response.has_ended:
            self._record_progress()
        self._update_source(is_silent)
        is_refused = bool(response.cursor and reply and reply.status in CURSOR_REFUSAL_STATUSES)
        if not (is_refused and self._is_attach_only):
            self._tried_urls.append(self.router_url)
            self._refusal_count += is_refused
        was_recheck, self._is_recheck = self._is_recheck, is_refused and self._source_url is not None
        self._skips_backoff = self._is_recheck or (was_recheck and self._source_url is None)
        self._deadline = min(self._deadline, now + self._reconnect_timeout_s)
        if now >= self._deadline or not response.can_reconnect:
            return False
        if reply is not None:
            return self._should_retry_reply(reply)
        self._was_cut = True
        # A slow router may yet commit the unanswered exchange, while the next one is streaming.
        self.needs_new_id = self._owns_id and has_timed_out and not response.cursor
        # Without a cursor nothing is lost, so the caller's own retry policy takes over after one round.
        return not response.has_ended and (
            bool(response.cursor) or len(self._tried_urls) - self._round_start_index <= self._count_routers()
        )

    def _get_excluded_urls(self) -> set[str]:
        """A router that was only cut gets a second exchange before an unresponsive one gets its first."""
        source_url, unresponsive_urls = self._source_url, self._routers.unresponsive_urls.copy()
        if source_url is None or source_url in unresponsive_urls or self._tried_urls.count(source_url) > 1:
            return self._misdirected_urls
        return self._misdirected_urls | unresponsive_urls

    def _exclude_router(self) -> bool:
        """Return whether another router remains. Later calls ask this one last, until it serves one."""
        self._routers.record_failure(self.router_url, math.inf)
        self._misdirected_urls.add(self.router_url)
        self._is_recheck, self._skips_backoff = False, True
        if self._source_url == self.router_url:
            self._source_url = None
        return self._count_routers() > 0

    def _count_routers(self) -> int:
        return len(self._routers) - len(self._misdirected_urls)

    def _record_progress(self) -> None:
        self._tried_urls.clear()
        self._deadline, self._refusal_count, self._head_timeout_count = math.inf, 0, 0

    def _prepare_commit(self) -> None:
        """The timeouts stay, since the path is the same. No router is better than another for a receipt."""
        self._routers.record_success(self.router_url)
        self._tried_urls.clear()
        self._deadline, self._refusal_count, self._source_url, self._is_recheck = math.inf, 0, None, False

    def _update_source(self, is_silent: bool) -> None:
        """A cut may be the connection's fault alone, so it does not rule out the router."""
        response, is_source = self.response, self.router_url == self._source_url
        has_responded = self._read_at < math.inf
        is_cut = bool(response.cursor) and has_responded and not (response.has_ended or response.receipt)
        if response.is_redirected:
            self._source_url = None
        elif is_cut and (is_source or self._has_progress or response.has_new_cursor):
            self._source_url, self._was_source_silent = self.router_url, is_silent
        elif is_source and (response.has_ended or self._is_recheck):
            self._source_url = None

    def _should_retry_reply(self, reply: Reply) -> bool:
        is_retryable = reply.headers.get("x-should-retry") != "false"
        if self.response.receipt:
            return reply.status == 429 or reply.status >= 500
        if reply.status >= 500 and self.response.lost_replica_count >= MAX_LOST_REPLICAS:
            return False
        if (
            self._owns_id
            and reply.status == 400
            and EXPIRED_ID_CODE in reply.body
            and not self.needs_random_id
        ):
            self.needs_new_id = self.needs_random_id = True
            return True
        if reply.status == 409 and self._owns_id:
            # An earlier exchange has taken the ID, which no cursor is bound to. The deadline and the
            # longer timeouts stay, or a slow path would lose each new ID too.
            self.needs_new_id = True
            return True
        if reply.status == 409 and is_retryable:
            # The claim of an exchange that was cut lasts until the ledger notices its router's failure.
            self.conflict = reply
            return self._was_cut
        if not self.response.cursor:
            if not self._can_fail_over and OVERLOAD_CODE in reply.body:
                # The others have failed recently. If all are overloaded, asking them multiplies the load.
                return False
            # The first router may only be slow, so it counts as untried if the second refuses too.
            is_second = bool(self._can_fail_over) and len(self._tried_urls) == 2
            self._refusing_urls.add(self.router_url)
            has_untried_router = is_second or (
                len(set(self._tried_urls)) < self._count_routers()
                and len(self._refusing_urls) < MAX_ASKED_ROUTERS
            )
            self._skips_backoff = len(self._tried_urls) == 1
            return reply.status in ROUTER_FAULT_STATUSES and is_retryable and has_untried_router
        if reply.status in CURSOR_REFUSAL_STATUSES:
            # Another router may still reach the replica that retains the answer.
            # A single URL may be a load balancer.
            has_other_router = (
                len(set(self._tried_urls)) < self._count_routers() or self._count_routers() == 1
            )
            return self._is_recheck or (has_other_router and self._refusal_count < MAX_ASKED_ROUTERS)
        return is_retryable and (reply.status == 429 or reply.status >= 500)
