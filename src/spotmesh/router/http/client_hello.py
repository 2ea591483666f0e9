"""Reads the key exchange groups that a TLS client offers (RFC 8446, section 4.1.2). No I/O."""

import io

P256, P384, P521, X25519 = 23, 24, 25, 29
_FIXED_FIELDS_SIZE = 5 + 4 + 2 + 32
"""The headers of the record and the message, the version and the random value."""
_SUPPORTED_GROUPS = b"\0\x0a"


def _read_vector(source: io.BytesIO, length_size: int) -> io.BytesIO:
    return io.BytesIO(source.read(int.from_bytes(source.read(length_size))))


def parse_groups(client_hello: bytes) -> list[int]:
    """Return the groups in the client's order of preference. A truncated message has fewer, or none."""
    message = io.BytesIO(client_hello[_FIXED_FIELDS_SIZE:])
    _session_id, _ciphers, _compression, extensions = (_read_vector(message, size) for size in (1, 2, 1, 2))
    while extension_type := extensions.read(2):
        extension = _read_vector(extensions, 2)
        if extension_type == _SUPPORTED_GROUPS:
            groups = _read_vector(extension, 2).read()
            return [int.from_bytes(groups[index : index + 2]) for index in range(0, len(groups) - 1, 2)]
    return []


def should_require_p256(client_hello: bytes) -> bool:
    """Return whether the client supports P-256, but prefers a curve that takes five times as long or more."""
    curves = [group for group in parse_groups(client_hello) if group in (P256, P384, P521, X25519)]
    return P256 in curves and curves[0] in (P384, P521)
