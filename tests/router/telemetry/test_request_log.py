import json
import logging

from spotmesh.protocol.openai import ApiKey, parse_request
from spotmesh.router.telemetry.counters import Counters
from spotmesh.router.telemetry.request_log import BURST_LINES, RequestLog
from spotmesh.runtime.process import JsonFormatter


def test_flood_of_refusals_is_bounded_counted_and_hides_no_cut_stream(caplog):
    caplog.set_level(logging.INFO)
    body = b'{"model": "m", "prompt": "secret prompt", "user": "alice"}'
    request = parse_request("completions", body, "m", 10, ApiKey(0x1234))
    counters, log, refusal_count = Counters(), RequestLog("router-1"), 3 * BURST_LINES
    for now in (0.0, 0.1):
        for index in range(refusal_count):
            counters.log_request("refused", "over_capacity", b"refused-%d" % index, request)
        counters.log_request(
            "failed", "replica_failed", b'a"b', request, replica="slot-1", region="east", elapsed_s=2.5
        )
        log.write_events(counters.events, counters.dropped_event_count, now)
        assert (counters.refusals, counters.failures) == (
            {"over_capacity": refusal_count},
            {"replica_failed": 1},
        )
        counters.clear()
    log.write_events({}, 0, 10.0)

    text = [JsonFormatter().format(record) for record in caplog.records]
    lines = list(map(json.loads, text))
    logged_count = sum(line.get("outcome") == "refused" for line in lines)
    assert BURST_LINES <= logged_count < 1.1 * BURST_LINES
    assert logged_count + sum(line.get("suppressed_count", 0) for line in lines) == 2 * refusal_count
    first_cut, _ = [line for line in lines if line.get("request_id") == 'a"b']
    expected = {
        "router": "router-1",
        "replica": "slot-1",
        "region": "east",
        "cause": "replica_failed",
        "elapsed_s": 2.5,
        "is_estimate": True,
    }
    assert first_cut.items() >= (expected | {"key_id": "0000000000001234"}).items()
    assert not any("secret" in line or "alice" in line for line in text)
