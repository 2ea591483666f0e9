"""What an operator would know about a scenario: the only part that reaches controllers and routers."""

from collections.abc import Mapping
from datetime import UTC, datetime

from spotmesh.config.machines import (
    MachineTypeConfig,
    RegionalTypeConfig,
    RegionConfig,
    ReplicaConfig,
    ReservationConfig,
)
from spotmesh.config.schedule import ScheduleConfig
from spotmesh.config.service import FleetConfig
from spotmesh.sim.scenario.conversations import load_conversations
from spotmesh.sim.scenario.lengths import Lengths, load_lengths
from spotmesh.sim.scenario.machine_types import get_price_steps, get_replica_spec
from spotmesh.sim.scenario.schema import RegionSpec, ReplicaSpec, Scenario


def compute_mean_stream_s(scenario: Scenario, lengths: Lengths) -> float:
    """Return the mean duration of a stream at rated speed. A client that hangs up does so halfway."""
    answer_s = lengths.mean_output_tokens / scenario.replica.tokens_per_s
    return scenario.replica.first_token_s + answer_s * (1 - scenario.traffic.disconnect_share / 2)


def compute_kv_share(scenario: Scenario, lengths: Lengths) -> float:
    """Return the share of replica.kv_tokens that an open stream holds, on average over streams and time."""
    replica, disconnect_share = scenario.replica, scenario.traffic.disconnect_share
    if replica.kv_tokens is None:
        return 0.0
    token_seconds = 0.0
    for prompt_tokens, output_tokens in zip(lengths.prompt_tokens, lengths.output_tokens, strict=True):
        # A hang-up at a uniform position leaves half of the answer's time, and a third of its output's area.
        answer_s = output_tokens / replica.tokens_per_s
        token_seconds += prompt_tokens * (replica.first_token_s + answer_s * (1 - disconnect_share / 2))
        token_seconds += output_tokens / 2 * answer_s * (1 - disconnect_share * 2 / 3)
    stream_seconds = len(lengths.prompt_tokens) * compute_mean_stream_s(scenario, lengths)
    return token_seconds / stream_seconds / replica.kv_tokens


def derive_fleet_config(scenario: Scenario, market_addresses: Mapping[str, str] | None = None) -> FleetConfig:
    """market_addresses maps each region to its market's HOST:PORT; the offline simulator has none."""
    service, replica = scenario.service, scenario.replica
    lengths = load_lengths(scenario)
    conversations = scenario.traffic.conversations
    miss_share = load_conversations(conversations).miss_shares[0] if conversations else 1.0
    stream_s = compute_mean_stream_s(scenario, lengths)
    initial_load = scenario.traffic.get_request_rate(0) * max(
        stream_s / replica.rated_streams,
        stream_s * compute_kv_share(scenario, lengths),
        lengths.mean_prompt_tokens * miss_share / replica.prefill_tokens_per_s,
    )
    return FleetConfig(
        ttft_target_s=service.ttft_target_s,
        min_ready_replicas=service.min_ready_replicas,
        min_regions=service.min_regions,
        max_replicas=service.max_replicas,
        initial_replicas=initial_load if service.initial_replicas is None else service.initial_replicas,
        initial_resident_shares=scenario.traffic.get_resident_shares(0),
        replica=_derive_replica_config(replica),
        machine_types={
            name: MachineTypeConfig(_derive_replica_config(get_replica_spec(scenario, name)))
            for name in scenario.machine_types
        },
        regions={
            name: RegionConfig(
                cloud=region.cloud,
                geography=region.geography,
                zones=list(region.zones),
                spot_price=region.spot_price,
                on_demand_price=region.on_demand_price,
                notice_s=region.notice_s,
                provider="market",
                provider_options={"address": market_addresses[name]} if market_addresses else {},
                machine_types={
                    machine_type: _derive_regional_type(scenario, name, machine_type)
                    for machine_type in region.list_machine_types()[1:]
                },
                reservations=_derive_reservations(region),
            )
            for name, region in scenario.regions.items()
        },
        round_trip_ms=scenario.round_trip_ms,
        max_hourly_cost=service.max_hourly_cost,
    )


def derive_schedules(scenario: Scenario, time_zero: float) -> dict[str, ScheduleConfig]:
    """They are apart from the rest of the configuration, which is written before time_zero is known."""
    return {
        f"announced-{index}": ScheduleConfig(
            replicas=item.replicas,
            duration_s=item.for_s,
            start_time=datetime.fromtimestamp(time_zero + item.at_s, UTC),
        )
        for index, item in enumerate(scenario.service.schedule)
    }


def _derive_reservations(region: RegionSpec) -> list[ReservationConfig]:
    if not region.reserved_capacity or not region.zones:
        return []
    return [
        ReservationConfig("reserved", next(iter(region.zones)), region.reserved_capacity, region.spot_price)
    ]


def _derive_replica_config(replica: ReplicaSpec) -> ReplicaConfig:
    return ReplicaConfig(
        load_time_s=replica.load_time_s,
        rated_streams=replica.rated_streams,
        tokens_per_s=replica.tokens_per_s,
        first_token_s=replica.first_token_s,
        prefill_tokens_per_s=replica.prefill_tokens_per_s,
    )


def _derive_regional_type(scenario: Scenario, region: str, machine_type: str) -> RegionalTypeConfig:
    zones = [
        name for name, zone in scenario.regions[region].zones.items() if machine_type in zone.machine_types
    ]
    return RegionalTypeConfig(
        spot_price=get_price_steps(scenario, region, machine_type, "spot")[0][1],
        on_demand_price=get_price_steps(scenario, region, machine_type, "on-demand")[0][1],
        zones=zones or None,
    )
