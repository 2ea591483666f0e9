"""The schedule of requests. No I/O.

Every generator draws the same arrivals for the whole run, a short slice at a time, and keeps its own share.
So the seed alone decides the traffic, however many generators and hosts play it.
"""

import heapq
import math
from collections.abc import Iterator
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from spotmesh.config.base import ConfigError
from spotmesh.sim.records import RunMetadata
from spotmesh.sim.records.history import Kind
from spotmesh.sim.scenario import Scenario
from spotmesh.sim.scenario.conversations import load_conversations
from spotmesh.sim.scenario.demand import compute_request_rates
from spotmesh.sim.scenario.lengths import load_lengths
from spotmesh.sim.scenario.schema import interpolate_curve
from spotmesh.sim.traffic.users import DueTurns, UserPopulation, draw_for_users

SLICES_PER_S = 10
MAX_DUPLICATE_DELAY_S = 10.0
COMPLETIONS_SHARE = 0.1
"""Of the `text` requests outside conversations, these go to /v1/completions, and the others are chats."""
_ARRIVAL_STREAM = 0x61727276
_FLEX_STREAM = 0x666C6578

_Floats = NDArray[np.float64]


class Arrival(NamedTuple):
    due_s: float
    seed: int
    """62 bits that decide the request's ID, the unique text of its prompt and its client's later choices."""
    geography: str
    router_index: int
    row: int
    """Its index in the lengths or the conversations."""
    user: int
    """Decides the private segments of a conversation."""
    prompt_tokens: int
    output_tokens: int
    tenant: int
    kind: int
    is_chat: bool
    is_flex: bool
    retries_blindly: bool
    duplicate_delay_s: float
    """Negative if the client sends no duplicate."""
    hang_up_tokens: int
    """The client hangs up after this many tokens. 0: never."""
    pause_tokens: int
    """The client stops reading for a while after this many tokens. 0: never."""
    resumes: bool = False
    """The client has the shipped transport."""
    is_resident: bool = False
    """The client's API key is limited to `geography`."""


