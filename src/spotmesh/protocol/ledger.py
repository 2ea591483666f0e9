"""Messages between a router worker and a ledger server.

An *attempt* is one try to answer a request ID. Its *token* is a number that no other attempt has.

A *revocation* states that an attempt will never send its completion marker, so that another may complete the
ID. It is committed like an ID, under a key and token that derive from the attempt's.

A *confirmation* states that a granted attempt's marker has left the router.

An answer whose marker several workers can send has *tentative* tokens and one *final* token. A tentative
token is one attempt's, and can be revoked. The final token replaces any of them in the log, and is never
revoked, so it is granted to every worker that commits it.

Decoders ignore trailing fields, so a new field with a default keeps PROTOCOL_VERSION. An upgrade relies on
that: routers of two releases share one ledger.
"""

import enum
import hashlib
import re
import secrets
from typing import Annotated

import msgspec

PROTOCOL_VERSION = 1
DIGEST_BYTES = 16
KEY_BYTES = DIGEST_BYTES + 8
MAX_ID_LEAD_MS = 60_000
RECOVERY_COMMAND = "spotmesh recover-ledger"
RESHARD_COMMAND = "spotmesh reshard-ledger"
SEAL_PATH = "/seal/{shard_count}"
"""POST on a server's admin address: release the IDs that belong to other shards under that count."""
CLOUD_TIME_PATH = "/cloud-time"
"""On a controller's admin address: the Unix time by the clouds' APIs, or 404 if none has a clock."""
CLOUD_TIME_TIMEOUT_S = 2.0
REVOCATION_BIT = 1 << 62
"""Set in the tokens of revocations. Those of attempts start below it."""
_ATTEMPT_BITS = 22
"""The low bits of a tentative token, which tell an answer's attempts apart. The other 40 name the answer."""

_UUID7 = re.compile(
    rb'"?(?:urn:uuid:|\{)?([0-9a-f]{8})-([0-9a-f]{4})-7[0-9a-f]{3}-[89ab][0-9a-f]{3}-[0-9a-f]{12}\}?"?',
    re.IGNORECASE,
)
"""Bare, as a URN or in braces, each optionally quoted as the IETF draft on Idempotency-Key writes it."""

Token = Annotated[int, msgspec.Meta(ge=1, le=2**63 - 1)]
EncodedKey = Annotated[bytes, msgspec.Meta(min_length=KEY_BYTES, max_length=KEY_BYTES)]


class Verdict(enum.IntEnum):
    GRANTED = 0
    COMPLETED = 1
    """Another attempt completed the ID."""
    IN_PROGRESS = 2
    """Another attempt holds the soft claim."""
    EXPIRED = 3
    """The ID is a UUIDv7 whose time is below the watermark, older than the retention or too far ahead."""
    UNAVAILABLE = 4
    """The outcome is unknown."""
    DISPUTED = 5
    """The clocks and the watermark disagree on whether a UUIDv7 is current. Sent as UNAVAILABLE."""
    UNCONFIRMED = 6
    """Another attempt was committed, and has neither a confirmation nor a revocation. Sent as IN_PROGRESS to
    a worker without Request.sends_confirmations."""
    PENDING = 7
    """Like UNCONFIRMED, but the commit is so recent that the server withholds the verdict. Never sent."""
    MOVED = 8
    """The ID belongs to another shard. Sent as UNAVAILABLE, after a Status with the new shard_count."""


class ClockState(enum.IntEnum):
    CURRENT = 0
    BEHIND = 1
    """The server's clock is over MAX_ID_LEAD_MS behind that of half of the routers."""
    DISPUTED = 2
    """And behind a client's UUIDv7, so workers prefer a CURRENT server."""


class ServerState(enum.StrEnum):
    LOADING = "loading"
    STANDBY = "standby"
    ACTIVE = "active"
    STALLED = "stalled"
    """The server cannot append. Status.reason says why."""
    HALTED = "halted"
    """The log lost a commit. Nothing is granted until an operator runs RECOVERY_COMMAND."""


class RequestKey(msgspec.Struct, frozen=True, gc=False):
    encoded: bytes
    """The digest, then time_ms as a little-endian 64-bit number."""

    @property
    def digest(self) -> bytes:
        return self.encoded[:DIGEST_BYTES]

    @property
    def time_ms(self) -> int:
        """The Unix time in a UUIDv7, or 0 for any other ID."""
        return int.from_bytes(self.encoded[DIGEST_BYTES:], "little")

    def get_shard_index(self, shard_count: int) -> int:
        return int.from_bytes(self.encoded[8:12], "little") % shard_count


def is_compatible_layout(
    log_index: int, log_count: int, configured_index: int, configured_count: int
) -> bool:
    """The configuration may list shards that are not added yet, if it multiplies the log's count."""
    return configured_index == log_index < log_count and configured_count % log_count == 0


