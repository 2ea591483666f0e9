"""Generates storms of several shapes on the markets of a base scenario."""

import random

from msgspec.structs import replace

from spotmesh.sim.scenario import load_scenario
from spotmesh.sim.scenario.events import ReclaimEvent


def draw_wave(generator, at_s, targets, low_fraction=0.2, high_fraction=0.9):
    return ReclaimEvent(
        at_s=at_s,
        for_s=generator.uniform(120, 1200),
        targets=targets,
        fraction=generator.uniform(low_fraction, high_fraction),
        over_s=generator.uniform(1, 150),
        notice_s=0 if generator.random() < 0.1 else None,
    )


def draw_regional_waves(generator, scenario, times_s):
    return [draw_wave(generator, at_s, [generator.choice(list(scenario.regions))]) for at_s in times_s]


def draw_long_storm(generator, scenario, start_s):
    """A wave every 2 minutes on average, for 10 to 40 minutes."""
    duration_s = generator.uniform(600, 2400)
    times_s = [start_s + generator.uniform(0, duration_s) for _ in range(round(duration_s / 120))]
    return draw_regional_waves(generator, scenario, times_s)


def draw_cascade(generator, scenario, start_s):
    """Each wave causes 0.75 further waves on average, about 2 minutes later."""
    times_s = [start_s + generator.uniform(0, 1800) for _ in range(2)]
    for at_s in times_s:
        if len(times_s) < 20:
            times_s += [at_s + generator.expovariate(1 / 120) for _ in range(3) if generator.random() < 0.25]
    return draw_regional_waves(generator, scenario, times_s)


def draw_independent_waves(generator, scenario, start_s):
    """No storm: one wave says nothing about the next."""
    times_s = [generator.uniform(0, scenario.duration_s) for _ in range(10)]
    return draw_regional_waves(generator, scenario, times_s)


def draw_cloud_squeeze(generator, scenario, start_s):
    """One cloud takes a part of all its regions, two to four times within 15 minutes."""
    cloud = generator.choice(sorted({region.cloud for region in scenario.regions.values()}))
    return [
        draw_wave(generator, start_s + generator.uniform(0, 900), [cloud], 0.15, 0.5)
        for _ in range(generator.randint(2, 4))
    ]


def draw_zone_losses(generator, scenario, start_s):
    """Six to twelve single zones are emptied within 15 minutes."""
    zones = [f"{name}/{zone}" for name, region in scenario.regions.items() for zone in region.zones]
    return [
        draw_wave(generator, start_s + generator.uniform(0, 900), [zone], 1, 1)
        for zone in generator.sample(zones, generator.randint(6, 12))
    ]


SHAPES = {
    "long": draw_long_storm,
    "cascade": draw_cascade,
    "independent": draw_independent_waves,
    "cloud": draw_cloud_squeeze,
    "zones": draw_zone_losses,
}


def generate_storm(base_file, shape, seed):
    """Return 90 minutes with unequal prices, and a change in demand that is independent of the waves."""
    generator = random.Random(f"{shape}/{seed}")
    scenario = replace(load_scenario(base_file, seed=seed), duration_s=5400)
    events = SHAPES[shape](generator, scenario, generator.uniform(300, 2700))
    rate = scenario.traffic.get_request_rate(0) * generator.uniform(0.6, 0.9)
    change_s = generator.uniform(1, 4500)
    rates = [(0, rate), (change_s, rate), (change_s + 900, rate * generator.uniform(0.9, 1.2))]
    return replace(
        scenario,
        regions={
            name: replace(region, spot_price=region.spot_price * generator.uniform(0.8, 1.2))
            for name, region in scenario.regions.items()
        },
        traffic=replace(scenario.traffic, requests_per_s=rates),
        events=sorted(events, key=lambda event: event.at_s),
    )
