"""The share of the overflow agents' limits that max_hourly_cost allows. The leading controller stores it."""

from typing import Annotated

import msgspec

OVERFLOW_SHARE_KEY = "routing/overflow-share"


def encode_overflow_share(share: float) -> bytes:
    return msgspec.json.encode(share)


_DECODER = msgspec.json.Decoder(Annotated[float, msgspec.Meta(ge=0, le=1)])


def decode_overflow_share(value: bytes) -> float:
    return float(_DECODER.decode(value))
