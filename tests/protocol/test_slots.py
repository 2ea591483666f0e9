"""A slot record has the lowest format version that can represent it."""

import json

import pytest

from spotmesh.protocol.slots import Offering, SlotRecord, decode_slot, encode_slot


def create_record(**offering_fields):
    offering = Offering("east", "a", "on-demand", **offering_fields)
    return SlotRecord(slot_id="slot-1", offering=offering, revision="1", state="ready", created_at=1.0)


def test_default_machine_type_is_stored_as_version_1():
    stored = json.loads(encode_slot(create_record()))
    assert stored["format_version"] == 1
    assert stored["offering"] == {"region": "east", "zone": "a", "capacity_type": "on-demand"}


@pytest.mark.parametrize("offering_fields", [{"machine_type": "large"}, {"reservation_id": "cr-1"}])
def test_machine_type_or_reservation_is_stored_as_version_2(offering_fields):
    record = create_record(**offering_fields)
    assert json.loads(encode_slot(record))["format_version"] == 2
    assert decode_slot(encode_slot(record)) == record


def test_later_version_is_reported_even_if_its_fields_are_unknown():
    stored = json.loads(encode_slot(create_record())) | {"format_version": 3, "state": "hibernating"}
    with pytest.raises(ValueError, match="slot-1 has format_version 3"):
        decode_slot(json.dumps(stored).encode())
