"""An incremental parser of server-sent events."""

from spotmesh.agent.http_engine.errors import UpstreamError

DONE_PAYLOAD = b"[DONE]"
MAX_EVENT_BYTES = 16 << 20


class EventParser:
    """Lines end in LF or CRLF. An event without its terminating blank line is never returned."""

    def __init__(self) -> None:
        self._partial_line = b""
        self._data_lines: list[bytes] = []
        self._data_byte_count = 0

    def parse_bytes(self, data: bytes) -> list[bytes]:
        """Return the data field of each event that these bytes complete."""
        *lines, self._partial_line = (self._partial_line + data).split(b"\n")
        events = []
        for line in lines:
            line = line.removesuffix(b"\r")
            if line.startswith(b"data:"):
                self._data_lines.append(line[5:].removeprefix(b" "))
                self._data_byte_count += len(line)
            elif not line and self._data_lines:
                events.append(b"\n".join(self._data_lines))
                self._data_lines.clear()
                self._data_byte_count = 0
        if self._data_byte_count + len(self._partial_line) > MAX_EVENT_BYTES:
            raise UpstreamError(f"an event exceeds {MAX_EVENT_BYTES} bytes")
        return events
