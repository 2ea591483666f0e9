"""The etcd backend: a thin client over etcd's gRPC stubs, with its own failover.

etcd holds a request that it forwarded to a failed leader for several seconds. So while a call is slow,
the client looks for a newer Raft term, and abandons the call as soon as it finds one. It also abandons a
leader that only its followers reach.
"""

import asyncio
import contextlib
import functools
import math
import secrets
import time
from collections import Counter
from collections.abc import AsyncIterator, Awaitable, Callable, Sequence
from typing import Any

import grpc
from aetcd import rpc

from spotmesh.config.security import MutualTlsConfig
from spotmesh.runtime.loaded_certificate import load_certificate
from spotmesh.runtime.memory import limit_malloc_arenas
from spotmesh.runtime.tasks import restart_on_error, start_logged_task
from spotmesh.store.base import (
    Change,
    Compare,
    Delete,
    Entry,
    Put,
    RangeResult,
    StoreFullError,
    StoreUnavailableError,
    WatchInterruptedError,
    get_delete_end,
    validate_transaction,
)
from spotmesh.store.etcd_endpoint import Endpoint, Route, find_route, load_channel_credentials
from spotmesh.store.member.messages import TERMS_PER_GENERATION

CALL_TIMEOUT_S = 4.0
PAGE_TIMEOUT_S = 8.0
PAGE_KEY_COUNT = 1000
SLOW_CALL_S = 0.4
MAX_MISSED_PROBES = 2
BYTES_PER_MISSED_PROBE = 256 << 10
"""A probe waits behind the write on its connection, so a large write excuses more missed probes."""
RETRY_INTERVAL_S = 0.05
ROUTE_IDLE_TIMEOUT_S = 2.0
FOLLOWER_ROUTE_TTL_S = 5.0
WATCH_PING_INTERVAL_S = 0.5
WATCH_TIMEOUT_S = 4.0
RETIREMENT_DELAY_S = PAGE_TIMEOUT_S + CALL_TIMEOUT_S
"""Outlasts a route search and the calls that began before a reload."""

_NO_SPACE_MESSAGE = "database space exceeded"
_REQUIRE_LEADER = (("hasleader", "true"),)
"""Makes a member without a leader reject calls and cancel watches, instead of holding them."""


def _encode_compare(compare: Compare) -> Any:
    if compare.value is None:
        return rpc.Compare(key=compare.key.encode(), target=rpc.Compare.VERSION, version=0)
    return rpc.Compare(key=compare.key.encode(), target=rpc.Compare.VALUE, value=compare.value)


def _encode_write(write: Put | Delete) -> Any:
    key = write.key.encode()
    if isinstance(write, Put):
        return rpc.RequestOp(request_put=rpc.PutRequest(key=key, value=write.value, lease=write.lease_id))
    request = rpc.DeleteRangeRequest(key=key, range_end=get_delete_end(write).encode())
    return rpc.RequestOp(request_delete_range=request)


def _encode_start_key(start_key: str) -> bytes:
    return start_key.encode() or b"\0"


def _decode_event(event: Any) -> Change:
    value = event.kv.value if event.type == rpc.Event.PUT else None
    return Change(event.kv.key.decode(), value, event.kv.mod_revision)


async def _allow_status(call: Awaitable[Any], status: grpc.StatusCode) -> None:
    try:
        await call
    except grpc.aio.AioRpcError as error:
        if error.code() != status:
            raise


