"""What the controller assumes of every CloudProvider. A new provider adds a fixture to `cloud`."""

import asyncio
import time
import uuid

import pytest

from spotmesh.config.base import ConfigError
from spotmesh.protocol.control import MachineIdentity
from spotmesh.protocol.slots import Offering
from spotmesh.providers.base import (
    InsufficientCapacityError,
    LaunchRefusedError,
    LaunchRequest,
    ProviderError,
    ThrottledError,
    UnknownOutcomeError,
    load_provider_module,
)
from spotmesh.sim.market.model import RegionMarket
from spotmesh.sim.market.token_bucket import TokenBucket
from tests.support.documents import load_test_config
from tests.support.ec2 import ZONE, run_ec2_proxy
from tests.support.market import run_market

SPOT = Offering("east", ZONE, "spot")
ON_DEMAND = Offering("east", ZONE, "on-demand")
PAGE_SIZE = 5


class MarketCloud:
    def __init__(self, market):
        self.create_provider = market.create_provider

    def inject_fault(self, patch, fault):
        if fault == "stockout":
            patch.setattr(RegionMarket, "count_available", lambda *_: 0)
        elif fault == "throttling":
            patch.setattr(TokenBucket, "take_token", lambda *_: False)
        else:
            patch.setattr(RegionMarket, "get_outage_mode", lambda *_: fault)
            patch.setattr("spotmesh.sim.market.handlers.LOST_REPLY_TIMEOUT_S", 0)


class Ec2Cloud:
    def __init__(self, proxy):
        self.proxy = proxy
        self.create_provider = proxy.create_provider

    def inject_fault(self, patch, fault):
        if fault == "lost_reply":
            patch.setattr(self.proxy, "is_dropping_replies", True)
            return
        error = {
            "stockout": (500, "InsufficientInstanceCapacity"),
            "throttling": (503, "RequestLimitExceeded"),
            "error": (503, "Unavailable"),
        }[fault]
        actions = ("RunInstances", "DescribeInstances", "TerminateInstances")
        patch.setattr(self.proxy, "errors", dict.fromkeys(actions, error))


@pytest.fixture(params=["market", "ec2"])
async def cloud(request, tmp_path, monkeypatch, moto_url, network_options):
    if request.param == "market":
        monkeypatch.setattr("spotmesh.sim.market.handlers.PAGE_SIZE", PAGE_SIZE)
        async with run_market(tmp_path, {"regions.east.zones": {ZONE: {"spot_capacity": 100}}}) as market:
            yield MarketCloud(market)
    else:
        monkeypatch.setattr("spotmesh.providers.ec2.client.PAGE_SIZE", PAGE_SIZE)
        async with run_ec2_proxy(tmp_path, moto_url, network_options) as proxy:
            yield Ec2Cloud(proxy)


@pytest.fixture
def slot_id():
    return uuid.uuid4().hex


async def list_identities(provider):
    return [machine.identity for machine in await provider.list_machines() if not machine.is_terminated]


@pytest.mark.parametrize("offering", [SPOT, ON_DEMAND], ids=["spot", "on-demand"])
async def test_another_controller_lists_a_machine_with_its_whole_identity(cloud, slot_id, offering):
    machine = await cloud.create_provider().launch_machine(LaunchRequest(slot_id, offering, "r7"))
    assert machine.identity == MachineIdentity(slot_id, machine.identity.machine_id, offering, "r7")
    assert await list_identities(cloud.create_provider()) == [machine.identity]


async def test_launch_repeated_after_a_controller_crash_returns_the_first_machine(cloud, slot_id):
    first = await cloud.create_provider().launch_machine(LaunchRequest(slot_id, SPOT, "1"))
    provider = cloud.create_provider()
    assert (await provider.launch_machine(LaunchRequest(slot_id, SPOT, "1"))).identity == first.identity
    assert await list_identities(provider) == [first.identity]


async def test_lost_reply_is_an_unknown_outcome_that_a_replay_resolves(cloud, slot_id):
    provider = cloud.create_provider()
    with pytest.MonkeyPatch.context() as patch, pytest.raises(UnknownOutcomeError):
        cloud.inject_fault(patch, "lost_reply")
        await provider.launch_machine(LaunchRequest(slot_id, SPOT, "1"))
    identities = await list_identities(provider)
    assert identities == [(await provider.launch_machine(LaunchRequest(slot_id, SPOT, "1"))).identity]
    assert await list_identities(provider) == identities


