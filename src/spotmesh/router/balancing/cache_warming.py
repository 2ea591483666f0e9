"""Prepares the successors of a replica under notice, with the prefill capacity that they have to spare."""

import math
from collections import OrderedDict
from collections.abc import Iterator

from spotmesh.config.service import ServiceConfig
from spotmesh.protocol.bounds import BATCH_S, MAX_SLOWDOWN_S, ReplicaBounds
from spotmesh.protocol.load import Warm
from spotmesh.protocol.openai import CompletionRequest
from spotmesh.router.balancing.cell_links import CellLinks
from spotmesh.router.balancing.sampling import get_deferred_cost
from spotmesh.router.replicas.conversation_table import PlacementTable
from spotmesh.router.replicas.link import ReplicaLink
from spotmesh.router.replicas.load import NO_NOTICE
from spotmesh.router.streams.stream import Stream

MAX_RETAINED_BYTES = 32 << 20
MAX_RETAINED_S = 600.0
"""A worker keeps each recent conversation's last request, to warm those that are idle during a notice."""
MAX_WITHHELD_S = MAX_SLOWDOWN_S / 2
"""A handover generates withheld output again, such as a tool call. The resume needs the other half."""


def _send_warming(request: CompletionRequest, successor: ReplicaLink) -> None:
    workload = successor.load.record_warming(request)
    successor.send(Warm(request.endpoint, request.body, workload, request.api_key_id))


class CacheWarmer:
    def __init__(
        self, config: ServiceConfig, bounds: ReplicaBounds, placements: PlacementTable, cell: CellLinks
    ) -> None:
        self._cell = cell
        self._placements = placements
        self._bounds = bounds
        self._max_tokens = config.limits.max_tokens
        self._retained: OrderedDict[int, tuple[CompletionRequest, str, float]] = OrderedDict()
        """By key, oldest first: the request, the slot ID of its replica, and its time."""
        self._retained_bytes = 0
        self.removed_key_ids: set[int] = set()
        """The API keys whose retained requests the next tick discards."""
        self._idle_keys: dict[str, list[int]] = {}
        """For each replica under notice, the retained keys that are still to be warmed, newest last."""

    def handle_start(self, stream: Stream, link: ReplicaLink) -> None:
        request = stream.request
        self._discard_request(request.affinity_key)
        if link.load.remaining_s == NO_NOTICE:
            self._retained[request.affinity_key] = (request, link.entry.slot_id, stream.admitted_at)
            self._retained_bytes += len(request.body)
            while self._retained_bytes > MAX_RETAINED_BYTES:
                self._discard_request(next(iter(self._retained)))
        elif successor := self._find_free_successor(request, self._bounds.short_prefill_wait_s):
            _send_warming(request, successor)

    def warm_idle_conversations(self, noticed_links: list[ReplicaLink], now: float) -> None:
        """Call on every tick. They may never return, so each waits for an idle successor."""
        while self._retained and next(iter(self._retained.values()))[2] < now - MAX_RETAINED_S:
            self._discard_request(next(iter(self._retained)))
        if removed_ids := self.removed_key_ids:
            for key in [key for key, each in self._retained.items() if each[0].api_key_id in removed_ids]:
                self._discard_request(key)
            removed_ids.clear()
        self._idle_keys = self._list_idle_keys([link.entry.slot_id for link in noticed_links])
        for slot_id, keys in self._idle_keys.items():
            while keys:
                retained, holder = self._retained.get(keys[-1]), self._placements.get_holder(keys[-1])
                if retained and holder and holder.entry.slot_id == slot_id:
                    successor = self._find_free_successor(retained[0], BATCH_S / 2)
                    if successor is None:
                        break
                    _send_warming(retained[0], successor)
                keys.pop()

    def list_early_handovers(self, link: ReplicaLink, interval_s: float, now: float) -> Iterator[Stream]:
        """Each handover costs a prefill. At the end of a notice, they would fill every queue at once.

        The oldest streams go first, at a pace at which all could leave in time.
        """
        remaining_s = link.load.remaining_s
        max_count = math.ceil(len(link.streams) * interval_s / max(interval_s, remaining_s))
        streams = [stream for stream in link.streams.values() if self._would_outlast(stream, link, now)]
        for stream in streams[:max_count]:
            successor = self._find_free_successor(stream.request, self._get_max_wait_s(stream, link, now))
            if successor and successor.revision == link.revision:
                yield stream

    def _get_max_wait_s(self, stream: Stream, link: ReplicaLink, now: float) -> float:
        """The surer a handover is, the longer a queue it may join. Until then, warming has the spare time.

        It becomes sure as the notice ends, or as the stream shows that max_tokens is about its length.
        """
        age_s, short_s = now - stream.admitted_at, self._bounds.short_prefill_wait_s
        limit_share = age_s * link.load.bounds.tokens_per_s / (stream.request.max_tokens or self._max_tokens)
        notice_wait_s = BATCH_S / 2 * age_s / max(BATCH_S, link.load.remaining_s)
        return min(3 * short_s, max(notice_wait_s, 6 * short_s * limit_share))

    def _would_outlast(self, stream: Stream, link: ReplicaLink, now: float) -> bool:
        """Return whether the stream should leave, since it will probably still run when the notice ends."""
        request, age_s = stream.request, now - stream.admitted_at
        longest_s = (request.max_tokens or self._max_tokens) / link.load.bounds.tokens_per_s - age_s
        return (
            # max_tokens is only a bound, so the stream must also have shown that it is long.
            link.load.remaining_s < min(longest_s, age_s)
            and request.affinity_key != 0
            and stream.is_resumable
            and not (stream.is_pinned or request.is_flex)
            # After more withheld output a handover is late, while the answer may still end in time here.
            and link.has_recent_output(stream, MAX_WITHHELD_S)
        )

    def _list_idle_keys(self, slot_ids: list[str]) -> dict[str, list[int]]:
        """Search the retained requests only when a notice is new."""
        new_keys: dict[str, list[int]] = {name: [] for name in slot_ids if name not in self._idle_keys}
        if new_keys:
            for key, (_, slot_id, _) in self._retained.items():
                if slot_id in new_keys:
                    new_keys[slot_id].append(key)
        all_keys = self._idle_keys | new_keys
        return {slot_id: all_keys[slot_id] for slot_id in slot_ids}

    def _find_free_successor(self, request: CompletionRequest, max_wait_s: float) -> ReplicaLink | None:
        link = min(self._cell.sample_lasting_links(request), key=get_deferred_cost, default=None)
        if link is None or link.load.backlog_s >= max_wait_s:
            return None
        load = link.load
        has_streams = load.has_stream_room(request.choice_count, load.bounds.rated_streams)
        return link if has_streams and load.has_spare_memory(request.prompt_token_count) else None

    def _discard_request(self, key: int) -> None:
        if retained := self._retained.pop(key, None):
            self._retained_bytes -= len(retained[0].body)
