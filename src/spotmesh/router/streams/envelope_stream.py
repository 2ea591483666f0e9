"""What all exchanges in the envelope of docs/reference/resume-protocol.md share."""

from typing import Protocol

from spotmesh.protocol.replicas import ReplicaEntry
from spotmesh.router.http.responses import EMPTY_COMMENT_CHUNK
from spotmesh.router.streams.responder import EnvelopeResponder
from spotmesh.router.streams.stream import State, Stream, StreamLink


class ResumeRegistry(Protocol):
    streams_by_handle: dict[bytes, "EnvelopeStream"]

    def get_link(self, replica: ReplicaEntry) -> StreamLink | None: ...


class EnvelopeStream(Stream):
    __slots__ = ("_registry",)
    _registry: ResumeRegistry
    _responder: EnvelopeResponder
    responder_type = EnvelopeResponder

    def send_heartbeat(self) -> None:
        if not self._connection.unsent:
            self._write_comment(EMPTY_COMMENT_CHUNK)

    def renew_cursor_if_due(self, wall_time: float) -> None:
        """Only a running answer has a cursor to renew."""

    def cut_exchange(self) -> None:
        if self.state is not State.ENDED:
            self._handle_hang_up()
            self._connection.abort_response(b"")

    def _write_comment(self, chunk: bytes) -> None:
        self._responder.write_chunks(chunk)
        if self._connection.unsent and self.link is not None:
            self.link.discard_sender(self)

    def _discard_registration(self, handle: bytes) -> None:
        if self._registry.streams_by_handle.get(handle) is self:
            del self._registry.streams_by_handle[handle]
