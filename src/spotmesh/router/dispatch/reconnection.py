"""Serves the clients that come with a cursor."""

import asyncio
import math
import time
from collections.abc import Callable
from functools import partial

from spotmesh.protocol.frames import Abandon, Abandoned, Attach, Cut
from spotmesh.protocol.replicas import ReplicaEntry
from spotmesh.router import errors
from spotmesh.router.auth.residency import Residency
from spotmesh.router.dispatch.resumption import Resumer
from spotmesh.router.replicas.health import SILENCE_TIMEOUT_S
from spotmesh.router.replicas.link import ReplicaLink
from spotmesh.router.streams.cursor import Reconnect
from spotmesh.router.streams.envelope_stream import EnvelopeStream
from spotmesh.router.streams.resumable import ResumableStream
from spotmesh.router.streams.stream import State, Stream

LinkCallback = Callable[[ReplicaLink | None], None]


class Reconnector:
    """Implements ResumeRegistry."""

    def __init__(self, resumer: Resumer, links: set[ReplicaLink], residency: Residency) -> None:
        self.streams: set[EnvelopeStream] = set()
        self.streams_by_handle: dict[bytes, EnvelopeStream] = {}
        """The ledger's client tracks commits by token, so a worker may have only one stream per handle."""
        self.dial_replica: Callable[[ReplicaEntry], float] = lambda replica: -math.inf
        """Returns the time until which the link is worth waiting for."""
        self._resumer = resumer
        self._links = links
        self._residency = residency
        self._dials: dict[str, tuple[float, list[LinkCallback]]] = {}
        """By slot ID: the deadline, and the callers that wait."""
        self._batches: dict[str, list[ResumableStream]] = {}
        """By slot ID: the streams that have reconnected in this iteration of the event loop."""

    def supersede_stream(self, reconnect: Reconnect) -> None:
        """End this worker's earlier exchange with the same cursor. Raise ApiError if it has a later one."""
        if (previous := self.streams_by_handle.get(reconnect.cursor.handle)) is None:
            return
        if previous.reconnect_count >= reconnect.attach_number:
            raise errors.create_superseded_error()
        previous.cut_exchange()

    def attach_stream(self, stream: ResumableStream, replica: ReplicaEntry) -> None:
        """Thousands come together when a router dies, so a replica gets one write per iteration for all."""
        if (batch := self._batches.get(replica.slot_id)) is None:
            batch = self._batches[replica.slot_id] = []
            asyncio.get_running_loop().call_soon(self._attach_batch, replica)
        batch.append(stream)

    def abandon_answer(self, reconnect: Reconnect, on_reply: Callable[[Abandoned], None] | None) -> None:
        cursor = reconnect.cursor
        if stream := self.streams_by_handle.get(cursor.handle):
            stream.cut_exchange()
        self._request_link(
            cursor.replica, lambda link: link.abandon_answer(cursor.handle, on_reply) if link else None
        )

    def get_link(self, replica: ReplicaEntry) -> ReplicaLink | None:
        return next((link for link in self._links if link.entry.slot_id == replica.slot_id), None)

    def handle_dial_result(self, slot_id: str, link: ReplicaLink | None) -> None:
        for callback in self._dials.pop(slot_id, (0.0, []))[1]:
            callback(link)

    def discard_stream(self, stream: Stream) -> None:
        if isinstance(stream, EnvelopeStream):
            self.streams.discard(stream)

    def run_tick(self, now: float) -> None:
        for slot_id in [slot_id for slot_id, (deadline, _) in self._dials.items() if deadline <= now]:
            self.handle_dial_result(slot_id, None)

    def _attach_batch(self, replica: ReplicaEntry) -> None:
        self._request_link(replica, partial(self._continue_batch, self._batches.pop(replica.slot_id)))

    def _continue_batch(self, streams: list[ResumableStream], link: ReplicaLink | None) -> None:
        messages = [message for stream in streams if (message := self._continue_attach(stream, link))]
        if link is not None and messages:
            link.send_together(messages)

    def _continue_attach(self, stream: ResumableStream, link: ReplicaLink | None) -> Attach | None:
        if stream.state is State.ENDED:
            return None
        with stream.isolate_errors():
            if link is None or link.health.silent_s > SILENCE_TIMEOUT_S:
                self._resumer.continue_from_client(stream)
            elif stream.reconnect and not self._residency.permits_link(stream.request.api_key_id, link):
                # The key's limit has changed since the cursor was issued.
                link.send(Abandon(stream.reconnect.cursor.handle))
                self._resumer.handle_cut(stream, link, Cut(0, "not_retained"))
            else:
                return link.attach_stream(stream)
        return None

    def _request_link(self, replica: ReplicaEntry, callback: LinkCallback) -> None:
        """Call back with the replica's link, or with None if it cannot be reached."""
        link = self.get_link(replica)
        if link is None and (deadline := self.dial_replica(replica)) > time.monotonic():
            self._dials.setdefault(replica.slot_id, (deadline, []))[1].append(callback)
        else:
            callback(link)
