"""The checksum of a stored ledger batch, which ledger servers and store members both verify.

It is the low half of the header's nonce, so the log keeps format version 1. A writer ID above
CHECKSUM_WRITER_ID marks a batch that has one; releases up to ce442ee wrote a wholly random nonce.
"""

import zlib

BATCH_KEY_PREFIX = "ledger/batch/"
CHECKSUM_WRITER_ID = 1 << 63
CHECKSUM_MASK = (1 << 32) - 1

_CHECKSUM_FIELD = slice(23, 27)
_WRITER_ID_FIELD = slice(39, 47)


def compute_checksum(batch: bytes) -> int:
    return zlib.crc32(batch[_CHECKSUM_FIELD.stop :], zlib.crc32(batch[: _CHECKSUM_FIELD.start]))


def has_wrong_checksum(batch: bytes) -> bool:
    has_checksum = int.from_bytes(batch[_WRITER_ID_FIELD], "little") > CHECKSUM_WRITER_ID
    return has_checksum and int.from_bytes(batch[_CHECKSUM_FIELD], "little") != compute_checksum(batch)
