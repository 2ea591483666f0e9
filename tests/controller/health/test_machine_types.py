"""The live controller with several machine types, reservations, current prices and a budget."""

from collections import Counter

import pytest
from msgspec.structs import replace

from spotmesh.config.machines import MachineTypeConfig, RegionalTypeConfig, ReservationConfig
from spotmesh.config.validation import validate_fleet
from spotmesh.protocol.status import SupplyStatus
from spotmesh.providers.base import UnknownOutcomeError
from tests.support.control_plane.market import MarketClient
from tests.support.control_plane.world import build_config


def add_type(config, name, regions, price, **figures):
    """The regions sell only the new type."""
    machine_type = MachineTypeConfig(replace(config.replica, **figures))
    prices = {"spot_price": None, "on_demand_price": None}
    regional_types = {name: RegionalTypeConfig(price, 3 * price)}
    return replace(
        config,
        machine_types=config.machine_types | {name: machine_type},
        regions=config.regions
        | {key: replace(config.regions[key], **prices, machine_types=regional_types) for key in regions},
    )


def count_serving(world, field):
    return Counter(getattr(machine.identity.offering, field) for machine in world.list_serving_machines())


def sum_serving_units(world):
    counts = count_serving(world, "machine_type")
    return sum(count * world.config.get_capacity_units(name) for name, count in counts.items())


def start_and_settle(start_world, config):
    world = start_world(config, is_converged=False)
    world.run_for(60)
    return world


@pytest.mark.parametrize("reported_speed", [1.0, 0.6])
def test_slower_type_is_not_replaced_even_if_its_rating_is_too_high(start_world, reported_speed):
    config = add_type(build_config(12, policy="risk", max_replicas=100), "slow", ["r0"], 4, tokens_per_s=15)
    world = start_world(config, is_converged=False)
    world.markets["r0"].on_launch = lambda machine: setattr(machine, "speed", reported_speed)
    world.demand_replicas = 12
    world.run_for(400)
    machine_count = len(world.list_machines())
    world.run_for(600)
    assert count_serving(world, "machine_type")["slow"] > 0
    assert len(world.list_machines()) == machine_count


def test_replica_that_is_slow_beside_its_own_type_is_replaced(start_world):
    world = start_and_settle(start_world, add_type(build_config(4), "slow", ["r0"], 1, tokens_per_s=15))
    assert count_serving(world, "machine_type") == {"slow": 8}
    machine = world.list_serving_machines()[0]
    machine.speed = 0.4
    world.run_until(lambda: not machine.is_running, 300)
    reasons = [decision.reason for decision in world.leader.get_status().decisions]
    assert any("40% of its rated speed" in reason for reason in reasons)


def test_large_machines_scale_in_without_going_below_the_demand(start_world):
    figures = {"rated_streams": 400, "prefill_tokens_per_s": 400_000}
    world = start_and_settle(start_world, add_type(build_config(24), "large", ["r0"], 20, **figures))
    assert count_serving(world, "machine_type") == {"large": 6}
    world.demand_replicas = 10
    for _ in range(600):
        world.run_for(1)
        assert sum_serving_units(world) >= 10
    assert count_serving(world, "machine_type") == {"large": 3}


def test_type_with_a_longer_load_is_no_boot_failure(start_world):
    world = start_world(add_type(build_config(), "big", ["r0"], 1, load_time_s=200), is_converged=False)
    world.markets["r0"].on_launch = lambda machine: setattr(machine, "ready_at", world.now + 200)
    world.run_for(260)
    assert count_serving(world, "machine_type") == {"big": len(world.list_machines())}


def test_type_that_never_boots_does_not_close_its_zone_to_the_other_types(start_world):
    config = build_config(6, region_count=1, machine_types={"bad": MachineTypeConfig(build_config().replica)})
    region = replace(config.regions["r0"], machine_types={"bad": RegionalTypeConfig(1, 3)})
    world = start_world(replace(config, regions={"r0": region}), is_converged=False)

    def fail_boot(machine):
        if machine.identity.offering.machine_type == "bad":
            machine.ready_at = float("inf")

    world.markets["r0"].on_launch = fail_boot
    world.run_until(lambda: len(world.list_serving_machines()) >= 6, 60)


def test_types_survive_the_loss_of_the_store(start_world):
    world = start_and_settle(start_world, add_type(build_config(4), "slow", ["r0"], 1, tokens_per_s=15))
    world.store.delete_all()
    world.restart_controllers()
    world.run_for(120)
    assert [record.offering.machine_type for record in world.read_records()] == ["slow"] * 8
    assert len(world.list_machines()) == 8


