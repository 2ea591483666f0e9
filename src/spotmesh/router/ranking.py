"""Orders a worker's links for a conversation's key, by rendezvous hashing. No I/O."""

import functools
import hashlib
from collections.abc import Iterator

import numpy as np

from spotmesh.router.cells import CellPlan
from spotmesh.router.replica_link import ReplicaLink
from spotmesh.router.replica_load import NO_NOTICE

_WEIGHT_SCALE = 1 << 16


@functools.lru_cache(maxsize=16_384)
def _get_multiplier(slot_id: str, salt: bytes) -> int:
    return int.from_bytes(hashlib.blake2b(slot_id.encode(), digest_size=8, salt=salt).digest()) | 1


class _RendezvousSet:
    """Adding or removing a replica changes no key's order of the others."""

    def __init__(self, weights: dict[str, float], links: list[ReplicaLink], salt: bytes) -> None:
        """A weight is the share of the keys that a replica is ranked for."""
        links_by_id = {link.entry.slot_id: link for link in links}
        self._members = [(weight * _WEIGHT_SCALE, links_by_id.get(name)) for name, weight in weights.items()]
        self._multipliers = np.array([_get_multiplier(name, salt) for name in weights], np.uint64)

    def rank_members(self, key: int) -> Iterator[ReplicaLink | None]:
        """Yield None for a replica without a usable link."""
        scores = self._multipliers * key
        for _ in self._members:
            index = scores.argmax()
            threshold, link = self._members[index]
            # The high bits of a score give the rank, and its middle bits are independent of them.
            if threshold >= _WEIGHT_SCALE or (int(scores[index]) >> 24) % _WEIGHT_SCALE < threshold:
                yield link
            scores[index] = 0


class LinkRanking:
    def __init__(self, plan: CellPlan, links: list[ReplicaLink]) -> None:
        self.plan = plan
        self._links = links

    def rank_links(self, key: int) -> Iterator[ReplicaLink]:
        """Yield the cell's links, then all links. See cells.MAX_SPANNED_REPLICAS for the early exit."""
        for link in self._cell_set.rank_members(key):
            if link is not None:
                yield link
            if self.plan.spans_fleet and (link is None or link.load.remaining_s != NO_NOTICE):
                break
        yield from filter(None, self._fleet_set.rank_members(key))

    def find_successor(self, key: int) -> ReplicaLink | None:
        """Return the key's first choice once the replicas under notice are gone."""
        return next((link for link in self.rank_links(key) if link.load.remaining_s == NO_NOTICE), None)

    @functools.cached_property
    def _cell_set(self) -> _RendezvousSet:
        return _RendezvousSet(self.plan.weights, self._links, b"cell")

    @functools.cached_property
    def _fleet_set(self) -> _RendezvousSet:
        return _RendezvousSet({link.entry.slot_id: 1.0 for link in self._links}, self._links, b"fleet")
