"""What can happen to the fleet. Each function schedules an event, and returns the time until it is over."""

import random
from functools import partial

from spotmesh.sim.scenario.events import ReclaimEvent
from spotmesh.sim.scenario.targets import resolve_targets


def reclaim_replicas(fleet, clients, *, share, notice_s, over_s, is_local=False):
    """is_local takes them all from the first origin's geography, and otherwise evenly from every region."""
    count = round(share * len(fleet.machines))
    machines = sorted(fleet.machines, key=lambda each: (each.entry.region, random.random()))
    if is_local:
        regions, geography = fleet.scenario.regions, next(iter(fleet.scenario.traffic.origins))
        machines = [each for each in machines if regions[each.entry.region].geography == geography]
    targets = [machines[index * len(machines) // count] for index in range(count)]
    random.shuffle(targets)
    for index, machine in enumerate(targets):
        fleet.loop.call_later(index * over_s / count, machine.reclaim, notice_s)
    return over_s + notice_s


def play_scenario_reclaims(fleet, clients):
    """For --cold. Each lost replica is replaced in its region, one load time after its notice."""
    scenario, loop = fleet.scenario, fleet.loop

    def reclaim_machines(event):
        regions = {region for region, _ in resolve_targets(scenario, event.targets)}
        machines = [each for each in fleet.machines if each.is_alive and each.entry.region in regions]
        targets = random.sample(machines, max(1, round(event.fraction * len(machines))))
        for index, machine in enumerate(targets):
            region, delay_s = machine.entry.region, index * event.over_s / len(targets)
            notice_s = scenario.regions[region].notice_s if event.notice_s is None else event.notice_s
            loop.call_later(delay_s, machine.reclaim, notice_s)
            loop.call_later(delay_s + scenario.replica.load_time_s, fleet.add_machine, region)

    for event in scenario.events:
        if isinstance(event, ReclaimEvent):
            loop.call_at(event.at_s, reclaim_machines, event)
    return scenario.duration_s - loop.now


def multiply_traffic(fleet, clients, *, factor, for_s):
    """The added requests are of new users, and are not scored."""
    clients.surge_count = factor - 1
    fleet.loop.call_later(for_s, setattr, clients, "surge_count", 0)
    return for_s


def slow_replicas(fleet, clients, *, share, speed, for_s):
    for machine in random.sample(fleet.machines, round(share * len(fleet.machines))):
        machine.engine.speed = speed
        fleet.loop.call_later(for_s, setattr, machine.engine, "speed", 1.0)
    return for_s


def starve_host(fleet, clients, *, for_s):
    """As on a host that withholds CPU time: each replica is slow for a second, a fifth of the time."""
    for machine in fleet.machines:
        for _ in range(round(for_s / 5)):
            delay_s = random.uniform(0, for_s - 1)
            fleet.loop.call_later(delay_s, setattr, machine.engine, "speed", 0.2)
            fleet.loop.call_later(delay_s + 1, setattr, machine.engine, "speed", 1.0)
    return for_s


def pause_hosts(fleet, clients, *, host_count, for_s):
    """The replicas of a host pause together, for 0.3 to 2 s at a time and about a sixth of the time."""

    def pause_machines(machines, duration_s):
        for machine in machines:
            machine.paused_until = max(machine.paused_until, fleet.loop.now + duration_s)

    machines = random.sample(fleet.machines, len(fleet.machines))
    for index in range(host_count):
        for start_s in range(0, for_s, 7):
            delay_s, duration_s = start_s + random.uniform(0, 5), random.uniform(0.3, 2)
            fleet.loop.call_later(delay_s, pause_machines, machines[index::host_count], duration_s)
    return for_s


def stall_workers(fleet, clients, *, share, stall_s, for_s):
    """Those workers are stopped for stall_s at a time, for half of the time."""
    for worker in random.sample(fleet.workers, max(1, round(share * len(fleet.workers)))):
        for index in range(round(for_s / stall_s / 2)):
            start_s = fleet.loop.now + (2 * index + random.random()) * stall_s
            fleet.loop.call_at(start_s, setattr, worker, "paused_until", start_s + stall_s)
    return for_s


def schedule_stalls(loop, processes, *, for_s, share, stall_s):
    """Each process waits for a CPU for that share of the time, in stalls with a mean of stall_s."""
    ends_at = loop.now + for_s

    def stall_process(process, generator):
        if loop.now < ends_at:
            duration_s = stall_s * generator.lognormvariate(-0.5, 1)
            process.paused_until = max(process.paused_until, loop.now + duration_s)
            running_s = generator.expovariate(share / (1 - share) / stall_s)
            loop.call_later(duration_s + running_s, stall_process, process, generator)

    for process in processes:
        # With a generator per process, every version of the router meets the same stalls.
        generator = random.Random(random.getrandbits(64))
        loop.call_later(generator.uniform(0, 3 * stall_s), stall_process, process, generator)


def starve_agents(fleet, clients, *, replica_share, for_s, is_local=False, hang_s=0.0, **stall_options):
    """is_local takes the replicas from the end of the list of regions, so they fill whole geographies.

    With hang_s, a quarter of them finally stop for that long without closing their links, and then die.
    """
    regions = list(fleet.scenario.regions)
    machines = random.sample(fleet.machines, len(fleet.machines))
    if is_local:
        machines.sort(key=lambda machine: -regions.index(machine.entry.region))
    machines = machines[: round(replica_share * len(machines))]
    schedule_stalls(fleet.loop, machines, for_s=for_s, **stall_options)
    for machine in machines[::4] if hang_s else ():
        fleet.loop.call_later(for_s, setattr, machine, "paused_until", fleet.loop.now + for_s + hang_s + 1)
        fleet.loop.call_later(for_s + hang_s, machine.reclaim, 0)
    return for_s + hang_s


def starve_processes(fleet, clients, *, for_s, read_wait_s, refusal_share=0.0, **stall_options):
    """All agents and workers stall. Workers also read requests read_wait_s late, and refuse refusal_share."""

    def set_backlogs(wait_s, refused_share):
        for worker in fleet.workers:
            worker.read_wait_s, worker.refusal_share = wait_s, refused_share

    schedule_stalls(fleet.loop, (*fleet.machines, *fleet.workers), for_s=for_s, **stall_options)
    set_backlogs(read_wait_s, refusal_share)
    fleet.loop.call_later(for_s, set_backlogs, 0.0, 0.0)
    return for_s


def clear_caches(fleet, clients, *, share):
    """The agents do not notice, and predict hits."""
    for machine in random.sample(fleet.machines, round(share * len(fleet.machines))):
        machine.engine.cache.clear()
    return 0.0


EVENTS = {
    "none": lambda fleet, clients: 0.0,
    "scenario": play_scenario_reclaims,
    "notice-8": partial(reclaim_replicas, share=0.08, notice_s=30, over_s=90, is_local=True),
    "notice-20": partial(reclaim_replicas, share=0.2, notice_s=30, over_s=1),
    "notice-33": partial(reclaim_replicas, share=1 / 3, notice_s=30, over_s=1),
    "kill-2": partial(reclaim_replicas, share=0.02, notice_s=0, over_s=2, is_local=True),
    "kill-7": partial(reclaim_replicas, share=0.07, notice_s=0, over_s=2),
    "kill-8": partial(reclaim_replicas, share=0.08, notice_s=0, over_s=90, is_local=True),
    "kill-20": partial(reclaim_replicas, share=0.2, notice_s=0, over_s=1),
    "surge": partial(multiply_traffic, factor=2, for_s=5),
    "slow-fleet": partial(slow_replicas, share=1.0, speed=0.5, for_s=20),
    "slow-third": partial(slow_replicas, share=1 / 3, speed=0.5, for_s=20),
    "stall-workers": partial(stall_workers, share=1 / 6, stall_s=1.0, for_s=20),
    "starve-host": partial(starve_host, for_s=20),
    "pause-hosts": partial(pause_hosts, host_count=2, for_s=28),
    "starve-few": partial(starve_agents, replica_share=0.08, for_s=60, share=0.6, stall_s=0.2),
    "starve-geography": partial(
        starve_agents, replica_share=0.25, for_s=40, is_local=True, share=0.75, stall_s=0.3
    ),
    "starve-all": partial(starve_agents, replica_share=1.0, for_s=30, share=0.4, stall_s=0.1),
    "starve-then-hang": partial(
        starve_agents, replica_share=0.17, for_s=15, hang_s=6, share=0.75, stall_s=0.3
    ),
    "starve-processes": partial(starve_processes, for_s=25, share=0.7, stall_s=0.13, read_wait_s=0.3),
    "slow-workers": partial(starve_processes, for_s=40, share=1 / 3, stall_s=0.04, read_wait_s=0.4),
    "refusing-workers": partial(
        starve_processes, for_s=40, share=1 / 3, stall_s=0.04, read_wait_s=0.05, refusal_share=0.25
    ),
    "clear-20": partial(clear_caches, share=0.2),
    "clear-all": partial(clear_caches, share=1.0),
}
