"""Which replica has each conversation cached, as the agents report it. No I/O."""

from __future__ import annotations

from typing import TYPE_CHECKING

if TYPE_CHECKING:
    from spotmesh.router.replicas.link import ReplicaLink

SHARD_COUNT = 251
"""A table may have a million keys. Resizing or sweeping one shard stops the worker for under 1 ms."""


class PlacementTable:
    def __init__(self) -> None:
        self._shards: list[dict[int, ReplicaLink]] = [{} for _ in range(SHARD_COUNT)]
        self._sweep_index = 0
        self._unswept_count = 0

    def is_empty(self) -> bool:
        return not any(self._shards)

    def get_holder(self, key: int) -> ReplicaLink | None:
        """The link may have closed since."""
        return self._shards[key % SHARD_COUNT].get(key)

    def apply_changes(self, link: ReplicaLink, changes: dict[int, bool]) -> None:
        """The replica that reported a key last holds it."""
        for key, is_held in changes.items():
            shard = self._shards[key % SHARD_COUNT]
            if is_held:
                shard[key] = link
            elif shard.get(key) is link:
                del shard[key]

    def schedule_sweep(self) -> None:
        """Call when a link closes."""
        self._unswept_count = SHARD_COUNT

    def sweep_shard(self) -> None:
        """Call on every tick, to free the keys of closed links."""
        if self._unswept_count:
            self._unswept_count -= 1
            index = self._sweep_index = (self._sweep_index + 1) % SHARD_COUNT
            self._shards[index] = {key: link for key, link in self._shards[index].items() if link.is_open}
