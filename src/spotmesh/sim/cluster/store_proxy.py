"""The process that runs one store's proxies on one host."""

from spotmesh.config.base import split_address
from spotmesh.sim.cluster.processes import list_group_members
from spotmesh.sim.cluster.spec import ProcessSpec
from spotmesh.sim.cluster.state import StateDirectory
from spotmesh.sim.network.proxy import serve_proxies
from spotmesh.sim.network.socket_owner import SocketAddress, find_socket_inode, has_socket
from spotmesh.sim.network.topology import Endpoint, Role, Route


class PeerIdentifier:
    """Tells which member dialed an etcd peer address: by its socket if it is local, else by its address."""

    def __init__(self, state_directory: StateDirectory, store_role: Role) -> None:
        self._state_directory = state_directory
        self._member_hosts = {
            listener.endpoint: listener.host
            for listener in state_directory.read_topology().listeners
            if listener.endpoint.role == store_role
        }
        self._members_by_pid: dict[int, Endpoint] = {}

    def identify_peer(self, route: Route, peer_address: SocketAddress) -> Endpoint:
        listen_address = split_address(route.listen_address)
        if inode := find_socket_inode(peer_address, listen_address):
            if member := self._find_owner(inode):
                return member
            self._update_pids()
            if member := self._find_owner(inode):
                return member
        remote_members = [
            member
            for member, host in self._member_hosts.items()
            if host != listen_address[0] and member.shard_index == route.destination.shard_index
        ]
        if not remote_members:
            raise ConnectionError(f"no member has the connection from {peer_address} open")
        matches = [member for member in remote_members if self._member_hosts[member] == peer_address[0]]
        return (matches or remote_members)[0]

    def _find_owner(self, inode: int) -> Endpoint | None:
        return next((member for pid, member in self._members_by_pid.items() if has_socket(pid, inode)), None)

    def _update_pids(self) -> None:
        group_ids = self._state_directory.read_state().pids
        members = {
            group_ids[member.name]: member for member in self._member_hosts if member.name in group_ids
        }
        self._members_by_pid = {
            pid: members[group_id]
            for group_id, pids in list_group_members(members).items()
            for pid in pids
            if pid != group_id
        }


async def serve_proxy_role(spec: ProcessSpec) -> None:
    identifier = PeerIdentifier(spec.state_directory, spec.routes[0].destination.role)
    await serve_proxies(spec.routes, identifier.identify_peer)
