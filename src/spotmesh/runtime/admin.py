"""The HTTP endpoints that every role serves to operators, and a client for them."""

import base64
import contextlib
import errno
import hmac
from collections.abc import AsyncIterator, Callable, Iterable
from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING, Any

import aiohttp
from aiohttp import web
from aiohttp.typedefs import Handler
from prometheus_client import (
    CONTENT_TYPE_LATEST,
    CollectorRegistry,
    Gauge,
    Metric,
    ProcessCollector,
    generate_latest,
)

from spotmesh.config.base import split_address
from spotmesh.config.security import CertificateConfig, MutualTlsConfig, SecurityConfig
from spotmesh.runtime.credentials import (
    STORE_ACCESS_NAME,
    create_tls_context,
    derive_metrics_token,
    read_secrets,
)
from spotmesh.runtime.reload import register_reloader
from spotmesh.runtime.resolver import HostResolver
from spotmesh.runtime.server_log import install_server_log_filter
from spotmesh.runtime.sockets import explain_listen_error

if TYPE_CHECKING:
    from cryptography import x509

PROBE_PATHS = ("/healthz", "/readyz")


class AdminError(Exception):
    """The endpoint is unreachable (status is None) or refused the call."""

    def __init__(self, message: str, status: int | None = None) -> None:
        super().__init__(message)
        self.status = status


class AdminConnectionRefusedError(AdminError):
    """The host answered, and no process listens on the address."""


class _FunctionCollector:
    def __init__(self, collect_metrics: Callable[[], Iterable[Metric]]) -> None:
        self._collect_metrics = collect_metrics

    def collect(self) -> Iterable[Metric]:
        return self._collect_metrics()


def _extract_token(request: web.Request) -> bytes:
    scheme, _, value = request.headers.get("Authorization", "").partition(" ")
    if scheme.lower() == "bearer":
        return value.encode(errors="replace")
    # A browser attaches basic credentials to cross-site requests too, so they authorize reads only.
    if scheme.lower() == "basic" and request.method in ("GET", "HEAD"):
        with contextlib.suppress(ValueError):
            return base64.b64decode(value).partition(b":")[2]
    return b""


def _read_certificates(certificate_file: str) -> "list[x509.Certificate]":
    # cryptography adds about 10 MB, which a process without TLS does not need.
    from cryptography import x509

    return x509.load_pem_x509_certificates(Path(certificate_file).read_bytes())


def read_expiry_times(certificate_file: str) -> list[float]:
    """Return a timestamp for each certificate in the file."""
    return [item.not_valid_after_utc.timestamp() for item in _read_certificates(certificate_file)]


def read_chain_expiry_time(certificate_file: str) -> float:
    """Return when the leaf expires, or the last intermediate certificate of its issuer if that is earlier.

    A client may not need those above the issuer, such as a cross-certificate of a root that it trusts.
    """
    leaf, *others = _read_certificates(certificate_file)
    issuers = []
    for item in others:
        # cryptography cannot parse some names that OpenSSL accepts, such as a TeletexString in Latin-1.
        with contextlib.suppress(ValueError):
            issuers += [item] * (item.subject == leaf.issuer != item.issuer)
    issuer_expiry = max(item.not_valid_after_utc for item in issuers or [leaf])
    return min(leaf.not_valid_after_utc, issuer_expiry).timestamp()


def _set_expiry_times(gauge: Gauge, certificate: CertificateConfig) -> None:
    """Files that the TLS contexts reject leave the gauge as it is, like those contexts."""
    create_tls_context(certificate, is_server=True, reloads=False)
    authority_files = [certificate.ca_file] if isinstance(certificate, MutualTlsConfig) else []
    for file in (certificate.certificate_file, *authority_files):
        gauge.labels(file).set(min(read_expiry_times(file)))


def _register_certificate_expiry(registry: CollectorRegistry, certificates: list[CertificateConfig]) -> None:
    name = "spotmesh_certificate_expiry_timestamp_seconds"
    gauge = Gauge(name, "When a certificate that this process loaded expires.", ["file"], registry=registry)
    for certificate in certificates:
        _set_expiry_times(gauge, certificate)
        register_reloader(gauge, partial(_set_expiry_times, certificate=certificate))


