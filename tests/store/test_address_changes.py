"""A member that restarts with another IP address is looked up again."""

import asyncio
import socket
import struct

import grpc
from msgspec.structs import replace

from spotmesh.store.etcd_endpoint import _CHANNEL_OPTIONS
from tests.support.etcd import reserve_address
from tests.support.store_members import SupervisedCluster, open_peers, wait_until

HOST = "member.test"
GRPC_DEFAULT_LOOKUP_INTERVAL_S = 30
A_RECORD_TYPE = b"\0\1"


class DnsServer(asyncio.DatagramProtocol):
    """Resolves every name to 127.0.0.1."""

    lookup_count = 0

    def connection_made(self, transport):
        self._transport = transport

    def datagram_received(self, query, address):
        question = query[12 : query.index(b"\0", 12) + 5]
        is_address_query = question[-4:-2] == A_RECORD_TYPE
        self.lookup_count += is_address_query
        answer = struct.pack("!HHHIH4B", 0xC00C, 1, 1, 0, 4, 127, 0, 0, 1) * is_address_query
        header = query[:2] + struct.pack("!5H", 0x8180, 1, is_address_query, 0, 0)
        self._transport.sendto(header + question + answer, address)


async def test_store_client_repeats_the_lookup_of_a_member_that_refuses_connections():
    loop = asyncio.get_running_loop()
    transport, server = await loop.create_datagram_endpoint(DnsServer, local_addr=("127.0.0.1", 0))
    dns_port, member_port = transport.get_extra_info("sockname")[1], reserve_address().rpartition(":")[2]
    target = f"dns://127.0.0.1:{dns_port}/{HOST}.:{member_port}"

    async def has_repeated_lookup():
        channel.get_state(try_to_connect=True)
        return server.lookup_count > 1

    try:
        async with grpc.aio.insecure_channel(target, _CHANNEL_OPTIONS) as channel:
            await wait_until(has_repeated_lookup, timeout_s=GRPC_DEFAULT_LOOKUP_INTERVAL_S - 2)
    finally:
        transport.close()


async def test_supervisor_looks_a_peer_up_for_each_connection(tmp_path, monkeypatch):
    hosts, get_address_info = [], socket.getaddrinfo

    def look_up(host, *arguments, **options):
        hosts.append(host)
        return get_address_info("127.0.0.1", *arguments, **options)

    monkeypatch.setattr(socket, "getaddrinfo", look_up)
    cluster = SupervisedCluster(tmp_path, 1)
    ((name, member),) = cluster.config.members.items()
    address = member.supervisor_address.replace("127.0.0.1", HOST)
    cluster.config = replace(cluster.config, members={name: replace(member, supervisor_address=address)})
    async with open_peers(cluster) as peers:
        for _ in range(2):
            assert not await peers.collect_reports([name])
    assert hosts.count(HOST) == 2
