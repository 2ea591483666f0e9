import subprocess
import sys

import msgspec
import pytest
from hypothesis import given
from hypothesis import strategies as st

from spotmesh.protocol.ledger import Checkpoint, Request, make_request_key


@pytest.mark.parametrize(
    ("request_id", "expected_time_ms"),
    [
        (b"017F22E2-79B0-7CC3-98C4-DC0C0C07398F", 1_645_557_742_000),
        (b"017f22e2-79b0-7cc3-98c4-dc0c0c07398f", 1_645_557_742_000),
        (b'"017f22e2-79b0-7cc3-98c4-dc0c0c07398f"', 1_645_557_742_000),
        (b"{017f22e2-79b0-7cc3-98c4-dc0c0c07398f}", 1_645_557_742_000),
        (b"urn:uuid:017f22e2-79b0-7cc3-98c4-dc0c0c07398f", 1_645_557_742_000),
        (b"017f22e279b07cc398c4dc0c0c07398f", 0),
        (b"00000000-0000-7000-8000-000000000000", 1),
        (b"017f22e2-79b0-4cc3-98c4-dc0c0c07398f", 0),
        (b"017f22e2-79b0-7cc3-c8c4-dc0c0c07398f", 0),
        (b"017f22e2-79b0-7cc3-98c4-dc0c0c07398f\n", 0),
        (b"", 0),
    ],
)
def test_only_a_uuid7_carries_a_time(request_id, expected_time_ms):
    assert make_request_key(b"key", request_id).time_ms == expected_time_ms


@given(st.binary(max_size=20))
def test_moving_bytes_between_api_key_and_id_changes_the_digest(data):
    digests = {make_request_key(data[:size], data[size:]).digest for size in range(len(data) + 1)}
    assert len(digests) == len(data) + 1


def test_digest_is_stable_because_logs_store_it():
    assert make_request_key(b"key", b"id").digest.hex() == "f0862a9160b820417d4fdc7c808124ac"


@pytest.mark.parametrize("commits", [{0: bytes(24)}, {2**63: bytes(24)}, {1: bytes(23)}, {1: bytes(25)}])
def test_request_with_invalid_token_or_key_is_rejected(commits):
    frame = msgspec.msgpack.encode(Request(Checkpoint(), True, commits=commits))
    with pytest.raises(msgspec.ValidationError):
        msgspec.msgpack.decode(frame, type=Request)


def test_client_imports_neither_numpy_nor_grpc():
    code = "import sys, spotmesh.ledger.client; print({'numpy', 'grpc'} & set(sys.modules))"
    assert subprocess.check_output([sys.executable, "-c", code], text=True).strip() == "set()"
