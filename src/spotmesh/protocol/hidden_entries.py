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
_ENTRY_FORMAT = b'"~%b"\n'
_ENTRY_PATTERN = re.compile(rb'^"~([\w=-]*)"\n', re.MULTILINE)


class EntryCipher:
    """Each response has its own key, so its entries are valid in no other."""

    def __init__(self, cluster_token: bytes, completion_id: str) -> None:
        context = b"spotmesh hidden entries 1 " + completion_id.encode()
        self._cipher = AESGCM(hmac.digest(cluster_token, context, "sha256"))

    def encrypt_entries(self, entries: bytes) -> bytes:
        nonce = os.urandom(_NONCE_BYTES)
        return _ENTRY_FORMAT % base64.urlsafe_b64encode(nonce + self._cipher.encrypt(nonce, entries, None))

    def decrypt_transcript(self, transcript: bytes) -> bytes:
        """Raise ValueError for a forged entry, and for a repeated one, which could inflate the result."""
        nonces: set[bytes] = set()

        def decrypt_entry(match: re.Match[bytes]) -> bytes:
            data = base64.urlsafe_b64decode(match[1])
            if (nonce := data[:_NONCE_BYTES]) in nonces:
                raise ValueError("the transcript repeats an encrypted entry")
            nonces.add(nonce)
            return self._cipher.decrypt(nonce, data[_NONCE_BYTES:], None)

        try:
            return _ENTRY_PATTERN.sub(decrypt_entry, transcript)
        except InvalidTag:
            raise ValueError("the transcript has a forged encrypted entry") from None
