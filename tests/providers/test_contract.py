"""What the controller assumes of every CloudProvider. A new one adds a module to tests/support/clouds."""

import asyncio
import contextlib
import importlib
import secrets
import time

import pytest
from msgspec.structs import replace

from spotmesh.config.base import ConfigError
from spotmesh.protocol.control import MachineIdentity
from spotmesh.protocol.slots import CAPACITY_TYPES, Offering
from spotmesh.providers.base import (
    ApiClock,
    InsufficientCapacityError,
    LaunchNotFoundError,
    LaunchRefusedError,
    LaunchRequest,
    ProviderError,
    ThrottledError,
    UnknownOutcomeError,
    load_provider_module,
)
from tests.support.documents import load_test_config
from tests.support.providers import provision_machine, terminate_until_gone

PROVIDER_NAMES = ["market", "ec2", "gce", "azure", "kubernetes", "static"]
EXTERNAL_PROVIDER_NAMES = {"kubernetes"}
PAGE_SIZE = 5
REVISION = "Release_7."
"""A valid name that few clouds accept as a label."""


@pytest.fixture(
    params=[
        pytest.param(name, marks=[pytest.mark.external] if name in EXTERNAL_PROVIDER_NAMES else [])
        for name in [*PROVIDER_NAMES, "asynchronous_market"]
    ]
)
async def cloud(request, tmp_path, monkeypatch):
    module = importlib.import_module(f"tests.support.clouds.{request.param}")
    async with module.run_cloud(request, tmp_path, monkeypatch, PAGE_SIZE) as cloud:
        yield cloud


def list_offerings(cloud):
    """A cloud that sells no spot and on-demand machines names all its offerings."""
    if hasattr(cloud, "offerings"):
        return cloud.offerings
    return [*(Offering("east", cloud.zone, item) for item in CAPACITY_TYPES), *cloud.extended_offerings]


def create_request(cloud):
    offering = list_offerings(cloud)[0]
    return LaunchRequest(secrets.token_hex(26), offering, REVISION, slot_credential=secrets.token_hex(32))


async def replay_launch(provider, request):
    return await provider.launch_machine(replace(request, is_replay=True))


async def list_identities(provider):
    return [machine.identity for machine in await provider.list_machines() if not machine.is_terminated]


async def test_another_controller_lists_a_machine_with_its_whole_identity(cloud):
    identities = []
    for offering in list_offerings(cloud):
        request = replace(create_request(cloud), offering=offering)
        identity = (await provision_machine(cloud.create_provider(), request)).identity
        assert identity == MachineIdentity(request.slot_id, identity.machine_id, offering, REVISION)
        identities.append(identity)
    listed_identities = await list_identities(cloud.create_provider())
    assert sorted(listed_identities, key=identities.index) == identities


async def test_launch_repeated_after_a_controller_crash_returns_the_first_machine(cloud):
    request = create_request(cloud)
    first = await cloud.create_provider().launch_machine(request)
    provider = cloud.create_provider()
    assert (await replay_launch(provider, request)).identity == first.identity
    assert await list_identities(provider) == [first.identity]


async def test_lost_reply_is_an_unknown_outcome_that_a_replay_resolves(cloud):
    provider, request = cloud.create_provider(), create_request(cloud)
    await provider.list_machines()  # An HTTP client may repeat a call only if it reused a connection.
    with pytest.MonkeyPatch.context() as patch, pytest.raises(UnknownOutcomeError):
        cloud.inject_fault(patch, "lost_reply")
        await provider.launch_machine(request)
    identities = await list_identities(provider)
    assert identities == [(await replay_launch(provider, request)).identity]
    assert await list_identities(provider) == identities


async def test_replay_with_other_parameters_never_launches_and_is_not_called_a_refusal(cloud):
    provider, request = cloud.create_provider(), create_request(cloud)
    first = await provider.launch_machine(request)
    other_request = replace(request, offering=list_offerings(cloud)[1])
    [outcome] = await asyncio.gather(replay_launch(provider, other_request), return_exceptions=True)
    assert isinstance(outcome, UnknownOutcomeError) or outcome.identity == first.identity
    assert await list_identities(provider) == [first.identity]


async def test_paused_leaders_first_call_after_its_successors_replay_makes_one_machine(cloud):
    successor, request, machine_ids = cloud.create_provider(), create_request(cloud), set()
    with contextlib.suppress(LaunchNotFoundError):
        identity = (await replay_launch(successor, request)).identity
        machine_ids.add(identity.machine_id)
        await terminate_until_gone(successor, identity)
    machine_ids.add((await cloud.create_provider().launch_machine(request)).identity.machine_id)
    assert len(machine_ids) == 1


