import time

import pytest

from spotmesh.router import cpu_meter
from spotmesh.router.cpu_meter import CpuMeter


@pytest.fixture
def statistics_file(tmp_path, monkeypatch):
    path = tmp_path / "schedstat"
    monkeypatch.setattr(cpu_meter, "SCHEDULER_STATISTICS_FILE", path)
    return path


def test_shares_cover_the_time_since_the_previous_sample(statistics_file, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr(time, "process_time", iter([5.0, 5.8, 5.9]).__next__)
        statistics_file.write_text("5000000000 3000000000 70\n")
        meter = CpuMeter(now=100)
        statistics_file.write_text("5800000000 3500000000 90\n")
        assert meter.measure_shares(now=102) == pytest.approx((0.4, 0.25))
        assert meter.measure_shares(now=103) == pytest.approx((0.1, 0))


def test_unreadable_statistics_count_as_no_wait(statistics_file):
    meter = CpuMeter(now=0)
    assert meter.measure_shares(now=1)[1] == 0
    statistics_file.write_text("1 1000000000 1\n")
    meter.measure_shares(now=2)
    statistics_file.unlink()
    assert meter.measure_shares(now=3)[1] == 0
