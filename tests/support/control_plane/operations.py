"""Random services and operator commands with stockouts, and the properties that every such run must have."""

import contextlib
import itertools
import math
import random
from collections import Counter

from msgspec.structs import replace

from spotmesh.config.base import ConfigError
from spotmesh.config.machines import MachineTypeConfig, RegionalTypeConfig, RegionConfig, ReservationConfig
from spotmesh.config.policy import PolicyConfig
from spotmesh.controller.state.settings import InvalidChangeError, apply_change
from spotmesh.protocol.status import SettingsChange
from tests.support.control_plane.world import build_config, create_world

QUIET_DURATION_S = 130
"""Longer than every delay of the policy and the launcher without faults."""
SETTLING_TIMEOUT_S = 1200
STOCKOUT_DURATION_S = 150
STALL_WARNING = "cannot be replaced"


def scale_replica(replica, factor):
    return replace(
        replica,
        rated_streams=round(factor * replica.rated_streams),
        prefill_tokens_per_s=factor * replica.prefill_tokens_per_s,
    )


def generate_region(rng, machine_types, is_static):
    reservations = [ReservationConfig("reservation", "a", rng.randint(1, 6), 2)]
    if is_static:
        return RegionConfig("own", "earth", ["a"], None, None, 0, "fake", reservations=reservations)
    price = rng.choice([10, 10, 13])
    return RegionConfig(
        f"cloud{rng.randrange(3)}",
        rng.choice(["earth", "earth", "europe"]),
        ["a"],
        price,
        3 * price,
        30,
        "fake",
        machine_types={
            name: RegionalTypeConfig(factor * rng.choice([7, 12]), factor * 30)
            for name, factor in machine_types.items()
            if rng.random() < 0.7
        },
        reservations=reservations * (rng.random() < 0.2),
    )


def generate_config(rng):
    replica = build_config().replica
    factors = {name: factor for name, factor in (("small", 0.25), ("large", 2)) if rng.random() < 0.25}
    static_share = rng.choice([0, 0, 0, 0.4, 1])
    regions = {
        f"r{index}": generate_region(rng, factors, rng.random() < static_share)
        for index in range(rng.randint(1, 4))
    }
    scale = rng.choice([1, 1, 1, 4])
    floor = rng.randint(1, 4 * scale)
    return build_config(
        regions=regions,
        machine_types={
            name: MachineTypeConfig(scale_replica(replica, item)) for name, item in factors.items()
        },
        policy=rng.choice(["risk", "risk", "risk", "on-demand", "spothedge", "even-spread"]),
        min_ready_replicas=floor,
        min_regions=rng.randint(1, min(floor, len(regions))),
        max_replicas=floor + scale * rng.choice([0, 1, 2, 3, 4, 6, 30, 30]),
        max_hourly_cost=rng.choice([None, None, None, scale * rng.randint(20, 200)]),
        initial_replicas=rng.randint(1, 7 * scale),
    )


def generate_command(rng, config):
    """Return `settings`, `apply`, `restart` or `stockout`, and the fields that change."""
    region, floor = rng.choice(list(config.regions)), rng.randint(1, config.max_replicas % 7 + 1)
    types = {
        name: MachineTypeConfig(scale_replica(item.replica, rng.choice([0.5, 3])))
        for name, item in config.machine_types.items()
    }
    plain_regions = {name: replace(item, machine_types={}) for name, item in config.regions.items()}
    moved_region = config.regions[region]
    reservations = [replace(item, replica_count=rng.randint(1, 6)) for item in moved_region.reservations]
    resized_region = replace(moved_region, reservations=reservations)
    if not reservations:
        moved_region = replace(moved_region, zones=["b"])
    return rng.choice(
        [
            *2 * [("settings", {"revision": rng.choice("123")})],
            *2 * [("settings", {"revision": rng.choice("23"), "traffic_share": rng.choice([0.05, 0.5])})],
            *2 * [("settings", {"cordon_region": region})],
            ("settings", {"uncordon_region": region}),
            ("apply", {"max_replicas": config.min_ready_replicas + rng.choice([0, 1, 2, 4, 30])}),
            ("apply", {"min_ready_replicas": max(min(floor, config.max_replicas), config.min_regions)}),
            ("apply", {"max_hourly_cost": rng.choice([None, rng.randint(20, 200)])}),
            (
                "apply",
                {"policy": PolicyConfig(rng.choice(["risk", "on-demand", "spothedge", "even-spread"]))},
            ),
            ("apply", {"machine_types": types}),
            ("restart", {}),
            ("apply", {"regions": config.regions | {region: moved_region}}),
            ("apply", {"regions": config.regions | {region: resized_region}}),
            ("stockout", {"region": region, "capacity_types": rng.choice([["spot"], ["spot", "on-demand"]])}),
            ("apply", {"machine_types": {}, "regions": plain_regions}),
        ]
    )