class EtcdStore:
    def __init__(self, addresses: Sequence[str], tls: MutualTlsConfig, burst_bytes: int = 0) -> None:
        # Each of gRPC's 16 threads would keep the memory of the largest message that it has handled.
        limit_malloc_arenas()
        self.generation: int | None = None
        self._burst_bytes = burst_bytes
        self._warm_up_tasks: list[asyncio.Task[None]] = []
        self._addresses = addresses
        self._tls = tls
        self._route: Route | None = None
        self._route_expires_at = 0.0
        self._trusted_term: int | None = None
        """The last route's term, unless a call has been slow since."""
        self._route_search: asyncio.Task[Route | None] | None = None
        self._is_closed = False
        self._retirements: dict[Endpoint, asyncio.Task[None]] = {}
        self._watch_counts = Counter[Endpoint]()
        load_certificate(tls).register_reloader(self, EtcdStore._retire_endpoints)

    async def read_range(self, start_key: str, end_key: str, limit: int = 0) -> RangeResult:
        request = rpc.RangeRequest(key=_encode_start_key(start_key), range_end=end_key.encode())
        entries: list[Entry] = []
        while True:
            request.limit = min(PAGE_KEY_COUNT, limit - len(entries)) if limit else PAGE_KEY_COUNT
            page = await self._call(
                lambda endpoint: endpoint.kv.Range(request, metadata=_REQUIRE_LEADER), PAGE_TIMEOUT_S
            )
            self._record_generation(page.header)
            entries += [Entry(item.key.decode(), item.value, item.mod_revision) for item in page.kvs]
            request.revision = request.revision or page.header.revision
            if not page.more or len(entries) == limit:
                return RangeResult(entries, request.revision)
            request.key = page.kvs[-1].key + b"\0"

    async def commit(self, compares: Sequence[Compare], writes: Sequence[Put | Delete]) -> int | None:
        validate_transaction(compares, writes)
        request = rpc.TxnRequest(compare=map(_encode_compare, compares), success=map(_encode_write, writes))
        # A repeated transaction would fail its own compare and be reported as not applied.
        response = await self._call(
            lambda endpoint: endpoint.kv.Txn(request, metadata=_REQUIRE_LEADER),
            is_idempotent=False,
            request_bytes=request.ByteSize(),
        )
        self._record_generation(response.header)
        return response.header.revision if response.succeeded else None

    async def watch_range(
        self, start_key: str, end_key: str, after_revision: int
    ) -> AsyncIterator[list[Change]]:
        try:
            async with asyncio.timeout(CALL_TIMEOUT_S):
                route = await self._get_route()
        except TimeoutError:
            raise WatchInterruptedError(self._describe_missing_leader()) from None
        # etcd 3.4 drops a deletion at exactly the compacted revision (etcd-io/etcd#18089), so the
        # watch starts one revision early.
        request = rpc.WatchCreateRequest(
            key=_encode_start_key(start_key),
            range_end=end_key.encode(),
            start_revision=max(after_revision, 1),
        )
        stream = route.endpoint.watch.Watch(metadata=_REQUIRE_LEADER)
        self._watch_counts[route.endpoint] += 1
        try:
            response = await self._read_watch(route, stream, rpc.WatchRequest(create_request=request))
            if response.header.revision < after_revision:
                raise WatchInterruptedError(f"{after_revision=} is above revision {response.header.revision}")
            while not response.canceled:
                changes = [_decode_event(item) for item in response.events]
                if changes := [change for change in changes if change.revision > after_revision]:
                    yield changes
                response = await self._read_watch(route, stream)
            reason = response.cancel_reason or f"compacted up to revision {response.compact_revision}"
            raise WatchInterruptedError(f"{route.endpoint.address} canceled the watch: {reason}")
        finally:
            self._watch_counts -= Counter([route.endpoint])
            stream.cancel()

    async def grant_lease(self, ttl_s: float) -> int:
        """etcd rounds ttl_s up to whole seconds, and to 1.5 election timeouts."""
        request = rpc.LeaseGrantRequest(TTL=math.ceil(ttl_s), ID=secrets.randbits(62) + 1)
        await self._call(
            lambda endpoint: _allow_status(
                endpoint.lease.LeaseGrant(request, metadata=_REQUIRE_LEADER),
                grpc.StatusCode.FAILED_PRECONDITION,  # An earlier attempt created the lease.
            )
        )
        return int(request.ID)

    async def renew_lease(self, lease_id: int) -> bool:
        request = rpc.LeaseKeepAliveRequest(ID=lease_id)
        response = await self._call(
            lambda endpoint: endpoint.renew_lease(request, metadata=_REQUIRE_LEADER), accepts_idle_route=True
        )
        return bool(response.TTL > 0)

    async def revoke_lease(self, lease_id: int) -> None:
        request = rpc.LeaseRevokeRequest(ID=lease_id)
        await self._call(
            lambda endpoint: _allow_status(
                endpoint.lease.LeaseRevoke(request, metadata=_REQUIRE_LEADER), grpc.StatusCode.NOT_FOUND
            )
        )

    async def close(self) -> None:
        self._is_closed = True
        if self._route_search is not None:
            endpoints = [*self._retirements, *vars(self).get("_endpoints", ())]
            tasks = [*self._warm_up_tasks, *self._retirements.values()]
            for task in tasks:
                task.cancel()
            await asyncio.wait([self._route_search, *tasks])
            await asyncio.gather(*(endpoint.channel.close() for endpoint in endpoints))

    def _retire_endpoints(self) -> None:
        """A channel's certificate is fixed. Open calls and watches stay on the old channels."""
        for task in self._warm_up_tasks:
            task.cancel()
        for endpoint in vars(self).pop("_endpoints", ()):
            self._retirements[endpoint] = start_logged_task(self._close_when_idle(endpoint))
        self._route = None

    async def _close_when_idle(self, endpoint: Endpoint) -> None:
        """An open channel whose certificate is refused would dial again four times a second."""
        await asyncio.sleep(RETIREMENT_DELAY_S)
        while self._watch_counts[endpoint]:
            await asyncio.sleep(RETIREMENT_DELAY_S)
        await endpoint.channel.close()
        del self._retirements[endpoint]

    @functools.cached_property
    def _endpoints(self) -> list[Endpoint]:
        endpoints = [Endpoint(address, load_channel_credentials(self._tls)) for address in self._addresses]
        if self._burst_bytes:
            self._warm_up_tasks = [
                start_logged_task(restart_on_error(endpoint.keep_window_open, self._burst_bytes))
                for endpoint in endpoints
            ]
        return endpoints

    def _record_generation(self, header: Any) -> None:
        """An etcd that no supervisor started stays in generation 0."""
        self.generation = header.raft_term // TERMS_PER_GENERATION or None

    def _describe_missing_leader(self) -> str:
        return f"no etcd member with a leader is reachable at {', '.join(self._addresses)}"

    async def _search_route(self) -> Route | None:
        """Probe all members. Concurrent callers share one probe."""
        if self._is_closed:
            raise StoreUnavailableError("the store is closed")
        if self._route_search is None or self._route_search.done():
            self._route_search = asyncio.create_task(find_route(self._endpoints, self._trusted_term))
        route = await asyncio.shield(self._route_search)
        # A search that began before a reload serves only its own callers.
        self._route = None if route and route.endpoint in self._retirements else route
        self._trusted_term = route.term if route else None
        is_leader = route is not None and route.is_leader
        ttl_s = ROUTE_IDLE_TIMEOUT_S if is_leader else FOLLOWER_ROUTE_TTL_S
        self._route_expires_at = time.monotonic() + ttl_s
        return route

    async def _get_route(self, accepts_idle_route: bool = False) -> Route:
        """A renewal accepts an idle route: in a busy process, a search could outlast the lease."""
        route, is_fresh = self._route, time.monotonic() < self._route_expires_at
        if route and route.endpoint.is_connected() and (is_fresh or accepts_idle_route):
            return route
        while (route := await self._search_route()) is None:
            await asyncio.sleep(RETRY_INTERVAL_S)
        return route

    async def _wait_for_new_route(self, route: Route, delay_s: float, request_bytes: int) -> None:
        await asyncio.sleep(delay_s)
        missed_count = 0
        while not self._is_closed:
            self._trusted_term = None
            current_route = await self._search_route()
            if current_route and current_route.term > route.term:
                return
            is_missed = route.is_leader and current_route and current_route.endpoint is not route.endpoint
            missed_count = missed_count + 1 if is_missed else 0
            if missed_count >= MAX_MISSED_PROBES + request_bytes // BYTES_PER_MISSED_PROBE:
                return
            await asyncio.sleep(2 * RETRY_INTERVAL_S)

    async def _await_response(
        self, route: Route, call: Awaitable[Any], slow_after_s: float, request_bytes: int = 0
    ) -> Any:
        """Await call in the caller's task. Each task in between would cost a busy loop more iterations."""

        async def abandon_call(timeout: asyncio.Timeout) -> None:
            with contextlib.suppress(StoreUnavailableError):
                await self._wait_for_new_route(route, slow_after_s, request_bytes)
            timeout.reschedule(0)

        task = asyncio.current_task()
        assert task is not None
        cancel_count = task.cancelling()
        try:
            async with asyncio.timeout(None) as timeout:
                failover = start_logged_task(abandon_call(timeout))
                try:
                    return await call
                finally:
                    failover.cancel()
        except (TimeoutError, asyncio.CancelledError):
            reason = "the store is closed" if self._is_closed else "the leader changed or is unreachable"
            raise StoreUnavailableError(f"{route.endpoint.address}: {reason}") from None
        except (grpc.aio.AioRpcError, asyncio.InvalidStateError) as error:
            self._route = None
            reason = str(error.details() if isinstance(error, grpc.aio.AioRpcError) else error)
            error_type = StoreFullError if _NO_SPACE_MESSAGE in reason else StoreUnavailableError
            raise error_type(f"{route.endpoint.address}: {reason}") from None
        finally:
            # A failed call refers to this frame through its traceback; the cycle would retain the request.
            del call
            # gRPC raises CancelledError when a channel closes, and may turn a cancellation into another
            # error. So only the task's own count shows whether the caller was cancelled.
            if task.cancelling() > cancel_count:
                raise asyncio.CancelledError from None

    async def _call(
        self,
        send: Callable[[Endpoint], Awaitable[Any]],
        timeout_s: float = CALL_TIMEOUT_S,
        *,
        is_idempotent: bool = True,
        request_bytes: int = 0,
        accepts_idle_route: bool = False,
    ) -> Any:
        reason = self._describe_missing_leader()
        try:
            async with asyncio.timeout(timeout_s):
                while True:
                    async with asyncio.timeout(CALL_TIMEOUT_S):
                        route = await self._get_route(accepts_idle_route)
                    reason = f"{route.endpoint.address}: no reply within {timeout_s} s"
                    try:
                        response = await self._await_response(
                            route, send(route.endpoint), SLOW_CALL_S, request_bytes
                        )
                    except StoreUnavailableError as error:
                        if not is_idempotent:
                            raise
                        reason = str(error)
                        await asyncio.sleep(RETRY_INTERVAL_S)
                    else:
                        self._update_route(route, response)
                        return response
        except TimeoutError:
            self._route = None
            raise StoreUnavailableError(reason) from None

    def _update_route(self, route: Route, response: Any) -> None:
        if route != self._route or not hasattr(response, "header"):
            return
        if response.header.raft_term != route.term:
            self._route = None
        elif route.is_leader:
            self._route_expires_at = time.monotonic() + ROUTE_IDLE_TIMEOUT_S

    async def _read_watch(self, route: Route, stream: Any, request: Any = None) -> Any:
        """Return the next response. An idle stream is pinged with a progress request.

        A member whose disk hangs still answers those, so it must first serve a linearizable read.
        """

        async def check_member(read: asyncio.Task[Any]) -> None:
            check = asyncio.create_task(route.endpoint.check_progress())
            try:
                await asyncio.wait([read, check], return_when=asyncio.FIRST_COMPLETED)
                if check.done():
                    check.result()
            finally:
                check.cancel()

        async def exchange_messages() -> Any:
            read = asyncio.create_task(stream.read())
            try:
                if request is None:
                    await asyncio.wait([read], timeout=WATCH_PING_INTERVAL_S)
                    if not read.done():
                        await check_member(read)
                if not read.done():
                    await stream.write(request or rpc.WatchRequest(progress_request={}))
                return await read
            finally:
                if not read.cancel() and not read.cancelled():
                    read.exception()  # Marks it as retrieved when the write failed first.

        try:
            async with asyncio.timeout(WATCH_TIMEOUT_S):
                response = await self._await_response(
                    route, exchange_messages(), WATCH_PING_INTERVAL_S + 2 * SLOW_CALL_S
                )
        except TimeoutError:
            self._route = None
            raise WatchInterruptedError(
                f"{route.endpoint.address}: no reply in {WATCH_TIMEOUT_S} s"
            ) from None
        except StoreUnavailableError as error:
            raise WatchInterruptedError(str(error)) from None
        if response is grpc.aio.EOF:
            raise WatchInterruptedError(f"{route.endpoint.address} closed the watch")
        return response
