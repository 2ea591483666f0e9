"""Issues and verifies the cursors of docs/reference/resume-protocol.md. Performs no I/O.

A cursor names a replica's slot and address, which a client must not learn, so it is encrypted as well as
signed. Any router can then dial that replica, also one that is draining or missing from its directory.
"""

import base64
import hmac
import itertools
import re
import secrets
from typing import NamedTuple

import msgspec
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from spotmesh.protocol.envelope import ATTACH_ONLY_SUFFIX, CANCEL_SUFFIX, ENTRY_SEPARATOR
from spotmesh.protocol.openai import ApiError
from spotmesh.protocol.replicas import ReplicaEntry

HANDLE_BYTES = 16
CURSOR_LIFETIME_S = 3600
CURSOR_RENEWAL_S = 20
MAX_CURRENT_AGE_S = 60
"""Covers the renewal interval, a stalled stream's timeout, a few reconnects, and clock differences."""
INVALID_CURSOR = (410, "invalid_cursor", "The Spotmesh-Resume cursor has expired, or is not this request's.")

_match_header = re.compile(
    rb"([\w=-]+)(?:\.(\d{1,15})\.(\d{1,9})\.(\d{1,15})(%b)?|%b)"
    % (re.escape(ATTACH_ONLY_SUFFIX.encode()), re.escape(CANCEL_SUFFIX.encode()))
).fullmatch

_SALT_BYTES, _NONCE_BYTES = 16, 12


class Binding(NamedTuple):
    """The one request for which a cursor is valid. Both parts are the cipher's associated data."""

    identity: bytes
    body: bytes


class Cursor(msgspec.Struct, array_like=True, gc=False):
    handle: bytes
    replica: ReplicaEntry
    revision: str
    completion_id: str
    created: int
    issued_at: int


class Reconnect(NamedTuple):
    """A request with a verified cursor. The other fields are the client's word."""

    cursor: Cursor
    body: bytes
    """The JSON, without the transcript."""
    transcript: bytes
    offset: int
    attach_number: int
    is_cancel: bool
    is_attach_only: bool
    age_s: float


def create_binding(secret: bytes, request_id: bytes, endpoint: str, body: bytes) -> Binding:
    return Binding(b"%b\n%b\n%b\n" % (secret, request_id, endpoint.encode()), body)


class CursorCodec:
    def __init__(self, admin_token: str) -> None:
        """Replicas lack admin_token, so none can make a router dial an address of its choice."""
        self._secret = admin_token.encode()
        # Each codec has its own key, so a counter never repeats a nonce. Random nonces under one key would
        # reach their collision bound in days at 25,000 requests/s.
        self._salt = secrets.token_bytes(_SALT_BYTES)
        self._cipher = self._derive_cipher(self._salt)
        self._nonces = itertools.count()

    def encode_cursor(self, cursor: Cursor, binding: Binding) -> bytes:
        nonce = next(self._nonces).to_bytes(_NONCE_BYTES)
        ciphertext = self._cipher.encrypt(nonce, msgspec.msgpack.encode(cursor), b"".join(binding))
        return base64.urlsafe_b64encode(self._salt + nonce + ciphertext)

    def parse_reconnect(
        self, header: bytes, secret: bytes, request_id: bytes, endpoint: str, body: bytes, wall_time: float
    ) -> Reconnect:
        """Raise ApiError unless a router issued the header's cursor for this request, and it is current."""
        if not (match := _match_header(header)):
            raise ApiError(*INVALID_CURSOR)
        offset, attach_number, transcript_size = map(int, match.groups(b"0")[1:4])
        json_size = max(0, len(body) - transcript_size)
        body, transcript = body[:json_size], body[json_size:].replace(ENTRY_SEPARATOR, b"\n")
        binding = create_binding(secret, request_id, endpoint, body)
        try:
            plaintext = self._decrypt_cursor(base64.urlsafe_b64decode(match[1]), binding)
        except (InvalidTag, ValueError):
            raise ApiError(*INVALID_CURSOR) from None
        cursor = msgspec.msgpack.decode(plaintext, type=Cursor)
        if wall_time >= cursor.issued_at + CURSOR_LIFETIME_S:
            raise ApiError(*INVALID_CURSOR)
        return Reconnect(
            cursor,
            body,
            transcript,
            offset,
            attach_number,
            match[2] is None,
            match[5] is not None,
            wall_time - cursor.issued_at,
        )

    def _derive_cipher(self, salt: bytes) -> AESGCM:
        return AESGCM(hmac.digest(self._secret, b"spotmesh cursor 2" + salt, "sha256"))

    def _decrypt_cursor(self, data: bytes, binding: Binding) -> bytes:
        salt, nonce = data[:_SALT_BYTES], data[_SALT_BYTES : _SALT_BYTES + _NONCE_BYTES]
        return self._derive_cipher(salt).decrypt(nonce, data[_SALT_BYTES + _NONCE_BYTES :], b"".join(binding))
