"""Keeps every resumable stream audible to its client, and its cursor current."""

import math
import time

from spotmesh.protocol.envelope import HEARTBEAT_INTERVAL_S
from spotmesh.router.replicas.link import ReplicaLink
from spotmesh.router.streams.resumable import ResumableStream

RENEWAL_CHECK_INTERVAL_S = 2.0


class Heartbeats:
    """Silence is read from the transcripts' sizes, so that the token path does nothing for it."""

    def __init__(self, streams: set[ResumableStream], links: set[ReplicaLink]) -> None:
        self._streams = streams
        self._links = links
        self._sizes: dict[ResumableStream, int] = {}
        self._silent_counts: dict[ResumableStream, int] = {}
        """The whole intervals since each silent stream's last write."""
        self._heartbeat_at = self._renewal_at = 0.0

    def run_tick(self, now: float, tick_s: float, flush_interval_s: float) -> None:
        if now >= self._heartbeat_at and (self._streams or self._sizes):
            self._heartbeat_at = now + HEARTBEAT_INTERVAL_S - tick_s / 2
            # A slow worker has long flush intervals. Heartbeats within them would double its sends.
            self._send_heartbeats(math.ceil((flush_interval_s + tick_s) / HEARTBEAT_INTERVAL_S))
        if now >= self._renewal_at:
            self._renewal_at, wall_time = now + RENEWAL_CHECK_INTERVAL_S, time.time()
            for stream in self._streams:
                stream.renew_cursor_if_due(wall_time)

    def _send_heartbeats(self, max_silent_count: int) -> None:
        for link in self._links:
            link.update_transcripts()
        get_previous_size, get_count = self._sizes.get, self._silent_counts.get
        # Without the head, a growing transcript sends nothing to the client.
        self._sizes = {stream: len(stream.transcript) * stream.has_head for stream in self._streams}
        self._silent_counts = counts = {
            stream: get_count(stream, 0) + 1
            for stream, size in self._sizes.items()
            if size == get_previous_size(stream)
        }
        for stream, count in counts.items():
            if count >= max_silent_count:
                # Output can precede a check by a whole interval, but a heartbeat's time is exact.
                counts[stream] = min(0, max_silent_count - 2)
                stream.send_heartbeat()