@contextlib.asynccontextmanager
async def serve_admin(
    address: str,
    security: SecurityConfig,
    *,
    get_unready_reason: Callable[[], str | None],
    collect_metrics: Callable[[], Iterable[Metric]],
    routes: Iterable[web.AbstractRouteDef] = (),
    reuse_port: bool = False,
    client_port_tls: CertificateConfig | None = None,
) -> AsyncIterator[None]:
    """Serve /healthz, /readyz, /metrics and routes. All but the two probes require the admin token.

    /metrics also accepts the metrics token. It includes the expiry of the certificates in security.tls and
    client_port_tls.
    """
    admin_token = read_secrets(security.admin_token_file)[0]
    metrics_token = derive_metrics_token(admin_token)
    registry = CollectorRegistry()
    registry.register(_FunctionCollector(collect_metrics))
    ProcessCollector(registry=registry)

    @web.middleware
    async def require_token(request: web.Request, handler: Handler) -> web.StreamResponse:
        tokens = [admin_token, metrics_token] if request.path == "/metrics" else [admin_token]
        is_authorized = any(hmac.compare_digest(_extract_token(request), token.encode()) for token in tokens)
        if request.path not in PROBE_PATHS and not is_authorized:
            raise web.HTTPUnauthorized(
                headers={"WWW-Authenticate": 'Basic realm="spotmesh"'},
                text="Send the admin token as a bearer token, or as the password of any user.\n",
            )
        return await handler(request)

    async def get_liveness(_: web.Request) -> web.Response:
        return web.Response(text="alive\n")

    async def get_readiness(_: web.Request) -> web.Response:
        reason = get_unready_reason()
        return web.Response(status=503 if reason else 200, text=f"{reason or 'ready'}\n")

    async def get_metrics(_: web.Request) -> web.Response:
        return web.Response(body=generate_latest(registry), headers={"Content-Type": CONTENT_TYPE_LATEST})

    application = web.Application(middlewares=[require_token])
    application.add_routes(
        [
            web.get("/healthz", get_liveness),
            web.get("/readyz", get_readiness),
            web.get("/metrics", get_metrics),
        ]
    )
    application.add_routes(routes)
    context = None
    if security.tls:
        # Browsers and probes have no client certificate, so the token authenticates the client.
        certificate = CertificateConfig(security.tls.certificate_file, security.tls.key_file)
        context = create_tls_context(certificate, is_server=True)
    if certificates := list(filter(None, (client_port_tls, security.tls))):
        _register_certificate_expiry(registry, certificates)
    install_server_log_filter()
    runner = web.AppRunner(application, access_log=None, shutdown_timeout=1)
    await runner.setup()
    try:
        site = web.TCPSite(runner, *split_address(address), ssl_context=context, reuse_port=reuse_port)
        with explain_listen_error(address):
            await site.start()
        yield
    finally:
        await runner.cleanup()


def get_admin_url(address: str, security: SecurityConfig) -> str:
    return f"{'https' if security.tls else 'http'}://{address}"


@contextlib.asynccontextmanager
async def _open_session(
    address: str, security: SecurityConfig, timeout_s: float
) -> AsyncIterator[aiohttp.ClientSession]:
    """Raise AdminError if the endpoint is unreachable."""
    context = create_tls_context(security.tls, is_server=False) if security.tls else True
    try:
        async with aiohttp.ClientSession(
            connector=aiohttp.TCPConnector(resolver=HostResolver(), force_close=True, ssl=context),
            headers={"Authorization": f"Bearer {read_secrets(security.admin_token_file)[0]}"},
            timeout=aiohttp.ClientTimeout(total=timeout_s),
        ) as session:
            yield session
    except (aiohttp.ClientError, TimeoutError) as error:
        is_refused = isinstance(error, OSError) and error.errno == errno.ECONNREFUSED
        error_type = AdminConnectionRefusedError if is_refused else AdminError
        raise error_type(f"{address} is unreachable: {str(error) or 'timeout'}") from None


@contextlib.asynccontextmanager
async def open_admin_socket(
    address: str, security: SecurityConfig, path: str, timeout_s: float
) -> AsyncIterator[aiohttp.ClientWebSocketResponse]:
    """timeout_s limits the handshake, and is the interval of heartbeats. Raise AdminError on a failure."""
    url, server_name = get_admin_url(address, security) + path, STORE_ACCESS_NAME if security.tls else None
    async with (
        _open_session(address, security, timeout_s) as session,
        session.ws_connect(url, heartbeat=timeout_s, server_hostname=server_name) as socket,
    ):
        yield socket


async def call_admin(
    address: str,
    security: SecurityConfig,
    path: str,
    *,
    method: str = "GET",
    json: Any = None,
    timeout_s: float = 2.0,
) -> bytes:
    """Return the body of a successful reply, or raise AdminError."""
    url, server_name = get_admin_url(address, security) + path, STORE_ACCESS_NAME if security.tls else None
    async with (
        _open_session(address, security, timeout_s) as session,
        session.request(method, url, json=json, server_hostname=server_name) as response,
    ):
        body = await response.read()
    if not response.ok:
        raise AdminError(body.decode(errors="replace").strip(), response.status)
    return body
