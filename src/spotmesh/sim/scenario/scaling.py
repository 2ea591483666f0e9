"""The flags --fleet-scale and --stream-scale."""

import math

from msgspec.structs import replace

from spotmesh.config.base import ConfigError
from spotmesh.sim.scenario.events import Event, KillEvent, PartitionEvent, PauseEvent
from spotmesh.sim.scenario.schema import Curve, RegionSpec, Scenario

MIN_SCALE, MAX_SCALE = 1e-6, 1e3


def scale_count(count: float, factor: float) -> int:
    """Round the product up, ignoring floating-point error: 100 x 0.07 is 7, not 8."""
    return math.ceil(round(count * factor, 9))


def scale_scenario(scenario: Scenario, fleet_scale: float, stream_scale: float) -> Scenario:
    for flag, factor in ("fleet_scale", fleet_scale), ("stream_scale", stream_scale):
        if not MIN_SCALE <= factor <= MAX_SCALE:
            raise ConfigError(f"{flag} is {factor}; expected {MIN_SCALE:g} to {MAX_SCALE:g}")
    service, replica, traffic = scenario.service, scenario.replica, scenario.traffic
    min_ready_replicas = max(
        scale_count(service.min_ready_replicas, fleet_scale),
        min(service.min_regions, service.min_ready_replicas),
    )
    if traffic.conversations is not None and stream_scale != 1:
        raise ConfigError("--stream-scale does not apply to traffic.conversations; use --fleet-scale")

    def scale_rates(curve: Curve) -> Curve:
        return [(time_s, rate * fleet_scale * stream_scale) for time_s, rate in curve]

    return replace(
        scenario,
        fleet_scale=float(fleet_scale),
        stream_scale=float(stream_scale),
        service=replace(
            service,
            min_ready_replicas=min_ready_replicas,
            max_replicas=max(scale_count(service.max_replicas, fleet_scale), service.min_regions),
            initial_replicas=service.initial_replicas and scale_count(service.initial_replicas, fleet_scale),
            max_hourly_cost=service.max_hourly_cost and service.max_hourly_cost * fleet_scale,
            schedule=[replace(item, replicas=item.replicas * fleet_scale) for item in service.schedule],
        ),
        overflow=scenario.overflow
        and replace(
            scenario.overflow,
            max_streams=scale_count(scenario.overflow.max_streams, fleet_scale * stream_scale),
        ),
        replica=replace(
            replica,
            rated_streams=scale_count(replica.rated_streams, stream_scale),
            prefill_tokens_per_s=replica.prefill_tokens_per_s * stream_scale,
        ),
        regions={name: _scale_region(region, fleet_scale) for name, region in scenario.regions.items()},
        traffic=replace(
            traffic,
            requests_per_s=scale_rates(traffic.requests_per_s),
            flex_requests_per_s=scale_rates(traffic.flex_requests_per_s),
        ),
        events=[_scale_event(event, fleet_scale) for event in scenario.events],
    )


def _scale_region(region: RegionSpec, fleet_scale: float) -> RegionSpec:
    api_scale = max(1.0, fleet_scale)
    return replace(
        region,
        on_demand_capacity=scale_count(region.on_demand_capacity, fleet_scale),
        api_calls_per_s=region.api_calls_per_s * api_scale,
        api_burst=scale_count(region.api_burst, api_scale),
        reserved_capacity=scale_count(region.reserved_capacity, fleet_scale),
        zones={
            name: replace(
                zone,
                spot_capacity=scale_count(zone.spot_capacity, fleet_scale),
                machine_types={
                    machine_type: replace(pool, spot_capacity=scale_count(pool.spot_capacity, fleet_scale))
                    for machine_type, pool in zone.machine_types.items()
                },
            )
            for name, zone in region.zones.items()
        },
    )


def _scale_event(event: Event, fleet_scale: float) -> Event:
    if (
        isinstance(event, KillEvent | PauseEvent | PartitionEvent)
        and event.role == "replica"
        and isinstance(event.count, int)
    ):
        return replace(event, count=scale_count(event.count, fleet_scale))
    return event
