"""What the probe writes into the run directory for the check."""

import msgspec

RECORDS_FILE = "soak.json"
RETENTION_S = 30
MAX_ID_LIFETIME_S = 120
"""Allows for outages of the ledger, and for a replay that commits the trimmed ID but loses its reply."""
COMPLETED_AGAIN = "completed_again"
TRIMMED_RESULTS = (COMPLETED_AGAIN, "request_id_expired")


class Sample(msgspec.Struct, array_like=True):
    time_s: float
    role: str
    measure: str
    instance: str
    """A name and a process ID, so that a restart begins a new series."""
    value: float


class Replay(msgspec.Struct, array_like=True):
    """Ages count from the sending of the ID's first request, which precedes its commit."""

    send_age_s: float
    reply_age_s: float
    result: str
    """COMPLETED_AGAIN, the code of the router's error, or `no_reply`."""


class IdHistory(msgspec.Struct):
    request_id: str
    is_uuid7: bool
    replays: list[Replay]


class Records(msgspec.Struct):
    samples: list[Sample] = []
    id_histories: list[IdHistory] = []
