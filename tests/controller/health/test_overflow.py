"""The headroom follows what routers report of the overflow endpoint."""

import pytest

from spotmesh.config.overflow import OverflowAgentConfig, OverflowConfig
from spotmesh.protocol.overflow_share import OVERFLOW_SHARE_KEY, decode_overflow_share
from spotmesh.protocol.status import SupplyStatus
from tests.support.control_plane.world import build_config

OVERFLOW = OverflowConfig(
    url="https://hosted.test",
    max_streams=2000,
    price_ratio=2,
    agents={"one": OverflowAgentConfig("r0", "127.0.0.1:1", "127.0.0.1:2")},
)
USABLE = {"overflow_stream_limit": 2000}


def get_target(world):
    return world.leader.candidate.summary.target_replicas


@pytest.fixture
def world(start_world):
    world = start_world(build_config(30, policy="risk", overflow=OVERFLOW), is_converged=False)
    world.run_for(100)
    world.full_target = get_target(world)
    return world


def test_headroom_shrinks_only_once_every_router_has_had_the_endpoint_for_a_while(world):
    world.demand_replicas /= 2
    world.routers = {"new": USABLE, "old": {}}
    world.run_for(200)
    assert get_target(world) >= world.full_target - 2
    assert any("0 of 2000 streams" in warning for warning in world.leader.get_status().warnings)
    world.routers["old"] = USABLE | {"overflow_stream_count": 50}
    world.run_for(50)
    assert get_target(world) >= world.full_target - 2
    world.run_for(40)
    assert get_target(world) <= 33 < world.full_target - 2
    status = world.leader.get_status()
    assert status.cost.supplies[-1] == SupplyStatus("overflow", "", 0, 20, 0.5 * 2 * 30)
    assert not any("overflow" in warning for warning in status.warnings)


def test_headroom_returns_within_seconds_of_an_outage_but_not_for_a_reset_link(world):
    world.routers["router"] = USABLE
    world.run_for(200)
    machine_count = len(world.list_machines())
    world.routers["router"] = {}
    world.run_for(2)
    world.routers["router"] = USABLE
    world.run_for(10)
    assert len(world.list_machines()) == machine_count
    world.routers["router"] = {}
    world.run_until(lambda: len(world.list_running_machines()) >= world.full_target - 2, 8)


@pytest.mark.parametrize(("max_hourly_cost", "expected_share"), [(None, 1.0), (180, 0.0), (780, 0.5)])
def test_leader_stores_the_share_of_the_endpoint_that_the_budget_allows(
    start_world, max_hourly_cost, expected_share
):
    """Six machines cost 180, and the endpoint's whole limit costs 1,200."""
    world = start_world(build_config(6, overflow=OVERFLOW, max_hourly_cost=max_hourly_cost))
    assert decode_overflow_share(world.store.values[OVERFLOW_SHARE_KEY]) == expected_share
