"""A region's errors neither end a controller nor keep the fleet from the markets that sell."""

import asyncio
import itertools

import pytest
from msgspec.structs import replace

from spotmesh.protocol.slots import Offering
from spotmesh.providers.base import (
    IncompleteListingError,
    Machine,
    QuotaExceededError,
    RequestDeniedError,
    ThrottledError,
    UnknownOutcomeError,
)
from tests.support.control_plane.market import MarketClient
from tests.support.control_plane.world import build_config

RECOVERY_TIMEOUT_S = 10 + 60
"""The floor recovers within one load time plus 60 s."""


def set_zones(config, region, zones):
    return replace(
        config, regions=config.regions | {region: replace(config.regions[region], zones=list(zones))}
    )


def fail_zone(monkeypatch, zone, error, success_delay_s=0.0):
    launch_machine = MarketClient.launch_machine

    async def launch_outside_zone(client, request):
        await asyncio.sleep(0.01 if request.offering.zone == zone else success_delay_s)
        if request.offering.zone == zone:
            raise error
        return await launch_machine(client, request)

    monkeypatch.setattr(MarketClient, "launch_machine", launch_outside_zone)


def get_warnings(world):
    return " | ".join(world.leader.get_status().warnings)


@pytest.mark.parametrize("policy", ["risk", "spothedge"])
@pytest.mark.parametrize("max_replicas", [8, 12, 40])
@pytest.mark.parametrize("error_type", [ThrottledError, UnknownOutcomeError])
def test_floor_is_met_elsewhere_while_a_region_never_answers_launches(
    start_world, error_type, max_replicas, policy
):
    config = build_config(8, 2, min_ready_replicas=8, max_replicas=max_replicas, policy=policy)
    world = start_world(set_zones(config, "r0", "abcdef"), is_converged=False)
    world.markets["r0"].launch_error = error_type("injected")
    world.run_until(lambda: len(world.list_ready_machines()) >= 8, RECOVERY_TIMEOUT_S)
    for _ in range(3):
        world.run_for(37)
        assert "launches fail in r0: injected" in get_warnings(world)
        world.markets["r1"].reclaim_machine(world.list_ready_machines()[0], 0)
        world.run_for(1)
        world.run_until(lambda: len(world.list_ready_machines()) >= 8, RECOVERY_TIMEOUT_S)
    world.change_settings(mode="teardown")
    world.run_until(lambda: not world.read_records(), 40)
    world.checker.check_no_double_launch()


def test_floor_is_met_elsewhere_while_a_region_accepts_few_calls(start_world):
    world = start_world(build_config(40, 2, min_ready_replicas=40, max_replicas=40), is_converged=False)
    world.markets["r0"].calls_per_s, world.markets["r0"].call_burst = 0.1, 1
    world.run_until(lambda: len(world.list_ready_machines()) == 40, RECOVERY_TIMEOUT_S)


@pytest.mark.parametrize("error_type", [ThrottledError, UnknownOutcomeError])
def test_region_is_used_again_once_its_launches_succeed(start_world, error_type):
    config = build_config(4, 2, min_ready_replicas=2, min_regions=2, policy="risk")
    world = start_world(config, is_converged=False)
    world.markets["r0"].launch_error = error_type("injected")
    world.run_for(200)
    world.markets["r0"].launch_error = None
    world.run_until(lambda: world.leader.get_status().ready_regions == 2, RECOVERY_TIMEOUT_S)


def test_only_region_is_used_at_the_rate_that_it_accepts(start_world):
    world = start_world(build_config(40, 1, min_ready_replicas=40, max_replicas=40), is_converged=False)
    market = world.markets["r0"]
    market.calls_per_s, market.call_burst = 0.25, 1
    world.run_until(lambda: len(world.list_machines()) == 40, 400)
    times = [call[0] for call in market.launch_calls]
    assert max(later - earlier for earlier, later in itertools.pairwise(times)) < 10


def test_throttling_warning_ends_with_any_launch_in_the_region(start_world):
    config = build_config(6, 1, min_ready_replicas=1, policy="even-spread")
    world = start_world(set_zones(config, "r0", "abcdef"), is_converged=False)
    market = world.markets["r0"]
    market.launch_error = ThrottledError("injected")
    world.run_for(200)
    market.launch_error = None
    market.on_launch = lambda _: setattr(market, "launch_error", ThrottledError("brief"))
    world.run_until(world.list_machines, RECOVERY_TIMEOUT_S)
    world.run_for(1)
    assert "injected" not in get_warnings(world)


def test_machine_of_a_closed_slot_is_adopted_and_not_launched_again(start_world):
    world = start_world(build_config(3, 1, load_time_s=200), is_converged=False)
    market = world.markets["r0"]
    world.timeout_rates["launch"], market.list_delay_s = 1.0, 48
    market.on_launch = lambda machine: vars(machine).update(is_silent=True, is_confirmed=True)
    world.run_until(lambda: market.machines and not world.read_records(), 50)
    world.timeout_rates.clear()
    world.run_until(world.is_consistent, 20)
    world.checker.check_no_double_launch()


