"""The controller's pass duration and its reaction to notices, with 2,000 replicas in 100 zones.

Run `python -m benchmarks.controller_scale` from the repository root. The real controller and the `risk`
policy run against the tests' fakes in simulated time, where each message takes 5 to 80 ms. The CPU time of
each pass is measured, and added to the simulated clock as a pause of the controller.
"""

import bisect
import time
from unittest import mock

import numpy as np

from spotmesh.config.service import RegionConfig
from spotmesh.controller.leader.reconciler import Reconciler
from tests.support.control_plane.world import build_config, create_world

REGION_COUNT = 25
NOTICE_COUNT = 300
NOTICES_PER_S = 15


def main():
    regions = {
        f"r{index}": RegionConfig(f"cloud{index % 3}", "earth", list("abcd"), 10, 30, 30, "fake")
        for index in range(REGION_COUNT)
    }
    config = build_config(2000, policy="risk", load_time_s=10, regions=regions, min_ready_replicas=320)
    pass_durations_s, pass_times = [], []
    run_pass = Reconciler.run_pass

    def run_timed_pass(reconciler):
        pass_times.append(world.now)
        started_at = time.process_time()
        run_pass(reconciler)
        pass_durations_s.append(time.process_time() - started_at)
        world.controllers["controller-0"].pause(pass_durations_s[-1])

    with (
        create_world(config, controller_count=1) as world,
        mock.patch.object(Reconciler, "run_pass", run_timed_pass),
    ):
        world.run_until(lambda: len(world.list_ready_machines()) >= 2000, 300)
        world.run_for(15)
        pass_durations_s.clear()
        ready_machines = world.list_ready_machines()
        notice_times = []
        for machine in world.rng.sample(ready_machines, NOTICE_COUNT):
            world.loop.run_for(world.rng.expovariate(NOTICES_PER_S))
            notice_times.append(world.now)
            world.markets[machine.identity.offering.region].reclaim_machine(machine, 30)
        world.run_for(3)
        created_times = {record.slot_id: record.created_at for record in world.read_records()}
        # A notice is matched with the last launch of the first pass that saw it.
        last_launch_times = {
            created_times.get(machine.identity.slot_id): machine.launched_at
            for machine in sorted(world.list_machines(), key=lambda machine: machine.launched_at)
        }
        delays_s = [
            last_launch_times[pass_time] - notice_time
            for notice_time in notice_times
            if (pass_time := pass_times[bisect.bisect_left(pass_times, notice_time)]) in last_launch_times
        ]
    print(f"{len(ready_machines)} ready replicas, {len(pass_durations_s)} passes, {NOTICE_COUNT} notices")
    print(f"{len(delays_s)} notices led to a launch; the policy covered the others from its headroom")
    for name, values in (("pass CPU time", pass_durations_s), ("notice to launch", delays_s)):
        p50, p99, maximum = 1000 * np.quantile(values, [0.5, 0.99, 1], method="higher")
        print(f"{name}: p50 {p50:.0f} ms, p99 {p99:.0f} ms, max {maximum:.0f} ms")


if __name__ == "__main__":
    main()
