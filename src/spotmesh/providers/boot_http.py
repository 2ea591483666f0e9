"""Blocking HTTP calls of a machine that runs no agent yet, or no longer. They need no cloud SDK."""

import http.client
import logging
import time
import urllib.error
import urllib.request
from collections.abc import Container, Mapping

from spotmesh.config.base import ConfigError

CALL_TIMEOUT_S = 10.0
RETRY_DELAYS_S = (0.5, 1.0, 2.0, 4.0, 8.0, 15.0, 30.0, 30.0)
"""Azure's metadata service may answer 410 for 70 s."""
TRANSIENT_STATUSES = (408, 410, 429)

logger = logging.getLogger(__name__)


def send_request(method: str, url: str, headers: Mapping[str, str]) -> tuple[int, bytes]:
    """Return the status and the body, or raise OSError.

    Only https uses the environment's proxy, because http addresses a metadata service.
    """
    proxies = {scheme: proxy for scheme, proxy in urllib.request.getproxies().items() if scheme != "http"}
    opener = urllib.request.build_opener(urllib.request.ProxyHandler(proxies))
    request = urllib.request.Request(url, method=method)
    for name, value in headers.items():
        request.add_unredirected_header(name, value)
    try:
        try:
            response = opener.open(request, timeout=CALL_TIMEOUT_S)
        except urllib.error.HTTPError as error:
            response = error
        with response:
            return response.status, response.read()
    except http.client.HTTPException as error:
        raise ConnectionError(repr(error)) from None


def fetch_resource(
    url: str, headers: Mapping[str, str], transient_statuses: Container[int] = TRANSIENT_STATUSES
) -> bytes | None:
    """Return None on status 404, or raise ConfigError. Retries, because many machines boot at once."""
    for delay_s in (*RETRY_DELAYS_S, None):
        try:
            status, body = send_request("GET", url, headers)
        except OSError as error:
            cause = repr(error)
        else:
            if status in (200, 404) and status not in transient_statuses:
                return body if status == 200 else None
            cause = f"status {status}: {body[:500].decode(errors='replace')}"
            if status < 500 and status not in transient_statuses:
                break
        if delay_s is not None:
            logger.warning("GET %s failed: %s", url, cause)
            time.sleep(delay_s)
    raise ConfigError(f"GET {url} failed: {cause}")
