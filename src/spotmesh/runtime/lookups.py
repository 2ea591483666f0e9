"""Resolves host names so that the failure of one name, or of DNS, does not cut off the peers that run.

The event loops resolve in a small thread pool, which the abandoned lookups of one name can fill.
"""

import asyncio
import contextlib
import ipaddress
import socket
import threading
from concurrent.futures import Future

REFRESH_TIMEOUT_S = 0.5
"""After this time, a host's last addresses are used while its lookup goes on."""

_lookups: dict[str, Future[list[str]]] = {}
_last_addresses: dict[str, list[str]] = {}


def _run_lookup(host: str, lookup: Future[list[str]]) -> None:
    try:
        results = socket.getaddrinfo(host, None, type=socket.SOCK_STREAM)
    except (OSError, UnicodeError) as error:
        lookup.set_exception(OSError(f"cannot resolve {host}: {error}"))
    else:
        _last_addresses[host] = addresses = [str(result[4][0]) for result in results]
        lookup.set_result(addresses)


async def resolve_host(host: str) -> list[str]:
    """Return the host's IP addresses, or raise OSError. Each host has at most one lookup at a time."""
    with contextlib.suppress(ValueError):
        ipaddress.ip_address(host)
        return [host]
    if (lookup := _lookups.get(host)) is None or lookup.done():
        lookup = Future()
        lookup.set_running_or_notify_cancel()
        threading.Thread(target=_run_lookup, args=(host, lookup), daemon=True).start()
        _lookups[host] = lookup
    if host not in _last_addresses:
        return await asyncio.wrap_future(lookup)
    with contextlib.suppress(OSError):
        await asyncio.wait_for(asyncio.wrap_future(lookup), REFRESH_TIMEOUT_S)
    return _last_addresses[host]