async def test_terminated_machine_leaves_nothing_and_a_paused_leader_cannot_launch_it_again(cloud):
    provider, request = cloud.create_provider(), create_request(cloud)
    identity = (await provision_machine(provider, request)).identity
    assert await cloud.list_resources()
    await terminate_until_gone(provider, identity)
    assert await provider.terminate_machine(identity.machine_id)
    with contextlib.suppress(LaunchNotFoundError):
        assert (await replay_launch(cloud.create_provider(), request)).identity == identity
    listing = [(item.identity, item.is_terminated) for item in await provider.list_machines()]
    assert listing == [(identity, True)] * cloud.lists_terminated_machines
    assert not await cloud.list_resources()


async def test_machine_can_be_terminated_while_it_is_provisioning(cloud):
    provider = cloud.create_provider()
    await terminate_until_gone(provider, (await provider.launch_machine(create_request(cloud))).identity)
    assert not await cloud.list_resources()


async def test_lookup_shows_a_machine_until_it_is_terminated(cloud):
    provider = cloud.create_provider()
    identity = (await provider.launch_machine(create_request(cloud))).identity
    machine = await cloud.create_provider().get_machine(identity)
    assert (machine.identity, machine.is_terminated, machine.is_stopped) == (identity, False, False)
    await terminate_until_gone(provider, identity)
    machine = await cloud.create_provider().get_machine(identity)
    assert (machine.identity, machine.is_terminated) == (identity, True)


async def test_listing_has_every_page_and_no_machine_of_another_service(cloud):
    provider = cloud.create_provider()
    for service_name in ("other", "chat."):
        await cloud.create_provider(service_name).launch_machine(create_request(cloud))
    requests = [create_request(cloud) for _ in range(2 * PAGE_SIZE + 1)]
    for request in requests:
        await provider.launch_machine(request)
    slot_ids = [identity.slot_id for identity in await list_identities(provider)]
    assert sorted(slot_ids) == sorted(request.slot_id for request in requests)


@pytest.mark.parametrize(
    ("fault", "error_type"),
    [("stockout", InsufficientCapacityError), ("throttling", ThrottledError), ("error", UnknownOutcomeError)],
)
async def test_failed_launch_has_its_own_error_type_and_may_succeed_later(cloud, fault, error_type):
    provider, request = cloud.create_provider(), create_request(cloud)
    with pytest.MonkeyPatch.context() as patch, pytest.raises(error_type):
        cloud.inject_fault(patch, fault)
        await provision_machine(provider, request)
    assert await list_identities(provider) == []
    assert not await cloud.list_resources()
    # The leader repeats a slot's first call only if it was throttled.
    request = request if fault == "throttling" else create_request(cloud)
    assert (await provision_machine(provider, request)).identity.slot_id == request.slot_id


async def test_replay_of_a_launch_that_never_arrived_launches_once_or_reports_no_machine(cloud):
    provider, request, identities = cloud.create_provider(), create_request(cloud), []
    with pytest.MonkeyPatch.context() as patch, pytest.raises(UnknownOutcomeError):
        cloud.inject_fault(patch, "error")
        await provider.launch_machine(request)
    with contextlib.suppress(LaunchNotFoundError):
        identities.append((await replay_launch(provider, request)).identity)
        assert identities[0].slot_id == request.slot_id
    assert await list_identities(provider) == identities


@pytest.mark.parametrize("fault", ["throttling", "error", "lost_reply"])
async def test_failed_calls_never_look_like_an_empty_listing_or_a_termination(cloud, fault):
    provider = cloud.create_provider()
    identity = (await provision_machine(provider, create_request(cloud))).identity
    with pytest.MonkeyPatch.context() as patch:
        cloud.inject_fault(patch, fault)
        with pytest.raises(ProviderError):
            await provider.list_machines()
        with pytest.raises(ProviderError):
            await provider.get_machine(identity)
        with pytest.raises(ProviderError):
            await provider.terminate_machine(identity.machine_id)


async def test_api_time_comes_from_any_reply_even_one_that_refuses(cloud):
    provider, start_time = cloud.create_provider(), time.time()
    if not isinstance(provider, ApiClock):
        pytest.skip("the provider has no API with a clock")
    assert start_time - 2 <= await provider.read_api_time() <= time.time()
    with pytest.MonkeyPatch.context() as patch:
        cloud.inject_fault(patch, "throttling")
        assert start_time - 2 <= await provider.read_api_time() <= time.time()


async def test_unknown_zone_is_refused(cloud):
    request = replace(create_request(cloud), offering=Offering("east", "nowhere", "spot"))
    with pytest.raises(LaunchRefusedError, match="nowhere"):
        await cloud.create_provider().launch_machine(request)


@pytest.mark.parametrize("name", PROVIDER_NAMES)
def test_entry_point_names_an_unknown_option(tmp_path, name):
    config = load_test_config(tmp_path, {"regions.east.provider_options": {"adress": "127.0.0.1:1"}})
    with pytest.raises(ConfigError, match=r"regions\.east\.provider_options.*adress"):
        load_provider_module(name).create_cloud_provider(config, "east")
