"""Turns chunks into events and sends them. This is the hot path.

A stream's objects leave the CPU's caches between two of its tokens, so the cost of a token is the number of
objects that it touches. TokenWriter keeps the few that are needed in adjacent slots.
"""

from collections.abc import Callable, Iterable

from spotmesh.protocol.frames import CHUNK_TERMINATOR

_TERMINATOR_BYTE = CHUNK_TERMINATOR[0]


class TokenWriter:
    """Subclasses set `send` and call set_event_affixes() before the first write_chunks()."""

    __slots__ = ("overhead", "send", "separator", "template", "text")

    send: Callable[[bytes], int]
    """Like socket.send(). What it does not take goes to buffer_unsent()."""

    def __init__(self) -> None:
        self.text = bytearray()

    def set_event_affixes(self, prefix: bytes, suffix: bytes) -> None:
        self.separator = suffix + prefix
        self.overhead = len(self.separator)
        self.template = b"%%x\r\n%b%%b%b\r\n" % (prefix.replace(b"%", b"%%"), suffix)

    def buffer_unsent(self, data: bytes) -> None:
        raise NotImplementedError


def write_chunks(writers: Iterable[TokenWriter | None], chunk_runs: Iterable[bytes]) -> None:
    """Append each run of chunks to its writer's text and send it as one HTTP chunk. None discards a run."""
    for writer, chunks in zip(writers, chunk_runs):  # noqa: B905
        if writer is None:
            continue
        writer.text += chunks
        events = chunks[:-1]
        if _TERMINATOR_BYTE in events:
            events = events.replace(CHUNK_TERMINATOR, writer.separator)
        data = writer.template % (len(events) + writer.overhead, events)
        try:
            sent_size = writer.send(data)
        except OSError:
            sent_size = 0
        if sent_size < len(data):
            writer.buffer_unsent(data[sent_size:])