def make_request_key(api_key: bytes, request_id: bytes) -> RequestKey:
    """Return the ledger's key for request_id, scoped to api_key.

    The digest covers request_id as sent, quotes included, because stored logs hold such digests.
    """
    digest = hashlib.blake2b(b"%d:%b%b" % (len(api_key), api_key, request_id), digest_size=DIGEST_BYTES)
    match = _UUID7.fullmatch(request_id)
    time_ms = max(1, int(match[1] + match[2], 16)) if match else 0
    return RequestKey(digest.digest() + time_ms.to_bytes(8, "little"))


def create_tentative_token(digest: bytes, answer_secret: bytes) -> int:
    answer_bits = _derive_token(digest + answer_secret) >> _ATTEMPT_BITS << _ATTEMPT_BITS
    return answer_bits | secrets.randbits(_ATTEMPT_BITS) or 1


def derive_final_token(digest: bytes, answer_secret: bytes) -> int:
    return derive_successor_token(digest, _derive_token(digest + answer_secret))


def derive_successor_token(digest: bytes, token: int) -> int:
    """Return the final token that may replace token at the ID with digest.

    No attempt has it unless token is a tentative one. A verdict names only its token, so the result depends
    on digest: the final tokens of two IDs differ even if their answers have the same 40 bits.
    """
    return _derive_token(digest + (token >> _ATTEMPT_BITS).to_bytes(8, "little"))


def _derive_token(secret: bytes) -> int:
    digest = hashlib.blake2b(secret, digest_size=8, person=b"token").digest()
    return 1 + int.from_bytes(digest, "little") % (REVOCATION_BIT - 1)


def make_revocation(digest: bytes, token: int) -> tuple[bytes, int]:
    """Return the encoded key and the token that revoke the attempt with token at the ID with digest."""
    key = hashlib.blake2b(digest + token.to_bytes(8, "little"), digest_size=DIGEST_BYTES, person=b"revoke")
    return key.digest().ljust(KEY_BYTES, b"\0"), token ^ REVOCATION_BIT


class Checkpoint(msgspec.Struct, array_like=True, frozen=True, order=True, gc=False):
    """Identifies a log head. A log that does not contain a checkpoint of its own epoch has lost commits."""

    epoch: int = 0
    position: int = 0
    nonce: int = 0


class CheckpointBackup(msgspec.Struct, array_like=True, frozen=True, gc=False, tag=21):
    """From a worker to an agent, which keeps the latest of each shard, and returns it on each new link."""

    shard_index: int
    shard_count: int
    checkpoint: Checkpoint
    signature: bytes


class Request(msgspec.Struct, array_like=True, gc=False):
    """Everything that a worker has for one server. Releases apply first."""

    checkpoint: Checkpoint
    """The latest head that any server of the shard has reported to the worker."""
    is_selected: bool
    """True: the worker asks this server to be active. False: the server forgets the worker's attempts."""
    releases: list[Token] = []
    claims: dict[Token, EncodedKey] = {}
    commits: dict[Token, EncodedKey] = {}
    wall_time_ms: int = 0
    """The worker's clock, which the server uses beside its own."""
    stalled_ms: int = 0
    """For how long the worker has seen a server stalled at checkpoint. A full store cannot record that."""
    router_name: str = ""
    """The workers of one router share a clock."""
    is_cold: bool = False
    """The worker has never seen an active server, so checkpoint may come from a rolled-back store."""
    sends_confirmations: bool = False
    """False in 0.3.0, whose commits count as confirmed."""
    confirmations: list[Token] = []
    confirmation_count: int = 0
    """All that the worker has made for this shard, up to the last of confirmations."""
    witnessed_checkpoint: Checkpoint | None = None
    """The latest head that an active server has reported, to this worker or, earlier, to one of its agents.
    Unlike checkpoint, it never comes from a log that no server has trusted. None in 0.3.0."""
    is_awaiting_agents: bool = False
    """The worker is cold, and agents may yet raise witnessed_checkpoint."""
    configured_shard_count: int = 0
    """The length of the worker's ledger.shards. 0 in 0.3.0, which cannot follow a change of the count."""


class Status(msgspec.Struct, array_like=True, gc=False, tag=0):
    """A server's first message; repeated when a field changes, but for commits only once a second."""

    state: ServerState
    checkpoint: Checkpoint
    shard_index: int
    shard_count: int
    reason: str = ""
    """Why the server is neither active nor a standby."""
    is_blocked: bool = False
    """The cause outlasts a failover, so workers do not wait for this server."""
    clock_state: ClockState = ClockState.CURRENT
    is_in_use: bool = False
    """The log has had an ID, an import or a recovery, and the server has found no other owner of its IDs."""
    stores_confirmations: bool = False
    """False in 0.3.0, which never acknowledges them."""
    is_forwarding: bool = False
    """This standby can commit, because the active server appends what it forwards."""
    request_interval_ms: int = 0
    """The least time between a busy worker's requests. It grows with the number of workers. 0 in 0.3.0."""


class Verdicts(msgspec.Struct, array_like=True, gc=False, tag=1):
    checkpoint: Checkpoint
    is_commit: bool
    tokens: list[int]
    verdicts: bytes
    """One Verdict per token."""
    stored_confirmation_count: int = 0
    """The worker need not send its confirmations up to this Request.confirmation_count again."""
