from spotmesh.sim.network import capture
from spotmesh.sim.records.engine_log import compute_request_key
from spotmesh.sim.traffic.requests import create_request_id
from tests.support.cluster import read_json_lines


def test_only_writes_near_a_silence_or_a_close_are_recorded(tmp_path, monkeypatch):
    now, path = 0.0, tmp_path / "unanswered.jsonl"
    request_capture = capture.RequestCapture(path, "replica:1")
    request_ids = {second: create_request_id(1_800_000_000, second) for second in range(20)}
    with monkeypatch.context() as patch:
        patch.setattr(capture.time, "time", lambda: now)
        for second, request_id in request_ids.items():
            now = second
            request_capture.add_write(b"\xd9$" + request_id.encode() + b"prompt")
            if not 8 <= second < 11:
                request_capture.handle_reply()
    request_capture.flush()
    assert read_json_lines(path) == [
        {"time": second, "address": "replica:1", "request_key": compute_request_key(request_ids[second])}
        for second in (6, 7, 8, 9, 10, 11, 18, 19)
    ]
