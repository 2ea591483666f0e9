"""Seeded faults under traffic far above the floor: the controller causes no shortage and no deadlock."""

import random

import pytest

from spotmesh.config.policy import PolicyConfig
from spotmesh.providers.base import RequestDeniedError, ThrottledError, UnknownOutcomeError
from tests.support.control_plane.world import build_config
from tests.support.policy import POLICY_NAMES

DEMAND_REPLICAS = 12
FAULT_COUNT = 10
LOAD_TIME_S = 10


def inject_fault(world, rng):
    """Inject a fault or a command that takes no machine away. Launches fail only in r0."""
    duration_s, leader, market = rng.choice([2, 8, 40, 150]), world.leader, world.markets["r0"]
    if leader is None or not all(controller.is_running for controller in world.controllers.values()):
        return
    match rng.choice(["store", "restart", "leader", "partition", "links", "rollout", "cordon", "launch"]):
        case "store":
            world.store.restore({})
        case "restart":
            world.restart_controllers(rng.choice([1, 5]), policy=PolicyConfig(rng.choice(POLICY_NAMES)))
        case "leader":
            rng.choice([leader.crash, leader.pause])(duration_s)
        case "partition":
            peer = rng.choice(["routers", "agents", "r0"])
            leader.unreachable_peers.add(peer)
            world.schedule(duration_s, leader.unreachable_peers.discard, peer)
        case "links":
            for machine in world.list_running_machines():
                if rng.random() < 0.6:
                    world.markets[machine.identity.offering.region].reset_links(machine, min(duration_s, 30))
        case "rollout":
            world.change_settings(revision=str(rng.randrange(3)))
        case "cordon":
            is_cordoned = bool(leader.observer.mirror.settings.cordoned_regions)
            world.change_settings(**{"uncordon_region" if is_cordoned else "cordon_region": "r0"})
        case "launch":
            market.launch_error = rng.choice([RequestDeniedError, ThrottledError, UnknownOutcomeError])(
                "fault"
            )
            world.schedule(duration_s, setattr, market, "launch_error", None)


@pytest.mark.parametrize("seed", range(12))
def test_faults_neither_shrink_a_busy_fleet_nor_block_its_changes(start_world, seed):
    rng = random.Random(seed)
    policy, max_replicas = rng.choice(POLICY_NAMES), rng.choice([DEMAND_REPLICAS + 1, 40])
    config = build_config(1, policy=policy, min_ready_replicas=2, min_regions=2, max_replicas=max_replicas)
    world = start_world(config, seed=seed, is_converged=False)
    world.demand_replicas = DEMAND_REPLICAS
    world.run_for(120)

    def check_capacity():
        assert len(world.list_ready_machines()) >= DEMAND_REPLICAS
        assert len({machine.identity.offering.region for machine in world.list_ready_machines()}) >= 2

    def is_complete():
        check_capacity()
        status = world.leader and world.leader.get_status()
        return status and all(
            machine.identity.revision == status.revision
            and machine.identity.offering.region not in status.settings.cordoned_regions
            for machine in world.list_running_machines()
        )

    for duration_s in [*rng.choices([5, 12, 40], k=FAULT_COUNT - 1), 160]:
        inject_fault(world, rng)
        for _ in range(duration_s):
            world.run_for(1)
            check_capacity()
    world.run_until(lambda: is_complete() and world.is_consistent(), 600)

    world.markets["r0"].launch_error = rng.choice([RequestDeniedError, ThrottledError, UnknownOutcomeError])(
        "fault"
    )
    for region in ("r0", rng.choice(["r1", "r2"])):
        for machine in world.markets[region].machines:
            world.markets[region].reclaim_machine(machine, 0)
    world.run_for(1)
    world.run_until(world.holds_floor, LOAD_TIME_S + 59)
    world.checker.check_no_double_launch()