class _Slice(NamedTuple):
    """One entry per request of all generators."""

    due_s: _Floats
    seeds: NDArray[np.int64]
    draws: _Floats
    """Columns: generator, endpoint, and five for the client's behavior."""
    router_indexes: NDArray[np.intp]
    rows: NDArray[np.intp]
    users: NDArray[np.uint64]
    tenant_draws: _Floats
    kind_draws: _Floats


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
        weights = {Kind[name.upper()]: weight for name, weight in traffic.kinds.items()}
        self._kind_bounds = np.cumsum([weights.get(kind, 0.0) for kind in Kind])
        self._users = None
        if traffic.conversations is not None:
            self._users = UserPopulation(scenario, load_conversations(traffic.conversations), self._rates)

    def iterate_arrivals(self, share: "GeneratorShare") -> Iterator[Arrival]:
        """Yield the share's arrivals in order of time."""
        turn_slices = self._users.iterate_turns(SLICES_PER_S) if self._users else None
        for index in range(math.ceil(self._scenario.duration_s * SLICES_PER_S)):
            rng = np.random.default_rng([self._scenario.seed, _ARRIVAL_STREAM, index])
            if turn_slices is None:
                standard = self._draw_poisson_slice(rng, index, self._rates[index // SLICES_PER_S], share)
            else:
                standard = _draw_conversation_slice(rng, next(turn_slices), share)
            flex_arrivals = []
            flex_curve = self._scenario.traffic.flex_requests_per_s
            if flex_rate := interpolate_curve(flex_curve, (index + 0.5) / SLICES_PER_S):
                rng = np.random.default_rng([self._scenario.seed, _FLEX_STREAM, index])
                flex = self._draw_poisson_slice(rng, index, flex_rate, share)
                flex_arrivals = self._create_arrivals(flex, share, is_flex=True)
            yield from heapq.merge(self._create_arrivals(standard, share, is_flex=False), flex_arrivals)

    def _draw_poisson_slice(
        self, rng: np.random.Generator, index: int, rate: float, share: "GeneratorShare"
    ) -> _Slice:
        count = rng.poisson(rate / SLICES_PER_S)
        due_s = (index + np.sort(rng.random(count))) / SLICES_PER_S
        seeds = rng.integers(1 << 62, size=count)
        draws = rng.random((count, 10))
        origin_shares = self._scenario.traffic.get_origin_shares((index + 0.5) / SLICES_PER_S)
        return _Slice(
            due_s,
            seeds,
            draws[:, [1, 4, 5, 6, 7, 8, 9]],
            share.choose_routers(origin_shares, draws[:, 0]),
            rows=(draws[:, 2] * len(self._prompt_tokens)).astype(np.intp),
            users=seeds.astype(np.uint64),
            tenant_draws=draws[:, 3],
            kind_draws=rng.random(count),
        )

    def _create_arrivals(self, whole: _Slice, share: "GeneratorShare", *, is_flex: bool) -> list[Arrival]:
        traffic = self._scenario.traffic
        is_kept = share.owns(whole.router_indexes, whole.draws[:, 0])
        kept_indexes = np.flatnonzero(is_kept & (whole.due_s < self._scenario.duration_s))
        own = _Slice._make(column[kept_indexes] for column in whole)
        _, endpoint, blind, duplicate, delay, manner, position = own.draws.T
        output_tokens = self._output_tokens[own.rows]
        position_tokens = 1 + (position * output_tokens).astype(np.intp)
        hangs_up = manner < traffic.disconnect_share
        kinds = _choose_indexes(self._kind_bounds, own.kind_draws)
        is_completion = (kinds == Kind.TEXT) & (endpoint < COMPLETIONS_SHARE) & (self._users is None)
        resident_shares = np.array([traffic.residency.get(name, 0.0) for name in share.router_geographies])
        columns = (
            own.due_s,
            own.seeds,
            share.router_geographies[own.router_indexes],
            own.router_indexes,
            own.rows,
            own.users,
            self._prompt_tokens[own.rows],
            output_tokens,
            _choose_indexes(self._tenant_bounds, own.tenant_draws),
            kinds,
            ~is_completion & (kinds != Kind.STOP),
            np.full(len(kinds), is_flex),
            blind < traffic.blind_retry_share,
            np.where(duplicate < traffic.duplicate_share, delay * MAX_DUPLICATE_DELAY_S, -1.0),
            position_tokens * hangs_up,
            position_tokens * (~hangs_up & (manner >= 1 - traffic.slow_reader_share)),
            draw_for_users(own.users, 2) < traffic.resuming_share,
            draw_for_users(own.users, 3) < resident_shares[own.router_indexes],
        )
        return list(map(Arrival._make, zip(*(column.tolist() for column in columns), strict=True)))


def _draw_conversation_slice(rng: np.random.Generator, turns: DueTurns, share: "GeneratorShare") -> _Slice:
    count = len(turns.rows)
    return _Slice(
        turns.due_s,
        rng.integers(1 << 62, size=count),
        rng.random((count, 7)),
        share.choose_local_routers(turns.geography_indexes, rng.random(count)),
        turns.rows,
        turns.users,
        tenant_draws=draw_for_users(turns.users, 0),
        kind_draws=draw_for_users(turns.users, 1),
    )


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

    def choose_local_routers(self, geography_indexes: NDArray[np.intp], draws: _Floats) -> NDArray[np.intp]:
        """geography_indexes index the sorted names of traffic.origins."""
        count = len(self._router_weights)
        return self.choose_routers(
            dict.fromkeys(self._router_weights, 1.0), (geography_indexes + draws) / count
        )

    def owns(self, router_indexes: NDArray[np.intp], draws: _Floats) -> NDArray[np.bool_]:
        ranks = (draws * self._peer_counts[router_indexes]).astype(np.intp)
        return np.asarray(ranks == self._ranks[router_indexes])


def _choose_indexes(cumulative_weights: _Floats, draws: _Floats) -> NDArray[np.intp]:
    """Map draws in [0, 1) to indexes, in proportion to the weights."""
    return np.asarray(np.searchsorted(cumulative_weights[:-1], draws * cumulative_weights[-1], side="right"))