def test_service_gains_a_type_and_loses_it_without_a_shortage(start_world):
    config = build_config(12, policy="risk", max_replicas=100)
    world = start_world(config, is_converged=False)
    world.run_for(60)
    mixed = add_type(config, "cheap", ["r0"], 2)
    for changed, has_type in (mixed, True), (config, False):
        world.restart_controllers(machine_types=changed.machine_types, regions=changed.regions)
        for _ in range(400):
            world.run_for(1)
            assert len(world.list_serving_machines()) >= 12
        assert ("cheap" in count_serving(world, "machine_type")) == has_type


def test_reservation_is_filled_first_and_emptied_last(start_world):
    config = build_config(10, policy="risk")
    region = replace(config.regions["r1"], reservations=[ReservationConfig("cr-1", "a", 3, 20)])
    world = start_and_settle(start_world, replace(config, regions=config.regions | {"r1": region}))
    assert count_serving(world, "reservation_id")["cr-1"] == 3
    assert count_serving(world, "capacity_type")["on-demand"] == 3
    world.demand_replicas = 2
    world.run_for(900)
    assert count_serving(world, "reservation_id") == {"cr-1": 3}


@pytest.fixture
def price_by_region(monkeypatch):
    """What the providers report for spot. An exception is raised."""
    prices = {}

    async def fetch_prices(client, offerings):
        price = prices.get(offerings[0].region)
        if isinstance(price, Exception):
            raise price
        return {item: price for item in offerings if item.capacity_type == "spot" and price is not None}

    # isinstance() caches that a class implements PriceSource, so MarketClient itself must never do so.
    client_class = type("PricedMarketClient", (MarketClient,), {"fetch_prices": fetch_prices})
    monkeypatch.setattr("tests.support.control_plane.market.MarketClient", client_class)
    return prices


@pytest.mark.parametrize(
    "report", [None, 0.0, -1.0, 1e6, float("nan"), "text", UnknownOutcomeError("timeout"), KeyError("price")]
)
def test_fleet_follows_a_price_and_stays_when_the_reports_become_unusable(
    start_world, price_by_region, report
):
    world = start_and_settle(start_world, build_config(12, policy="risk"))
    assert count_serving(world, "region")["r0"] > 3
    price_by_region["r0"] = 40.0
    world.run_for(900)
    assert count_serving(world, "region")["r0"] == 0
    price_by_region["r0"] = report
    world.run_for(100)
    world.restart_controllers()
    world.run_for(300)
    assert count_serving(world, "region")["r0"] == 0


def test_lower_budget_drains_replicas_down_to_the_floor_and_status_says_so(start_world):
    world = start_and_settle(start_world, build_config(12, policy="risk", min_ready_replicas=4))
    for budget, expected_count in (80, 8), (10, 6):
        world.restart_controllers(max_hourly_cost=budget)
        world.run_for(200)
        machine_count = len(world.list_machines())
        world.run_for(100)
        assert len(world.list_running_machines()) == expected_count
        assert len(world.list_machines()) == machine_count
        assert any("max_hourly_cost" in warning for warning in world.leader.get_status().warnings)


def test_status_shows_capacity_and_cost_by_source_and_type_at_current_prices(start_world, price_by_region):
    config = add_type(build_config(7), "slow", ["r0"], 1, tokens_per_s=15)
    region = replace(config.regions["r1"], reservations=[ReservationConfig("cr-1", "a", 3, 20)])
    price_by_region |= {"r0": 2.0, "r1": 0.0}
    world = start_and_settle(start_world, replace(config, regions=config.regions | {"r1": region}))
    price_by_region["r0"] = None
    world.run_for(100)
    status = world.leader.get_status()
    assert status.cost.supplies == [
        SupplyStatus("on-demand", "slow", 8, 4, 24),
        SupplyStatus("reserved", "", 3, 3, 60),
    ]
    assert [region.hourly_cost for region in status.regions.values()] == [24, 60, 0]
    assert status.cost.savings == pytest.approx(1 - 84 / (status.needed_replicas * (6 + 30 + 30) / 3))
    assert status.traffic.capacity_streams == 700
    assert status.cost.price_age_s >= 100
    assert any("r1 keeps its previous prices: the spot price 0" in warning for warning in status.warnings)


@pytest.mark.parametrize("policy", ["risk", "spothedge", "even-spread", "on-demand"])
@pytest.mark.parametrize("region_count", [1, 3])
def test_region_may_have_only_a_reservation(start_world, policy, region_count):
    config = build_config(6, region_count, policy=policy, min_ready_replicas=2)
    reservations = [ReservationConfig("rack", "a", 4, 0)]
    region = replace(config.regions["r0"], spot_price=None, on_demand_price=None, reservations=reservations)
    config = replace(config, regions=config.regions | {"r0": region})
    validate_fleet(config)
    world = start_and_settle(start_world, config)
    assert count_serving(world, "reservation_id")["rack"] == count_serving(world, "region")["r0"] == 4
    assert len(world.list_serving_machines()) >= (6 if region_count > 1 else 4)
    assert world.leader.get_status().health == "healthy"
