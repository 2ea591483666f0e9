"""Slot IDs that identify their deployment, so that services with one name leave each other's machines alone.

An ID has 32 hexadecimal digits: 16 random ones, MARKER, and 8 derived from the cluster token. Earlier
releases used 32 random digits, and every deployment of the same name adopts such a machine.
"""

import hmac
import random

MARKER = "5107d1d0"


class SlotIds:
    def __init__(self, cluster_token: bytes) -> None:
        self._suffix = MARKER + hmac.digest(cluster_token, b"slot IDs", "sha256").hex()[:8]

    def generate_id(self, rng: random.Random) -> str:
        return f"{rng.getrandbits(64):016x}{self._suffix}"

    def is_foreign(self, slot_id: str) -> bool:
        """Whether a controller with another cluster token generated `slot_id`."""
        return slot_id[16:].startswith(MARKER) and slot_id[16:] != self._suffix
