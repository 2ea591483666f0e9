"""What the contract test leaves out."""

import asyncio
import contextlib
import secrets

import pytest
from msgspec.structs import replace

from spotmesh.config.base import ConfigError
from spotmesh.providers.base import (
    IncompleteListingError,
    InsufficientCapacityError,
    LaunchRequest,
    UnknownOutcomeError,
)
from spotmesh.providers.static import create_cloud_provider
from spotmesh.providers.static.client import StaticProvider
from spotmesh.providers.static.options import read_hosts
from spotmesh.runtime.certificates import load_authority
from spotmesh.runtime.credentials import load_credentials
from spotmesh.sim.cluster.ports import PortReservation
from tests.support.clouds.static import StaticCloud, create_static_region, run_cloud
from tests.support.documents import load_test_config
from tests.support.providers import terminate_until_gone, wait_for_machine

RACK_SIZE = 3


@pytest.fixture
async def cloud(tmp_path, monkeypatch):
    async with run_cloud(None, tmp_path, monkeypatch, page_size=1) as cloud:
        yield cloud


def launch_agent(provider):
    request = LaunchRequest(secrets.token_hex(26), StaticCloud.offerings[0], "1", slot_credential="c0ffee")
    return provider.launch_machine(request)


async def test_concurrent_launches_take_one_host_each(cloud):
    launches = (launch_agent(cloud.create_provider()) for _ in range(RACK_SIZE + 2))
    outcomes = await asyncio.gather(*launches, return_exceptions=True)
    assert sum(isinstance(item, InsufficientCapacityError) for item in outcomes) == 2
    assert len(await cloud.list_resources()) == RACK_SIZE


async def test_late_termination_spares_the_hosts_next_agent(cloud):
    provider = cloud.create_provider()
    first, *_ = [await launch_agent(provider) for _ in range(RACK_SIZE)]
    await terminate_until_gone(provider, first.identity)
    successor = await launch_agent(provider)
    assert await provider.terminate_machine(first.identity.machine_id)
    assert (await provider.get_machine(first.identity)).is_terminated
    assert not (await provider.get_machine(successor.identity)).is_terminated


async def test_agent_gets_the_credential_and_its_failure_sends_the_next_launch_elsewhere(cloud):
    provider = cloud.create_provider()
    cloud.agent_command[:] = ["sh", "-c", 'test "$SPOTMESH_SLOT_CREDENTIAL" = c0ffee && exit 3']
    host_names = set()
    for _ in range(RACK_SIZE):
        identity = (await launch_agent(provider)).identity
        machine = await wait_for_machine(provider, identity, lambda item: item.is_terminated)
        assert machine.failure == "its agent exited with 3"
        host_names.add(identity.machine_id.partition(".")[0])
    assert len(host_names) == RACK_SIZE


async def test_host_that_cannot_create_a_process_is_named_and_blocks_no_other(cloud):
    provider, broken_host = cloud.create_provider(), cloud.hosts["chat", "host-0"]
    broken_host._agent_command = ["missing-executable"]
    machines = [await launch_agent(provider) for _ in range(RACK_SIZE - 1)]
    with pytest.raises(InsufficientCapacityError, match=r"host host-0.*missing-executable"):
        await launch_agent(provider)
    assert set(await provider.list_machines()) == set(machines)
    assert [x.subject for x in await provider.check_cloud([]) if x.outcome == "failed"] == ["host host-0"]
    broken_host._agent_command = cloud.agent_command
    assert (await launch_agent(provider)).identity.machine_id.startswith("host-0.")
    assert {item.outcome for item in await provider.check_cloud([])} == {"ok"}


async def test_unreachable_host_is_named_and_its_machine_is_gone_only_once_it_is_removed(cloud):
    provider = cloud.create_provider()
    machine_id = (await launch_agent(provider)).identity.machine_id
    name = machine_id.partition(".")[0]
    cloud.servers["chat", name].close()
    other = await launch_agent(provider)
    with pytest.raises(IncompleteListingError, match=f"host {name} at 127") as caught:
        await provider.list_machines()
    assert caught.value.machines == [other]
    assert [x.subject for x in await provider.check_cloud([]) if x.outcome == "failed"] == [f"host {name}"]
    with pytest.raises(UnknownOutcomeError):
        await provider.terminate_machine(machine_id)
    hosts = read_hosts(cloud.configs["chat"], "east")
    del hosts[name]
    credentials = load_credentials(cloud.configs["chat"].security)
    assert await StaticProvider(hosts, credentials).terminate_machine(machine_id)


async def test_host_obeys_a_nodes_certificate_and_no_replicas(tmp_path):
    cloud = StaticCloud()
    async with contextlib.AsyncExitStack() as stack:
        ports = stack.enter_context(contextlib.closing(PortReservation()))
        region = create_static_region({"rack": 1}, ports.allocate_ports(2))
        config = load_test_config(tmp_path, {"regions.east": region}, has_tls=True)
        await cloud.start_hosts("chat", config, stack)
        with pytest.raises(UnknownOutcomeError):
            await cloud.create_provider().list_machines()
        tls = load_authority(tmp_path).issue_node_certificate("node", ["127.0.0.1"])
        node_config = replace(config, security=replace(config.security, tls=tls))
        assert await create_cloud_provider(node_config, "east").list_machines() == []


@pytest.mark.parametrize(
    ("changes", "message"),
    [
        ({"spot_price": 1, "on_demand_price": 2}, "sells only reservations"),
        ({"reservations.0.replica_count": 3}, "2 hosts of reservation 'rack'.*replica_count of 3"),
        ({"provider_options.hosts.host-0.reservation_id": "x"}, "1 hosts of reservation 'x'"),
        ({"provider_options.hosts.host-1.address": "127.0.0.1:7101"}, "cannot use 127.0.0.1:7101"),
        ({"provider_options.hosts.host-1.address": "127.0.0.1:65535"}, "cannot use 127.0.0.1:65536"),
        ({"provider_options.hosts.host-1.address": "gpu.invalid:7100"}, "requires security.tls"),
    ],
)
def test_invalid_options_are_named(tmp_path, changes, message):
    region_changes = {f"regions.east.{path}": value for path, value in changes.items()}
    config = load_test_config(
        tmp_path, {"regions.east": create_static_region({"rack": 2}, 7100), **region_changes}
    )
    with pytest.raises(ConfigError, match=message):
        create_cloud_provider(config, "east")
