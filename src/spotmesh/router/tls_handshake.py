"""Runs clients' TLS handshakes in a thread, so that a storm of reconnects does not pause open streams."""

import asyncio
import ssl
from concurrent.futures import ThreadPoolExecutor

from spotmesh.config.security import CertificateConfig
from spotmesh.runtime.credentials import create_tls_context

_executor = ThreadPoolExecutor(1, thread_name_prefix="tls-handshake")


def create_client_tls_context(config: CertificateConfig) -> ssl.SSLContext:
    context = create_tls_context(config, is_server=True)
    # A client's own choice may be P-384, which takes five times as long. Python can select only one curve,
    # and P-256 is the one that every TLS 1.3 client must implement.
    context.set_ecdh_curve("prime256v1")
    return context


def _run_step(tls_socket: ssl.SSLSocket) -> type[OSError] | None:
    try:
        tls_socket.do_handshake()
    except OSError as error:
        return type(error)
    return None


def advance_handshake(tls_socket: ssl.SSLSocket) -> asyncio.Future[type[OSError] | None]:
    """Process what has arrived. The result is None once the handshake is complete, or else why it stopped.

    The caller must neither use nor close the non-blocking tls_socket until then.
    """
    return asyncio.get_running_loop().run_in_executor(_executor, _run_step, tls_socket)
