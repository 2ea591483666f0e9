"""Offered load in each second, shared by the traffic generator, the checker and the offline simulator."""

import math
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from spotmesh.sim.scenario.conversations import load_conversations
from spotmesh.sim.scenario.fleet import compute_kv_share, compute_mean_stream_s
from spotmesh.sim.scenario.lengths import load_lengths
from spotmesh.sim.scenario.schema import Scenario

NOISE_STREAM = 0x6E6F6973
"""Separates the noise from other random streams with the same seed."""


@dataclass(frozen=True)
class OfferedLoad:
    """Of standard requests. Index i describes the second from time i to i + 1, up to duration_s."""

    requests_per_s: NDArray[np.float64]
    stream_counts: NDArray[np.float64]
    """Net of hang-ups, in the steady state: as if traffic had also run before time 0."""
    prompt_tokens_per_s: NDArray[np.float64]
    """With conversations, only those that an infinite cache, empty at time 0, would miss."""
    needed_replicas: NDArray[np.float64]
    """The largest of the needs by streams, by prompt tokens and by KV memory, and min_ready_replicas."""
    demand_replicas: NDArray[np.float64]
    """The same without min_ready_replicas."""


def compute_request_rates(scenario: Scenario) -> NDArray[np.float64]:
    """Return the Poisson rate of each second, including the seeded noise."""
    rates = _interpolate_rates(scenario)
    generator = np.random.default_rng([scenario.seed, NOISE_STREAM])
    factors = generator.normal(1.0, scenario.traffic.rate_noise, len(rates))
    return np.asarray(rates * np.maximum(factors, 0.0))


def compute_miss_shares(scenario: Scenario) -> NDArray[np.float64]:
    """Return the expected share of each second's prompt tokens that an infinite cache would miss."""
    rates = _interpolate_rates(scenario)
    if scenario.traffic.conversations is None:
        return np.ones_like(rates)
    shares = np.array(load_conversations(scenario.traffic.conversations).miss_shares)
    # Users begin when the rate first reaches their level, and miss more while their earlier turns are few.
    peak_rates = np.maximum.accumulate(rates)
    excess_rates = np.convolve(np.diff(peak_rates, prepend=0.0), shares - shares[-1])[: len(rates)]
    return np.asarray(shares[-1] + excess_rates / np.maximum(peak_rates, 1e-12))


def _interpolate_rates(scenario: Scenario) -> NDArray[np.float64]:
    times_s, rates = np.array(scenario.traffic.requests_per_s, dtype=np.float64).T
    return np.asarray(np.interp(np.arange(math.ceil(scenario.duration_s)) + 0.5, times_s, rates))


def compute_offered_load(scenario: Scenario) -> OfferedLoad:
    lengths = load_lengths(scenario)
    rates = compute_request_rates(scenario)
    # The streams open at a moment are the arrivals of the last mean stream duration.
    stream_s = compute_mean_stream_s(scenario, lengths)
    boundaries_s = np.arange(len(rates) + 1.0)
    arrival_counts = np.concatenate(([0.0], np.cumsum(rates)))
    window_starts_s = boundaries_s[1:] - stream_s
    earlier_counts = np.interp(window_starts_s, boundaries_s, arrival_counts)
    earlier_counts += np.minimum(window_starts_s, 0.0) * scenario.traffic.get_request_rate(0)
    stream_counts = arrival_counts[1:] - earlier_counts
    prompt_tokens_per_s = rates * lengths.mean_prompt_tokens * compute_miss_shares(scenario)
    demand_replicas = np.maximum(
        np.maximum(
            stream_counts / scenario.replica.rated_streams,
            stream_counts * compute_kv_share(scenario, lengths),
        ),
        prompt_tokens_per_s / scenario.replica.prefill_tokens_per_s,
    )
    needed_replicas = demand_replicas.clip(min=scenario.service.min_ready_replicas)
    return OfferedLoad(rates, stream_counts, prompt_tokens_per_s, needed_replicas, demand_replicas)


def get_overflow_units(scenario: Scenario) -> float:
    """Return the overflow endpoint's limit, in replicas of the default type."""
    return scenario.overflow.max_streams / scenario.replica.rated_streams if scenario.overflow else 0.0


def compute_reference_bill(
    scenario: Scenario, needed_replicas: NDArray[np.float64], start_s: float = 0.0
) -> float:
    """Return the denominator of relative cost: needed_replicas per second at the mean on-demand price."""
    durations_s = np.diff(np.arange(len(needed_replicas) + 1.0).clip(start_s, scenario.duration_s))
    return float(np.sum(needed_replicas * durations_s)) / 3600 * scenario.mean_on_demand_price
