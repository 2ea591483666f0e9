"""A gRPC channel to one etcd member, and the choice among several."""

import asyncio
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any

import grpc
from aetcd import rpc

from spotmesh.config.security import MutualTlsConfig
from spotmesh.runtime.credentials import INTERNAL_SERVER_NAME
from spotmesh.runtime.loaded_certificate import load_certificate

STATUS_TIMEOUT_S = 1.5
"""Covers the TCP, TLS and HTTP/2 handshakes at a round trip of 230 ms."""
LEADER_REPLY_TIMEOUT_S = 0.3
"""How much later than a follower the leader may reply and still be selected."""
WARM_UP_TIMEOUT_S = 15.0
WARM_UP_RETRY_INTERVAL_S = 1.0
GATE_ALARM_ID = int.from_bytes(b"spotmesh")
"""The member ID of the CORRUPT alarm with which a supervisor keeps clients out of an unreplicated store."""

_CHANNEL_OPTIONS = (
    ("grpc.ssl_target_name_override", INTERNAL_SERVER_NAME),
    ("grpc.enable_http_proxy", 0),
    ("grpc.enable_retries", 0),
    ("grpc.use_local_subchannel_pool", 1),
    ("grpc.max_receive_message_length", -1),
    ("grpc.initial_reconnect_backoff_ms", 100),
    ("grpc.max_reconnect_backoff_ms", 250),
    # A member may restart with another IP address. By default, gRPC repeats a lookup only after 30 s.
    ("grpc.dns_min_time_between_resolutions_ms", 1000),
    # gRPC uses the minimum backoff as the connect timeout.
    ("grpc.min_reconnect_backoff_ms", 2000),
    # Pings replace a connection that a partition or a power loss has left half-open.
    ("grpc.keepalive_time_ms", 2000),
    ("grpc.keepalive_timeout_ms", 4000),
    ("grpc.http2.ping_timeout_ms", 4000),
    ("grpc.http2.max_pings_without_data", 0),
)


def load_channel_credentials(tls: MutualTlsConfig) -> grpc.ChannelCredentials:
    files = load_certificate(tls).files
    return grpc.ssl_channel_credentials(files.authorities, files.key, files.chain)


class Endpoint:
    """Must be created on the event loop that uses it."""

    def __init__(self, address: str, credentials: grpc.ChannelCredentials) -> None:
        self.address = address
        self.channel = grpc.aio.secure_channel(f"dns:///{address}", credentials, _CHANNEL_OPTIONS)
        self.kv = rpc.KVStub(self.channel)
        self.watch = rpc.WatchStub(self.channel)
        self.lease = rpc.LeaseStub(self.channel)
        self.renew_lease = self.channel.unary_unary(
            "/etcdserverpb.Lease/LeaseKeepAlive",
            rpc.LeaseKeepAliveRequest.SerializeToString,
            rpc.LeaseKeepAliveResponse.FromString,
        )
        """A stream of one request has the same bytes, but would take several loop iterations to send it."""
        self.cluster = rpc.ClusterStub(self.channel)
        self.maintenance = rpc.MaintenanceStub(self.channel)

    def is_connected(self) -> bool:
        return self.channel.get_state() == grpc.ChannelConnectivity.READY

    async def check_progress(self, timeout_s: float | None = None) -> None:
        """Make a linearizable read. A member whose disk hangs answers Status, but not this."""
        await self.kv.Range(rpc.RangeRequest(key=b"\0", count_only=True), timeout=timeout_s)

    async def keep_window_open(self, burst_bytes: int) -> None:
        """Send two large reads on each new connection, until cancelled.

        etcd's HTTP/2 receive window starts at 64 KiB and grows only with traffic, so the first large write
        after a failover would otherwise take several more round trips.
        """
        request = rpc.RangeRequest(key=b"\xff" * burst_bytes, serializable=True)
        while True:
            await self.channel.channel_ready()
            try:
                for _ in range(2):
                    await self.kv.Range(request, timeout=WARM_UP_TIMEOUT_S)
            except grpc.aio.AioRpcError:
                await asyncio.sleep(WARM_UP_RETRY_INTERVAL_S)
            else:
                await self.channel.wait_for_state_change(grpc.ChannelConnectivity.READY)


@dataclass(frozen=True)
class Route:
    """The member that receives calls during one Raft term."""

    endpoint: Endpoint
    term: int
    is_leader: bool


def has_gate_alarm(status: Any) -> bool:
    return any(str(GATE_ALARM_ID) in error for error in status.errors)


async def _probe_endpoint(endpoint: Endpoint) -> Route | None:
    try:
        status = await endpoint.maintenance.Status(rpc.StatusRequest(), timeout=STATUS_TIMEOUT_S)
    except grpc.aio.AioRpcError:
        return None
    if status.isLearner or not status.leader or has_gate_alarm(status):
        return None
    return Route(endpoint, status.raftTerm, status.leader == status.header.member_id)


async def find_route(endpoints: Sequence[Endpoint], trusted_term: int | None = None) -> Route | None:
    """Return the leader, or else a follower that has a leader: forwarding adds a round trip to each call.

    A leader whose disk hangs never steps down. So unless it leads trusted_term, a majority must have
    replied without a later term.
    """
    probes = [asyncio.create_task(_probe_endpoint(endpoint)) for endpoint in endpoints]
    best: Route | None = None
    route_count = 0
    try:
        # A paused leader must not delay the selection when the others have no leader either.
        async with asyncio.timeout(None) as timeout:
            for reply_count, probe in enumerate(asyncio.as_completed(probes), start=1):
                route = await probe
                if route and (not best or (route.term, route.is_leader) > (best.term, best.is_leader)):
                    best = route
                route_count += route is not None
                if best and best.is_leader:
                    if best.term == trusted_term or route_count > len(probes) // 2:
                        break
                elif timeout.when() is None and (best or reply_count > len(probes) // 2):
                    timeout.reschedule(asyncio.get_running_loop().time() + LEADER_REPLY_TIMEOUT_S)
    except TimeoutError:
        pass
    finally:
        for task in probes:
            task.cancel()
    return best
