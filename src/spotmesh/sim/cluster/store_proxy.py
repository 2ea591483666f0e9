"""The process that runs one store's proxies on one host."""

import asyncio

from spotmesh.config.base import split_address
from spotmesh.sim.cluster.processes import list_group_members
from spotmesh.sim.cluster.spec import ProcessSpec
from spotmesh.sim.network.proxy import SocketAddress, find_socket_owner, serve_proxies
from spotmesh.sim.network.topology import Endpoint, Route


async def serve_proxy_role(spec: ProcessSpec) -> None:
    listeners = spec.state_directory.read_topology().listeners

    def identify_peer(route: Route, peer_address: SocketAddress) -> Endpoint:
        """Return the member that dialed: by its socket if it is on this host, otherwise by its address."""
        peers = {
            listener.endpoint: listener.host
            for listener in listeners
            if listener.endpoint.role == route.destination.role
        }
        pids = spec.state_directory.read_state().pids
        local_peers = {pids[peer.name]: peer for peer in peers if peer.name in pids}
        candidates = {
            pid: local_peers[group_id]
            for group_id, pids in list_group_members(local_peers).items()
            for pid in pids
        }
        listen_address = split_address(route.listen_address)
        if owner := find_socket_owner(peer_address, listen_address, candidates):
            return owner
        remote_peers = [peer for peer, host in peers.items() if host != listen_address[0]]
        if not remote_peers:
            raise ConnectionError(f"the connection from {peer_address} has closed")
        return next((peer for peer in remote_peers if peers[peer] == peer_address[0]), remote_peers[0])

    async def find_source(route: Route, peer_address: SocketAddress) -> Endpoint:
        return await asyncio.to_thread(identify_peer, route, peer_address)

    await serve_proxies(spec.routes, find_source)
