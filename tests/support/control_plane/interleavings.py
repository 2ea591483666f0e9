"""One interleaving per seed: a fleet starts, loses machines and replaces them, while controllers fail.

Replay one with `python -m tests.support.control_plane.interleavings SEED [MARKET]`, which prints its trace.

A seed selects a history (seed // SEEDS_PER_HISTORY), a checkpoint of that history, and whether the controller
that reaches it crashes or pauses. There is a checkpoint before and after every store write of a slot, every
launch and every termination, so the seeds of one history cover them all. Even histories have only that fault.
Odd ones add timeouts, late deliveries, further faults at random checkpoints (listings included), and
sometimes the loss or a rollback of the store.
"""

import random
import sys
from dataclasses import dataclass, field
from functools import partial

from tests.support.control_plane.asynchronous_market import AsynchronousMarket
from tests.support.control_plane.market import FakeMarket
from tests.support.control_plane.world import START_TIME, build_config, create_world

SEEDS_PER_HISTORY = 200
FAULT_WINDOW_S = 24.0
SETTLING_S = 60.0
CONVERGENCE_TIMEOUT_S = 120.0
CONFIG = build_config(3, 2, load_time_s=2, max_replicas=10, policy="even-spread")
MARKETS = {
    "synchronous": FakeMarket,
    "deleting": AsynchronousMarket,
    "stopping": partial(AsynchronousMarket, stops_machines=True, late_boot_s=4.0),
}


@dataclass
class Trace:
    events: list = field(default_factory=list)
    checkpoint_count: int = 0
    fault_end_time: float = START_TIME + FAULT_WINDOW_S
    targeted_checkpoint: tuple | None = None


def run_interleaving(seed, *, requires_record_before_launch=True, **world_options):
    """Return the trace, or raise AssertionError if an invariant breaks or the fleet does not converge."""
    history, fault_index = divmod(seed, SEEDS_PER_HISTORY)
    is_noisy = history % 2 == 1
    rng, trace = random.Random(seed), Trace()
    with create_world(CONFIG, history, **world_options) as world:
        world.checker.requires_record_before_launch = requires_record_before_launch
        # Faults must also hit the first start of a service, whose store has no summary.
        world.store.values.clear()

        def inject_fault(controller, is_crash):
            duration_s = rng.choice([1, 1, 6, 6, 15, 15, 70])
            if not is_crash:
                controller.pause(duration_s)
            else:
                targets = world.controllers.values() if rng.random() < 0.25 else [controller]
                for target in targets:
                    if target.is_alive:
                        target.crash(duration_s)
            trace.fault_end_time = max(trace.fault_end_time, world.now + duration_s)
            trace.events.append((world.now, controller.name, "crash" if is_crash else "pause", duration_s))

        def handle_checkpoint(controller, kind, phase):
            trace.events.append((world.now, controller.name, phase, kind))
            if world.now > START_TIME + FAULT_WINDOW_S:
                return
            if kind != "list":
                trace.checkpoint_count += 1
            if kind != "list" and trace.checkpoint_count - 1 == fault_index // 2:
                trace.targeted_checkpoint = (phase, kind)
                inject_fault(controller, fault_index % 2 == 0)
            elif is_noisy and rng.random() < 0.02:
                inject_fault(controller, rng.random() < 0.5)

        world.on_checkpoint = handle_checkpoint
        if is_noisy:
            _add_noise(world, rng)
        _schedule_workload(world)
        world.run_for(FAULT_WINDOW_S)
        world.run_for(trace.fault_end_time - world.now)
        # Calls that a paused leader or the network held back arrive within this time.
        world.run_for(10 if is_noisy else 2)
        world.run_until(world.is_consistent, trace.fault_end_time + SETTLING_S - world.now)
        world.run_until(world.is_converged, CONVERGENCE_TIMEOUT_S)
        world.checker.check_no_double_launch()
    return trace


def _schedule_workload(world):
    def reclaim_first_machine(region, notice_s):
        market = world.markets[region]
        for machine in [machine for machine in market.machines if machine.is_running][:1]:
            market.reclaim_machine(machine, notice_s)

    def set_spot_capacity(region, count):
        world.markets[region].capacity["spot"] = count

    def drain_last_machine():
        for machine in world.list_ready_machines()[-1:]:
            machine.is_draining = True

    world.schedule(7, set_spot_capacity, "r0", 0)
    world.schedule(8, reclaim_first_machine, "r0", 3)
    world.schedule(11, reclaim_first_machine, "r1", 0)
    world.schedule(12, set_spot_capacity, "r0", 1000)
    world.schedule(14, drain_last_machine)


def _add_noise(world, rng):
    world.timeout_rates = dict.fromkeys(["write", "launch", "list", "terminate"], 0.15)
    world.late_delivery_share = 0.5
    world.schedule(FAULT_WINDOW_S, world.timeout_rates.clear)
    for market in world.markets.values():
        market.list_delay_s = rng.choice([0, 5, 20])
    if rng.random() < 0.3:
        backup = {}
        world.schedule(rng.uniform(0, 12), lambda: backup.update(_copy_unleased_values(world.store)))
        world.schedule(rng.uniform(12, 20), _restore_store, world, backup if rng.random() < 0.5 else {})


def _copy_unleased_values(store):
    return {key: value for key, value in store.values.items() if key != "controller/leader"}


def _restore_store(world, values):
    # With its records gone and no controller alive, nothing can track a machine: that is outside promise 4.
    if all(controller.is_running for controller in world.controllers.values()):
        world.on_checkpoint = lambda controller, kind, phase: None
        world.store.restore(values)


if __name__ == "__main__":
    market_name = sys.argv[2] if len(sys.argv) > 2 else "synchronous"
    for time, *details in run_interleaving(int(sys.argv[1]), create_market=MARKETS[market_name]).events:
        print(f"{time - START_TIME:8.3f}", *details)
