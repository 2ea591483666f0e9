"""The log's keys and values in the store.

`ledger/batch/POSITION` holds a header and its records. `ledger/head` holds the latest header, and sorts after
every batch, so that one range read returns the new batches together with the head.
"""

import struct
from collections.abc import Iterable, Sequence

import msgspec
import numpy as np
from numpy.typing import NDArray

from spotmesh.protocol.ledger import Checkpoint, make_revocation
from spotmesh.protocol.ledger_checksum import BATCH_KEY_PREFIX, CHECKSUM_MASK, compute_checksum

FORMAT_VERSION = 1
HEAD_KEY = "ledger/head"
TRIMS_RECORDED_KEY = "ledger/trims-recorded"
"""A full store accepts only deletions, so deleting this key is how a trim that the head lacks is recorded."""
RECOVERY_PENDING_KEY = "ledger/recovery-pending"
"""Servers do not append while it exists, so a distant recovery can compare the head. It has a lease."""
FORWARDED_KEY_PREFIX = "ledger/relayed/"
"""Followed by a standby's name; see forwarding.py. No key may sort between the batches and HEAD_KEY."""
CLAIM_REPLY_KEY_PREFIX = "ledger/relayed-claims/"
"""Followed by a standby's name; see forwarded_claims.py."""
HANDOVER_KEY = "ledger/successor-request"
OFFER_KEY_PREFIX = "ledger/successor-offer/"
"""Followed by a standby's name; see handover.py."""
BIRTH_TIMES_KEY = "ledger/store-birth-times"
"""See disks.py."""
GENERATION_KEY_PREFIX = "ledger/store-generation/"
"""Followed by a server's name; see cold_start.py."""
IMPORT_KEY = "ledger/import"
"""An added shard's progress; see layout.py."""
LAYOUT_EPOCH_KEY = "ledger/layout-epoch"
"""A recovery has found that no other shard owns this log's IDs. A log from an earlier epoch than this one
that seems to own some is obsolete. One range read returns the head, IMPORT_KEY and this key."""
SEAL_KEY = "ledger/sealed"
"""Exists once this shard has given IDs to another, so an empty store beside it is no new service's."""
TRUSTED_CLOCKS_KEY = "ledger/trusted-clocks"
"""The nonce of a recovery that does not wait for a cloud's time."""

Records = NDArray[np.uint64]
"""One row per ID, with these columns. The log stores those before TIME_MS."""
DIGEST_HIGH, DIGEST_LOW, TOKEN, TIME_MS, NEEDS_CONFIRMATION = COLUMNS = range(5)
RECORD_BYTES = 24
MAX_BATCH_RECORDS = 65_536

_WORD = np.dtype("<u8")
_HEADER = struct.Struct("<HHH?9Q")


class LogFormatError(Exception):
    """A stored value is not in this release's format."""


class Header(msgspec.Struct, frozen=True):
    """The state of the log after one batch."""

    shard_index: int
    shard_count: int
    """The log's own, which may be below that of the configuration; see layout.py."""
    is_halted: bool = False
    epoch: int = 0
    """0, or the Unix time in ms of the last recovery."""
    position: int = 0
    nonce: int = 0
    """Half random, so that a head never repeats, even after a rollback, and half the batch's checksum."""
    previous_nonce: int = 0
    writer_id: int = 0
    """0 in a recovery's batch and in a fence (cold_start.py), which is a recovery that keeps the epoch."""
    first_position: int = 1
    """Batches below this position are trimmed."""
    log_time_ms: int = 0
    """A clock that never advances faster than real time; see retention.py."""
    max_id_time_ms: int = 0
    """The latest UUIDv7 time in this batch or any earlier one."""
    watermark_ms: int = 0
    """UUIDv7 IDs with an earlier time are refused. Every trimmed ID is below it."""

    def get_checkpoint(self) -> Checkpoint:
        return Checkpoint(self.epoch, self.position, self.nonce)


def get_batch_key(position: int) -> str:
    return f"{BATCH_KEY_PREFIX}{position:016x}"


def encode_header(header: Header) -> bytes:
    return _HEADER.pack(FORMAT_VERSION, *msgspec.structs.astuple(header))


def decode_header(value: bytes) -> Header:
    """Decode the head, or the start of a batch."""
    version = int.from_bytes(value[:2], "little")
    if version != FORMAT_VERSION:
        raise LogFormatError(f"the log has format version {version}; this release reads {FORMAT_VERSION}")
    if len(value) < _HEADER.size or (len(value) - _HEADER.size) % RECORD_BYTES:
        raise LogFormatError(f"a log value of {len(value)} bytes is not a header and whole records")
    return Header(*_HEADER.unpack_from(value)[1:])


def encode_batch(header: Header, records: Records) -> bytes:
    return encode_header(header) + records[:, :TIME_MS].astype(_WORD, copy=False).tobytes()


def add_checksum(header: Header, records: Records) -> Header:
    checksum = compute_checksum(encode_batch(header, records))
    return msgspec.structs.replace(header, nonce=header.nonce & ~CHECKSUM_MASK | checksum)


def decode_batch(value: bytes) -> tuple[Header, Records]:
    return decode_header(value), np.frombuffer(value, _WORD, offset=_HEADER.size).reshape(-1, TIME_MS)


def build_records(encoded_keys: Iterable[bytes], tokens: Sequence[int]) -> Records:
    """Pair each RequestKey.encoded with its token."""
    records = np.zeros((len(tokens), len(COLUMNS)), np.uint64)
    records[:, [DIGEST_HIGH, DIGEST_LOW, TIME_MS]] = np.frombuffer(b"".join(encoded_keys), _WORD).reshape(
        -1, 3
    )
    records[:, TOKEN] = tokens
    return records


def list_digests(records: Records) -> list[bytes]:
    return list(map(bytes, records[:, :TOKEN].astype(_WORD)))


def list_revocations(records: Records, tokens: Records) -> list[tuple[bytes, int]]:
    """Return make_revocation() of each record's ID and the token in the same row."""
    return list(map(make_revocation, list_digests(records), tokens.tolist()))
