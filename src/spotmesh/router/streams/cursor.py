"""Issues and verifies the cursors and receipts of docs/reference/resume-protocol.md. Performs no I/O.

A cursor names a replica's slot and address, which a client must not learn, so it is encrypted as well as
signed. Any router can then dial that replica, also one that is draining or missing from its directory.
"""

import base64
import contextlib
import functools
import hmac
import itertools
import re
import secrets
from collections.abc import Sequence
from typing import Literal, NamedTuple

import msgspec
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM
from msgspec.structs import replace

from spotmesh.protocol.envelope import ATTACH_ONLY_SUFFIX, CANCEL_SUFFIX, ENTRY_SEPARATOR, RECEIPT_SEPARATOR
from spotmesh.protocol.frames import Endpoint, Finish
from spotmesh.protocol.hidden_entries import EntryCipher
from spotmesh.protocol.openai import ApiError, ApiKey, CompletionRequest
from spotmesh.protocol.replicas import ReplicaEntry

HANDLE_BYTES = 16
CURSOR_RENEWAL_S = 20
MAX_CURRENT_AGE_S = 60
"""Covers the renewal interval, a stalled stream's timeout, a few reconnects, and clock differences."""
INVALID_CURSOR = (410, "invalid_cursor", "The Spotmesh-Resume cursor is not this request's.")

_match_header = re.compile(
    rb"([\w=-]+)(?:\.(\d{1,15})\.(\d{1,9})\.(\d{1,15})(%b)?|%b)"
    % (re.escape(ATTACH_ONLY_SUFFIX.encode()), re.escape(CANCEL_SUFFIX.encode()))
).fullmatch

_SALT_BYTES, _NONCE_BYTES = 16, 12
_MAX_CACHED_CIPHERS = 256
_MAX_USER_LENGTH = 256
"""Keeps a cursor far below the limits on a request's head."""
_MAX_LENGTH_FIELD_BYTES = 4
"""In msgpack."""
_RECEIPT_LABEL = b"\nreceipt\n"
"""No API key is empty, so a cursor's associated data never begins with it."""


class Binding(NamedTuple):
    """The one request for which a cursor is valid. Both parts are the cipher's associated data."""

    identity: bytes
    body: bytes


class ParsedFields(msgspec.Struct, array_like=True, gc=False):
    """What the first router derived from the body. A cursor authenticates it, so no other parses it again."""

    user: str
    prompt_token_count: int
    max_tokens: int | None
    is_streaming: bool
    is_flex: bool
    choice_count: int
    can_resume: bool
    affinity_key: int
    revision_group: Literal["stable", "canary"] | None

    def create_request(self, endpoint: Endpoint, body: bytes, api_key: ApiKey) -> CompletionRequest:
        return CompletionRequest(
            endpoint,
            body,
            self.user,
            self.prompt_token_count,
            self.max_tokens,
            self.is_streaming,
            api_key.id,
            self.is_flex or api_key.is_flex,
            self.choice_count,
            self.can_resume,
            affinity_key=self.affinity_key,
            cache_group_id=api_key.group_id or api_key.id,
            key_name=api_key.name,
            revision_group=self.revision_group,
        )


class Cursor(msgspec.Struct, array_like=True, gc=False):
    handle: bytes
    replica: ReplicaEntry
    revision: str
    completion_id: str
    created: int
    issued_at: int
    fields: ParsedFields | None = None
    continuation_id: str = ""
    charged_token_count: float = 0.0
    """Both as in AccountedStream."""


class Receipt(msgspec.Struct, array_like=True, gc=False):
    """The end of a whole answer, and the fields of its usage record. The client cannot read it."""

    handle: bytes
    finish: Finish
    completion_id: str
    user: str
    is_streaming: bool
    is_flex: bool
    prompt_token_count: int
    region: str
    revision: str
    ttft_s: float
    duration_s: float
    resume_count: int
    reconnect_count: int
    issued_at: int
    """Only routers of 0.4.0 read it."""
    is_part: bool = False
    """finish.end is one part of the end. A receipt with an empty end follows the last part."""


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


_decode_cursor = msgspec.msgpack.Decoder(Cursor).decode
_decode_receipt = msgspec.msgpack.Decoder(Receipt).decode


def create_binding(secret: bytes, request_id: bytes, endpoint: str, body: bytes) -> Binding:
    return Binding(b"%b\n%b\n%b\n" % (secret, request_id, endpoint.encode()), body)


def extract_fields(request: CompletionRequest, binding: Binding) -> ParsedFields | None:
    """Return None if a reconnect must be parsed: the parser has repaired the body, or `user` is too long."""
    if request.body != binding.body or len(request.user) > _MAX_USER_LENGTH:
        return None
    return ParsedFields(
        request.user,
        request.prompt_token_count,
        request.max_tokens,
        request.is_streaming,
        request.is_flex,
        request.choice_count,
        request.can_resume,
        request.affinity_key,
        request.revision_group,
    )


