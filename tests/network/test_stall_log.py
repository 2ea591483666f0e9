import pytest

from spotmesh.sim.records import stall_log


class ManualLoop:
    def call_soon(self, callback, *arguments):
        self.run_timer = lambda: callback(*arguments)

    def call_later(self, _, callback, *arguments):
        self.call_soon(callback, *arguments)


def record_at(times_s, monkeypatch, call):
    with monkeypatch.context() as patch:
        for time_s in times_s:
            patch.setattr(stall_log.time, "monotonic", lambda time_s=time_s: time_s)
            call()


def read_records(path):
    return [(duration_s, key) for _, duration_s, _, key in stall_log.RECORD.iter_unpack(path.read_bytes())]


def test_only_a_late_timer_is_a_stall(tmp_path, monkeypatch):
    loop = ManualLoop()
    stall_log.StallLog(tmp_path / "log").watch_loop(loop)
    record_at([5.0, 5.02, 5.05, 5.27, 5.29], monkeypatch, lambda: loop.run_timer())
    assert read_records(tmp_path / "log") == [(pytest.approx(0.21), 0)]


def test_link_is_silent_from_its_missed_heartbeat(tmp_path, monkeypatch):
    monitor = stall_log.LinkMonitor(stall_log.StallLog(tmp_path / "log"), "replica:1")
    record_at([5.0, 5.25, 5.75, 5.8], monkeypatch, monitor.handle_read)
    assert read_records(tmp_path / "log") == [(pytest.approx(0.3), stall_log.compute_link_key("replica:1"))]