@pytest.mark.parametrize("change", [{"mode": "paused"}, {"mode": "teardown"}, {"cordon_region": "r0"}])
def test_uncertain_launch_is_not_replayed_after_a_command_forbids_it(start_world, change):
    world = start_world(build_config(), is_converged=False)
    market = world.markets["r0"]
    market.launch_error = UnknownOutcomeError("injected")
    world.run_until(lambda: market.launch_calls, 10)
    world.change_settings(**change)
    market.launch_error = None
    world.run_for(40)
    assert not market.machines
    assert world.is_consistent()


@pytest.mark.parametrize("error_type", [RequestDeniedError, QuotaExceededError])
def test_refusal_in_a_removed_zone_is_a_warning(start_world, monkeypatch, error_type):
    fail_zone(monkeypatch, "b", UnknownOutcomeError("injected"))
    config = build_config(4, 1, policy="even-spread")
    world = start_world(set_zones(config, "r0", "ab"), is_converged=False)
    world.run_for(8)
    world.config = config
    for controller in world.controllers.values():
        controller.crash(restart_after_s=1)
    fail_zone(monkeypatch, "b", error_type("refused"))
    world.run_for(60)
    assert "launches fail in r0: refused" in get_warnings(world)
    assert {record.offering.zone for record in world.read_records()} == {"a"}


def test_denied_zone_does_not_slow_the_zone_that_sells(start_world, monkeypatch):
    fail_zone(monkeypatch, "b", RequestDeniedError("denied"), success_delay_s=1.0)
    config = build_config(24, 1, min_ready_replicas=24, max_replicas=40, policy="risk")
    world = start_world(set_zones(config, "r0", "ab"), is_converged=False)
    world.run_until(lambda: len(world.list_ready_machines()) >= 24, 25)


@pytest.mark.parametrize("method", ["launch_machine", "list_machines", "terminate_machine"])
def test_unexpected_exception_of_a_provider_is_a_warning(start_world, monkeypatch, method):
    async def raise_error(*_):
        raise RuntimeError("the credentials have expired")

    world = start_world(build_config())
    with monkeypatch.context() as patch:
        patch.setattr(MarketClient, method, raise_error)
        world.list_machines()[0].is_draining = True
        world.run_for(40)
        assert "RuntimeError: the credentials have expired" in get_warnings(world)
    world.run_until(world.is_converged, 120)


def test_throttled_listings_are_a_warning(start_world):
    def throttle_listing(_):
        raise ThrottledError("rate limit")

    world = start_world(build_config())
    world.markets["r0"].filter_listing = throttle_listing
    world.run_for(35)
    assert get_warnings(world) == "the listing of r0 is overdue: rate limit"


def test_machine_in_a_slow_listing_is_adopted(start_world, monkeypatch):
    list_machines = MarketClient.list_machines

    async def list_slowly(client):
        await asyncio.sleep(15)
        machines = await list_machines(client)
        await asyncio.sleep(15)
        raise IncompleteListingError("cannot list b", machines)

    world = start_world(build_config())
    monkeypatch.setattr(MarketClient, "list_machines", list_slowly)
    machine = world.markets["r0"].create_machine("untracked", Offering("r0", "a", "spot"), "1")
    machine.is_silent = machine.is_confirmed = True
    world.run_until(world.is_consistent, 60)


def test_regions_that_list_each_others_machines_terminate_none(start_world, monkeypatch):
    launch_machine = MarketClient.launch_machine

    async def launch_slowly(*arguments):
        machine = await launch_machine(*arguments)
        await asyncio.sleep(12)
        return machine

    def add_other_machines(machines):
        return machines + [
            replace(
                item, identity=replace(item.identity, offering=replace(item.identity.offering, region="r0"))
            )
            for item in (Machine(each.identity, each.launched_at) for each in world.markets["r1"].machines)
        ]

    monkeypatch.setattr(MarketClient, "launch_machine", launch_slowly)
    world = start_world(build_config(4, 2, load_time_s=100), is_converged=False)
    world.markets["r0"].filter_listing, world.markets["r1"].list_delay_s = add_other_machines, 20
    world.markets["r1"].on_launch = lambda machine: setattr(machine, "is_silent", True)
    world.run_for(30)
    assert "terminate" not in {decision.action for decision in world.leader.get_status().decisions}
    assert world.is_consistent()


def test_throttled_call_long_after_an_earlier_one_does_not_close_the_region(start_world):
    world = start_world(build_config(3, 1, min_ready_replicas=3))
    market = world.markets["r0"]
    market.launch_error, call_count = ThrottledError("injected"), len(market.launch_calls)
    market.reclaim_machine(market.machines[0], 0)
    world.run_until(lambda: len(market.launch_calls) > call_count, 10)
    world.change_settings(mode="paused")
    world.run_for(600)
    call_count = len(market.launch_calls)
    world.change_settings(mode="running")
    world.run_until(lambda: len(market.launch_calls) > call_count, 10)
    market.launch_error = None
    world.run_until(lambda: len(world.list_running_machines()) == 3, 5)