async def test_token_with_other_parameters_never_launches_and_is_not_called_a_refusal(cloud, slot_id):
    provider = cloud.create_provider()
    first = await provider.launch_machine(LaunchRequest(slot_id, SPOT, "1"))
    [outcome] = await asyncio.gather(
        provider.launch_machine(LaunchRequest(slot_id, ON_DEMAND, "1")), return_exceptions=True
    )
    assert isinstance(outcome, UnknownOutcomeError) or outcome.identity == first.identity
    assert await list_identities(provider) == [first.identity]


async def test_terminated_machine_is_listed_as_terminated_and_is_never_launched_again(cloud, slot_id):
    provider = cloud.create_provider()
    identity = (await provider.launch_machine(LaunchRequest(slot_id, SPOT, "1"))).identity
    await provider.terminate_machine(identity.machine_id)
    assert await provider.terminate_machine(identity.machine_id)
    await provider.launch_machine(LaunchRequest(slot_id, SPOT, "1"))
    assert [(item.identity, item.is_terminated) for item in await provider.list_machines()] == [
        (identity, True)
    ]


async def test_lookup_shows_a_machine_until_it_is_terminated(cloud, slot_id):
    provider = cloud.create_provider()
    identity = (await provider.launch_machine(LaunchRequest(slot_id, SPOT, "1"))).identity
    machine = await provider.get_machine(identity)
    assert (machine.identity, machine.is_terminated) == (identity, False)
    await provider.terminate_machine(identity.machine_id)
    assert (await provider.get_machine(identity)).is_terminated


async def test_listing_has_every_page_and_no_machine_of_another_service(cloud, slot_id):
    provider = cloud.create_provider()
    await cloud.create_provider("other").launch_machine(LaunchRequest(slot_id, SPOT, "1"))
    slot_ids = [f"{slot_id}-{index}" for index in range(2 * PAGE_SIZE + 1)]
    for item in slot_ids:
        await provider.launch_machine(LaunchRequest(item, SPOT, "1"))
    assert sorted(identity.slot_id for identity in await list_identities(provider)) == sorted(slot_ids)


@pytest.mark.parametrize(
    ("fault", "error_type"),
    [("stockout", InsufficientCapacityError), ("throttling", ThrottledError), ("error", UnknownOutcomeError)],
)
async def test_failed_launch_has_its_own_error_type_and_may_succeed_later(cloud, slot_id, fault, error_type):
    provider = cloud.create_provider()
    with pytest.MonkeyPatch.context() as patch, pytest.raises(error_type):
        cloud.inject_fault(patch, fault)
        await provider.launch_machine(LaunchRequest(slot_id, SPOT, "1"))
    assert await list_identities(provider) == []
    assert (await provider.launch_machine(LaunchRequest(slot_id, SPOT, "1"))).identity.slot_id == slot_id


@pytest.mark.parametrize("fault", ["throttling", "error", "lost_reply"])
async def test_failed_calls_never_look_like_an_empty_listing_or_a_termination(cloud, slot_id, fault):
    provider = cloud.create_provider()
    machine = await provider.launch_machine(LaunchRequest(slot_id, SPOT, "1"))
    with pytest.MonkeyPatch.context() as patch:
        cloud.inject_fault(patch, fault)
        with pytest.raises(ProviderError):
            await provider.list_machines()
        with pytest.raises(ProviderError):
            await provider.terminate_machine(machine.identity.machine_id)


async def test_unknown_zone_is_refused(cloud, slot_id):
    with pytest.raises(LaunchRefusedError, match="nowhere"):
        await cloud.create_provider().launch_machine(
            LaunchRequest(slot_id, Offering("east", "nowhere", "spot"), "1")
        )


@pytest.mark.parametrize("name", ["market", "ec2"])
def test_entry_point_names_an_unknown_option(tmp_path, name):
    config = load_test_config(tmp_path, {"regions.east.provider_options": {"adress": "127.0.0.1:1"}})
    with pytest.raises(ConfigError, match=r"regions\.east\.provider_options.*adress"):
        load_provider_module(name).create_cloud_provider(config, "east")


async def test_api_reports_its_time_even_when_it_refuses_calls(cloud, monkeypatch):
    provider, start_time = cloud.create_provider(), time.time()
    assert start_time - 2 <= await provider.read_api_time() <= time.time()
    cloud.inject_fault(monkeypatch, "throttling")
    assert start_time - 2 <= await provider.read_api_time() <= time.time()
