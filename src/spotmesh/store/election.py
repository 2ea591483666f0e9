"""Leader election on a leased key.

Safety comes from the fence alone: every write of a leader includes it as a compare, so a write after the
key has expired or changed has no effect. The lease only determines how soon a standby takes over.
"""

import asyncio
import contextlib
import enum
import logging
import secrets
import time
from collections.abc import Callable, Coroutine
from typing import Any

from spotmesh.store.base import Compare, Put, Store, StoreUnavailableError, read_value

logger = logging.getLogger(__name__)

DEFAULT_TTL_S = 4.0
RENEWALS_PER_TTL = 4
ITERATIONS_PER_CALL = 10
MAX_EXCLUDED_SHARE = 0.75
"""So a leader whose loop is always slow still notices an unreachable store, within four times the timeout."""
MAX_POLL_INTERVAL_S = 0.25
RESIGN_TIMEOUT_S = 1.0


class LeadershipLoss(enum.Enum):
    LOCK_LOST = "the lease expired or another candidate holds the key"
    STORE_UNREACHABLE = "the store is unreachable, so another candidate may hold the key"


class _RenewalTimer:
    """Starts each renewal from a timer, whether or not the previous one has returned.

    Each await takes an iteration of the event loop, which can last 0.5 s in a wave. One task that renewed and
    slept in turn would let the lease expire (journal/decisions/controller-limit.md).
    """

    def __init__(
        self,
        renew_term: Callable[[], Coroutine[Any, Any, bool]],
        ttl_s: float,
        timeout: asyncio.Timeout,
        timeout_s: float,
    ) -> None:
        """Each confirmed renewal moves timeout to timeout_s later."""
        self._loop = asyncio.get_running_loop()
        self.loss: asyncio.Future[LeadershipLoss] = self._loop.create_future()
        self._renew_term = renew_term
        self._interval_s = ttl_s / RENEWALS_PER_TTL
        self._timeout = timeout
        self._timeout_s = timeout_s
        self._renewals: set[asyncio.Task[bool]] = set()
        self._start_renewal()

    def close(self) -> None:
        self.loss.cancel()
        self._timer.cancel()
        for renewal in self._renewals:
            renewal.cancel()

    def _start_renewal(self) -> None:
        self._timer = self._loop.call_later(self._interval_s, self._start_renewal)
        self._loop.call_soon(self._exclude_own_delay, self._loop.time())
        self._renewals.add(renewal := self._loop.create_task(self._renew_term()))
        renewal.add_done_callback(self._handle_renewal)

    def _exclude_own_delay(self, iteration_started_at: float) -> None:
        """A reply that waits for this process's loop is no sign of an unreachable store."""
        delay_s = ITERATIONS_PER_CALL * (self._loop.time() - iteration_started_at)
        if not self.loss.done() and (deadline := self._timeout.when()) is not None:
            self._timeout.reschedule(deadline + min(delay_s, MAX_EXCLUDED_SHARE * self._interval_s))

    def _handle_renewal(self, renewal: asyncio.Task[bool]) -> None:
        self._renewals.remove(renewal)
        if renewal.cancelled() or isinstance(error := renewal.exception(), StoreUnavailableError):
            return
        # An expired timeout has cancelled self.loss, by cancelling the task that awaits it.
        if self.loss.done():
            return
        if error is not None:
            self.loss.set_exception(error)
        elif renewal.result():
            self._timeout.reschedule(self._loop.time() + self._timeout_s)
        else:
            self.loss.set_result(LeadershipLoss.LOCK_LOST)


class Leadership:
    """One term of one candidate. Run hold() from the moment that the term starts."""

    def __init__(self, store: Store, fence: Compare, lease_id: int, ttl_s: float) -> None:
        self.fence = fence
        """Unique to this term; include it in the compares of every write."""
        self._store = store
        self._lease_id = lease_id
        self._ttl_s = ttl_s

    async def hold(self, unreachable_timeout_s: float | None = None) -> LeadershipLoss:
        """Renew the lease until the term ends, and return the cause.

        unreachable_timeout_s is the longest time without a confirmed renewal, by default the TTL plus
        2 s. etcd extends leases when its own leader changes, so a term can outlast that failover.
        """
        timeout_s = self._ttl_s + 2 if unreachable_timeout_s is None else unreachable_timeout_s
        try:
            async with asyncio.timeout(timeout_s) as timeout:
                with contextlib.closing(
                    _RenewalTimer(self._renew_term, self._ttl_s, timeout, timeout_s)
                ) as timer:
                    return await timer.loss
        except TimeoutError:
            return LeadershipLoss.STORE_UNREACHABLE

    async def resign(self) -> None:
        """Release the key at once. If the store is unreachable, the lease expires instead."""
        with contextlib.suppress(StoreUnavailableError, TimeoutError):
            async with asyncio.timeout(RESIGN_TIMEOUT_S):
                await self._store.revoke_lease(self._lease_id)

    async def _renew_term(self) -> bool:
        is_renewed, value = await asyncio.gather(
            self._store.renew_lease(self._lease_id), read_value(self._store, self.fence.key)
        )
        return is_renewed and value == self.fence.value


class Election:
    """A standby takes over about ttl_s after the leader stops; etcd adds up to 0.5 s and needs ttl_s >= 1."""

    def __init__(
        self,
        store: Store,
        key: str,
        candidate_name: str,
        ttl_s: float = DEFAULT_TTL_S,
        is_leader_lost: Callable[[str, float], bool] = lambda name, term_age_s: False,
    ) -> None:
        """If is_leader_lost, this candidate does not wait for the lease, which a failover of etcd renews."""
        self._is_leader_lost = is_leader_lost
        self._seen_value: bytes | None = None
        self._seen_since = 0.0
        self._store = store
        self._key = key
        self._ttl_s = ttl_s
        self._value_prefix = f"{candidate_name} {secrets.token_hex(8)}".encode()

    async def campaign(self) -> Leadership:
        """Wait until this candidate leads, through any outage of the store."""
        was_reachable = True
        while True:
            try:
                if leadership := await self.try_acquire():
                    return leadership
                was_reachable = True
            except StoreUnavailableError as error:
                if was_reachable:
                    logger.warning("the election for %s cannot reach the store: %s", self._key, error)
                was_reachable = False
            await asyncio.sleep(min(MAX_POLL_INTERVAL_S, self._ttl_s / 10))

    async def try_acquire(self) -> Leadership | None:
        """Start a term unless another candidate leads. Raises StoreUnavailableError."""
        current_value = await read_value(self._store, self._key)
        # This object's own value remains after an ambiguous commit or an outage. A new value replaces it,
        # which fences the writes of the earlier term that are still in transit.
        if current_value is not None and not current_value.startswith(self._value_prefix):
            if current_value != self._seen_value:
                self._seen_value, self._seen_since = current_value, time.monotonic()
            if not self._is_leader_lost(
                parse_leader_name(current_value), time.monotonic() - self._seen_since
            ):
                return None
        value = self._value_prefix + secrets.token_hex(8).encode()
        lease_id = await self._store.grant_lease(self._ttl_s)
        compares = [Compare(self._key, current_value)]
        if await self._store.commit(compares, [Put(self._key, value, lease_id)]) is None:
            return None
        return Leadership(self._store, Compare(self._key, value), lease_id, self._ttl_s)


def parse_leader_name(value: bytes) -> str:
    return value.decode().rpartition(" ")[0]
