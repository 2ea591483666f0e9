"""Measures, in simulated time, how the controller answers replicas that cannot serve or never become ready.

Run `python -m experiments.replica_health` from the repository root.
"""

import math

from tests.support.control_plane.world import build_config, create_world

LOAD_TIME_S = 360
DURATION_S = 1200


def measure_purchase_delay(field, value):
    """Return when the successors of two of three clouds' replicas have all been launched."""
    with create_world(build_config(60, load_time_s=LOAD_TIME_S)) as world:
        world.run_for(LOAD_TIME_S + 60)
        machines = world.markets["r0"].machines + world.markets["r1"].machines
        expected_count, started_at = len(world.list_machines()) + len(machines), world.now
        for machine in machines:
            setattr(machine, field, value)
        while len(world.list_machines()) < expected_count and world.now - started_at < 2 * DURATION_S:
            world.run_for(0.5)
        return f"{world.now - started_at:g} s"


def measure_boot_failures(regions, lifetime_s):
    """Machines in `regions` never become ready, and the cloud ends them after lifetime_s."""
    config = build_config(2, policy="risk", min_ready_replicas=2, max_replicas=12, load_time_s=60)
    with create_world(config) as world:
        for region in regions:
            market = world.markets[region]

            def create_failing_machine(*arguments, market=market, create_machine=market.create_machine):
                machine = create_machine(*arguments)
                machine.ready_at = math.inf
                world.schedule(lifetime_s, market.end_machine, machine, "failed")
                return machine

            market.create_machine = create_failing_machine
        world.run_for(DURATION_S)
        failed_count = sum(len(world.markets[region].machines) for region in regions)
        return f"{failed_count} failed machines, {len(world.list_ready_machines())} ready"


if __name__ == "__main__":
    print("hung engines:", measure_purchase_delay("speed", 0.0))
    print("silent agents:", measure_purchase_delay("is_silent", True))
    print("one region never loads:", measure_boot_failures(["r0"], DURATION_S))
    print("one region ends machines after 20 s:", measure_boot_failures(["r0"], 20))
    print("all regions end machines after 20 s:", measure_boot_failures(["r0", "r1", "r2"], 20))
