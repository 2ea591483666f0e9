"""After any sequence of faults of replicas, boots, launches and controllers, the fleet recovers by itself."""

import math
import random

import pytest
from msgspec.structs import replace

from spotmesh.providers.base import RequestDeniedError, UnknownOutcomeError
from tests.support.control_plane.world import build_config

FAULT_COUNT = 12
RECOVERY_TIMEOUT_S = 1200


def inject_fault(world, rng):
    market = rng.choice(list(world.markets.values()))
    machines = [machine for machine in market.machines if machine.is_running and rng.random() < 0.7]
    duration_s = rng.choice([4, 30, 150])

    def set_temporarily(target, name, value, normal_value):
        setattr(target, name, value)
        world.schedule(duration_s, setattr, target, name, normal_value)

    def break_boot(machine):
        machine.ready_at, machine.engine_error = math.inf, rng.choice([None, "exit code 1"])
        if rng.random() < 0.5:
            world.schedule(5, market.end_machine, machine, "failed")

    match rng.choice(["speed", "is_silent", "reclaim", "boot", "launch", "controller", "rollout"]):
        case "speed":
            for machine in machines:
                machine.speed = rng.choice([0.0, 0.3])
        case "is_silent":
            for machine in machines:
                set_temporarily(machine, "is_silent", True, False)
        case "reclaim":
            for machine in machines:
                market.reclaim_machine(machine, rng.choice([0, 5]))
        case "boot":
            set_temporarily(market, "on_launch", break_boot, lambda machine: None)
        case "launch":
            error = rng.choice([RequestDeniedError, UnknownOutcomeError])("injected")
            set_temporarily(market, "launch_error", error, None)
        case "controller" if world.leader and all(item.is_running for item in world.controllers.values()):
            rng.choice([world.leader.crash, world.leader.pause])(duration_s)
        case "rollout" if world.leader:
            world.change_settings(revision=str(rng.randrange(3)))


@pytest.mark.parametrize("seed", range(8))
def test_fleet_recovers_from_random_faults_within_max_replicas(start_world, seed):
    rng = random.Random(seed)
    policy, max_replicas = rng.choice(["risk", "spothedge", "on-demand"]), rng.choice([12, 30])
    config = build_config(4, policy=policy, min_ready_replicas=4, max_replicas=max_replicas)
    regions = {name: replace(region, zones=["a", "b", "c"]) for name, region in config.regions.items()}
    world = start_world(replace(config, regions=regions), seed=seed)
    for _ in range(FAULT_COUNT):
        inject_fault(world, rng)
        world.run_for(rng.choice([1, 10, 40]))
        assert len(world.list_running_machines()) <= max_replicas
    world.run_for(150)

    def has_recovered():
        machines, status = world.list_running_machines(), world.leader and world.leader.get_status()
        return (
            status
            and status.health == "healthy"
            and world.is_consistent()
            and status.ready_replicas == len(machines)
            and {machine.identity.revision for machine in machines} == {status.revision}
        )

    world.run_until(has_recovered, RECOVERY_TIMEOUT_S)
    world.checker.check_no_double_launch()