class CursorCodec:
    def __init__(self, admin_tokens: Sequence[str], cluster_token: bytes = b"") -> None:
        """Replicas lack admin_tokens, so none can make a router dial an address of its choice.

        The first token encrypts and all decrypt, so that routers can change to a new one at different times.
        """
        self._secrets = [token.encode() for token in admin_tokens]
        self._cluster_token = cluster_token
        # Each codec has its own key, so a counter never repeats a nonce. Random nonces under one key would
        # reach their collision bound in days at 25,000 requests/s.
        self._salt = secrets.token_bytes(_SALT_BYTES)
        self._get_ciphers = functools.lru_cache(_MAX_CACHED_CIPHERS)(self._derive_ciphers)
        self._cipher = self._get_ciphers(self._salt)[0]
        self._nonces = itertools.count()

    def encode_cursor(self, cursor: Cursor, binding: Binding) -> bytes:
        return self._encrypt(msgspec.msgpack.encode(cursor), b"".join(binding))

    def encode_receipts(self, receipt: Receipt, binding: Binding, max_size: int) -> bytes | None:
        """Return receipts of at most max_size bytes each, or None if not even an empty end fits."""
        end = receipt.finish.end
        if len(end) < max_size and len(text := self._encode_receipt(receipt, binding)) <= max_size:
            return text
        last_text = self._encode_receipt(replace(receipt, finish=replace(receipt.finish, end=b"")), binding)
        part_size = (max_size - len(last_text)) // 4 * 3 - _MAX_LENGTH_FIELD_BYTES
        if part_size <= 0:
            return None
        parts = (
            replace(receipt, finish=replace(receipt.finish, end=end[start : start + part_size]), is_part=True)
            for start in range(0, len(end), part_size)
        )
        return RECEIPT_SEPARATOR.join([*(self._encode_receipt(part, binding) for part in parts), last_text])

    def parse_receipt(self, text: bytes, binding: Binding) -> Receipt:
        """Raise ApiError unless a router issued the receipt for binding.identity."""
        return _decode_receipt(self._decrypt(text[1:-1], _RECEIPT_LABEL + binding.identity))

    def parse_reconnect(
        self, header: bytes, secret: bytes, request_id: bytes, endpoint: str, body: bytes, wall_time: float
    ) -> Reconnect:
        """Raise ApiError unless a router issued the header's cursor for this request.

        Routers' clocks may differ by hours, so its age only decides whether a continuation needs admission.
        """
        if not (match := _match_header(header)):
            raise ApiError(*INVALID_CURSOR)
        offset, attach_number, transcript_size = map(int, match.groups(b"0")[1:4])
        json_size = max(0, len(body) - transcript_size)
        body, transcript = body[:json_size], body[json_size:].replace(ENTRY_SEPARATOR, b"\n")
        binding = create_binding(secret, request_id, endpoint, body)
        cursor = _decode_cursor(self._decrypt(match[1], b"".join(binding)))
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

    def decrypt_transcript(self, transcript: bytes, completion_id: str) -> bytes:
        """Raise ValueError if an entry that the client must not read is not one of that response."""
        return EntryCipher(self._cluster_token, completion_id).decrypt_transcript(transcript)

    def _encode_receipt(self, receipt: Receipt, binding: Binding) -> bytes:
        """Return a JSON string, since it becomes the body of a request whose content type is JSON."""
        return b'"%b"' % self._encrypt(msgspec.msgpack.encode(receipt), _RECEIPT_LABEL + binding.identity)

    def _derive_ciphers(self, salt: bytes) -> list[AESGCM]:
        return [
            AESGCM(hmac.digest(secret, b"spotmesh cursor 2" + salt, "sha256")) for secret in self._secrets
        ]

    def _encrypt(self, plaintext: bytes, associated_data: bytes) -> bytes:
        nonce = next(self._nonces).to_bytes(_NONCE_BYTES)
        return base64.urlsafe_b64encode(
            self._salt + nonce + self._cipher.encrypt(nonce, plaintext, associated_data)
        )

    def _decrypt(self, text: bytes, associated_data: bytes) -> bytes:
        with contextlib.suppress(ValueError):
            data = base64.urlsafe_b64decode(text)
            salt, nonce = data[:_SALT_BYTES], data[_SALT_BYTES : _SALT_BYTES + _NONCE_BYTES]
            for cipher in self._get_ciphers(salt):
                with contextlib.suppress(InvalidTag):
                    return cipher.decrypt(nonce, data[_SALT_BYTES + _NONCE_BYTES :], associated_data)
        raise ApiError(*INVALID_CURSOR)
