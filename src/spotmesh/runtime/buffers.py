"""Receives into one buffer per thread, and hence per event loop.

recv() and a TLS read otherwise allocate their maximum size for each call. Small, long-lived objects then
split those holes, and a worker's heap grows by about 1 MB a minute (journal/measurements/soak.md).
"""

import asyncio
import threading


class _ReceiveBuffer(threading.local):
    def __init__(self) -> None:
        self.view = memoryview(bytearray(256 << 10))


RECEIVE_BUFFER = _ReceiveBuffer()


class SharedBufferProtocol(asyncio.BufferedProtocol):
    """Like asyncio.Protocol, subclasses override data_received()."""

    def data_received(self, data: bytes) -> None:
        raise NotImplementedError

    def get_buffer(self, sizehint: int) -> memoryview:
        return RECEIVE_BUFFER.view

    def buffer_updated(self, nbytes: int) -> None:
        self.data_received(RECEIVE_BUFFER.view[:nbytes].tobytes())
