"""Encrypts the transcript entries that a client keeps for a continuation, but must not read. No I/O.

An agent writes each record's entries as one JSON string. A router restores them before it starts a
continuation, so no agent ever reads that string.
"""

import base64
import hmac
import os
import re

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

_NONCE_BYTES = 12
_OFFSET_BYTES = 4
_ENTRY_FORMAT = b'"~%b"\n'
_ENTRY_PATTERN = re.compile(rb'^"~([\w=-]*)"\n', re.MULTILINE)


class EntryCipher:
    """Each response has its own key, so its entries are valid in no other."""

    def __init__(self, cluster_token: bytes, completion_id: str) -> None:
        context = b"spotmesh hidden entries 1 " + completion_id.encode()
        self._cipher = AESGCM(hmac.digest(cluster_token, context, "sha256"))

    def encrypt_entries(self, offset: int, entries: bytes) -> bytes:
        """entries replace the transcript from offset on."""
        nonce, plaintext = os.urandom(_NONCE_BYTES), offset.to_bytes(_OFFSET_BYTES) + entries
        return _ENTRY_FORMAT % base64.urlsafe_b64encode(nonce + self._cipher.encrypt(nonce, plaintext, None))

    def decrypt_transcript(self, transcript: bytes) -> bytes:
        """Raise ValueError for a forged entry, a missing one or a repeated one."""
        result, nonces, end = bytearray(), set(), 0
        for match in _ENTRY_PATTERN.finditer(transcript):
            result += transcript[end : match.start()]
            data, end = base64.urlsafe_b64decode(match[1]), match.end()
            try:
                plaintext = self._cipher.decrypt(nonce := data[:_NONCE_BYTES], data[_NONCE_BYTES:], None)
            except InvalidTag:
                raise ValueError("the transcript has a forged encrypted entry") from None
            if nonce in nonces or (offset := int.from_bytes(plaintext[:_OFFSET_BYTES])) > len(result):
                raise ValueError("the transcript repeats or lacks an encrypted entry")
            nonces.add(nonce)
            result[offset:] = plaintext[_OFFSET_BYTES:]
        return bytes(result) + transcript[end:]
