"""The HTTP endpoints that every role serves to operators, and a client for them."""

import base64
import contextlib
import errno
import functools
import hmac
import ssl
from collections.abc import AsyncIterator, Callable, Iterable, Sequence
from typing import Any

import aiohttp
from aiohttp import web
from aiohttp.typedefs import Handler
from prometheus_client import (
    CONTENT_TYPE_LATEST,
    CollectorRegistry,
    Metric,
    ProcessCollector,
    generate_latest,
)
from prometheus_client.core import GaugeMetricFamily

from spotmesh.config.security import CertificateConfig, SecurityConfig
from spotmesh.runtime.admin_listener import AdminListener
from spotmesh.runtime.certificate_checks import get_first_expiry_times
from spotmesh.runtime.credentials import (
    STORE_ACCESS_NAME,
    create_tls_context,
    derive_metrics_token,
    load_secrets,
)
from spotmesh.runtime.loaded_certificate import CertificateFiles, load_certificate
from spotmesh.runtime.resolver import HostResolver
from spotmesh.runtime.server_log import install_server_log_filter
from spotmesh.runtime.sockets import explain_listen_error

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


def _collect_certificate_expiry(certificates: list[CertificateConfig]) -> Iterable[Metric]:
    name = "spotmesh_certificate_expiry_timestamp_seconds"
    gauge = GaugeMetricFamily(name, "When a certificate that this process loaded expires.", labels=["file"])
    expiry_times: dict[str, float] = {}
    for certificate in certificates:
        expiry_times |= get_first_expiry_times(load_certificate(certificate).files)
    for path, expiry_time in expiry_times.items():
        gauge.add_metric([path], expiry_time)
    return [gauge]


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
    admin_tokens: Sequence[str] | None = None,
    is_service_outage: Callable[[str], bool] = lambda _: False,
) -> AsyncIterator[None]:
    """Serve /healthz, /readyz, /metrics and routes. All but the two probes require one of admin_tokens.

    Those default to the lines of admin_token_file. /metrics also accepts their metrics tokens. It includes
    the expiry of the certificates in security.tls and client_port_tls. /readyz?service ignores an unready
    reason for which is_service_outage holds: one that every process of this role has.
    """
    if admin_tokens is None:
        admin_tokens = load_secrets(security.admin_token_file)
    metrics_tokens = [*admin_tokens, *map(derive_metrics_token, admin_tokens)]
    registry = CollectorRegistry()
    registry.register(_FunctionCollector(collect_metrics))
    ProcessCollector(registry=registry)

    @web.middleware
    async def require_token(request: web.Request, handler: Handler) -> web.StreamResponse:
        tokens = metrics_tokens if request.path == "/metrics" else admin_tokens
        is_authorized = any(hmac.compare_digest(_extract_token(request), token.encode()) for token in tokens)
        if is_authorized:
            listener.exempt_connection(request.protocol)
        elif request.path not in PROBE_PATHS:
            raise web.HTTPUnauthorized(
                headers={"WWW-Authenticate": 'Basic realm="spotmesh"'},
                text="Send the admin token as a bearer token, or as the password of any user.\n",
            )
        return await handler(request)

    async def get_liveness(_: web.Request) -> web.Response:
        return web.Response(text="alive\n")

    async def get_readiness(request: web.Request) -> web.Response:
        reason = get_unready_reason()
        if reason and "service" in request.query and is_service_outage(reason):
            reason = None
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
        context = create_tls_context(security.tls, is_server=True, verifies_peer=False)
    listener = AdminListener(context)
    if certificates := list(filter(None, (client_port_tls, security.tls))):
        registry.register(_FunctionCollector(lambda: _collect_certificate_expiry(certificates)))
    install_server_log_filter()
    runner = web.AppRunner(application, access_log=None, shutdown_timeout=1)
    await runner.setup()
    try:
        assert runner.server is not None
        with contextlib.ExitStack() as stack:
            with explain_listen_error(address):
                stack.enter_context(listener.listen(address, runner.server, reuse_port=reuse_port))
            yield
    finally:
        await runner.cleanup()


def get_admin_url(address: str, security: SecurityConfig) -> str:
    return f"{'https' if security.tls else 'http'}://{address}"


@functools.lru_cache(maxsize=1)
def _get_client_context(files: CertificateFiles) -> ssl.SSLContext:
    return files.create_context(is_server=False)


@contextlib.asynccontextmanager
async def _open_session(
    address: str, security: SecurityConfig, timeout_s: float
) -> AsyncIterator[aiohttp.ClientSession]:
    """Raise AdminError if the endpoint is unreachable."""
    context = _get_client_context(load_certificate(security.tls).files) if security.tls else True
    try:
        async with aiohttp.ClientSession(
            connector=aiohttp.TCPConnector(resolver=HostResolver(), force_close=True, ssl=context),
            headers={"Authorization": f"Bearer {load_secrets(security.admin_token_file)[0]}"},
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