class CheckedService:
    """Runs a world under constant demand, and checks every retirement."""

    def __init__(self, world):
        self.world = world
        self._stockout_end = 0.0
        self._units = {}
        """By machine, its capacity in the configuration with which it was launched."""
        for market in world.markets.values():
            market.on_launch = self._configure_machine

    def _configure_machine(self, machine):
        config, machine_type = self.world.config, machine.identity.offering.machine_type
        machine.rated_figures = config.get_replica_config(machine_type)
        self._units[machine] = config.get_capacity_units(machine_type)

    def run_command(self, kind, fields):
        """A command that the controller rejects has no effect."""
        world = self.world
        world.run_until(lambda: world.leader, 30)
        with contextlib.suppress(InvalidChangeError, ConfigError):
            if kind == "apply":
                world.apply_config(**fields)
            elif kind == "restart":
                world.restart_controllers()
            elif kind == "stockout":
                self._start_stockout(world.markets[fields["region"]], fields["capacity_types"])
            else:
                mirror = world.leader.observer.mirror
                revisions = {record.revision for record in mirror.records.values()}
                apply_change(world.config, mirror.settings, SettingsChange(**fields), None, (), revisions)
                world.change_settings(**fields)

    def _start_stockout(self, market, capacity_types):
        """Reclaim the spot machines, and sell none of capacity_types for STOCKOUT_DURATION_S."""
        for name in capacity_types:
            market.capacity[name] = 0
            self.world.schedule(STOCKOUT_DURATION_S, market.capacity.update, {name: 1000})
        for machine in market.list_existing_machines():
            if machine.identity.offering.capacity_type == "spot":
                market.end_machine(machine, "reclaimed")
        self._stockout_end = self.world.now + STOCKOUT_DURATION_S

    def _get_settings(self):
        return next(iter(self.world.controllers.values())).observer.mirror.settings

    def _list_stable_machines(self, machines):
        settings = self._get_settings()
        excluded = {*settings.withdrawn_revisions, settings.canary and settings.canary.revision}
        return [machine for machine in machines if machine.identity.revision not in excluded]

    def _meets_floor(self, machines):
        config, regions = self.world.config, [machine.identity.offering.region for machine in machines]
        return len(regions) >= config.min_ready_replicas and len(set(regions)) >= config.min_regions

    def list_resident_regions(self):
        regions, cordoned_regions = self.world.config.regions, self._get_settings().cordoned_regions
        return [
            name for name in regions if regions[name].geography == "europe" and name not in cordoned_regions
        ]

    def _count_slots(self):
        """Return, for each region that is not cordoned, the machines that fit."""
        return [
            math.inf
            if region.get_machine_types()
            else sum(item.replica_count for item in region.reservations)
            for name, region in self.world.config.regions.items()
            if name not in self._get_settings().cordoned_regions
        ]

    def run_for(self, duration_s):
        world = self.world
        for _ in range(duration_s):
            before, machine_count = world.list_ready_machines(), len(world.list_running_machines())
            world.run_for(1)
            before, after = map(self._list_stable_machines, (before, world.list_ready_machines()))
            if set(before) <= set(after):
                continue
            assert self._meets_floor(after) or not self._meets_floor(before), "a retirement broke the floor"
            config = world.config
            is_limited = (
                config.max_hourly_cost
                or sum(self._count_slots()) < math.inf
                or machine_count >= config.max_replicas - 1
            )
            units = sum(map(self._units.get, after))
            assert is_limited or units >= world.demand_replicas - 0.5, "a retirement caused refusals"

    def run_until_settled(self):
        world, states, quiet_s = self.world, None, 0
        for elapsed_s in itertools.count(step=5):
            assert elapsed_s < SETTLING_TIMEOUT_S, "the fleet does not settle"
            self.run_for(5)
            previous_states, states = states, [(item.slot_id, item.state) for item in world.read_records()]
            quiet_s = quiet_s + 5 if states == previous_states and world.now > self._stockout_end else 0
            if quiet_s >= QUIET_DURATION_S:
                return

    def check_settled_fleet(self):
        world, settings, slot_counts = self.world, self._get_settings(), self._count_slots()
        config, status, machines = world.config, world.leader.get_status(), world.list_running_machines()
        stable_machines, floor = self._list_stable_machines(machines), config.min_ready_replicas
        slot_count = min(sum(slot_counts), config.max_replicas)
        assert len(machines) <= config.max_replicas, "the fleet exceeds max_replicas"
        assert self._meets_floor(stable_machines) or slot_count < floor, "the floor is missed"
        outdated = [
            item
            for item in (machine.identity for machine in machines)
            if item.revision not in (status.revision, settings.canary and settings.canary.revision)
            or item.offering.region in settings.cordoned_regions
            or item.offering.machine_type not in ("", *config.machine_types)
        ]
        if outdated:
            # A host that is its region's only one may be all that gives the floor that region.
            is_region_blocked = config.min_regions > sum(count > 1 for count in slot_counts)
            needs_cordoned_hosts = sum(slot_counts) < world.demand_replicas and all(
                item.offering.region in settings.cordoned_regions for item in outdated
            )
            is_blocked = slot_count <= floor or is_region_blocked or needs_cordoned_hosts
            assert is_blocked or self._has_unreachable_quotas(), "a command does not finish"
            assert any(STALL_WARNING in item for item in status.warnings), "no warning names the stall"
        self._check_canary(status, slot_count - len(stable_machines))
        if not outdated:
            self._check_size(status, stable_machines, slot_count)

    def _has_unreachable_quotas(self):
        """Under even-spread, no pool makes up for one whose small machines would not fit max_replicas."""
        return self.world.config.policy.name == "even-spread" and bool(self.world.config.machine_types)

    def _check_canary(self, status, free_count):
        canary = status.settings.canary
        if canary and canary.revision not in status.ready_replicas_by_revision:
            is_limited = self.world.config.max_hourly_cost or free_count < 3
            assert is_limited, "the canary does not start"
            assert any("leaves room" in item for item in status.warnings), "no warning names the limit"

    def _check_reserve(self, machines):
        config, floor = self.world.config, self.world.config.min_ready_replicas
        cordoned_regions = self._get_settings().cordoned_regions
        clouds = {
            item.cloud
            for name, item in config.regions.items()
            if item.spot_price and name not in cordoned_regions
        }
        counts = Counter(config.regions[item.identity.offering.region].cloud for item in machines)
        if len(clouds) > 1 and len(machines) < config.max_replicas:
            assert counts.total() - max(counts.values()) >= floor, "the reserve is missing beside a free slot"

    def _check_size(self, status, machines, slot_count):
        config = self.world.config
        self._check_reserve(machines)
        if config.max_hourly_cost is None:
            units = sum(map(self._units.get, machines))
            is_served = units >= self.world.demand_replicas - 0.5 or self._has_unreachable_quotas()
            assert is_served or len(machines) >= slot_count, "the demand is not met"
            if self.world.routers["router"] and (regions := self.list_resident_regions()):
                has_replica = any(item.identity.offering.region in regions for item in machines)
                assert has_replica or slot_count <= config.min_ready_replicas, "a geography has no replica"
        elif status.cost.hourly_cost > max(config.max_hourly_cost, config.reserved_hourly_cost):
            bought = [
                item.identity.offering for item in machines if not item.identity.offering.reservation_id
            ]
            counts = Counter(config.regions[item.region].cloud for item in bought)
            max_count = 2 * config.min_ready_replicas + config.min_regions
            assert counts.total() <= max_count, "more than the floor and its reserve exceed max_hourly_cost"
            assert len(machines) == len(self.world.list_running_machines()) or not any(
                not item.identity.offering.reservation_id
                for item in set(self.world.list_running_machines()) - set(machines)
            ), "the canary exceeds max_hourly_cost"


def run_random_operations(seed, log=lambda *arguments: None):
    rng = random.Random(seed)
    config = generate_config(rng)
    log(config)
    with create_world(config, seed, controller_count=1) as world:
        service = CheckedService(world)
        if (share := random.Random(-seed).choice([0, 0, 0, 0.1, 0.6])) and service.list_resident_regions():
            log(world.now, ("resident", {"share": share}))
            stream_count = int(share * (world.demand_replicas - 0.5) * config.replica.rated_streams)
            world.routers["router"] = {"resident_stream_counts": {"europe": stream_count}}
        try:
            service.run_for(60)
            for _ in range(rng.randint(0, 4)):
                command = generate_command(rng, world.config)
                log(world.now, command)
                service.run_command(*command)
                service.run_for(rng.choice([3, 20, 90]))
            service.run_until_settled()
            service.check_settled_fleet()
        finally:
            log(world)
