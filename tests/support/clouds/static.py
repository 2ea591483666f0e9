"""Real hosts in this process, whose agents only sleep."""

import contextlib

import pytest

from spotmesh.protocol.slots import Offering
from spotmesh.providers.static import create_cloud_provider
from spotmesh.providers.static import host as host_module
from spotmesh.providers.static.messages import HostState, StartAgent
from spotmesh.providers.static.options import read_hosts
from spotmesh.runtime.credentials import load_credentials
from spotmesh.runtime.link import accept_links
from spotmesh.sim.cluster.ports import PortReservation
from tests.support.documents import load_test_config


def create_static_region(host_counts, first_port):
    """host_counts is by reservation ID."""
    reservation_ids = [name for name, count in host_counts.items() for _ in range(count)]
    hosts = {
        f"host-{index}": {"address": f"127.0.0.1:{first_port + 2 * index}", "reservation_id": name}
        for index, name in enumerate(reservation_ids)
    }
    return {
        "cloud": "own",
        "geography": "america",
        "zones": ["a"],
        "spot_price": None,
        "on_demand_price": None,
        "notice_s": 0,
        "provider": "static",
        "provider_options": {"hosts": hosts},
        "reservations": [
            {"reservation_id": name, "zone": "a", "replica_count": count, "price": 1}
            for name, count in host_counts.items()
        ],
    }


class StaticCloud:
    offerings = (
        Offering("east", "a", "on-demand", "", "rack"),
        Offering("east", "a", "on-demand", "", "desk"),
    )
    lists_terminated_machines = True

    def __init__(self):
        self.configs = {}
        """By service name. Each service has hosts of its own."""
        self.hosts = {}
        self.servers = {}
        self.agent_command = ["sleep", "600"]

    async def start_hosts(self, service_name, config, stack):
        self.configs[service_name] = config
        for name, item in read_hosts(config, "east").items():
            host = self.hosts[service_name, name] = host_module.Host(self.agent_command, item.agent_address)
            stack.push_async_callback(host.close)
            self.servers[service_name, name] = await accept_links(
                item.address,
                load_credentials(config.security),
                lambda host=host: host_module.ControllerLink(host),
            )
            stack.callback(self.servers[service_name, name].close)

    def create_provider(self, service_name="chat"):
        return create_cloud_provider(self.configs[service_name], "east")

    def inject_fault(self, patch, fault):
        """A fault spares the state of a host that has never had an agent, so that a launch selects it."""
        if fault == "throttling":
            pytest.skip("hosts have no rate limit")

        def handle_message(link, message):
            if fault == "stockout":
                link.send(HostState(is_running=True))
                return
            is_dropped = fault == "error" and isinstance(message, StartAgent)
            if is_dropped or link.host.apply_request(message).identity:
                link.close()
            else:
                link.send(HostState())

        patch.setattr(host_module.ControllerLink, "handle_message", handle_message)

    async def list_resources(self):
        return [key for key, host in self.hosts.items() if host.get_state().is_running]


@contextlib.asynccontextmanager
async def run_cloud(request, directory, monkeypatch, page_size):
    # The hosts run in this process, so its stall would make them all unreachable.
    monkeypatch.setattr("spotmesh.runtime.link.CONNECT_TIMEOUT_S", 60)
    cloud = StaticCloud()
    async with contextlib.AsyncExitStack() as stack:
        ports = stack.enter_context(contextlib.closing(PortReservation()))
        for service_name, host_count in {"chat": 2 * page_size + 1, "chat.": 1, "other": 1}.items():
            first_port = ports.allocate_ports(2 * host_count + 2)
            region = create_static_region({"rack": host_count, "desk": 1}, first_port)
            config = load_test_config(directory, {"name": service_name, "regions.east": region})
            await cloud.start_hosts(service_name, config, stack)
        yield cloud
