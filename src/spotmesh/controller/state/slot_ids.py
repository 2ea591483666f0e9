"""Slot IDs that identify their deployment, so that services with one name leave each other's machines alone.

An ID's prefix has 32 hexadecimal digits: 16 random ones, SLOT_ID_MARKER, and 8 derived from the cluster
token. The digest of the slot's credential follows. 0.3.0 used only the prefix. 0.2.0 used 32 random digits,
and every deployment of the same name adopts such a machine.
"""

import hmac
import random

from spotmesh.protocol.slot_credentials import (
    PREFIX_LENGTH,
    SLOT_ID_MARKER,
    append_digest,
    requires_credential,
)


class SlotIds:
    def __init__(self, cluster_token: bytes, admin_token: str) -> None:
        self._suffix = SLOT_ID_MARKER + hmac.digest(cluster_token, b"slot IDs", "sha256").hex()[:8]
        # Replicas hold the cluster token, but not the admin token.
        self._credential_key = hmac.digest(admin_token.encode(), b"slot credentials", "sha256")

    def generate_id(self, rng: random.Random, *, has_credential: bool) -> str:
        prefix = f"{rng.getrandbits(64):016x}{self._suffix}"
        return append_digest(prefix, self._sign_prefix(prefix)) if has_credential else prefix

    def derive_credential(self, slot_id: str) -> str:
        """Every controller derives the same one, so a replayed launch has the same parameters."""
        return self._sign_prefix(slot_id[:PREFIX_LENGTH]) if requires_credential(slot_id) else ""

    def is_issued(self, slot_id: str) -> bool:
        """Whether a controller with the current admin token generated `slot_id` with a credential."""
        expected_id = append_digest(slot_id[:PREFIX_LENGTH], self.derive_credential(slot_id))
        return requires_credential(slot_id) and hmac.compare_digest(expected_id, slot_id)

    def is_foreign(self, slot_id: str) -> bool:
        """Whether a controller with another cluster token generated `slot_id`."""
        suffix = slot_id[16:PREFIX_LENGTH]
        return suffix.startswith(SLOT_ID_MARKER) and suffix != self._suffix

    def _sign_prefix(self, prefix: str) -> str:
        return hmac.digest(self._credential_key, prefix.encode(), "sha256").hex()
