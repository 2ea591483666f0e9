"""Adds to a Record which machines each fault affected, and which machines had each attempt."""

import hashlib
import math
import struct
from collections import defaultdict

from tests.audit.checker import REPLICA_ROLES
from tests.audit.record import Fault
from tests.support.cluster import read_json_lines

ENGINE_HEADER_BYTES = 32
ENGINE_RECORD = struct.Struct("<BdQf")
"""Kind, time, hash of the request ID, and queue wait."""
REQUEST_START_KINDS = (7, 8)


def hash_request_id(request_id):
    return int.from_bytes(hashlib.blake2b(request_id.encode(), digest_size=8).digest(), "little")


def attribute_attempts(record, run_directory):
    starts_by_hash = defaultdict(list)
    for path in (run_directory / "engines").glob("*.bin"):
        machine_id = path.name.rsplit(".", 2)[0]
        for kind, time, id_hash, _ in ENGINE_RECORD.iter_unpack(path.read_bytes()[ENGINE_HEADER_BYTES:]):
            if kind in REQUEST_START_KINDS:
                starts_by_hash[id_hash].append((time, machine_id))
    for attempt in record.attempts:
        request_id = attempt.request.request_id or attempt.headers.get("x-request-id", "")
        attempt.machine_ids = [
            machine_id
            for time, machine_id in starts_by_hash[hash_request_id(request_id)]
            if attempt.sent_at <= time <= attempt.ended_at
        ]


def count_overflow_requests(run_directory):
    return sum(
        kind in REQUEST_START_KINDS
        for path in (run_directory / "engines/overflow").glob("*.bin")
        for kind, *_ in ENGINE_RECORD.iter_unpack(path.read_bytes()[ENGINE_HEADER_BYTES:])
    )


def attribute_faults(record, run_directory, routers):
    """routers are those of cluster.json. The audit's own signals name their machines already."""
    launches = [event for event in record.market_events if event["event"] == "launch"]
    for logged in read_json_lines(run_directory / "faults.jsonl"):
        names, regions = logged.get("names", []), logged.get("targets", [])
        for fault in record.faults:
            is_same_end = math.isclose(fault.ended_at, logged["end_time"], rel_tol=0, abs_tol=1e-3)
            if is_same_end and fault.role in (*REPLICA_ROLES, "network"):
                fault.machine_ids += [
                    each["machine_id"]
                    for each in launches
                    if each["machine_id"] in names or each["region"] in regions
                ]
                fault.cut_routers += [
                    each["name"] for each in routers if each["name"] in names or each["region"] in regions
                ]
    notice_times = {
        each["machine_id"]: each["time"] for each in record.market_events if each["event"] == "notice"
    }
    for event in record.market_events:
        if event["event"] == "terminate" and (
            event.get("cause") == "reclaim" or event["machine_id"] in notice_times
        ):
            for started_at in {notice_times.get(event["machine_id"], event["time"]), event["time"]}:
                record.faults.append(
                    Fault("replica", started_at, event["time"], machine_ids=[event["machine_id"]])
                )
