"""Runs clients' TLS handshakes in a thread, so that a storm of reconnects does not pause open streams."""

import asyncio
import contextlib
import functools
import logging
import os
import select
import socket
import ssl
import threading
from collections.abc import Callable

from spotmesh.config.security import CertificateConfig
from spotmesh.router.http.client_hello import should_require_p256
from spotmesh.runtime.loaded_certificate import load_certificate

NICENESS_INCREMENT = 5
"""On a core that the event loop saturates, handshakes get a quarter of the time."""
_MAX_RECORD_BYTES = 16 << 10
_UNUSED_CONTEXT = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)

logger = logging.getLogger(__name__)


def clear_tls_error(error: OSError) -> None:
    """Call after any failed operation on a client's socket, in the same thread.

    Python leaves a system error in the thread's OpenSSL error queue, and raises it again for the next TLS
    connection that would block (python/cpython#148594). A failed set_ciphers() empties that queue.
    """
    if not isinstance(error, BlockingIOError | ssl.SSLError):
        with contextlib.suppress(ssl.SSLError):
            _UNUSED_CONTEXT.set_ciphers("")


class ClientTls:
    """Python can restrict a context only to a single curve, so each client's hello selects one of two."""

    def __init__(self, config: CertificateConfig) -> None:
        self._certificate = load_certificate(config)
        self._create_contexts()
        self._certificate.register_reloader(self, ClientTls._create_contexts)

    def _create_contexts(self) -> None:
        """A context that was reloaded in place would also keep a certificate with another type of key."""
        self.default_context, self.p256_context = (
            self._certificate.files.create_context(is_server=True) for _ in range(2)
        )
        self.p256_context.set_ecdh_curve("prime256v1")
        for context in (self.default_context, self.p256_context):
            # OpenSSL 3 would refuse writes after a half-close. HTTP's framing detects a truncated request.
            context.options |= getattr(ssl, "OP_IGNORE_UNEXPECTED_EOF", 0)

    def wrap_socket(self, readable: socket.socket) -> ssl.SSLSocket:
        client_hello = readable.recv(_MAX_RECORD_BYTES, socket.MSG_PEEK)
        context = self.p256_context if should_require_p256(client_hello) else self.default_context
        return context.wrap_socket(readable, server_side=True, do_handshake_on_connect=False)


class _HandshakeThread(threading.Thread):
    """Continues handshakes before it starts new ones. Otherwise all those of a storm would end together."""

    def __init__(self) -> None:
        super().__init__(name="tls-handshake", daemon=True)
        self._new, self._continuing = select.epoll(), select.epoll()
        self._new.register(self._continuing, select.EPOLLIN)
        self._handshakes: dict[int, tuple[ssl.SSLSocket, Callable[[bool], object]]] = {}
        self.start()

    def add_socket(self, tls_socket: ssl.SSLSocket, on_end: Callable[[bool], object]) -> None:
        self._handshakes[tls_socket.fileno()] = (tls_socket, on_end)
        self._new.register(tls_socket, select.EPOLLIN)

    def run(self) -> None:
        os.nice(NICENESS_INCREMENT)  # On Linux, this applies to the calling thread.
        while True:
            for epoll, timeout_s in ((self._continuing, 0), (self._new, None)):
                events = epoll.poll(timeout_s, 1)
                if events and (descriptor := events[0][0]) in self._handshakes:
                    try:
                        epoll.unregister(descriptor)
                        self._advance_handshake(descriptor)
                    except Exception:
                        logger.exception("a TLS handshake failed unexpectedly")
                        self._end_handshake(descriptor, is_complete=False)
                    break

    def _advance_handshake(self, descriptor: int) -> None:
        try:
            self._handshakes[descriptor][0].do_handshake()
        except ssl.SSLWantReadError:
            self._continuing.register(descriptor, select.EPOLLIN)
        except ssl.SSLWantWriteError:
            self._continuing.register(descriptor, select.EPOLLOUT)
        except OSError as error:
            clear_tls_error(error)
            self._end_handshake(descriptor, is_complete=False)
        else:
            self._end_handshake(descriptor, is_complete=True)

    def _end_handshake(self, descriptor: int, *, is_complete: bool) -> None:
        with contextlib.suppress(RuntimeError):  # The event loop has been closed.
            self._handshakes.pop(descriptor)[1](is_complete)


_get_thread = functools.cache(_HandshakeThread)


def start_handshake(tls_socket: ssl.SSLSocket, on_end: Callable[[bool], None]) -> None:
    """The event loop calls on_end(is_complete). Until then, the only allowed use of tls_socket is to shut
    down its transport, which ends the handshake.
    """
    loop = asyncio.get_running_loop()
    _get_thread().add_socket(tls_socket, lambda is_complete: loop.call_soon_threadsafe(on_end, is_complete))
