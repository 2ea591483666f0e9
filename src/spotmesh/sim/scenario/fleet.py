"""What an operator would know about a scenario: the only part that reaches controllers and routers."""

from collections.abc import Mapping

from spotmesh.config.service import FleetConfig, RegionConfig, ReplicaConfig
from spotmesh.sim.scenario.conversations import load_conversations
from spotmesh.sim.scenario.lengths import Lengths, load_lengths
from spotmesh.sim.scenario.schema import Scenario


def compute_mean_stream_s(scenario: Scenario, lengths: Lengths) -> float:
    """Return the mean duration of a stream at rated speed. A client that hangs up does so halfway."""
    answer_s = lengths.mean_output_tokens / scenario.replica.tokens_per_s
    return scenario.replica.first_token_s + answer_s * (1 - scenario.traffic.disconnect_share / 2)


def derive_fleet_config(scenario: Scenario, market_addresses: Mapping[str, str] | None = None) -> FleetConfig:
    """market_addresses maps each region to its market's HOST:PORT; the offline simulator has none."""
    service, replica = scenario.service, scenario.replica
    lengths = load_lengths(scenario)
    conversations = scenario.traffic.conversations
    miss_share = load_conversations(conversations).miss_shares[0] if conversations else 1.0
    replicas_per_request_rate = max(
        compute_mean_stream_s(scenario, lengths) / replica.rated_streams,
        lengths.mean_prompt_tokens * miss_share / replica.prefill_tokens_per_s,
    )
    return FleetConfig(
        ttft_target_s=service.ttft_target_s,
        min_ready_replicas=service.min_ready_replicas,
        min_regions=service.min_regions,
        max_replicas=service.max_replicas,
        initial_replicas=scenario.traffic.get_request_rate(0) * replicas_per_request_rate,
        replica=ReplicaConfig(
            load_time_s=replica.load_time_s,
            rated_streams=replica.rated_streams,
            tokens_per_s=replica.tokens_per_s,
            first_token_s=replica.first_token_s,
            prefill_tokens_per_s=replica.prefill_tokens_per_s,
        ),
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
            )
            for name, region in scenario.regions.items()
        },
        round_trip_ms=scenario.round_trip_ms,
    )
