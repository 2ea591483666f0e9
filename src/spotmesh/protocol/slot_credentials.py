"""How a replica proves its slot to controllers and routers.

A slot ID ends with a digest of the slot's credential. So any process can check the credential without a
secret or a record, and no report can claim that its slot needs none.
"""

import hashlib
import hmac
import re

SLOT_CREDENTIAL_VARIABLE = "SPOTMESH_SLOT_CREDENTIAL"
"""The environment variable in which a provider passes the credential to the agent."""
SLOT_ID_MARKER = "5107d1d0"
PREFIX_LENGTH = 32
DIGEST_LENGTH = 20
"""In hexadecimal digits. The digest includes the prefix, so each guess tests only one slot."""

_match_slot_id = re.compile(rf"[0-9a-f]{{16}}{SLOT_ID_MARKER}[0-9a-f]{{{8 + DIGEST_LENGTH}}}").fullmatch


def append_digest(prefix: str, credential: str) -> str:
    return prefix + hashlib.sha256(f"{prefix} {credential}".encode()).hexdigest()[:DIGEST_LENGTH]


def requires_credential(slot_id: str) -> bool:
    """False for the slots of 0.3.0 and earlier, and for machines that no controller launched."""
    return _match_slot_id(slot_id) is not None


def is_slot_credential(slot_id: str, credential: str) -> bool:
    return not requires_credential(slot_id) or hmac.compare_digest(
        append_digest(slot_id[:PREFIX_LENGTH], credential), slot_id
    )
