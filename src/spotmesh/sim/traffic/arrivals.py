"""The schedule of requests. No I/O.

Every generator draws the same arrivals for the whole run, a short slice at a time, and keeps its own share.
So the seed alone decides the traffic, however many generators and hosts play it.
"""

import math
from collections.abc import Iterator
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from spotmesh.config.base import ConfigError
from spotmesh.sim.records import RunMetadata
from spotmesh.sim.scenario import Scenario
from spotmesh.sim.scenario.demand import compute_request_rates
from spotmesh.sim.scenario.lengths import load_lengths

SLICES_PER_S = 10
MAX_DUPLICATE_DELAY_S = 10.0
COMPLETIONS_SHARE = 0.1
"""These requests go to /v1/completions, and the others to /v1/chat/completions."""
_ARRIVAL_STREAM = 0x61727276

_Floats = NDArray[np.float64]


class Arrival(NamedTuple):
    due_s: float
    seed: int
    """62 bits that decide the request's ID, its prompt and its client's later choices."""
    geography: str
    router_index: int
    prompt_tokens: int
    output_tokens: int
    tenant: int
    is_chat: bool
    retries_blindly: bool
    duplicate_delay_s: float
    """Negative if the client sends no duplicate."""
    hang_up_tokens: int
    """The client hangs up after this many tokens. 0: never."""
    pause_tokens: int
    """The client stops reading for a while after this many tokens. 0: never."""


class ArrivalSchedule:
    def __init__(self, scenario: Scenario) -> None:
        self._scenario = scenario
        self._rates = compute_request_rates(scenario)
        lengths = load_lengths(scenario)
        self._prompt_tokens = np.array(lengths.prompt_tokens)
        self._output_tokens = np.array(lengths.output_tokens)
        traffic = scenario.traffic
        ranks = np.arange(1.0, traffic.tenant_count + 1)
        self._tenant_bounds = np.cumsum(ranks**-traffic.tenant_zipf_exponent)

    def iterate_arrivals(self, share: "GeneratorShare") -> Iterator[Arrival]:
        """Yield the share's arrivals in order of time."""
        for slice_index in range(math.ceil(self._scenario.duration_s * SLICES_PER_S)):
            yield from self._draw_slice(slice_index, share)

    def _draw_slice(self, slice_index: int, share: "GeneratorShare") -> list[Arrival]:
        traffic = self._scenario.traffic
        rng = np.random.default_rng([self._scenario.seed, _ARRIVAL_STREAM, slice_index])
        count = rng.poisson(self._rates[slice_index // SLICES_PER_S] / SLICES_PER_S)
        due_s = (slice_index + np.sort(rng.random(count))) / SLICES_PER_S
        seeds = rng.integers(1 << 62, size=count)
        draws = rng.random((count, 10))

        origin_shares = traffic.get_origin_shares((slice_index + 0.5) / SLICES_PER_S)
        router_indexes = share.choose_routers(origin_shares, draws[:, 0])
        is_kept = share.owns(router_indexes, draws[:, 1]) & (due_s < self._scenario.duration_s)
        router_indexes = router_indexes[is_kept]
        row, tenant, endpoint, blind, duplicate, delay, manner, position = draws[is_kept, 2:].T
        rows = (row * len(self._prompt_tokens)).astype(np.intp)
        output_tokens = self._output_tokens[rows]
        position_tokens = 1 + (position * output_tokens).astype(np.intp)
        hangs_up = manner < traffic.disconnect_share
        columns = (
            due_s[is_kept],
            seeds[is_kept],
            share.router_geographies[router_indexes],
            router_indexes,
            self._prompt_tokens[rows],
            output_tokens,
            _choose_indexes(self._tenant_bounds, tenant),
            endpoint >= COMPLETIONS_SHARE,
            blind < traffic.blind_retry_share,
            np.where(duplicate < traffic.duplicate_share, delay * MAX_DUPLICATE_DELAY_S, -1.0),
            position_tokens * hangs_up,
            position_tokens * (~hangs_up & (manner >= 1 - traffic.slow_reader_share)),
        )
        return list(map(Arrival._make, zip(*(column.tolist() for column in columns), strict=True)))


class GeneratorShare:
    """Which router a request goes to first, and whether one generator is the one that sends it.

    The generators on a router's host divide its requests evenly. If there is none, all generators do.
    """

    def __init__(self, scenario: Scenario, metadata: RunMetadata, generator_index: int) -> None:
        hosts = metadata.generator_hosts
        if not 0 <= generator_index < len(hosts):
            raise ConfigError(
                f"the generator index is {generator_index}; the run has {len(hosts)} generators"
            )
        geographies = [scenario.regions[router.region].geography for router in metadata.routers]
        for geography in scenario.traffic.origins:
            if geography not in geographies:
                raise ConfigError(f"traffic.origins has {geography!r}, where no router runs")
        self.router_geographies = np.array(geographies)
        worker_counts = np.array([router.worker_count for router in metadata.routers], dtype=np.float64)
        self._router_weights = {}
        for geography in sorted(scenario.traffic.origins):
            weights = worker_counts * (self.router_geographies == geography)
            self._router_weights[geography] = weights / weights.sum()
        # Sorted by geography, so that the draw gives a request the same origin under any layout of routers.
        self._router_order = np.argsort(self.router_geographies, kind="stable")

        peer_counts, ranks = [], []
        for router in metadata.routers:
            peers = [index for index, host in enumerate(hosts) if host == router.host]
            peers = peers or list(range(len(hosts)))
            peer_counts.append(len(peers))
            ranks.append(peers.index(generator_index) if generator_index in peers else -1)
        self._peer_counts = np.array(peer_counts)
        self._ranks = np.array(ranks)

    def choose_routers(self, origin_shares: dict[str, float], draws: _Floats) -> NDArray[np.intp]:
        weights = np.sum([origin_shares[name] * row for name, row in self._router_weights.items()], axis=0)
        return np.asarray(self._router_order[_choose_indexes(np.cumsum(weights[self._router_order]), draws)])

    def owns(self, router_indexes: NDArray[np.intp], draws: _Floats) -> NDArray[np.bool_]:
        ranks = (draws * self._peer_counts[router_indexes]).astype(np.intp)
        return np.asarray(ranks == self._ranks[router_indexes])


def _choose_indexes(cumulative_weights: _Floats, draws: _Floats) -> NDArray[np.intp]:
    """Map draws in [0, 1) to indexes, in proportion to the weights."""
    return np.asarray(np.searchsorted(cumulative_weights[:-1], draws * cumulative_weights[-1], side="right"))
