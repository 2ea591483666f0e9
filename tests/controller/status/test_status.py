"""Status is healthy only while clients can be served, and names where the fault is."""

import pytest
from msgspec.structs import replace

from spotmesh.cli.status_view import print_status
from spotmesh.controller.status.merge import choose_status
from spotmesh.protocol.control import TTFT_BUCKETS_S
from spotmesh.protocol.status import TrafficStatus
from tests.support.control_plane.world import build_config


def run_until_degraded(world):
    world.run_until(
        lambda: all(item.get_status().health == "degraded" for item in world.controllers.values()), 5
    )
    return " | ".join(world.leader.get_status().reasons)


def test_hung_replicas_leave_the_ready_count(start_world):
    world = start_world(build_config(min_ready_replicas=4))
    for machine in world.markets["r0"].machines + world.markets["r1"].machines:
        machine.speed = 0.0
    world.run_for(1)
    assert "2 replicas are ready" in run_until_degraded(world)
    assert "hung replicas: 2 in r0, 2 in r1" in world.leader.get_status().warnings


@pytest.mark.parametrize(
    ("routers", "reason"),
    [
        ({}, "no router can serve; no report from router router"),
        ({"router": {"unready_reason": "workers are starting"}}, "not ready: workers are starting"),
        (
            {"router": {"ledger_error": "the disk is full"}},
            "cannot complete on router router; the ledger: the disk is full",
        ),
        ({"router": {"failure_counts": {"commit_timeout": 50}}}, "commit_timeout"),
        (
            {"router": {"admitted_count": 0, "refused_count": 50, "refusal_counts": {"no_replicas": 50}}},
            "no_replicas",
        ),
    ],
)
def test_outage_in_front_of_a_ready_fleet_degrades_status_with_its_cause(start_world, routers, reason):
    world = start_world(build_config())
    assert world.leader.get_status().health == "healthy"
    world.routers = routers
    assert reason in run_until_degraded(world)
    world.routers = {"router": {}}
    world.run_until(lambda: world.leader.get_status().health == "healthy", 15)


def test_one_silent_router_is_a_warning(start_world):
    world = start_world(build_config())
    world.routers["second"] = {}
    world.run_for(3)
    del world.routers["second"]
    world.run_for(6)
    status = world.leader.get_status()
    assert (status.health, status.warnings) == ("healthy", ["no report from router second"])


def test_warning_of_routers_is_a_warning_of_the_service(start_world):
    world = start_world(build_config())
    world.routers = {"router": {"warnings": ["keys, line 1: expected a key"]}}
    world.run_for(3)
    status = world.leader.get_status()
    assert (status.health, status.warnings) == ("healthy", ["router router: keys, line 1: expected a key"])


def test_status_names_the_router_that_refuses_or_is_late(start_world, capsys):
    world = start_world(build_config())
    world.routers = {
        "good": {"engine_prompt_token_count": 100, "cached_prompt_token_count": 90},
        "[bold]bad": {
            "admitted_count": 10,
            "refused_count": 10,
            "refusal_counts": {"router_overloaded": 10},
            "ttft_counts": [10 * (bound == 20) for bound in (*TTFT_BUCKETS_S, None)],
        },
    }
    world.run_for(130)
    status = world.leader.get_status()
    [reason] = status.reasons
    assert "router [bold]bad (50%): router_overloaded 10.0/s" in reason
    assert status.warnings == ["p99 TTFT misses the target of 1.5 s on router [bold]bad: up to 19.9 s"]
    assert status.traffic.cache_hit_rate == pytest.approx(0.9)
    assert status.traffic.refusals_per_s < status.traffic.attempts_per_s
    print_status(status)
    [row] = [line for line in capsys.readouterr().out.splitlines() if line.startswith("[bold]bad")]
    assert row.split()[-7:] == ["20.0", "50.0%", "19.90", "s", "MISSED", "router_overloaded", "10.0/s"]


def test_view_of_a_cut_off_leader_gives_way_to_a_standbys(start_world):
    world = start_world(build_config())
    leader = world.leader
    statuses = [controller.get_status() for controller in world.controllers.values()]
    assert choose_status(statuses).source == "leader"
    leader.unreachable_peers |= {"agents", "routers"}
    world.run_for(2)
    status = choose_status([controller.get_status() for controller in world.controllers.values()])
    assert (status.source, status.health, status.ready_replicas) == ("standby", "healthy", 6)
    assert f"the leader {leader.name} reaches only 0 ready replicas" in status.warnings[0]


def test_routers_answer_for_controllers_that_are_cut_off_from_them(start_world):
    leader = start_world(build_config()).leader.get_status()
    router = replace(leader, source="routers", traffic=TrafficStatus())
    cut_off_leader = replace(leader, health="degraded", ready_replicas=0, traffic=TrafficStatus())
    assert choose_status([cut_off_leader, router]).source == "routers"
    assert choose_status([router, replace(router, health="degraded")]).health == "degraded"


def test_long_stockout_does_not_push_a_wave_out_of_the_decisions(start_world):
    world = start_world(build_config(12, policy="spothedge"))
    for market in world.markets.values():
        market.capacity["spot"] = 0
        for machine in market.machines:
            market.reclaim_machine(machine, 5)
    world.run_for(1500)
    decisions = world.leader.get_status().decisions
    assert sum(decision.count for decision in decisions if decision.action == "preempted") >= 12
    assert sum(decision.action == "refused" for decision in decisions) == 3
    assert len(decisions) < 30
