"""Keeps every resumable stream audible to its client, and its cursor current.

A client that leaves a slow router may find no other that answers. So the slower a worker is, the less it
relies on tokens to reach the client in time (journal/decisions/slow-routers-and-transports.md).
"""

import time

from spotmesh.protocol.envelope import HEARTBEAT_INTERVAL_S
from spotmesh.router.replicas.link import ReplicaLink
from spotmesh.router.streams.envelope_stream import EnvelopeStream

RENEWAL_CHECK_INTERVAL_S = 5.0


class Heartbeats:
    """Silence is read from the transcripts' sizes, so that the token path does nothing for it."""

    def __init__(self, streams: set[EnvelopeStream], links: set[ReplicaLink]) -> None:
        self._streams = streams
        self._links = links
        self._sizes: dict[EnvelopeStream, int] = {}
        """At the previous check, without the streams that it gave a heartbeat."""
        self._checked_at = self._renewal_at = 0.0

    def run_tick(self, now: float, tick_s: float, send_wait_s: float) -> None:
        """send_wait_s is the longest time for which output has been waiting in the send queue."""
        if (elapsed_s := now - self._checked_at) >= HEARTBEAT_INTERVAL_S - tick_s / 2:
            self._checked_at = now
            # A stream with output since the previous check may have been silent for this long.
            if elapsed_s + send_wait_s < 2 * HEARTBEAT_INTERVAL_S - tick_s / 2:
                self._send_to_silent_streams()
            else:
                self._sizes.clear()
                self._send_to_streams(list(self._streams))
        if now >= self._renewal_at:
            self._renewal_at, wall_time = now + RENEWAL_CHECK_INTERVAL_S, time.time()
            for stream in list(self._streams):
                try:
                    stream.renew_cursor_if_due(wall_time)
                except Exception as error:
                    stream.handle_internal_error(error)

    def _send_to_silent_streams(self) -> None:
        for link in self._links if self._streams else ():
            link.update_transcripts()
        get_previous_size = self._sizes.get
        # Without the head, a growing transcript sends nothing to the client.
        self._sizes = sizes = {stream: len(stream.transcript) * stream.has_head for stream in self._streams}
        self._send_to_streams([stream for stream, size in sizes.items() if size == get_previous_size(stream)])

    def _send_to_streams(self, streams: list[EnvelopeStream]) -> None:
        for stream in streams:
            self._sizes.pop(stream, None)
            try:
                stream.send_heartbeat()
            except Exception as error:
                stream.handle_internal_error(error)
