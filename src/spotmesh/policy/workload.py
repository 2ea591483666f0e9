"""Converts offered streams and prompt tokens to replicas at rated load."""

import math
from typing import NamedTuple

import msgspec

from spotmesh.config.service import ReplicaConfig
from spotmesh.policy.base import Demand

PREFILL_RESERVE_PER_CACHED_SHARE = 0.37
"""Times cached_token_share, the share of the prefill rate that stays unused. A request that a busy replica
passes on misses the cache, which makes others busy. With 89% cached, that starts at 67% utilization."""
COLD_LOAD_PER_CACHED_SHARE = 0.3
"""Times cached_token_share, the extra replicas per lost one that prefill its conversations again."""
AFFINITY_RESERVE_PER_COLD_LOAD = 0.18
"""Times (loss_factor - 1), the share of the demand that must stay idle after a wave, so that a conversation
finds room on the replica that has its cache. About 4% at 89% cached (journal/decisions/cache-headroom.md)."""


class ReplicaDemand(NamedTuple):
    replicas: float
    cold_replicas: float
    """What prefill needs until the caches of new conversations are warm."""
    work_ratio: float
    """`replicas` over what the same requests would need at the previous cached share."""
    loss_factor: float
    """The capacity that the loss of one replica costs: above 1 where its cache is lost with it."""


class WorkloadState(msgspec.Struct):
    peak_cached_share: float = 0.0
    """Decays to the current share with a time constant of timescale_s."""
    updated_at: float = 0.0


class WorkloadModel:
    def __init__(self, replica: ReplicaConfig, timescale_s: float) -> None:
        self._replica = replica
        self._timescale_s = timescale_s
        self._previous_prefill_factor: float | None = None

    def convert_demand(self, now: float, demand: Demand, state: WorkloadState) -> ReplicaDemand:
        cached_share = demand.cached_token_share
        decay = math.exp(-abs(now - state.updated_at) / self._timescale_s)
        state.peak_cached_share = cached_share + decay * max(state.peak_cached_share - cached_share, 0.0)
        state.updated_at = now
        # A recent fall in the share may be the misses that the reserve is for, so it draws on the reserve.
        prefill_factor = max(_compute_prefill_factor(state.peak_cached_share), 1 - cached_share)
        previous_factor = self._previous_prefill_factor or prefill_factor
        self._previous_prefill_factor = prefill_factor

        uncached_replicas = demand.prompt_tokens_per_s / self._replica.prefill_tokens_per_s
        prefill_replicas = prefill_factor * uncached_replicas
        stream_replicas = demand.stream_count / self._replica.rated_streams
        replicas = max(stream_replicas, prefill_replicas)
        previous_replicas = max(stream_replicas, previous_factor * uncached_replicas)
        cold_factor = _compute_prefill_factor(cached_share - demand.cold_token_share)
        return ReplicaDemand(
            replicas=replicas,
            cold_replicas=cold_factor * uncached_replicas,
            work_ratio=replicas / previous_replicas if previous_replicas else 1.0,
            loss_factor=1 + COLD_LOAD_PER_CACHED_SHARE * cached_share * prefill_replicas / (replicas or 1.0),
        )


def _compute_prefill_factor(cached_share: float) -> float:
    """Return the prefill capacity to plan per prompt token, with the reserve."""
    return (1 - cached_share) / (1 - PREFILL_RESERVE_PER_CACHED_SHARE * cached_share)
