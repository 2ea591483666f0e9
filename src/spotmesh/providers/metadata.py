"""HTTP calls from a machine to its metadata service.

Every replica makes these, and importing aiohttp would add 9 MB to each: see journal/decisions/market.md.
"""

import asyncio
import re
import ssl
from collections.abc import Mapping

from spotmesh.config.base import split_address
from spotmesh.runtime.credentials import INTERNAL_SERVER_NAME

MAX_RESPONSE_BYTES = 1 << 16
_RESPONSE = re.compile(rb"HTTP/1\.[01] ([0-9]{3})(.*?)\r\n\r\n(.*)", re.DOTALL)
_CONTENT_LENGTH = re.compile(rb"\r\ncontent-length: *([0-9]{1,9})", re.IGNORECASE)


async def call_metadata_service(
    address: str,
    method: str,
    path: str,
    headers: Mapping[str, str],
    *,
    timeout_s: float,
    tls_context: ssl.SSLContext | None = None,
) -> tuple[int, bytes]:
    """Return the status and the body, or raise OSError. HTTP/1.0 excludes chunked responses."""
    lines = [f"{method} {path} HTTP/1.0", f"Host: {address}", "Content-Length: 0"]
    lines += [f"{name}: {value}" for name, value in headers.items()]
    response = b""
    async with asyncio.timeout(timeout_s):
        reader, writer = await asyncio.open_connection(
            *split_address(address),
            ssl=tls_context,
            server_hostname=INTERNAL_SERVER_NAME if tls_context else None,
        )
        try:
            writer.write("\r\n".join([*lines, "", ""]).encode())
            while len(response) <= MAX_RESPONSE_BYTES and (data := await reader.read(MAX_RESPONSE_BYTES)):
                response += data
        finally:
            writer.transport.abort()
    match = _RESPONSE.match(response)
    if match is None or len(response) > MAX_RESPONSE_BYTES:
        raise ConnectionError(f"{address} sent no valid HTTP response to {method} {path}")
    content_length = _CONTENT_LENGTH.search(match[2])
    if content_length and int(content_length[1]) != len(match[3]):
        raise ConnectionError(f"{address} sent a truncated response to {method} {path}")
    return int(match[1]), match[3]
